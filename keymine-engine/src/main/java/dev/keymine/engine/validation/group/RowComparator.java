package dev.keymine.engine.validation.group;

import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.Arrays;

/** Reads and compares the records of a wide stream, all fields of a word at once. Immutable. */
public final class RowComparator {
  /**
   * A piece is the fields of one record word whose columns are in one word of a column set. It has
   * the index of that record word, the word's bits other than the highest of each field, the
   * highest bits of its own fields, and their columns.
   */
  private static final int PIECE_LENGTH = 4;

  private static final int RUN_ROW_COUNT = 16;

  private final int wordCount;
  private final boolean nullsDistinct;
  private final long[] sentColumns;
  private final long[] comparedColumns;

  // By bit.
  private final int[] offsets;
  private final int[] codeBits;

  /** By word of a column set, its pieces. */
  private final long[][] pieces;

  public RowComparator(ValidateRows.Task task) {
    this(task, task.sentColumns().toArray(), task.sentColumns(), task.equalColumns());
  }

  /** Compares only the at most 63 sent {@code columns}, and numbers them from 1. */
  public RowComparator(ValidateRows.Task task, ColumnSet columns) {
    this(
        task,
        Arrays.stream(task.sentColumns().toArray())
            .map(bit -> columns.contains(bit) ? columns.retainBelow(bit).size() + 1 : 0)
            .toArray(),
        new ColumnSet(new long[] {RecordLayout.createMask(columns.size()) << 1}),
        ColumnSet.empty(1));
  }

  /** {@code bits} has the column of each field, or 0 to ignore the field. */
  private RowComparator(ValidateRows.Task task, int[] bits, ColumnSet sent, ColumnSet equal) {
    RecordLayout layout = task.input().layout();
    wordCount = layout.getWordCount();
    nullsDistinct = task.input().nullsDistinct();
    sentColumns = sent.words();
    comparedColumns = sent.union(equal).words();
    offsets = new int[sentColumns.length * Long.SIZE];
    codeBits = new int[offsets.length];
    long[] lowBits = new long[wordCount];
    long[][] highBits = new long[sentColumns.length][wordCount];
    long[][] columns = new long[sentColumns.length][wordCount];

    for (int field = 0; field < bits.length; field++) {
      int bit = bits[field];
      offsets[bit] = layout.offsets()[field];
      codeBits[bit] = layout.getCodeBits(field);
      for (int start = offsets[bit]; start < layout.offsets()[field + 1]; ) {
        int word = start / Long.SIZE;
        int end = Math.min(layout.offsets()[field + 1], (word + 1) * Long.SIZE);
        lowBits[word] |= RecordLayout.createMask(end - start - 1) << start;
        if (bit != 0) {
          highBits[bit >>> 6][word] |= 1L << (end - 1);
          columns[bit >>> 6][word] |= 1L << bit;
        }
        start = end;
      }
    }
    pieces = new long[sentColumns.length][];
    for (int w = 0; w < pieces.length; w++) {
      SetList list = new SetList(1);
      for (int word = 0; word < wordCount; word++) {
        if (columns[w][word] != 0) {
          list.addAll(
              new long[][] {{word, lowBits[word], highBits[w][word], columns[w][word]}},
              PIECE_LENGTH);
        }
      }
      pieces[w] = list.toArrays()[0];
    }
  }

  public int getWordCount() {
    return wordCount;
  }

  public boolean areNullsDistinct() {
    return nullsDistinct;
  }

  public int getOffset(int bit) {
    return offsets[bit];
  }

  public int getCodeBits(int bit) {
    return codeBits[bit];
  }

  /** Returns how many words of a record hold {@code columns}, counting from its start. */
  public int countWords(int[] columns) {
    int end = 0;
    for (int bit : columns) {
      end = Math.max(end, offsets[bit] + codeBits[bit]);
    }
    return Math.ceilDiv(end, Long.SIZE);
  }

  /** Returns the columns of a one-word set that the first {@code count} record words hold whole. */
  public long findColumnsWithin(int count) {
    long columns = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      columns |= offsets[bit] + codeBits[bit] <= count * Long.SIZE ? 1L << bit : 0;
    }
    return columns & sentColumns[0];
  }

  /** Writes the code of {@code column} in {@code count} of {@code rows}, from {@code start}. */
  public void readCodes(
      long[] records, int[] rows, int start, int count, int column, long[] codes) {
    int offset = offsets[column];
    long mask = RecordLayout.createMask(codeBits[column]);
    if (offset % Long.SIZE + codeBits[column] <= Long.SIZE) {
      int word = offset / Long.SIZE;
      for (int i = 0; i < count; i++) {
        codes[i] = records[rows[start + i] + word] >>> offset & mask;
      }
    } else {
      for (int i = 0; i < count; i++) {
        codes[i] = RecordLayout.readBits(records, rows[start + i], offset) & mask;
      }
    }
  }

  /**
   * Writes to {@code digits[start..end)} the byte of {@code column} that starts at bit {@code
   * shift}.
   */
  public void readDigits(
      long[] records, int[] rows, int start, int end, int column, int shift, byte[] digits) {
    int offset = offsets[column] + shift;
    long mask = RecordLayout.createMask(codeBits[column] - shift);
    for (int i = start; i < end; i++) {
      digits[i] = (byte) (RecordLayout.readBits(records, rows[i], offset) & mask);
    }
  }

  /**
   * Writes the agree set of the records that start at {@code first} and {@code second}. Only the
   * first {@code comparedWordCount} words are compared; the fields beyond them may count as equal.
   */
  public void computeAgreeSet(
      long[] records, int first, int second, int comparedWordCount, long[] agreeSet) {
    for (int w = 0; w < agreeSet.length; w++) {
      long[] piece = pieces[w];
      long different = 0;
      for (int i = 0; i < piece.length && piece[i] < comparedWordCount; i += PIECE_LENGTH) {
        int word = (int) piece[i];
        different |= findNonzeroColumns(records[first + word] ^ records[second + word], piece, i);
      }
      if (nullsDistinct) {
        different |= findNullColumns(records, first, w);
      }
      agreeSet[w] = comparedColumns[w] & ~different;
    }
  }

  /** Writes the one-word agree set of each of {@code count} record offsets with itself. */
  public void initializeAgreeSets(long[] records, int[] firsts, int count, long[] agreeSets) {
    Arrays.fill(agreeSets, 0, count, comparedColumns[0]);
    for (int i = 0; i < count && nullsDistinct; i++) {
      agreeSets[i] &= ~findNullColumns(records, firsts[i], 0);
    }
  }

  /**
   * Removes from the one-word agree sets of pairs of record offsets what differs in some record
   * words.
   */
  public void removeDifferentColumns(
      long[] records,
      int[] firsts,
      int[] seconds,
      int count,
      int startWord,
      int endWord,
      long[] agreeSets) {
    long[] piece = pieces[0];
    for (int i = 0; i < piece.length && piece[i] < endWord; i += PIECE_LENGTH) {
      int word = (int) piece[i];
      if (word < startWord) {
        continue;
      }
      long lowBits = piece[i + 1];
      long highBits = piece[i + 2];
      long columns = piece[i + 3];
      for (int pair = 0; pair < count; pair++) {
        long difference = records[firsts[pair] + word] ^ records[seconds[pair] + word];
        agreeSets[pair] &= ~findNonzeroColumns(difference, lowBits, highBits, columns);
      }
    }
  }

  /** Writes the columns on which all of {@code rows[start..end)} agree with each other. */
  public void computeCommonSet(long[] records, int[] rows, int start, int end, long[] commonSet) {
    computeCommonSet(records, rows, start, end, sentColumns, commonSet);
  }

  /** The same, for rows that are known to have equal codes outside {@code unknownColumns}. */
  public void computeCommonSet(
      long[] records, int[] rows, int start, int end, long[] unknownColumns, long[] commonSet) {
    int first = rows[start];
    computeAgreeSet(records, first, rows[end - 1], wordCount, commonSet);
    for (int w = 0; w < commonSet.length && end - start > 2; w++) {
      long[] piece = pieces[w];
      for (int i = 0; i < piece.length; i += PIECE_LENGTH) {
        int word = (int) piece[i];
        long firstWord = records[first + word];
        long common = commonSet[w];
        long tested = piece[i + 3] & unknownColumns[w];
        // A word is read only while one of its columns is still common.
        for (int row = start + 1; row < end - 1 && (common & tested) != 0; ) {
          long difference = 0;
          for (int runEnd = Math.min(end - 1, row + RUN_ROW_COUNT); row < runEnd; row++) {
            difference |= records[rows[row] + word] ^ firstWord;
          }
          common &= ~findNonzeroColumns(difference, piece, i);
        }
        commonSet[w] = common;
      }
    }
  }

  /** Returns word {@code w} of the set of columns that are NULL in the record at {@code start}. */
  public long findNullColumns(long[] records, int start, int w) {
    long[] piece = pieces[w];
    long nonNull = 0;
    for (int i = 0; i < piece.length; i += PIECE_LENGTH) {
      nonNull |= findNonzeroColumns(records[start + (int) piece[i]], piece, i);
    }
    return sentColumns[w] & ~nonNull;
  }

  private static long findNonzeroColumns(long word, long[] piece, int index) {
    return findNonzeroColumns(word, piece[index + 1], piece[index + 2], piece[index + 3]);
  }

  private static long findNonzeroColumns(long word, long lowBits, long highBits, long columns) {
    return Long.expand(Long.compress(markNonzeroFields(word, lowBits), highBits), columns);
  }

  /**
   * Sets the highest bit of each nonzero field. {@code lowBits} are the other bits of the fields.
   */
  public static long markNonzeroFields(long word, long lowBits) {
    // Adding all ones carries into the highest bit of a field exactly if a lower bit is set.
    return ((word & lowBits) + lowBits) | word;
  }
}
