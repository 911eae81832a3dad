package dev.keymine.engine.cover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegionSelectorTest {
  private static final long COLUMNS = (1L << 40) - 2;
  private static final long PIVOT = 1L << 30;

  /** Every set has this column, except {@link #RARE_SET}. */
  private static final long CONSTANT = 1L << 1;

  private static final long RARE_SET = PIVOT | 1L << 35;

  private final Compute compute = new SequentialCompute();
  private final long[] sets =
      LongStream.concat(
              new SplittableRandom(1).longs(400_000).map(set -> (set & COLUMNS) | CONSTANT),
              LongStream.of(RARE_SET))
          .toArray();

  @Test
  void selectsOwnSetsAndTheLargestInheritedOnesOfEachRhs() {
    PairRegion region =
        new PairRegion(
            toSet(PIVOT),
            toSet(PIVOT - 2),
            toSet(0),
            toSet((COLUMNS | 1) & ~PIVOT),
            PairRegion.UNLIMITED);

    RegionSelector selector = new RegionSelector(region, compute);
    PackedSets packed = PackedSets.packSets(new long[][] {sets}, compute);
    ColumnSet columns = region.path().union(region.allowed());

    long[] own = selector.selectOwn(packed, columns, sets.length).unpackSets(compute)[0];
    long[] selected = selector.selectInherited(packed, columns, 4000).unpackSets(compute)[0];

    assertThat(own).containsExactlyInAnyOrder(filterSets(set -> set < 2 * PIVOT));
    assertThat(selected).contains(RARE_SET).hasSizeBetween(1000, 4400);
    assertThat(selected)
        .contains(filterSets(set -> set >= 2 * PIVOT && Long.bitCount(set % PIVOT) >= 24));
    assertThat(LongStream.of(selected)).allMatch(set -> (set & PIVOT) != 0);
  }

  private long[] filterSets(LongPredicate predicate) {
    return LongStream.of(sets).filter(set -> (set & PIVOT) != 0).filter(predicate).toArray();
  }

  private static ColumnSet toSet(long word) {
    return new ColumnSet(new long[] {word});
  }
}
