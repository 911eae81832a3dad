package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import java.util.List;
import org.junit.jupiter.api.Test;

class CandidateSamplerTest {
  @Test
  void drawsAMinimalUnrefutedLhsWheneverOneExists() {
    for (int seed = 0; seed < 500; seed++) {
      RandomSets sets = new RandomSets(seed, 12);
      List<ColumnSet> agreeSets = sets.drawDistinctSets(sets.random.nextInt(200), 0.5);
      NegativeCover cover = new NegativeCover(sets.drawSet(1).with(ItemBlock.KEY_BIT));
      cover.addAll(sets.toArrays(agreeSets), new SequentialCompute());
      int rhsBit = seed % 2 == 0 ? ItemBlock.KEY_BIT : sets.columns[0];
      ColumnSet allowed = sets.drawSet(0.8).without(rhsBit);

      ColumnSet lhs = CandidateSampler.drawLhs(cover, allowed, rhsBit, sets.random);

      assertThat(lhs == null).as("seed %d", seed).isEqualTo(isRefuted(allowed, rhsBit, agreeSets));
      if (lhs != null) {
        assertThat(allowed.containsAll(lhs)).as("seed %d", seed).isTrue();
        assertThat(isRefuted(lhs, rhsBit, agreeSets)).as("seed %d", seed).isFalse();
        for (int bit : lhs.toArray()) {
          assertThat(isRefuted(lhs.without(bit), rhsBit, agreeSets)).as("seed %d", seed).isTrue();
        }
      }
    }
  }

  private static boolean isRefuted(ColumnSet lhs, int rhsBit, List<ColumnSet> agreeSets) {
    return agreeSets.stream().anyMatch(set -> set.containsAll(lhs) && !set.contains(rhsBit));
  }
}
