package dev.keymine.engine.encoding;

import dev.keymine.storage.ColumnValues;
import java.util.BitSet;

/**
 * A list of values, counting-sorted by dictionary partition into one buffer. NULLs and the values
 * of other waves or skipped partitions are left out. Different partitions may be resolved
 * concurrently.
 */
final class PartitionedValues {
  /** The start, length, hash, index and row of a value. */
  static final int VALUE_OVERHEAD_BYTES = 5 * Integer.BYTES;

  private final DictionaryWave wave;
  private final int[] partitionStarts;
  private final ColumnValues.Bytes values;
  private final int[] hashes;
  private final int[] rowIndexes;
  private final int[] entryIndexes;

  PartitionedValues(
      ValueBuffer rows, DictionaryWave wave, BitSet skippedPartitions, ValueHasher hasher) {
    this.wave = wave;
    int rowCount = rows.getCount();
    byte[] data = rows.getData();
    int[] starts = rows.getValues().starts();
    int[] lengths = rows.getValues().lengths();
    int skipped = wave.partitionCount();
    int[] rowHashes = new int[rowCount];
    int[] rowPartitions = new int[rowCount];
    int[] cursors = new int[skipped + 2];
    int skippedBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = lengths[row];
      long hash = hasher.hash(data, starts[row], length);
      int partitionIndex = length < 0 ? skipped : wave.getPartitionIndex(hash);
      if (skippedPartitions.get(partitionIndex)) {
        partitionIndex = skipped;
      }
      rowHashes[row] = (int) hash;
      rowPartitions[row] = partitionIndex;
      cursors[partitionIndex + 1]++;
      skippedBytes += partitionIndex == skipped ? Math.max(length, 0) : 0;
    }
    for (int i = 1; i < cursors.length; i++) {
      cursors[i] += cursors[i - 1];
    }
    partitionStarts = cursors.clone();
    int count = partitionStarts[skipped];
    rowIndexes = new int[count];
    for (int row = 0; row < rowCount; row++) {
      if (rowPartitions[row] != skipped) {
        rowIndexes[cursors[rowPartitions[row]]++] = row;
      }
    }
    hashes = new int[count];
    ValueBuffer sorted = new ValueBuffer(count, rows.getDataBytes() - skippedBytes);
    for (int i = 0; i < count; i++) {
      int row = rowIndexes[i];
      hashes[i] = rowHashes[row];
      sorted.append(data, starts[row], lengths[row]);
    }
    values = sorted.getValues();
    entryIndexes = new int[count];
  }

  int getCount(int partitionIndex) {
    return partitionStarts[partitionIndex + 1] - partitionStarts[partitionIndex];
  }

  int countBytes(int partitionIndex) {
    int last = partitionStarts[partitionIndex + 1] - 1;
    return getCount(partitionIndex) == 0
        ? 0
        : values.starts()[last]
            + values.lengths()[last]
            - values.starts()[partitionStarts[partitionIndex]];
  }

  /** Adds the values of one partition to {@code table}, and records their indexes in it. */
  void addTo(ValueTable table, int partitionIndex) {
    table.addAll(
        values,
        partitionStarts[partitionIndex],
        partitionStarts[partitionIndex + 1],
        hashes,
        entryIndexes);
  }

  /** Replaces the indexes in a local table by those in the owner's. */
  void translateIndexes(int partitionIndex, long[] ownerIndexes) {
    for (int i = partitionStarts[partitionIndex]; i < partitionStarts[partitionIndex + 1]; i++) {
      entryIndexes[i] = (int) ownerIndexes[entryIndexes[i]];
    }
  }

  /** Writes the code of each value to its row, and leaves the other rows unchanged. */
  void writeCodes(long[] codes) {
    for (int partitionIndex = 0; partitionIndex < wave.partitionCount(); partitionIndex++) {
      for (int i = partitionStarts[partitionIndex]; i < partitionStarts[partitionIndex + 1]; i++) {
        codes[rowIndexes[i]] = wave.getCode(partitionIndex, entryIndexes[i]);
      }
    }
  }
}
