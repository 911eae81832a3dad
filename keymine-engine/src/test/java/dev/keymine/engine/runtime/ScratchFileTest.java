package dev.keymine.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchFileTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {7, 4091, 4092, 4093, 300_000})
  void readsAnyRangeBetweenAppends(int appendBytes) throws IOException {
    byte[] expected = new byte[Math.max(20 * appendBytes, 14_000)];
    random.nextBytes(expected);
    try (ScratchFile file = new ScratchFile(new SharedDisk(directory))) {
      for (int offset = 0; offset < expected.length; offset += appendBytes) {
        int sizeBytes = offset + appendBytes;
        assertThat(file.appendBytes(Arrays.copyOfRange(expected, offset, sizeBytes)))
            .isEqualTo(offset);
        int start = random.nextInt(sizeBytes + 1);
        int end = random.nextInt(start, sizeBytes + 1);
        assertThat(file.readBytes(start, end - start))
            .isEqualTo(Arrays.copyOfRange(expected, start, end));
      }
      assertThat(file.readBytes(0, expected.length)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4091, 4095, 4096, 200_000})
  void detectsAFlippedBit(int offset) throws IOException {
    assertReadFails(content -> {
      content[offset] ^= 8;
      return content;
    });
  }

  @Test
  void detectsAMisdirectedWrite() throws IOException {
    assertReadFails(content -> {
      System.arraycopy(content, 0, content, 4096, 4096);
      return content;
    });
  }

  @Test
  void detectsTruncation() throws IOException {
    assertReadFails(content -> Arrays.copyOf(content, 8192));
  }

  @Test
  void rejectsWritesAfterClose() throws IOException {
    ScratchFile file = new ScratchFile(new SharedDisk(directory));
    file.close();
    assertThatThrownBy(() -> file.write(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
  }

  private void assertReadFails(UnaryOperator<byte[]> corruption) throws IOException {
    byte[] data = new byte[300_000];
    random.nextBytes(data);
    SharedDisk disk = new SharedDisk(directory);
    try (ScratchFile file = new ScratchFile(disk)) {
      file.write(data);
      Path descriptor = findDescriptor();
      Files.write(descriptor, corruption.apply(Files.readAllBytes(descriptor)));
      assertThatThrownBy(() -> file.readBytes(0, data.length))
          .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);
      assertThat(disk.getHealth().isDegraded()).isTrue();
    }
  }

  /** Returns the descriptor of the unlinked file in {@link #directory}. */
  private Path findDescriptor() throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (directory.toRealPath().equals(Files.readSymbolicLink(descriptor).getParent())) {
            return descriptor;
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    throw new AssertionError("No file is open in directory=" + directory);
  }
}
