package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.GroupStack.Group;
import java.util.Arrays;

/**
 * Splits groups of which only the pairs with a new row matter. It indexes the new rows by their
 * codes, and drops each old row whose code is not among them.
 */
final class NewRowSplitter {
  /**
   * A split has 8 to 16 slots for each new row. Values that share one only cause needless pairs.
   */
  private static final int SPARE_SLOT_BITS = 3;

  private static final int MIN_SLOT_BITS = 13;

  private final RowComparator comparator;
  private final PairFilter filter;

  /** A slot with more new rows becomes a subgroup. */
  private final int maxPairedCount;

  // By position among the new rows, which counts from 1.
  private final int[] newRows;
  private final int[] slots;
  private final long[] newCodes;

  /** The previous new row of the same slot, or 0. */
  private final int[] links;

  /** The new rows of the slot up to this one; for the last of a subgroup, then all its rows. */
  private final int[] sizes;

  /** For the last new row of a subgroup, the bits in which the subgroup's codes differ. */
  private final long[] differences;

  /** By slot, the position of its last new row, or 0. All are 0 between calls. */
  private final char[] lastPositions;

  private final long[] codes;

  /** The position of a new row, and then the index in a chunk of a row of its slot. */
  private final int[] matches;

  /** The position of a subgroup's last new row, and then a row of that subgroup. */
  private long[] members = {};

  private int memberCount;

  /** The rows that were split. */
  long splitCount;

  NewRowSplitter(RowComparator comparator, PairFilter filter, RoundLimits limits) {
    this.comparator = comparator;
    this.filter = filter;
    maxPairedCount = Math.ceilDiv(limits.maxPairedGroupSize(), 2);
    codes = new long[limits.chunkRowCount()];
    matches = new int[codes.length + 1];
    newRows = new int[codes.length + 2];
    slots = new int[newRows.length];
    newCodes = new long[newRows.length];
    links = new int[newRows.length];
    sizes = new int[newRows.length];
    differences = new long[newRows.length];
    lastPositions = new char[1 << countSlotBits(codes.length)];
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
   * As {@link GroupSplitter#splitGroup}, but does nothing and returns false if the new rows of
   * {@code group} exceed a chunk.
   */
  boolean trySplitGroup(long[] records, GroupStack stack, Group group, PlanNode target) {
    int newCount = stack.copyNewRows(group, newRows);
    if (newCount == 0 || newCount > codes.length) {
      return newCount == 0;
    }
    splitCount += group.getSize();
    int column = group.getBranch().column();
    int slotBits = countSlotBits(newCount);
    // A narrow code is its own slot. Other codes that share one are split again, under another
    // hash.
    long multiplier =
        comparator.getCodeBits(column) <= slotBits
            ? 1L << -slotBits
            : Hashes.mixBits(splitCount) | 1;
    comparator.readCodes(records, newRows, 1, newCount, column, codes);
    indexNewRows(newCount, multiplier, slotBits);
    memberCount = 0;
    for (int start = group.start(); start < group.end(); start += codes.length) {
      int count = Math.min(codes.length, group.end() - start);
      comparator.readCodes(records, stack.rows, start, count, column, codes);
      int matchCount = collectMembers(stack.rows, start, findMatches(count, multiplier, slotBits));
      matchCount = skipListedPairs(stack.rows, start, matchCount, group.newEnd());
      while (matchCount > 0) {
        matchCount = listPairs(stack.rows, start, matchCount, target);
      }
    }
    pushSubgroups(stack, group, newCount);
    return true;
  }

  private void indexNewRows(int newCount, long multiplier, int slotBits) {
    for (int i = 1; i <= newCount; i++) {
      newCodes[i] = codes[i - 1];
      slots[i] = (int) ((newCodes[i] * multiplier) >>> -slotBits);
      links[i] = lastPositions[slots[i]];
      sizes[i] = sizes[links[i]] + 1;
      differences[i] = 0;
      // Distinct NULLs share a code, but do not agree.
      if (!comparator.nullsDistinct || newCodes[i] != CodeSource.NULL_CODE) {
        lastPositions[slots[i]] = (char) i;
      }
    }
  }

  private int findMatches(int count, long multiplier, int slotBits) {
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      int position = lastPositions[(int) ((codes[i] * multiplier) >>> -slotBits)];
      matches[matchCount] = position << Character.SIZE | i;
      matchCount += -position >>> 31;
    }
    return matchCount;
  }

  /** Moves the matches of subgroups to {@link #members}, and returns the number of the others. */
  private int collectMembers(int[] rows, int start, int matchCount) {
    if (memberCount + matchCount >= members.length) {
      members = Arrays.copyOf(members, (memberCount + matchCount) / 2 * 3 + 2);
    }
    int count = 0;
    for (int i = 0; i < matchCount; i++) {
      int position = matches[i] >>> Character.SIZE;
      int index = (char) matches[i];
      if (sizes[position] > maxPairedCount) {
        differences[position] |= codes[index] ^ newCodes[position];
        members[memberCount++] = (long) position << 32 | rows[start + index];
      } else {
        matches[count++] = matches[i];
      }
    }
    return count;
  }

  /**
   * Lets each new row skip itself and the later ones of its slot. Returns the matches that remain.
   */
  private int skipListedPairs(int[] rows, int start, int matchCount, int newEnd) {
    int count = 0;
    for (int i = 0; i < matchCount; i++) {
      int position = matches[i] >>> Character.SIZE;
      int index = (char) matches[i];
      if (rows[start + index] < newEnd) {
        // A distinct NULL is in no chain, and has no pair.
        while (position != 0 && newRows[position] != rows[start + index]) {
          position = links[position];
        }
        position = links[position];
      }
      matches[count] = position << Character.SIZE | index;
      count += -position >>> 31;
    }
    return count;
  }

  /** Lists the matches, and replaces the new row of each by the one before it, if there is one. */
  private int listPairs(int[] rows, int start, int matchCount, PlanNode node) {
    int offset = filter.addPairs(node, matchCount);
    long[] target = filter.getRows();
    int count = 0;
    for (int i = 0; i < matchCount; i++) {
      int position = matches[i] >>> Character.SIZE;
      int index = (char) matches[i];
      target[offset + i] = (long) newRows[position] << 32 | rows[start + index];
      matches[count] = links[position] << Character.SIZE | index;
      count += -links[position] >>> 31;
    }
    return count;
  }

  /** Sorts the members by subgroup, and clears the index. */
  private void pushSubgroups(GroupStack stack, Group group, int newCount) {
    for (int i = 1; i <= newCount; i++) {
      lastPositions[slots[i]] = 0;
      sizes[i] = 0;
    }
    for (int i = 0; i < memberCount; i++) {
      sizes[(int) (members[i] >>> 32)]++;
    }
    for (int i = 1, end = group.end(); end < group.end() + memberCount; i++) {
      int size = sizes[i];
      sizes[i] = end;
      if (size > 0) {
        stack.push(group.createPiece(end, end + size, differences[i] == 0 ? Long.SIZE : 0));
        end += size;
      }
    }
    int[] rows = stack.reserveCopy(group);
    for (int i = 0; i < memberCount; i++) {
      rows[sizes[(int) (members[i] >>> 32)]++] = (int) members[i];
    }
  }

  private static int countSlotBits(int rowCount) {
    return Math.clamp(
        Integer.SIZE + SPARE_SLOT_BITS - Integer.numberOfLeadingZeros(rowCount),
        MIN_SLOT_BITS,
        Character.SIZE);
  }
}
