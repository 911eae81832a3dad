package dev.keymine.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadInputStreamTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 99, 100, 101, 300, 400, 100_037})
  void returnsEveryByteOnce(int byteCount) throws IOException {
    byte[] expected = new byte[byteCount];
    new SplittableRandom(byteCount).nextBytes(expected);
    Path file = Files.write(directory.resolve("file"), expected);

    try (InputStream input = new ReadAheadInputStream(file, 0, 4, 100, false)) {
      assertThat(input.readAllBytes()).isEqualTo(expected);
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4096, 65_535, 65_536, 65_537, 262_144, 1_000_003})
  void returnsEveryByteOnceWithDirectReads(int byteCount) throws IOException {
    byte[] expected = new byte[byteCount];
    new SplittableRandom(byteCount).nextBytes(expected);
    Path file = Files.write(directory.resolve("file"), expected);

    try (InputStream input = new ReadAheadInputStream(file, 0, 4, 64 << 10, true)) {
      assertThat(input.readAllBytes()).isEqualTo(expected);
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  @Test
  void findsAFileThatWasJustWrittenInThePageCache() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[100_000]);

    assertThat(ReadAheadInputStream.isCached(file)).isTrue();
  }

  @Test
  void reportsNoEndOfFileOnceClosed() throws IOException {
    InputStream input =
        new ReadAheadInputStream(
            Files.write(directory.resolve("file"), new byte[1000]), 0, 4, 100, false);
    input.close();

    assertThatThrownBy(input::read).isInstanceOf(IOException.class);
    assertThatThrownBy(input::read).isInstanceOf(IOException.class);
  }
}
