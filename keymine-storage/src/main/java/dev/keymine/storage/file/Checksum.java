package dev.keymine.storage.file;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The size and the 128-bit XXH3 checksum of a sequence of bytes. */
public final class Checksum {
  private final HashStream128 hash = Hashing.xxh3_128().hashStream();
  private long sizeBytes;

  public void addBytes(byte[] data, int offset, int length) {
    hash.putBytes(data, offset, length);
    sizeBytes += length;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Appends a partition value to a shard's checksum, so that equal files in two partitions are not
   * taken for replicas. A null {@code value} is NULL.
   */
  public static String appendValue(String checksum, byte @Nullable [] value) {
    return checksum + "/" + (value == null ? "null" : HexFormat.of().formatHex(value));
  }

  public String formatValue() {
    HashValue128 value = hash.get();
    return "xxh128:"
        + HexFormat.of().toHexDigits(value.getMostSignificantBits())
        + HexFormat.of().toHexDigits(value.getLeastSignificantBits());
  }
}
