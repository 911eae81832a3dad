package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.WordPlanes;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A cache of the short entries of a {@code ValueTable}, whose first probe has no branches. A miss
 * says nothing: the caller then asks the table.
 *
 * <p>Probes take no lock. A later version may share the arrays and fill more of them, but a slot is
 * only a hint: a probe compares its value with one of the first {@code entryCount} entries, which
 * were complete before this version was published.
 *
 * @param slots entry indexes; an empty slot is 0, the index of NULL
 * @param entries by entry index, the length and then {@code planeCount} words
 * @param hashMask truncates the positions of slots in tests of collisions
 */
record ShortValueIndex(char[] slots, long[] entries, int planeCount, int entryCount, int hashMask) {
  static final ShortValueIndex EMPTY = new ShortValueIndex(new char[0], new long[0], 1, 0, 0);

  private static final int MAX_PROBE_COUNT = 8;
  private static final int MAX_ENTRY_COUNT = 1 << Character.SIZE;

  /** Small tables are sparse, which avoids collisions. Large ones are dense, to fit the cache. */
  private static final int PREFERRED_SLOT_COUNT = 4096;

  private static final int MIN_SLOTS_PER_ENTRY = 4;
  private static final int MAX_SLOTS_PER_ENTRY = 16;

  /** The stored length of an entry that is not short, which no value has. */
  private static final int NO_LENGTH = -2;

  private static final long[] MULTIPLIERS = {
    0x9e3779b97f4a7c15L, 0xc2b2ae3d27d4eb4fL, 0xd6e8feb86659fd93L, 0xa0761d6478bd642fL
  };

  /**
   * Writes the entry index of each value of {@code buffers.planes} that it finds to {@code
   * buffers.indexes}, lists the rows of the others in {@code buffers.missedRows}, and returns their
   * count.
   */
  int findAll(int[] lengths, int count, StagingBuffers buffers) {
    if (entryCount == 0) {
      return buffers.markAllMissed(count);
    }
    WordPlanes keys = buffers.planes;
    long[] indexes = buffers.indexes;
    long[] scratch = buffers.scratch;
    // A value that needs an absent plane is longer than every entry, and differs in its length.
    int comparedCount = Math.min(keys.getPlaneCount(), planeCount);
    Arrays.fill(scratch, 0, count, 0);
    for (int plane = 0; plane < comparedCount; plane++) {
      addToHashes(keys.getPlane(plane), MULTIPLIERS[plane], scratch, count);
    }
    probeSlots(scratch, indexes, count);
    long difference = compareStarts(lengths, keys.getPlane(0), indexes, scratch, count);
    for (int plane = 1; plane < comparedCount; plane++) {
      difference |= comparePlane(plane, keys.getPlane(plane), indexes, scratch, count);
    }
    return difference == 0 ? 0 : resolveCollisions(lengths, count, comparedCount, buffers);
  }

  private static void addToHashes(long[] words, long multiplier, long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      hashes[i] = addToHash(hashes[i], words[i], multiplier);
    }
  }

  /** A zero word leaves the hash unchanged, so it does not depend on the number of planes. */
  private static long addToHash(long hash, long word, long multiplier) {
    long product = word * multiplier;
    return hash + (product ^ (product >>> 32)) * multiplier;
  }

  private void probeSlots(long[] hashes, long[] indexes, int count) {
    char[] table = slots;
    int shift = getShift();
    int mask = hashMask;
    int lastIndex = entryCount - 1;
    for (int i = 0; i < count; i++) {
      indexes[i] = Math.min(table[(int) (hashes[i] >>> shift) & mask & (table.length - 1)], lastIndex);
    }
  }

  /** Writes the differences in the length and plane 0, and returns their union. */
  private long compareStarts(
      int[] lengths, long[] words, long[] indexes, long[] differences, int count) {
    long[] table = entries;
    int stride = planeCount + 1;
    long union = 0;
    for (int i = 0; i < count; i++) {
      int offset = (int) indexes[i] * stride;
      long difference = (table[offset] ^ lengths[i]) | (table[offset + 1] ^ words[i]);
      differences[i] = difference;
      union |= difference;
    }
    return union;
  }

  private long comparePlane(int plane, long[] words, long[] indexes, long[] differences, int count) {
    long[] table = entries;
    int stride = planeCount + 1;
    long union = 0;
    for (int i = 0; i < count; i++) {
      long difference = table[(int) indexes[i] * stride + plane + 1] ^ words[i];
      differences[i] |= difference;
      union |= difference;
    }
    return union;
  }

  private int resolveCollisions(
      int[] lengths, int count, int comparedCount, StagingBuffers buffers) {
    long[] differences = buffers.scratch;
    int[] rows = buffers.missedRows;
    int collisionCount = 0;
    for (int i = 0; i < count; i++) {
      rows[collisionCount] = i;
      collisionCount += (int) ((differences[i] | -differences[i]) >>> 63);
    }
    int missCount = 0;
    for (int i = 0; i < collisionCount; i++) {
      int row = rows[i];
      int index = probeNextSlots(buffers.planes, row, lengths[row], comparedCount);
      if (index < 0) {
        rows[missCount++] = row;
      } else {
        buffers.indexes[row] = index;
      }
    }
    return missCount;
  }

  private int probeNextSlots(WordPlanes keys, int row, int length, int comparedCount) {
    long hash = 0;
    for (int plane = 0; plane < comparedCount; plane++) {
      hash = addToHash(hash, keys.getPlane(plane)[row], MULTIPLIERS[plane]);
    }
    for (int probe = 1; probe < MAX_PROBE_COUNT; probe++) {
      int index = Math.min(slots[getPosition(hash, probe)], entryCount - 1);
      int offset = index * (planeCount + 1);
      long difference = entries[offset] ^ length;
      for (int plane = 0; plane < comparedCount; plane++) {
        difference |= entries[offset + plane + 1] ^ keys.getPlane(plane)[row];
      }
      if (difference == 0) {
        return index;
      }
      if (index == 0) {
        break;
      }
    }
    return -1;
  }

  /**
   * Returns the next version, with the entries that {@code table} has gained. The first entry of a
   * slot keeps it. Callers serialize their calls.
   */
  ShortValueIndex withEntries(ValueBuffer table, ValueHasher hasher, LongConsumer memory) {
    ColumnValues.Bytes values = table.getValues();
    int newCount = Math.min(table.getCount(), MAX_ENTRY_COUNT);
    int newPlaneCount = planeCount;
    for (int index = entryCount; index < newCount; index++) {
      if (values.lengths()[index] <= WordPlanes.MAX_VALUE_BYTES) {
        newPlaneCount = Math.max(newPlaneCount, WordPlanes.countPlanes(values.lengths()[index]));
      }
    }
    char[] newSlots = slots;
    long[] newEntries = entries;
    int firstIndex = entryCount;
    if (newPlaneCount > planeCount || newCount * (planeCount + 1) > entries.length) {
      int capacity = Integer.highestOneBit(2 * newCount - 1);
      int slotCount =
          Math.clamp(
              PREFERRED_SLOT_COUNT, capacity * MIN_SLOTS_PER_ENTRY, capacity * MAX_SLOTS_PER_ENTRY);
      int wordCount = capacity * (newPlaneCount + 1);
      memory.accept(
          (long) (slotCount - slots.length) * Character.BYTES
              + (long) (wordCount - entries.length) * Long.BYTES);
      newSlots = new char[slotCount];
      newEntries = new long[wordCount];
      firstIndex = 0;
    }
    ShortValueIndex next =
        new ShortValueIndex(newSlots, newEntries, newPlaneCount, newCount, (int) hasher.mask());
    for (int index = firstIndex; index < newCount; index++) {
      next.addEntry(values, index);
    }
    return next;
  }

  private void addEntry(ColumnValues.Bytes values, int index) {
    int offset = index * (planeCount + 1);
    int length = values.lengths()[index];
    if (length > WordPlanes.MAX_VALUE_BYTES) {
      entries[offset] = NO_LENGTH;
      return;
    }
    entries[offset] = length;
    long hash = 0;
    for (int plane = 0; plane < planeCount; plane++) {
      long word = WordPlanes.loadWord(values.data(), values.starts()[index], length, plane);
      entries[offset + plane + 1] = word;
      hash = addToHash(hash, word, MULTIPLIERS[plane]);
    }
    for (int probe = 0; index > 0 && probe < MAX_PROBE_COUNT; probe++) {
      int position = getPosition(hash, probe);
      // NULL has the hash 0, and keeps that slot.
      if (slots[position] == 0 && position != 0) {
        slots[position] = (char) index;
        return;
      }
    }
  }

  private int getPosition(long hash, int probe) {
    return (((int) (hash >>> getShift()) & hashMask) + probe) & (slots.length - 1);
  }

  private int getShift() {
    return Long.numberOfLeadingZeros(slots.length) + 1;
  }
}
