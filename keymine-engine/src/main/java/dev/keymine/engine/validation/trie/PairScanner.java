package dev.keymine.engine.validation.trie;

import dev.keymine.common.Hashes;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.validation.group.RowComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the pairs of rows of each group whose equal columns may weigh enough to refute a candidate.
 *
 * <p>For a window of 64 rows and one column, a table maps an 8-bit signature to the set of rows
 * that have it, so one lookup compares a row with the whole window. The weights are then summed
 * bit-sliced, by carry-save adders whose loops the compiler vectorizes. Equal signatures only pass
 * a pair on; the caller compares the codes.
 */
public final class PairScanner {
  static final int MAX_GROUP_SIZE = 4096;
  static final int MAX_COLUMN_COUNT = 128;

  private static final int CAPACITY = MAX_GROUP_SIZE + 512;

  /** An entry compares one row with one window. */
  private static final int ENTRY_CAPACITY = 512;

  /** The signature of a NULL that equals nothing. */
  private static final int NULL_SIGNATURE = 256;

  /** Receives the start offsets of two records. */
  interface PairConsumer {
    void accept(int first, int second);
  }

  // By position in the batch.
  private int[] rows = {};
  private long[] codes = {};
  private int[] groupStarts = {};
  private int[] groupEnds = {};
  private final List<short[]> signatures = new ArrayList<>();
  private int rowCount;

  private final long[] rowsBySignature = new long[2 * NULL_SIGNATURE];
  private final int[] entryRows = new int[ENTRY_CAPACITY];
  private final int[] entryWindows = new int[ENTRY_CAPACITY];
  private final ThresholdAdder adder = new ThresholdAdder(ENTRY_CAPACITY);
  private int entryCount;

  /** Estimates the size of a scanner whose batches have up to {@code rowCount} rows. */
  public static long estimateBytes(int columnCount, int rowCount) {
    long capacity = Math.min(2L * rowCount, CAPACITY);
    return capacity * (3 * Integer.BYTES + Long.BYTES)
        + Math.min(columnCount, MAX_COLUMN_COUNT)
            * (capacity * Short.BYTES + 2 * ENTRY_CAPACITY * Long.BYTES);
  }

  boolean hasCapacity(int groupSize) {
    return rowCount + groupSize <= CAPACITY;
  }

  /** Adds the group {@code groupRows[start..end)} to the batch. */
  void addGroup(int[] groupRows, int start, int end) {
    int batchEnd = rowCount + end - start;
    if (rows.length < batchEnd) {
      rows = Arrays.copyOf(rows, Math.min(2 * batchEnd, CAPACITY));
      groupStarts = Arrays.copyOf(groupStarts, rows.length);
      groupEnds = Arrays.copyOf(groupEnds, rows.length);
      codes = new long[rows.length];
      signatures.clear();
    }
    System.arraycopy(groupRows, start, rows, rowCount, end - start);
    Arrays.fill(groupStarts, rowCount, batchEnd, rowCount);
    Arrays.fill(groupEnds, rowCount, batchEnd, batchEnd);
    rowCount = batchEnd;
  }

  /** Empties the batch, and passes on every pair of one group that may reach {@code threshold}. */
  void scanPairs(
      long[] records,
      RowComparator comparator,
      ScanInputs inputs,
      int threshold,
      PairConsumer consumer) {
    if (rowCount == 0) {
      return;
    }
    int[] columns = inputs.columns();
    for (int c = 0; c < columns.length; c++) {

      if (c == signatures.size()) {
        signatures.add(new short[rows.length]);
      }
      computeSignatures(records, comparator, columns[c], signatures.get(c));
    }
    adder.ensureInputCount(inputs.weights().length);
    for (int window = 0; window < rowCount; window += Long.SIZE) {
      int windowEnd = Math.min(window + Long.SIZE, rowCount);
      for (int start = groupStarts[window]; start < windowEnd - 1; ) {
        int count = Math.min(windowEnd - 1 - start, ENTRY_CAPACITY - entryCount);
        addEntries(columns.length, window, windowEnd, start, count);
        start += count;
        if (entryCount == ENTRY_CAPACITY) {
          reportEntries(inputs, threshold, consumer);
        }
      }
    }
    reportEntries(inputs, threshold, consumer);
    rowCount = 0;
  }

  private void computeSignatures(
      long[] records, RowComparator comparator, int column, short[] target) {
    comparator.readCodes(records, rows, 0, rowCount, column, codes);
    int bits = comparator.getCodeBits(column);

    long multiplier = bits <= Byte.SIZE ? 1L << 56 : Hashes.MULTIPLIER;
    long nullSignature = comparator.areNullsDistinct() ? NULL_SIGNATURE : 0;
    for (int i = 0; i < rowCount; i++) {
      long code = codes[i];
      target[i] = (short) (((code * multiplier) >>> 56) | (((code - 1) >> 63) & nullSignature));
    }
  }

  private void addEntries(int columnCount, int window, int windowEnd, int start, int count) {
    for (int c = 0; c < columnCount; c++) {
      compareWithWindow(signatures.get(c), window, windowEnd, start, count, adder.getInput(c));
    }
    for (int i = 0; i < count; i++) {
      entryRows[entryCount + i] = start + i;
    }
    Arrays.fill(entryWindows, entryCount, entryCount + count, window);
    entryCount += count;
  }

  private void compareWithWindow(
      short[] column, int window, int windowEnd, int start, int count, long[] matches) {
    long[] table = rowsBySignature;
    // Masking by the length lets the compiler drop the bounds checks.
    int mask = table.length - 1;
    for (int i = window; i < windowEnd; i++) {
      table[column[i] & mask] |= 1L << i;
    }
    table[NULL_SIGNATURE] = 0;
    int target = entryCount;
    for (int i = 0; i < count; i++) {
      matches[target + i] = table[column[start + i] & mask];
    }
    for (int i = window; i < windowEnd; i++) {
      table[column[i] & mask] = 0;
    }
  }

  private static void removeMatches(long[] target, long[] matches, int length) {
    for (int i = 0; i < length; i++) {
      target[i] &= ~matches[i];
    }
  }

  private void reportEntries(ScanInputs inputs, int threshold, PairConsumer consumer) {
    for (int i = 0; i < inputs.equalInputs().length; i++) {
      long[] anomalous = adder.getInput(inputs.columns().length + i);
      if (inputs.equalInputs()[i] < 0) {
        Arrays.fill(anomalous, 0, entryCount, -1);
      } else {
        System.arraycopy(adder.getInput(inputs.equalInputs()[i]), 0, anomalous, 0, entryCount);
      }
      removeMatches(anomalous, adder.getInput(inputs.differentInputs()[i]), entryCount);
    }
    long[] reached = adder.findReached(inputs.weights(), threshold, entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      if (reached[entry] != 0) {
        int row = entryRows[entry];
        int window = entryWindows[entry];
        long partners =
            reached[entry]
                & RecordLayout.createMask(Math.min(groupEnds[row] - window, Long.SIZE))
                & ~RecordLayout.createMask(Math.max(row + 1 - window, 0));
        for (; partners != 0; partners &= partners - 1) {
          consumer.accept(rows[row], rows[window + Long.numberOfTrailingZeros(partners)]);
        }
      }
    }
    entryCount = 0;
  }
}
