package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import java.util.Arrays;

/**
 * What the sample says about each table column.
 *
 * @param selectivityBits -log2 of the chance that two rows agree
 * @param dominantCodes see {@link CountRemovals#dominantCodes}
 */
record SampledColumns(double[] selectivityBits, long[] dominantCodes) {
  /** A column is sparse if one code is on this share of the rows. */
  private static final double MIN_DOMINANT_SHARE = 0.875;

  /** A worker's slice of rows has a partner for most rows of an LHS up to this selectivity. */
  private static final double MAX_LOCAL_SELECTIVITY_BITS = 12;

  static SampledColumns measureColumns(
      ClusterSession session, RowSample sample, int[] columnIndexes) {
    double[] selectivityBits = new double[session.snapshot.schema().columns().size()];
    long[] dominantCodes = new long[selectivityBits.length];
    Arrays.fill(dominantCodes, CountRemovals.NO_CODE);
    session.compute.runAll(
        columnIndexes.length,
        i -> {
          int column = columnIndexes[i];
          // It counts no repeats of NULLs that are distinct.
          Frequencies frequencies = sample.countValues(column);
          selectivityBits[column] = frequencies.getSelectivityBits();
          int minOccurrence = Math.max(1, (int) (MIN_DOMINANT_SHARE * sample.getRowCount()));
          for (int row = 0; row < sample.getRowCount(); row++) {
            if (frequencies.occurrences()[row] == minOccurrence) {
              dominantCodes[column] = sample.readColumn(column)[row];
            }
          }
        });
    return new SampledColumns(selectivityBits, dominantCodes);
  }

  /**
   * Returns whether each minority row of a sparse RHS of {@code candidate} is likely to violate it
   * within one slice of a worker's rows. Those are few, so that it may take all slices to refute
   * it.
   */
  boolean hasLocalSparseViolations(Candidate candidate) {
    return Arrays.stream(candidate.lhs()).mapToDouble(column -> selectivityBits[column]).sum()
            <= MAX_LOCAL_SELECTIVITY_BITS
        && Arrays.stream(candidate.rhs())
            .anyMatch(column ->
                column != Candidate.KEY && dominantCodes[column] != CountRemovals.NO_CODE);
  }
}
