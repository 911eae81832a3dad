package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.SetList;
import dev.keymine.testsupport.CountingMemory;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Searches one group whose pairs fill several blocks of {@link GroupSearch}. The maximal agree sets
 * have a single pair, so a block that is left out changes them.
 */
@ParameterizedClass
@EnumSource(KernelImplementation.class)
class LargeGroupTest {
  private static final int ROUTE_COLUMN = 1;
  private static final int RHS_COLUMN = 2;
  private static final int EXCLUDED_COLUMN = 3;

  @AutoClose private final ComputePool pool = new ComputePool(1);
  private final Compute compute = pool.getShare("test", 1, false);
  private final KernelSelector kernels;

  LargeGroupTest(KernelImplementation implementation) {
    kernels = new KernelSelector(implementation.createKernel());
  }

  /** Three rows differ from the others on the RHS, so all their pairs are listed. */
  @Test
  void listsEveryBlockOfPairs() {
    RandomStream stream = createStream(30, 3000, 2);
    for (int i = 0; i < stream.rows.size(); i++) {
      stream.rows.get(i)[RHS_COLUMN] = i % 1000 == 1 ? 0 : 1;
    }
    assertFindsMaximalSets(stream, List.of());
  }

  /**
   * Thousands of pairs of equal rows pass the screen, and are dropped later for their excluded
   * column. Among them, one pair for each column differs in that column alone.
   */
  @Test
  void listsEveryBlockOfScreenedPairs() {
    for (int offset = 0; offset < 200; offset += 20) {
      RandomStream stream = createStream(14, 400, 4);
      List<long[]> rows = stream.rows;
      for (int i = 1; i < 100; i++) {
        rows.set(i, rows.getFirst().clone());
        rows.get(i)[RHS_COLUMN] = i % 2;
      }
      long[][] knownSets = findMaximalSets(stream);
      for (int column = EXCLUDED_COLUMN + 1; column <= stream.columnCount; column++) {
        long[] original = rows.get(200 + 5 * column);
        long[] copy = original.clone();
        for (int changed : new int[] {RHS_COLUMN, EXCLUDED_COLUMN, column}) {
          copy[changed] ^= 1;
        }
        Collections.swap(rows, 200 + 5 * column, offset + 3 * column);
        rows.add(offset + 3 * column + 1, copy);
      }
      assertFindsMaximalSets(
          stream,
          IntStream.range(0, knownSets[0].length)
              .mapToObj(i -> ColumnSet.read(knownSets, i))
              .toList());
    }
  }

  /** The screen ends after its first tile, which has few of the maximal agree sets. */
  @Test
  void splitsAGroupWhosePairsOverrunTheirScreen() {
    assertFindsMaximalSets(
        createStream(14, 2000, 4),
        List.of(),
        new RoundLimits(8192, 7, 1, /* forcesScreens= */ true, /* screenOverrunFactor= */ 0));
  }

  @Test
  void refusesAChunkThatOverflowsItsPositions() {
    assertThatThrownBy(() -> new RoundLimits(32_768, 7, 1, /* forcesScreens= */ false))
        .hasMessageContaining("chunkRowCount=32768");
  }

  /** Returns rows of one route value, in which all columns have two bits or more. */
  private static RandomStream createStream(int columnCount, int rowCount, int valueCount) {
    RandomStream stream =
        LongStream.iterate(0, seed -> seed + 1)
            .mapToObj(seed -> new RandomStream(seed, columnCount, 3, 56))
            .filter(each ->
                !each.nullsDistinct
                    && IntStream.range(0, columnCount)
                        .allMatch(field -> each.layout.getCodeBits(field) >= 2))
            .findFirst()
            .orElseThrow();
    stream.rows.clear();
    for (int i = 0; i < rowCount; i++) {
      long[] row = stream.random.longs(columnCount + 1, 0, valueCount).toArray();
      row[ROUTE_COLUMN] = 1;
      row[RHS_COLUMN] &= 1;
      stream.rows.add(row);
    }
    return stream;
  }

  private void assertFindsMaximalSets(RandomStream stream, List<ColumnSet> knownSets) {
    assertFindsMaximalSets(
        stream, knownSets, new RoundLimits(8192, 7, 1, /* forcesScreens= */ false));
  }

  private void assertFindsMaximalSets(
      RandomStream stream, List<ColumnSet> knownSets, RoundLimits limits) {
    ColumnSet route = stream.empty.with(ROUTE_COLUMN);
    ColumnSet rhs = stream.empty.with(RHS_COLUMN);
    ColumnSet excluded = stream.empty.with(EXCLUDED_COLUMN);
    PairRegion region =
        new PairRegion(
            route.with(stream.columnCount + 1),
            stream.sentColumns.minus(route).minus(rhs).minus(excluded),
            excluded,
            rhs,
            PairRegion.UNLIMITED);

    RoundResult result =
        RegionRound.searchPartitions(
            kernels,
            stream.createTask(region, route, knownSets, Integer.MAX_VALUE, limits),
            new long[][] {stream.packRecords(stream.rows)},
            new boolean[1],
            new CountingMemory(1L << 32),
            compute,
            () -> false);

    assertThat(result.isFinished()).isTrue();
    SetList cover = new SetList(result.agreeSets().unpackSets(compute));
    knownSets.forEach(set -> cover.add(set.words()));
    long[][] expected = findMaximalSets(stream);
    List<ColumnSet> found =
        IntStream.range(0, cover.size())
            .mapToObj(i -> ColumnSet.read(cover.getWords(), i))
            .toList();
    for (int i = 0; i < expected[0].length; i++) {
      assertThat(SearchKernelTest.findUnrefuted(found, ColumnSet.read(expected, i), rhs).isEmpty())
          .as("whether the cover refutes %s", ColumnSet.read(expected, i))
          .isTrue();
    }
  }

  /** Compares all pairs that differ on the RHS and on the excluded column. */
  private long[][] findMaximalSets(RandomStream stream) {
    SetList sets = new SetList(stream.empty.words().length);
    for (long[] first : stream.rows) {
      for (long[] second : first[RHS_COLUMN] == 0 ? stream.rows : List.<long[]>of()) {
        if (second[RHS_COLUMN] != 0 && first[EXCLUDED_COLUMN] != second[EXCLUDED_COLUMN]) {
          sets.add(stream.computeAgreeSet(first, second).words());
        }
      }
    }
    return MaximalSetFilter.retainMaximal(sets.toArrays(), stream.empty.with(RHS_COLUMN), compute);
  }
}
