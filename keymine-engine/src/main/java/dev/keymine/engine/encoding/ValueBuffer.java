package dev.keymine.engine.encoding;

import dev.keymine.storage.ColumnValues;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growable list of values whose bytes are contiguous. A length of -1 is NULL. */
final class ValueBuffer {
  private final LongConsumer memory;
  private byte[] data;
  private int[] starts;
  private int[] lengths;
  private int count;
  private int dataBytes;

  /** Creates a buffer whose memory the caller has accounted for. */
  ValueBuffer(int valueCapacity, int byteCapacity) {
    this(valueCapacity, byteCapacity, _ -> {});
  }

  /** Creates a buffer that reports each growth to {@code memory} before it allocates. */
  ValueBuffer(int valueCapacity, int byteCapacity, LongConsumer memory) {
    this.memory = memory;
    data = new byte[byteCapacity + Words.PADDING_BYTES];
    starts = new int[valueCapacity];
    lengths = new int[valueCapacity];
  }

  static ValueBuffer unpack(PackedValues packed) {
    ValueBuffer buffer = new ValueBuffer(packed.count(), 0);
    buffer.data = packed.data();
    buffer.appendLengths(packed);
    return buffer;
  }

  int getCount() {
    return count;
  }

  int getDataBytes() {
    return dataBytes;
  }

  /** Returns a view that is valid until the next append. */
  ColumnValues.Bytes getValues() {
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  void clear() {
    count = 0;
    dataBytes = 0;
  }

  boolean isEqual(int index, byte[] source, int start, int length) {
    return lengths[index] == length && Words.areEqual(data, starts[index], source, start, length);
  }

  /** Loads a value into the CPU cache, and returns a number that keeps the loads alive. */
  int prefetchValue(int index) {
    return data[starts[index]] + lengths[index];
  }

  void append(byte[] source, int start, int length) {
    int position = allocate(length);
    Words.copy(source, start, data, position, length);
  }

  void appendAll(PackedValues packed) {
    int byteCount = packed.data().length - Words.PADDING_BYTES;
    ensureCapacity(packed.count(), byteCount);
    System.arraycopy(packed.data(), 0, data, dataBytes, byteCount);
    appendLengths(packed);
  }

  /** Appends a value of undefined content, and returns its position in {@link #getData}. */
  int allocate(int length) {
    int byteCount = Math.max(length, 0);
    if (count == starts.length || byteCount > data.length - Words.PADDING_BYTES - dataBytes) {
      ensureCapacity(1, byteCount);
    }
    int position = dataBytes;
    starts[count] = position;
    lengths[count++] = length;
    dataBytes = position + byteCount;
    return position;
  }

  byte[] getData() {
    return data;
  }

  PackedValues pack() {
    return new PackedValues(
        count,
        BitPacking.pack(lengths, count, new long[count]),
        Arrays.copyOf(data, dataBytes + Words.PADDING_BYTES));
  }

  private void appendLengths(PackedValues packed) {
    for (long length : BitPacking.unpack(packed.lengths(), packed.count())) {
      starts[count] = dataBytes;
      lengths[count++] = (int) length;
      dataBytes += Math.max((int) length, 0);
    }
  }

  void ensureCapacity(int addedCount, int addedBytes) {
    if (addedCount > starts.length - count) {
      int capacity = Math.max(2 * starts.length, count + addedCount);
      memory.accept(2L * Integer.BYTES * (capacity - starts.length));
      starts = Arrays.copyOf(starts, capacity);
      lengths = Arrays.copyOf(lengths, capacity);
    }
    long requiredBytes = (long) dataBytes + addedBytes + Words.PADDING_BYTES;
    if (requiredBytes > data.length) {
      int capacity = Math.toIntExact(Math.max(requiredBytes, 2L * data.length));
      memory.accept(capacity - data.length);
      data = Arrays.copyOf(data, capacity);
    }
  }
}
