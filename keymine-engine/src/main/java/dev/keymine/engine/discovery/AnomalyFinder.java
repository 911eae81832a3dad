package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnWeights;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Finds approximate dependencies in the sample, whose violations are {@link Anomaly anomalies}. */
final class AnomalyFinder {
  /** The most comparisons of sampled values, over all pairs of columns. */
  private static final int COMPARISON_COUNT = 1 << 22;

  /**
   * The least surprisal of an anomaly, in bits. A smaller one saves fewer pairs than its input to
   * the pair scan costs.
   */
  private static final double MIN_BITS = 1.5;

  private AnomalyFinder() {}

  /**
   * Returns the anomalies, heaviest first. The pair scan can prove only short codes to be
   * different.
   */
  static List<Anomaly> findAnomalies(ClusterSession session, SearchSpace space, RowSample sample) {
    ColumnSet columns = space.getRepeatingColumns();
    int[] bits = columns.toArray();
    int[] columnIndexes = space.getRepresentatives(columns, session.table.getEncoding());
    int[] codeBits = session.table.getCodeBits(columnIndexes);
    int rowCount =
        Math.min(sample.getRowCount(), COMPARISON_COUNT / Math.max(1, bits.length * bits.length));
    Queue<Anomaly> found = new ConcurrentLinkedQueue<>();
    session.compute.runAll(
        bits.length,
        i -> {
          Frequencies frequencies = sample.countValues(columnIndexes[i]);
          for (int j = 0; j < bits.length; j++) {
            if (codeBits[j] <= ValidateRows.MAX_ANOMALY_CODE_BITS
                && !space.weights().closures().get(bits[i]).contains(bits[j])) {
              double differenceRate = 1 - Math.pow(2, -space.selectivityBits()[bits[j]]);
              double surprisalBits =
                  Math.log(
                          differenceRate
                              / measureDifferenceRate(
                                  sample.readColumn(columnIndexes[j]), frequencies, rowCount))
                      / Math.log(2);
              if (surprisalBits >= MIN_BITS) {
                found.add(new Anomaly(bits[i], bits[j], ColumnWeights.toWeight(surprisalBits)));
              }
            }
          }
        });
    List<Anomaly> anomalies = new ArrayList<>(found);
    anomalies.sort((a, b) ->
        a.weight() == b.weight() ? a.equalColumn() - b.equalColumn() : b.weight() - a.weight());
    return anomalies;
  }

  /**
   * Estimates, from the last {@code rowCount} rows, how often pairs of equal values differ in
   * {@code codes}.
   */
  private static double measureDifferenceRate(long[] codes, Frequencies equalValues, int rowCount) {
    int[] partnerRows = equalValues.previousRows();
    int comparedCount = 0;
    long pairCount = 0;
    long differenceCount = 0;
    for (int row = partnerRows.length - rowCount; row < partnerRows.length; row++) {
      if (partnerRows[row] >= 0) {
        // One partner stands for all earlier rows with the value.
        comparedCount++;
        pairCount += equalValues.occurrences()[row];
        differenceCount +=
            codes[row] == codes[partnerRows[row]] ? 0 : equalValues.occurrences()[row];
      }
    }
    return (double) differenceCount / Math.max(1, pairCount) + 1.0 / (comparedCount + 1);
  }
}
