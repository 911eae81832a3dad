package dev.keymine.engine.rule.driver;

import java.nio.ByteBuffer;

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
    ByteBuffer fields = ByteBuffer.wrap(record);
    return new ListedRow(fields.getLong(), fields.getLong(), fields.get() != 0);
  }

  /** Returns this row, followed by {@code values}. */
  byte[] encodeRecord(byte... values) {
    return ByteBuffer.allocate(SIZE_BYTES + values.length)
        .putLong(groupPosition)
        .putLong(position)
        .put((byte) (keep ? 1 : 0))
        .put(values)
        .array();
  }
}
