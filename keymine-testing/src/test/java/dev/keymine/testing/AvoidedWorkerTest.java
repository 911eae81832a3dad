package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.TableReference;
import dev.keymine.api.result.RuleReport;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.EncodingProtocol;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.ReleaseReport;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.engine.rule.protocol.SampleGroups;
import dev.keymine.engine.runtime.ReadUsage;
import dev.keymine.engine.runtime.RunSpeedTest;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are slow, partly cut off or leaving. Their blocked requests never end or fail. */
@ChecksThreadLeaks
@Timeout(90)
class AvoidedWorkerTest {
  /** Exceeds every test, so that only an avoided holder has its rows copied. */
  private static final Duration COPY_DELAY = Duration.ofHours(1);

  private static final int WORKER_COUNT = 4;
  private static final String VICTIM_ID = FaultyCluster.getWorkerId(2);
  private static final RandomTable TABLE = NearMissTable.create(new SplittableRandom(1), 2, "id-");

  @TempDir Path directory;

  private final Set<String> slowIds = ConcurrentHashMap.newKeySet();
  private final Set<String> delayCauses = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> victimRelease = new CompletableFuture<>();
  private volatile boolean isVictimLeaving;
  private volatile boolean leavesAfterEncoding;
  private FaultyCluster cluster;
  private Snapshot snapshot;

  private final class RecordingListener implements JobListener {
    private final JobListener host = cluster.createListener();

    @Override
    public List<WorkerCapacity> listLiveWorkers() {
      return host.listLiveWorkers().stream()
          .map(
              worker -> worker.withDraining(isVictimLeaving && worker.workerId().equals(VICTIM_ID)))
          .toList();
    }

    @Override
    public void reportProgress(JobProgress progress) {
      delayCauses.addAll(progress.holdCauses());
      host.reportProgress(progress);
    }

    @Override
    public ReleaseReport startReleaseReport() {
      return new ReleaseReport() {
        @Override
        public void releaseWorkers(Set<String> workerIds, Set<String> holderIds) {
          if (workerIds.contains(VICTIM_ID)) {
            victimRelease.complete(true);
          }
        }

        @Override
        public boolean isOutdated() {
          return false;
        }
      };
    }

    @Override
    public boolean needsRanking() {
      if (!leavesAfterEncoding) {
        return true;
      }
      isVictimLeaving = true;
      return Futures.await(victimRelease.copy());
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void movesASearchOfResidentRowsOffASlowReducer(int slowCount) throws IOException {
    startCluster(1, COPY_DELAY);
    blockOnSlowWorkers(
        slowCount,
        message ->
            message.request() instanceof ValidateRows
                && cluster.getCounter("resident_searches") > 0);

    assertThat(runSearch(1, 1 << 20).counters())
        .containsKeys("resident_searches", "abandoned_tasks");
  }

  @Test
  void racesATaskAgainIfItsBackupIsOnASlowWorkerToo() throws IOException {
    startCluster(1, COPY_DELAY);
    blockOnSlowWorkers(2, message -> message.request() instanceof LoadTask);

    assertThat(runSearch(1, 1 << 20).counters().get("backups_started")).isGreaterThanOrEqualTo(2);
  }

  @Test
  void movesARunningEncodingFromASlowDiskToReplicas() throws IOException {
    startCluster(2, COPY_DELAY);
    blockOnSlowDisk(EncodingProtocol.EncodeColumns.class);

    assertThat(runSearch(WORKER_COUNT, 512).counters()).containsKey("retries");
  }

  @Test
  void encodesWithoutAHolderThatAnswersOnlySmallRequests() throws IOException {
    startCluster(2, COPY_DELAY);
    cluster.network.setInterceptor(message -> {
      if (message.targetId().equals(VICTIM_ID)
          && !(message.request() instanceof ReadUsage
              || message.request() instanceof EncodingProtocol.ListColumns
              || message.request() instanceof EncodingProtocol.OpenRun)) {
        throw FaultyNetwork.createFailure(message);
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runSearch(WORKER_COUNT, 512).counters()).containsKey("retries");
  }

  @Test
  void encodesUnderTheDriverIfOnlyTheControllersLargeRequestsFail() throws IOException {
    startCluster(1, COPY_DELAY);
    // This id makes worker-1 the controller.
    snapshot = cluster.createSnapshot("snapshot1");
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof EncodingProtocol.PrepareShard
          && message.targetId().equals(VICTIM_ID)
          && !message.sourceId().equals(DRIVER_ID)) {
        throw FaultyNetwork.createFailure(message);
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runSearch(WORKER_COUNT, 512).counters()).containsKey("retries");
  }

  @Test
  void movesAJoinFromASlowDiskToReplicasAndNamesTheDisk() throws IOException {
    startCluster(2, /* copyDelay= */ Duration.ZERO);
    RuleReport expected = runJoin("clean");
    blockOnSlowDisk(PullSlice.class);

    assertThat(runJoin("faulty")).isEqualTo(expected);
    assertThat(delayCauses).containsExactly("the disk of worker-2 is slow or fails");
  }

  /** Such a read would fail when the holder exits. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void endsTheReadsOfOpenStagesFromALeavingHolderWithoutARetry(int replicaCount)
      throws IOException {
    startCluster(replicaCount, COPY_DELAY);
    blockMessages(message -> {
      boolean isRead =
          message.request() instanceof PullSlice
              && message.targetId().equals(VICTIM_ID)
              && cluster.getPhase().equals("search");
      if (isRead) {
        isVictimLeaving = true;
      }
      return isRead;
    });

    assertThat(runSearch(WORKER_COUNT, 512).counters())
        .containsKey("abandoned_tasks")
        .doesNotContainKey("retries");
  }

  @Test
  void handsOverTheRowsOfAHolderThatOnlyTheDriverReaches() throws IOException {
    startCluster(1, COPY_DELAY);
    leavesAfterEncoding = true;
    blockMessages(message ->
        isVictimLeaving
            && message.isRemote()
            && message.targetId().equals(VICTIM_ID)
            && !message.sourceId().equals(DRIVER_ID));

    assertThat(runSearch(WORKER_COUNT, 512).counters()).containsKey("copied_segments");
  }

  @Test
  void copiesTheRowsOfAnApproximateSearchWhoseEarlierDriversRanLong() throws IOException {
    startCluster(1, COPY_DELAY);
    CompletableFuture<Boolean> hasCopy = new CompletableFuture<>();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof SegmentProtocol.CopySegment) {
        hasCopy.complete(true);
      } else if (message.request() instanceof SampleGroups) {
        var _ = Futures.await(hasCopy.copy());
      }
      return cluster.network.deliverMessage(message);
    });

    var _ =
        RuleJob.runJob(
            cluster.getContext(DRIVER_ID),
            new JobSpecification(
                FaultyCluster.createTag("job", 1),
                snapshot,
                JobOptions.DEFAULT.withTask(RuleTask.ofMaxError(new ErrorLimit("1"))),
                /* remainingMillis= */ 0,
                64 << 20,
                List.of(),
                /* savesBaseline= */ false,
                List.of(),
                /* elapsedMillis= */ COPY_DELAY.toMillis()),
            new RecordingListener(),
            SearchConfig.DEFAULT,
            RuleJob.RowOutput.NONE,
            /* waitsForShards= */ true);

    assertThat(hasCopy).isCompleted();
  }

  private void startCluster(int replicaCount, Duration copyDelay) throws IOException {
    cluster =
        new FaultyCluster(
            directory,
            WORKER_COUNT,
            FaultyCluster.Resources.DEFAULT,
            Routing.DIRECT,
            Long.SIZE,
            copyDelay);
    cluster.writeShards(TABLE, replicaCount);
    snapshot = cluster.createSnapshot("snapshot");
  }

  private void blockMessages(Predicate<FaultyNetwork.Message> filter) {
    cluster.network.setInterceptor(message -> {
      if (filter.test(message)) {
        Futures.sleep(Duration.ofDays(1));
      }
      return cluster.network.deliverMessage(message);
    });
  }

  /** The first {@code slowCount} workers that get such a request in the search become slow. */
  private void blockOnSlowWorkers(int slowCount, Predicate<FaultyNetwork.Message> filter) {
    blockMessages(message -> {
      boolean matches = filter.test(message) && cluster.getPhase().equals("search");
      synchronized (slowIds) {
        if (matches && slowIds.size() < slowCount) {
          slowIds.add(message.targetId());
        }
      }
      return (matches || message.request() instanceof RunSpeedTest)
          && slowIds.contains(message.targetId());
    });
  }

  private void blockOnSlowDisk(Class<?> requestType) {
    blockMessages(message -> {
      boolean matches =
          requestType.isInstance(message.request()) && message.targetId().equals(VICTIM_ID);
      if (matches) {
        cluster.getContext(VICTIM_ID).disk().getHealth().setSlow(true);
      }
      return matches;
    });
  }

  private JobStatistics runSearch(int reducerCount, long maxWaveBytes) throws IOException {
    JobOptions options =
        new JobOptions(
            -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, reducerCount);
    JobOutcome outcome =
        DiscoveryJob.runJob(
            cluster.getContext(DRIVER_ID),
            createSpecification("job", options),
            new RecordingListener(),
            NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.WIDE, maxWaveBytes)
                .setStragglerMargin(Duration.ofMillis(reducerCount == 1 ? 100 : 3_000))
                .build());
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(NearMissTable.listExpectedItems(TABLE));
    return outcome.statistics();
  }

  private RuleReport runJoin(String jobId) {
    List<String> names = snapshot.schema().listNames().subList(0, 1);
    Rule rule = new Rule(names, null).withReferences(new TableReference(null, null, names));
    return RuleJob.runJob(
            cluster.getContext(DRIVER_ID),
            createSpecification(jobId, JobOptions.DEFAULT.withTask(RuleTask.ofJoin(rule))),
            new RecordingListener(),
            SearchConfig.DEFAULT,
            RuleJob.RowOutput.NONE,
            /* waitsForShards= */ true)
        .report();
  }

  private JobSpecification createSpecification(String jobId, JobOptions options) {
    return new JobSpecification(FaultyCluster.createTag(jobId, 1), snapshot, options, 0, 64 << 20);
  }
}
