package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;

/**
 * A bitmap index of one <em>tile</em> of a group's rows, for the inputs of a {@link ScoreFilter}. A
 * <em>plane</em> has a bit for each row of the tile with one value of one column. So the plane of
 * any row's value tells which rows of the tile agree with it. Not thread-safe.
 */
final class BitPlanes {
  static final int TILE_WORD_COUNT = SearchKernel.BLOCK_WORD_COUNT;
  static final int TILE_SIZE = TILE_WORD_COUNT * Long.SIZE;

  /** The rows that are scored against a tile at once. */
  static final int BLOCK_SIZE = Long.SIZE;

  /** The masks of a block. A bit for each of them follows, which is set if it may be nonzero. */
  static final int MASK_COUNT = BLOCK_SIZE * TILE_WORD_COUNT;

  static final int SCORED_WORD_COUNT = MASK_COUNT + MASK_COUNT / Long.SIZE;

  static final int MIN_SLOT_BITS = 2;
  static final int MAX_SLOT_BITS = 8;

  /** A small group hashes to fewer bits, since it has few pairs to pay for filling the planes. */
  private static final int MIN_HASHED_BITS = 6;

  /** A plane is named by the offset of its first word, which must fit a {@code char}. */
  private static final int MAX_PLANE_COUNT = (1 << Character.SIZE) / TILE_WORD_COUNT;

  // The plane without rows, and the one with all rows of the tile.
  char emptyPlane;
  char fullPlane = TILE_WORD_COUNT;

  // The distances in blockPlanes from each kind of step to the next. As constants, they would make
  // C2 count the loops of a few steps, and precede each with 20 to 50 instructions of range checks.
  int additionLength = ScoreFilter.ADDITION_SIZE * BLOCK_SIZE;
  int ruleLength = ScoreFilter.RULE_SIZE * BLOCK_SIZE;
  int exclusionLength = BLOCK_SIZE;

  /** The planes, one after another. */
  long[] words = new long[2 * TILE_WORD_COUNT];

  /** For each input of the filter, the planes of the rows of one block. */
  char[] blockPlanes = {};

  // Where those of each kind of input end.
  int additionEnd;
  int ruleEnd;
  int inputEnd;

  /** By source, after the two constant inputs, and by row, its plane. */
  private char[][] planesBySource = new char[2][0];

  /** The bit slices of the slots of one source, for {@link SearchKernel#fillPlanes}. */
  final long[] slices = new long[(MAX_SLOT_BITS + 1) * TILE_WORD_COUNT];

  // By source. A row's slot is the index of its plane among those of the source.
  private int[] firstPlanes = {};
  private int[] slotBits = {};

  private int[] inputs = {};
  private int sourceCount;

  private final long[] codes = new long[TILE_SIZE];

  /** One word of the record of each row of a tile, which has the codes of several sources. */
  private final long[] recordWords = new long[TILE_SIZE];

  private final CodeNumbering numbering = new CodeNumbering();

  /** Finds the planes of the first {@code size} of {@code rows}. */
  void loadRows(
      SearchKernel kernel, ScoreFilter filter, RecordArray records, int[] rows, int size) {
    sourceCount = filter.sources.size();
    if (firstPlanes.length <= sourceCount || planesBySource[0].length < size) {
      firstPlanes = new int[Math.max(sourceCount + 1, firstPlanes.length)];
      slotBits = new int[firstPlanes.length];
      int capacity = Integer.highestOneBit(2 * Math.max(BLOCK_SIZE, size) - 1);
      planesBySource =
          new char[firstPlanes.length - ScoreFilter.NO_PAIRS]
              [Math.max(planesBySource[0].length, capacity)];
    }
    assignPlanes(kernel, filter, records.comparator, size);
    Arrays.fill(getPlanes(ScoreFilter.NO_PAIRS), 0, size, emptyPlane);
    Arrays.fill(getPlanes(ScoreFilter.ALL_PAIRS), 0, size, fullPlane);
    for (int start = 0; start < size; start += TILE_SIZE) {
      findSlots(filter, records, rows, start, Math.min(TILE_SIZE, size - start));
    }
    for (int i = 0; i < sourceCount; i++) {
      if (needsCodes(filter, i, records.comparator)) {
        findPlanes(filter, i, records, rows, size);
      }
    }
    inputs = filter.inputs;
    additionEnd = filter.additionEnd * BLOCK_SIZE;
    ruleEnd = filter.ruleEnd * BLOCK_SIZE;
    inputEnd = inputs.length * BLOCK_SIZE;
    if (blockPlanes.length < inputEnd) {
      blockPlanes = new char[inputEnd];
    }
  }

  /**
   * Fills {@link #blockPlanes} for the rows from {@code start}, the first of a block, to {@code
   * end}.
   */
  void selectBlock(int start, int end) {
    for (int i = 0; i < inputs.length; i++) {
      System.arraycopy(getPlanes(inputs[i]), start, blockPlanes, i * BLOCK_SIZE, end - start);
    }
  }

  /** Fills the planes with the rows from {@code start} to {@code end}. */
  void fillTile(SearchKernel kernel, int start, int end) {
    for (int i = 0; i < sourceCount; i++) {
      kernel.fillPlanes(this, getPlanes(i), start, end - start, firstPlanes[i], slotBits[i]);
    }
    for (int w = 0; w < TILE_WORD_COUNT; w++) {
      int count = end - start - w * Long.SIZE;
      words[emptyPlane + w] = 0;
      words[fullPlane + w] = count >= Long.SIZE ? -1 : (1L << Math.max(0, count)) - 1;
    }
  }

  private char[] getPlanes(int input) {
    return planesBySource[input - ScoreFilter.NO_PAIRS];
  }

  /** Divides {@link #words} among the sources, for a group of {@code size} rows. */
  private void assignPlanes(
      SearchKernel kernel, ScoreFilter filter, RowComparator comparator, int size) {
    int maxBits =
        Math.min(MAX_SLOT_BITS, Math.getExponent((double) MAX_PLANE_COUNT / (sourceCount + 1)));
    int hashedBits = Math.min(maxBits, Math.max(MIN_HASHED_BITS, countBits(size)));
    // The two constant planes, and the words before the first block.
    int wordCount = 3 * TILE_WORD_COUNT;
    for (int i = 0; i < sourceCount; i++) {
      ScoreFilter.Source source = filter.sources.get(i);
      slotBits[i] =
          Math.clamp(
              comparator.getCodeBits(source.column()),
              MIN_SLOT_BITS,
              source.numbered() ? maxBits : hashedBits);
      wordCount += TILE_WORD_COUNT << slotBits[i];
    }
    words = words.length < wordCount ? new long[wordCount] : words;
    emptyPlane = (char) kernel.findFirstBlock(words);
    fullPlane = (char) (emptyPlane + TILE_WORD_COUNT);
    firstPlanes[0] = fullPlane + TILE_WORD_COUNT;
    for (int i = 0; i < sourceCount; i++) {
      firstPlanes[i + 1] = firstPlanes[i] + (TILE_WORD_COUNT << slotBits[i]);
    }
  }

  /** Returns the bits of the numbers below {@code count}. */
  private static int countBits(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
  }

  /** Returns whether the plane of a row does not follow from its code of a source alone. */
  private boolean needsCodes(ScoreFilter filter, int sourceIndex, RowComparator comparator) {
    ScoreFilter.Source source = filter.sources.get(sourceIndex);
    return comparator.nullsDistinct
        || (source.numbered() && comparator.getCodeBits(source.column()) > slotBits[sourceIndex]);
  }

  /** Writes the planes of the other sources for {@code count} rows, reading each word only once. */
  private void findSlots(
      ScoreFilter filter, RecordArray records, int[] rows, int start, int count) {
    int loadedOffset = -Long.SIZE;
    for (int i : filter.sourceOrder) {
      if (needsCodes(filter, i, records.comparator)) {
        continue;
      }
      int column = filter.sources.get(i).column();
      int offset = records.comparator.getOffset(column);
      int codeBits = records.comparator.getCodeBits(column);
      if (offset + codeBits > loadedOffset + Long.SIZE) {
        loadedOffset = offset % Long.SIZE + codeBits > Long.SIZE ? offset : offset & -Long.SIZE;
        gatherWords(records.words, rows, start, count, loadedOffset, recordWords);
      }
      writePlanes(i, recordWords, count, offset - loadedOffset, codeBits, start);
    }
  }

  /** Writes the planes of the rows from {@code start} on, whose codes are at {@code shift}. */
  private void writePlanes(
      int sourceIndex, long[] values, int count, int shift, int codeBits, int start) {
    char[] target = getPlanes(sourceIndex);
    int firstPlane = firstPlanes[sourceIndex];
    int bits = slotBits[sourceIndex];
    long mask = RecordLayout.createMask(codeBits);
    if (codeBits > bits) {
      hashSlots(values, count, mask, shift, bits, firstPlane, target, start);
    } else {
      extractSlots(values, count, (int) mask, shift, firstPlane, target, start);
    }
  }

  private static void extractSlots(
      long[] words, int count, int mask, int shift, int firstPlane, char[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] =
          (char) (firstPlane + ((int) (words[i] >>> shift) & mask) * TILE_WORD_COUNT);
    }
  }

  private static void hashSlots(
      long[] words,
      int count,
      long mask,
      int shift,
      int bits,
      int firstPlane,
      char[] target,
      int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] =
          (char)
              (firstPlane
                  + (((words[i] >>> shift & mask) * Hashes.MULTIPLIER) >>> -bits)
                      * TILE_WORD_COUNT);
    }
  }

  /** Writes the 64 bits at {@code offset} of {@code count} records. */
  private static void gatherWords(
      long[] records, int[] rows, int start, int count, int offset, long[] target) {
    if (offset % Long.SIZE == 0) {
      int word = offset / Long.SIZE;
      for (int i = 0; i < count; i++) {
        target[i] = records[rows[start + i] + word];
      }
    } else {
      for (int i = 0; i < count; i++) {
        target[i] = RecordLayout.readBits(records, rows[start + i], offset);
      }
    }
  }

  /** Writes the plane of each row for a source that {@link #needsCodes}. */
  private void findPlanes(
      ScoreFilter filter, int sourceIndex, RecordArray records, int[] rows, int size) {
    ScoreFilter.Source source = filter.sources.get(sourceIndex);
    int codeBits = records.comparator.getCodeBits(source.column());
    int bits = slotBits[sourceIndex];
    int firstPlane = firstPlanes[sourceIndex];
    boolean numbersCodes = source.numbered() && codeBits > bits;
    char[] target = getPlanes(sourceIndex);
    numbering.restart(firstPlane, 1 << bits);
    if (source.exact()) {
      numbering.setOverflowPlane(emptyPlane);
    }
    for (int start = 0; start < size; start += TILE_SIZE) {
      int count = Math.min(TILE_SIZE, size - start);
      records.readCodes(rows, start, count, source.column(), codes);
      if (numbersCodes) {
        numbering.findPlanes(codes, count, target, start);
      } else {
        writePlanes(sourceIndex, codes, count, 0, codeBits, start);
      }
      // Distinct NULLs share a code, but do not agree.
      for (int i = 0; records.comparator.nullsDistinct && i < count; i++) {
        target[start + i] = codes[i] == CodeSource.NULL_CODE ? emptyPlane : target[start + i];
      }
    }
    if (numbersCodes) {
      slotBits[sourceIndex] = Math.max(MIN_SLOT_BITS, countBits(numbering.getCount()));
    }
  }
}
