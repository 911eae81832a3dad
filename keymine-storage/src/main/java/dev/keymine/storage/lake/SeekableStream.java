package dev.keymine.storage.lake;

import dev.keymine.storage.spi.DataFile;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A sequential stream with a position, as the libraries of the table formats need. */
public final class SeekableStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 20;

  private final DataFile.Channel channel;
  private final long sizeBytes;
  private final ByteBuffer buffer;
  private long bufferEndOffset;

  public SeekableStream(DataFile file) {
    sizeBytes = file.getSizeBytes();
    buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, sizeBytes)).limit(0);
    channel = file.openChannel();
  }

  public long getPosition() {
    return bufferEndOffset - buffer.remaining();
  }

  public void setPosition(long offset) {
    if (offset != getPosition()) {
      buffer.limit(0);
      bufferEndOffset = offset;
    }
  }

  @Override
  public int read() {
    return fillBuffer() ? buffer.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  /** Returns false at the end of the file. */
  private boolean fillBuffer() {
    if (!buffer.hasRemaining() && bufferEndOffset < sizeBytes) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), sizeBytes - bufferEndOffset));
      channel.readFully(buffer, bufferEndOffset);
      bufferEndOffset += buffer.flip().limit();
    }
    return buffer.hasRemaining();
  }

  @Override
  public void close() {
    channel.close();
  }
}
