package dev.keymine.storage.file;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads {@code channel}, which has the bytes of {@code file}, or a copy of some of them. */
public record LocalChannel(DataFile file, FileChannel channel) implements DataFile.Channel {
  /** Bounds the direct buffer that the JDK caches for each thread. */
  private static final int MAX_READ_BYTES = 128 << 10;

  @Override
  public void readFully(ByteBuffer target, long offset) {
    try {
      for (long position = offset; target.hasRemaining(); ) {
        int length = Math.min(MAX_READ_BYTES, target.remaining());
        int count = channel.read(target.slice(target.position(), length), position);
        if (count < 0) {
          throw new EOFException("the file changed while it was read");
        }
        target.position(target.position() + count);
        position += count;
      }
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }
}
