package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.WordPlanes;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A cache of the short entries of a {@code ValueTable}, whose first probe has no branches. A miss
 * says nothing: the caller then asks the table. Probes may run concurrently, but not with an
 * update.
 */
final class ShortValueIndex {
  private static final int SLOTS_PER_ENTRY = 8;
  private static final int MAX_PROBE_COUNT = 4;
  private static final int MAX_ENTRY_COUNT = 1 << Character.SIZE;
  private static final long[] MULTIPLIERS = {
    0x9e3779b97f4a7c15L, 0xc2b2ae3d27d4eb4fL, 0xd6e8feb86659fd93L, 0xa0761d6478bd642fL
  };

  private final ValueHasher hasher;
  private final LongConsumer memory;

  /** Entry indexes. An empty slot is 0, the index of NULL, which no other value matches. */
  private char[] slots = new char[2];

  /** By plane, then by entry index. Planes that no entry needs are absent. */
  private long[][] planes = new long[0][];

  private int entryCount;

  ShortValueIndex(ValueHasher hasher, LongConsumer memory) {
    this.hasher = hasher;
    this.memory = memory;
  }

  /**
   * Writes the entry index of each value that it finds to {@code buffers.indexes}, lists the rows
   * of the others in {@code buffers.missedRows}, and returns their count.
   */
  int findAll(int count, StagingBuffers buffers) {
    WordPlanes keys = buffers.planes;
    if (planes.length == 0) {
      return buffers.markAllMissed(count);
    }
    long[] scratch = buffers.scratch;
    Arrays.fill(scratch, 0, count, 0);
    for (int plane = 0; plane < keys.getPlaneCount(); plane++) {
      addToHashes(keys.getPlane(plane), MULTIPLIERS[plane], scratch, count);
    }
    probeSlots(scratch, keys.getPlane(0), buffers.indexes, count);
    // A value that needs an absent plane is longer than every entry, and differs in plane 0.
    for (int plane = 1; plane < Math.min(keys.getPlaneCount(), planes.length); plane++) {
      addDifferences(planes[plane], keys.getPlane(plane), buffers.indexes, scratch, count);
    }
    int collisionCount = listMisses(scratch, count, buffers.missedRows);
    int missCount = 0;
    for (int i = 0; i < collisionCount; i++) {
      int row = buffers.missedRows[i];
      if (!probeNextSlots(keys, row, buffers.indexes)) {
        buffers.missedRows[missCount++] = row;
      }
    }
    return missCount;
  }

  private boolean probeNextSlots(WordPlanes keys, int row, long[] indexes) {
    int planeCount = Math.min(keys.getPlaneCount(), planes.length);
    long hash = 0;
    for (int plane = 0; plane < planeCount; plane++) {
      hash = addToHash(hash, keys.getPlane(plane)[row], MULTIPLIERS[plane]);
    }
    for (int probe = 1; probe < MAX_PROBE_COUNT; probe++) {
      int index = slots[getPosition(hash, probe)];
      long difference = 0;
      for (int plane = 0; plane < planeCount; plane++) {
        difference |= planes[plane][index] ^ keys.getPlane(plane)[row];
      }
      if (difference == 0) {
        indexes[row] = index;
        return true;
      }
    }
    return false;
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

  /** Replaces each hash by the difference in plane 0 from the entry in its slot. */
  private void probeSlots(long[] hashes, long[] words, long[] indexes, int count) {
    char[] table = slots;
    long[] entryWords = planes[0];
    int shift = getShift();
    int mask = (int) hasher.mask();
    for (int i = 0; i < count; i++) {
      int index = table[(int) (hashes[i] >>> shift) & mask & (table.length - 1)];
      indexes[i] = index;
      hashes[i] = entryWords[index] ^ words[i];
    }
  }

  private static void addDifferences(
      long[] entryWords, long[] words, long[] indexes, long[] differences, int count) {
    for (int i = 0; i < count; i++) {
      differences[i] |= entryWords[(int) indexes[i]] ^ words[i];
    }
  }

  private static int listMisses(long[] differences, int count, int[] missedRows) {
    long any = 0;
    for (int i = 0; i < count; i++) {
      any |= differences[i];
    }
    int missCount = 0;
    for (int i = 0; any != 0 && i < count; i++) {
      missedRows[missCount] = i;
      missCount += (int) ((differences[i] | -differences[i]) >>> 63);
    }
    return missCount;
  }

  /** Adds the entries that the table has gained. The first entry of a slot keeps it. */
  void updateEntries(ValueBuffer entries) {
    ColumnValues.Bytes values = entries.getValues();
    int newCount = Math.min(entries.getCount(), MAX_ENTRY_COUNT);
    int planeCount = planes.length;
    for (int index = entryCount; index < newCount; index++) {
      if (values.lengths()[index] <= WordPlanes.MAX_VALUE_BYTES) {
        planeCount = Math.max(planeCount, WordPlanes.countPlanes(values.lengths()[index]));
      }
    }
    if (planeCount > planes.length || newCount * SLOTS_PER_ENTRY > slots.length) {
      int capacity = Integer.highestOneBit(2 * newCount - 1);
      memory.accept(
          getSizeBytes(capacity, planeCount)
              - getSizeBytes(slots.length / SLOTS_PER_ENTRY, planes.length));
      slots = new char[capacity * SLOTS_PER_ENTRY];
      planes = new long[planeCount][capacity];
      entryCount = 0;
    }
    for (; entryCount < newCount; entryCount++) {
      if (values.lengths()[entryCount] <= WordPlanes.MAX_VALUE_BYTES) {
        addEntry(values, entryCount);
      }
    }
  }

  private void addEntry(ColumnValues.Bytes values, int index) {
    long hash = 0;
    for (int plane = 0; plane < planes.length; plane++) {
      long word =
          WordPlanes.loadWord(
              values.data(), values.starts()[index], values.lengths()[index], plane);
      planes[plane][index] = word;
      hash = addToHash(hash, word, MULTIPLIERS[plane]);
    }
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int position = getPosition(hash, probe);
      if (slots[position] == 0) {
        slots[position] = (char) index;
        return;
      }
    }
  }

  private int getPosition(long hash, int probe) {
    return (((int) (hash >>> getShift()) & (int) hasher.mask()) + probe) & (slots.length - 1);
  }

  private int getShift() {
    return Long.numberOfLeadingZeros(slots.length) + 1;
  }

  private static long getSizeBytes(long capacity, int planeCount) {
    return capacity * (SLOTS_PER_ENTRY * Character.BYTES + (long) planeCount * Long.BYTES);
  }
}
