package dev.keymine.storage.parquet.codec;

import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.spi.ColumnValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Reads values of Parquet's plain encoding in place, without an array for each. Not for booleans.
 */
public final class PlainDecoder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] data;
  private final int end;

  /** The bytes of a value, or -1 if each follows its length. */
  private final int width;

  private int position;

  /** {@link ColumnValues#PADDING_BYTES} of {@code data} follow {@code end}. */
  public PlainDecoder(ColumnSchema column, byte[] data, int start, int end) {
    this.data = data;
    this.end = end;
    position = start;
    width =
        switch (column.type()) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> Long.BYTES + Integer.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> Objects.checkIndex(column.typeLength(), Integer.MAX_VALUE);
          case BYTE_ARRAY, BOOLEAN -> -1;
        };
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  static IllegalArgumentException createTruncationError() {
    return new IllegalArgumentException("a page ends before its last value");
  }

  public byte[] getData() {
    return data;
  }

  /** Returns the offset after the last value that was read. */
  public int getPosition() {
    return position;
  }

  /** Moves past one value, and returns the offset of its first byte. */
  public int readValue() {
    return advanceBytes(width >= 0 ? width : getInt(data, advanceBytes(Integer.BYTES)));
  }

  public void skipValues(int count) {
    for (int i = 0; width < 0 && i < count; i++) {
      var _ = readValue();
    }
    var _ = advanceBytes((long) count * Math.max(width, 0));
  }

  /** Writes the bits of values of 4 or 8 bytes to {@code output[from..to)}, sign-extended. */
  public void readLongs(long[] output, int from, int to) {
    byte[] bytes = data;
    int start = advanceBytes((long) (to - from) * width);
    if (width == Long.BYTES) {
      ByteBuffer.wrap(bytes, start, position - start)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(output, from, to - from);
      return;
    }
    for (int i = 0; i < to - from; i++) {
      output[from + i] = getInt(bytes, start + i * Integer.BYTES);
    }
  }

  /** Writes where the values are in {@link #getData} to the elements {@code [from..to)}. */
  public void locateValues(int[] starts, int[] lengths, int from, int to) {
    for (int i = from; i < to; i++) {
      int start = readValue();
      starts[i] = start;
      lengths[i] = position - start;
    }
  }

  private int advanceBytes(long byteCount) {
    int start = position;
    if (byteCount < 0 || byteCount > end - start) {
      throw createTruncationError();
    }
    position = start + (int) byteCount;
    return start;
  }
}
