package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Hashes;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Removes repeated records from partitions, without losing any agree set. Rows that each occur k
 * times would otherwise give k^2 times the pairs.
 */
final class DuplicateRecordFilter {
  /** One partition in this many is filtered first. Equal records share a partition. */
  private static final int PILOT_STRIDE = 32;

  /** The other partitions are filtered if the pilot has removed this share of its records. */
  private static final double MIN_REMOVED_SHARE = 0.1;

  private final long[][] partitions;
  private final int wordCount;
  private final boolean nullsDistinct;

  /** The partitions with over two records. The first {@link #pilotCount} are the pilot. */
  private final int[] indexes;

  private final int pilotCount;
  private final AtomicLong readWordCount = new AtomicLong();
  private final AtomicLong removedWordCount = new AtomicLong();

  private DuplicateRecordFilter(long[][] partitions, StreamInput input) {
    this.partitions = partitions;
    wordCount = input.layout().getWordCount();
    nullsDistinct = input.nullsDistinct();

    int[] filtered = new int[partitions.length];
    int count = 0;
    for (int i = 0; i < partitions.length; i++) {
      filtered[count] = i;
      count += partitions[i].length > 2 * wordCount + 1 ? 1 : 0;
    }
    indexes = Arrays.copyOf(filtered, count);
    pilotCount = Math.ceilDiv(count, PILOT_STRIDE);
  }

  /** Replaces elements of {@code partitions}, unless few of their records are repeated. */
  static void removeDuplicates(long[][] partitions, StreamInput input, Compute compute) {
    DuplicateRecordFilter filter = new DuplicateRecordFilter(partitions, input);
    if (filter.filterPilot(compute, UnaryOperator.identity())) {
      compute.runAll(
          filter.indexes.length - filter.pilotCount,
          i ->
              filter.filterPartition(
                  filter.indexes[filter.pilotCount + i], UnaryOperator.identity()));
    }
  }

  /** Returns whether {@link #removeDuplicates} would filter all of {@code partitions}. */
  static boolean hasManyDuplicates(long[][] partitions, StreamInput input, Compute compute) {
    return new DuplicateRecordFilter(partitions.clone(), input).filterPilot(compute, long[]::clone);
  }

  /** Returns whether the pilot has removed many records. */
  private boolean filterPilot(Compute compute, UnaryOperator<long[]> openRecords) {
    compute.runAll(pilotCount, i -> filterPartition(indexes[i], openRecords));
    return removedWordCount.get() > MIN_REMOVED_SHARE * readWordCount.get();
  }

  /**
   * All pairs of equal records have the same agree set, so one such pair stays. If NULLs are
   * distinct, that set depends on the record, and a pair of each stays.
   */
  private void filterPartition(int index, UnaryOperator<long[]> openRecords) {
    long[] records = openRecords.apply(partitions[index]);
    int length = records.length - 1;
    // A slot holds one more than the offset of a kept record, negated once a pair of it is kept.
    int[] slots = new int[Integer.highestOneBit(length / wordCount * 3 / 2) * 2];
    int keptLength = 0;
    boolean hasPair = false;
    for (int offset = 0; offset < length; offset += wordCount) {
      int slot = findSlot(records, offset, slots);
      if (slots[slot] == 0) {
        slots[slot] = keptLength + 1;
      } else if (slots[slot] > 0 && (nullsDistinct || !hasPair)) {
        slots[slot] = -slots[slot];
        hasPair = true;
      } else {
        continue;
      }
      System.arraycopy(records, offset, records, keptLength, wordCount);
      keptLength += wordCount;
    }
    readWordCount.addAndGet(length);
    removedWordCount.addAndGet(length - keptLength);
    partitions[index] = keptLength == length ? records : Arrays.copyOf(records, keptLength + 1);
  }

  /** Returns the slot of a kept record that equals the one at {@code offset}, or an empty slot. */
  private int findSlot(long[] records, int offset, int[] slots) {
    long hash = 0;
    for (int w = 0; w < wordCount; w++) {
      hash = Hashes.addWord(hash, records[offset + w]);
    }
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
    while (slots[slot] != 0 && !areEqual(records, offset, Math.abs(slots[slot]) - 1)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean areEqual(long[] records, int firstOffset, int secondOffset) {
    long difference = 0;
    for (int w = 0; w < wordCount; w++) {
      difference |= records[firstOffset + w] ^ records[secondOffset + w];
    }
    return difference == 0;
  }
}
