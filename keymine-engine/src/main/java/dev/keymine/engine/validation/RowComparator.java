package dev.keymine.engine.validation;

import dev.keymine.engine.shuffle.RecordLayout;

/** Reads and compares the records of a wide stream, all fields of a word at once. Immutable. */
final class RowComparator {
  private final int wordCount;
  private final boolean nullsDistinct;
  private final long[] comparedColumns;

  // By bit.
  private final int[] offsets;
  private final int[] codeBits;

  /** By record word, the bits of the fields other than the highest that each has in that word. */
  private final long[] lowBits;

  // By piece: the fields of one record word whose columns are in one word of a column set.
  private final int[] pieceRecordWords;
  private final int[] pieceSetWords;
  private final long[] pieceHighBits;
  private final long[] pieceColumns;
  private final int pieceCount;

  RowComparator(ValidateRows.Task task) {
    RecordLayout layout = task.input().layout();
    wordCount = layout.getWordCount();
    nullsDistinct = task.input().nullsDistinct();
    comparedColumns = task.sentColumns().union(task.equalColumns()).words();
    offsets = new int[comparedColumns.length * Long.SIZE];
    codeBits = new int[offsets.length];
    lowBits = new long[wordCount];
    int capacity = wordCount + comparedColumns.length;
    pieceRecordWords = new int[capacity];
    pieceSetWords = new int[capacity];
    pieceHighBits = new long[capacity];
    pieceColumns = new long[capacity];
    int[] bits = task.sentColumns().toArray();
    int piece = -1;
    for (int field = 0; field < bits.length; field++) {
      int bit = bits[field];
      offsets[bit] = layout.offsets()[field];
      codeBits[bit] = layout.getCodeBits(field);
      for (int start = offsets[bit]; start < layout.offsets()[field + 1]; ) {
        int word = start / Long.SIZE;
        int end = Math.min(layout.offsets()[field + 1], (word + 1) * Long.SIZE);
        if (piece < 0 || pieceRecordWords[piece] != word || pieceSetWords[piece] != bit >>> 6) {
          piece++;
          pieceRecordWords[piece] = word;
          pieceSetWords[piece] = bit >>> 6;
        }
        lowBits[word] |= RecordLayout.createMask(end - start - 1) << start;
        pieceHighBits[piece] |= 1L << (end - 1);
        pieceColumns[piece] |= 1L << bit;
        start = end;
      }
    }
    pieceCount = piece + 1;
  }

  int getWordCount() {
    return wordCount;
  }

  boolean areNullsDistinct() {
    return nullsDistinct;
  }

  int getOffset(int bit) {
    return offsets[bit];
  }

  /** Returns the width of a column, or 0 if it was not sent. */
  int getCodeBits(int bit) {
    return codeBits[bit];
  }

  /** Writes the agree set of the records that start at {@code first} and {@code second}. */
  void computeAgreeSet(long[] records, int first, int second, long[] agreeSet) {
    int piece = 0;
    for (int w = 0; w < agreeSet.length; w++) {
      long equal = comparedColumns[w];
      int firstPiece = piece;
      for (; piece < pieceCount && pieceSetWords[piece] == w; piece++) {
        int word = pieceRecordWords[piece];
        equal &= ~findNonzeroColumns(records[first + word] ^ records[second + word], piece);
      }
      if (nullsDistinct) {
        long sent = 0;
        long nonNull = 0;
        for (int i = firstPiece; i < piece; i++) {
          sent |= pieceColumns[i];
          nonNull |= findNonzeroColumns(records[first + pieceRecordWords[i]], i);
        }
        equal &= nonNull | ~sent;
      }
      agreeSet[w] = equal;
    }
  }

  private long findNonzeroColumns(long word, int piece) {
    long low = lowBits[pieceRecordWords[piece]];
    // Adding all ones carries into the highest bit of a field exactly if a lower bit is set.
    long nonzero = ((word & low) + low) | word;
    return Long.expand(Long.compress(nonzero, pieceHighBits[piece]), pieceColumns[piece]);
  }
}
