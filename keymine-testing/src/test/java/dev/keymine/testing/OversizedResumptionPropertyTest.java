package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.PartialReason;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyCluster.Resources;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes searches whose agree sets exceed the driver's memory from their own checkpoints. */
class OversizedResumptionPropertyTest {
  private static final int RESUMPTION_COUNT = 3;

  @TempDir Path root;
  private final AtomicInteger oversizedCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsExactlyItsLevelsAndKeepsThoseOfTheCheckpoint(boolean smallThresholds) {
    SeedRunner.checkSeeds(
        30, root, (random, directory) -> checkResumption(random, directory, smallThresholds));
    assertThat(oversizedCount).hasValueGreaterThanOrEqualTo(SeedRunner.usesDefaultSeeds() ? 10 : 0);
  }

  private void checkResumption(SplittableRandom random, Path directory, boolean smallThresholds)
      throws IOException {
    RandomTable table = createTable(random);
    SearchConfig config =
        smallThresholds
            ? NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.CHEAPEST, 512)
                .setMaxUnpackedSetCount(chooseElement(random, 64, 1 << 19))
                .setShortJobWorkPerThread(chooseElement(random, 0, 20_000, 1 << 30))
                .build()
            : SearchConfig.builder().setCheckpointInterval(Duration.ZERO).build();
    JobOptions options =
        new JobOptions(
            -1,
            0,
            List.of(),
            List.of(),
            random.nextInt(5) == 0,
            false,
            JobOptions.Priority.NORMAL,
            2);
    List<Item> expected =
        ReferenceProfiler.profileTable(table.rows(), table.listColumns(), false).stream()
            .filter(item -> item.isKey() || !options.keysOnly())
            .toList();
    Resources resources = new Resources(64 << 20, Long.MAX_VALUE, random.nextInt(5000, 10_000));
    try (FaultyCluster cluster = new FaultyCluster(directory, 2, resources)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "first");
      var _ = cluster.runJob(DRIVER_ID, createTag("first", 1), snapshot, options, config);
      List<SavedCheckpoint> checkpoints = new ArrayList<>(recorder.listCheckpoints());
      checkpoints.removeIf(saved -> !saved.decodeCheckpoint().facts().hasReducedColumns());
      for (int i = 0; i < RESUMPTION_COUNT && !checkpoints.isEmpty(); i++) {
        SavedCheckpoint checkpoint = checkpoints.remove(random.nextInt(checkpoints.size()));
        checkpoint.storeOnWorker(
            cluster, FaultyCluster.getWorkerId(1), createTag("resumed-" + i, 1));

        JobOutcome outcome =
            cluster.runJob(DRIVER_ID, createTag("resumed-" + i, 2), snapshot, options, config);

        int level = outcome.result().checkedLevel();
        assertThat(EngineScenario.listItems(outcome.result()))
            .isEqualTo(
                expected.stream()
                    .filter(item -> item.lhs().size() <= level)
                    .map(Item::toString)
                    .toList());
        if (outcome.partialReason() == PartialReason.RESULT_TOO_LARGE
            && outcome.statistics().counters().containsKey("checkpoints_restored")) {
          oversizedCount.incrementAndGet();
          assertThat(level)
              .isGreaterThanOrEqualTo(checkpoint.decodeCheckpoint().finished().level());
        }
      }
    }
  }

  /** Creates random columns, with dependencies of levels 1 and 2 that a few rows may violate. */
  private static RandomTable createTable(SplittableRandom random) {
    int columnCount = random.nextInt(14, 16);
    return new RandomTable(
        columnCount,
        Stream.generate(
                () -> {
                  int[] values = random.ints(columnCount, 0, 3).toArray();
                  if (random.nextInt(80) > 0) {
                    values[0] = values[1] / 2;
                    values[2] = Math.max(values[3], values[4]);
                  }
                  return IntStream.of(values).mapToObj(Integer::toString).toList();
                })
            .limit(random.nextInt(40, 70))
            .toList());
  }
}
