package dev.keymine.storage.file;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;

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

  public String formatValue() {
    HashValue128 value = hash.get();
    return "xxh128:"
        + HexFormat.of().toHexDigits(value.getMostSignificantBits())
        + HexFormat.of().toHexDigits(value.getLeastSignificantBits());
  }
}
