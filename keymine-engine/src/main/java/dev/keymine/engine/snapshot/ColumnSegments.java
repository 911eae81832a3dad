package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.BigEndian;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One column of the requested rows of a batch, in the form of {@link ViolationFile#encodeValues}.
 * It reports each segment to the budget, so that the rows that this drops are not copied, and can
 * be freed.
 */
final class ColumnSegments {
  private static final int MAX_SEGMENT_BYTES = 64 << 10;
  private static final int MAX_SEGMENT_ROW_COUNT = 4096;
  private static final int ROW_BLOCK_BYTES = 64 << 10;

  private final RowBudget budget;
  private final Deque<Segment> segments = new ArrayDeque<>();

  // Indexes of the request's rows.
  private int nextIndex;
  private int endIndex;

  // The segment that is being written or read.
  private byte[] data = {};
  private int position;
  private int dataBytes;

  /** The sizes of the values of the segment that is being written. */
  private final int[] valueBytes;

  private int valueCount;

  private record Segment(int firstIndex, byte[] data) {}

  /** Takes the request's rows from {@code startIndex} to before {@code endIndex}. */
  ColumnSegments(RowBudget budget, int startIndex, int endIndex) {
    this.budget = budget;
    nextIndex = startIndex;
    this.endIndex = endIndex;
    valueBytes = new int[Math.min(MAX_SEGMENT_ROW_COUNT, endIndex - startIndex)];
  }

  int getNextIndex() {
    return nextIndex;
  }

  /** Returns the end of the rows that the budget has not dropped. */
  int getEndIndex() {
    return endIndex;
  }

  /** Adds the values at {@code indexes}, unless their rows are dropped. */
  void addValues(ColumnValues values, int[] indexes) {
    for (int from = 0; from < indexes.length && nextIndex < endIndex; ) {
      int to = Math.min(indexes.length, from + valueBytes.length - valueCount);
      int addedCount =
          switch (values) {
            case ColumnValues.Longs longs -> appendLongs(longs, indexes, from, to);
            case ColumnValues.Bytes bytes -> appendBytes(bytes, indexes, from, to);
          };
      from += addedCount;
      valueCount += addedCount;
      nextIndex += addedCount;
      if (position >= MAX_SEGMENT_BYTES || valueCount == valueBytes.length) {
        finishSegment();
      }
    }
  }

  /** Adds one raw value, or NULL. */
  void addValue(byte @Nullable [] value) {
    int length = value == null ? -1 : value.length;
    byte[] padded =
        value == null
            ? new byte[Words.PADDING_BYTES]
            : Arrays.copyOf(value, length + Words.PADDING_BYTES);
    addValues(new ColumnValues.Bytes(padded, new int[1], new int[] {length}), new int[1]);
  }

  private int appendLongs(ColumnValues.Longs values, int[] indexes, int from, int to) {
    byte[] target = ensureCapacity(position, (to - from) * (Integer.BYTES + Long.BYTES));
    long[] numbers = values.values();
    boolean[] nulls = values.nulls();
    int offset = position;
    for (int i = from; i < to; i++) {
      boolean isNull = nulls != null && nulls[indexes[i]];
      int sizeBytes = isNull ? Integer.BYTES : Integer.BYTES + Long.BYTES;
      BigEndian.setInt(target, offset, isNull ? -1 : Long.BYTES);
      BigEndian.setLong(target, offset + Integer.BYTES, numbers[indexes[i]]);
      valueBytes[valueCount + i - from] = sizeBytes;
      offset += sizeBytes;
    }
    position = offset;
    return to - from;
  }

  /** Stops at the end of a segment, and returns the number of values that it has added. */
  private int appendBytes(ColumnValues.Bytes values, int[] indexes, int from, int to) {
    int offset = position;
    int i = from;
    for (; i < to && offset < MAX_SEGMENT_BYTES; i++) {
      int length = values.lengths()[indexes[i]];
      int sizeBytes = Integer.BYTES + Math.max(0, length);
      byte[] target = ensureCapacity(offset, sizeBytes);
      BigEndian.setInt(target, offset, length);
      int start = Words.getReadableStart(values.starts()[indexes[i]], length);
      Words.copy(values.data(), start, target, offset + Integer.BYTES, length);
      valueBytes[valueCount + i - from] = sizeBytes;
      offset += sizeBytes;
    }
    position = offset;
    return i - from;
  }

  private byte[] ensureCapacity(int offset, int addedBytes) {
    int requiredBytes = Math.addExact(offset + Words.PADDING_BYTES, addedBytes);
    if (requiredBytes > data.length) {
      data = Arrays.copyOf(data, Math.max(requiredBytes, 2 * data.length));
    }
    return data;
  }

  private void finishSegment() {
    int firstIndex = nextIndex - valueCount;
    segments.add(new Segment(firstIndex, Arrays.copyOf(data, position + Words.PADDING_BYTES)));
    endIndex = Math.min(endIndex, budget.addValues(firstIndex, valueBytes, valueCount));
    position = 0;
    valueCount = 0;
  }

  /** Follows the last value. */
  void finishColumn() {
    finishSegment();
    data = new byte[0];
  }

  /** Frees the segments that start at or after {@code firstIndex}. */
  void dropRows(int firstIndex) {
    while (!segments.isEmpty() && segments.getLast().firstIndex() >= firstIndex) {
      segments.removeLast();
    }
  }

  /** Gives {@code budget} the rows of {@code columns}, whose segments it frees. */
  static void storeRows(ColumnSegments[] columns, int startIndex, int endIndex, RowBudget budget) {
    int index = startIndex;
    int[] rowBytes = budget.measureBlock(index, endIndex, ROW_BLOCK_BYTES);
    while (rowBytes.length > 0) {
      budget.addBlock(index, new ReadRow.Block(rowBytes, transposeRows(columns, rowBytes)));
      index += rowBytes.length;
      rowBytes = budget.measureBlock(index, endIndex, ROW_BLOCK_BYTES);
    }
  }

  private static byte[] transposeRows(ColumnSegments[] columns, int[] rowBytes) {
    byte[] rows = new byte[Arrays.stream(rowBytes).sum() + Words.PADDING_BYTES];
    int offset = 0;
    for (int i = 0; i < rowBytes.length; i++) {
      for (ColumnSegments column : columns) {
        offset += column.moveValue(rows, offset);
      }
    }
    return rows;
  }

  /** Copies the next value to {@code target}, and returns its size. */
  private int moveValue(byte[] target, int offset) {
    if (position == dataBytes) {
      data = segments.removeFirst().data();
      dataBytes = data.length - Words.PADDING_BYTES;
      position = 0;
    }
    int sizeBytes = Integer.BYTES + Math.max(0, BigEndian.getInt(data, position));
    Words.copy(data, position, target, offset, sizeBytes);
    position += sizeBytes;
    return sizeBytes;
  }
}
