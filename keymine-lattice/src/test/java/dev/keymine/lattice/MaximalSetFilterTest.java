package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ComputePool;
import dev.keymine.common.SequentialCompute;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaximalSetFilterTest {
  @AutoClose private final ComputePool pool = new ComputePool(4);

  @Test
  void keepsWhatIsMaximalWithinSomeColumns() {
    for (int seed = 0; seed < 200; seed++) {
      RandomSets random = new RandomSets(seed, 12);
      List<ColumnSet> sets = random.drawDistinctSets(200, 0.4);
      ColumnSet columns = random.drawSet(seed % 5 / 4.0);
      ColumnSet rhs = random.drawRhs();
      List<ColumnSet> expected = new ArrayList<>();
      for (ColumnSet set : sets) {
        ColumnSet lhs = set.intersect(columns);
        ColumnSet refutedAlone =
            sets.stream()
                .filter(other -> other.containsAll(lhs) && !other.intersect(columns).equals(lhs))
                .reduce(rhs.minus(set), ColumnSet::intersect);
        if (!refutedAlone.isEmpty()) {
          expected.add(set);
        }
      }

      long[][] kept =
          MaximalSetFilter.retainMaximalWithin(
              random.toArrays(sets), columns, rhs, new SequentialCompute());

      assertThat(IntStream.range(0, kept[0].length).mapToObj(i -> ColumnSet.read(kept, i)))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"300, 5, 20", "100, 10, 400", "6, 18, 6000"})
  void keepsExactlyTheSetsThatAreMaximalForSomeRhs(int seedCount, int columnCount, int setCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets sets = new RandomSets(seed, columnCount);
      List<ColumnSet> input = sets.drawDistinctSets(setCount, sets.random.nextDouble(0.2, 0.7));
      ColumnSet rhs = sets.drawRhs();

      long[][] kept =
          MaximalSetFilter.retainMaximal(
              sets.toArrays(Stream.concat(input.stream(), input.stream()).toList()),
              rhs,
              pool.getShare("test", 1, false));

      assertThat(IntStream.range(0, kept[0].length).mapToObj(i -> ColumnSet.read(kept, i)).toList())
          .as("seed %d", seed)
          .isEqualTo(
              input.stream()
                  .filter(set -> isMaximal(set, input, rhs))
                  .sorted(RandomSets.NUMERIC_ORDER)
                  .toList());
    }
  }

  @Test
  void removesAddedIntersectionsFromManySets() {
    RandomSets sets = new RandomSets(1, 60);
    // Sets of one size are all maximal, and an intersection of two refutes nothing more.
    List<ColumnSet> maximal =
        sets.drawDistinctSets(1_000_000, 0.2).stream().filter(set -> set.size() == 12).toList();
    List<ColumnSet> input = new ArrayList<>(maximal);
    for (int i = 1; i < maximal.size(); i++) {
      input.add(maximal.get(i).intersect(maximal.get(i - 1)));
    }
    List<ColumnSet> smaller =
        sets.drawDistinctSets(500, 0.2).stream().filter(set -> set.size() == 11).toList();
    input.addAll(smaller);
    ColumnSet rhs = sets.drawSet(1).with(ItemBlock.KEY_BIT);
    List<ColumnSet> expected = new ArrayList<>(maximal);
    smaller.stream().filter(set -> isMaximal(set, maximal, rhs)).forEach(expected::add);
    expected.sort(RandomSets.NUMERIC_ORDER);

    assertThat(
            MaximalSetFilter.retainMaximal(
                sets.toArrays(input), rhs, pool.getShare("test", 1, false)))
        .isDeepEqualTo(sets.toArrays(expected));
  }

  private static boolean isMaximal(ColumnSet set, List<ColumnSet> all, ColumnSet rhs) {
    List<ColumnSet> supersets =
        all.stream().filter(other -> other.containsAll(set) && !other.equals(set)).toList();
    return IntStream.of(rhs.minus(set).toArray())
        .anyMatch(bit -> supersets.stream().allMatch(superset -> superset.contains(bit)));
  }
}
