package dev.keymine.storage.parquet;

import dev.hardwood.InputFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.ReadAheadInputStream;
import dev.keymine.storage.file.RingBufferChannel;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Random access to a file whose checksum is computed sequentially. The first read of a block
 * records its CRC and every later read must match it, so the checksum covers the bytes that are
 * decoded although they are not kept in memory. Reads are thread-safe.
 */
final class VerifiedFile implements InputFile {
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int MAX_READ_BYTES = 128 << 10;
  private static final int READ_AHEAD_BYTES = 8 << 20;

  /** The limit on the footer and on a page, compressed or not. */
  static final int MAX_RANGE_BYTES = 256 << 20;

  private final DataFile file;
  private final Object initialVersion;
  private volatile DataFile.Channel channel;
  private final long sizeBytes;
  private final AtomicIntegerArray blockCrcs;
  private final Checksum checksum = new Checksum();

  // The part of the selected range that the checksum does not cover yet.
  private long checksumOffset;
  private long rangeEndOffset;

  /** Null before a range is selected, and for an object, which is only read in large ranges. */
  private ChecksumCache.@Nullable Key cacheKey;

  private @Nullable String cachedChecksum;

  VerifiedFile(DataFile file) {
    this.file = file;
    initialVersion = file.getVersion();
    sizeBytes = file.getSizeBytes();
    blockCrcs = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES)));
    channel = file.openChannel();
  }

  /** Selects, once, the bytes that will be decoded. The checksum covers them and the footer. */
  void selectRange(long startOffset, long endOffset) {
    checksumOffset = alignDown(startOffset);
    rangeEndOffset = alignUp(endOffset);
    channel.prefetch(checksumOffset, rangeEndOffset);
    if (file.findLocalPath() != null) {
      try {
        Object changeTime = file.openLocalPath(path -> Files.getAttribute(path, "unix:ctime"));
        cacheKey =
            new ChecksumCache.Key(initialVersion, changeTime, checksumOffset, rangeEndOffset);
      } catch (IOException e) {
        throw InputErrors.createUnavailable(file, e);
      }
    }
  }

  /**
   * If this process has computed the start of {@code expected} for this version of the range,
   * adopts the CRCs of that pass. Only the blocks that are decoded are then read, and must match
   * them. Call it before {@link #advanceChecksum}.
   */
  void reuseChecksum(String expected) {
    ChecksumCache.Entry entry =
        cacheKey == null || isBuffered() ? null : ChecksumCache.INSTANCE.findEntry(cacheKey);
    if (entry == null || !expected.startsWith(entry.checksum())) {
      return;
    }
    for (int index = 0; index < blockCrcs.length(); index++) {
      if (entry.blockCrcs().get(index) != 0) {
        recordCrc(index, entry.blockCrcs().get(index));
      }
    }
    cachedChecksum = entry.checksum();
  }

  /**
   * Bypasses the page cache if the selected range is large and not cached. The last {@code
   * bufferBytes} of the checksum's range then stay in memory. Call it before {@link
   * #advanceChecksum}.
   */
  void bufferIfUncached(int bufferBytes) {
    if (file.findLocalPath() == null
        || !ReadAheadInputStream.isWorthwhile(rangeEndOffset - checksumOffset, READ_AHEAD_BYTES)) {
      return;
    }
    long offset = checksumOffset & -ReadAheadInputStream.ALIGNMENT_BYTES;
    try {
      if (file.openLocalPath(ReadAheadInputStream::isCached)) {
        return;
      }
      InputStream input =
          file.openLocalPath(path -> new ReadAheadInputStream(path, offset, READ_AHEAD_BYTES));
      channel = new RingBufferChannel(file, channel, input, offset, bufferBytes);
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  boolean isBuffered() {
    return channel instanceof RingBufferChannel;
  }

  /** Extends the checksum to at least {@code endOffset}. Callers serialize their calls. */
  void advanceChecksum(long endOffset) {
    if (cachedChecksum != null) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(MAX_READ_BYTES, sizeBytes));
    while (checksumOffset < Math.min(endOffset, rangeEndOffset)) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), rangeEndOffset - checksumOffset));
      if (channel instanceof RingBufferChannel ring) {
        ring.advanceTo(checksumOffset + buffer.limit());
      }
      readBlocks(checksumOffset, buffer);
      checksum.addBytes(buffer.array(), 0, buffer.limit());
      checksumOffset += buffer.limit();
    }
  }

  /**
   * Extends the checksum over the rest of the range, and from {@code footerOffset} to the end.
   * Every block then has its CRC, so an unchanged version means that all are of one version.
   */
  void finishChecksum(long footerOffset) {
    advanceChecksum(rangeEndOffset);
    checksumOffset = Math.max(checksumOffset, alignDown(footerOffset));
    rangeEndOffset = sizeBytes;
    advanceChecksum(sizeBytes);
    if (!file.getVersion().equals(initialVersion)) {
      throw createChangedError();
    }
    if (cacheKey != null && cachedChecksum == null) {
      ChecksumCache.INSTANCE.addEntry(
          cacheKey, new ChecksumCache.Entry(formatChecksum(), blockCrcs));
    }
  }

  private KeymineException createChangedError() {
    if (cacheKey != null) {
      ChecksumCache.INSTANCE.removeEntry(cacheKey);
    }
    return InputErrors.createUnavailable(
        file, new IOException("the file changed while it was read"));
  }

  private static long alignDown(long offset) {
    return offset - offset % BLOCK_BYTES;
  }

  private long alignUp(long offset) {
    return Math.min(
        sizeBytes, Math.ceilDiv(Math.min(offset, sizeBytes), BLOCK_BYTES) * BLOCK_BYTES);
  }

  String formatChecksum() {
    return cachedChecksum != null ? cachedChecksum : checksum.formatValue();
  }

  @Override
  public ByteBuffer readRange(long offset, int length) {
    return readRange(offset, length, ByteBuffer::allocate);
  }

  ByteBuffer readRange(long offset, int length, ScratchBuffer buffer) {
    return readRange(offset, length, size -> ByteBuffer.wrap(buffer.getArray(size), 0, size));
  }

  private ByteBuffer readRange(long offset, int length, IntFunction<ByteBuffer> allocator) {
    Objects.checkFromIndexSize(offset, length, sizeBytes);
    checkRangeSize(length);
    long start = alignDown(offset);
    long end = alignUp(offset + length);
    ByteBuffer buffer = allocator.apply((int) (end - start));
    readBlocks(start, buffer);
    return buffer.slice((int) (offset - start), length);
  }

  void checkRangeSize(int length) {
    if (length > MAX_RANGE_BYTES) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has a page or footer of %d bytes, but the limit is %d MiB"
              .formatted(file, length, MAX_RANGE_BYTES >> 20));
    }
  }

  private void readBlocks(long offset, ByteBuffer buffer) {
    int length = buffer.limit();
    channel.readFully(buffer.duplicate(), offset);
    CRC32C crc = new CRC32C();
    for (int position = 0; position < length; position += BLOCK_BYTES) {
      crc.reset();
      crc.update(buffer.slice(position, Math.min(BLOCK_BYTES, length - position)));
      // Zero marks a block that has not been read.
      int actual = crc.getValue() == 0 ? 1 : (int) crc.getValue();
      recordCrc((int) ((offset + position) / BLOCK_BYTES), actual);
    }
  }

  private void recordCrc(int blockIndex, int crc) {
    int previous = blockCrcs.compareAndExchange(blockIndex, 0, crc);
    if (previous != 0 && previous != crc) {
      throw createChangedError();
    }
  }

  /** Runs a decoder, and reports any exception that it throws as a defect of {@code part}. */
  <T extends @Nullable Object> T decodePart(String part, Callable<T> decoder) {
    try {
      return decoder.call();
    } catch (KeymineException e) {
      throw e;
    } catch (Exception e) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "%s: cannot read the Parquet %s: %s"
              .formatted(
                  file, part, Objects.requireNonNullElse(e.getMessage(), "the data is corrupt")),
          e);
    }
  }

  @Override
  public void open() {}

  @Override
  public long length() {
    return sizeBytes;
  }

  @Override
  public String name() {
    return file.toString().substring(file.toString().lastIndexOf('/') + 1);
  }

  @Override
  public void close() {
    channel.close();
  }
}
