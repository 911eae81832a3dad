package dev.keymine.storage.spool;

import dev.keymine.storage.spi.ColumnValues;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The values of one column in one block. It is stored as its uncompressed and its compressed size,
 * and an LZ4 block of each row's length, or -1 for NULL, and then the values. A fixed-width value
 * has 8 bytes, also if it is NULL.
 */
final class SpoolVector {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int INITIAL_CAPACITY = 256;

  private final boolean isFixedWidth;
  private int[] lengths = new int[INITIAL_CAPACITY];
  private byte[] data = new byte[INITIAL_CAPACITY];
  private int rowCount;
  private int dataBytes;

  SpoolVector(boolean isFixedWidth) {
    this.isFixedWidth = isFixedWidth;
  }

  int getRowCount() {
    return rowCount;
  }

  void addNull() {
    var _ = allocateValue(-1, isFixedWidth ? Long.BYTES : 0);
  }

  void addLong(long value) {
    int offset = allocateValue(Long.BYTES, Long.BYTES);
    LONGS.set(data, offset, value);
  }

  void addBytes(byte[] source, int start, int length) {
    int offset = allocateValue(length, length);
    System.arraycopy(source, start, data, offset, length);
  }

  /** Appends NULLs until the vector has {@code newRowCount} rows. */
  void padWithNulls(int newRowCount) {
    while (rowCount < newRowCount) {
      addNull();
    }
  }

  private int allocateValue(int length, int sizeBytes) {
    if (rowCount == lengths.length) {
      lengths = Arrays.copyOf(lengths, 2 * rowCount);
    }
    if (sizeBytes > data.length - dataBytes) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, dataBytes + sizeBytes));
    }
    lengths[rowCount++] = length;
    dataBytes += sizeBytes;
    return dataBytes - sizeBytes;
  }

  /** Writes the vector, and empties it. */
  void moveTo(DataOutputStream output, Lz4JavaCompressor compressor) throws IOException {
    int lengthBytes = rowCount * Integer.BYTES;
    byte[] raw = new byte[lengthBytes + dataBytes];
    ByteBuffer.wrap(raw).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(lengths, 0, rowCount);
    System.arraycopy(data, 0, raw, lengthBytes, dataBytes);
    byte[] compressed = new byte[compressor.maxCompressedLength(raw.length)];
    int compressedBytes = compressor.compress(raw, 0, raw.length, compressed, 0, compressed.length);
    output.writeInt(raw.length);
    output.writeInt(compressedBytes);
    output.write(compressed, 0, compressedBytes);
    rowCount = 0;
    dataBytes = 0;
  }

  /** Returns the offset that follows the vector at {@code offset}. */
  static int skipVector(ByteBuffer block, int offset) {
    return offset + 2 * Integer.BYTES + block.getInt(offset + Integer.BYTES);
  }

  static boolean isEmpty(ByteBuffer block, int offset) {
    return block.getInt(offset) == 0;
  }

  static ColumnValues readVector(ByteBuffer block, int offset, int rowCount, boolean isFixedWidth) {
    int rawBytes = block.getInt(offset);
    byte[] raw = new byte[rawBytes + ColumnValues.PADDING_BYTES];
    new Lz4JavaDecompressor()
        .decompress(
            block.array(),
            block.arrayOffset() + offset + 2 * Integer.BYTES,
            block.getInt(offset + Integer.BYTES),
            raw,
            0,
            rawBytes);
    ByteBuffer buffer = ByteBuffer.wrap(raw).order(ByteOrder.LITTLE_ENDIAN);
    int[] lengths = new int[rowCount];
    buffer.asIntBuffer().get(lengths);
    int start = rowCount * Integer.BYTES;
    if (isFixedWidth) {
      long[] values = new long[rowCount];
      buffer.position(start).asLongBuffer().get(values);
      boolean[] nulls = new boolean[rowCount];
      boolean hasNull = false;
      for (int i = 0; i < rowCount; i++) {
        nulls[i] = lengths[i] < 0;
        hasNull |= nulls[i];
      }
      return new ColumnValues.Longs(values, hasNull ? nulls : null);
    }
    int[] starts = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      starts[i] = start;
      start += Math.max(0, lengths[i]);
    }
    return new ColumnValues.Bytes(raw, starts, lengths);
  }

  /** Returns the values of a vector that is not fixed-width. */
  ColumnValues.Bytes copyValues() {
    int[] starts = new int[rowCount];
    for (int i = 1; i < rowCount; i++) {
      starts[i] = starts[i - 1] + Math.max(0, lengths[i - 1]);
    }
    return new ColumnValues.Bytes(
        Arrays.copyOf(data, dataBytes + ColumnValues.PADDING_BYTES),
        starts,
        Arrays.copyOf(lengths, rowCount));
  }
}
