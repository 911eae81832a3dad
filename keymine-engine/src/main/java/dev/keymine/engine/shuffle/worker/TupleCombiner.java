package dev.keymine.engine.shuffle.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Hashes;
import dev.keymine.engine.shuffle.protocol.TuplePlan;
import java.util.Arrays;

/**
 * Applies a {@link TuplePlan} to the rows of one output, with a cache of tuples. A tuple that the
 * cache has lost only costs further records. Thread-safe.
 */
final class TupleCombiner {
  private static final long MAX_CACHE_BYTES = 16 << 20;
  private static final int PROBE_COUNT = 4;

  /** Combining ends if it has omitted less than this share of many rows. */
  private static final double MIN_OMITTED_SHARE = 0.02;

  private static final int TRIAL_ROWS_PER_SLOT = 2;

  private final TuplePlan plan;
  private final int wordCount;
  private final int slotCount;

  // Allocated at the first use, when the memory has been reserved.
  @GuardedBy("this")
  private long[] tuples = {};

  /** By slot, the kept rows of its tuple. */
  @GuardedBy("this")
  private byte[] keptCounts = {};

  @GuardedBy("this")
  private long rowCount;

  @GuardedBy("this")
  private long omittedCount;

  private volatile boolean combines = true;

  TupleCombiner(TuplePlan plan, long maxRowCount, long maxBytes) {
    this.plan = plan;
    wordCount = plan.layout().getWordCount();
    long fittingCount = Math.min(maxBytes, MAX_CACHE_BYTES) / (wordCount * Long.BYTES + 1);
    slotCount = (int) Math.max(1, Math.min(fittingCount, 2 * maxRowCount));
  }

  long getSizeBytes() {
    return (long) slotCount * (wordCount * Long.BYTES + 1);
  }

  /**
   * Removes surplus rows, and replaces the keys with buckets if the plan has blocks. The caller
   * must pack every row that is left.
   */
  void combineRows(RowSelection rows) {
    int count = rows.getRowCount();
    if (count == 0 || (!combines && plan.blockCount() == 0)) {
      return;
    }
    long[][] words = new long[wordCount][count];
    plan.layout().packCodes(rows, words, 0);
    long[] hashes = new long[count];
    for (long[] tupleWords : words) {
      for (int row = 0; row < count; row++) {
        hashes[row] = Hashes.mixBits(hashes[row] ^ tupleWords[row]);
      }
    }
    if (plan.blockCount() > 0) {
      assignBlocks(rows, hashes);
    }
    if (combines) {
      flagSurplusRows(words, hashes, rows.getDropped());
      rows.removeDropped();
    }
  }

  private void assignBlocks(RowSelection rows, long[] hashes) {
    long[] buckets = rows.getKeys();
    int[] columnIndexes = plan.partners().columnIndexes();
    Arrays.fill(buckets, 0, hashes.length, columnIndexes.length == 0 ? 0 : plan.blockCount());
    for (int i = 0; i < columnIndexes.length; i++) {
      long[] codes = rows.readColumn(columnIndexes[i]);
      long usualCode = plan.partners().usualCodes()[i];
      for (int row = 0; row < hashes.length; row++) {
        buckets[row] = codes[row] == usualCode ? buckets[row] : 0;
      }
    }
    for (int row = 0; row < hashes.length; row++) {
      buckets[row] += ((hashes[row] >>> 32) * plan.blockCount()) >>> 32;
    }
  }

  private synchronized void flagSurplusRows(long[][] words, long[] hashes, boolean[] dropped) {
    if (keptCounts.length == 0) {
      tuples = new long[slotCount * wordCount];
      keptCounts = new byte[slotCount];
    }
    for (int row = 0; row < hashes.length; row++) {
      dropped[row] = !keepRow(words, row, (int) (((hashes[row] & 0xFFFFFFFFL) * slotCount) >>> 32));
      omittedCount += dropped[row] ? 1 : 0;
    }
    rowCount += hashes.length;
    combines =
        rowCount < (long) TRIAL_ROWS_PER_SLOT * slotCount
            || omittedCount >= MIN_OMITTED_SHARE * rowCount;
  }

  /** A new tuple takes an empty slot, or else replaces one that has occurred only once. */
  @GuardedBy("this")
  private boolean keepRow(long[][] words, int row, int firstSlot) {
    int freeSlot = -1;
    for (int slot = firstSlot; slot < Math.min(slotCount, firstSlot + PROBE_COUNT); slot++) {
      if (keptCounts[slot] == 0) {
        freeSlot = slot;
        break;
      }
      boolean isFull = keptCounts[slot] == TuplePlan.KEPT_ROW_COUNT;
      if (hasTuple(slot, words, row)) {
        keptCounts[slot] = TuplePlan.KEPT_ROW_COUNT;
        return !isFull;
      }
      freeSlot = isFull ? freeSlot : slot;
    }
    if (freeSlot >= 0) {
      keptCounts[freeSlot] = 1;
      for (int w = 0; w < wordCount; w++) {
        tuples[freeSlot * wordCount + w] = words[w][row];
      }
    }
    return true;
  }

  @GuardedBy("this")
  private boolean hasTuple(int slot, long[][] words, int row) {
    long difference = 0;
    for (int w = 0; w < wordCount; w++) {
      difference |= tuples[slot * wordCount + w] ^ words[w][row];
    }
    return difference == 0;
  }
}
