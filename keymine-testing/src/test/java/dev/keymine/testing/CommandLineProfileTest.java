package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keymine.cli.generate.GenerateCommand;
import dev.keymine.testing.SharedDatasets.Dataset;
import dev.keymine.testing.benchmark.BenchmarkCommand;
import dev.keymine.testing.benchmark.Launcher;
import dev.keymine.testing.benchmark.ProfileRun;
import dev.keymine.testing.benchmark.ProfileRun.Counts;
import dev.keymine.testing.reference.CheckItemsCommand;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ItemChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs {@code bin/keymine profile} on tables with known results, as real processes. */
class CommandLineProfileTest {
  private static final Launcher LAUNCHER =
      new Launcher(
          SharedDatasets.CHECKOUT.resolve("bin/keymine"),
          Map.of("KEYMINE_JAVA_OPTIONS", "-Xmx3g"),
          Duration.ofMinutes(10));

  /** Bounds the number of worker processes, and so the memory of the test run. */
  private static final Semaphore CLUSTER_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 3));

  @BeforeAll
  static void buildDistribution(@TempDir Path directory) throws Exception {
    LAUNCHER.runCommand(List.of("--version"), directory.resolve("version"));
  }

  @TestFactory
  Stream<DynamicTest> profilesDatasetsInOneProcess(@TempDir Path root) throws IOException {
    return SharedDatasets.listDatasets().stream()
        .map(dataset ->
            dynamicTest(
                dataset.name(),
                () -> {
                  Path directory = Files.createDirectory(root.resolve(dataset.name()));
                  assertExpectedResult(
                      LAUNCHER.runProfile(List.of(dataset.getFile().toString()), directory),
                      dataset);
                }));
  }

  @TestFactory
  Stream<DynamicTest> profilesDatasetsSplitAtRandomOverEightWorkers(@TempDir Path root)
      throws IOException {
    return SharedDatasets.listDatasets().stream()
        .map(dataset ->
            dynamicTest(
                dataset.name(),
                () -> {
                  Path directory = Files.createDirectory(root.resolve(dataset.name()));
                  List<Path> shards = dataset.splitAtRandom(directory, 8);
                  assertExpectedResult(profileOnWorkers(shards, 8, directory), dataset);
                }));
  }

  @Test
  void findsThePlantedResultOnSixteenWorkers(@TempDir Path directory) throws Exception {
    List<Path> shards =
        GeneratedTables.generateTable(directory, "planted --rows 400000 --shards 16 --seed 11");
    ProfileRun run = profileOnWorkers(shards, 16, directory);
    assertThat(run.resultFile())
        .hasSameTextualContentAs(directory.resolve(GenerateCommand.EXPECTED_FILE_NAME));
    assertThat(run.listReceivedBytes()).filteredOn(bytes -> bytes > 0).hasSize(16);
  }

  @Test
  void findsThePlantedResultInParquet(@TempDir Path directory) throws Exception {
    List<Path> shards =
        GeneratedTables.generateTable(
            directory, "planted --rows 60000 --shards 3 --heavy-share 0.9 --format parquet");
    ProfileRun run = LAUNCHER.runProfile(shards.stream().map(Path::toString).toList(), directory);
    assertThat(run.resultFile())
        .hasSameTextualContentAs(directory.resolve(GenerateCommand.EXPECTED_FILE_NAME));
  }

  @Test
  void countsTheDenseResultInAtMostSixtyShuffles(@TempDir Path directory) throws Exception {
    List<Path> shards = GeneratedTables.generateTable(directory, "dense --rows 100000 --shards 4");
    ProfileRun run = profileOnWorkers(shards, 4, directory);
    assertThat(run.countItems()).isEqualTo(new Counts(205_729, 8_325_190));
    assertThat(run.getCount("shuffle_count")).isBetween(1L, 60L);
    List<Item> items = CheckItemsCommand.sampleItems(run.resultFile(), 8, 1);
    assertThat(new ItemChecker(false, 1 << 28, 4).checkItems(items, shards, directory)).isEmpty();
  }

  @Test
  void benchmarksAShuffledDenseTable(@TempDir Path directory) {
    int exitStatus =
        new CommandLine(new BenchmarkCommand(SharedDatasets.CHECKOUT))
            .execute(
                "dense-10k",
                "--shards=5",
                "--generate=--shuffle-columns",
                "--generate=--partitioning=interleaved",
                "--data-directory=" + directory);
    assertThat(exitStatus).isZero();
  }

  private static ProfileRun profileOnWorkers(List<Path> shards, int workerCount, Path directory)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("--workers=" + workerCount, "--reducers=" + workerCount));
    shards.forEach(shard -> arguments.add(shard.toString()));
    CLUSTER_PERMITS.acquire();
    try {
      return LAUNCHER.runProfile(arguments, directory);
    } finally {
      CLUSTER_PERMITS.release();
    }
  }

  private static void assertExpectedResult(ProfileRun run, Dataset dataset) throws Exception {
    assertThat(run.status().get("state")).as(dataset.name()).isEqualTo("complete");
    assertThat(run.getCount("row_count")).as(dataset.name()).isEqualTo(dataset.rowCount());
    assertThat(SharedDatasets.computeSha256(Files.readAllBytes(run.resultFile())))
        .as("%s with %s", dataset, run.countItems())
        .isEqualTo(dataset.sha256());
  }
}
