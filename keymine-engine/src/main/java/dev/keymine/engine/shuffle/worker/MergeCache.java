package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.shuffle.protocol.StreamPlan;

/** A direct-mapped cache of the records that one thread has already sent. Equality is exact. */
final class MergeCache implements RecordMerger {
  private final int wordCount;
  private final int copyLimit;
  private final int slotShift;

  /** Per slot, the number of copies sent and then the record. */
  private final long[] slots;

  MergeCache(StreamPlan stream) {
    wordCount = stream.layout().getWordCount();
    copyLimit = stream.canConflictWithItself() ? 2 : 1;
    slotShift = Long.numberOfLeadingZeros(stream.mergeSlotCount()) + 1;
    slots = new long[stream.mergeSlotCount() * (wordCount + 1)];
  }

  @Override
  public int removeRepeats(long[][] words, short[] reducers, int start, int end) {
    int keptEnd = start;
    for (int i = start; i < end; i++) {
      int offset = (int) ((words[0][i] * 0xD6E8FEB86659FD93L) >>> slotShift) * (wordCount + 1);
      long difference = slots[offset + 1] ^ words[0][i];
      slots[offset + 1] = words[0][i];
      words[0][keptEnd] = words[0][i];
      for (int w = 1; w < wordCount; w++) {
        difference |= slots[offset + 1 + w] ^ words[w][i];
        slots[offset + 1 + w] = words[w][i];
        words[w][keptEnd] = words[w][i];
      }
      // Branch-free, so that the cache misses of successive records overlap.
      long sentCount = slots[offset] & ~((difference | -difference) >> 63);
      slots[offset] = sentCount + 1;
      reducers[keptEnd] = reducers[i];
      keptEnd += (int) ((sentCount - copyLimit) >>> 63);
    }
    return keptEnd;
  }
}
