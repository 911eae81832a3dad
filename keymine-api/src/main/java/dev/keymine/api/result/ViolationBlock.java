package dev.keymine.api.result;

import dev.keymine.common.BigEndian;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Rows of a {@link ViolationFile} in their stored form, so that any thread can decode them. */
public final class ViolationBlock {

  /** The sizes of the group, the shard, the row and keep; 0 for one that stores its length. */
  private static final int[] POSITION_BYTES = {Long.BYTES, 0, Long.BYTES, 1};

  private final byte[] data;
  private final int[] rowStarts;
  private final int valueCount;

  /** The stored size of the rows, including those that were not selected. */
  private final int sizeBytes;

  private ViolationBlock(byte[] data, int[] rowStarts, int valueCount, int sizeBytes) {
    this.data = data;
    this.rowStarts = rowStarts;
    this.valueCount = valueCount;
    this.sizeBytes = sizeBytes;
  }

  /** Returns up to {@code maxRowCount} whole rows from {@code start} to before {@code end}. */
  static ViolationBlock findRows(
      byte[] data, int start, int end, int valueCount, long maxRowCount) {
    int[] rowStarts = new int[1];
    int rowCount = 0;
    int rowStart = start;
    while (rowCount < maxRowCount) {
      long position = skipValue(data, (long) rowStart + Long.BYTES, end) + Long.BYTES + 1;
      for (int i = 0; i < valueCount; i++) {
        position = skipValue(data, position, end);
      }
      if (position > end) {
        break;
      } else if (rowCount == rowStarts.length) {
        rowStarts = Arrays.copyOf(rowStarts, 2 * rowCount);
      }
      rowStarts[rowCount++] = rowStart;
      rowStart = (int) position;
    }
    return new ViolationBlock(
        data, Arrays.copyOf(rowStarts, rowCount), valueCount, rowStart - start);
  }

  /** Returns a position beyond {@code end} if the value is incomplete. */
  private static long skipValue(byte[] data, long position, int end) {
    long valueStart = position + Integer.BYTES;
    return valueStart > end
        ? valueStart
        : valueStart + Math.max(0, BigEndian.getInt(data, (int) position));
  }

  public int getRowCount() {
    return rowStarts.length;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the first {@code maxRowCount} rows that have {@code keep}. */
  public ViolationBlock selectRows(boolean keep, long maxRowCount) {
    int[] selected =
        Arrays.stream(rowStarts)
            .filter(start -> {
              long shardEnd = skipValue(data, (long) start + Long.BYTES, data.length);
              return (data[(int) shardEnd + Long.BYTES] != 0) == keep;
            })
            .limit(maxRowCount)
            .toArray();
    return new ViolationBlock(data, selected, valueCount, sizeBytes);
  }

  public ViolationFile.Row decodeRow(int rowIndex) {
    ByteBuffer fields = ByteBuffer.wrap(data).position(rowStarts[rowIndex]);
    return new ViolationFile.Row(
        fields.getLong(),
        new String(ViolationFile.readValues(fields, 1).getFirst(), StandardCharsets.UTF_8),
        fields.getLong(),
        fields.get() != 0,
        ViolationFile.readValues(fields, valueCount));
  }

  /**
   * Passes on each column with its index: the group, the shard, the row, keep as one byte, and then
   * the {@link RawValues raw values}. A column is valid only during the call, and has no padding.
   */
  public void forEachColumn(ObjIntConsumer<ColumnValues.Bytes> consumer) {
    int[] starts = rowStarts.clone();
    int[] lengths = new int[starts.length];
    for (int column = 0; column < POSITION_BYTES.length + valueCount; column++) {
      int fixedBytes = column < POSITION_BYTES.length ? POSITION_BYTES[column] : 0;
      advanceColumn(starts, lengths, fixedBytes);
      consumer.accept(new ColumnValues.Bytes(data, starts, lengths), column);
    }
  }

  private void advanceColumn(int[] starts, int[] lengths, int fixedBytes) {
    for (int i = 0; i < starts.length; i++) {
      int position = starts[i] + Math.max(0, lengths[i]);
      lengths[i] = fixedBytes > 0 ? fixedBytes : BigEndian.getInt(data, position);
      starts[i] = fixedBytes > 0 ? position : position + Integer.BYTES;
    }
  }
}
