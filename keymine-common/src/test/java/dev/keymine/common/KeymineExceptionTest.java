package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;

class KeymineExceptionTest {
  @Test
  void describesAnIoFailureWithoutItsClass() {
    assertThat(
            KeymineException.from(new UncheckedIOException(new IOException("Disk quota exceeded"))))
        .hasMessage("Disk quota exceeded");
    assertThat(KeymineException.from(new EOFException())).hasMessage("the data ends early");
    assertThat(KeymineException.from(new NoSuchFileException("a.csv")))
        .hasMessage("no such file or directory: a.csv");
  }

  @Test
  void namesTheClassOfAnUnexpectedFailure() {
    assertThat(KeymineException.from(new IllegalStateException("closed")))
        .hasMessage("java.lang.IllegalStateException: closed");
  }
}
