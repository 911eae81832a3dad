package dev.keymine.engine.validation;

import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.shuffle.RecordLayout;

/** Splits groups by the exact codes of one column. */
final class GroupRefiner {
  /** By slot, one more than the index of a subgroup. All zero between calls. */
  private int[] slots = {};

  private int[] subgroupByRow = {};

  // By subgroup.
  private long[] subgroupCodes = {};
  private int[] subgroupSlots = {};
  private int[] positions = {};

  /**
   * Appends the subgroups of {@code rows[start..end)} that have two or more rows to {@code target}.
   */
  void refine(
      long[] records,
      int[] rows,
      int start,
      int end,
      RowComparator comparator,
      int column,
      Groups target) {
    int size = end - start;
    if (subgroupByRow.length < size) {
      subgroupByRow = new int[size];
    }
    int subgroupCount =
        assignSubgroups(
            records,
            rows,
            start,
            size,
            comparator.getOffset(column),
            comparator.getCodeBits(column));
    int position = target.getRowCount();
    // Rows that leave the partition are all written to one spare position.
    int sparePosition = position + size;
    target.ensureCapacity(sparePosition + 1);
    for (int subgroup = 0; subgroup < subgroupCount; subgroup++) {
      slots[subgroupSlots[subgroup]] = 0;
      int count = positions[subgroup];
      if (count > 1
          && !(comparator.areNullsDistinct()
              && subgroupCodes[subgroup] == EncodedShard.NULL_CODE)) {
        positions[subgroup] = position;
        position += count;
        target.ends[target.count++] = position;
      } else {
        positions[subgroup] = sparePosition;
      }
    }
    int[] targetRows = target.rows;
    for (int i = 0; i < size; i++) {
      targetRows[Math.min(positions[subgroupByRow[i]]++, sparePosition)] = rows[start + i];
    }
  }

  /**
   * Numbers the distinct codes, counts their rows in {@link #positions}, and returns how many there
   * are.
   */
  private int assignSubgroups(
      long[] records, int[] rows, int start, int size, int offset, int bits) {
    int tableBits =
        Math.min(bits, Math.max(12, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size)));
    // Codes that fit the table are their own slots, and never collide.
    long multiplier = bits == tableBits ? 1L << -bits : 0x9E3779B97F4A7C15L;
    int slotMask = (1 << tableBits) - 1;
    if (slots.length <= slotMask) {
      slots = new int[slotMask + 1];
    }
    if (positions.length < Math.min(size, slotMask + 1)) {
      positions = new int[Math.min(2 * size, slotMask + 1)];
      subgroupCodes = new long[positions.length];
      subgroupSlots = new int[positions.length];
    }
    long mask = RecordLayout.createMask(bits);
    int subgroupCount = 0;
    for (int i = 0; i < size; i++) {
      long code = RecordLayout.readBits(records, rows[start + i], offset) & mask;
      int slot = (int) (code * multiplier >>> -tableBits);
      int subgroup = slots[slot] - 1;
      while (subgroup >= 0 && subgroupCodes[subgroup] != code) {
        slot = (slot + 1) & slotMask;
        subgroup = slots[slot] - 1;
      }
      if (subgroup < 0) {
        subgroup = subgroupCount++;
        slots[slot] = subgroupCount;
        subgroupCodes[subgroup] = code;
        subgroupSlots[subgroup] = slot;
        positions[subgroup] = 0;
      }
      positions[subgroup]++;
      subgroupByRow[i] = subgroup;
    }
    return subgroupCount;
  }
}
