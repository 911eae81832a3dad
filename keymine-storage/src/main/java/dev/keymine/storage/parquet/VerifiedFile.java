package dev.keymine.storage.parquet;

import dev.hardwood.InputFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.InputErrors;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/**
 * Random access to a file whose checksum is computed sequentially. The first read of a block
 * records its CRC and every later read must match it, so the checksum covers the bytes that are
 * decoded although they are not kept in memory. Reads are thread-safe.
 */
final class VerifiedFile implements InputFile {
  private static final int BLOCK_BYTES = 16 << 10;

  /** Also bounds the direct buffer that the JDK caches for each thread. */
  private static final int MAX_READ_BYTES = 128 << 10;

  /** The limit on the footer and on a page, compressed or not. */
  static final int MAX_RANGE_BYTES = 256 << 20;

  private final Path file;
  private final FileChannel channel;
  private final long sizeBytes;
  private final AtomicIntegerArray blockCrcs;
  private final Checksum checksum = new Checksum();

  VerifiedFile(Path file) {
    this.file = file;
    try {
      sizeBytes = Files.size(file);
      blockCrcs = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES)));
      channel = FileChannel.open(file);
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  /** Extends the checksum to at least {@code endOffset}. Callers serialize their calls. */
  void advanceChecksum(long endOffset) {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(MAX_READ_BYTES, sizeBytes));
    while (checksum.getSizeBytes() < Math.min(endOffset, sizeBytes)) {
      long offset = checksum.getSizeBytes();
      readBlocks(
          offset, buffer.clear().limit((int) Math.min(buffer.capacity(), sizeBytes - offset)));
      checksum.addBytes(buffer.array(), 0, buffer.limit());
    }
  }

  Checksum getChecksum() {
    return checksum;
  }

  @Override
  public ByteBuffer readRange(long offset, int length) {
    return readRange(offset, length, ByteBuffer::allocate);
  }

  /** Reads into native memory, which the native decompressors need. */
  ByteBuffer readRange(long offset, int length, Arena arena) {
    return readRange(offset, length, size -> arena.allocate(size).asByteBuffer());
  }

  private ByteBuffer readRange(long offset, int length, IntFunction<ByteBuffer> allocator) {
    Objects.checkFromIndexSize(offset, length, sizeBytes);
    checkRangeSize(length);
    long start = offset - offset % BLOCK_BYTES;
    long end = Math.min(sizeBytes, Math.ceilDiv(offset + length, BLOCK_BYTES) * BLOCK_BYTES);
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
    try {
      for (int position = 0; position < length; ) {
        int count =
            channel.read(
                buffer.slice(position, Math.min(MAX_READ_BYTES, length - position)),
                offset + position);
        if (count < 0) {
          throw new EOFException("the file changed while it was read");
        }
        position += count;
      }
      CRC32C crc = new CRC32C();
      for (int position = 0; position < length; position += BLOCK_BYTES) {
        crc.reset();
        crc.update(buffer.slice(position, Math.min(BLOCK_BYTES, length - position)));
        // Zero marks a block that has not been read.
        int actual = crc.getValue() == 0 ? 1 : (int) crc.getValue();
        int previous =
            blockCrcs.compareAndExchange((int) ((offset + position) / BLOCK_BYTES), 0, actual);
        if (previous != 0 && previous != actual) {
          throw new IOException("the file changed while it was read");
        }
      }
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  /** Runs a decoder, and reports any exception that it throws as a defect of {@code part}. */
  <T> T decodePart(String part, Callable<T> decoder) {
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
    return String.valueOf(file.getFileName());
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
