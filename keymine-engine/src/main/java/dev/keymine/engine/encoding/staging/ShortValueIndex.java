package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.WordPlanes;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.function.LongConsumer;

/**
 * A cache of the short entries of a {@code ValueTable}. A slot holds its value, so a lookup reads
 * one cache line, and has no branch, so the reads of many rows overlap. A miss is a negative index
 * and says nothing: the caller then asks the table.
 *
 * <p>Lookups take no lock. A later version may share the array and fill more slots, but a lookup
 * accepts only the first {@code entryCount} entries, which were complete before this version was
 * published.
 *
 * @param slots for each slot, a tag that is 0 or has the length and the entry index, and then
 *     {@code wordCount} words of the value, with zeros past its end
 * @param shift turns a hash into a slot index
 */
record ShortValueIndex(long[] slots, int wordCount, int shift, int entryCount) {
  static final int MAX_ENTRY_COUNT = 1 << 16;
  static final ShortValueIndex EMPTY = new ShortValueIndex(new long[4], 1, Long.SIZE - 1, 0);

  private static final int MAX_DISPLACEMENT = 8;

  // Small tables are sparse, because a frequent value that collides is slow in every row.
  private static final int PREFERRED_SLOT_COUNT = 2048;
  private static final int MIN_SLOTS_PER_ENTRY = 4;
  private static final int MAX_SLOTS_PER_ENTRY = 32;

  private static final long FIRST_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long SECOND_MULTIPLIER = 0xc2b2ae3d27d4eb4fL;

  boolean canFind(int maxLength) {
    return entryCount > 0 && maxLength <= wordCount * Long.BYTES;
  }

  /**
   * Writes the entry index of each value of {@code buffers.planes} to {@code buffers.indexes}, and
   * returns their union. Requires {@link #canFind}. The compiler vectorizes all loops but those
   * that read the slots.
   */
  long findAll(int[] lengths, int count, StagingBuffers buffers) {
    WordPlanes keys = buffers.planes;
    long[] offsets = buffers.offsets;
    long[] differences = buffers.scratch;
    int lastPlane = keys.getPlaneCount() - 1;
    System.arraycopy(keys.getPlane(lastPlane), 0, offsets, 0, count);
    for (int plane = lastPlane - 1; plane >= 0; plane--) {
      foldAll(keys.getPlane(plane), offsets, count);
    }
    computeOffsets(offsets, count);
    readSlots(slots, offsets, keys.getPlane(0), buffers.indexes, differences, count);
    for (int plane = 1; plane <= lastPlane; plane++) {
      compareWords(slots, offsets, plane + 1, keys.getPlane(plane), differences, count);
    }
    return matchTags(buffers.indexes, lengths, differences, count);
  }

  private static void foldAll(long[] words, long[] foldedWords, int count) {
    for (int i = 0; i < count; i++) {
      foldedWords[i] = fold(words[i], foldedWords[i]);
    }
  }

  /** Replaces folded words by the offsets of their slots. */
  private void computeOffsets(long[] offsets, int count) {
    for (int i = 0; i < count; i++) {
      offsets[i] = getOffset(offsets[i]);
    }
  }

  private static void readSlots(
      long[] slots, long[] offsets, long[] words, long[] tags, long[] differences, int count) {
    for (int i = 0; i < count; i++) {
      int offset = (int) offsets[i];
      long difference = slots[offset + 1] ^ words[i];
      tags[i] = slots[offset];
      differences[i] = difference;
    }
  }

  private static void compareWords(
      long[] slots, long[] offsets, int wordOffset, long[] words, long[] differences, int count) {
    for (int i = 0; i < count; i++) {
      differences[i] |= slots[(int) offsets[i] + wordOffset] ^ words[i];
    }
  }

  private long matchTags(long[] tags, int[] lengths, long[] differences, int count) {
    for (int i = 0; i < count; i++) {
      tags[i] = matchTag(tags[i], lengths[i], differences[i]);
    }
    long union = 0;
    for (int i = 0; i < count; i++) {
      union |= tags[i];
    }
    return union;
  }

  /** Returns the tag's entry index, or a negative value if anything differs. */
  private long matchTag(long tag, int length, long difference) {
    long index = tag - createTag(length, 0);
    return index | (((entryCount - 1 - index) | difference | -difference) >> 63);
  }

  private static long createTag(int length, int index) {
    return (length + 2L) * MAX_ENTRY_COUNT + index;
  }

  /** Trailing zero words leave the result unchanged, so it does not depend on their number. */
  private static long fold(long word, long laterWords) {
    return word + Long.rotateLeft(laterWords * SECOND_MULTIPLIER, 29);
  }

  private long getOffset(long foldedWords) {
    return (((foldedWords ^ (foldedWords >>> 29)) * FIRST_MULTIPLIER) >>> shift) * (wordCount + 1L);
  }

  private int getOffset(byte[] data, int start, int length) {
    long foldedWords = 0;
    for (int word = wordCount - 1; word >= 0; word--) {
      foldedWords = fold(Words.getMaskedShort(data, start, length, word), foldedWords);
    }
    return (int) getOffset(foldedWords);
  }

  private int getNextOffset(int offset) {
    int next = offset + wordCount + 1;
    return next == slots.length ? 0 : next;
  }

  /** Finds values of any length, also past their first slot, and returns whether it found all. */
  boolean findDisplaced(ColumnValues.Bytes values, int count, int[] indexes) {
    for (int i = 0; i < count; i++) {
      int length = values.lengths()[i];
      int start = Words.getReadableStart(values.starts()[i], length);
      indexes[i] = canFind(length) ? findDisplaced(values.data(), start, length) : -1;
      if (indexes[i] < 0) {
        return false;
      }
    }
    return true;
  }

  private int findDisplaced(byte[] data, int start, int length) {
    int offset = getOffset(data, start, length);
    for (int distance = 0; distance < MAX_DISPLACEMENT && slots[offset] != 0; distance++) {
      long difference = 0;
      for (int word = 0; word < wordCount; word++) {
        difference |= slots[offset + word + 1] ^ Words.getMaskedShort(data, start, length, word);
      }
      long index = matchTag(slots[offset], length, difference);
      if (index >= 0) {
        return (int) index;
      }
      offset = getNextOffset(offset);
    }
    return -1;
  }

  long getSizeBytes() {
    return entryCount == 0 ? 0 : (long) slots.length * Long.BYTES;
  }

  /**
   * Returns the next version, with the entries that {@code table} has gained. The first entry of a
   * slot keeps it. Callers serialize their calls.
   */
  ShortValueIndex withEntries(ValueBuffer table, long maxTableBytes, LongConsumer memory) {
    ColumnValues.Bytes values = table.getValues();
    int newCount = Math.min(table.getCount(), MAX_ENTRY_COUNT);
    int newWordCount = wordCount;
    for (int index = entryCount; index < newCount; index++) {
      int length = values.lengths()[index];
      if (length <= WordPlanes.MAX_VALUE_BYTES) {
        newWordCount = Math.max(newWordCount, WordPlanes.countPlanes(length));
      }
    }
    int slotCount = chooseSlotCount(newCount, maxTableBytes);
    int newShift = Long.numberOfLeadingZeros(slotCount) + 1;
    boolean rebuilt = newWordCount != wordCount || newShift != shift;
    if (rebuilt) {
      memory.accept((long) slotCount * (newWordCount + 1) * Long.BYTES - getSizeBytes());
    }
    ShortValueIndex next =
        new ShortValueIndex(
            rebuilt ? new long[slotCount * (newWordCount + 1)] : slots,
            newWordCount,
            newShift,
            newCount);
    for (int index = rebuilt ? 0 : entryCount; index < newCount; index++) {
      if (values.lengths()[index] <= WordPlanes.MAX_VALUE_BYTES) {
        next.addEntry(values.data(), values.starts()[index], values.lengths()[index], index);
      }
    }
    return next;
  }

  /** The index is sparse only while it is about as small as the table's own limit. */
  private static int chooseSlotCount(int entryCount, long maxTableBytes) {
    int capacity = Integer.highestOneBit(2 * entryCount - 1);
    int sparseCount =
        Math.clamp(
            PREFERRED_SLOT_COUNT, capacity * MIN_SLOTS_PER_ENTRY, capacity * MAX_SLOTS_PER_ENTRY);
    return Math.clamp(
        Long.highestOneBit(maxTableBytes / (2 * Long.BYTES)), 2 * capacity, sparseCount);
  }

  private void addEntry(byte[] data, int start, int length, int index) {
    int offset = getOffset(data, start, length);
    for (int distance = 0;
        distance < MAX_DISPLACEMENT;
        distance++, offset = getNextOffset(offset)) {
      if (slots[offset] == 0) {
        slots[offset] = createTag(length, index);
        for (int word = 0; word < wordCount; word++) {
          slots[offset + word + 1] = Words.getMaskedShort(data, start, length, word);
        }
        return;
      }
    }
  }
}
