package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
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

  /** By slot, whether a new row of the group has it. Empty unless the records flag new rows. */
  private final byte[] newSlots;

  private int stamp;

  /** The rows that were split. */
  long splitCount;

  GroupSplitter(
      RowComparator comparator, PairFilter filter, RoundLimits limits, boolean hasNewRows) {
    this.comparator = comparator;
    this.filter = filter;
    maxPairedSize = limits.maxPairedGroupSize();
    codes = new long[limits.chunkRowCount()];
    groupRows = new int[codes.length + 1];
    links = new int[codes.length + 1];
    pairs = new int[codes.length];
    overflows = new int[codes.length];
    lastPositions = new char[1 << countSlotBits(codes.length)];
    newSlots = new byte[hasNewRows ? lastPositions.length : 0];
  }

  /**
   * Moves the flagged records of a partition to its start, and returns the offset of the first
   * other one.
   */
  static int moveNewRecordsFirst(long[] records, RecordLayout layout) {
    int wordCount = layout.getWordCount();
    int flagField = layout.findField(RecordLayout.NEW_ROW_COLUMN);
    int end = 0;
    // A repeated request may search the same records. It waits here, and then moves none.
    synchronized (records) {
      for (int row = 0; row < records.length - 1; row += wordCount) {
        if (layout.readField(records, row, flagField) != 0) {
          for (int w = 0; w < wordCount && row > end; w++) {
            long word = records[row + w];
            records[row + w] = records[end + w];
            records[end + w] = word;
          }
          end += wordCount;
        }
      }
    }
    return end;
  }

  /**
   * Splits {@code group} by its first branch, and pushes the pieces that remain. The pairs are for
   * {@code target}. Unless {@code needsOldPairs}, pairs of two old rows may be left out.
   */
  void splitGroup(
      long[] records, GroupStack stack, Group whole, PlanNode target, boolean needsOldPairs) {
    splitCount += whole.getSize();
    int newCount = needsOldPairs ? -1 : stack.copyNewRows(whole, groupRows);
    if (newCount == 0) {
      return;
    }
    boolean onlyNew = newCount > 0 && newCount < codes.length;
    Group group = onlyNew ? selectNewValues(records, stack, whole, newCount) : whole;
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
    long multiplier = chooseMultiplier(column, slotBits);
    int counts = linkRows(size, multiplier, slotBits);
    int pairCount = (char) counts;
    if (counts != pairCount) {
      for (int i = 0, end = group.end(); i < counts >>> Character.SIZE; i++) {
        long code = codes[overflows[i] - 1];
        int last = lastPositions[(int) ((code * multiplier) >>> -slotBits)] - stamp;
        if (!onlyNew || hasManyNewRows(last, group.newEnd())) {
          end = pushSlot(stack, group, end, last, code);
        }
      }
      pairCount = removeUnlinked(pairCount);
    }
    stamp += size;
    pairCount = onlyNew ? removeOldPairs(pairCount, group.newEnd()) : pairCount;
    while (pairCount > 0) {
      pairCount = listPairs(pairCount, filter.addPairs(target, pairCount));
    }
  }

  /**
   * Copies the old rows that share a slot with one of the {@code newCount} rows in {@link
   * #groupRows} behind {@code group}, followed by those new rows.
   */
  private Group selectNewValues(long[] records, GroupStack stack, Group group, int newCount) {
    int column = group.getBranch().column();
    int slotBits = countSlotBits(newCount);
    long multiplier = chooseMultiplier(column, slotBits);
    comparator.readCodes(records, groupRows, 1, newCount, column, codes);
    for (int i = 0; i < newCount; i++) {
      links[i + 1] = (int) ((codes[i] * multiplier) >>> -slotBits);
      newSlots[links[i + 1]] = 1;
    }
    int[] rows = stack.reserveCopy(group);
    int end = group.end();
    int lastNewRow = group.newEnd() - 1;
    for (int start = group.start(); start < group.end(); start += codes.length) {
      int count = Math.min(codes.length, group.end() - start);
      comparator.readCodes(records, rows, start, count, column, codes);
      for (int i = 0; i < count; i++) {
        int row = rows[start + i];
        rows[end] = row;
        end += newSlots[(int) ((codes[i] * multiplier) >>> -slotBits)] & (lastNewRow - row) >>> 31;
      }
    }
    for (int i = 1; i <= newCount; i++) {
      newSlots[links[i]] = 0;
      rows[end++] = groupRows[i];
    }
    return group.createPiece(group.end(), end, group.shift());
  }

  /** A slot with few new rows is paired whatever its size, since only their pairs are listed. */
  private boolean hasManyNewRows(int last, int newEnd) {
    int position = last;
    for (int i = Math.ceilDiv(maxPairedSize, 2); i > 0; i--) {
      position = (char) links[position];
    }
    return position != 0 && groupRows[position] < newEnd;
  }

  /** New rows come last, so a pair whose later row is old has no new one. */
  private int removeOldPairs(int pairCount, int newEnd) {
    int start = pairCount;
    while (start > 0 && groupRows[pairs[start - 1] >>> Character.SIZE] < newEnd) {
      start--;
    }
    System.arraycopy(pairs, start, pairs, 0, pairCount - start);
    return pairCount - start;
  }

  /** A narrow code is its own slot. */
  private long chooseMultiplier(int column, int slotBits) {
    return comparator.getCodeBits(column) <= slotBits ? 1L << -slotBits : Hashes.MULTIPLIER;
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
