package dev.keymine.engine.validation.group;

import dev.keymine.common.Hashes;
import dev.keymine.engine.encoding.EncodedShard;

/** Splits groups by the exact codes of one column, with a counting sort. */
public final class GroupRefiner {
  /**
   * Codes are their own subgroup indexes if there are at most this many for each row of the group.
   */
  private static final int MAX_CODES_PER_ROW = 4;

  private static final int MIN_SLOT_BITS = 8;

  /** By slot, one more than the index of a subgroup. All zero between calls. */
  private int[] slots = {};

  // By row of the group.
  private long[] codes = {};
  private int[] subgroups = {};

  // By subgroup. The row counts are all zero between calls.
  private int[] rowCounts = {};
  private int[] positions = {};
  private long[] subgroupCodes = {};

  /** Returns the subgroups of {@code source} that agree on all {@code columns}. */
  public Groups refineByAll(
      long[] records, Groups source, RowComparator comparator, int[] columns) {
    Groups groups = source;
    for (int column : columns) {
      Groups refined = new Groups();
      refineGroups(records, groups, comparator, column, refined);
      groups = refined;
    }
    return groups;
  }

  /** Replaces {@code target} by the subgroups of all {@code groups}. */
  public void refineGroups(
      long[] records, Groups groups, RowComparator comparator, int column, Groups target) {
    target.count = 0;
    for (int group = 0; group < groups.count; group++) {
      refineGroup(
          records,
          groups.rows,
          groups.getStart(group),
          groups.ends[group],
          comparator,
          column,
          target);
    }
  }

  /**
   * Appends the subgroups of {@code rows[start..end)} that have two or more rows to {@code target}.
   */
  public void refineGroup(
      long[] records,
      int[] rows,
      int start,
      int end,
      RowComparator comparator,
      int column,
      Groups target) {
    int size = end - start;
    if (codes.length < size) {
      codes = new long[size + size / 4];
      subgroups = new int[codes.length];
    }
    int bits = comparator.getCodeBits(column);
    comparator.readCodes(records, rows, start, size, column, codes);
    int subgroupCount =
        1L << bits <= (long) MAX_CODES_PER_ROW * size
            ? countCodes(size, 1 << bits)
            : countHashedCodes(size, bits);
    if (comparator.areNullsDistinct()) {
      for (int i = 0; i < size; i++) {
        rowCounts[subgroups[i]] = codes[i] == EncodedShard.NULL_CODE ? 0 : rowCounts[subgroups[i]];
      }
    }
    int position = target.getRowCount();
    // Rows that leave the partition are all written to one spare position.
    int sparePosition = position + size;
    target.ensureCapacity(sparePosition + 2);
    int[] ends = target.ends;
    int groupCount = target.count;
    for (int subgroup = 0; subgroup < subgroupCount; subgroup++) {
      // Whether a subgroup stays is unpredictable, so it is a mask and not a branch.
      int stays = (1 - rowCounts[subgroup]) >> 31;
      positions[subgroup] = (position & stays) | (sparePosition & ~stays);
      position += rowCounts[subgroup] & stays;
      rowCounts[subgroup] = 0;
      ends[groupCount] = position;
      groupCount -= stays;
    }
    target.count = groupCount;
    int[] targetRows = target.rows;
    for (int i = 0; i < size; i++) {
      targetRows[Math.min(positions[subgroups[i]]++, sparePosition)] = rows[start + i];
    }
  }

  private int countCodes(int size, int codeCount) {
    ensureSubgroupCapacity(codeCount);
    for (int i = 0; i < size; i++) {
      subgroups[i] = (int) codes[i];
      rowCounts[(int) codes[i]]++;
    }
    return codeCount;
  }

  /** Numbers the distinct codes, counts their rows, and returns how many there are. */
  private int countHashedCodes(int size, int bits) {
    int slotBits = Math.max(MIN_SLOT_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size));
    // Codes that fit the table are their own slots, and never collide.
    long multiplier = bits <= slotBits ? 1L << -slotBits : Hashes.MULTIPLIER;
    int slotMask = (1 << slotBits) - 1;
    if (slots.length <= slotMask) {
      slots = new int[slotMask + 1];
    }
    ensureSubgroupCapacity(size);
    int subgroupCount = 0;
    for (int i = 0; i < size; i++) {
      long code = codes[i];
      int slot = (int) ((code * multiplier) >>> -slotBits);
      int subgroup = slots[slot] - 1;
      while (subgroup >= 0 && subgroupCodes[subgroup] != code) {
        slot = (slot + 1) & slotMask;
        subgroup = slots[slot] - 1;
      }
      if (subgroup < 0) {
        subgroup = subgroupCount++;
        slots[slot] = subgroupCount;
        subgroupCodes[subgroup] = code;
        positions[subgroup] = slot;
      }
      rowCounts[subgroup]++;
      subgroups[i] = subgroup;
    }
    for (int subgroup = 0; subgroup < subgroupCount; subgroup++) {
      slots[positions[subgroup]] = 0;
    }
    return subgroupCount;
  }

  private void ensureSubgroupCapacity(int count) {
    if (rowCounts.length < count) {
      rowCounts = new int[count + count / 4];
      positions = new int[rowCounts.length];
      subgroupCodes = new long[rowCounts.length];
    }
  }
}
