package dev.keymine.common;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** File access that bypasses the page cache. */
public final class DirectIo {
  /** A multiple of the block size of file systems. */
  public static final int ALIGNMENT_BYTES = 64 << 10;

  private static final int MAX_READ_BYTES = 4 << 20;

  /** Receives consecutive parts of a file. */
  public interface BlockConsumer {
    void acceptBlock(byte[] data, int offset, int length);
  }

  private DirectIo() {}

  /**
   * Passes the content of {@code file} to {@code consumer} as the disk returns it. After a write,
   * the page cache would hide what the disk has damaged.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  public static void readFromDisk(Path file, BlockConsumer consumer) throws IOException {
    long sizeBytes = Files.size(file);
    long bufferBytes =
        Math.min(MAX_READ_BYTES, (sizeBytes / ALIGNMENT_BYTES + 1) * ALIGNMENT_BYTES);
    byte[] block = new byte[ALIGNMENT_BYTES];
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(bufferBytes, ALIGNMENT_BYTES).asByteBuffer();
      try (FileChannel channel =
          supportsReads(file, buffer)
              ? FileChannel.open(file, getOpenOption())
              : FileChannel.open(file)) {
        // A direct read may fail at the end of the file, which is not aligned.
        while (channel.position() < sizeBytes && channel.read(buffer.clear()) >= 0) {
          for (buffer.flip(); buffer.hasRemaining(); ) {
            int length = Math.min(block.length, buffer.remaining());
            buffer.get(block, 0, length);
            consumer.acceptBlock(block, 0, length);
          }
          // File reads do not unmount a virtual thread, and heartbeats share its carriers.
          Thread.yield();
        }
      }
    }
  }

  /**
   * Returns whether the file system of {@code file} allows direct reads. Throws after an error of
   * the disk, which Java reports only as a message.
   */
  public static boolean supportsReads(Path file, ByteBuffer alignedBuffer) throws IOException {
    try (FileChannel trial = FileChannel.open(file, getOpenOption())) {
      trial.read(alignedBuffer.slice(0, ALIGNMENT_BYTES), 0);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      if (String.valueOf(e.getMessage()).contains("Input/output error")) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Returns the JDK's option for {@code O_DIRECT}, or throws {@code UnsupportedOperationException}.
   * The compiler has a warning for its class that cannot be suppressed.
   */
  public static OpenOption getOpenOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException("The JDK has no option for direct I/O", e);
    }
  }
}
