package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;
import java.util.function.LongConsumer;

/**
 * Numbers distinct values in order of first appearance. Index 0 is NULL. Lookups may run
 * concurrently, but not with an insert. An insert that fails to reserve memory leaves it
 * consistent.
 */
public final class ValueTable {
  /** The index of a value that is absent, or that did not fit. */
  public static final int ABSENT = -1;

  /** The entries for which a new table has room without reserving memory. */
  public static final int INITIAL_ENTRY_CAPACITY = 4;

  /** An upper bound for the slots and offsets of an entry. */
  static final int ENTRY_OVERHEAD_BYTES = 48;

  /** Smaller tables stay in the CPU cache, and are kept sparse so that lookups rarely collide. */
  private static final int CACHED_SLOT_COUNT = 1 << 13;

  private static final int INITIAL_SLOT_COUNT = 8;

  private final LongConsumer memory;
  private final long maxBytes;
  private final ValueBuffer entries;

  /** A slot is the hash in its high half and the index plus one in its low half, or 0 if empty. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int growthThreshold = 2;

  /** Creates a table that refuses new values once it needs about {@code maxBytes}. */
  public ValueTable(ValueHasher hasher, long maxBytes, LongConsumer memory) {
    this.memory = memory;
    this.maxBytes = maxBytes;
    entries = new ValueBuffer(INITIAL_ENTRY_CAPACITY, 0, memory);
    entries.allocate(-1);
    storeSlot(slots, (hasher.hash(entries.getData(), 0, -1) << 32) | 1);
  }

  /** Returns the number of entries, NULL included. */
  public int getSize() {
    return entries.getCount();
  }

  /** Returns the part of the reported memory that the entries do not need. */
  public long getReservedSlotBytes() {
    return (long) Long.BYTES * (slots.length - INITIAL_SLOT_COUNT);
  }

  public ValueBuffer getEntries() {
    return entries;
  }

  /** Writes each value's index or {@link #ABSENT}, and returns whether all values were present. */
  public boolean findAll(ColumnValues.Bytes values, int count, int[] hashes, int[] indexes) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    int signs = 0;
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      int index = find(data, Words.getReadableStart(starts[i], length), length, hashes[i]);
      indexes[i] = index;
      signs |= index;
    }
    return signs >= 0;
  }

  /** Adds the values that {@link #findAll} left absent, and returns whether they all fit. */
  public boolean addAbsent(ColumnValues.Bytes values, int count, int[] hashes, int[] indexes) {
    return addAbsent(values, count, hashes, indexes, maxBytes);
  }

  /**
   * Adds the values that {@link #findAll} left absent, and returns whether they all fit a table of
   * {@code limitBytes}.
   */
  public boolean addAbsent(
      ColumnValues.Bytes values, int count, int[] hashes, int[] indexes, long limitBytes) {
    for (int i = 0; i < count; i++) {
      if (indexes[i] == ABSENT) {
        indexes[i] =
            add(values.data(), values.starts()[i], values.lengths()[i], hashes[i], limitBytes);
        if (indexes[i] == ABSENT) {
          return false;
        }
      }
    }
    return true;
  }

  /** Writes each value's index, adding it if absent, or {@link #ABSENT} if it does not fit. */
  public void addAll(ColumnValues.Bytes values, int count, int[] hashes, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = add(values.data(), values.starts()[i], values.lengths()[i], hashes[i], maxBytes);
    }
  }

  private int find(byte[] data, int start, int length, int hash) {
    long[] table = slots;
    for (int position = hash; ; position++) {
      long slot = table[position & (table.length - 1)];
      int index = (int) slot - 1;
      if (slot == 0
          || ((int) (slot >>> 32) == hash && entries.isEqual(index, data, start, length))) {
        return index;
      }
    }
  }

  private int add(byte[] data, int start, int length, int hash, long limitBytes) {
    int index = find(data, start, length, hash);
    if (index != ABSENT) {
      return index;
    }
    index = entries.getCount();
    if ((long) index * ENTRY_OVERHEAD_BYTES + entries.getDataBytes() + length > limitBytes) {
      return ABSENT;
    }
    if (index >= growthThreshold) {
      resize(2 * slots.length);
    }
    entries.append(data, start, length);
    storeSlot(slots, ((long) hash << 32) | (index + 1));
    return index;
  }

  private void resize(int slotCount) {
    memory.accept((long) Long.BYTES * (slotCount - slots.length));
    long[] grown = new long[slotCount];
    for (long slot : slots) {
      if (slot != 0) {
        storeSlot(grown, slot);
      }
    }
    slots = grown;
    growthThreshold = grown.length / (grown.length < CACHED_SLOT_COUNT ? 4 : 2);
  }

  private static void storeSlot(long[] table, long slot) {
    int mask = table.length - 1;
    int position = (int) (slot >>> 32) & mask;
    while (table[position] != 0) {
      position = (position + 1) & mask;
    }
    table[position] = slot;
  }
}
