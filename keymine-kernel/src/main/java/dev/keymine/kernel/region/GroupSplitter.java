package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.region.GroupStack.Group;
import java.util.Arrays;

/** Splits groups by a column, into the pairs of the small subgroups and the large subgroups. */
final class GroupSplitter {
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_COUNT = 1 << DIGIT_BITS;

  /** A split has 16 to 32 slots for each row. Values that share one only cause needless pairs. */
  private static final int SPARE_SLOT_BITS = 4;

  private static final int MIN_SLOT_BITS = 12;

  private final RowComparator comparator;
  private final PairFilter filter;
  private final int maxPairedSize;

  // By position in the group, which counts from 1.
  private final long[] codes;
  private final int[] groupRows;

  /** By position, how many rows up to this one have its slot, and then the previous one of them. */
  private final int[] links;

  /** Pairs of positions, the later one first. */
  private final int[] pairs;

  /** The positions at which a slot has got too many rows for pairs. */
  private final int[] overflows;

  /** By slot, the last position with it, plus the {@link #stamp} of that split. */
  private final char[] lastPositions;

  private int stamp;

  /** The rows that were split. */
  long splitCount;

  GroupSplitter(RowComparator comparator, PairFilter filter, RoundLimits limits) {
    this.comparator = comparator;
    this.filter = filter;
    maxPairedSize = limits.maxPairedGroupSize();
    codes = new long[limits.chunkRowCount()];
    groupRows = new int[codes.length + 1];
    links = new int[codes.length + 1];
    pairs = new int[codes.length];
    overflows = new int[codes.length];
    lastPositions = new char[1 << countSlotBits(codes.length)];
  }

  /**
   * Splits {@code group} by its first branch, and pushes the pieces that remain. The pairs are for
   * {@code target}.
   */
  void splitGroup(long[] records, GroupStack stack, Group group, PlanNode target) {
    splitCount += group.getSize();

    if (group.getSize() > codes.length) {

      cutGroup(records, stack, group);
      return;
    }
    int column = group.getBranch().column();
    comparator.readCodes(records, stack.rows, group.start(), group.getSize(), column, codes);
    System.arraycopy(stack.rows, group.start(), groupRows, 1, group.getSize());
    int size = comparator.nullsDistinct ? removeNulls(group.getSize()) : group.getSize();
    if (stamp + size > Character.MAX_VALUE) {
      Arrays.fill(lastPositions, (char) 0);
      stamp = 0;
    }
    int slotBits = countSlotBits(size);
    // A narrow code is its own slot.
    long multiplier =
        comparator.getCodeBits(column) <= slotBits ? 1L << -slotBits : Hashes.MULTIPLIER;
    int counts = linkRows(size, multiplier, slotBits);
    int pairCount = (char) counts;
    if (counts != pairCount) {
      for (int i = 0, end = group.end(); i < counts >>> Character.SIZE; i++) {
        long code = codes[overflows[i] - 1];
        int last = lastPositions[(int) ((code * multiplier) >>> -slotBits)] - stamp;
        end = pushSlot(stack, group, end, last, code);
      }
      pairCount = removeUnlinked(pairCount);
    }
    stamp += size;
    while (pairCount > 0) {
      pairCount = listPairs(pairCount, filter.addPairs(target, pairCount));
    }
  }

  /** Distinct NULLs share a code, but do not agree. Returns the number of the other rows. */
  private int removeNulls(int size) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      codes[count] = codes[i];
      groupRows[count + 1] = groupRows[i + 1];
      count += codes[i] == CodeSource.NULL_CODE ? 0 : 1;
    }
    return count;
  }

  /**
   * Pairs each row with the previous one of its slot. Returns the counts of overflows and pairs.
   */
  private int linkRows(int size, long multiplier, int slotBits) {
    int base = stamp;
    int limit = maxPairedSize << Character.SIZE;
    int pairCount = 0;
    int overflowCount = 0;
    for (int i = 1; i <= size; i++) {
      int slot = (int) ((codes[i - 1] * multiplier) >>> -slotBits);
      int previous = lastPositions[slot] - base;
      previous &= ~(previous >> 31);
      lastPositions[slot] = (char) (base + i);
      int rank = links[previous] & -(1 << Character.SIZE);
      links[i] = rank + (1 << Character.SIZE) + previous;
      pairs[pairCount] = i << Character.SIZE | previous;
      pairCount += -previous >>> 31;
      if (rank == limit) {
        overflows[overflowCount++] = i;
      }
    }
    return overflowCount << Character.SIZE | pairCount;
  }

  /**
   * Unlinks the rows of a slot, and pushes them from {@code start} on: those with {@code code} as a
   * subgroup, and the others to be split again. Returns their end.
   */
  private int pushSlot(GroupStack stack, Group group, int start, int last, long code) {
    int[] rows = stack.reserveCopy(group);
    int end = start + (links[last] >>> Character.SIZE);
    int otherEnd = start;
    for (int i = last, position = end; i != 0; ) {
      rows[codes[i - 1] == code ? --position : otherEnd++] = groupRows[i];
      int previous = (char) links[i];
      links[i] = 0;
      i = previous;
    }
    if (otherEnd - start > 1) {
      stack.push(group.createPiece(start, otherEnd, 0));
    }
    if (end - otherEnd > 1) {
      stack.push(group.createPiece(otherEnd, end, Long.SIZE));
    }
    return end;
  }

  private int removeUnlinked(int pairCount) {
    int count = 0;
    for (int i = 0; i < pairCount; i++) {
      int pair = pairs[i];
      pairs[count] = pair;
      count += -links[pair >>> Character.SIZE] >>> 31;
    }
    return count;
  }

  /**
   * Lists the pairs, and replaces the earlier row of each by the one before it, if there is one.
   */
  private int listPairs(int pairCount, int offset) {
    long[] target = filter.getRows();
    int count = 0;
    for (int i = 0; i < pairCount; i++) {
      int pair = pairs[i];
      int earlier = (char) pair;
      target[offset + i] = (long) groupRows[earlier] << 32 | groupRows[pair >>> Character.SIZE];
      int previous = (char) links[earlier];
      pairs[count] = pair - earlier + previous;
      count += -previous >>> 31;
    }
    return count;
  }

  /** Radix-partitions a large group by the next digit of its codes. */
  private void cutGroup(long[] records, GroupStack stack, Group group) {
    byte[] digits = new byte[group.getSize()];
    int[] ends = new int[DIGIT_COUNT + 1];
    long varyingBits = countDigits(records, stack.rows, group, digits, ends);
    int shift =
        varyingBits >>> group.shift() >>> DIGIT_BITS == 0 ? Long.SIZE : group.shift() + DIGIT_BITS;
    ends[0] = group.end();
    for (int digit = 1; digit < DIGIT_COUNT; digit++) {
      ends[digit] += ends[digit - 1];
    }
    sortRows(stack.reserveCopy(group), group.start(), digits, ends);
    for (int digit = 0, start = group.end(); digit < DIGIT_COUNT; start = ends[digit++]) {
      if (ends[digit] - start > 1) {
        stack.push(group.createPiece(start, ends[digit], shift));
      }
    }
  }

  /**
   * Counts digit {@code d} in {@code counts[d + 1]}, and returns the bits in which codes differ.
   */
  private long countDigits(long[] records, int[] rows, Group group, byte[] digits, int[] counts) {
    int shift = group.shift();
    long union = 0;
    long intersection = -1;
    for (int offset = 0; offset < digits.length; offset += codes.length) {
      int count = Math.min(codes.length, digits.length - offset);
      comparator.readCodes(
          records, rows, group.start() + offset, count, group.getBranch().column(), codes);
      for (int i = 0; i < count; i++) {
        int digit = (int) (codes[i] >>> shift) & (DIGIT_COUNT - 1);
        digits[offset + i] = (byte) digit;
        counts[digit + 1]++;
        union |= codes[i];
        intersection &= codes[i];
      }
    }
    return union ^ intersection;
  }

  private static void sortRows(int[] rows, int start, byte[] digits, int[] starts) {
    for (int i = 0; i < digits.length; i++) {
      rows[starts[digits[i] & (DIGIT_COUNT - 1)]++] = rows[start + i];
    }
  }

  private static int countSlotBits(int rowCount) {
    return Math.clamp(
        Integer.SIZE + SPARE_SLOT_BITS - Integer.numberOfLeadingZeros(rowCount),
        MIN_SLOT_BITS,
        Character.SIZE);
  }
}
