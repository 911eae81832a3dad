package dev.keymine.kernel.level;

import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/** Reads and compares the fields of records. A row is the offset of its record. Immutable. */
final class RecordFields {
  final ColumnSet distinctNullColumns;

  /** The columns on which two rows can agree. */
  final long[] comparedColumns;

  private final boolean nullsDistinct;
  private final RecordLayout layout;
  private final int[] widths;
  private final int[] fieldsByColumn;
  private final Slice[] slices;

  /**
   * The pieces of fields in record word {@code word} whose {@code columns} are in word {@code
   * setWord} of a column set, with the highest bit of each piece and its other bits.
   */
  private record Slice(int word, int setWord, long columns, long highBits, long lowBits) {
    long findNonZero(long value) {
      return RecordLayout.findNonZero(value, lowBits, highBits, columns);
    }
  }

  RecordFields(RecordLayout layout, CandidateTask task) {
    this.layout = layout;
    widths = task.widths();
    distinctNullColumns = task.distinctNullColumns();
    nullsDistinct = !distinctNullColumns.isEmpty();
    comparedColumns = task.sentColumns().union(task.path()).words();
    fieldsByColumn = new int[comparedColumns.length * Long.SIZE];
    List<Slice> merged = new ArrayList<>();
    int[] columns = task.sentColumns().toArray();
    for (int field = 0; field < columns.length; field++) {
      fieldsByColumn[columns[field]] = field;
      int fieldEnd = layout.offsets()[field] + widths[field];
      for (int start = layout.offsets()[field]; start < fieldEnd; ) {
        int end = Math.min(fieldEnd, (start / Long.SIZE + 1) * Long.SIZE);
        addPiece(merged, columns[field], start, end);
        start = end;
      }
    }
    slices = merged.toArray(Slice[]::new);
  }

  private static void addPiece(List<Slice> merged, int column, int start, int end) {
    Slice last = new Slice(start / Long.SIZE, column / Long.SIZE, 0, 0, 0);
    if (!merged.isEmpty()
        && merged.getLast().word == last.word
        && merged.getLast().setWord == last.setWord) {
      last = merged.removeLast();
    }
    merged.add(
        new Slice(
            last.word,
            last.setWord,
            last.columns | 1L << column,
            last.highBits | 1L << (end - 1),
            last.lowBits | RecordLayout.createMask(end - start - 1) << start));
  }

  /**
   * Writes the codes of {@code column} in {@code count} of {@code rows}, from {@code start} on, to
   * {@code keys}. The bits above a code keep their value.
   */
  void readCodes(long[] records, int[] rows, int start, int count, int column, long[] keys) {
    int offset = layout.offsets()[fieldsByColumn[column]];
    int codeBits = widths[fieldsByColumn[column]];
    long mask = RecordLayout.createMask(codeBits);
    long keptBits = -1L << CodeSource.MAX_CODE_BITS;
    if (offset % Long.SIZE + codeBits <= Long.SIZE) {
      int word = offset / Long.SIZE;
      for (int i = 0; i < count; i++) {
        keys[i] = (keys[i] & keptBits) | (records[rows[start + i] + word] >>> offset & mask);
      }
    } else {
      for (int i = 0; i < count; i++) {
        keys[i] =
            (keys[i] & keptBits) | (RecordLayout.readBits(records, rows[start + i], offset) & mask);
      }
    }
  }

  /**
   * Removes the columns with different codes from the agree sets of {@code pairs}. It compares the
   * slices that have one of {@code columns} if {@code selected}, and otherwise all other slices.
   */
  void comparePairs(long[] records, PairBuffer pairs, long[] columns, boolean selected) {
    for (Slice slice : slices) {
      if (((slice.columns & columns[slice.setWord]) != 0) == selected) {
        removeDifferences(records, pairs, slice);
      }
    }
  }

  private static void removeDifferences(long[] records, PairBuffer pairs, Slice slice) {
    long[] agreeSets = pairs.agreeSets[slice.setWord];
    long[] rows = pairs.rows;
    int word = slice.word;
    for (int i = 0, count = pairs.size; i < count; i++) {
      long pair = rows[i];
      agreeSets[i] &=
          ~slice.findNonZero(records[(int) (pair >>> 32) + word] ^ records[(int) pair + word]);
    }
  }

  /** If NULLs are distinct, removes the columns that are NULL in {@code row} from {@code set}. */
  void removeNulls(long[] records, int row, long[] set) {
    for (int w = 0; nullsDistinct && w < set.length; w++) {
      set[w] &= ~findNulls(records, row, w);
    }
  }

  private long findNulls(long[] records, int row, int setWord) {
    long nulls = distinctNullColumns.words()[setWord];
    for (Slice slice : slices) {
      nulls &= slice.setWord == setWord ? ~slice.findNonZero(records[row + slice.word]) : -1;
    }
    return nulls;
  }

  /** Returns whether two of {@code rows[start, end)} differ on one of {@code columns}. */
  boolean hasDifference(long[] records, int[] rows, int start, int end, long[] columns) {
    for (int w = 0; w < columns.length; w++) {
      long nulls = nullsDistinct ? findNulls(records, rows[start], w) : 0;
      if ((columns[w] & (~comparedColumns[w] | nulls)) != 0) {
        return true;
      }
    }
    // The last columns are the most selective.
    for (int i = slices.length - 1; i >= 0; i--) {
      Slice slice = slices[i];
      long selected = slice.columns & columns[slice.setWord];
      if (selected != 0 && hasDifference(records, rows, start, end, slice, selected)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasDifference(
      long[] records, int[] rows, int start, int end, Slice slice, long columns) {
    long first = records[rows[start] + slice.word];
    for (int i = start + 1; i < end; i++) {
      if ((slice.findNonZero(first ^ records[rows[i] + slice.word]) & columns) != 0) {
        return true;
      }
    }
    return false;
  }
}
