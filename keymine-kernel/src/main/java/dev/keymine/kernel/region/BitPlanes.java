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

  /** Longer codes are hashed to this many bits. */
  static final int SLOT_BITS = 8;

  /** The indexes of the plane without rows, and of the one with all rows of the tile. */
  static final int EMPTY_PLANE = 0;

  static final int FULL_PLANE = 1;

  /** The planes, one after another. */
  long[] words = new long[2 * TILE_WORD_COUNT];

  /** For each input of the filter, the planes of the rows of one block. */
  char[] blockPlanes = {};

  // Where those of each kind of input end.
  int additionEnd;
  int ruleEnd;
  int inputEnd;

  /** By source, after the two constant inputs, and by row, the index of its plane. */
  private char[][] planesBySource = new char[2][0];

  /** By source, its first plane. */
  private int[] firstPlanes = {};

  private int[] inputs = {};
  private int sourceCount;
  private final long[] codes = new long[TILE_SIZE];

  /** One word of the record of each row of a tile, which has the codes of several sources. */
  private final long[] recordWords = new long[TILE_SIZE];

  /** By slot of an exact source, the only code that has its plane, or -1. */
  private final long[] slotCodes = new long[1 << SLOT_BITS];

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
    firstPlanes[0] = FULL_PLANE + 1;
    for (int i = 0; i < sourceCount; i++) {
      int codeBits = records.comparator.getCodeBits(filter.sources.get(i).column());
      firstPlanes[i + 1] = firstPlanes[i] + (1 << Math.min(codeBits, SLOT_BITS));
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
    if (words.length < firstPlanes[sourceCount] * TILE_WORD_COUNT) {
      words = new long[firstPlanes[sourceCount] * TILE_WORD_COUNT];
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
      words[EMPTY_PLANE * TILE_WORD_COUNT + w] = 0;
      words[FULL_PLANE * TILE_WORD_COUNT + w] =
          count >= Long.SIZE ? -1 : (1L << Math.max(0, count)) - 1;
    }
  }

  /** Reverts {@link #fillTile}. */
  void clearTile(int start, int end) {
    for (int source = 0; source < sourceCount; source++) {
      if (firstPlanes[source + 1] - firstPlanes[source] <= end - start) {
        Arrays.fill(
            words,
            firstPlanes[source] * TILE_WORD_COUNT,
            firstPlanes[source + 1] * TILE_WORD_COUNT,
            0);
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
      planes[first[i] * TILE_WORD_COUNT + word] |= 1L << i;
      planes[second[i] * TILE_WORD_COUNT + word] |= 1L << i;
      planes[third[i] * TILE_WORD_COUNT + word] |= 1L << i;
    }
  }

  private static void removeRows(long[] planes, char[] indexes, int start, int end) {
    for (int i = start; i < end; i++) {
      planes[indexes[i] * TILE_WORD_COUNT + (i >>> 6 & (TILE_WORD_COUNT - 1))] = 0;
    }
  }

  /** Returns whether the planes of {@code source} depend on more than one word of each record. */
  private static boolean needsCodes(ScoreFilter.Source source, RowComparator comparator) {
    int codeBits = comparator.getCodeBits(source.column());
    return comparator.nullsDistinct
        || (source.exact() && codeBits > SLOT_BITS)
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
      if (codeBits > SLOT_BITS) {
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
      target[start + i] = (char) (firstPlane + ((int) (words[i] >>> shift) & mask));
    }
  }

  private static void hashSlots(
      long[] words, int count, long mask, int shift, int firstPlane, char[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] =
          (char) (firstPlane + (((words[i] >>> shift & mask) * Hashes.MULTIPLIER) >>> -SLOT_BITS));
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
    boolean hashes = codeBits > SLOT_BITS;
    long multiplier = hashes ? Hashes.MULTIPLIER : 1L << -SLOT_BITS;
    if (hashes && source.exact()) {
      Arrays.fill(slotCodes, -1);
    }
    for (int start = 0; start < size; start += TILE_SIZE) {
      int count = Math.min(TILE_SIZE, size - start);
      records.readCodes(rows, start, count, source.column(), codes);
      for (int i = 0; i < count; i++) {
        target[start + i] = (char) (firstPlane + ((codes[i] * multiplier) >>> -SLOT_BITS));
      }
      for (int i = 0; hashes && source.exact() && i < count; i++) {
        int slot = target[start + i] - firstPlane;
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
