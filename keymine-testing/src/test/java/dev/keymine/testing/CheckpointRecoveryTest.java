package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.checkpoint.LogProtocol.Append;
import dev.keymine.engine.checkpoint.LogProtocol.ReadEntries;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.result.ResultRequests.EnumerateRegion;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.search.CheckpointEntry;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.codec.RequestCodec;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyNetwork.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver that is replaced while the copies of its log are lost or damaged. */
@Timeout(240)
class CheckpointRecoveryTest {
  private static final int WORKER_COUNT = 6;
  private static final String SUCCESSOR_ID = getWorkerId(5);
  private static final JobTag FIRST_TAG = createTag("job", 1);
  private static final SearchConfig CONFIG =
      SearchConfig.builder()
          .setSampleRowCount(16)
          .setWitnessRowCount(8)
          .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
          .setCheckpointInterval(Duration.ZERO)
          .setMaxUnpackedSetCount(16)
          .setMaxRegionItemCount(32)
          .setStragglerMargin(Duration.ofDays(1))
          .build();

  @TempDir Path directory;
  private final RandomTable table = RandomTable.createUniform(new SplittableRandom(1), 12, 150, 6);
  private FaultyCluster cluster;
  private Snapshot snapshot;

  /** The holders that have committed an entry that stalls the first driver. */
  private final Set<String> holderIds = ConcurrentHashMap.newKeySet();

  private final Set<Long> stallingEntryIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
  private volatile Map<String, String> hostsByWorkerId = Map.of();
  private volatile Thread firstDriver = new Thread();

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FaultyCluster(directory, WORKER_COUNT, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(table, WORKER_COUNT);
    snapshot = cluster.createSnapshot("snapshot");
  }

  @AfterEach
  void stopCluster() throws InterruptedException {
    firstDriver.interrupt();
    stallEnd.complete(true);
    firstDriver.join();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void resumesUnlessAllCopiesAreLostWithTheDriver(int lostCopyCount) throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasPivot);
    stopFirstDriver();
    for (String workerId : List.copyOf(holderIds).subList(0, lostCopyCount)) {
      restartWithoutLog(workerId);
    }

    assertThat(runSuccessor().containsKey("checkpoints_restored")).isEqualTo(lostCopyCount < 3);
  }

  @Test
  void replacesEachLostCopyWithoutFurtherProgress() throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasPivot);
    List<String> lostIds = new ArrayList<>();
    for (String workerId : List.copyOf(holderIds)) {
      cluster.network.dropLink(DRIVER_ID, workerId);
      lostIds.add(workerId);
      waitUntil(
          "another worker has the copy",
          () -> holderIds.stream().filter(id -> !lostIds.contains(id)).count() == 3);
    }
    stopFirstDriver();
    for (String workerId : lostIds) {
      restartWithoutLog(workerId);
    }
    cluster.network.restoreLinks();

    assertThat(runSuccessor()).containsEntry("checkpoints_restored", 1L);
  }

  @Test
  void keepsItsCopiesOnThreeHostsBesideTheDrivers() {
    hostsByWorkerId = Map.of(getWorkerId(1), DRIVER_ID, getWorkerId(3), getWorkerId(2));

    stallFirstDriver(CheckpointRecoveryTest::hasPivot);

    assertThat(holderIds.stream().map(id -> hostsByWorkerId.getOrDefault(id, id)))
        .containsExactlyInAnyOrder(getWorkerId(2), getWorkerId(4), getWorkerId(5));
  }

  @Test
  void resumesFromTheCommitBeforeATornEntry() throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasPivot);
    stopFirstDriver();
    for (String workerId : holderIds) {
      cluster.killWorker(workerId);
      byte[] content = Files.readAllBytes(getLogFile(workerId));
      Files.write(getLogFile(workerId), Arrays.copyOf(content, content.length - 1));
      cluster.startWorker(workerId);
    }

    assertThat(runSuccessor()).containsEntry("checkpoints_restored", 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAnotherCopyIfAnEntryIsUnreadable(int failureCount) throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasPivot);
    stopFirstDriver();
    AtomicInteger readCount = new AtomicInteger();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ReadEntries && readCount.incrementAndGet() <= failureCount) {
        throw new KeymineException(ErrorCode.STATE_LOST, "Injected fault");
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runSuccessor().containsKey("checkpoints_restored")).isEqualTo(failureCount < 3);
  }

  @Test
  void refusesTheAppendsOfADeposedDriver() throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasPivot);
    CompletableFuture<ErrorCode> refusal = new CompletableFuture<>();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ReadEntries) {
        var _ = Futures.await(refusal.copy());
      }
      try {
        return deliverUnlessStalled(message);
      } catch (KeymineException e) {
        if (message.request() instanceof Append append && append.tag().equals(FIRST_TAG)) {
          refusal.complete(e.getCode());
        }
        throw e;
      }
    });

    assertThat(runSuccessor()).containsEntry("checkpoints_restored", 1L);
    assertThat(refusal).isCompletedWithValue(ErrorCode.STALE_EPOCH);
  }

  @Test
  void continuesAnEnumerationFromItsFinishedRegions() throws Exception {
    stallFirstDriver(CheckpointEntry.Output.class::isInstance);
    stopFirstDriver();
    Set<Long> resentIds = ConcurrentHashMap.newKeySet();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof Append append && holderIds.contains(message.targetId())) {
        append.entries().forEach(entry -> resentIds.add(entry.entryId()));
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runSuccessor()).containsKey("result_regions_restored");
    assertThat(resentIds).doesNotContainAnyElementsOf(stallingEntryIds);
  }

  @Test
  void repeatsNoFinishedTaskOfAnOpenPivot() throws Exception {
    stallFirstDriver(CheckpointRecoveryTest::hasHalfFinishedPivot);
    stopFirstDriver();
    Set<Integer> filterCounts = ConcurrentHashMap.newKeySet();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof PackRows pack) {
        filterCounts.add(pack.streams().getFirst().scope().size());
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runSuccessor()).doesNotContainKey("cells");
    assertThat(filterCounts).contains(1);
  }

  @Test
  void findsTheSetsAgainWhoseOnlyHolderWasLost() throws Exception {
    AtomicInteger reportCount = new AtomicInteger();
    stallFirstDriver(
        CheckpointRecoveryTest::hasPivot,
        message -> {
          Object reply = deliverUnlessStalled(message);
          if (reply instanceof ValidateRows.Reply round
              && !round.reports().reports().isEmpty()
              && reportCount.incrementAndGet() <= 2) {
            // The first reducer keeps the sets, and prunes by them. The second loses them.
            if (reportCount.get() == 2) {
              cluster.getContext(message.targetId()).jobs().expireJobs(Duration.ZERO);
            }
            throw FaultyNetwork.createFailure(message);
          }
          return reply;
        });
    assertThat(reportCount).hasValueGreaterThan(2);
    stopFirstDriver();

    assertThat(runSuccessor()).containsEntry("checkpoints_restored", 1L);
  }

  /** Each checkpoint lacks the sets that only the driver and the reducers had at that moment. */
  @Test
  void resumesFromEachCheckpointWithoutTheLaterSets() throws IOException {
    CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "job");
    var _ = runCheckedJob(DRIVER_ID, FIRST_TAG);
    List<SavedCheckpoint> checkpoints = recorder.listCheckpoints();

    assertThat(checkpoints).hasSizeGreaterThan(3);
    for (int i = 0; i < checkpoints.size(); i += Math.ceilDiv(checkpoints.size(), 16)) {
      checkpoints.get(i).storeOnWorker(cluster, getWorkerId(1), createTag("resumed-" + i, 1));
      assertThat(runCheckedJob(SUCCESSOR_ID, createTag("resumed-" + i, 2)))
          .containsEntry("checkpoints_restored", 1L);
    }
  }

  /**
   * Starts the first driver, and holds back its other requests once it has sent an entry that
   * {@code stalls} accepts. Returns when three holders have committed that entry.
   */
  private void stallFirstDriver(Predicate<CheckpointEntry> stalls) {
    stallFirstDriver(stalls, this::deliverUnlessStalled);
  }

  private void stallFirstDriver(
      Predicate<CheckpointEntry> stalls, FaultyNetwork.Interceptor others) {
    cluster.network.setInterceptor(message -> {
      if (!(message.request() instanceof Append append) || !append.tag().equals(FIRST_TAG)) {
        return others.interceptMessage(message);
      }
      synchronized (stallingEntryIds) {
        append.entries().stream()
            .filter(entry -> stalls.test(CheckpointEntry.decodeEntry(entry.content())))
            .limit(stallingEntryIds.isEmpty() ? 1 : 0)
            .forEach(entry -> stallingEntryIds.add(entry.entryId()));
      }
      boolean isStalling =
          append.entries().stream()
              .anyMatch(entry -> stalls.test(CheckpointEntry.decodeEntry(entry.content())));
      Append.Reply reply = (Append.Reply) cluster.network.deliverMessage(message);
      if (isStalling && reply.missingIndexes().length == 0) {
        holderIds.add(message.targetId());
      }
      return reply;
    });
    firstDriver =
        Thread.startVirtualThread(() -> {
          try {
            var _ = runJob(DRIVER_ID, FIRST_TAG);
          } catch (KeymineException e) {
            assertThat(e.getCode()).isIn(ErrorCode.CANCELLED, ErrorCode.STALE_EPOCH);
          }
        });
    waitUntil("three holders have the entry", () -> holderIds.size() >= 3);
  }

  private Object deliverUnlessStalled(Message message) {
    boolean isFirstDriver =
        FIRST_TAG.equals(
            RequestCodec.forType(message.request().getClass()).findTag(message.request()));
    if (isFirstDriver && message.request() instanceof FinishJob) {
      return Acknowledgement.INSTANCE;
    }
    // The enumeration waits for the regions of other workers, and races none before the margin.
    if (isFirstDriver
        && !(message.request() instanceof Append)
        && (!stallingEntryIds.isEmpty() || message.request() instanceof EnumerateRegion)) {
      var _ = Futures.await(stallEnd.copy());
      throw FaultyNetwork.createFailure(message);
    }
    return cluster.network.deliverMessage(message);
  }

  private void stopFirstDriver() throws InterruptedException {
    firstDriver.interrupt();
    firstDriver.join();
    // Its last notifications may still be sent, and would keep a restarting worker busy.
    stallEnd.complete(true);
    waitUntil(
        "no append is active",
        () ->
            cluster.network.listActiveMessages().stream()
                .noneMatch(message -> message.request() instanceof Append));
  }

  private void restartWithoutLog(String workerId) throws IOException {
    cluster.killWorker(workerId);
    Files.delete(getLogFile(workerId));
    cluster.startWorker(workerId);
  }

  private Path getLogFile(String workerId) {
    return directory.resolve(workerId, "checkpoints", "job.checkpoint");
  }

  private Map<String, Long> runSuccessor() throws IOException {
    return runCheckedJob(SUCCESSOR_ID, createTag("job", 2));
  }

  /** Returns the counters of a job whose result equals the reference. */
  private Map<String, Long> runCheckedJob(String driverId, JobTag tag) throws IOException {
    JobOutcome outcome = runJob(driverId, tag);
    NextNightPropertyTest.assertMatchesReference(outcome, table, JobOptions.DEFAULT, tag.jobId());
    return outcome.statistics().counters();
  }

  private JobOutcome runJob(String driverId, JobTag tag) {
    JobListener listener =
        new JobListener() {
          @Override
          public List<WorkerCapacity> listLiveWorkers() {
            return cluster.createListener().listLiveWorkers();
          }

          @Override
          public String getHost(String workerId) {
            return hostsByWorkerId.getOrDefault(workerId, workerId);
          }

          @Override
          public void reportProgress(JobProgress progress) {}
        };
    JobOptions options =
        new JobOptions(
            -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, WORKER_COUNT);
    long memoryBytes = FaultyCluster.Resources.DEFAULT.driverMemoryBytes();
    return DiscoveryJob.runJob(
        cluster.getContext(driverId),
        new JobSpecification(tag, snapshot, options, 0, memoryBytes),
        listener,
        CONFIG);
  }

  private static boolean hasPivot(CheckpointEntry entry) {
    return entry instanceof CheckpointEntry.Finished finished
        && !finished.regions().pivots().isEmpty();
  }

  private static boolean hasHalfFinishedPivot(CheckpointEntry entry) {
    return entry instanceof CheckpointEntry.Finished finished
        && finished.openPivots().pivots().stream()
            .anyMatch(pivot -> !pivot.isFinished() && pivot.finishedRowCount() > 0);
  }
}
