package dev.keymine.engine.rule.driver;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A row of a violating group, before it is known whether it is kept. Its encoded form sorts by the
 * components in order.
 *
 * @param standing {@link #MAJORITY}, {@link #UNDECIDED} or {@link #MINORITY}
 * @param detail the codes of the RHS, and then the row's sort key if the user has given an ordering
 * @param position in the {@link RowOrder}
 */
record GroupRow(long groupId, byte standing, byte[] detail, long position) {
  static final byte MAJORITY = 0;
  static final byte UNDECIDED = 1;
  static final byte MINORITY = 2;

  /** The bytes that precede {@code detail}. */
  static final int HEADER_BYTES = Long.BYTES + 1;

  static GroupRow decodeRecord(byte[] record) {
    ByteBuffer fields = ByteBuffer.wrap(record);
    int detailEnd = record.length - Long.BYTES;
    return new GroupRow(
        fields.getLong(),
        fields.get(),
        Arrays.copyOfRange(record, HEADER_BYTES, detailEnd),
        fields.getLong(detailEnd));
  }

  byte[] encodeRecord() {
    return ByteBuffer.allocate(HEADER_BYTES + detail.length + Long.BYTES)
        .putLong(groupId)
        .put(standing)
        .put(detail)
        .putLong(position)
        .array();
  }

  GroupRow withSortKey(byte[] sortKey) {
    return new GroupRow(
        groupId,
        standing,
        ByteBuffer.allocate(detail.length + sortKey.length).put(detail).put(sortKey).array(),
        position);
  }
}
