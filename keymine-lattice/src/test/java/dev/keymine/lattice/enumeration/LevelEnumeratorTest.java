package dev.keymine.lattice.enumeration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.RandomSets;
import dev.keymine.lattice.Region;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelEnumeratorTest {
  @AutoClose private final ComputePool pool = new ComputePool(4);
  private final Compute compute = pool.getShare("test", 1, false);

  @ParameterizedTest
  @CsvSource({"500, 4, 8", "300, 9, 200", "12, 14, 1500", "2, 17, 300"})
  void matchesTheDefinitionOfACandidateUpToItsLimit(
      int seedCount, int columnCount, int maxSetCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets sets = new RandomSets(seed, columnCount);
      List<ColumnSet> agreeSets =
          sets.drawDistinctSets(sets.random.nextInt(maxSetCount), sets.random.nextDouble(0.2, 0.5));
      NegativeCover cover = new NegativeCover(sets.drawRhs());
      cover.addAll(sets.toArrays(agreeSets), compute);
      ColumnSet columns = sets.drawSet(0.9);
      int maxSize = 1 + sets.random.nextInt(columnCount + 1);
      Map<ColumnSet, ColumnSet> expected =
          CandidateEnumeratorTest.findByDefinition(
              agreeSets, cover.getRhs(), new Region(sets.empty, columns, maxSize));
      expected.remove(sets.empty);

      Candidates actual =
          LevelEnumerator.enumerateCandidates(cover, columns, maxSize, expected.size(), compute);

      assertThat(actual.overflowed()).isFalse();
      assertThat(CandidateEnumeratorTest.toMap(actual.items()))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(
              LevelEnumerator.enumerateCandidates(
                      cover, columns, maxSize, expected.size() - 1, compute)
                  .overflowed())
          .isTrue();
    }
  }
}
