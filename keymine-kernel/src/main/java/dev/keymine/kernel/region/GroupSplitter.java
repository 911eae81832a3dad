package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.GroupStack.Group;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;

/** Splits groups by a column, into the pairs of the small subgroups and the large subgroups. */
final class GroupSplitter {
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_COUNT = 1 << DIGIT_BITS;

  /** A split has 16 to 32 slots for each row. Values that share one only cause needless pairs. */
  private static final int SPARE_SLOT_BITS = 4;

  private static final int MIN_SLOT_BITS = 12;

  /** The rows that are alone in their slot are all written below this position. */
  private static final int FIRST_POSITION = 2;

  /** The rows that show whether a large group has a majority code. */
  private static final int VOTE_COUNT = 15;

  private final PairFilter filter;
  private final int maxPairedSize;

  // By position in the group.
  private final long[] codes;
  private final int[] groupRows;
  private final char[] slots;

  /** By slot, its rows and then the position of the next one. All are 0 between splits. */
  private final char[] counters;

  /** The slots with several rows, and then the end of the rows of each. */
  private final char[] repeatedSlots;

  /** By slot, whether a partner has it. All are 0 between splits. */
  private final byte[] partnerSlots;

  /** The rows that were split. */
  long splitCount;

  GroupSplitter(PairFilter filter, RoundLimits limits) {
    this.filter = filter;
    maxPairedSize = limits.maxPairedGroupSize();
    codes = new long[limits.chunkRowCount()];
    groupRows = new int[codes.length];
    slots = new char[codes.length];
    counters = new char[1 << countSlotBits(codes.length)];
    repeatedSlots = new char[codes.length];
    partnerSlots = new byte[counters.length];
  }

  /**
   * Moves the flagged records of a partition to its start, and returns the offset of the first
   * other one. {@code indexes} has an element for each record, which moves with it.
   */
  static int moveNewRecordsFirst(long[] records, RecordLayout layout, int[] indexes) {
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
          int index = indexes[row / wordCount];
          indexes[row / wordCount] = indexes[end / wordCount];
          indexes[end / wordCount] = index;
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
      RecordArray records, GroupStack stack, Group whole, PlanNode target, boolean needsOldPairs) {
    splitCount += whole.getSize();
    int partnerCount =
        needsOldPairs ? copyPartners(records, stack, whole) : stack.copyNewRows(whole, groupRows);
    if (partnerCount == 0) {
      return;
    }
    boolean joins = partnerCount > 0 && partnerCount < codes.length;
    boolean onlyNew = joins && !needsOldPairs;
    Group group = joins ? selectPartnerValues(records, stack, whole, partnerCount) : whole;
    if (group.getSize() > codes.length) {
      cutGroup(records, stack, group);
      return;
    }
    int column = group.getBranch().column();
    int[] rows = stack.reserveCopy(group);
    int size = group.getSize();
    records.readCodes(rows, group.start(), size, column, codes);
    System.arraycopy(rows, group.start(), groupRows, 0, size);
    size = records.comparator.nullsDistinct ? removeNulls(size) : size;
    int slotBits = countSlotBits(size);
    hashCodes(codes, size, chooseMultiplier(records, column, slotBits), slotBits, slots);
    int slotCount = countRows(slots, size, counters, repeatedSlots);
    assignPositions(slotCount);
    scatterRows(groupRows, slots, size, counters, rows, group.end());
    for (int i = 0; i < size; i++) {
      counters[slots[i]] = 0;
    }
    for (int i = 0, start = group.end() + FIRST_POSITION; i < slotCount; i++) {
      int end = group.end() + repeatedSlots[i];
      int pairedCount = onlyNew ? countNewRows(rows, start, end, group.newEnd()) : end - start - 1;
      if (end - start <= maxPairedSize
          || (onlyNew && pairedCount <= Math.ceilDiv(maxPairedSize, 2))) {
        filter.addGroup(target, rows, start, end, pairedCount);
      } else {
        stack.push(group.createPiece(start, end, Long.SIZE));
      }
      start = end;
    }
  }

  /**
   * Divides a subgroup in which several codes have shared a slot: pushes the rows with the first
   * code as a subgroup, and the others to be split again.
   */
  void separateFirstCode(RecordArray records, GroupStack stack, Group group) {
    records.readCodes(stack.rows, group.start(), 1, group.getBranch().column(), codes);
    separateCode(records, stack, group, codes[0], 0);
  }

  /** Pushes the rows with {@code code} as a subgroup, and the others with {@code shift}. */
  private void separateCode(
      RecordArray records, GroupStack stack, Group group, long code, int shift) {
    int[] rows = stack.reserveCopy(group);
    int middle = group.end();
    int end = middle + group.getSize();
    for (int start = group.start(), position = end; start < group.end(); start += codes.length) {
      int count = Math.min(codes.length, group.end() - start);
      records.readCodes(rows, start, count, group.getBranch().column(), codes);
      for (int i = 0; i < count; i++) {
        // The side that does not advance is overwritten by a later row, or by this one.
        rows[middle] = rows[start + i];
        rows[position - 1] = rows[start + i];
        int equal = codes[i] == code ? 1 : 0;
        middle += 1 - equal;
        position -= equal;
      }
    }
    if (middle - group.end() > 1) {
      stack.push(group.createPiece(group.end(), middle, shift));
    }
    if (end - middle > 1) {
      stack.push(group.createPiece(middle, end, Long.SIZE));
    }
  }

  private static void hashCodes(
      long[] codes, int size, long multiplier, int slotBits, char[] slots) {
    for (int i = 0; i < size; i++) {
      slots[i] = (char) ((codes[i] * multiplier) >>> -slotBits);
    }
  }

  /** Counts the rows of each slot, and lists and counts the slots with more than one. */
  private static int countRows(char[] slots, int size, char[] counters, char[] repeatedSlots) {
    int slotCount = 0;
    for (int i = 0; i < size; i++) {
      char slot = slots[i];
      int count = counters[slot]++;
      repeatedSlots[slotCount] = slot;
      slotCount += ((count ^ 1) - 1) >>> 31;
    }
    return slotCount;
  }

  private void assignPositions(int slotCount) {
    for (int i = 0, position = FIRST_POSITION; i < slotCount; i++) {
      int slot = repeatedSlots[i];
      int count = counters[slot];
      counters[slot] = (char) position;
      position += count;
      repeatedSlots[i] = (char) position;
    }
  }

  private static void scatterRows(
      int[] source, char[] slots, int size, char[] counters, int[] target, int offset) {
    for (int i = 0; i < size; i++) {
      target[offset + counters[slots[i]]++] = source[i];
    }
  }

  /**
   * Moves the partners that differ from the other rows on an RHS of the first branch to the start
   * of {@code group} and copies them to {@link #groupRows}. Returns their number, or -1 if unknown.
   */
  private int copyPartners(RecordArray records, GroupStack stack, Group group) {
    if (group.partnerCount() == 0 || group.partnerCount() >= codes.length) {
      return -1;
    }
    int[] rows = stack.rows;
    ColumnSet rhs = group.getBranch().rhs();
    ColumnSet agreeSet = rhs.retainBelow(0);
    int count = 0;
    for (int i = group.start(); i < group.start() + group.partnerCount(); i++) {
      int row = rows[i];
      records.comparator.compareRows(records.words, row, rows[group.end() - 1], agreeSet.words());
      if (!agreeSet.containsAll(rhs)) {
        rows[i] = rows[group.start() + count];
        rows[group.start() + count] = row;
        groupRows[count++] = row;
      }
    }
    return count;
  }

  /** New rows come first. */
  private static int countNewRows(int[] rows, int start, int end, int newEnd) {
    int position = start;
    while (position < end - 1 && rows[position] < newEnd) {
      position++;
    }
    return position - start;
  }

  /**
   * Copies the {@code partnerCount} rows in {@link #groupRows} behind {@code group}, followed by
   * the rows that share a slot with one of them, and are not among them.
   */
  private Group selectPartnerValues(
      RecordArray records, GroupStack stack, Group group, int partnerCount) {
    int column = group.getBranch().column();
    int slotBits = countSlotBits(partnerCount);
    long multiplier = chooseMultiplier(records, column, slotBits);
    records.readCodes(groupRows, 0, partnerCount, column, codes);
    hashCodes(codes, partnerCount, multiplier, slotBits, slots);
    for (int i = 0; i < partnerCount; i++) {
      partnerSlots[slots[i]] = 1;
    }
    int[] rows = stack.reserveCopy(group);
    System.arraycopy(groupRows, 0, rows, group.end(), partnerCount);
    int end = group.end() + partnerCount;
    int lastNewRow = group.newEnd() - 1;
    for (int start = group.start() + (group.newEnd() == 0 ? partnerCount : 0);
        start < group.end();
        start += codes.length) {
      int count = Math.min(codes.length, group.end() - start);
      records.readCodes(rows, start, count, column, codes);
      for (int i = 0; i < count; i++) {
        int row = rows[start + i];
        rows[end] = row;
        end +=
            partnerSlots[(int) ((codes[i] * multiplier) >>> -slotBits)] & (lastNewRow - row) >>> 31;
      }
    }
    for (int i = 0; i < partnerCount; i++) {
      partnerSlots[slots[i]] = 0;
    }
    return group.createPiece(group.end(), end, group.shift());
  }

  /** A narrow code is its own slot. */
  private static long chooseMultiplier(RecordArray records, int column, int slotBits) {
    return records.comparator.getCodeBits(column) <= slotBits ? 1L << -slotBits : Hashes.MULTIPLIER;
  }

  /** Distinct NULLs share a code, but do not agree. Returns the number of the other rows. */
  private int removeNulls(int size) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      codes[count] = codes[i];
      groupRows[count] = groupRows[i];
      count += codes[i] == CodeSource.NULL_CODE ? 0 : 1;
    }
    return count;
  }

  /** Separates the majority code of a large group, or radix-partitions it by the next digit. */
  private void cutGroup(RecordArray records, GroupStack stack, Group group) {
    int voteCount = Math.min(VOTE_COUNT, codes.length);
    for (int i = 0; i < voteCount; i++) {
      groupRows[i] = stack.rows[group.end() - 1 - i * (group.getSize() / voteCount)];
    }
    records.readCodes(groupRows, 0, voteCount, group.getBranch().column(), codes);
    Arrays.sort(codes, 0, voteCount);
    if (countEqual(codes[voteCount / 2], voteCount) > voteCount / 2) {
      separateCode(records, stack, group, codes[voteCount / 2], group.shift());
      return;
    }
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

  private long countEqual(long code, int count) {
    return Arrays.stream(codes, 0, count).filter(other -> other == code).count();
  }

  /**
   * Counts digit {@code d} in {@code counts[d + 1]}, and returns the bits in which codes differ.
   */
  private long countDigits(
      RecordArray records, int[] rows, Group group, byte[] digits, int[] counts) {
    int shift = group.shift();
    long union = 0;
    long intersection = -1;
    for (int offset = 0; offset < digits.length; offset += codes.length) {
      int count = Math.min(codes.length, digits.length - offset);
      records.readCodes(rows, group.start() + offset, count, group.getBranch().column(), codes);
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
