package dev.keymine.engine.rule.driver;

import dev.keymine.common.BigEndian;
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
    int detailEnd = record.length - Long.BYTES;
    return new GroupRow(
        BigEndian.getLong(record, 0),
        record[Long.BYTES],
        Arrays.copyOfRange(record, HEADER_BYTES, detailEnd),
        BigEndian.getLong(record, detailEnd));
  }

  byte[] encodeRecord() {
    byte[] record = new byte[HEADER_BYTES + detail.length + Long.BYTES];
    BigEndian.setLong(record, 0, groupId);
    record[Long.BYTES] = standing;
    System.arraycopy(detail, 0, record, HEADER_BYTES, detail.length);
    BigEndian.setLong(record, HEADER_BYTES + detail.length, position);
    return record;
  }

  GroupRow withSortKey(byte[] sortKey) {
    return new GroupRow(
        groupId,
        standing,
        ByteBuffer.allocate(detail.length + sortKey.length).put(detail).put(sortKey).array(),
        position);
  }
}
