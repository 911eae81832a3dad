package dev.keymine.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import org.eclipse.jetty.io.EofException;
import org.junit.jupiter.api.Test;

class ErrorResponseTest {
  @Test
  void asksForARetryIfTheConnectionIsClosing() {
    ErrorResponse response = ErrorResponse.from(new EofException());

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.body().format()).contains("\"unavailable\"");
  }

  @Test
  void reportsATruncatedFileAsInternal() {
    assertThat(ErrorResponse.from(new EOFException()).status()).isEqualTo(500);
  }
}
