package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SupersetJoinTest {
  private final Compute compute = new SequentialCompute();

  /** The targets fill several extensions of a selection, and the queries several slices. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void retainsWhatASupersetLacks(int seed) {
    RandomSets sets = new RandomSets(seed, 24);
    long[][] targets = sortSets(sets, sets.drawDistinctSets(20_000, 0.4));
    long[][] queries = sortSets(sets, sets.drawDistinctSets(3000, 0.3));
    ItemBlock items = new ItemBlock(queries, new long[queries.length][queries[0].length]);
    long[][] expected = new long[queries.length][items.size()];
    for (int i = 0; i < items.size(); i++) {
      long[] lhs = ColumnSet.read(queries, i).words();
      long[] rhs = sets.drawSet(0.2).minus(new ColumnSet(lhs)).words();
      long[] unrefuted = rhs.clone();
      for (int target = 0; target < targets[0].length; target++) {
        if (SetList.countMissing(targets, target, lhs) == 0) {
          var _ = SetList.retainMembers(targets, target, unrefuted);
        }
      }
      for (int w = 0; w < rhs.length; w++) {
        items.rhs()[w][i] = rhs[w];
        expected[w][i] = rhs[w] & ~unrefuted[w];
      }
    }

    SupersetJoin.retainRefuted(items, new SetMatrix(targets, compute).getAllSets(), compute);

    assertThat(items.rhs()).isDeepEqualTo(expected);
  }

  private long[][] sortSets(RandomSets sets, List<ColumnSet> members) {
    return SetSorter.sortByHighBits(new SetList(sets.toArrays(members)), compute);
  }
}
