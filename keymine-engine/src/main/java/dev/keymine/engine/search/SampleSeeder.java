package dev.keymine.engine.search;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Orders the columns by their selectivity in the sample, and takes the first agree sets from it.
 */
final class SampleSeeder {
  /** The most comparisons of sampled values that compute the first agree sets. */
  private static final int SEED_COMPARISON_COUNT = 1 << 21;

  private static final int MIN_SEED_PAIR_COUNT = 32;

  /** The most sampled rows that are read for the single columns that may determine one RHS. */
  private static final int MAX_ROWS_PER_RHS = 1 << 20;

  private final ClusterSession session;
  private final RowSample sample;

  /** Orders the columns. The order decides ties in the ranking. */
  private final RowSample rankingSample;

  SampleSeeder(ClusterSession session, RowSample sample, RowSample rankingSample) {
    this.rankingSample = rankingSample;
    this.session = session;
    this.sample = sample;
  }

  SearchState createState(int[] columnIndexes, long memoryBytes, SearchHistory history) {
    Frequencies[] frequencies = new Frequencies[session.snapshot.schema().columns().size()];
    double[] selectivityByColumn = new double[frequencies.length];
    session.compute.runAll(
        columnIndexes.length,
        i -> {
          int column = columnIndexes[i];
          frequencies[column] = sample.countValues(column);
          selectivityByColumn[column] =
              (rankingSample.equals(sample)
                      ? frequencies[column]
                      : rankingSample.countValues(column))
                  .getSelectivityBits();
        });
    List<int[]> classes = new ArrayList<>();
    for (int columnIndex : columnIndexes) {
      classes.add(new int[] {columnIndex});
    }
    classes.sort(Comparator.comparingDouble(members -> selectivityByColumn[members[0]]));
    classes.addFirst(new int[0]);
    ColumnSet empty = ColumnSet.empty(classes.size());
    double[] selectivityBits = new double[classes.size()];
    List<ColumnSet> closures = new ArrayList<>(List.of(empty));
    for (int bit = 1; bit < classes.size(); bit++) {
      selectivityBits[bit] = selectivityByColumn[classes.get(bit)[0]];
      closures.add(empty.with(bit));
    }
    SearchSpace space = new SearchSpace(classes, selectivityBits, closures, empty, new int[0]);
    SearchState state = new SearchState(session, space, false, memoryBytes);
    history.attachState(state, /* reduced= */ false);
    seedCover(state, frequencies);
    refuteLevelOne(state, frequencies);
    return state;
  }

  /**
   * Adds the agree sets of sampled rows that share a value, of adjacent rows, and of some unrelated
   * ones.
   */
  private void seedCover(SearchState state, Frequencies[] frequencies) {
    List<int[]> classes = state.space.classes();
    // The pairs of a constant column are as arbitrary as those of the key bit.
    int[] bits =
        IntStream.range(0, classes.size())
            .filter(bit ->
                bit == ItemBlock.KEY_BIT || frequencies[classes.get(bit)[0]].distinctCount() > 1)
            .toArray();
    int pairLimit =
        Math.max(MIN_SEED_PAIR_COUNT, SEED_COMPARISON_COUNT / classes.size() / bits.length);
    AgreeSetCollector agreeSets = new AgreeSetCollector(state.universe.words().length);
    int[] columnIndexes = state.space.listFirstMembers();
    int[] digestColumnIndexes =
        Objects.requireNonNullElse(state.findDigestColumnIndexes(), new int[0]);
    Witnesses.Builder witnesses = new Witnesses.Builder(state.universe.words().length);
    witnesses.addAll(
        sample.compareAdjacentRows(columnIndexes, digestColumnIndexes), agreeSets::add);
    session.compute.runAll(
        bits.length,
        i -> {
          int bit = bits[i];
          int[] firstRows = new int[Math.min(pairLimit, sample.getRowCount())];
          int[] secondRows = new int[firstRows.length];
          int pairCount = 0;
          for (int row = sample.getRowCount() - 1; row > 0 && pairCount < firstRows.length; row--) {
            firstRows[pairCount] = row;
            secondRows[pairCount] =
                bit == ItemBlock.KEY_BIT
                    ? row / 2
                    : frequencies[classes.get(bit)[0]].previousRows()[row];
            pairCount += secondRows[pairCount] < 0 ? 0 : 1;
          }
          Witnesses pairs =
              sample.compareRows(
                  columnIndexes, digestColumnIndexes, firstRows, secondRows, pairCount);
          witnesses.addAll(pairs, agreeSets::add);
        });
    state.recordWitnesses(witnesses.build());
    state.addAgreeSets(agreeSets.toArrays());
  }

  /**
   * Tests the unrefuted dependencies between two columns on all sampled rows. The first pairs
   * rarely differ in a column that has one value on most rows, and each such dependency would cost
   * a check.
   */
  private void refuteLevelOne(SearchState state, Frequencies[] frequencies) {
    int[] columnIndexes = state.space.listFirstMembers();
    ColumnSet[] unrefuted = new ColumnSet[columnIndexes.length];
    Arrays.setAll(unrefuted, i -> state.cover.findUnrefuted(state.space.getEmptySet().with(i + 1)));
    int[] digestColumnIndexes =
        Objects.requireNonNullElse(state.findDigestColumnIndexes(), new int[0]);
    int[][] firstRows = new int[columnIndexes.length][];
    int[][] secondRows = new int[columnIndexes.length][];
    session.compute.runAll(
        columnIndexes.length,
        rhs -> {
          int[] first = new int[columnIndexes.length];
          int[] second = new int[columnIndexes.length];
          int pairCount = 0;
          int readRowCount = 0;
          int lhsCount = frequencies[columnIndexes[rhs]].distinctCount() > 1 ? first.length : 0;
          // The least selective columns come first, and are the least likely to determine the RHS.
          for (int lhs = 0; lhs < lhsCount && readRowCount < MAX_ROWS_PER_RHS; lhs++) {
            if (unrefuted[lhs].contains(rhs + 1)
                && frequencies[columnIndexes[lhs]].pairCount() > 0
                && !hasEqualPair(sample.readColumn(columnIndexes[lhs]), first, second, pairCount)) {
              int[] previousRows = frequencies[columnIndexes[lhs]].previousRows();
              int row = findDifferentRow(sample.readColumn(columnIndexes[rhs]), previousRows);
              readRowCount += row;
              if (row < previousRows.length) {
                first[pairCount] = row;
                second[pairCount++] = previousRows[row];
              }
            }
          }
          firstRows[rhs] = Arrays.copyOf(first, pairCount);
          secondRows[rhs] = Arrays.copyOf(second, pairCount);
        });
    int[] first = Arrays.stream(firstRows).flatMapToInt(Arrays::stream).toArray();
    int[] second = Arrays.stream(secondRows).flatMapToInt(Arrays::stream).toArray();
    Witnesses witnesses =
        sample.compareRows(columnIndexes, digestColumnIndexes, first, second, first.length);
    state.recordWitnesses(witnesses);
    state.addAgreeSets(witnesses.agreeSets());
  }

  private static boolean hasEqualPair(
      long[] codes, int[] firstRows, int[] secondRows, int pairCount) {
    for (int i = 0; i < pairCount; i++) {
      if (codes[firstRows[i]] == codes[secondRows[i]]) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first row whose code differs from that of its previous row, or the row count. */
  private static int findDifferentRow(long[] codes, int[] previousRows) {
    int row = 0;
    while (row < previousRows.length
        && (previousRows[row] < 0 || codes[row] == codes[previousRows[row]])) {
      row++;
    }
    return row;
  }
}
