package dev.keymine.engine.search.state;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the sample says about left-hand sides. It has uniform rows, and pairs of adjacent rows,
 * which agree far more often where files keep the lines of an order together. Thread-safe.
 */
public final class SampleEvidence {
  /** This many pairs reveal a violation rate of 1%. */
  private static final int MAX_COMPARED_PAIR_COUNT = 512;

  /** A wide table compares fewer pairs, but at least {@link #MIN_COMPARED_PAIR_COUNT}. */
  private static final int MAX_COMPARED_CODE_COUNT = 1 << 15;

  private static final int MIN_COMPARED_PAIR_COUNT = 64;

  private final JobContext job;
  private final EncodedTable table;
  private final SearchSpace space;
  private final RowSample sample;
  private final List<ColumnSet> adjacentAgreeSets = new ArrayList<>();
  private final Map<ColumnSet, Summary> summaries = new ConcurrentHashMap<>();

  /**
   * The sampled pairs that agree on one LHS.
   *
   * @param distinctCount an estimate for the table
   * @param repeatedRowCount the uniform rows that agree with an earlier one, and the adjacent pairs
   *     that agree
   * @param unrefuted the columns on which the pairs also agree, and the key bit if there is no pair
   */
  public record Summary(double distinctCount, int repeatedRowCount, ColumnSet unrefuted) {}

  public SampleEvidence(JobContext job, EncodedTable table, SearchSpace space, RowSample sample) {
    this.job = job;
    this.table = table;
    this.space = space;
    this.sample = sample;
    long[][] sets = sample.compareAdjacentRows(space.listFirstMembers(), new int[0]).agreeSets();
    for (int i = 0; i < sets[0].length; i++) {
      adjacentAgreeSets.add(ColumnSet.read(sets, i));
    }
  }

  public Summary summarizeLhs(ColumnSet lhs) {
    Summary summary = summaries.get(lhs);
    if (summary == null) {
      summary = computeSummary(lhs);
      summaries.put(lhs, summary);
    }
    return summary;
  }

  /** Computes the summaries of {@code lhsList} in parallel. */
  public void prepareSummaries(List<ColumnSet> lhsList) {
    job.compute.runAll(lhsList.size(), i -> summarizeLhs(lhsList.get(i)));
  }

  /** Returns the most selectivity that the sample can measure, in bits. */
  public double getMeasurableBits() {
    return 2 * Math.log(sample.getRowCount() + 1.0) / Math.log(2) - 1;
  }

  /** Returns -log2 of the chance that two adjacent rows agree on {@code bit}. */
  public double measureAdjacentBits(int bit) {
    int agreeingCount = 0;
    for (ColumnSet agreeSet : adjacentAgreeSets) {
      agreeingCount += agreeSet.contains(bit) ? 1 : 0;
    }
    // Pairs that are too few to agree show no more than the uniform rows do.
    return agreeingCount == 0
        ? space.selectivityBits()[bit]
        : Math.log((double) adjacentAgreeSets.size() / agreeingCount) / Math.log(2);
  }

  private Summary computeSummary(ColumnSet lhs) {
    Frequencies frequencies =
        sample.countValues(space.getRepresentatives(lhs, table.getEncoding()));
    int uniformRepeatCount = sample.getRowCount() - frequencies.distinctCount();
    int maxPairCount =
        Math.clamp(
            MAX_COMPARED_CODE_COUNT / space.getBitCount(),
            MIN_COMPARED_PAIR_COUNT,
            MAX_COMPARED_PAIR_COUNT);
    int[] firstRows = new int[Math.min(uniformRepeatCount, maxPairCount)];
    int[] secondRows = new int[firstRows.length];
    int pairCount = 0;
    for (int row = sample.getRowCount() - 1; pairCount < firstRows.length; row--) {
      firstRows[pairCount] = row;
      secondRows[pairCount] = frequencies.previousRows()[row];
      pairCount += secondRows[pairCount] < 0 ? 0 : 1;
    }
    long[] unrefuted = space.getUniverse().words();
    long[][] sets =
        sample
            .compareRows(space.listFirstMembers(), new int[0], firstRows, secondRows, pairCount)
            .agreeSets();
    for (int w = 0; w < unrefuted.length; w++) {
      for (long word : sets[w]) {
        unrefuted[w] &= word;
      }
    }
    int repeatedRowCount = uniformRepeatCount;
    for (ColumnSet agreeSet : adjacentAgreeSets) {
      if (agreeSet.containsAll(lhs)) {
        repeatedRowCount++;
        for (int w = 0; w < unrefuted.length; w++) {
          unrefuted[w] &= agreeSet.words()[w];
        }
      }
    }
    return new Summary(
        frequencies.estimateDistinctCount(job.rowCount),
        repeatedRowCount,
        new ColumnSet(unrefuted));
  }
}
