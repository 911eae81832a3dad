package dev.keymine.engine.encoding.dictionary;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * Numbers the distinct values of a dictionary partition from 1, in order of first appearance. It is
 * laid out for tables beyond the CPU cache: a lookup touches one slot and one entry. An insert that
 * fails to reserve memory leaves it consistent. Not thread-safe.
 */
public final class DictionaryTable {
  /** An upper bound for the slots and the header of an entry, with room to grow. */
  public static final int ENTRY_OVERHEAD_BYTES = 34;

  /** An entry starts with its index and its length. */
  private static final int HEADER_BYTES = Long.BYTES;

  /** The entries and their padding fit the largest array. */
  private static final int MAX_ENTRY_BYTES = Integer.MAX_VALUE - 8 - Words.PADDING_BYTES;

  private static final int PREFETCH_COUNT = 128;

  private final LongConsumer memory;

  /** A slot is the hash in its high half and its entry's position in its low half, or 0. */
  private long[] slots = {};

  private byte[] entries = {};
  private int entryBytes = HEADER_BYTES;
  private int size;

  @SuppressWarnings("unused") // Written so that the compiler keeps the loads of a prefetch.
  private long prefetchSink;

  /** Creates a table that reports each growth to {@code memory} before it allocates. */
  DictionaryTable(LongConsumer memory) {
    this.memory = memory;
  }

  int getSize() {
    return size;
  }

  int getEntryBytes() {
    return entryBytes;
  }

  /** Returns about what {@link #allocateOnce} takes. */
  public static long countAllocatedBytes(long entryCount, long valueBytes) {
    return (HEADER_BYTES + 2L * Long.BYTES) * entryCount + valueBytes;
  }

  /** Allocates room for the expected values. It must be called before {@link #addAll}. */
  void allocateOnce(long entryCount, long valueBytes) {
    if (slots.length == 0) {
      resizeEntries(HEADER_BYTES * (entryCount + 1) + valueBytes);
      resizeSlots(2 * entryCount + 4);
    }
  }

  /** Returns the index of each value, none of which is NULL, adding those that are new. */
  int[] addAll(ValueBuffer values, int[] hashes) {
    int count = values.getCount();
    int[] indexes = new int[count];
    for (int from = 0; from < count; from += PREFETCH_COUNT) {
      int to = Math.min(count, from + PREFETCH_COUNT);
      prefetchSink = prefetchSlots(hashes, from, to) + prefetchEntries(hashes, from, to);
      addRange(values.getValues(), hashes, from, to, indexes);
    }
    return indexes;
  }

  /** Appends the values whose indexes pass {@code filter} to {@code target}, in order. */
  void copyValues(IntPredicate filter, ValueBuffer target) {
    target.ensureCapacity(size, entryBytes - HEADER_BYTES * (size + 1));
    for (int position = HEADER_BYTES; position < entryBytes; ) {
      long header = Words.get(entries, position);
      if (filter.test((int) (header >>> 32))) {
        target.append(entries, position + HEADER_BYTES, (int) header);
      }
      position += HEADER_BYTES + (int) header;
    }
  }

  /** Returns a bitmap of the values' hashes, which is much smaller than the table. */
  long[] createFilter(int bitsPerValue) {
    long[] filter = new long[2 * Integer.highestOneBit(size / (Long.SIZE / bitsPerValue) + 1)];
    for (long slot : slots) {
      if (slot != 0) {
        int hash = (int) (slot >>> 32);
        filter[(hash >>> 6) & (filter.length - 1)] |= 1L << hash;
      }
    }
    return filter;
  }

  static boolean mayContain(long[] filter, int hash) {
    return (filter[(hash >>> 6) & (filter.length - 1)] >>> hash & 1) != 0;
  }

  /** Returns the index of a value, or 0 if it is absent. */
  int findIndex(byte[] data, int start, int length, int hash) {
    long slot = slots[findSlot(data, start, length, hash)];
    return slot == 0 ? 0 : getIndex(slot);
  }

  private int getIndex(long slot) {
    return (int) (Words.get(entries, (int) slot) >>> 32);
  }

  /** Returns the position of a value's slot, or of the empty slot at which it belongs. */
  private int findSlot(byte[] data, int start, int length, int hash) {
    long[] table = slots;
    int position = getHomePosition(hash, table.length);
    for (long slot = table[position]; slot != 0; slot = table[position]) {
      if ((int) (slot >>> 32) == hash
          && (int) Words.get(entries, (int) slot) == length
          && Words.areEqual(entries, (int) slot + HEADER_BYTES, data, start, length)) {
        break;
      }
      position = getNextPosition(position, table.length);
    }
    return position;
  }

  /** Issues independent loads without branches, so that their cache misses overlap. */
  private long prefetchSlots(int[] hashes, int from, int to) {
    long[] table = slots;
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += table[getHomePosition(hashes[i], table.length)];
    }
    return sum;
  }

  private long prefetchEntries(int[] hashes, int from, int to) {
    long[] table = slots;
    byte[] data = entries;
    long sum = 0;
    for (int i = from; i < to; i++) {
      int position = getHomePosition(hashes[i], table.length);
      int entry =
          Math.max(
              getMatchingEntry(table[position], hashes[i]),
              getMatchingEntry(table[position + 1], hashes[i]));
      sum += data[entry] + data[entry + HEADER_BYTES + Words.PADDING_BYTES - 1];
    }
    return sum;
  }

  /** Returns the entry of {@code slot} if it has {@code hash}, and otherwise 0. */
  private static int getMatchingEntry(long slot, int hash) {
    int difference = (int) (slot >>> 32) ^ hash;
    return (int) slot & ~((difference | -difference) >> 31);
  }

  /** The last slot is no home position, so that every home position has a successor. */
  private static int getHomePosition(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * (slotCount - 1)) >>> 32);
  }

  private void addRange(ColumnValues.Bytes values, int[] hashes, int from, int to, int[] indexes) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    for (int i = from; i < to; i++) {
      indexes[i] = addValue(data, starts[i], lengths[i], hashes[i]);
    }
  }

  private int addValue(byte[] data, int start, int length, int hash) {
    if (size >= slots.length / 4 * 3) {
      resizeSlots(2L * slots.length);
    }
    int position = findSlot(data, start, length, hash);
    if (slots[position] != 0) {
      return getIndex(slots[position]);
    }
    int entry = entryBytes;
    long requiredBytes = (long) entry + HEADER_BYTES + length;
    if (requiredBytes > entries.length - Words.PADDING_BYTES) {
      resizeEntries(Math.max(requiredBytes, Math.min(requiredBytes + entry / 2, MAX_ENTRY_BYTES)));
    }
    Words.set(entries, entry, ((long) ++size << 32) | length);
    Words.copy(data, start, entries, entry + HEADER_BYTES, length);
    entryBytes = (int) requiredBytes;
    slots[position] = ((long) hash << 32) | entry;
    return size;
  }

  private static int getNextPosition(int position, int slotCount) {
    return (position + 1) & ((position + 1 - slotCount) >> 31);
  }

  private void resizeEntries(long bytes) {
    if (bytes > MAX_ENTRY_BYTES) {
      throw new KeymineException(
          ErrorCode.MEMORY_EXHAUSTED,
          "A dictionary partition needs %d bytes, above its limit of %d; add workers"
              .formatted(bytes, MAX_ENTRY_BYTES));
    }
    int capacity = (int) bytes + Words.PADDING_BYTES;
    memory.accept(capacity - entries.length);
    entries = Arrays.copyOf(entries, capacity);
  }

  private void resizeSlots(long slotCount) {
    memory.accept(Long.BYTES * (slotCount - slots.length));
    long[] grown = new long[Math.toIntExact(slotCount)];
    for (long slot : slots) {
      if (slot != 0) {
        int position = getHomePosition((int) (slot >>> 32), grown.length);
        while (grown[position] != 0) {
          position = getNextPosition(position, grown.length);
        }
        grown[position] = slot;
      }
    }
    slots = grown;
  }
}
