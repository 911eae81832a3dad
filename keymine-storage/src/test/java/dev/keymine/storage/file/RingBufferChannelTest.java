package dev.keymine.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RingBufferChannelTest {
  private static final int INPUT_OFFSET = 70;
  private static final int RING_BYTES = 1000;

  @TempDir Path directory;

  @Test
  void readsOnlyRangesOutsideTheRingFromTheFallback() throws IOException {
    byte[] content = createContent(5000);
    try (RingBufferChannel channel = openChannel(content, new byte[content.length])) {
      channel.advanceTo(2500);
      assertThat(readRange(channel, 1500, 2500)).isEqualTo(Arrays.copyOfRange(content, 1500, 2500));
      assertThat(readRange(channel, 1499, 1600)).containsOnly(0);
      assertThat(readRange(channel, 2400, 2501)).containsOnly(0);
    }
  }

  @Test
  void returnsTheContentWhileTheRingIsOverwritten() throws IOException {
    byte[] content = createContent(2_000_000);
    AtomicInteger endOffset = new AtomicInteger(RING_BYTES);
    try (RingBufferChannel channel = openChannel(content, content)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> {
            while (endOffset.addAndGet(37) < content.length) {
              channel.advanceTo(endOffset.get());
            }
          });
      do {
        int start = endOffset.get() - RING_BYTES;
        assertThat(readRange(channel, start, start + 900))
            .isEqualTo(Arrays.copyOfRange(content, start, start + 900));
      } while (!writer.isDone());
      writer.join();
    }
  }

  @Test
  void reportsATruncatedFile() throws IOException {
    byte[] content = createContent(500);
    try (RingBufferChannel channel = openChannel(content, content)) {
      assertThatThrownBy(() -> channel.advanceTo(501)).hasMessageContaining("changed");
    }
  }

  private static byte[] createContent(int byteCount) {
    byte[] content = new byte[byteCount];
    new SplittableRandom(1).nextBytes(content);
    return content;
  }

  private RingBufferChannel openChannel(byte[] content, byte[] fallbackContent) throws IOException {
    LocalFile file = new LocalFile(Files.write(directory.resolve("file"), fallbackContent));
    return new RingBufferChannel(
        file,
        file.openChannel(),
        new ByteArrayInputStream(content, INPUT_OFFSET, content.length),
        INPUT_OFFSET,
        RING_BYTES);
  }

  private static byte[] readRange(RingBufferChannel channel, int startOffset, int endOffset) {
    byte[] bytes = new byte[endOffset - startOffset];
    channel.readFully(ByteBuffer.wrap(bytes), startOffset);
    return bytes;
  }
}
