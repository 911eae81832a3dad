package dev.keymine.engine.encoding.dictionary;

import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * At most 65,536 values, compressed and counting-sorted by dictionary partition into one buffer.
 * NULLs and the values of other passes or skipped partitions are left out. Different partitions may
 * be resolved concurrently.
 */
public final class PartitionedValues {
  /** The length and the row of a value. */
  public static final int VALUE_OVERHEAD_BYTES = Integer.BYTES + Character.BYTES;

  /** The first value and the first byte of a partition. */
  public static final int PARTITION_OVERHEAD_BYTES = 2 * Integer.BYTES;

  private final DictionaryPass pass;
  private final int[] firstValues;
  private final int[] firstBytes;
  private final byte[] data;
  private final char[] rowIndexes;

  /** A value's length until its partition is resolved, and then its index in the partition. */
  private final int[] lengthsOrIndexes;

  public PartitionedValues(
      ValueBuffer values,
      DictionaryPass pass,
      BitSet skippedPartitions,
      ValueHasher hasher,
      LookupBuffers buffers) {
    this.pass = pass;
    int rowCount = Objects.checkIndex(values.getCount(), Character.MAX_VALUE + 2);
    ColumnValues.Bytes rows = new HuffmanCode(pass.codeLengths()).compressValues(values, buffers);
    int partitionCount = pass.partitionCount();
    int[] rowPartitions = buffers.getInts(rowCount);
    computePartitions(rows, rowCount, hasher, rowPartitions);
    if (!skippedPartitions.isEmpty()) {
      for (int row = 0; row < rowCount; row++) {
        rowPartitions[row] =
            skippedPartitions.get(rowPartitions[row]) ? partitionCount : rowPartitions[row];
      }
    }
    firstValues = new int[partitionCount + 2];
    firstBytes = new int[partitionCount + 2];
    countPartitions(rowPartitions, rows.lengths(), rowCount);
    for (int i = 1; i <= partitionCount; i++) {
      firstValues[i] += firstValues[i - 1];
      firstBytes[i] += firstBytes[i - 1];
    }
    rowIndexes = new char[firstValues[partitionCount]];
    lengthsOrIndexes = new int[rowIndexes.length];
    data = new byte[firstBytes[partitionCount] + Words.PADDING_BYTES];
    sortRows(rowPartitions, rowCount);
    gatherValues(rows);
  }

  private void computePartitions(
      ColumnValues.Bytes rows, int rowCount, ValueHasher hasher, int[] rowPartitions) {
    byte[] text = rows.data();
    int[] starts = rows.starts();
    int[] lengths = rows.lengths();
    for (int row = 0; row < rowCount; row++) {
      int partitionIndex = pass.getPartitionIndex(hasher.hash(text, starts[row], lengths[row]));
      rowPartitions[row] = Math.max(partitionIndex, pass.partitionCount() & (lengths[row] >> 31));
    }
  }

  private void countPartitions(int[] rowPartitions, int[] lengths, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      firstValues[rowPartitions[row] + 1]++;
      firstBytes[rowPartitions[row] + 1] += lengths[row];
    }
  }

  private void sortRows(int[] rowPartitions, int rowCount) {
    int[] cursors = Arrays.copyOf(firstValues, pass.partitionCount());
    for (int row = 0; row < rowCount; row++) {
      if (rowPartitions[row] < cursors.length) {
        rowIndexes[cursors[rowPartitions[row]]++] = (char) row;
      }
    }
  }

  private void gatherValues(ColumnValues.Bytes rows) {
    byte[] text = rows.data();
    int[] starts = rows.starts();
    int[] lengths = rows.lengths();
    int position = 0;
    for (int i = 0; i < rowIndexes.length; i++) {
      int length = lengths[rowIndexes[i]];
      lengthsOrIndexes[i] = length;
      Words.copy(text, starts[rowIndexes[i]], data, position, length);
      position += length;
    }
  }

  public int countValues(int partitionIndex) {
    return firstValues[partitionIndex + 1] - firstValues[partitionIndex];
  }

  public int countBytes(int partitionIndex) {
    return firstBytes[partitionIndex + 1] - firstBytes[partitionIndex];
  }

  /** Adds the values and the bytes of each partition to the totals. */
  public void addCounts(int[] valueCounts, int[] byteCounts) {
    for (int i = 0; i < valueCounts.length; i++) {
      valueCounts[i] += countValues(i);
      byteCounts[i] += countBytes(i);
    }
  }

  /** Appends the values of a partition that is not resolved yet to {@code target}. */
  public void copyValues(int partitionIndex, ValueBuffer target) {
    target.appendRange(
        data,
        firstBytes[partitionIndex],
        firstBytes[partitionIndex + 1],
        lengthsOrIndexes,
        firstValues[partitionIndex],
        firstValues[partitionIndex + 1]);
  }

  /** Resolves a partition with the {@code indexes} from {@code offset}, and returns their count. */
  public int setIndexes(int partitionIndex, int[] indexes, int offset) {
    int count = countValues(partitionIndex);
    System.arraycopy(indexes, offset, lengthsOrIndexes, firstValues[partitionIndex], count);
    return count;
  }

  /** Writes the code of each value to its row, and leaves the other rows unchanged. */
  public void writeCodes(long[] codes) {
    for (int partitionIndex = 0; partitionIndex < pass.partitionCount(); partitionIndex++) {
      for (int i = firstValues[partitionIndex]; i < firstValues[partitionIndex + 1]; i++) {
        codes[rowIndexes[i]] = pass.getCode(partitionIndex, lengthsOrIndexes[i]);
      }
    }
  }
}
