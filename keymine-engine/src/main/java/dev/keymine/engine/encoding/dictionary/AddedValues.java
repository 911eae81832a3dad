package dev.keymine.engine.encoding.dictionary;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values that new shards bring to a saved partition. They are collected first, so that one
 * sequential pass over the saved values finds their indexes; a table of the saved values would cost
 * a cache miss for each. Not thread-safe.
 */
final class AddedValues {
  /** The hashes that share a bit of the filter with a collected value are about 1 in this many. */
  private static final int FILTER_BITS_PER_VALUE = 16;

  private final DictionaryTable table;
  private final ValueHasher hasher;

  /** By index in {@link #table}: the index in the partition. Null until the values are matched. */
  private int @Nullable [] partitionIndexes;

  private int savedCount;

  AddedValues(DictionaryTable table, ValueHasher hasher) {
    this.table = table;
    this.hasher = hasher;
  }

  boolean isMatched() {
    return partitionIndexes != null;
  }

  /** Gives each collected value its saved index, or else the next one after the saved ones. */
  void matchValues(List<SavedDictionaries.Partition> generations) {
    int[] indexes = new int[table.getSize() + 1];
    long[] filter = table.createFilter(FILTER_BITS_PER_VALUE);
    int count = 0;
    for (SavedDictionaries.Partition generation : generations) {
      matchGeneration(generation.values(), count, filter, indexes);
      count += generation.values().count();
    }
    savedCount = count;
    for (int i = 1; i < indexes.length; i++) {
      indexes[i] = indexes[i] == 0 ? ++count : indexes[i];
    }
    partitionIndexes = indexes;
  }

  private void matchGeneration(PackedValues saved, int earlierCount, long[] filter, int[] indexes) {
    byte[] data = saved.data();
    int[] lengths = new int[saved.count()];
    BitPacking.unpackInts(saved.lengths(), 0, lengths.length, lengths, 0);
    int start = 0;
    for (int i = 0; i < lengths.length; start += lengths[i++]) {
      int hash = (int) hasher.hash(data, start, lengths[i]);
      if (DictionaryTable.mayContain(filter, hash)) {
        // Index 0 stands for the values that were not collected.
        indexes[table.findIndex(data, start, lengths[i], hash)] = earlierCount + i + 1;
      }
    }
  }

  /** Replaces indexes in the table by those in the partition, or throws {@code STATE_LOST}. */
  void translateIndexes(int[] indexes) {
    int[] translation = Objects.requireNonNull(partitionIndexes);
    if (table.getSize() >= translation.length) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "A growing partition has received a value that was not collected");
    }
    Arrays.setAll(indexes, i -> translation[indexes[i]]);
  }

  /** Appends the values that are not saved yet to {@code target}, in the order of their indexes. */
  void copyNewValues(ValueBuffer target) {
    int[] translation = partitionIndexes;
    if (translation != null) {
      table.copyValues(
          index -> index < translation.length && translation[index] > savedCount, target);
    }
  }
}
