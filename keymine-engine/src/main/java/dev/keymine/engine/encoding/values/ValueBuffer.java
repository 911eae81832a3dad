package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growable list of values whose bytes are contiguous. A length of -1 is NULL. */
public final class ValueBuffer {
  private final LongConsumer memory;
  private byte[] data;
  private byte[] spareData = {};
  private int[] starts;
  private int[] lengths;
  private int count;
  private int dataBytes;

  /** Creates a buffer whose memory the caller has accounted for. */
  public ValueBuffer(int valueCapacity, int byteCapacity) {
    this(valueCapacity, byteCapacity, _ -> {});
  }

  /** Creates a buffer that reports each growth to {@code memory} before it allocates. */
  ValueBuffer(int valueCapacity, int byteCapacity, LongConsumer memory) {
    this.memory = memory;
    data = new byte[byteCapacity + Words.PADDING_BYTES];
    starts = new int[valueCapacity];
    lengths = new int[valueCapacity];
  }

  public static ValueBuffer unpack(PackedValues packed) {
    ValueBuffer buffer = new ValueBuffer(packed.count(), 0);
    buffer.data = packed.data();
    buffer.appendLengths(packed.lengths(), packed.count());
    return buffer;
  }

  public int getCount() {
    return count;
  }

  public int getDataBytes() {
    return dataBytes;
  }

  /** Returns a view that is valid until the next append. */
  public ColumnValues.Bytes getValues() {
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  public void clear() {
    count = 0;
    dataBytes = 0;
  }

  /**
   * Keeps the first {@code keptCount} values, at least one, and returns the bytes that this frees.
   * The capacity stays at least {@code minValueCapacity}.
   */
  public long truncateValues(int keptCount, int minValueCapacity) {
    long formerBytes = getSizeBytes();
    count = keptCount;
    dataBytes = starts[count - 1] + Math.max(lengths[count - 1], 0);
    data = Arrays.copyOf(data, dataBytes + Words.PADDING_BYTES);
    starts = Arrays.copyOf(starts, Math.max(count, minValueCapacity));
    lengths = Arrays.copyOf(lengths, starts.length);
    return formerBytes - getSizeBytes();
  }

  boolean isEqual(int index, byte[] source, int start, int length) {
    return lengths[index] == length && Words.areEqual(data, starts[index], source, start, length);
  }

  boolean areEqual(int index, int otherIndex) {
    return isEqual(index, data, starts[otherIndex], lengths[otherIndex]);
  }

  public long getSizeBytes() {
    return (long) data.length + spareData.length + 2L * Integer.BYTES * starts.length;
  }

  /**
   * Removes repeated values from a buffer without NULLs. {@code positions} has the first occurrence
   * of each value, and receives that occurrence's new position.
   */
  void retainFirstOccurrences(int[] positions) {
    byte[] source = data;
    data = spareData.length == source.length ? spareData : new byte[source.length];
    spareData = source;
    int formerCount = count;
    clear();
    for (int i = 0; i < formerCount; i++) {
      // Every value is copied, and only a first occurrence is kept, so that no branch mispredicts.
      int first = positions[i];
      int keptMask = ~((first - i) >> 31);
      int length = lengths[i];
      Words.copy(source, starts[i], data, dataBytes, length);
      starts[count] = dataBytes;
      lengths[count] = length;
      positions[i] = count;
      positions[i] = positions[first];
      count -= keptMask;
      dataBytes += length & keptMask;
    }
  }

  /** Appends values without NULLs, whose bytes are contiguous in {@code source}. */
  public void appendRange(
      byte[] source, int fromByte, int toByte, int[] sourceLengths, int from, int to) {
    appendBytes(source, fromByte, toByte, to - from);
    System.arraycopy(sourceLengths, from, lengths, count, to - from);
    assignStarts(to - from);
  }

  public void append(byte[] source, int start, int length) {
    int position = allocate(length);
    Words.copy(source, start, data, position, length);
  }

  public void appendAll(PackedValues packed) {
    appendBytes(packed.data(), 0, packed.data().length - Words.PADDING_BYTES, packed.count());
    appendLengths(packed.lengths(), packed.count());
  }

  /** Appends values whose bit-packed lengths are at {@code start}, and whose bytes follow them. */
  public void appendPacked(byte[] source, int start, int addedCount, int end) {
    appendBytes(source, BitPacking.findEnd(source, start, addedCount), end, addedCount);
    BitPacking.unpackInts(source, start, addedCount, lengths, count);
    assignStarts(addedCount);
  }

  private void appendBytes(byte[] source, int fromByte, int toByte, int addedCount) {
    ensureCapacity(addedCount, toByte - fromByte);
    System.arraycopy(source, fromByte, data, dataBytes, toByte - fromByte);
  }

  /** Appends a value of undefined content, and returns its position in {@link #getData}. */
  public int allocate(int length) {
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

  public byte[] getData() {
    return data;
  }

  public PackedValues pack() {
    return pack(new long[count]);
  }

  PackedValues pack(long[] scratch) {
    return new PackedValues(
        count,
        BitPacking.pack(lengths, count, scratch),
        Arrays.copyOf(data, dataBytes + Words.PADDING_BYTES));
  }

  /** Appends values whose bytes the caller has written to {@link #getData}, within capacity. */
  void appendLengths(byte[] packedLengths, int addedCount) {
    BitPacking.unpackInts(packedLengths, 0, addedCount, lengths, count);
    assignStarts(addedCount);
  }

  private void assignStarts(int addedCount) {
    int position = dataBytes;
    int end = count + addedCount;
    for (int i = count; i < end; i++) {
      starts[i] = position;
      position += Math.max(lengths[i], 0);
    }
    dataBytes = position;
    count = end;
  }

  public void ensureCapacity(int addedCount, int addedBytes) {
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
