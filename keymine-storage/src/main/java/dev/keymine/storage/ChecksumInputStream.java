package dev.keymine.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Reads a file, and computes the size and the 128-bit XXH3 checksum of the bytes read. An I/O error
 * is an unchecked {@code SHARD_UNAVAILABLE}, which distinguishes it from the {@code IOException} of
 * a decoder above this stream.
 */
public final class ChecksumInputStream extends InputStream {
  /** Small enough that the native copy, the heap copy and the hash share the L2 cache. */
  private static final int MAX_READ_BYTES = 64 << 10;

  private final Path file;
  private final InputStream input;
  private final HashStream128 hash = Hashing.xxh3_128().hashStream();
  private long sizeBytes;

  public ChecksumInputStream(Path file) {
    this.file = file;
    try {
      input = new FileInputStream(file.toFile());
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  @Override
  public int read() {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) {
    try {
      int count = input.read(buffer, offset, Math.min(length, MAX_READ_BYTES));
      if (count > 0) {
        hash.putBytes(buffer, offset, count);
        sizeBytes += count;
      }
      return count;
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public String getChecksum() {
    HashValue128 value = hash.get();
    return "xxh128:"
        + HexFormat.of().toHexDigits(value.getMostSignificantBits())
        + HexFormat.of().toHexDigits(value.getLeastSignificantBits());
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }
}
