package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.checkpoint.LogProtocol;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.EncodingProtocol;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.RenewLease;
import dev.keymine.engine.search.CheckpointEntry;
import dev.keymine.engine.search.fingerprint.protocol.CheckFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FetchFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.SortFingerprints;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.engine.shuffle.protocol.ReleaseLease;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import dev.keymine.engine.shuffle.worker.LeaseKey;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.server.state.JobTable;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyCluster.Resources;
import dev.keymine.testing.FaultyNetwork.Message;
import dev.keymine.testing.reference.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that last, that end a job early, or that replace its driver. */
@ChecksThreadLeaks
@Timeout(60)
class FaultScenarioTest {
  private static final int WORKER_COUNT = 3;
  private static final int VICTIM_INDEX = 2;
  private static final String VICTIM_ID = FaultyCluster.getWorkerId(VICTIM_INDEX);
  private static final String PEER_ID = FaultyCluster.getWorkerId(1);
  private static final List<String> VICTIM_SHARDS = List.of(FaultyCluster.getShardId(VICTIM_INDEX));
  private static final SearchConfig CONFIG =
      NearMissTable.createSearchConfig(SearchConfig.ShuffleMode.CHEAPEST);
  private static final JobTag TAG = createTag("job", 1);

  @TempDir Path directory;
  private RandomTable table = NearMissTable.create(new SplittableRandom(1), VICTIM_INDEX, "id-");
  private FaultyCluster cluster;
  private Snapshot snapshot;

  @AfterEach
  void assertNothingLeaked() {
    try (FaultyCluster closed = cluster) {
      closed.network.restoreLinks();
      closed.assertNothingLeaked(snapshot);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DICTIONARY", "SUSPECT_SEND", "VALIDATION_TREE", "VALIDATION"})
  void endsPartialAndNamesTheShardIfItStaysUnreachableUntilTheTimeout(FaultPoint point)
      throws IOException {
    startCluster(Resources.DEFAULT);
    FaultTrigger trigger =
        FaultTrigger.installTrigger(
            cluster,
            point,
            VICTIM_ID,
            0,
            message -> {
              cluster.network.pauseNode(VICTIM_ID);
              return cluster.network.deliverMessage(message);
            });

    JobOutcome outcome = cluster.runJob(DRIVER_ID, TAG, snapshot, 2000, CONFIG);

    assertThat(trigger.hasFired()).isTrue();
    assertThat(outcome.formatPartialReason()).isEqualTo("timeout");
    assertThat(outcome.unreachableShards()).isEqualTo(VICTIM_SHARDS);
    assertThat(outcome.result().checkedLevel())
        .isEqualTo(point == FaultPoint.DICTIONARY ? -1 : point == FaultPoint.SUSPECT_SEND ? 0 : 1);
    assertWholeLevels(outcome);
  }

  @Test
  void holdsTheJobWhileTheOnlyCopyOfAShardIsChanged() throws IOException {
    startCluster(Resources.DEFAULT);
    Path file = cluster.getShardFile(VICTIM_ID, VICTIM_INDEX);
    String original = Files.readString(file);
    cluster.killWorker(VICTIM_ID);
    Files.writeString(file, original.replace("another", "ANOTHER"));
    cluster.startWorker(VICTIM_ID);

    CompletableFuture<JobOutcome> job = startJob(DRIVER_ID, TAG);
    waitUntil("the job is held", () -> cluster.getUnreachableShards().equals(VICTIM_SHARDS));
    waitUntil("the job is held for the file", cluster::isHeldForFiles);
    Files.writeString(file, original);

    assertComplete(job.join());
    assertThat(cluster.getUnreachableShards()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"OPEN_ENCODING", "DICTIONARY", "NARROW_SEND", "SUSPECT_SEND", "WIDE_SEND"})
  void completesWhileTwoWorkersStayCutOffFromEachOther(FaultPoint point) throws IOException {
    startCluster(Resources.DEFAULT);
    FaultTrigger.installTrigger(
        cluster,
        point,
        VICTIM_ID,
        0,
        message -> {
          cluster.network.dropLink(VICTIM_ID, PEER_ID);
          return cluster.network.deliverMessage(message);
        });

    assertComplete(runJob());
    assertThat(cluster.network.listDroppedMessages()).isNotEmpty();
  }

  @Test
  void holdsTheJobWhileAHolderCanSendToNoOtherWorker() throws IOException {
    startCluster(Resources.DEFAULT);
    cluster.network.dropLink(VICTIM_ID, PEER_ID);
    cluster.network.dropLink(VICTIM_ID, DRIVER_ID);

    CompletableFuture<JobOutcome> job = startJob(DRIVER_ID, TAG);
    waitUntil("the job is held", () -> cluster.getUnreachableShards().equals(VICTIM_SHARDS));
    assertThat(cluster.isHeldForFiles()).isFalse();
    cluster.network.restoreLinks();

    assertComplete(job.join());
    assertThat(cluster.getUnreachableShards()).isEmpty();
  }

  @Test
  void countsOneAttemptWhenEverySenderDeliversItsRowsTwice() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicInteger repeatCount = new AtomicInteger();
    cluster.network.setInterceptor(message -> {
      if (findShuffleTag(message.request()) != null) {
        var _ = cluster.network.deliverMessage(message);
        repeatCount.incrementAndGet();
      }
      return cluster.network.deliverMessage(message);
    });

    JobOutcome outcome = runJob();

    assertComplete(outcome);
    assertThat(repeatCount).hasPositiveValue();
    assertThat(outcome.statistics().counters()).doesNotContainKey("retries");
  }

  @Test
  void repeatsATaskWhoseSliceLacksRecords() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicBoolean dropping = new AtomicBoolean(true);
    cluster.network.setInterceptor(message -> {
      Object reply = cluster.network.deliverMessage(message);
      // A stream with fewer than two records is never read.
      return reply instanceof PullSlice.Page page
              && cluster.getPhase().equals("search")
              && !page.blocks().isEmpty()
              && page.blocks().getFirst().records().length() > 64
              && dropping.getAndSet(false)
          ? new PullSlice.Page(List.of(), page.nextRun())
          : reply;
    });

    JobOutcome outcome = runJob();

    assertComplete(outcome);
    assertThat(outcome.statistics().counters()).containsEntry("retries", 1L);
  }

  @Test
  void gathersTheTableAgainAfterAReservationHasDroppedIt() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicBoolean reclaiming = new AtomicBoolean(true);
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof SampleRows && reclaiming.getAndSet(false)) {
        cluster.reclaimMemory(DRIVER_ID);
      }
      return cluster.network.deliverMessage(message);
    });

    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, TAG, snapshot, JobOptions.DEFAULT, SearchConfig.DEFAULT);

    assertComplete(outcome);
    assertThat(outcome.statistics().counters())
        .containsEntry("retries", 1L)
        .containsEntry("gatherers", 2L);
  }

  @Test
  void repeatsAWaveWhoseFingerprintsWereNotAllFetched() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicBoolean dropping = new AtomicBoolean(true);
    cluster.network.setInterceptor(message -> {
      Object reply = cluster.network.deliverMessage(message);
      if (reply instanceof FetchFingerprints.Reply fetched
          && ((FetchFingerprints) message.request()).selections().isEmpty()
          && fetched.partitions().getFirst().length() > 0
          && dropping.getAndSet(false)) {
        return new FetchFingerprints.Reply(
            Collections.nCopies(fetched.partitions().size(), ByteSlice.allocate(0)));
      }
      return reply;
    });

    JobOutcome outcome = runJob();

    assertComplete(outcome);
    assertThat(outcome.statistics().counters()).containsEntry("retries", 1L);
  }

  @Test
  void releasesATaskWhoseReleaseWasLostWhenTheNextOneIsLoaded() throws IOException {
    startCluster(Resources.DEFAULT);
    Set<Long> unclosedIds = ConcurrentHashMap.newKeySet();
    Set<Long> leakedIds = ConcurrentHashMap.newKeySet();

    cluster.network.setInterceptor(message -> {
      if (message.targetId().equals(VICTIM_ID) && message.request() instanceof ReleaseLease close) {
        unclosedIds.add(close.leaseId());
        return Acknowledgement.INSTANCE;
      }

      List<Long> earlierIds = List.copyOf(unclosedIds);
      Object reply = cluster.network.deliverMessage(message);
      if (message.targetId().equals(VICTIM_ID) && message.request() instanceof LoadTask open) {
        earlierIds.stream()
            .filter(id -> id < open.taskId() && LongStream.of(open.openIds()).noneMatch(id::equals))
            .filter(this::hasLease)
            .forEach(leakedIds::add);
      }
      return reply;
    });

    assertComplete(runJob());
    assertThat(unclosedIds).hasSizeGreaterThan(2);
    assertThat(leakedIds).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 0", "true, 0"})
  void resumesFromTheCheckpointAndFencesTheOldDriver(boolean replayOldRequests, int minPivotCount)
      throws IOException {
    startCluster(Resources.DEFAULT);
    Queue<Message> oldMessages = new ConcurrentLinkedQueue<>();
    // Pivots run concurrently, so few saves may follow the first finished one.
    int minSaveCount = minPivotCount == 0 ? 8 : 2;
    Queue<Long> storedProgress = new ConcurrentLinkedQueue<>();
    Queue<Long> newProgress = new ConcurrentLinkedQueue<>();
    AtomicBoolean hasPivots = new AtomicBoolean();
    AtomicInteger saveCount = new AtomicInteger();
    CompletableFuture<Void> fenced = new CompletableFuture<>();
    Queue<CompletableFuture<?>> replays = new ConcurrentLinkedQueue<>();
    cluster.network.setInterceptor(message -> {
      JobTag tag = findShuffleTag(message.request());
      if (TAG.equals(tag)) {
        oldMessages.add(message);
        if (saveCount.get() >= minSaveCount) {
          fenced.join();
        }
      } else if (tag != null) {
        fenced.complete(null);
        if (replayOldRequests && oldMessages.poll() instanceof Message old) {
          replays.add(cluster.network.deliverAfter(old, () -> {}));
        }
      }
      Object reply = cluster.network.deliverMessage(message);
      if (reply instanceof LogProtocol.ReadCommit.Reply stored && stored.commit() != null) {
        storedProgress.add(stored.commit().progress());
      } else if (message.request() instanceof LogProtocol.Append append) {
        if (!append.tag().equals(TAG)) {
          newProgress.add(append.commit().progress());
        } else if (!append.entries().isEmpty()) {
          hasPivots.compareAndSet(false, countFinishedPivots(append) >= minPivotCount);
          saveCount.addAndGet(hasPivots.get() ? 1 : 0);
        }
      }
      return reply;
    });
    CompletableFuture<JobOutcome> oldDriver = startJob(DRIVER_ID, TAG);
    waitUntil(
        "some checkpoints are saved", () -> saveCount.get() >= minSaveCount || oldDriver.isDone());
    assertThat(oldDriver.isDone()).as("ended after %s saves", saveCount).isFalse();

    JobOutcome outcome = startJob(PEER_ID, createTag("job", 2)).join();

    assertComplete(outcome);
    assertThat(outcome.statistics().counters())
        .containsEntry("checkpoints_restored", 1L)
        .doesNotContainKey("retries");
    assertThat(Collections.min(newProgress))
        .isGreaterThanOrEqualTo(Collections.max(storedProgress));
    assertThat(replays.isEmpty()).isEqualTo(!replayOldRequests);
    replays.forEach(replay -> assertFailsWith(replay, ErrorCode.STALE_EPOCH));
    assertFailsWith(oldDriver, ErrorCode.STALE_EPOCH);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "ENCODE_PLAN",
        "DICTIONARY",
        "STORE_COLUMNS",
        "SAMPLE",
        "NARROW_BLOCK",
        "SUSPECT_SEND",
        "VALIDATION_TREE",
        "VALIDATION",
        "CHECKPOINT",
        "RANK"
      })
  void releasesEverythingWhenItIsCancelled(FaultPoint point) throws IOException {
    startCluster(Resources.DEFAULT);
    Thread driver = Thread.currentThread();
    FaultTrigger.installTrigger(
        cluster,
        point,
        VICTIM_ID,
        0,
        message -> {
          driver.interrupt();
          return cluster.network.deliverMessage(message);
        });

    assertThatThrownBy(this::runJob)
        .isInstanceOfSatisfying(
            KeymineException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CANCELLED));
    assertThat(Thread.interrupted()).isTrue();

    assertComplete(cluster.runJob(DRIVER_ID, createTag("next", 1), snapshot, 0, CONFIG));
    // A cancelled driver cannot tell that it has no successor, so its checkpoints stay until the
    // leader names the job as final.
    cluster.removeCheckpoints(TAG.jobId());
  }

  @Test
  void renewsTheLeaseOfAReducerThatWaitsForAnother() throws IOException {
    startCluster(Resources.DEFAULT);
    CompletableFuture<Void> renewal = new CompletableFuture<>();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof RenewLease && message.targetId().equals(PEER_ID)) {
        renewal.complete(null);
      } else if (message.request() instanceof CheckFingerprints
          && message.targetId().equals(VICTIM_ID)) {
        var _ = Futures.await(renewal.copy());
      }
      return cluster.network.deliverMessage(message);
    });

    assertComplete(runJob());
    assertThat(renewal).isDone();
  }

  @Test
  void endsPartialWhenADiskIsFull() throws IOException {
    startCluster(
        new Resources(Resources.DEFAULT.memoryBytes(), 100, Resources.DEFAULT.driverMemoryBytes()));

    JobOutcome outcome = runJob();

    assertThat(outcome.formatPartialReason()).isEqualTo("disk_full");
    assertThat(outcome.result().checkedLevel()).isEqualTo(-1);
    assertWholeLevels(outcome);
  }

  /** A timeout makes the search secure single levels first, which must not cost a level. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversWholeLevelsIfTheCoverIsTooLargeForTheDriver(boolean limitsTime) throws IOException {
    table = createRandomTable(21, 40, 3);
    // This holds 400 sets. Level 4 needs about 470 to 520, depending on the order of the pairs, and
    // a limit in that range would let either job end on either side of it.
    startCluster(new Resources(Resources.DEFAULT.memoryBytes(), Long.MAX_VALUE, 16_000));
    // The shuffle of the first pivot blocks until the search of all levels has used up
    // its time.
    AtomicBoolean blocking = new AtomicBoolean(limitsTime);
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof PackRows send
          && send.streams().getFirst().conflicts() == null
          && cluster.getPhase().equals("search")
          && blocking.getAndSet(false)) {
        Futures.sleep(Duration.ofDays(1));
      }
      return cluster.network.deliverMessage(message);
    });

    SearchConfig config =
        NearMissTable.createConfigBuilder(CONFIG.shuffleMode(), CONFIG.maxWaveBytes()).build();
    JobOutcome outcome = cluster.runJob(DRIVER_ID, TAG, snapshot, limitsTime ? 10_000 : 0, config);

    assertThat(blocking).isFalse();
    assertThat(outcome.formatPartialReason()).isEqualTo("result_too_large");
    int nextLevel = outcome.result().checkedLevel() + 1;
    assertThat(nextLevel).isGreaterThan(2);
    assertThat(
            cluster
                .runJob(DRIVER_ID, createTag("next", 1), snapshot, 0, nextLevel, config)
                .formatPartialReason())
        .as("a job that asks for just one more level")
        .isEqualTo("result_too_large");
    assertWholeLevels(outcome);
  }

  /** The probes take more than the 30% of the timeout that a search of all levels gets. */
  @Test
  void noShareOfTheTimeoutInterruptsTheProbesForNearDuplicates() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicBoolean probeEnded = new AtomicBoolean();
    FaultTrigger.installTrigger(
        cluster,
        FaultPoint.PROBE_SEND,
        VICTIM_ID,
        0,
        message -> {
          Futures.sleep(Duration.ofSeconds(5));
          probeEnded.set(cluster.getFinishedPivotCount() == 0);
          return cluster.network.deliverMessage(message);
        });

    assertComplete(cluster.runJob(DRIVER_ID, TAG, snapshot, 15_000, CONFIG));

    assertThat(probeEnded).isTrue();
  }

  private static RandomTable createRandomTable(int columnCount, int rowCount, int valueCount) {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        columnCount,
        Stream.generate(
                () -> random.ints(columnCount, 0, valueCount).mapToObj(Integer::toString).toList())
            .limit(rowCount)
            .toList());
  }

  private void startCluster(Resources resources) throws IOException {
    cluster = FaultyCluster.createWithoutCopies(directory, WORKER_COUNT, resources);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
  }

  /** The victim crashes whenever it encodes its shard, and is restarted. */
  @Test
  void endsAJobThatCrashesAWorkerAsOftenAsItMayLoseItsDriver() throws IOException {
    startCluster(Resources.DEFAULT);
    AtomicBoolean isCrashDue = new AtomicBoolean();
    AtomicBoolean isReleased = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof FinishJob finish && finish.tag().equals(TAG)) {
        isReleased.set(true);
      }
      if (message.targetId().equals(VICTIM_ID)
          && message.request() instanceof EncodingProtocol.PrepareShard) {
        isCrashDue.set(true);
        // The crash interrupts this handler.
        Futures.await(new CompletableFuture<>());
      }
      return cluster.network.deliverMessage(message);
    });
    // This cluster reports a crash at once.
    SearchConfig config = SearchConfig.builder().setCrashDetectionTime(Duration.ZERO).build();
    CompletableFuture<JobOutcome> job =
        CompletableFuture.supplyAsync(
            () -> cluster.runJob(DRIVER_ID, TAG, snapshot, 0, config), Thread::startVirtualThread);

    int crashCount = 0;
    for (; crashCount <= JobTable.MAX_LOST_HOST_COUNT; crashCount++) {
      waitUntil("the victim crashes or the job ends", () -> isCrashDue.get() || job.isDone());
      if (job.isDone()) {
        break;
      }
      cluster.killWorker(VICTIM_ID);
      // Otherwise a relay could repeat the request of the same attempt on the new process.
      waitUntil(
          "the attempt ends",
          () ->
              cluster.network.listActiveMessages().stream()
                  .noneMatch(
                      message -> message.request() instanceof EncodingProtocol.EncodeSnapshot));
      isCrashDue.set(false);
      if (crashCount == JobTable.MAX_LOST_HOST_COUNT) {
        cluster.network.setInterceptor(cluster.network::deliverMessage);
      }
      cluster.startWorker(VICTIM_ID);
    }
    waitUntil("the job ends", job::isDone);

    assertThat(crashCount)
        .as("crashes that the job has caused")
        .isLessThanOrEqualTo(JobTable.MAX_LOST_HOST_COUNT);
    assertThatThrownBy(job::join).hasMessageContaining("lost workers in 20 attempts");
    waitUntil("the job releases its state", isReleased::get);
  }

  private JobOutcome runJob() {
    return cluster.runJob(DRIVER_ID, TAG, snapshot, 0, CONFIG);
  }

  private CompletableFuture<JobOutcome> startJob(String driverId, JobTag tag) {
    return CompletableFuture.supplyAsync(
        () -> cluster.runJob(driverId, tag, snapshot, 0, CONFIG), Thread::startVirtualThread);
  }

  private boolean hasLease(long leaseId) {
    return cluster.getContext(VICTIM_ID).jobs().hasResource(TAG, new LeaseKey(leaseId));
  }

  private static int countFinishedPivots(LogProtocol.Append request) {
    return request.entries().stream()
        .mapToInt(entry ->
            CheckpointEntry.decodeEntry(entry.content())
                    instanceof CheckpointEntry.Finished finished
                ? finished.regions().pivots().size()
                : 0)
        .sum();
  }

  private static @Nullable JobTag findShuffleTag(Request<?> request) {
    return switch (request) {
      case LoadTask load -> load.tag();
      case PackRows send -> send.tag();
      case PullSlice pull -> pull.tag();
      case SortFingerprints sort -> sort.tag();
      case FetchFingerprints fetch -> fetch.tag();
      case ReleaseLease close -> close.tag();
      default -> null;
    };
  }

  private static void assertFailsWith(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(() -> Futures.await(future))
        .isInstanceOfSatisfying(
            KeymineException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private void assertComplete(JobOutcome outcome) throws IOException {
    assertThat(outcome.formatPartialReason()).isNull();
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(NearMissTable.listExpectedItems(table));
  }

  private void assertWholeLevels(JobOutcome outcome) throws IOException {
    Set<String> missing = new HashSet<>(NearMissTable.listExpectedItems(table));
    assertThat(EngineScenario.listItems(outcome.result()))
        .as("every item is true")
        .allMatch(missing::remove);
    assertThat(missing)
        .isNotEmpty()
        .allMatch(line -> Item.parse(line).lhs().size() > outcome.result().checkedLevel());
  }
}
