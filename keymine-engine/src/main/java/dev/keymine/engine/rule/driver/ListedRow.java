package dev.keymine.engine.rule.driver;

import dev.keymine.common.BigEndian;

/**
 * A row of a listing. Its encoded form sorts in the order of the listing.
 *
 * @param groupPosition the position of the first listed row of its group
 * @param position in the {@link RowOrder}
 */
record ListedRow(long groupPosition, long position, boolean keep) {
  static final int SIZE_BYTES = 2 * Long.BYTES + 1;

  /** Decodes the start of {@code record}. */
  static ListedRow decodeRecord(byte[] record) {
    return new ListedRow(
        BigEndian.getLong(record, 0),
        BigEndian.getLong(record, Long.BYTES),
        record[2 * Long.BYTES] != 0);
  }

  /** Returns this row, followed by {@code values}. */
  byte[] encodeRecord(byte... values) {
    byte[] record = new byte[SIZE_BYTES + values.length];
    BigEndian.setLong(record, 0, groupPosition);
    BigEndian.setLong(record, Long.BYTES, position);
    record[2 * Long.BYTES] = (byte) (keep ? 1 : 0);
    System.arraycopy(values, 0, record, SIZE_BYTES, values.length);
    return record;
  }
}
