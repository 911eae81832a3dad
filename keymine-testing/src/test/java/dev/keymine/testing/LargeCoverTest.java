package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cover.CompactSets;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cover that is packed, compacted by workers, and checkpointed run by run. */
@Timeout(120)
class LargeCoverTest {
  private static final SearchConfig CONFIG =
      SearchConfig.builder()
          .setSampleRowCount(16)
          .setWitnessRowCount(8)
          .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
          .setCheckpointInterval(Duration.ZERO)
          .setMaxInlineSetCount(0)
          .setMaxUnpackedSetCount(16)
          .build();

  @TempDir Path directory;
  private final RandomTable table = createTable();
  private FaultyCluster cluster;
  private Snapshot snapshot;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void compactsOnOtherWorkersAndSendsEachRunOnce() throws IOException {
    Queue<String> compactorIds = new ConcurrentLinkedQueue<>();
    Queue<String> savedRuns = new ConcurrentLinkedQueue<>();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CompactSets) {
        compactorIds.add(message.targetId());
      } else if (message.request() instanceof Checkpoint.Save save
          && save.checkpoint().runIds().isEmpty()) {
        // These are not ordered, and a late one would delete runs.
        return Acknowledgement.INSTANCE;
      }
      Object reply = cluster.network.deliverMessage(message);
      if (message.request() instanceof Checkpoint.SaveRun save) {
        savedRuns.add(message.targetId() + " " + save.runId());
      }
      return reply;
    });

    var _ = runCheckedJob(1);

    assertThat(compactorIds).containsOnly(getWorkerId(1), getWorkerId(2));
    assertThat(List.copyOf(savedRuns)).isNotEmpty().doesNotHaveDuplicates();
    cluster.assertNothingLeaked(snapshot);
  }

  @Test
  void finishesWhenEveryCompactionFails() throws IOException {
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CompactSets) {
        throw new KeymineException(ErrorCode.MEMORY_EXHAUSTED, "Injected fault");
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runCheckedJob(1)).containsKey("compaction_faults");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void resumesOnlyFromAHolderOfAllRuns(int damagedHolderCount) throws IOException {
    stopJobAtCheckpoint();
    for (int index = 1; index <= 2; index++) {
      String workerId = getWorkerId(index);
      cluster.killWorker(workerId);
      if (index <= damagedHolderCount) {
        Path file =
            cluster.listCacheFiles(workerId).stream()
                .filter(path -> path.toString().contains("job.run"))
                .findFirst()
                .orElseThrow();
        byte[] content = Files.readAllBytes(file);
        content[content.length - 12] ^= 1;
        Files.write(file, content);
      }
      cluster.startWorker(workerId);
    }
    cluster.network.setInterceptor(message ->
        message.request() instanceof Checkpoint.Save
                || (message.request() instanceof FinishJob finish && finish.tag().epoch() == 1)
            ? Acknowledgement.INSTANCE
            : cluster.network.deliverMessage(message));

    assertThat(runCheckedJob(2).containsKey("checkpoints_restored"))
        .isEqualTo(damagedHolderCount < 2);
  }

  /** Leaves on both holders a checkpoint that has runs and a finished pivot. */
  private void stopJobAtCheckpoint() throws IOException {
    Set<String> holderIds = ConcurrentHashMap.newKeySet();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof FinishJob
          || (message.request() instanceof Checkpoint.SaveRun
              && holderIds.contains(message.targetId()))
          || (message.request() instanceof Checkpoint.Save save
              && (holderIds.contains(message.targetId()) || !hasPivotAndRuns(save.checkpoint())))) {
        return Acknowledgement.INSTANCE;
      }
      Object reply = cluster.network.deliverMessage(message);
      if (message.request() instanceof Checkpoint.Save) {
        holderIds.add(message.targetId());
      }
      return reply;
    });
    var _ = runCheckedJob(1);
    FaultyCluster.waitUntil("both holders have a checkpoint", () -> holderIds.size() == 2);
  }

  private static boolean hasPivotAndRuns(Checkpoint checkpoint) {
    return checkpoint.finished() != null
        && !checkpoint.finished().pivots().isEmpty()
        && !checkpoint.runIds().isEmpty();
  }

  /** Returns the counters of a job whose result equals the reference. */
  private Map<String, Long> runCheckedJob(long epoch) throws IOException {
    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("job", epoch), snapshot, 0, CONFIG);
    NextNightPropertyTest.assertMatchesReference(
        outcome, table, JobOptions.DEFAULT, "epoch " + epoch);
    return outcome.statistics().counters();
  }

  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        12,
        Stream.generate(() -> random.ints(12, 0, 6).mapToObj(String::valueOf).toList())
            .limit(150)
            .toList());
  }
}
