package dev.keymine.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;

class S3ClientsTest {
  /** The default of the SDK's HTTP client, which ends an attempt that has no timeout of its own. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

  /** Reads the client's configuration, since a request to a silent server takes 45 s. */
  @Test
  void boundsTheTimeOfAllAttempts() {
    ClientOverrideConfiguration configuration =
        S3Clients.call(
            "http://127.0.0.1:1",
            "s3://bucket/key",
            client -> client.serviceClientConfiguration().overrideConfiguration());
    Duration attemptsTimeout =
        configuration
            .apiCallAttemptTimeout()
            .orElse(SOCKET_TIMEOUT)
            .multipliedBy(configuration.retryStrategy().orElseThrow().maxAttempts());

    assertThat(configuration.apiCallTimeout().orElse(attemptsTimeout))
        .as("the time until a request to a silent server fails")
        .isLessThanOrEqualTo(SOCKET_TIMEOUT.multipliedBy(2));
  }
}
