package dev.keymine.lattice.enumeration;

import static dev.keymine.lattice.enumeration.CandidateEnumeratorTest.findByDefinition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.RandomSets;
import dev.keymine.lattice.Region;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ItemCountEstimatorTest {
  private final Compute compute = new SequentialCompute();

  /** With 5 columns, the sample has every node, so one estimate is exact. */
  @ParameterizedTest
  @CsvSource({"500, 5, 12, 1, 1e-9", "8, 14, 400, 100, 0.05"})
  void hasTheNumberOfLeftHandSidesAsItsMean(
      int seedCount, int columnCount, int maxSetCount, int estimateCount, double tolerance) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets sets = new RandomSets(seed, columnCount);
      List<ColumnSet> agreeSets =
          sets.drawDistinctSets(sets.random.nextInt(maxSetCount), sets.random.nextDouble(0.2, 0.6));
      NegativeCover cover = new NegativeCover(sets.drawRhs(), seed % 2 == 0 ? 2 : maxSetCount);
      cover.addAll(sets.toArrays(agreeSets), compute);
      Region region = new Region(sets.empty, sets.drawSet(1), sets.random.nextInt(2 * columnCount));
      ItemCountEstimator estimator = new ItemCountEstimator(cover, region);

      double mean =
          DoubleStream.generate(() -> estimator.estimateCount(sets.random))
              .limit(estimateCount)
              .average()
              .orElseThrow();

      int expected = findByDefinition(agreeSets, cover.getRhs(), region).size();
      assertThat(mean).as("seed=%d", seed).isCloseTo(expected, within(tolerance * expected));
    }
  }
}
