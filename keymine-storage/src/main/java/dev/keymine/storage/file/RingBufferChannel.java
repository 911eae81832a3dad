package dev.keymine.storage.file;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Random access to a file that is also read sequentially. The last bytes of the stream stay in a
 * ring buffer, which replaces the page cache; any other range is read from {@code fallback}.
 */
public final class RingBufferChannel implements DataFile.Channel {
  private final DataFile file;
  private final DataFile.Channel fallback;
  private final InputStream input;
  private final byte[] ring;

  /** Readers hold it while they copy, and {@link #startOffset} advances under its write lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  // The range of the file that the ring holds.
  private volatile long startOffset;
  private volatile long endOffset;

  /** Takes ownership of {@code fallback}, and of {@code input}, which is at {@code inputOffset}. */
  public RingBufferChannel(
      DataFile file,
      DataFile.Channel fallback,
      InputStream input,
      long inputOffset,
      int ringBytes) {
    this.file = file;
    this.fallback = fallback;
    this.input = input;
    ring = new byte[ringBytes];
    startOffset = inputOffset;
    endOffset = inputOffset;
  }

  /** Reads the stream up to {@code offset}. Callers serialize their calls. */
  public void advanceTo(long offset) {
    while (endOffset < offset) {
      int index = (int) (endOffset % ring.length);
      int length = (int) Math.min(offset - endOffset, ring.length - index);
      long nextEndOffset = endOffset + length;
      lock.writeLock().lock();
      try {
        startOffset = Math.max(startOffset, nextEndOffset - ring.length);
      } finally {
        lock.writeLock().unlock();
      }
      try {
        if (input.readNBytes(ring, index, length) < length) {
          throw new EOFException("the file changed while it was read");
        }
      } catch (IOException e) {
        throw InputErrors.createUnavailable(file, e);
      }
      endOffset = nextEndOffset;
    }
  }

  @Override
  public void readFully(ByteBuffer target, long offset) {
    if (!tryCopyRange(target, offset)) {
      fallback.readFully(target, offset);
    }
  }

  private boolean tryCopyRange(ByteBuffer target, long offset) {
    lock.readLock().lock();
    try {
      if (offset < startOffset || offset + target.remaining() > endOffset) {
        return false;
      }
      int index = (int) (offset % ring.length);
      target.put(ring, index, Math.min(target.remaining(), ring.length - index));
      target.put(ring, 0, target.remaining());
      return true;
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public void close() {
    try (fallback) {
      input.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }
}
