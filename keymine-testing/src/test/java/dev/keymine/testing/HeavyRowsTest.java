package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.RuleTask;
import dev.keymine.api.result.RuleReport;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables on which many rows are equal on several columns at once. */
class HeavyRowsTest {
  private static final int WORKER_COUNT = 3;

  @TempDir Path root;

  @Test
  void needsNoShuffleForEachSubsetOfColumnsThatAreNullTogether() throws IOException {
    assertShuffleCountIsLinear(/* independentNullShare= */ 0, /* categoryColumnCount= */ 0);
  }

  @Test
  void needsNoShuffleForEachSubsetOfColumnsThatAlsoHaveIndependentNulls() throws IOException {
    assertShuffleCountIsLinear(/* independentNullShare= */ 0.05, /* categoryColumnCount= */ 0);
  }

  @Test
  void needsNoShuffleForEachSubsetOfNullColumnsBesideLowCardinalityColumns() throws IOException {
    assertShuffleCountIsLinear(/* independentNullShare= */ 0.05, /* categoryColumnCount= */ 5);
  }

  private void assertShuffleCountIsLinear(double independentNullShare, int categoryColumnCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SplittableRandom nullRandom = new SplittableRandom(2);
    List<List<String>> rows = new ArrayList<>();
    for (int id = 0; id < 200_000; id++) {
      List<String> row = new ArrayList<>(List.of("" + id));
      random.ints(2, 0, 5000).forEach(value -> row.add("" + value));
      boolean isNull = random.nextInt(10) < 3;
      random
          .ints(10, 0, 50)
          .forEach(value ->
              row.add(
                  isNull || nullRandom.nextDouble() < independentNullShare ? null : "" + value));
      random.ints(categoryColumnCount, 0, 5).forEach(value -> row.add("" + value));
      rows.add(row);
    }
    RandomTable table = new RandomTable(rows.getFirst().size(), rows);

    JobOutcome outcome = runJob(table, root.resolve("small"), 2 << 20);

    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(
            EngineScenario.listItems(runJob(table, root.resolve("large"), 1 << 30).result()));
    assertThat(outcome.statistics().counters().get("wide_shuffles"))
        .as("wide shuffles")
        .isLessThanOrEqualTo(3L * table.columnCount());
  }

  /** Single rows break the equality of the heavy rows, or share their hash bucket. */
  @Test
  void matchesReferenceIfHeavyRowsAreNearlyConstant() {
    AtomicLong absorbedCount = new AtomicLong();
    SeedRunner.checkSeeds(
        450,
        root,
        (random, directory) -> {
          RandomTable source = createBlockTable(random);
          JobOptions options =
              new JobOptions(
                  chooseElement(random, -1, -1, 2, 3),
                  0,
                  List.of(),
                  List.of(),
                  random.nextInt(6) == 0,
                  random.nextInt(4) == 0,
                  JobOptions.Priority.NORMAL,
                  WORKER_COUNT);
          SearchConfig config =
              SearchConfig.builder()
                  .setSampleRowCount(chooseElement(random, 32, 128))
                  .setMaxGroupRowCount(60)
                  .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
                  .setMaxBatchSize(chooseElement(random, 1, 1 << 22))
                  .setForcesNewRowChecks(true)
                  .build();
          ChangingTable table = new ChangingTable(random, directory, WORKER_COUNT, source);
          try (FaultyCluster cluster =
              new FaultyCluster(
                  directory,
                  WORKER_COUNT,
                  FaultyCluster.Resources.DEFAULT,
                  Routing.DIRECT,
                  chooseElement(random, 4, 64, 64))) {
            for (int night = 0; night < 2; night++) {
              Snapshot snapshot = cluster.createSnapshot("night-" + night, table.listShards());
              JobOutcome outcome =
                  NextNightPropertyTest.runDrivers(
                      cluster,
                      snapshot,
                      options,
                      night == 0 ? List.of() : List.of("night-0"),
                      config);
              NextNightPropertyTest.assertMatchesReference(
                  outcome, table.getTable(), options, snapshot.id() + " " + options);
              absorbedCount.addAndGet(
                  outcome.statistics().counters().getOrDefault("constant_heavy_parts", 0L));
              table.compactFiles();
            }
          }
        });
    assertThat(absorbedCount).hasValueGreaterThan(SeedRunner.usesDefaultSeeds() ? 20 : -1);
  }

  /** Nine in ten rows are equal, and far more than a worker's memory pool holds. */
  @Test
  void matchesTheEqualRowsOfCompactedFilesWithoutARetry() throws IOException {
    assertEqualRowsAreMatched(List.of("1", "1"), JobOptions.DEFAULT);
  }

  @Test
  void matchesEqualRowsWithANullIfNullsAreDistinct() throws IOException {
    assertEqualRowsAreMatched(
        Arrays.asList("1", null),
        new JobOptions(-1, 0, List.of(), List.of(), false, true, JobOptions.Priority.NORMAL, 0));
  }

  private void assertEqualRowsAreMatched(List<String> frequentRow, JobOptions options)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int i = 0; i < 600_000; i++) {
      rows.add(
          random.nextInt(10) > 0
              ? frequentRow
              : List.of("" + random.nextInt(1000), "" + random.nextInt(1000)));
    }
    ChangingTable table =
        new ChangingTable(random, root, WORKER_COUNT, new RandomTable(2, rows.subList(0, 100)));
    table.addFile(rows);
    try (FaultyCluster cluster =
        new FaultyCluster(
            root, WORKER_COUNT, new FaultyCluster.Resources(8 << 20, Long.MAX_VALUE, 64 << 20))) {
      var _ =
          NextNightPropertyTest.runDrivers(
              cluster,
              cluster.createSnapshot("first", table.listShards()),
              options,
              List.of(),
              SearchConfig.DEFAULT);
      table.removeFile(rows);
      Collections.shuffle(rows, random);
      rows.removeIf(row -> row.getFirst().equals("7"));
      int deletedRowCount = 600_000 - rows.size();
      rows.addAll(Collections.nCopies(5, frequentRow));
      table.addFile(rows);

      JobStatistics statistics =
          NextNightPropertyTest.runDrivers(
                  cluster,
                  cluster.createSnapshot("second", table.listShards()),
                  options,
                  List.of("first"),
                  SearchConfig.DEFAULT)
              .statistics();

      assertThat(statistics.reuse()).as(statistics.noReuseReason()).isNotNull();
      assertThat(statistics.reuse().newRowCount()).isEqualTo(5);
      assertThat(statistics.reuse().deletedRowCount()).isEqualTo(deletedRowCount);
      assertThat(statistics.counters()).doesNotContainKey("retries");
    }
  }

  /** The rows whose LHS is NULL violate nothing, but exceed a worker's memory pool. */
  @Test
  void countsAnApproximateDependencyWithAFrequentNullWithoutARetry() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int i = 0; i < 500_000; i++) {
      rows.add(Arrays.asList(null, "" + i));
    }
    // Each of 100 values has 1,000 rows, one of which has another RHS.
    for (int i = 0; i < 100_000; i++) {
      rows.add(List.of("" + i % 100, i < 100 ? "other" : "" + i % 100));
    }
    rows.addAll(Collections.nCopies(100_000, List.of("frequent", "0")));
    Collections.shuffle(rows, new SplittableRandom(1));
    JobOptions options =
        new JobOptions(1, 0, List.of(), List.of(), false, true, JobOptions.Priority.NORMAL, 0)
            .withTask(RuleTask.ofMaxError(new ErrorLimit("1000")));
    try (FaultyCluster cluster =
        new FaultyCluster(
            root, WORKER_COUNT, new FaultyCluster.Resources(8 << 20, Long.MAX_VALUE, 64 << 20))) {
      cluster.writeShards(new RandomTable(2, rows), 1);

      RuleOutcome outcome =
          RuleJob.runJob(
              cluster.getContext(FaultyCluster.DRIVER_ID),
              new JobSpecification(
                  FaultyCluster.createTag("job", 1),
                  cluster.createSnapshot("table"),
                  options,
                  60_000,
                  64 << 20),
              cluster.createListener(),
              SearchConfig.builder().setMaxConflictCount(4).build(),
              RuleJob.RowOutput.NONE,
              /* waitsForShards= */ false);

      assertThat(outcome.statistics().counters())
          .containsKey("full_counts")
          .doesNotContainKey("retries");
      assertThat(((RuleReport.Approximate) outcome.report()).items())
          .containsExactly(new RuleReport.ApproximateItem(List.of("c0"), "c1", 100));
    }
  }

  private static RandomTable createBlockTable(SplittableRandom random) {
    int columnCount = random.nextInt(6, 10);
    int blockWidth = random.nextInt(2, columnCount - 1);
    int valueCount = chooseElement(random, 8, 40, 5000);
    int blockValueCount = random.nextInt(1, 3);
    List<List<String>> rows = new ArrayList<>();
    for (int count = random.nextInt(150, 400); count > 0; count--) {
      List<String> row = new ArrayList<>();
      int blockValue = random.nextInt(3) > 0 ? random.nextInt(blockValueCount) : -1;
      for (int column = 0; column < columnCount; column++) {
        int value =
            column >= blockWidth
                ? random.nextInt(column % 2 == 0 ? 3 : 20)
                : blockValue >= 0 ? blockValue + column % 2 : random.nextInt(valueCount);
        row.add(value == 0 ? null : "v" + value);
      }
      rows.add(row);
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      rows.get(random.nextInt(rows.size())).set(random.nextInt(blockWidth), "other");
    }
    return new RandomTable(columnCount, rows);
  }

  private static JobOutcome runJob(RandomTable table, Path directory, long memoryBytes)
      throws IOException {
    try (FaultyCluster cluster =
        new FaultyCluster(
            Files.createDirectory(directory),
            WORKER_COUNT,
            new FaultyCluster.Resources(memoryBytes, Long.MAX_VALUE, 64 << 20))) {
      cluster.writeShards(table, 1);
      return cluster.runJob(
          FaultyCluster.DRIVER_ID,
          FaultyCluster.createTag("job", 1),
          cluster.createSnapshot("table"),
          0,
          SearchConfig.builder().setShuffleMode(SearchConfig.ShuffleMode.WIDE).build());
    }
  }
}
