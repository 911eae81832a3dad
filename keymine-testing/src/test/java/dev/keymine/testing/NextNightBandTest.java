package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.testing.FaultyCluster.Resources;
import dev.keymine.testing.reference.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with a baseline finishes its low levels first if it is long, and only then. */
class NextNightBandTest {
  private static final int WORKER_COUNT = 2;
  private static final int BAND_NIGHT_COUNT = 4;
  private static final int MIN_BAND_JOB_COUNT = 20;
  private static final long MEMORY_BYTES = Resources.DEFAULT.driverMemoryBytes();
  private static final JobOptions OPTIONS =
      new JobOptions(
          -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, WORKER_COUNT);

  @TempDir Path root;

  /** Profiles a table on successive nights, and compares each result with the reference. */
  private static final class NightRunner implements AutoCloseable {
    final ChangingTable table;

    /** A background pass stores no interim result if the main pass ends first. */
    boolean blocksPivots = true;

    private final FaultyCluster cluster;
    private final List<String> snapshotIds = new ArrayList<>();

    NightRunner(SplittableRandom random, Path directory, RandomTable source) throws IOException {
      table = new ChangingTable(random, directory, WORKER_COUNT, source);
      cluster = new FaultyCluster(directory, WORKER_COUNT, Resources.DEFAULT);
    }

    /** Returns the level of the job's last interim result. */
    int runJob(SearchConfig config, long memoryBytes) throws IOException {
      String id = "night-" + snapshotIds.size();
      JobSpecification specification =
          new JobSpecification(
              FaultyCluster.createTag(id, 1),
              cluster.createSnapshot(id, table.listShards()),
              OPTIONS,
              0,
              memoryBytes,
              List.copyOf(snapshotIds),
              true);
      PivotBlocker blocker = new PivotBlocker(cluster, () -> !cluster.runsBackgroundPass());
      cluster.network.setInterceptor(message ->
          blocksPivots && cluster.runsBackgroundPass()
              ? blocker.interceptMessage(message)
              : cluster.network.deliverMessage(message));
      JobOutcome outcome =
          DiscoveryJob.runJob(
              cluster.getContext(DRIVER_ID), specification, cluster.createListener(), config);
      List<JobOutcome> interimOutcomes = cluster.takeInterimOutcomes();
      snapshotIds.addFirst(id);
      NextNightPropertyTest.assertMatchesReference(outcome, table.getTable(), OPTIONS, id);
      List<String> items = EngineScenario.listItems(outcome.result());
      for (JobOutcome interim : interimOutcomes) {
        int level = interim.result().checkedLevel();
        assertThat(EngineScenario.listItems(interim.result()))
            .as("the interim result of %s with checkedLevel=%d", id, level)
            .isEqualTo(
                items.stream().filter(line -> Item.parse(line).lhs().size() <= level).toList());
      }
      return interimOutcomes.getLast().result().checkedLevel();
    }

    @Override
    public void close() {
      cluster.close();
    }
  }

  /** The table is large for a {@code shortJobWork} below about 50,000. */
  @ParameterizedTest
  @CsvSource({"1000, 60, 4, 4", "60000, 60, 2, 11", "1000000000, 60, 1, 1", "1000, 1, 1, 1"})
  void searchesABandOnlyIfTheMainPassIsLong(
      long shortJobWork, int newRowCount, int minLevel, int maxLevel) throws IOException {
    SearchConfig config =
        SearchConfig.builder()
            .setShortJobWorkPerThread(shortJobWork)
            .setOverlapsBoundedPass(false)
            .build();

    assertThat(runSecondNight(newRowCount, config, MEMORY_BYTES)).isBetween(minLevel, maxLevel);
  }

  @Test
  void startsWithABandIfTheDriverCannotUnpackTheInheritedCover() throws IOException {
    SearchConfig config = SearchConfig.builder().setMaxUnpackedSetCount(32).build();

    assertThat(runSecondNight(/* newRowCount= */ 1, config, /* memoryBytes= */ 10_000))
        .isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"false, 30", "true, 40"})
  void matchesReferenceInEveryInterimResult(boolean overlapsBoundedPass, int seedCount) {
    AtomicInteger bandJobCount = new AtomicInteger();
    SeedRunner.checkSeeds(
        seedCount,
        root,
        (random, directory) -> {
          RandomTable source = createTable(random, random.nextInt(9, 12), random.nextInt(100, 250));
          try (NightRunner runner = new NightRunner(random, directory, source)) {
            var _ = runner.runJob(SearchConfig.DEFAULT, MEMORY_BYTES);
            for (int night = 1; night <= 3; night++) {
              runner.blocksPivots = night != 2;
              runner.table.applyChange(ChangingTable.Change.APPEND_FILE);
              runner.table.applyChange(
                  chooseElement(
                      random,
                      ChangingTable.Change.APPEND_FILE,
                      ChangingTable.Change.DELETE_ROWS,
                      ChangingTable.Change.EXCHANGE_VALUES));
              SearchConfig config =
                  SearchConfig.builder()
                      .setShortJobWorkPerThread(chooseElement(random, 0, 30_000))
                      .setSampleRowCount(chooseElement(random, 32, 1 << 16))
                      .setMaxBatchSize(chooseElement(random, 16, 1 << 22))
                      .setMaxWaveBytes(chooseElement(random, 1024, 1 << 30))
                      .setMinHeavyRowCount(chooseElement(random, 16, 1 << 14))
                      .setMaxUnpackedSetCount(chooseElement(random, 64, 1 << 19))
                      .setOverlapsBoundedPass(overlapsBoundedPass)
                      .build();
              bandJobCount.addAndGet(runner.runJob(config, MEMORY_BYTES) > 1 ? 1 : 0);
            }
          }
        });
    assertThat(bandJobCount)
        .hasValueGreaterThanOrEqualTo(SeedRunner.usesDefaultSeeds() ? MIN_BAND_JOB_COUNT : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesReferenceInTheBandOfEveryLongNight(boolean overlapsBoundedPass) {
    SeedRunner.checkSeeds(
        5, root, (random, directory) -> checkBandNights(random, directory, overlapsBoundedPass));
  }

  /** Each night adds enough rows for a long main pass, and so has a band. */
  private static void checkBandNights(
      SplittableRandom random, Path directory, boolean overlapsBoundedPass) throws IOException {
    SearchConfig config =
        SearchConfig.builder()
            .setShortJobWorkPerThread(0)
            .setOverlapsBoundedPass(overlapsBoundedPass)
            .build();
    try (NightRunner runner = new NightRunner(random, directory, createTable(random, 12, 500))) {
      var _ = runner.runJob(SearchConfig.DEFAULT, MEMORY_BYTES);
      for (int night = 1; night <= BAND_NIGHT_COUNT; night++) {
        runner.table.addFile(createTable(random, 12, 60).rows());
        assertThat(runner.runJob(config, MEMORY_BYTES)).isGreaterThan(1);
      }
    }
  }

  private int runSecondNight(int newRowCount, SearchConfig config, long memoryBytes)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (NightRunner runner = new NightRunner(random, root, createTable(random, 12, 500))) {
      var _ = runner.runJob(SearchConfig.DEFAULT, MEMORY_BYTES);
      runner.table.addFile(createTable(random, 12, newRowCount).rows());
      return runner.runJob(config, memoryBytes);
    }
  }

  /** Creates random columns, with dependencies of levels 2 and 3 that a few rows may violate. */
  private static RandomTable createTable(SplittableRandom random, int columnCount, int rowCount) {
    return new RandomTable(
        columnCount,
        Stream.generate(
                () -> {
                  int[] values = random.ints(columnCount, 0, 16).toArray();
                  if (random.nextInt(200) > 0) {
                    values[0] = Math.max(values[1], values[2]);
                    values[3] = (values[4] + values[5] + values[6]) % 8;
                  }
                  return IntStream.of(values).mapToObj(Integer::toString).toList();
                })
            .limit(rowCount)
            .toList());
  }
}
