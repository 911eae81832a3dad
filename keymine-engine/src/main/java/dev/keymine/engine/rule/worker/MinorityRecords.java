package dev.keymine.engine.rule.worker;

import dev.keymine.kernel.record.CodeSource;
import java.util.Arrays;

/**
 * The records of a partition that lack the dominant code of a sparse column, in runs of one code.
 *
 * @param runStarts run {@code r} is {@code records[runStarts[r]]} up to {@code records[runStarts[r
 *     + 1]]}
 */
record MinorityRecords(int[] records, int[] runStarts) {
  /** If {@code nullsDistinct}, each NULL is a run of its own. */
  static MinorityRecords readColumn(
      PartitionCodes partition, int column, long dominantCode, boolean nullsDistinct) {
    long[] codes = new long[partition.getRecordCount()];
    partition.readCodes(column, codes);
    int[] unsorted = new int[codes.length];
    int count = 0;
    for (int record = 0; record < codes.length; record++) {
      if (codes[record] != dominantCode) {
        unsorted[count] = record;
        codes[count++] = codes[record];
      }
    }
    long[] sortedCodes = Arrays.copyOf(codes, count);
    Arrays.sort(sortedCodes);
    // The search is deterministic, so equal codes get equal ranks.
    long[] entries = new long[count];
    for (int i = 0; i < count; i++) {
      entries[i] = (long) Arrays.binarySearch(sortedCodes, codes[i]) << Integer.SIZE | unsorted[i];
    }
    Arrays.sort(entries);
    int[] records = new int[count];
    int[] runStarts = new int[count + 1];
    int runCount = 0;
    for (int i = 0; i < count; i++) {
      records[i] = (int) entries[i];
      if (i == 0
          || sortedCodes[i] != sortedCodes[i - 1]
          || (nullsDistinct && sortedCodes[i] == CodeSource.NULL_CODE)) {
        runStarts[runCount++] = i;
      }
    }
    runStarts[runCount] = count;
    return new MinorityRecords(records, Arrays.copyOf(runStarts, runCount + 1));
  }

  int getRunCount() {
    return runStarts.length - 1;
  }
}
