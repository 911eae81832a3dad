package dev.keymine.engine.validation.fingerprint;

import dev.keymine.common.Hashes;
import dev.keymine.engine.validation.protocol.FingerprintPlan;

/**
 * A direct-mapped cache that drops the records which one thread has recently buffered, so that
 * frequent and adjacent values are not sorted. Equality is exact. While it drops few records, it
 * looks at only some chunks.
 */
final class MergeCache {
  private static final double MIN_DROP_RATE = 0.15;

  /** Above this rate, a branch on a hit is predicted well. */
  private static final double MIN_PREDICTABLE_DROP_RATE = 0.9;

  private static final int SKIPPED_CHUNK_COUNT = 15;

  private final int wordCount;
  private final int slotShift;

  /** Two equal records can conflict if a key is checked, or if a NULL equals nothing. */
  private final int copyLimit;

  /** For each slot, the partition and below it the number of copies, and then the record. */
  private final long[] slots;

  private int chunksToSkip;
  private double dropRate;

  /** {@code slotCount} is a power of two above 1. */
  MergeCache(FingerprintPlan plan, int slotCount) {
    wordCount = plan.layout().getWordCount();
    copyLimit = plan.checksKey() || plan.hasNullFlag() ? 2 : 1;
    slotShift = Long.numberOfLeadingZeros(slotCount) + 1;
    slots = new long[slotCount * (wordCount + 1)];
  }

  /**
   * Compacts the word-major records from {@code start} to {@code end}, and returns their new end.
   */
  int removeRepeats(long[][] words, short[] partitions, int start, int end) {
    if (chunksToSkip > 0) {
      chunksToSkip--;
      return end;
    }
    int missEnd =
        dropRate >= MIN_PREDICTABLE_DROP_RATE ? removeHits(words, partitions, start, end) : end;
    int keptEnd = insertRecords(words, partitions, start, missEnd);
    dropRate = (double) (end - keptEnd) / Math.max(1, end - start);
    chunksToSkip = dropRate < MIN_DROP_RATE ? SKIPPED_CHUNK_COUNT : 0;
    return keptEnd;
  }

  /**
   * Drops the records that the cache has, without the stores that chain a frequent value's rows.
   */
  private int removeHits(long[][] words, short[] partitions, int start, int end) {
    long[] firstWords = words[0];
    int keptEnd = start;
    for (int i = start; i < end; i++) {
      long tag = (long) partitions[i] << Integer.SIZE;
      int offset = findSlot(firstWords[i], tag);
      long difference = (slots[offset] ^ (tag | copyLimit)) | (slots[offset + 1] ^ firstWords[i]);
      for (int w = 1; w < wordCount; w++) {
        difference |= slots[offset + 1 + w] ^ words[w][i];
      }
      if (difference != 0) {
        for (long[] word : words) {
          word[keptEnd] = word[i];
        }
        partitions[keptEnd++] = partitions[i];
      }
    }
    return keptEnd;
  }

  private int insertRecords(long[][] words, short[] partitions, int start, int end) {
    long[] firstWords = words[0];
    int keptEnd = start;
    for (int i = start; i < end; i++) {
      long word = firstWords[i];
      long tag = (long) partitions[i] << Integer.SIZE;
      int offset = findSlot(word, tag);
      long difference = ((slots[offset] ^ tag) >>> Integer.SIZE) | (slots[offset + 1] ^ word);
      slots[offset + 1] = word;
      firstWords[keptEnd] = word;
      for (int w = 1; w < wordCount; w++) {
        difference |= slots[offset + 1 + w] ^ words[w][i];
        slots[offset + 1 + w] = words[w][i];
        words[w][keptEnd] = words[w][i];
      }
      // Branch-free, so that the cache misses of successive records overlap.
      int copyCount = (int) (slots[offset] & ~((difference | -difference) >> 63));
      int kept = (copyCount - copyLimit) >>> 31;
      slots[offset] = tag | (copyCount + kept);
      partitions[keptEnd] = partitions[i];
      keptEnd += kept;
    }
    return keptEnd;
  }

  private int findSlot(long firstWord, long tag) {
    return (int) (((firstWord ^ tag) * Hashes.MULTIPLIER) >>> slotShift) * (wordCount + 1);
  }
}
