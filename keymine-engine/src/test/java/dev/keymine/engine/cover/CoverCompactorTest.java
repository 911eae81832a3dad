package dev.keymine.engine.cover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.NegativeCover.Run;
import dev.keymine.lattice.PackedSets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CoverCompactorTest {
  private static final int HIGHEST_BIT = 20;
  private static final int SET_COUNT = 1000;

  private final PackedSets sets =
      PackedSets.packSets(
          new long[][] {LongStream.range(0, SET_COUNT).map(i -> 1L << HIGHEST_BIT | i).toArray()},
          new SequentialCompute());

  @Test
  void countsLaterRunsAsNewAlthoughEachIsCompacted() {
    assertThat(CoverCompactor.hasGrown(createRuns(1), Map.of())).isFalse();
    assertThat(CoverCompactor.hasGrown(createRuns(2), Map.of())).isTrue();
  }

  @Test
  void countsAllRangesOfTheLastCompactionAsOld() {
    Map<Integer, Double> keptBytes = Map.of(HIGHEST_BIT, 3.0 * sets.countBytes());

    assertThat(CoverCompactor.hasGrown(createRuns(4), keptBytes)).isFalse();
    assertThat(CoverCompactor.hasGrown(createRuns(5), keptBytes)).isTrue();
  }

  private List<Run> createRuns(int runCount) {
    return Collections.nCopies(runCount, new Run(0, sets, /* compacted= */ true, SET_COUNT));
  }
}
