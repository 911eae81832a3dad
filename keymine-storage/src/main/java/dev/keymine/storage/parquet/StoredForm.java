package dev.keymine.storage.parquet;

import dev.keymine.storage.spi.DataType;
import java.nio.ByteBuffer;

/**
 * What a {@link DataType} does not say of how files store a column. A listing stores sets of these
 * as the bits of an integer.
 */
public enum StoredForm {
  SIGNED_INTEGER(1),
  UNSIGNED_INTEGER(2),
  PLAIN_TEXT(4),
  JSON(8),
  INT64_TIMESTAMP(16),
  /** A wide timestamp that is no whole number of microseconds. */
  NEEDS_NANOSECONDS(32),
  /** A wide timestamp whose nanoseconds since the epoch exceed 64 bits. */
  EXCEEDS_NANOSECONDS(64),
  EXCEEDS_MICROSECONDS(128);

  private static final long MAX_NANOSECOND_RANGE_SECONDS = Long.MAX_VALUE / 1_000_000_000;
  private static final long MAX_MICROSECOND_RANGE_SECONDS = Long.MAX_VALUE / 1_000_000;

  private final int mask;

  StoredForm(int mask) {
    this.mask = mask;
  }

  /** Returns the forms of the {@linkplain RawValues raw value} of a wide timestamp. */
  public static int classifyTimestamp(byte[] value) {
    ByteBuffer fields = ByteBuffer.wrap(value);
    long seconds = Math.abs(fields.getLong());
    return (fields.getInt() % 1000 == 0 ? 0 : NEEDS_NANOSECONDS.mask)
        | (seconds < MAX_NANOSECOND_RANGE_SECONDS ? 0 : EXCEEDS_NANOSECONDS.mask)
        | (seconds < MAX_MICROSECOND_RANGE_SECONDS ? 0 : EXCEEDS_MICROSECONDS.mask);
  }

  int getMask() {
    return mask;
  }

  public boolean isIn(int forms) {
    return (forms & mask) != 0;
  }
}
