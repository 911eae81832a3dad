package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ComputePool;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaximalSetFilterTest {
  @AutoClose private final ComputePool pool = new ComputePool(4);

  @ParameterizedTest
  @CsvSource({"300, 5, 20", "100, 10, 400", "6, 18, 6000"})
  void keepsExactlyTheSetsThatAreMaximalForSomeRhs(int seedCount, int columnCount, int setCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets sets = new RandomSets(seed, columnCount);
      List<ColumnSet> input = sets.drawDistinctSets(setCount, sets.random.nextDouble(0.2, 0.7));
      ColumnSet rhs = sets.drawRhs();

      long[][] kept =
          MaximalSetFilter.retainMaximal(
              sets.toArrays(input), rhs, pool.getShare("test", 1, false));

      assertThat(IntStream.range(0, kept[0].length).mapToObj(i -> ColumnSet.read(kept, i)).toList())
          .as("seed %d", seed)
          .isEqualTo(input.stream().filter(set -> isMaximal(set, input, rhs)).toList());
    }
  }

  private static boolean isMaximal(ColumnSet set, List<ColumnSet> all, ColumnSet rhs) {
    List<ColumnSet> supersets =
        all.stream().filter(other -> other.containsAll(set) && !other.equals(set)).toList();
    return IntStream.of(rhs.minus(set).toArray())
        .anyMatch(bit -> supersets.stream().allMatch(superset -> superset.contains(bit)));
  }
}
