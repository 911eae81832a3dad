package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.common.SequentialCompute;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.CountingMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The contract of every {@link SearchKernel}: a search of random regions with it finds what a
 * comparison of all pairs of rows does.
 */
@ParameterizedClass
@EnumSource(KernelImplementation.class)
class SearchKernelTest {
  private static final int PARTITION_COUNT = 3;

  @AutoClose private final ComputePool pool = new ComputePool(4);
  private final Compute compute = pool.getShare("test", 1, false);
  private final KernelSelector kernels;

  SearchKernelTest(KernelImplementation implementation) {
    kernels = new KernelSelector(implementation.createKernel());
  }

  @ParameterizedTest
  @CsvSource({
    "600, 6, 60, 0",
    "150, 14, 800, 0",
    "80, 36, 300, 0",
    "40, 62, 200, 0",
    "30, 140, 120, 0",
    "400, 6, 60, 0.3",
    "100, 12, 800, 0.03",
    "60, 14, 400, 0.2",
    "20, 140, 60, 0.2"
  })
  void refutesAllThatThePairsOfAFinishedPartitionRefute(
      int seedCount, int columnCount, int maxRowCount, double newRowShare) {
    checkRandomRounds(seedCount, columnCount, maxRowCount, newRowShare, /* sparse= */ false);
  }

  /** Large groups have few partners, and most other rows agree with them on the same columns. */
  @ParameterizedTest
  @CsvSource({"150, 8, 1500", "90, 14, 1500", "12, 70, 900"})
  void refutesAllThatThePairsOfSparseRowsRefute(int seedCount, int columnCount, int maxRowCount) {
    checkRandomRounds(seedCount, columnCount, maxRowCount, 0, /* sparse= */ true);
  }

  private void checkRandomRounds(
      int seedCount, int columnCount, int maxRowCount, double newRowShare, boolean sparse) {
    int checkedRoundCount = 0;
    Set<Boolean> checkedNullModes = new HashSet<>();
    for (int seed = 0; seed < seedCount; seed++) {
      RandomStream stream = new RandomStream(seed, columnCount, maxRowCount, 56);
      SplittableRandom random = stream.random;
      ColumnSet route = stream.drawSet(1 + seed % 2);
      PairRegion drawn = drawRegion(stream, route);
      PairRegion region = sparse ? drawn.removeRhs(drawn.rhs().minus(stream.drawSet(6))) : drawn;
      if (sparse) {
        stream.makeSparse(region.rhs());
      }
      List<List<long[]>> partitions = partitionRows(stream, route);
      List<Set<ColumnSet>> agreeSets =
          partitions.stream().map(rows -> compareAllPairs(stream, rows, route)).toList();
      List<ColumnSet> cover = new ArrayList<>(agreeSets.getFirst());
      cover.removeIf(_ -> random.nextInt(8) > 0);
      if (newRowShare > 0) {
        cover.addAll(drawBaseline(stream, route, newRowShare));
      }
      RoundLimits limits =
          new RoundLimits(
              2 << 3 * random.nextInt(5),
              1 << random.nextInt(6),
              1 << random.nextInt(14),
              /* forcesScreens= */ seed % 3 == 0);
      CountingMemory memory = new CountingMemory(1L << random.nextInt(22, 30));

      RoundResult result =
          RegionRound.searchPartitions(
              kernels,
              stream.createTask(
                  region, route, cover, random.nextInt(5) == 0 ? 8 : Integer.MAX_VALUE, limits),
              partitions.stream().map(stream::packRecords).toArray(long[][]::new),
              new boolean[PARTITION_COUNT],
              memory,
              compute,
              () -> false);

      String description = "seed " + seed + ", " + limits + ", " + region;
      assertThat(memory.getReservedBytes()).isZero();
      long[][] reportedSets = result.agreeSets().unpackSets(new SequentialCompute());
      for (int i = 0; i < reportedSets[0].length; i++) {
        ColumnSet reported = ColumnSet.read(reportedSets, i);
        assertThat(agreeSets).as(description).anyMatch(sets -> sets.contains(reported));
        cover.add(reported);
      }
      for (int i = 0; i < PARTITION_COUNT; i++) {
        if (!result.finished()[i]) {
          assertThat(reportedSets[0]).as("progress with " + description).isNotEmpty();
        } else if (!agreeSets.get(i).isEmpty()) {
          List<ColumnSet> pairs =
              agreeSets.get(i).stream()
                  .filter(set -> set.intersect(region.excluded()).isEmpty())
                  .toList();
          assertThat(
                  refutesMore(
                      pairs, cover, region.allowed(), region.rhs(), region.extensionLimit()))
              .as(description)
              .isFalse();
          checkedRoundCount++;
          checkedNullModes.add(stream.nullsDistinct);
        }
      }
    }
    assertThat(checkedRoundCount)
        .as("finished partitions with pairs")
        .isGreaterThan(sparse ? seedCount / 2 : seedCount);
    assertThat(checkedNullModes).as("values of nullsDistinct").hasSize(2);
  }

  /**
   * Rounds on whole and on partial records take turns on one state. The cover has the sets of the
   * other partitions, so few pairs are open, and many of the others agree on an omitted column.
   */
  @ParameterizedTest
  @CsvSource({"400, 6, 60", "120, 14, 600", "40, 36, 300", "20, 140, 120"})
  void listsEachOpenPairOfPartialRecords(int seedCount, int columnCount, int maxRowCount) {
    int openPairCount = 0;
    int foreignPairCount = 0;
    int unfinishedCount = 0;

    for (int seed = 0; seed < seedCount; seed++) {
      RandomStream stream = new RandomStream(seed, columnCount, maxRowCount, 56);
      stream.layout = stream.layout.selectColumns(column -> column > 0);
      SplittableRandom random = stream.random;
      ColumnSet route = stream.drawSet(1);
      ColumnSet excluded = stream.drawSet(Math.min(6, 1 + columnCount / 3)).minus(route);
      PairRegion region = drawRegion(stream, route);
      region =
          new PairRegion(
                  region.path(),
                  region.allowed(),
                  region.excluded(),
                  region.rhs(),
                  PairRegion.UNLIMITED)
              .removeColumns(excluded);
      List<List<long[]>> partitions = partitionRows(stream, route);
      List<ColumnSet> cover = new ArrayList<>(compareAllPairs(stream, stream.rows, route));
      int divisor = 1 << seed % 6;
      cover.removeIf(_ -> random.nextInt(divisor) == 0);
      RoundLimits limits =
          new RoundLimits(
              2 << 3 * random.nextInt(5),
              1 << random.nextInt(6),
              1 << random.nextInt(14),
              /* forcesScreens= */ seed % 3 == 0);
      RoundTask task = stream.createTask(region, route, cover, Integer.MAX_VALUE, limits);
      RegionState state = RegionState.create(kernels, task, compute);

      for (List<long[]> rows : partitions) {
        ColumnSet omitted = region.excluded().minus(stream.drawSet(random.nextInt(3)));
        RoundTask roundTask =
            random.nextInt(4) == 0
                ? task
                : task.selectColumns(
                    stream.layout.selectColumns(column -> !omitted.contains(column)),
                    random.nextInt(5) == 0 && !omitted.isEmpty() ? 8 : Integer.MAX_VALUE);
        RoundResult result =
            RegionRound.searchPartitions(
                state,
                roundTask,
                new long[][] {stream.packRecords(rows, roundTask.layout())},
                new boolean[1],
                new CountingMemory(1L << 30),
                compute,
                () -> false);

        OpenPairs pairs =
            OpenPairs.comparePairs(
                kernels,
                task,
                stream.packRecords(
                    Arrays.stream(result.openRows())
                        .mapToObj(row -> rows.get((int) row))
                        .toList()));
        long[][] fetchedSets = pairs.packSets(compute).unpackSets(compute);
        state.addSets(fetchedSets);
        openPairCount += pairs.countRegionPairs();
        foreignPairCount += pairs.countForeignPairs();
        unfinishedCount += result.isFinished() ? 0 : 1;

        Set<ColumnSet> agreeSets = compareAllPairs(stream, rows, route);
        for (long[][] sets : List.of(fetchedSets, result.agreeSets().unpackSets(compute))) {
          for (int i = 0; i < sets[0].length; i++) {
            cover.add(ColumnSet.read(sets, i));
            assertThat(agreeSets.contains(cover.getLast())).as("seed %d", seed).isTrue();
          }
        }
        ColumnSet allExcluded = region.excluded();
        List<ColumnSet> regionSets =
            agreeSets.stream().filter(set -> set.intersect(allExcluded).isEmpty()).toList();
        assertThat(
                result.isFinished()
                    && refutesMore(
                        regionSets, cover, region.allowed(), region.rhs(), PairRegion.UNLIMITED))
            .as("seed %d, %s, omitted %s", seed, region, omitted)
            .isFalse();
      }
    }

    assertThat(openPairCount).isGreaterThan(seedCount);
    assertThat(foreignPairCount).isGreaterThan(seedCount);
    assertThat(unfinishedCount).isBetween(1, seedCount);
  }

  /** One step lists all pairs of the group, and nearly each refutes something new. */
  @Test
  void stopsWithinAStepAtTwiceItsWitnessBudget() {
    int witnessBudget = 1000;
    RandomStream stream = new RandomStream(1, 200, 3, 56);
    stream.rows.clear();
    for (int i = 0; i < 1000; i++) {
      long[] row = stream.random.longs(stream.columnCount + 1, 0, 2).toArray();
      row[1] = 1;
      stream.rows.add(row);
    }
    ColumnSet route = stream.empty.with(1);
    ColumnSet others = stream.sentColumns.minus(route);
    PairRegion region = new PairRegion(route, others, stream.empty, others, PairRegion.UNLIMITED);

    RoundResult result =
        RegionRound.searchPartitions(
            kernels,
            stream.createTask(region, route, List.of(), witnessBudget, RoundLimits.DEFAULT),
            new long[][] {stream.packRecords(stream.rows)},
            new boolean[1],
            new CountingMemory(1L << 30),
            compute,
            () -> false);

    assertThat(result.isFinished()).isFalse();
    assertThat(result.agreeSets().countSets()).isBetween(1L, 3L * witnessBudget);
  }

  /** A distinct NULL has no pair, but a hashed code may have its slot. */
  @Test
  void finishesIfANewValueSharesTheSlotOfANewDistinctNull() {
    RandomStream stream =
        IntStream.iterate(0, seed -> seed + 1)
            .mapToObj(seed -> new RandomStream(seed, 2, 3, 56))
            .filter(each -> each.nullsDistinct && each.layout.getCodeBits(1) > 20)
            .findFirst()
            .orElseThrow();
    ColumnSet route = stream.empty.with(1);
    PairRegion region =
        new PairRegion(
            route,
            stream.empty.with(2),
            stream.empty,
            stream.empty.with(ItemBlock.KEY_BIT),
            PairRegion.UNLIMITED);
    stream.lostSets = new SetList(1).toArrays();
    RoundTask task =
        stream.createTask(region, route, List.of(route), Integer.MAX_VALUE, RoundLimits.DEFAULT);

    for (int round = 0; round < 200; round++) {
      stream.rows.clear();
      stream.newRows.clear();
      stream
          .random
          .longs(1, 1 << 20)
          .distinct()
          .limit(3000)
          .forEach(code -> stream.rows.add(new long[] {0, 1, code}));
      stream.rows.add(100, new long[] {0, 1, CodeSource.NULL_CODE});
      stream.newRows.addAll(stream.rows.subList(0, 500));
      stream.rows.add(stream.rows.get(1).clone());
      long[][] records = {stream.packRecords(stream.rows)};

      RoundResult result =
          assertTimeoutPreemptively(
              Conditions.TIMEOUT,
              () ->
                  RegionRound.searchPartitions(
                      kernels,
                      task,
                      records,
                      new boolean[1],
                      new CountingMemory(1L << 30),
                      new SequentialCompute(),
                      () -> false));

      assertThat(result.agreeSets().countSets()).as("agree sets of the equal rows").isOne();
    }
  }

  /** Flags some rows as new, loses some agree sets of the others, and returns the valid sets. */
  private static List<ColumnSet> drawBaseline(
      RandomStream stream, ColumnSet route, double newRowShare) {
    List<long[]> oldRows = new ArrayList<>();
    stream.rows.forEach(
        row -> (stream.random.nextDouble() < newRowShare ? stream.newRows : oldRows).add(row));
    List<ColumnSet> sets = new ArrayList<>(compareAllPairs(stream, oldRows, route));
    sets.sort(Comparator.comparingInt(ColumnSet::size));
    SetList lostSets = new SetList(stream.empty.words().length);
    for (int count = stream.random.nextInt(4); count > 0 && !sets.isEmpty(); count--) {

      lostSets.add(sets.removeLast().words());
    }
    stream.lostSets = lostSets.toArrays();
    return sets;
  }

  private static PairRegion drawRegion(RandomStream stream, ColumnSet route) {
    SplittableRandom random = stream.random;
    ColumnSet rhs =
        random.nextBoolean()
            ? stream.sentColumns.with(ItemBlock.KEY_BIT)
            : stream.drawSet(random.nextInt(1, 4));
    ColumnSet excluded = stream.drawSet(random.nextInt(4)).minus(route);
    return new PairRegion(
        route.with(stream.columnCount + 1),
        stream.sentColumns.minus(route).minus(excluded).minus(stream.drawSet(random.nextInt(2))),
        excluded,
        rhs.minus(route),
        random.nextBoolean() ? PairRegion.UNLIMITED : random.nextInt(4));
  }

  /**
   * Returns whether {@code pairs} refute an LHS within {@code columns} that {@code cover} does not.
   */
  private static boolean refutesMore(
      List<ColumnSet> pairs, List<ColumnSet> cover, ColumnSet columns, ColumnSet rhs, int maxSize) {
    if (maxSize == PairRegion.UNLIMITED) {
      return pairs.parallelStream()
          .anyMatch(pair -> !pair.containsAll(findUnrefuted(cover, pair.intersect(columns), rhs)));
    }
    ColumnSet unrefuted = findUnrefuted(cover, columns.retainBelow(0), rhs);
    return pairs.stream().anyMatch(pair -> !pair.containsAll(unrefuted))
        || (maxSize > 0
            && !pairs.isEmpty()
            && Arrays.stream(columns.toArray())
                .anyMatch(column ->
                    refutesMore(
                        selectSets(pairs, column),
                        selectSets(cover, column),
                        columns.retainBelow(column),
                        rhs,
                        maxSize - 1)));
  }

  static ColumnSet findUnrefuted(List<ColumnSet> cover, ColumnSet lhs, ColumnSet rhs) {
    ColumnSet unrefuted = rhs;
    for (ColumnSet set : cover) {
      if (set.containsAll(lhs) && !set.containsAll(unrefuted)) {
        unrefuted = unrefuted.intersect(set);
      }
    }
    return unrefuted;
  }

  private static List<ColumnSet> selectSets(List<ColumnSet> sets, int column) {
    return sets.stream().filter(set -> set.contains(column)).toList();
  }

  private static List<List<long[]>> partitionRows(RandomStream stream, ColumnSet route) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(i ->
            stream.rows.stream()
                .filter(row ->
                    Arrays.stream(route.toArray()).mapToLong(column -> row[column]).sum()
                            % PARTITION_COUNT
                        == i)
                .toList())
        .toList();
  }

  private static Set<ColumnSet> compareAllPairs(
      RandomStream stream, List<long[]> rows, ColumnSet route) {
    Set<ColumnSet> agreeSets = new HashSet<>();
    for (int i = 0; i < rows.size(); i++) {
      for (int j = 0; j < i; j++) {
        ColumnSet agreeSet = stream.computeAgreeSet(rows.get(i), rows.get(j));
        if (agreeSet.containsAll(route)) {
          agreeSets.add(agreeSet);
        }
      }
    }
    return agreeSets;
  }
}
