package dev.keymine.engine.search.near;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NearRuleCostsTest {
  /** The cases are the measured rules of journal/near-rules.md whose outcome is clear. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "few conflicting rows, 1000000, 36, 31, 14, 0.13, true",
    "all rows conflict, 1000000, 32, 19, 9, 1, false",
    "one of many rules of a small table, 100000, 27, 280, 13, 0, false",
  })
  void estimatesAGainOnlyWhereOneWasMeasured(
      String description,
      long rowCount,
      int pivotCount,
      double totalLiftBits,
      double liftBits,
      double conflictingShare,
      boolean expected) {
    NearRuleCosts costs = new NearRuleCosts(rowCount, pivotCount, totalLiftBits);

    assertThat(costs.estimateGain(liftBits) > costs.estimateCost(conflictingShare * rowCount))
        .as(description)
        .isEqualTo(expected);
  }
}
