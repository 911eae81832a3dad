package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.common.Hashes;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import java.util.Arrays;

/**
 * Drops the records that equal their predecessor or one in a direct-mapped cache, so that adjacent
 * and frequent values are not sorted. Equality is exact. For one thread.
 *
 * <p>Each loop handles one field of a batch, without a branch. Lookups do not write, so the rows of
 * a frequent value do not wait for each other's stores.
 */
final class MergeCache {
  private static final int BATCH_SIZE = 512;

  /** A filter that drops a smaller share of a chunk's records pauses. */
  private static final double MIN_DROP_RATE = 0.15;

  private static final int PAUSED_CHUNK_COUNT = 15;

  private final int fieldCount;
  private final int slotWordCount;
  private final int slotShift;

  /** Two equal records conflict if a key is checked, or if a NULL equals nothing. */
  private final boolean keepsTwoCopies;

  /** For each slot, a record and, with {@link #keepsTwoCopies}, 0 if it was kept twice. */
  private final long[] slots;

  // By position in the batch.
  private final long[] differences = new long[BATCH_SIZE];
  private final int[] offsets = new int[BATCH_SIZE];
  private final int[] keptPositions = new int[BATCH_SIZE];

  private int chunkCount;
  private int nextAdjacentChunk;
  private int nextCachedChunk;

  /** {@code slotCount} is a power of two above 1. */
  MergeCache(FingerprintPlan plan, int fieldCount, int slotCount) {
    this.fieldCount = fieldCount;
    keepsTwoCopies = plan.checksKey() || plan.hasNullFlag();
    slotWordCount = fieldCount + (keepsTwoCopies ? 1 : 0);
    slotShift = Long.numberOfLeadingZeros(slotCount) + 1;
    slots = new long[slotCount * slotWordCount];
    // An empty slot has the fingerprint of another slot, and so matches no record.
    while (getOffset(slots[0]) == 0) {
      slots[0]++;
    }
  }

  /**
   * Compacts the records of a chunk, whose first field is the fingerprint, and returns their count.
   */
  int removeRepeats(long[][] fields, int count) {
    int keptCount = count;
    if (!keepsTwoCopies && chunkCount >= nextAdjacentChunk) {
      keptCount = 0;
      for (int start = 0; start < count; start += BATCH_SIZE) {
        int batchCount = listRunStarts(fields, start, Math.min(BATCH_SIZE, count - start));
        keptCount = moveKept(fields, start, batchCount, keptCount);
      }
      nextAdjacentChunk = chooseNextChunk(count, keptCount);
    }
    if (chunkCount >= nextCachedChunk) {
      int end = keptCount;
      keptCount = 0;
      for (int start = 0; start < end; start += BATCH_SIZE) {
        int batchCount = insertMisses(fields, start, Math.min(BATCH_SIZE, end - start));
        keptCount = moveKept(fields, start, batchCount, keptCount);
      }
      nextCachedChunk = chooseNextChunk(end, keptCount);
    }
    chunkCount++;
    return keptCount;
  }

  private int chooseNextChunk(int count, int keptCount) {
    return chunkCount + 1 + (count - keptCount < MIN_DROP_RATE * count ? PAUSED_CHUNK_COUNT : 0);
  }

  private int listRunStarts(long[][] fields, int start, int count) {
    Arrays.fill(differences, 0);
    differences[0] = 1;
    for (long[] field : fields) {
      compareAdjacent(field, start, count, differences);
    }
    return listDifferent(differences, count, keptPositions);
  }

  /** Lists the records that the cache does not drop, adds them to it, and returns their count. */
  private int insertMisses(long[][] fields, int start, int count) {
    if (fieldCount == 1) {
      locateSlots(fields[0], start, count);
    } else {
      locateSlots(fields[0], fields[1], start, count);
    }
    for (int field = 2; field < fieldCount; field++) {
      compareSlots(fields[field], start, count, field);
    }
    int missCount =
        keepsTwoCopies
            ? listFirstTwoCopies(count)
            : listDifferent(differences, count, keptPositions);
    // All fields are written in one order, so the same record wins a slot in each.
    for (int field = 0; field < fieldCount; field++) {
      writeSlots(fields[field], start, missCount, field);
    }
    if (keepsTwoCopies) {
      writeSlots(differences, 0, missCount, fieldCount);
    }
    return missCount;
  }

  private static void compareAdjacent(long[] values, int start, int count, long[] differences) {
    for (int i = 1; i < count; i++) {
      differences[i] |= values[start + i] ^ values[start + i - 1];
    }
  }

  private void locateSlots(long[] fingerprints, int start, int count) {
    for (int i = 0; i < count; i++) {
      long fingerprint = fingerprints[start + i];
      int offset = getOffset(fingerprint);
      offsets[i] = offset;
      differences[i] = slots[offset] ^ fingerprint;
    }
  }

  /** The codes spread the records of a fingerprint that has many conflicts. */
  private void locateSlots(long[] fingerprints, long[] codes, int start, int count) {
    for (int i = 0; i < count; i++) {
      long fingerprint = fingerprints[start + i];
      long code = codes[start + i];
      int offset = getOffset(fingerprint ^ code * Hashes.SECOND_MULTIPLIER);
      offsets[i] = offset;
      differences[i] = (slots[offset] ^ fingerprint) | (slots[offset + 1] ^ code);
    }
  }

  private void compareSlots(long[] values, int start, int count, int field) {
    for (int i = 0; i < count; i++) {
      differences[i] |= slots[offsets[i] + field] ^ values[start + i];
    }
  }

  private static int listDifferent(long[] differences, int count, int[] positions) {
    int listedCount = 0;
    for (int i = 0; i < count; i++) {
      positions[listedCount] = i;
      listedCount += countNonZero(differences[i]);
    }
    return listedCount;
  }

  private int listFirstTwoCopies(int count) {
    int listedCount = 0;
    for (int i = 0; i < count; i++) {
      keptPositions[listedCount] = i;
      listedCount += countNonZero(differences[i] | slots[offsets[i] + fieldCount]);
    }
    return listedCount;
  }

  private static int countNonZero(long value) {
    return (int) ((value | -value) >>> 63);
  }

  private void writeSlots(long[] values, int start, int count, int field) {
    for (int i = 0; i < count; i++) {
      int position = keptPositions[i];
      slots[offsets[position] + field] = values[start + position];
    }
  }

  /**
   * Moves the listed records of the batch at {@code start} to {@code end}, and returns their end.
   */
  private int moveKept(long[][] fields, int start, int count, int end) {
    for (long[] field : fields) {
      moveValues(field, start, keptPositions, count, end);
    }
    return end + count;
  }

  private static void moveValues(long[] values, int start, int[] positions, int count, int end) {
    for (int i = 0; i < count; i++) {
      values[end + i] = values[start + positions[i]];
    }
  }

  private int getOffset(long fingerprint) {
    return (int) ((fingerprint * Hashes.MULTIPLIER) >>> slotShift) * slotWordCount;
  }
}
