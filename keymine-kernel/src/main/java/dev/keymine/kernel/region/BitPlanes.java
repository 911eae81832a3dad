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

  private static final int MAX_SLOT_BITS = 8;

  /** A plane is named by the offset of its first word, which must fit a {@code char}. */
  private static final int MAX_PLANE_COUNT = (1 << Character.SIZE) / TILE_WORD_COUNT;

  /** The plane without rows, and the one with all rows of the tile. */
  static final int EMPTY_PLANE = 0;

  static final int FULL_PLANE = TILE_WORD_COUNT;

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

  /** By source, its first plane. */
  private int[] firstPlanes = {};

  private int[] inputs = {};
  private int sourceCount;

  /** Longer codes are hashed to this many bits. */
  private int slotBits;

  private final long[] codes = new long[TILE_SIZE];

  /** One word of the record of each row of a tile, which has the codes of several sources. */
  private final long[] recordWords = new long[TILE_SIZE];

  /** By slot of an exact source, the only code that has its plane, or -1. */
  private final long[] slotCodes = new long[1 << MAX_SLOT_BITS];

  /** Finds the planes of the first {@code size} of {@code rows}. */
  void loadRows(ScoreFilter filter, RecordArray records, int[] rows, int size) {
    sourceCount = filter.sources.size();
    if (firstPlanes.length <= sourceCount || planesBySource[0].length < size) {
      firstPlanes = new int[Math.max(sourceCount + 1, firstPlanes.length)];
      planesBySource =
          new char[firstPlanes.length - ScoreFilter.NO_PAIRS]
              [Math.max(planesBySource[0].length, Integer.highestOneBit(2 * size - 1))];
      Arrays.fill(getPlanes(ScoreFilter.ALL_PAIRS), (char) FULL_PLANE);
    }
    slotBits =
        Math.min(MAX_SLOT_BITS, Math.getExponent((double) MAX_PLANE_COUNT / (sourceCount + 1)));
    firstPlanes[0] = FULL_PLANE + TILE_WORD_COUNT;
    for (int i = 0; i < sourceCount; i++) {
      int codeBits = records.comparator.getCodeBits(filter.sources.get(i).column());
      firstPlanes[i + 1] = firstPlanes[i] + (TILE_WORD_COUNT << Math.min(codeBits, slotBits));
    }
    for (int start = 0; start < size; start += TILE_SIZE) {
      findSlots(filter, records, rows, start, Math.min(TILE_SIZE, size - start));
    }
    for (int i = 0; i < sourceCount; i++) {
      ScoreFilter.Source source = filter.sources.get(i);
      if (needsCodes(source, records.comparator)) {
        findPlanes(source, records, rows, size, firstPlanes[i], getPlanes(i));
      }
    }
    if (words.length < firstPlanes[sourceCount]) {
      words = new long[firstPlanes[sourceCount]];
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

  /** Fills the planes, which must be empty, with the rows from {@code start} to {@code end}. */
  void fillTile(int start, int end) {
    for (int source = 0; source < sourceCount; source += 3) {
      addRows(
          words,
          getPlanes(source),
          getPlanes(Math.min(source + 1, sourceCount - 1)),
          getPlanes(Math.min(source + 2, sourceCount - 1)),
          start,
          end);
    }
    for (int w = 0; w < TILE_WORD_COUNT; w++) {
      int count = end - start - w * Long.SIZE;
      words[EMPTY_PLANE + w] = 0;
      words[FULL_PLANE + w] = count >= Long.SIZE ? -1 : (1L << Math.max(0, count)) - 1;
    }
  }

  /** Reverts {@link #fillTile}. */
  void clearTile(int start, int end) {
    for (int source = 0; source < sourceCount; source++) {
      if (firstPlanes[source + 1] - firstPlanes[source] <= (end - start) * TILE_WORD_COUNT) {
        Arrays.fill(words, firstPlanes[source], firstPlanes[source + 1], 0);
      } else {
        removeRows(words, getPlanes(source), start, end);
      }
    }
  }

  private char[] getPlanes(int input) {
    return planesBySource[input - ScoreFilter.NO_PAIRS];
  }

  /** Takes three sources, since most updates of one wait for the previous update of that word. */
  private static void addRows(
      long[] planes, char[] first, char[] second, char[] third, int start, int end) {
    for (int i = start; i < end; i++) {
      int word = i >>> 6 & (TILE_WORD_COUNT - 1);
      planes[first[i] + word] |= 1L << i;
      planes[second[i] + word] |= 1L << i;
      planes[third[i] + word] |= 1L << i;
    }
  }

  private static void removeRows(long[] planes, char[] indexes, int start, int end) {
    for (int i = start; i < end; i++) {
      planes[indexes[i] + (i >>> 6 & (TILE_WORD_COUNT - 1))] = 0;
    }
  }

  /** Returns whether the planes of {@code source} depend on more than one word of each record. */
  private boolean needsCodes(ScoreFilter.Source source, RowComparator comparator) {
    int codeBits = comparator.getCodeBits(source.column());
    return comparator.nullsDistinct
        || (source.exact() && codeBits > slotBits)
        || comparator.getOffset(source.column()) % Long.SIZE + codeBits > Long.SIZE;
  }

  /** Writes the planes of the other sources for {@code count} rows, reading each word only once. */
  private void findSlots(
      ScoreFilter filter, RecordArray records, int[] rows, int start, int count) {
    int loadedWord = -1;
    for (int i : filter.sourceOrder) {
      ScoreFilter.Source source = filter.sources.get(i);
      if (needsCodes(source, records.comparator)) {
        continue;
      }
      int offset = records.comparator.getOffset(source.column());
      int codeBits = records.comparator.getCodeBits(source.column());
      if (offset / Long.SIZE != loadedWord) {
        loadedWord = offset / Long.SIZE;
        gatherWords(records.words, rows, start, count, loadedWord, recordWords);
      }
      char[] target = getPlanes(i);
      if (codeBits > slotBits) {
        hashSlots(
            recordWords,
            count,
            RecordLayout.createMask(codeBits),
            offset,
            firstPlanes[i],
            target,
            start);
      } else {
        extractSlots(
            recordWords, count, (1 << codeBits) - 1, offset, firstPlanes[i], target, start);
      }
    }
  }

  private static void gatherWords(
      long[] records, int[] rows, int start, int count, int word, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = records[rows[start + i] + word];
    }
  }

  private static void extractSlots(
      long[] words, int count, int mask, int shift, int firstPlane, char[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] =
          (char) (firstPlane + ((int) (words[i] >>> shift) & mask) * TILE_WORD_COUNT);
    }
  }

  private void hashSlots(
      long[] words, int count, long mask, int shift, int firstPlane, char[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] =
          (char)
              (firstPlane
                  + (((words[i] >>> shift & mask) * Hashes.MULTIPLIER) >>> -slotBits)
                      * TILE_WORD_COUNT);
    }
  }

  /** Writes each row's plane, from {@code firstPlane} on. */
  private void findPlanes(
      ScoreFilter.Source source,
      RecordArray records,
      int[] rows,
      int size,
      int firstPlane,
      char[] target) {
    int codeBits = records.comparator.getCodeBits(source.column());
    boolean hashes = codeBits > slotBits;
    long multiplier = hashes ? Hashes.MULTIPLIER : 1L << -slotBits;
    if (hashes && source.exact()) {
      Arrays.fill(slotCodes, -1);
    }
    for (int start = 0; start < size; start += TILE_SIZE) {
      int count = Math.min(TILE_SIZE, size - start);
      records.readCodes(rows, start, count, source.column(), codes);
      for (int i = 0; i < count; i++) {
        target[start + i] =
            (char) (firstPlane + ((codes[i] * multiplier) >>> -slotBits) * TILE_WORD_COUNT);
      }
      for (int i = 0; hashes && source.exact() && i < count; i++) {
        int slot = (target[start + i] - firstPlane) / TILE_WORD_COUNT;
        slotCodes[slot] = slotCodes[slot] < 0 ? codes[i] : slotCodes[slot];
        target[start + i] = slotCodes[slot] == codes[i] ? target[start + i] : EMPTY_PLANE;
      }
      // Distinct NULLs share a code, but do not agree.
      for (int i = 0; records.comparator.nullsDistinct && i < count; i++) {
        target[start + i] = codes[i] == CodeSource.NULL_CODE ? EMPTY_PLANE : target[start + i];
      }
    }
  }
}
