package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.CodeSource;
import java.util.Arrays;

/**
 * A bitmap index of one <em>tile</em> of a group's rows, for the inputs of a {@link ScoreFilter}. A
 * <em>plane</em> has a bit for each row of the tile with one value of one column. So the plane of
 * any row's value tells which rows of the tile agree with it. Not thread-safe.
 */
final class BitPlanes {
  static final int TILE_WORD_COUNT = SearchKernel.BLOCK_WORD_COUNT;
  static final int TILE_SIZE = TILE_WORD_COUNT * Long.SIZE;

  /** Longer codes are hashed to this many bits. */
  static final int SLOT_BITS = 8;

  /** The indexes of the plane without rows, and of the one with all rows of the tile. */
  static final int EMPTY_PLANE = 0;

  static final int FULL_PLANE = 1;

  /** The planes, one after another. */
  long[] words = new long[2 * TILE_WORD_COUNT];

  /** By input of the filter and by row, the index of its plane. */
  char[][] inputs = {};

  int additionEnd;
  int ruleEnd;
  int inputEnd;

  /** The same by source, after those of the two constant inputs. */
  private char[][] planesBySource = new char[2][0];

  private int sourceEnd;
  private final long[] codes = new long[TILE_SIZE];

  /** By slot of an exact source, the only code that has its plane, or -1. */
  private final long[] slotCodes = new long[1 << SLOT_BITS];

  /** Returns the offset in {@link #words} of the rows that agree with {@code row} on an input. */
  int findPlane(int input, int row) {
    return inputs[input][row] * TILE_WORD_COUNT;
  }

  /** Finds the planes of the first {@code size} of {@code rows}. */
  void loadRows(ScoreFilter filter, RecordArray records, int[] rows, int size) {
    sourceEnd = filter.sources.size() - ScoreFilter.NO_PAIRS;
    if (planesBySource.length < sourceEnd || planesBySource[0].length < size) {
      planesBySource =
          new char[Math.max(sourceEnd, planesBySource.length)]
              [Math.max(planesBySource[0].length, Integer.highestOneBit(2 * size - 1))];
      Arrays.fill(planesBySource[ScoreFilter.ALL_PAIRS - ScoreFilter.NO_PAIRS], (char) FULL_PLANE);
    }
    int planeCount = FULL_PLANE + 1;
    for (int i = 0; i < filter.sources.size(); i++) {
      planeCount +=
          findPlanes(
              filter.sources.get(i),
              records,
              rows,
              size,
              planeCount,
              planesBySource[i - ScoreFilter.NO_PAIRS]);
    }
    if (words.length < planeCount * TILE_WORD_COUNT) {
      words = new long[planeCount * TILE_WORD_COUNT];
    }
    additionEnd = filter.additionEnd;
    ruleEnd = filter.ruleEnd;
    inputEnd = filter.inputs.length;
    inputs = inputs.length < inputEnd ? new char[inputEnd][] : inputs;
    for (int i = 0; i < inputEnd; i++) {
      inputs[i] = planesBySource[filter.inputs[i] - ScoreFilter.NO_PAIRS];
    }
  }

  /** Fills the planes, which must be empty, with the rows from {@code start} to {@code end}. */
  void fillTile(int start, int end) {
    long[] planes = words;
    for (int source = ScoreFilter.ALL_PAIRS - ScoreFilter.NO_PAIRS + 1;
        source < sourceEnd;
        source++) {
      char[] indexes = planesBySource[source];
      for (int i = 0; i < end - start; i++) {
        planes[indexes[start + i] * TILE_WORD_COUNT + (i >>> 6)] |= 1L << i;
      }
    }
    for (int w = 0; w < TILE_WORD_COUNT; w++) {
      int count = end - start - w * Long.SIZE;
      planes[EMPTY_PLANE * TILE_WORD_COUNT + w] = 0;
      planes[FULL_PLANE * TILE_WORD_COUNT + w] =
          count >= Long.SIZE ? -1 : (1L << Math.max(0, count)) - 1;
    }
  }

  /** Reverts {@link #fillTile}. */
  void clearTile(int start, int end) {
    long[] planes = words;
    for (int source = ScoreFilter.ALL_PAIRS - ScoreFilter.NO_PAIRS + 1;
        source < sourceEnd;
        source++) {
      char[] indexes = planesBySource[source];
      for (int i = 0; i < end - start; i++) {
        planes[indexes[start + i] * TILE_WORD_COUNT + (i >>> 6)] = 0;
      }
    }
  }

  /** Writes each row's plane, from {@code firstPlane} on, and returns the number of planes. */
  private int findPlanes(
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
    return 1 << Math.min(codeBits, SLOT_BITS);
  }
}
