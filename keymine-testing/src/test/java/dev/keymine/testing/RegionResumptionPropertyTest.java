package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyNetwork.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resumes a search from checkpoints in the middle of its pivots, or of a bounded pass. */
class RegionResumptionPropertyTest {
  private static final int RESUMPTION_COUNT = 4;

  @TempDir Path root;
  private int workerCount = 3;

  /** By feature, the resumptions that had it. */
  private final Map<String, Integer> countsByFeature = new ConcurrentHashMap<>();

  @Test
  void matchesReferenceAfterEachResumption() {
    SeedRunner.checkSeeds(150, root, this::checkResumptions);
    if (SeedRunner.usesDefaultSeeds()) {
      assertThat(countsByFeature)
          .containsKeys("finished buckets", "splits", "later pivot finished", "other encoding");
      assertThat(countsByFeature).allSatisfy((_, count) -> assertThat(count).isGreaterThan(10));
    }
  }

  /** A further pivot starts beside a half-finished one only on over 12 workers. */
  @Test
  void matchesReferenceOnTwentyWorkers() {
    workerCount = 20;
    SeedRunner.checkSeeds(12, root, this::checkResumptions);
    if (SeedRunner.usesDefaultSeeds()) {
      assertThat(countsByFeature.get("finished buckets")).isPositive();
    }
  }

  private void checkResumptions(SplittableRandom random, Path directory) throws IOException {
    int columnCount = random.nextInt(7, 11);
    int rowCount = random.nextInt(60, 200);
    RandomTable table =
        random.nextBoolean()
            ? RandomTable.create(random, columnCount, rowCount)
            : createSkewedTable(random, columnCount, rowCount);
    SearchConfig config = drawConfig(random);
    JobOptions options = EngineScenario.drawOptions(random, workerCount);
    try (FaultyCluster cluster =
        new FaultyCluster(directory, workerCount, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "job-0");
      var _ = cluster.runJob(DRIVER_ID, createTag("job-0", 1), snapshot, options, config);
      List<SavedCheckpoint> checkpoints = listOpenCheckpoints(recorder);
      for (int i = 1; i <= RESUMPTION_COUNT && !checkpoints.isEmpty(); i++) {
        SavedCheckpoint saved = checkpoints.remove(random.nextInt(checkpoints.size()));
        countFeatures(saved.decodeCheckpoint());
        if (i == RESUMPTION_COUNT) {
          dropEncoding(cluster, snapshot);
        }
        String jobId = "job-" + i;
        saved.storeOnWorker(cluster, getWorkerId(1), createTag(jobId, saved.commit().epoch()));
        recorder = CheckpointRecorder.startRecording(cluster, jobId);

        JobOutcome outcome =
            cluster.runJob(
                getWorkerId(i % workerCount), createTag(jobId, i + 1), snapshot, options, config);

        assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
        NextNightPropertyTest.assertMatchesReference(outcome, table, options, jobId);
        checkpoints.addAll(listOpenCheckpoints(recorder));
      }
    }
  }

  /** Each column has one value on a third of the rows. */
  private static RandomTable createSkewedTable(
      SplittableRandom random, int columnCount, int rowCount) {
    return new RandomTable(
        columnCount,
        Stream.generate(() ->
                random.ints(columnCount, -10, 20).mapToObj(id -> "" + Math.max(0, id)).toList())
            .limit(rowCount)
            .toList());
  }

  private static SearchConfig drawConfig(SplittableRandom random) {
    return Stream.generate(
            () -> EngineScenario.drawScenario(random, SearchConfig.ShuffleMode.WIDE, 4).search())
        .filter(config ->
            config.checkpointInterval().isZero()
                && config.sampleRowCount() <= 128
                && config.minHeavyRowCount() <= 16
                && config.maxWaveBytes() <= 1024)
        .findFirst()
        .orElseThrow();
  }

  private static List<SavedCheckpoint> listOpenCheckpoints(CheckpointRecorder recorder) {
    List<SavedCheckpoint> checkpoints = new ArrayList<>(recorder.listCheckpoints());
    checkpoints.removeIf(saved ->
        saved.decodeCheckpoint().openPivots().pivots().isEmpty()
            && saved.decodeCheckpoint().openCandidates().items().isEmpty());
    return checkpoints;
  }

  private void dropEncoding(FaultyCluster cluster, Snapshot snapshot) {
    for (int i = 0; i < workerCount; i++) {
      var _ =
          cluster.network.deliverMessage(
              new Message(getWorkerId(i), getWorkerId(i), new DropSnapshot(snapshot.id())));
    }
    countsByFeature.merge("other encoding", 1, Integer::sum);
  }

  private void countFeatures(Checkpoint checkpoint) {
    countsByFeature.merge(
        "open candidates", checkpoint.openCandidates().items().isEmpty() ? 0 : 1, Integer::sum);
    for (OpenPivots.Pivot pivot : checkpoint.openPivots().pivots()) {
      Map.of(
              "finished buckets", !pivot.isFinished() && pivot.finishedRowCount() > 0,
              "splits", !pivot.splits().isEmpty(),
              "later pivot finished", pivot.isFinished())
          .forEach((feature, has) -> countsByFeature.merge(feature, has ? 1 : 0, Integer::sum));
    }
  }
}
