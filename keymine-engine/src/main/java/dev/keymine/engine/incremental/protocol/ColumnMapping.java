package dev.keymine.engine.incremental.protocol;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/**
 * Translates agree sets between the bits of a search and those of a baseline, in which bit {@code i
 * + 1} stands for the table column {@code i}.
 *
 * @param classes by bit of the search, the table indexes of columns that agree on the same pairs
 * @param constantColumns table indexes of the columns on which all pairs agree
 */
public record ColumnMapping(List<int[]> classes, int[] constantColumns, int tableColumnCount) {

  /**
   * Returns each table column's bit of the search: 0 for a constant, and -1 if it is not selected.
   */
  public int[] listBitsByColumn() {
    int[] bitsByColumn = new int[tableColumnCount];
    Arrays.fill(bitsByColumn, -1);
    for (int bit = 0; bit < classes.size(); bit++) {
      for (int column : bit == 0 ? constantColumns : classes.get(bit)) {
        bitsByColumn[column] = bit;
      }
    }
    return bitsByColumn;
  }

  /** Returns word-major {@code sets} of the search in the bits of a baseline. */
  public long[][] expandSets(long[][] sets) {
    long[][] expanded = new long[tableColumnCount / Long.SIZE + 1][sets[0].length];
    long[] constants =
        ColumnSet.empty(tableColumnCount + 1)
            .with(Arrays.stream(constantColumns).map(column -> column + 1).toArray())
            .words();
    for (int w = 0; w < expanded.length; w++) {
      Arrays.fill(expanded[w], constants[w]);
    }
    for (int bit = 1; bit < classes.size(); bit++) {
      for (int column : classes.get(bit)) {
        copyBit(sets, bit, expanded, column + 1);
      }
    }
    return expanded;
  }

  /**
   * Returns word-major {@code sets} of a baseline in the bits of the search. A class is its first
   * member.
   */
  public long[][] projectSets(long[][] sets) {
    long[][] projected = new long[Math.ceilDiv(classes.size(), Long.SIZE)][sets[0].length];
    for (int bit = 1; bit < classes.size(); bit++) {
      copyBit(sets, classes.get(bit)[0] + 1, projected, bit);
    }
    return projected;
  }

  private static void copyBit(long[][] source, int sourceBit, long[][] target, int targetBit) {
    long[] from = source[sourceBit >>> 6];
    long[] to = target[targetBit >>> 6];
    for (int i = 0; i < from.length; i++) {
      to[i] |= (from[i] >>> sourceBit & 1) << targetBit;
    }
  }
}
