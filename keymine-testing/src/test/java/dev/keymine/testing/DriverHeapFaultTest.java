package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.PartialReason;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A driver whose heap runs out once must end exact, or partial with exactly its whole levels. */
class DriverHeapFaultTest {
  private static final int WORKER_COUNT = 2;

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "AgreeSetBuffer.flushSets, 6, 0, 1",
    "AgreeSetBuffer.flushSets, 6, 0, 2",
    "SetCollector.addQueuedReports, 20, 1000000000, 2",
    "NegativeCover., 100, 0, 2",
    "dev.keymine.engine.search., 200, 0, 1",
    "dev.keymine.engine.search., 400, 20000, 2"
  })
  void staysExactIfAComputationFails(
      String caller, int maxSkipCount, long shortJobWork, int workerCount) {
    AtomicInteger failureCount = new AtomicInteger();
    SeedRunner.checkSeeds(
        40,
        root,
        (random, directory) -> {
          // A single reducer holds all rows, and checks a band on ever more of them.
          RandomTable table =
              createTable(random, workerCount == 1 ? 1100 : random.nextInt(150, 400));
          SearchConfig config =
              SearchConfig.builder()
                  .setSampleRowCount(16)
                  .setMaxBatchSize(chooseElement(random, 512, 4096))
                  .setMaxUnpackedSetCount(chooseElement(random, 16, 64))
                  .setMaxWaveBytes(workerCount == 1 ? 1 << 30 : 1024)
                  .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
                  .setShortJobWorkPerThread(shortJobWork)
                  .build();
          try (FaultyCluster cluster =
                  new FaultyCluster(directory, workerCount, FaultyCluster.Resources.DEFAULT);
              FailingComputePool pool =
                  new FailingComputePool(
                      frame -> frame.contains(caller),
                      random.nextInt(maxSkipCount),
                      /* failsOnCaller= */ random.nextInt(4) == 0)) {
            cluster.writeShards(table, 1);
            // A later pass over all levels would find again what a band has lost.
            int maxLhs = chooseElement(random, -1, 3, 4);
            JobOutcome outcome =
                runJob(cluster, pool, cluster.createSnapshot("table"), maxLhs, List.of(), config);
            assertWholeLevels(outcome, table);
            failureCount.addAndGet(pool.hasFailed() ? 1 : 0);
          }
        });
    assertThat(failureCount).hasValueGreaterThan(SeedRunner.usesDefaultSeeds() ? 10 : 0);
  }

  /** Two columns are equal, and the job stops after merging them and before listing level 1. */
  @Test
  void listsNoItemOfLevelOneIfItStopsWhileItInheritsTheCover() throws IOException {
    RandomTable table =
        new RandomTable(
            3, List.of(List.of("a", "a", "1"), List.of("a", "a", "2"), List.of("b", "b", "3")));
    try (FaultyCluster cluster =
            new FaultyCluster(root, WORKER_COUNT, FaultyCluster.Resources.DEFAULT);
        FailingComputePool pool =
            new FailingComputePool(
                frame -> frame.endsWith("SearchState.addPackedSets"),
                /* skipCount= */ 0,
                /* failsOnCaller= */ false)) {
      cluster.writeShards(table, 1);
      var _ =
          NextNightPropertyTest.runDrivers(
              cluster,
              cluster.createSnapshot("first"),
              createOptions(-1),
              List.of(),
              SearchConfig.DEFAULT);

      JobOutcome outcome =
          runJob(
              cluster,
              pool,
              cluster.createSnapshot("second"),
              /* maxLhs= */ -1,
              List.of("first"),
              SearchConfig.DEFAULT);

      assertThat(outcome.partialReason()).isEqualTo(PartialReason.OUT_OF_MEMORY);
      assertThat(outcome.result().checkedLevel()).isZero();
      assertWholeLevels(outcome, table);
    }
  }

  /** Its independent columns give many agree sets that have a single pair of rows. */
  private static RandomTable createTable(SplittableRandom random, int rowCount) {
    int columnCount = random.nextInt(8, 11);
    int valueCount = chooseElement(random, 12, 24, 48);
    return new RandomTable(
        columnCount,
        Stream.generate(
                () -> random.ints(columnCount, 0, valueCount).mapToObj(Integer::toString).toList())
            .limit(rowCount)
            .toList());
  }

  private static JobOptions createOptions(int maxLhs) {
    return new JobOptions(
        maxLhs, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, WORKER_COUNT);
  }

  private static JobOutcome runJob(
      FaultyCluster cluster,
      FailingComputePool pool,
      Snapshot snapshot,
      int maxLhs,
      List<String> previousIds,
      SearchConfig config) {
    WorkerContext worker = cluster.getContext(DRIVER_ID);
    return DiscoveryJob.runJob(
        new WorkerContext(
            worker.config(),
            worker.transport(),
            worker.dataRoot(),
            pool,
            worker.memory(),
            worker.jobs(),
            new SharedDisk(worker.config().cacheDirectory()),
            () -> {},
            new KernelSelector()),
        new JobSpecification(
            FaultyCluster.createTag("job", 1),
            snapshot,
            createOptions(maxLhs),
            0,
            FaultyCluster.Resources.DEFAULT.driverMemoryBytes(),
            previousIds,
            true),
        cluster.createListener(),
        config);
  }

  private static void assertWholeLevels(JobOutcome outcome, RandomTable table) throws IOException {
    int level = outcome.result().checkedLevel();
    if (outcome.partialReason() == null) {
      assertThat(level).isEqualTo(table.columnCount());
    } else {
      assertThat(outcome.partialReason()).isIn(PartialReason.MAX_LHS, PartialReason.OUT_OF_MEMORY);
    }
    assertThat(EngineScenario.listItems(outcome.result()))
        .as("the items of checkedLevel=%d, partialReason=%s", level, outcome.partialReason())
        .isEqualTo(
            ReferenceProfiler.profileTable(table.rows(), table.listColumns(), false).stream()
                .filter(item -> item.lhs().size() <= level)
                .map(Item::toString)
                .toList());
  }
}
