package dev.keymine.engine.search.ranking;

import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Measures on the sample how often rows agree on each class, and then differ on each other one. */
final class ClassMeasurer {
  /** The rates take 4 bytes for each pair of classes. */
  private static final int MAX_PAIRED_CLASS_COUNT = 512;

  /** The most comparisons of sampled values, over all pairs of classes. */
  private static final int COMPARISON_COUNT = 1 << 23;

  private static final int MAX_ADJACENT_PAIR_COUNT = 1024;

  /** From this many observations on, a count is taken as it is. */
  private static final int MIN_TRUSTED_COUNT = 400;

  private final JobContext job;
  private final RowSample sample;
  private final int[] columnIndexes;
  private final int pairedCount;
  private final List<ColumnSet> adjacentSets = new ArrayList<>();

  /** A fixed permutation of the sample, since neighbors in a sorted table agree on most columns. */
  private final int[] shuffledRows;

  /** Pairs of rows with equal values. Pair {@code i} stands for {@code weights[i]} such pairs. */
  private record RowPairs(int[] rows, int[] partnerRows, int[] weights) {
    static final RowPairs EMPTY = new RowPairs(new int[0], new int[0], new int[0]);
  }

  /** The figures of a class whose violation rates are still to be measured on {@code pairs}. */
  private record Agreement(
      ClassStatistics statistics, double agreeRate, RowPairs pairs, List<ColumnSet> adjacentSets) {}

  private ClassMeasurer(JobContext job, SearchSpace space, RowSample sample) {
    this.job = job;
    this.sample = sample;
    columnIndexes = space.listFirstMembers();
    pairedCount = space.getBitCount() <= MAX_PAIRED_CLASS_COUNT ? space.getBitCount() : 0;
    shuffledRows = new int[sample.getRowCount()];
    SplittableRandom random = new SplittableRandom(0);
    for (int row = 0; row < shuffledRows.length; row++) {
      int index = random.nextInt(row + 1);
      shuffledRows[row] = shuffledRows[index];
      shuffledRows[index] = row;
    }
    long[][] sets = sample.compareAdjacentRows(columnIndexes, new int[0]).agreeSets();
    for (int i = 0;
        i < sets[0].length;
        i += Math.ceilDiv(sets[0].length, MAX_ADJACENT_PAIR_COUNT)) {
      adjacentSets.add(ColumnSet.read(sets, i));
    }
  }

  /** Returns the statistics by bit, given the distinct count of each bit. */
  static List<ClassStatistics> measureClasses(
      JobContext job, SearchSpace space, RowSample sample, List<LhsStatistics> counts) {
    ClassMeasurer measurer = new ClassMeasurer(job, space, sample);
    Agreement[] agreements = new Agreement[space.getBitCount() - 1];
    job.compute.runAll(
        agreements.length,
        i -> agreements[i] = measurer.measureAgreement(i + 1, counts.get(i + 1)));
    // By the other class, so that each column of a sample on disk is read once.
    job.compute.runAll(
        Math.min(agreements.length, measurer.pairedCount),
        i -> measurer.measureViolationRates(agreements, i + 1));
    List<ClassStatistics> statistics = new ArrayList<>();
    Arrays.stream(agreements).map(Agreement::statistics).forEach(statistics::add);
    statistics.add(
        ItemBlock.KEY_BIT, new ClassStatistics(job.rowCount, true, 0, 0, new float[0], List.of()));
    return List.copyOf(statistics);
  }

  private Agreement measureAgreement(int bit, LhsStatistics count) {
    Frequencies frequencies = sample.countValues(columnIndexes[bit - 1]);
    double sampleRowCount = sample.getRowCount();
    double agreeRate =
        boundCount(frequencies.pairCount())
            / Math.max(1, sampleRowCount * (sampleRowCount - 1) / 2);
    if (count.exact()) {
      // Equally frequent values give the fewest pairs.
      agreeRate =
          Math.max(
              agreeRate, ((double) job.rowCount / count.distinctCount() - 1) / (job.rowCount - 1));
    }
    // A sample of a large table misses the pairs of a short run of rows, such as an order's lines.
    List<ColumnSet> agreeingSets = adjacentSets.stream().filter(set -> set.contains(bit)).toList();
    agreeRate = Math.max(agreeRate, estimateAdjacentRate(agreeingSets.size()));

    RowPairs pairs =
        drawPairs(frequencies, COMPARISON_COUNT / Math.max(1, pairedCount * pairedCount));
    return new Agreement(
        new ClassStatistics(
            count.distinctCount(),
            count.exact(),
            (float) agreeRate,
            pairs.rows.length,
            new float[pairedCount],
            List.of()),
        agreeRate,
        pairedCount == 0 ? RowPairs.EMPTY : pairs,
        agreeingSets);
  }

  /** Sets the violation rate of each of {@code agreements} for the class {@code other}. */
  private void measureViolationRates(Agreement[] agreements, int other) {
    long[] codes = sample.readColumn(columnIndexes[other - 1]);
    for (Agreement agreement : agreements) {
      int adjacentCount = 0;
      for (ColumnSet set : agreement.adjacentSets) {
        adjacentCount += set.contains(other) ? 0 : 1;
      }
      agreement.statistics.violationRates()[other] =
          (float)
              Math.max(
                  agreement.agreeRate * measureDifferenceShare(agreement.pairs, codes),
                  estimateAdjacentRate(adjacentCount));
    }
  }

  /** Returns the share of all pairs that {@code count} of {@link #adjacentSets} stand for. */
  private double estimateAdjacentRate(int count) {
    return boundCount(count) * (2.0 / Math.max(1, adjacentSets.size()) / job.rowCount);
  }

  /**
   * Pairs each row with one partner, which stands for all equal rows that precede it in {@link
   * #shuffledRows}. Returns an even selection of at most {@code limit} pairs.
   */
  private RowPairs drawPairs(Frequencies frequencies, int limit) {
    int[] groups = new int[shuffledRows.length];
    for (int row = 0; row < groups.length; row++) {
      int previousRow = frequencies.previousRows()[row];
      groups[row] = previousRow < 0 ? row : groups[previousRow];
    }
    int repeatedRowCount = groups.length - frequencies.distinctCount();
    int stride = Math.max(1, Math.ceilDiv(repeatedRowCount, limit));
    int[] lastRows = new int[groups.length];
    int[] rowCounts = new int[groups.length];
    int repeatCount = 0;
    int pairCount = Math.ceilDiv(repeatedRowCount, stride);
    RowPairs pairs = new RowPairs(new int[pairCount], new int[pairCount], new int[pairCount]);
    int pairIndex = 0;
    for (int row : shuffledRows) {
      int group = groups[row];
      if (rowCounts[group] > 0 && repeatCount++ % stride == 0) {
        pairs.rows[pairIndex] = row;
        pairs.partnerRows[pairIndex] = lastRows[group];
        pairs.weights[pairIndex++] = rowCounts[group];
      }
      lastRows[group] = row;
      rowCounts[group]++;
    }
    return pairs;
  }

  private double measureDifferenceShare(RowPairs pairs, long[] codes) {
    long unequalCode = job.options.nullsDistinct() ? CodeSource.NULL_CODE : -1;
    long pairCount = 0;
    long differingPairCount = 0;
    int differingRowCount = 0;
    for (int i = 0; i < pairs.rows.length; i++) {
      long code = codes[pairs.rows[i]];
      pairCount += pairs.weights[i];
      if (code != codes[pairs.partnerRows[i]] || code == unequalCode) {
        differingPairCount += pairs.weights[i];
        differingRowCount++;
      }
    }
    return differingRowCount == 0
        ? 0
        : boundCount(differingRowCount) / differingRowCount * differingPairCount / pairCount;
  }

  /** Takes two standard deviations off a small count, unless the sample is the whole table. */
  private double boundCount(long count) {
    return count >= MIN_TRUSTED_COUNT || sample.getRowCount() == job.rowCount
        ? count
        : Math.max(0, count - 2 * Math.sqrt((double) count));
  }
}
