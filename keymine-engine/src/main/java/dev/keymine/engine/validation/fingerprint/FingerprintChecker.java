package dev.keymine.engine.validation.fingerprint;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.worker.Exchange;
import dev.keymine.engine.validation.protocol.CheckFingerprints;
import dev.keymine.lattice.SetList;
import java.util.concurrent.atomic.AtomicLong;

/** Finds the conflicting fingerprints of one narrow stream. */
public final class FingerprintChecker {
  private static final int PARTITION_WORD_COUNT = 1 << 14;
  private static final int MAX_PARTITION_COUNT = 2048;

  private final RecordLayout layout;
  private final boolean nullsDistinct;
  private final int maxConflictCount;
  private final AtomicLong distinctFingerprintCount = new AtomicLong();

  @GuardedBy("this")
  private final SetList conflictingFingerprints = new SetList(1);

  private volatile boolean overflowed;

  private FingerprintChecker(StreamInput input, int maxConflictCount) {
    this.layout = input.layout();
    this.nullsDistinct = input.nullsDistinct();
    this.maxConflictCount = maxConflictCount;
  }

  public static CheckFingerprints.Conflicts findConflicts(
      Exchange exchange,
      StreamInput input,
      long recordCount,
      int maxConflictCount,
      Compute compute) {
    int partitionCount =
        Math.clamp(
            recordCount * input.layout().getWordCount() / PARTITION_WORD_COUNT,
            1,
            MAX_PARTITION_COUNT);
    long[][] partitions = exchange.getPartitions(input, recordCount, partitionCount, compute);
    FingerprintChecker checker = new FingerprintChecker(input, maxConflictCount);
    // A partition far above the mean size holds a heavy fingerprint, and no more distinct ones than
    // others.
    int maxExpectedFingerprintCount = (int) (2 * recordCount / partitionCount);
    compute.runAll(
        partitions.length, i -> checker.checkPartition(partitions[i], maxExpectedFingerprintCount));
    return checker.getConflicts();
  }

  private synchronized CheckFingerprints.Conflicts getConflicts() {
    return new CheckFingerprints.Conflicts(
        conflictingFingerprints.toArrays()[0], overflowed, distinctFingerprintCount.get());
  }

  private void checkPartition(long[] records, int maxExpectedFingerprintCount) {
    if (overflowed) {
      return;
    }
    int wordCount = layout.getWordCount();
    long keyMask = RecordLayout.createMask(layout.getKeyBits());
    // A slot holds one more than the start of a key's first record, negated once the key is
    // reported.
    int[] slots =
        new int
            [Integer.highestOneBit(
                    Math.min(records.length / wordCount, maxExpectedFingerprintCount) + 1)
                * 8];
    int keyCount = 0;
    for (int start = 0; start < records.length - 1; start += wordCount) {
      long key = records[start] & keyMask;
      int slot = findSlot(slots, records, keyMask, key);
      if (slots[slot] == 0) {
        slots[slot] = start + 1;
        if (++keyCount > slots.length / 2) {
          slots = growSlots(slots, records, keyMask);
        }
      } else if (slots[slot] > 0 && hasConflict(records, slots[slot] - 1, start, wordCount)) {
        slots[slot] = -slots[slot];
        if (!reportConflict(key)) {
          return;
        }
      }
    }
    distinctFingerprintCount.addAndGet(keyCount);
  }

  private static int findSlot(int[] slots, long[] records, long keyMask, long key) {
    int slot =
        (int) ((key * 0xD6E8FEB86659FD93L) >>> (Long.numberOfLeadingZeros(slots.length) + 1));
    while (slots[slot] != 0 && (records[Math.abs(slots[slot]) - 1] & keyMask) != key) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static int[] growSlots(int[] slots, long[] records, long keyMask) {
    int[] grown = new int[2 * slots.length];
    for (int entry : slots) {
      if (entry != 0) {
        grown[findSlot(grown, records, keyMask, records[Math.abs(entry) - 1] & keyMask)] = entry;
      }
    }
    return grown;
  }

  private boolean hasConflict(long[] records, int first, int second, int wordCount) {
    long difference = 0;
    for (int w = 0; w < wordCount; w++) {
      difference |= records[first + w] ^ records[second + w];
    }
    int fieldCount = layout.columnIndexes().length;
    for (int field = 0; nullsDistinct && field < fieldCount; field++) {
      difference |= layout.readField(records, first, field) == EncodedShard.NULL_CODE ? 1 : 0;
    }
    return difference != 0 || fieldCount == 0;
  }

  private synchronized boolean reportConflict(long key) {
    if (conflictingFingerprints.size() < maxConflictCount) {
      conflictingFingerprints.add(new long[] {key});
    } else {
      overflowed = true;
    }
    return !overflowed;
  }
}
