package dev.keymine.engine.rule.worker;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Renumbers the codes of a partition's columns. Ids are at most the record count, and equal where
 * the codes are; NULL stays.
 */
final class ColumnIds {
  private final PartitionCodes source;
  private final long[] codes;
  private final int[] slots;
  private final int[] partialIds;
  private final Map<Integer, Column> columns = new HashMap<>();

  private static final class Column {
    int[] ids = {};

    /** The records of all calls that renumbered only some. */
    long gatheredCount;
  }

  /** {@code codes} is scratch space with an element for each record. */
  ColumnIds(PartitionCodes source, long[] codes) {
    this.source = source;
    this.codes = codes;
    slots = new int[countSlots(codes.length)];
    partialIds = new int[codes.length];
  }

  /** Returns the ids of all records. */
  int[] getIds(int columnIndex) {
    Column column = columns.computeIfAbsent(columnIndex, _ -> new Column());
    if (column.ids.length == 0) {
      source.readCodes(columnIndex, codes);
      column.ids = renumberCodes(codes, codes.length);
    }
    return column.ids;
  }

  /** Returns ids that are valid only for the records of {@code groups}, and until the next call. */
  int[] getIds(int columnIndex, RowPartition.Groups groups) {
    Column column = columns.computeIfAbsent(columnIndex, _ -> new Column());
    int count = groups.getRecordCount();
    column.gatheredCount += count;
    if (2 * column.gatheredCount > codes.length
        || !(source instanceof PartitionCodes.Records records)) {
      return getIds(columnIndex);
    }
    records.gatherCodes(columnIndex, groups.records(), count, codes);
    int[] ids = renumberCodes(codes, count);
    for (int i = 0; i < count; i++) {
      partialIds[groups.records()[i]] = ids[i];
    }
    return partialIds;
  }

  /** Returns the ids of the first {@code count} of {@code values}. */
  int[] renumberCodes(long[] values, int count) {
    int[] ids = new int[count];
    long usedBits = 0;
    for (int i = 0; i < count; i++) {
      ids[i] = (int) values[i];
      usedBits |= values[i];
    }
    if (Long.compareUnsigned(usedBits, codes.length) > 0) {
      hashCodes(values, ids);
    }
    return ids;
  }

  /** An id is one more than the first index of its code. */
  private void hashCodes(long[] values, int[] ids) {
    int mask = countSlots(ids.length) - 1;
    Arrays.fill(slots, 0, mask + 1, 0);
    for (int i = 0; i < ids.length; i++) {
      long code = values[i];
      if (code != CodeSource.NULL_CODE) {
        int slot = (int) ((code * Hashes.MULTIPLIER) >>> 32) & mask;
        while (slots[slot] != 0 && values[slots[slot] - 1] != code) {
          slot = (slot + 1) & mask;
        }
        if (slots[slot] == 0) {
          slots[slot] = i + 1;
        }
        ids[i] = slots[slot];
      }
    }
  }

  private static int countSlots(int recordCount) {
    return Integer.highestOneBit(recordCount) * 4;
  }
}
