package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker that stays reachable, but never finishes some of its requests. */
@ChecksThreadLeaks
@Timeout(60)
class StragglerTest {
  private static final int VICTIM_INDEX = 2;
  private static final String VICTIM_ID = FaultyCluster.getWorkerId(VICTIM_INDEX);

  @TempDir Path directory;

  private final RandomTable table =
      NearMissTable.create(new SplittableRandom(1), VICTIM_INDEX, "id-");

  @Test
  void repeatsOnlyTheUnfinishedTasksOfALostReducer() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.WIDE, 2048)
              .setStragglerMargin(Duration.ofDays(1))
              .build();
      // The stage and the first range of each loaded task, and of each that a reducer has finished.
      Map<Long, List<Long>> rangesByTask = new ConcurrentHashMap<>();
      Queue<List<Long>> finishedRanges = new ConcurrentLinkedQueue<>();
      AtomicBoolean lost = new AtomicBoolean();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof LoadTask load) {
          rangesByTask.put(load.taskId(), List.of(load.stageId(), (long) load.rangeBounds()[0]));
        }
        if (!(message.request() instanceof ValidateRows request)
            || !cluster.getPhase().equals("search")) {
          return cluster.network.deliverMessage(message);
        }
        if (message.targetId().equals(VICTIM_ID) && finishedRanges.size() >= 2) {
          lost.set(true);
          cluster.network.disconnect(VICTIM_ID);
          throw FaultyNetwork.createFailure(message);
        }
        Object reply = cluster.network.deliverMessage(message);
        if (!message.targetId().equals(VICTIM_ID)
            && request.input().streamIndex() == 0
            && RoundResult.areAllFinished(((ValidateRows.Reply) reply).finished())) {
          finishedRanges.add(rangesByTask.get(request.input().taskId()));
        }
        return reply;
      });

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(lost).isTrue();
      assertThat(finishedRanges).doesNotHaveDuplicates();
    }
  }

  /** The holder still serves pulls, so only one stage has a failure of its own. */
  @Test
  void startsNoTaskOnTheOutputOfAnUnresponsiveHolder() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.WIDE, 128).build();
      Set<Long> stageIds = ConcurrentHashMap.newKeySet();
      AtomicBoolean hasFailed = new AtomicBoolean();
      AtomicBoolean isKnownAsFailed = new AtomicBoolean();
      AtomicInteger lateTaskCount = new AtomicInteger();
      cluster.network.setInterceptor(message -> {
        boolean isForVictim = message.targetId().equals(VICTIM_ID);
        if (isForVictim && hasFailed.get() && message.request() instanceof ProbeLink.Echo) {
          isKnownAsFailed.set(true);
          throw FaultyNetwork.createFailure(message);
        }
        if (message.request() instanceof LoadTask load && cluster.getPhase().equals("search")) {
          stageIds.add(load.stageId());
          if (isForVictim
              && Arrays.stream(load.openIds()).filter(stageIds::contains).count() > 1
              && !hasFailed.getAndSet(true)) {
            throw FaultyNetwork.createFailure(message);
          }
          if (isKnownAsFailed.get()
              && load.outputs().stream().anyMatch(output -> output.holderId().equals(VICTIM_ID))) {
            lateTaskCount.incrementAndGet();
          }
        }
        return cluster.network.deliverMessage(message);
      });

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(isKnownAsFailed).isTrue();
      // Three tasks may have been on their way to each worker.
      assertThat(lateTaskCount).hasValueLessThanOrEqualTo(3 * 3);
    }
  }

  /** With one reducer, each stage of this table has one task, and two workers are idle. */
  @Test
  void racesTheOnlyTaskOfAStage() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.WIDE, 1 << 20)
              .setStragglerMargin(Duration.ofMillis(100))
              .build();
      AtomicReference<LoadTask> blockedLoad = new AtomicReference<>();
      CompletableFuture<Boolean> hasBackup = new CompletableFuture<>();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof LoadTask load) {
          if (cluster.getPhase().equals("search") && blockedLoad.compareAndSet(null, load)) {
            var _ = Conditions.pollCondition(hasBackup::isDone, Duration.ofSeconds(3));
            hasBackup.complete(false);
          } else if (blockedLoad.get() instanceof LoadTask blocked
              && blocked.stageId() == load.stageId()) {
            // The backup records itself, since its result interrupts the blocked request.
            hasBackup.complete(true);
          }
        }
        return cluster.network.deliverMessage(message);
      });
      JobOptions options =
          new JobOptions(-1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, 1);

      var _ =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, options, config);

      assertThat(hasBackup)
          .as("a backup of the blocked task has started")
          .isCompletedWithValue(true);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NARROW_CHECK", "VALIDATION", "NARROW_SEND", "SUSPECT_SEND", "WIDE_SEND"})
  void aBackupReplacesTheRequestWithoutARetry(FaultPoint point) throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createSearchConfig(
              point.needsWideShuffles()
                  ? SearchConfig.ShuffleMode.WIDE
                  : SearchConfig.ShuffleMode.CHEAPEST);
      FaultTrigger trigger =
          FaultTrigger.installTrigger(
              cluster, point, VICTIM_ID, 0, _ -> Futures.await(new CompletableFuture<>()));

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(trigger.hasFired()).isTrue();
      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(outcome.statistics().counters())
          .containsEntry("backups_won", 1L)
          .doesNotContainKey("retries");
      cluster.assertNothingLeaked(snapshot);
    }
  }
}
