package dev.keymine.engine.encoding.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Immutable byte blocks, each in memory, in the store's file, or both. Thread-safe. */
public final class BlockStore {
  private static final int BLOCK_OVERHEAD_BYTES = 64;
  private static final long NOT_WRITTEN = -1;

  private static final int BATCH_BYTES = 8 << 20;

  /** Held during a write of resident blocks, so that none is written twice. */
  private final Object batchLock = new Object();

  private final BlockCache cache;
  private final CacheFile file;
  private final Kind kind;
  private volatile boolean damaged;
  private volatile long lastUseNanos = System.nanoTime();

  // No I/O happens under the lock.
  @GuardedBy("this")
  private final Deque<Block> residentBlocks = new ArrayDeque<>(0);

  @GuardedBy("this")
  private boolean closed;

  /** When a block is written to the file. */
  enum Kind {
    /** Only if it does not fit in memory. */
    SCRATCH,
    /** When it is appended. */
    IMMEDIATE,
    /** By {@link #flushBlocks}, or earlier if it does not fit in memory. */
    DEFERRED
  }

  /**
   * The handle of a block. {@code position} and {@code checksum} are set before data is cleared.
   */
  public static final class Block {
    private final int length;
    private volatile long position;
    private int checksum;
    private volatile byte @Nullable [] data;

    Block(long position, int length, int checksum) {
      this.position = position;
      this.length = length;
      this.checksum = checksum;
    }

    /** Returns two words for each of {@code blocks}, which must be in their file. */
    public static long[] packBlocks(Block[] blocks) {
      return Arrays.stream(blocks)
          .flatMapToLong(block ->
              LongStream.of(block.position, (long) block.checksum << Integer.SIZE | block.length))
          .toArray();
    }

    public static Block[] unpackBlocks(long[] words) {
      Block[] blocks = new Block[words.length / 2];
      Arrays.setAll(
          blocks,
          i ->
              new Block(
                  words[2 * i], (int) words[2 * i + 1], (int) (words[2 * i + 1] >>> Integer.SIZE)));
      return blocks;
    }

    private long getResidentBytes() {
      return (long) length + BLOCK_OVERHEAD_BYTES;
    }
  }

  BlockStore(BlockCache cache, CacheFile file, Kind kind) {
    this.cache = cache;
    this.file = file;
    this.kind = kind;
  }

  public static int computeChecksum(byte[] data) {
    return computeChecksum(data, 0, data.length);
  }

  private static int computeChecksum(byte[] data, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, offset, length);
    return (int) checksum.getValue();
  }

  /** Writes the checksum of a section to its first 4 bytes, so that it can be read alone. */
  public static void sealSection(byte[] data, int offset, int length) {
    ByteBuffer.wrap(data)
        .putInt(offset, computeChecksum(data, offset + Integer.BYTES, length - Integer.BYTES));
  }

  public CacheFile getFile() {
    return file;
  }

  public boolean isPersistent() {
    return kind != Kind.SCRATCH;
  }

  boolean isDeferred() {
    return kind == Kind.DEFERRED;
  }

  public void markUsed() {
    lastUseNanos = System.nanoTime();
  }

  void markIdle(long idleNanos) {
    lastUseNanos = System.nanoTime() - idleNanos;
  }

  public long getIdleNanos() {
    return System.nanoTime() - lastUseNanos;
  }

  /** Stores {@code data}, which the caller must not modify afterwards. */
  public Block append(byte[] data) {
    Block block = new Block(NOT_WRITTEN, data.length, 0);
    if (kind == Kind.DEFERRED) {
      file.reserveSpace(data.length);
    }
    if (kind == Kind.IMMEDIATE) {
      write(block, data);
    }
    if (!tryCache(block, data)) {
      write(block, data);
    }
    return block;
  }

  /** As {@link #append}, but keeps {@code data} in memory only if its write is deferred. */
  public Block appendUncached(byte[] data) {
    if (isDeferred()) {
      return append(data);
    }
    Block block = new Block(NOT_WRITTEN, data.length, 0);
    write(block, data);
    return block;
  }

  /**
   * Writes {@code data}, and throws {@code STATE_LOST} unless it reads back with {@code checksum}.
   */
  public Block appendVerified(byte[] data, int checksum) {
    Block block = new Block(file.append(data), data.length, checksum);
    var _ = readFromFile(block);
    return block;
  }

  /** Writes those of {@code blocks} that are in memory only. */
  public void flushBlocks(List<Block> blocks) {
    for (int from = 0, to = 0; from < blocks.size(); from = to) {
      for (long bytes = 0; to < blocks.size() && bytes < BATCH_BYTES; to++) {
        bytes += blocks.get(to).length;
      }
      writeBatch(blocks.subList(from, to));
    }
  }

  private void writeBatch(List<Block> blocks) {
    synchronized (batchLock) {
      List<Block> unwritten = new ArrayList<>();
      List<byte[]> parts = new ArrayList<>();
      for (Block block : blocks) {
        byte[] data = block.data;
        if (data != null && block.position == NOT_WRITTEN) {
          unwritten.add(block);
          parts.add(data);
        }
      }
      long position = parts.isEmpty() ? NOT_WRITTEN : file.appendDirectly(parts);
      for (int i = 0; i < parts.size(); i++) {
        unwritten.get(i).checksum = computeChecksum(parts.get(i));
        unwritten.get(i).position = position;
        position += parts.get(i).length;
      }
    }
  }

  /** Returns a block, or throws {@code STATE_LOST} if it is corrupt or the store is closed. */
  byte[] read(Block block) {
    byte[] data = block.data;
    if (data == null) {
      data = readFromFile(block);
      if (isPersistent()) {
        tryCache(block, data);
      }
    }
    return data;
  }

  /** As {@link #read}, without keeping the block in memory. */
  public byte[] readOnce(Block block) {
    byte[] data = block.data;
    return data == null ? readFromFile(block) : data;
  }

  private byte[] readFromFile(Block block) {
    byte[] data = file.read(block.position, block.length);
    verifyChecksum(block, computeChecksum(data), block.checksum);
    return data;
  }

  /** Returns the content of a section of a block, without the checksum of {@link #sealSection}. */
  public ByteBuffer readSection(Block block, int offset, int length) {
    byte[] data = block.data;
    if (data != null) {
      return ByteBuffer.wrap(data, offset + Integer.BYTES, length - Integer.BYTES);
    }
    try {
      ByteBuffer section = ByteBuffer.wrap(file.read(block.position + offset, length));
      int expected = section.getInt();
      verifyChecksum(
          block, computeChecksum(section.array(), Integer.BYTES, section.remaining()), expected);
      return section;
    } catch (KeymineException e) {
      if (!CacheFile.isOpenFailure(e)) {
        damaged = true;
      }
      throw e;
    }
  }

  /** Returns whether {@link #readSection} has found damage. */
  public boolean isDamaged() {
    return damaged;
  }

  private static void verifyChecksum(Block block, int actual, int expected) {
    if (actual != expected) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The cached block at position=%d has checksum=%08x, expected %08x"
              .formatted(block.position, actual, expected));
    }
  }

  /** Moves blocks out of memory until {@code bytes} are free, and returns the bytes freed. */
  public long evictBlocks(long bytes) {
    long freedBytes = 0;
    while (freedBytes < bytes) {
      List<Block> blocks = pollBlocks(isDeferred() ? BATCH_BYTES : 1);
      if (blocks.isEmpty()) {
        break;
      }
      spillBlocks(blocks);
      for (Block block : blocks) {
        block.data = null;
        cache.release(block.getResidentBytes());
        freedBytes += block.getResidentBytes();
      }
    }
    return freedBytes;
  }

  private synchronized List<Block> pollBlocks(long minBytes) {
    List<Block> blocks = new ArrayList<>();
    for (long bytes = 0; bytes < minBytes && !residentBlocks.isEmpty(); ) {
      blocks.add(residentBlocks.removeLast());
      bytes += blocks.getLast().getResidentBytes();
    }
    return blocks;
  }

  private void spillBlocks(List<Block> blocks) {
    try {
      if (isDeferred()) {
        writeBatch(blocks);
      } else {
        for (Block block : blocks) {
          if (block.position == NOT_WRITTEN) {
            file.reserveSpillSpace(block.length);
            write(block, Objects.requireNonNull(block.data));
          }
        }
      }
    } catch (KeymineException e) {
      synchronized (this) {
        if (!closed && e.getCode() != ErrorCode.STATE_LOST) {
          residentBlocks.addAll(blocks);
          throw e;
        }
      }
    }
  }

  /** Releases the memory and deletes the file. */
  public void delete() {
    file.delete();
    releaseMemory();
  }

  /** Releases the memory and leaves a published file on disk. */
  public void close() {
    file.close();
    releaseMemory();
  }

  private synchronized void releaseMemory() {
    closed = true;
    cache.unregister(this);
    for (Block block : residentBlocks) {
      cache.release(block.getResidentBytes());
      block.data = null;
    }
    residentBlocks.clear();
  }

  /** Writes a block unless it is in the file already. */
  private void write(Block block, byte[] data) {
    if (block.position == NOT_WRITTEN) {
      block.checksum = computeChecksum(data);
      block.position = file.append(data);
    }
  }

  private synchronized boolean tryCache(Block block, byte[] data) {
    if (closed
        || block.data != null
        || !cache.tryReserve(block.getResidentBytes(), kind, block.position != NOT_WRITTEN)) {
      return false;
    }
    block.data = data;
    residentBlocks.addLast(block);
    return true;
  }
}
