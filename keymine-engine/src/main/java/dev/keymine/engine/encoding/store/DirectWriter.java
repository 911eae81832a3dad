package dev.keymine.engine.encoding.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes past the page cache, whose new pages cost more CPU time than computing the codes does. The
 * writes of a worker share one buffer.
 */
final class DirectWriter {
  /** A multiple of the block size of the usual file systems. */
  static final int ALIGNMENT_BYTES = 4096;

  private static final int BUFFER_BYTES = 2 << 20;

  @GuardedBy("this")
  private @Nullable ByteBuffer buffer;

  @GuardedBy("this")
  private boolean supported = true;

  static long alignUp(long byteCount) {
    return (byteCount + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  /** Writes {@code parts} from the aligned {@code position}, and pads them to the alignment. */
  synchronized void writeParts(Path path, long position, List<byte[]> parts) throws IOException {
    if (buffer == null) {
      buffer =
          ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
    }
    buffer.clear();
    try (FileChannel channel = openChannel(path)) {
      channel.position(position);
      for (byte[] part : parts) {
        for (int offset = 0; offset < part.length; ) {
          int length = Math.min(part.length - offset, buffer.remaining());
          buffer.put(part, offset, length);
          offset += length;
          if (!buffer.hasRemaining()) {
            drainBuffer(buffer, channel);
          }
        }
      }
      buffer.put(new byte[(int) alignUp(buffer.position()) - buffer.position()]);
      drainBuffer(buffer, channel);
    }
  }

  private static void drainBuffer(ByteBuffer source, FileChannel channel) throws IOException {
    source.flip();
    while (source.hasRemaining()) {
      channel.write(source);
    }
    source.clear();
  }

  /** Uses the page cache if the file system has no direct I/O at {@link #ALIGNMENT_BYTES}. */
  @GuardedBy("this")
  private FileChannel openChannel(Path path) throws IOException {
    if (supported) {
      try {
        if (ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
          return FileChannel.open(path, StandardOpenOption.WRITE, DirectIo.getOpenOption());
        }
      } catch (NoSuchFileException e) {
        throw e;
      } catch (IOException | UnsupportedOperationException e) {
        System.getLogger(DirectWriter.class.getName())
            .log(System.Logger.Level.INFO, "No direct I/O for {0}: {1}", path, e);
      }
      supported = false;
    }
    return FileChannel.open(path, StandardOpenOption.WRITE);
  }
}
