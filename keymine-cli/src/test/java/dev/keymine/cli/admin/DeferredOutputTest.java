package dev.keymine.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferredOutputTest {
  @TempDir Path directory;
  private final ByteArrayOutputStream target = new ByteArrayOutputStream();

  @Test
  void discardsBytesOnlyUpToItsLimit() throws IOException {
    try (DeferredOutput output = new DeferredOutput(target, directory, 2)) {
      output.write(new byte[] {1, 2});
      assertThat(output.tryDiscard()).isTrue();
      output.write(3);
      assertThat(target.size()).isZero();
      assertThat(directory).isEmptyDirectory();

      output.write(new byte[] {4, 5});

      assertThat(output.tryDiscard()).isFalse();
      assertThat(target.toByteArray()).containsExactly(3, 4, 5);
    }
  }

  @Test
  void passesBytesOnWithoutATemporaryDirectory() throws IOException {
    try (DeferredOutput output = new DeferredOutput(target, directory.resolve("missing"), 2)) {
      output.write(1);

      assertThat(output.tryDiscard()).isFalse();
      assertThat(target.toByteArray()).containsExactly(1);
    }
  }
}
