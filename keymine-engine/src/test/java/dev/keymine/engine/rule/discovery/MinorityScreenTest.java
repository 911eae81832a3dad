package dev.keymine.engine.rule.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MinorityScreenTest {
  private static final int ROW_COUNT = 2000;

  @Test
  void keepsEachRuleThatTheFullTestAcceptsAndRefutesMostOthers() {
    RowGroups rows = RowGroups.of(IntStream.range(0, ROW_COUNT).toArray());
    int acceptedCount = 0;
    int rejectedCount = 0;
    int refutedCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int valueCount = random.nextInt(20, 400);
      int[] lhsIds = random.ints(ROW_COUNT, 0, valueCount).toArray();
      int rareValueCount = random.nextInt(1, valueCount / 10);
      double errorRate = Math.pow(random.nextDouble(), 4) / 20;
      int[] rhsIds =
          IntStream.of(lhsIds)
              .map(id -> (id <= rareValueCount) == (random.nextDouble() < errorRate) ? 1 : 2)
              .toArray();
      int[] minorityRows = MinorityScreen.findMinorityRows(rows, rhsIds);
      if (minorityRows == null) {
        continue;
      }

      boolean mayBeReal = new MinorityScreen(rows, lhsIds).mayBeReal(minorityRows);

      DependencyTrials trials =
          new DependencyTrials(
              rows, lhsIds, rows.refineGroups(lhsIds), rhsIds, /* nullsDistinct= */ false);
      if (trials.measureEvidence(null).rejectsChance(1)) {
        assertThat(mayBeReal).as("seed %d", seed).isTrue();
        acceptedCount++;
      } else {
        rejectedCount++;
        refutedCount += mayBeReal ? 0 : 1;
      }
    }
    assertThat(acceptedCount).isGreaterThan(100);
    assertThat(refutedCount).isGreaterThan(rejectedCount / 2);
  }
}
