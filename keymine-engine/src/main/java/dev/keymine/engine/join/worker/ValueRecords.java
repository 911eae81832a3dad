package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * Parsed records of a shuffle of values. A record is three varints and a value: the index of its
 * key, the number of its rows, and the value's length. The arrays are reused.
 */
final class ValueRecords {
  /** The most bytes of a record before its value. */
  static final int MAX_HEADER_BYTES = 18;

  /** Short loops are compiled once, and not first for on-stack replacement. */
  private static final int BATCH_SIZE = 512;

  int count;
  int[] keyIndexes = {};
  long[] rowCounts = {};
  int[] starts = {};
  int[] lengths = {};
  byte[] data = {};

  /** Records in which partition {@code i} lies from {@code offsets[i]} to the next offset. */
  record Partitioned(byte[] data, int[] offsets) {
    ByteSlice getSlice(int partition) {
      return new ByteSlice(data, offsets[partition], offsets[partition + 1] - offsets[partition]);
    }
  }

  static void writeRecord(
      int keyIndex, long rowCount, ColumnValues.Bytes values, int valueIndex, ByteCursor output) {
    int length = values.lengths()[valueIndex];
    writeHeader(keyIndex, rowCount, length, output);
    Words.copy(values.data(), values.starts()[valueIndex], output.data, output.position, length);
    output.position += length;
  }

  static void writeHeader(int keyIndex, long rowCount, int valueLength, ByteCursor output) {
    output.writeVarint(keyIndex);
    output.writeVarint(rowCount);
    output.writeVarint(valueLength);
  }

  /** Replaces the records with a copy of those in {@code slices}. */
  void loadRecords(List<ByteSlice> slices) {
    int sizeBytes = Math.toIntExact(slices.stream().mapToLong(ByteSlice::length).sum());
    if (data.length < sizeBytes + Words.PADDING_BYTES) {
      data = new byte[sizeBytes + sizeBytes / 8 + Words.PADDING_BYTES];
    }
    int position = 0;
    for (ByteSlice slice : slices) {
      System.arraycopy(slice.data(), slice.offset(), data, position, slice.length());
      position += slice.length();
    }
    ByteCursor cursor = new ByteCursor(data, 0);
    for (count = 0; cursor.position < sizeBytes; count++) {
      if (count == starts.length) {
        growArrays();
      }
      keyIndexes[count] = (int) cursor.readVarint();
      rowCounts[count] = cursor.readVarint();
      lengths[count] = (int) cursor.readVarint();
      starts[count] = cursor.position;
      cursor.position += lengths[count];
    }
  }

  /** Copies each record to the partition that its hash selects, or drops it if that is -1. */
  Partitioned partitionRecords(
      ValueHasher hasher, int partitionCount, LongToIntFunction selectPartition) {
    int[] partitions = new int[count];
    // Element 0 counts the dropped bytes.
    int[] offsets = new int[partitionCount + 1];
    for (int start = 0; start < count; start += BATCH_SIZE) {
      selectPartitions(start, hasher, selectPartition, partitions, offsets);
    }
    offsets[0] = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      offsets[partition + 1] += offsets[partition];
    }
    byte[] target = new byte[offsets[partitionCount] + ByteSlice.PADDING_BYTES];
    int[] positions = offsets.clone();
    for (int start = 0; start < count; start += BATCH_SIZE) {
      copyRecords(start, partitions, target, positions);
    }
    return new Partitioned(target, offsets);
  }

  /** Fills {@code partitions} for one batch, and adds its bytes to {@code sizes}, from index 1. */
  private void selectPartitions(
      int firstIndex,
      ValueHasher hasher,
      LongToIntFunction selectPartition,
      int[] partitions,
      int[] sizes) {
    for (int i = firstIndex; i < Math.min(count, firstIndex + BATCH_SIZE); i++) {
      partitions[i] = selectPartition.applyAsInt(hasher.hash(data, starts[i], lengths[i]));
      sizes[partitions[i] + 1] += getRecordStart(i + 1) - getRecordStart(i);
    }
  }

  /** Copies one batch to {@code positions}, which it advances. */
  private void copyRecords(int firstIndex, int[] partitions, byte[] target, int[] positions) {
    for (int i = firstIndex; i < Math.min(count, firstIndex + BATCH_SIZE); i++) {
      if (partitions[i] >= 0) {
        int start = getRecordStart(i);
        int length = getRecordStart(i + 1) - start;
        System.arraycopy(data, start, target, positions[partitions[i]], length);
        positions[partitions[i]] += length;
      }
    }
  }

  private int getRecordStart(int index) {
    return index == 0 ? 0 : starts[index - 1] + lengths[index - 1];
  }

  private void growArrays() {
    int capacity = Math.max(16, 2 * count);
    keyIndexes = Arrays.copyOf(keyIndexes, capacity);
    rowCounts = Arrays.copyOf(rowCounts, capacity);
    starts = Arrays.copyOf(starts, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
  }
}
