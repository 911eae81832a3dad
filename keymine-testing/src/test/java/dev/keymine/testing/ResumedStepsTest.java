package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.engine.search.CheckpointEntry;
import dev.keymine.engine.search.FinishedSteps;
import dev.keymine.engine.search.SearchFacts;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new driver repeats only the steps before the passes that its checkpoint lacks. */
@Timeout(240)
class ResumedStepsTest {
  private static final SearchConfig CONFIG =
      SearchConfig.builder().setCheckpointInterval(Duration.ZERO).build();

  @TempDir Path directory;

  @Test
  void keepsTheRealRulesAndSkipsTheFinishedSteps() throws IOException {
    RandomTable table = createTable();
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "first");
      JobOutcome expected = cluster.runJob(DRIVER_ID, createTag("first", 1), snapshot, 0, CONFIG);
      assertThat(Objects.requireNonNull(expected.result().rules()).rules()).isNotEmpty();
      List<SavedCheckpoint> checkpoints = recorder.listCheckpoints();
      assertThat(checkpoints.getFirst().decodeCheckpoint().steps()).isEqualTo(FinishedSteps.NONE);
      assertThat(checkpoints.getLast().decodeCheckpoint().steps().rules()).isNotNull();

      for (int i : List.of(0, 1, checkpoints.size() / 2, checkpoints.size() - 1)) {
        String jobId = "resumed-" + i;
        FinishedSteps steps = checkpoints.get(i).decodeCheckpoint().steps();
        checkpoints.get(i).storeOnWorker(cluster, getWorkerId(1), createTag(jobId, 1));
        JobOutcome resumed = cluster.runJob(DRIVER_ID, createTag(jobId, 2), snapshot, 0, CONFIG);

        NextNightPropertyTest.assertMatchesReference(resumed, table, JobOptions.DEFAULT, jobId);
        assertThat(resumed.result().rules())
            .usingRecursiveComparison()
            .isEqualTo(expected.result().rules());
        assertThat(resumed.statistics().counters().containsKey("rule_microseconds"))
            .isEqualTo(steps.rules() == null);
        if (steps.hasTriedSingleChecks()) {
          assertThat(resumed.statistics().counters()).doesNotContainKey("enumerated_candidates");
        }
      }
    }
  }

  @Test
  void searchesPivotsWhileItListsTheRestoredLevels() throws IOException {
    RandomTable table = createTable();
    SearchConfig config =
        SearchConfig.builder()
            .setCheckpointInterval(Duration.ZERO)
            .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
            .build();
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "first");
      var _ =
          cluster.runJob(DRIVER_ID, createTag("first", 1), snapshot, 0, /* maxLhs= */ 4, config);
      Checkpoint last = recorder.listCheckpoints().getLast().decodeCheckpoint();
      assertThat(last.finished().level()).isEqualTo(4);
      // The decided items of a search with a limit do not hold beyond it.
      SavedCheckpoint.ofEntries(
              new CheckpointEntry.Sets(last.concatenateSets(), /* compacted= */ false),
              new CheckpointEntry.Facts(
                  new SearchFacts(last.facts().space(), true, List.of(), List.of(), List.of()),
                  last.steps()),
              new CheckpointEntry.Finished(last.finished(), OpenPivots.NONE, OpenCandidates.NONE))
          .storeOnWorker(cluster, getWorkerId(1), createTag("resumed", 1));
      // Otherwise the pivots could end first, which stops the listing.
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof ValidateRows) {
          waitUntil("the levels are listed", () -> cluster.getCheckedLevel() >= 4);
        }
        return cluster.network.deliverMessage(message);
      });

      JobOutcome resumed = cluster.runJob(DRIVER_ID, createTag("resumed", 2), snapshot, 0, config);

      NextNightPropertyTest.assertMatchesReference(resumed, table, JobOptions.DEFAULT, "resumed");
      assertThat(resumed.statistics().counters()).containsEntry("background_passes", 1L);
    }
  }

  /** The first column determines the last, except in one row. */
  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        12,
        IntStream.range(0, 600)
            .mapToObj(row ->
                Stream.of(
                        IntStream.of(row % 20),
                        random.ints(10, 0, 6),
                        IntStream.of(row == 0 ? 1 : row % 20 / 3))
                    .flatMap(values -> values.mapToObj(String::valueOf))
                    .toList())
            .toList());
  }
}
