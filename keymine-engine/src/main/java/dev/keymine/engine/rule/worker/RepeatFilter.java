package dev.keymine.engine.rule.worker;

import dev.keymine.common.Hashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Drops most records whose code is unique within their group. It has no branch that depends on a
 * record, and so takes a fraction of the time of an exact grouping.
 */
final class RepeatFilter {
  /** With this many bits or more for each record, 3% of the unique records remain. */
  private static final int BITS_PER_RECORD = 32;

  /** Pairs of words: the hashes that were seen, and those that were seen again. */
  private final long[] bitmaps;

  private final int shift;
  private final int[] groupByPosition;
  private final int[] keptPositions;
  private int @Nullable [] indexedStarts;

  RepeatFilter(int recordCount) {
    int wordCount =
        2 * Integer.highestOneBit(Math.max(1, recordCount / (Long.SIZE / BITS_PER_RECORD)));
    bitmaps = new long[2 * wordCount];
    shift = Long.SIZE - Long.numberOfTrailingZeros((long) wordCount * Long.SIZE);
    groupByPosition = new int[recordCount];
    keptPositions = new int[recordCount];
  }

  /** {@code codes} is in the order of the records of {@code groups}, and is overwritten. */
  @SuppressWarnings("ReferenceEquality") // Successive calls mostly pass the same groups.
  RowPartition.Groups filterGroups(RowPartition.Groups groups, long[] codes) {
    if (groups.starts() != indexedStarts) {
      indexedStarts = groups.starts();
      for (int group = 0; group < groups.count(); group++) {
        Arrays.fill(groupByPosition, indexedStarts[group], indexedStarts[group + 1], group);
      }
    }
    Arrays.fill(bitmaps, 0);
    addHashes(codes, groups.getRecordCount());
    int[] records = new int[selectRepeats(codes, groups.getRecordCount())];
    int[] starts = new int[records.length + 1];
    int count = 0;
    int previousGroup = -1;
    for (int i = 0; i < records.length; i++) {
      int group = groupByPosition[keptPositions[i]];
      records[i] = groups.records()[keptPositions[i]];
      count += Integer.signum(group - previousGroup);
      starts[count] = i + 1;
      previousGroup = group;
    }
    return new RowPartition.Groups(records, starts, count);
  }

  private void addHashes(long[] codes, int count) {
    for (int i = 0; i < count; i++) {
      long hash =
          ((codes[i] ^ (long) groupByPosition[i] << Integer.SIZE) * Hashes.MULTIPLIER) >>> shift;
      int index = 2 * (int) (hash >>> 6);
      bitmaps[index + 1] |= bitmaps[index] & 1L << hash;
      bitmaps[index] |= 1L << hash;
      codes[i] = hash;
    }
  }

  private int selectRepeats(long[] hashes, int count) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      keptPositions[keptCount] = i;
      keptCount += (int) (bitmaps[2 * (int) (hashes[i] >>> 6) + 1] >>> hashes[i]) & 1;
    }
    return keptCount;
  }
}
