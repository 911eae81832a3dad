package dev.keymine.engine.search.proposal;

import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws pairs of rows that agree on one or two columns, and have no NULL in those. Each row is
 * paired with one other row of its group, so a frequent value counts by its rows and not by its
 * pairs. The pairs depend only on the order of the rows and on which codes are equal. Thread-safe.
 */
final class PairSampler {
  /** Further rows are left out. */
  private static final int MAX_VALUE_COUNT = 1 << 24;

  /** With fewer pairs than this, the adjacent rows that agree are added. */
  private static final int MIN_PAIR_COUNT = 64;

  private static final int NULL_VALUE = -1;

  /** By row and bit, the first row with the same code, or {@link #NULL_VALUE}. */
  private final int[][] values;

  /** The same by bit and row. */
  private final int[][] columns;

  private final List<ColumnSet> adjacentAgreeSets;
  private final int maxPairCount;

  PairSampler(
      CodeSource rows, int[] columnIndexes, List<ColumnSet> adjacentAgreeSets, int maxPairCount) {
    this.adjacentAgreeSets = adjacentAgreeSets;
    this.maxPairCount = maxPairCount;
    int bitCount = columnIndexes.length + 1;
    // Rows that are near each other in a sorted table agree far more often than any two.
    int[] order = createPermutation(rows.getRowCount());
    values = new int[Math.min(order.length, MAX_VALUE_COUNT / bitCount)][bitCount];
    columns = new int[bitCount][values.length];
    for (int bit = 1; bit < bitCount; bit++) {
      long[] codes = rows.readColumn(columnIndexes[bit - 1]);
      Map<Long, Integer> firstRows = HashMap.newHashMap(values.length);
      firstRows.put(CodeSource.NULL_CODE, NULL_VALUE);
      for (int row = 0; row < values.length; row++) {
        Integer firstRow = firstRows.putIfAbsent(codes[order[row]], row);
        columns[bit][row] = firstRow == null ? row : firstRow;
        values[row][bit] = columns[bit][row];
      }
    }
  }

  int getRowCount() {
    return values.length;
  }

  /** Returns pairs that need not agree on anything. */
  SampledPairs sampleAnyPairs() {
    SampledPairs pairs = new SampledPairs(columns.length, values.length);
    for (int row = 1; row < values.length; row++) {
      pairs.addPair(values[row - 1], values[row]);
    }
    return pairs;
  }

  /** Returns the number of rows that are NULL in {@code bit}, or repeat an earlier row's value. */
  int countRepeatedRows(int bit) {
    return (int) IntStream.range(0, values.length).filter(row -> columns[bit][row] != row).count();
  }

  /**
   * Returns the rows that share their value of {@code bit} with another, one group after another.
   */
  int[] listGroups(int bit) {
    int[] column = columns[bit];
    int[] sizes = new int[column.length];
    Arrays.stream(column).filter(value -> value != NULL_VALUE).forEach(value -> sizes[value]++);
    int[] starts = new int[column.length];
    int count = 0;
    for (int value = 0; value < sizes.length; value++) {
      starts[value] = count;
      count += sizes[value] > 1 ? sizes[value] : 0;
    }
    int[] rows = new int[count];
    for (int row = 0; row < column.length; row++) {
      if (column[row] != NULL_VALUE && sizes[column[row]] > 1) {
        rows[starts[column[row]]++] = row;
      }
    }
    return rows;
  }

  /**
   * Returns pairs that agree on both bits, which may be the same.
   *
   * @param groups the result of {@link #listGroups} for {@code groupedBit}
   */
  SampledPairs samplePairs(int[] groups, int groupedBit, int otherBit) {
    int[] grouped = columns[groupedBit];
    int[] other = columns[otherBit];
    int[] lastRows = new int[other.length];
    int[] firstRows = new int[groups.length];
    int[] secondRows = new int[groups.length];
    int count = 0;
    for (int row : groups) {
      if (other[row] != NULL_VALUE) {
        int previous = lastRows[other[row]] - 1;
        lastRows[other[row]] = row + 1;
        firstRows[count] = previous;
        secondRows[count] = row;
        count += previous >= 0 && grouped[previous] == grouped[row] ? 1 : 0;
      }
    }
    SampledPairs pairs = new SampledPairs(columns.length, maxPairCount);
    int sampledCount = Math.min(count, maxPairCount);
    for (int i = 0; i < sampledCount; i++) {
      int index = (int) ((long) i * count / sampledCount);
      pairs.addPair(values[firstRows[index]], values[secondRows[index]]);
    }
    if (count < MIN_PAIR_COUNT) {
      pairs.addAgreeSets(
          adjacentAgreeSets,
          ColumnSet.empty(columns.length).with(groupedBit, otherBit),
          maxPairCount);
    }
    return pairs;
  }

  private static int[] createPermutation(int size) {
    int[] order = new int[size];
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < size; i++) {
      int other = random.nextInt(i + 1);
      order[i] = order[other];
      order[other] = i;
    }
    return order;
  }
}
