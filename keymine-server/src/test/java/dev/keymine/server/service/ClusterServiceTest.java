package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobOptions.Priority;
import dev.keymine.api.JobState;
import dev.keymine.api.JobView;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerView;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import dev.keymine.server.Fixtures;
import dev.keymine.server.TestCluster;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.node.WorkerNode;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterServiceTest {
  /** The last row of the second shard is the only one that breaks zip -> city. */
  private static final List<String> SHARDS =
      List.of("id,zip,city\n1,10,a\n2,20,b\n3,20,b\n", "id,zip,city\n4,30,a\n5,10,c\n");

  private static final String EXPECTED = "FD 0->1\nFD 0->2\nUCC 0\n";
  private static final User ADMIN = User.ADMIN;
  private static final User ANA = new User("ana", false, false, List.of("."));

  @TempDir Path directory;
  private TestCluster cluster;

  // The drivers of blockDrivers wait for driversReleased before they search.
  private final BlockingQueue<JobTag> startedDrivers = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> driversReleased = new CompletableFuture<>();
  private final AtomicInteger interruptCount = new AtomicInteger();

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void runsAJobAndAnswersAnEqualOneFromItsResult() throws IOException {
    ClusterService service = startCluster(1, 2);
    JobView job = assertCompletes(submitJob(JobOptions.DEFAULT));
    assertThat(job.keyCount()).isEqualTo(1);
    assertThat(job.dependencyCount()).isEqualTo(2);
    assertThat(job.statistics().rowCount()).isEqualTo(5);

    JobView repeated = service.submitJob(ANA, "addresses", JobOptions.DEFAULT, "request");
    assertThat(repeated.state()).isEqualTo(JobState.COMPLETE);
    assertThat(repeated.reusedJobId()).isEqualTo(job.id());
    assertThat(repeated.message()).contains("stored result of job " + job.id());
    service.deleteJob(ADMIN, job.id());
    service.deleteSnapshot(ADMIN, "addresses", null);
    assertThat(service.submitJob(ANA, "addresses", JobOptions.DEFAULT, "request").id())
        .isEqualTo(repeated.id());
    assertThat(assertCompletes(repeated.id()).resultChecksum()).isEqualTo(job.resultChecksum());
  }

  @Test
  void enforcesTokensAndPermissions() throws IOException {
    ClusterService service = startCluster(1, 2);
    assertThat(service.authenticate(cluster.getAdminToken())).isEqualTo(ADMIN);
    String token = Identifiers.generateToken();
    service.manageUsers(ADMIN).addUser(ANA, token);

    User ana = service.authenticate(token);
    assertThat(ana).isEqualTo(ANA.withIdentity(ana.id(), false));
    JobOptions high = Fixtures.createOptions(-1, 0, Priority.HIGH);
    assertCode(() -> service.submitJob(ana, "addresses", high, null), ErrorCode.PERMISSION_DENIED);
    assertCode(() -> service.manageUsers(ana), ErrorCode.PERMISSION_DENIED);
    assertCode(() -> service.setWorkerDraining(ana, "worker-0", true), ErrorCode.PERMISSION_DENIED);
    assertCode(
        () ->
            service.manageUsers(ADMIN).addUser(new User("a\nb", false, false, List.of(".")), token),
        ErrorCode.INVALID_ARGUMENT);

    service.createSnapshot(ADMIN, defineSnapshot("shared", 2), List.of("ana"), null);
    assertThat(service.explain(ana, "shared", List.of("zip"), "city", false).witness())
        .extracting(row -> row.values().get("city"))
        .containsExactlyInAnyOrder("a", "c");
    service.changeReaders(ADMIN, "shared", List.of(), List.of("ana"));
    assertCode(
        () -> service.explain(ana, "shared", List.of("zip"), "city", false),
        ErrorCode.PERMISSION_DENIED);

    service.manageUsers(ADMIN).revokeUser("ana");
    assertCode(() -> service.authenticate(token), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void createsASnapshotOncePerRequestAndOnlyWithEveryShard() throws IOException {
    ClusterService service = startCluster(1, 3);
    SnapshotDefinition definition = defineSnapshot("second", 2);
    List<SnapshotView> views =
        Futures.mapConcurrently(
            List.of(0, 1, 2, 3), 4, _ -> service.createSnapshot(ANA, definition, List.of(), "r"));
    assertThat(Set.copyOf(views)).containsExactly(service.getSnapshot(ADMIN, "second"));
    assertCode(
        () -> service.createSnapshot(ANA, definition, List.of(), "other"), ErrorCode.CONFLICT);

    assertCode(() -> service.removeWorker(ADMIN, "worker-2"), ErrorCode.CONFLICT);
    cluster.stopWorker("worker-2");
    assertThat(
            service
                .createSnapshot(ANA, defineSnapshot("third", 2), List.of(), null)
                .snapshot()
                .countRows())
        .isEqualTo(5);
    SnapshotDefinition larger = defineSnapshot("larger", 3);
    assertThatThrownBy(() -> service.createSnapshot(ANA, larger, List.of(), null))
        .hasMessageContaining("worker-2");
    service.removeWorker(ADMIN, "worker-2");
    assertThatThrownBy(() -> service.createSnapshot(ANA, larger, List.of(), null))
        .hasMessageContaining("Found 2 shards");
  }

  @Test
  void aChangeOfLeaderNeitherRestartsADriverNorLosesItsResult() throws Exception {
    ClusterService oldLeader = startCluster(3, 2);
    for (ClusterService service : cluster.listServices()) {
      waitUntil(() -> service.getNodeStatus().ready());
      if (!service.equals(oldLeader)) {
        assertThatThrownBy(() -> service.listSnapshots(ADMIN))
            .hasFieldOrPropertyWithValue("leaderUrl", oldLeader.getNodeStatus().leaderUrl());
      }
    }
    blockDrivers();
    String jobId = submitJob(JobOptions.DEFAULT);
    takeStartedDriver();
    cluster.stopCoordinator(oldLeader.getNodeStatus().id());
    driversReleased.complete(true);
    assertCompletes(jobId);
    assertThat(startedDrivers).isEmpty();
    assertThat(interruptCount).hasValue(0);
  }

  @Test
  void resultsAndRunningDriversSurviveARestartOfTheCoordinator() throws Exception {
    startCluster(1, 2);
    JobView before = assertCompletes(submitJob(JobOptions.DEFAULT));
    blockDrivers();
    String runningId = submitJob(Fixtures.createOptions(1, 0, Priority.NORMAL));
    takeStartedDriver();
    cluster.stopCoordinator("coordinator-0");
    cluster.startCoordinator("coordinator-0");
    cluster.waitForLiveWorkers(2);
    assertThat(assertCompletes(before.id())).isEqualTo(before);
    driversReleased.complete(true);
    assertThat(cluster.getLeader().waitForJob(ADMIN, runningId, TIMEOUT).reason())
        .isEqualTo("max_lhs");
    assertThat(startedDrivers).isEmpty();
  }

  @Test
  void replacesALostDriverWithAHigherEpoch() throws Exception {
    ClusterService service = startCluster(1, 4);
    service.setWorkerDraining(ADMIN, "worker-0", true);
    service.setWorkerDraining(ADMIN, "worker-1", true);
    blockDrivers();
    String jobId = submitJob(JobOptions.DEFAULT);
    JobTag first = takeStartedDriver();
    assertThat(service.getJob(ADMIN, jobId).driverWorkerId()).isEqualTo("worker-2");
    cluster.stopWorker("worker-2");
    assertThat(takeStartedDriver().epoch()).isGreaterThan(first.epoch());
    driversReleased.complete(true);
    assertThat(assertCompletes(jobId).driverWorkerId()).isEqualTo("worker-3");
  }

  @Test
  void holdsAJobUntilItsShardReturnsOrItsTimeoutPasses() throws IOException {
    ClusterService service = startCluster(1, 2);
    String shardId = service.getSnapshot(ADMIN, "addresses").snapshot().shards().getLast().id();
    cluster.stopWorker("worker-1");
    cluster.waitForLiveWorkers(1);
    String heldId = submitJob(JobOptions.DEFAULT);
    JobView expired =
        service.waitForJob(
            ADMIN, submitJob(Fixtures.createOptions(-1, 100, Priority.NORMAL)), TIMEOUT);
    assertThat(expired.state()).isEqualTo(JobState.PARTIAL);
    assertThat(expired.reason()).isEqualTo("timeout");
    assertThat(expired.checkedLevel()).isEqualTo(-1);
    assertThat(expired.unreachableShards()).containsExactly(shardId);
    assertThat(readResult(expired.id())).isEmpty();
    assertThat(service.getJob(ADMIN, heldId).state()).isEqualTo(JobState.HELD);
    assertThat(service.getJob(ADMIN, heldId).unreachableShards()).containsExactly(shardId);
    assertCode(() -> service.getResultContent(ADMIN, heldId), ErrorCode.CONFLICT);

    cluster.startWorker("worker-1");
    assertCompletes(heldId);
  }

  @Test
  void cancelInterruptsTheDriverAndFreesItsSlot() throws Exception {
    ClusterService service = startCluster(1, 2);
    service.setWorkerDraining(ADMIN, "worker-1", true);
    blockDrivers();
    List<String> jobIds = Stream.generate(() -> submitJob(JobOptions.DEFAULT)).limit(4).toList();
    takeStartedDriver();
    takeStartedDriver();
    waitUntil(() -> service.getJob(ADMIN, jobIds.get(2)).queuePosition() == 1);
    assertThat(service.getJob(ADMIN, jobIds.get(3)).queuePosition()).isEqualTo(2);
    assertThat(service.cancelJob(ADMIN, jobIds.getFirst()).state()).isEqualTo(JobState.CANCELLED);
    assertThat(takeStartedDriver().jobId()).isEqualTo(jobIds.get(2));
    waitUntil(() -> interruptCount.get() == 1);
  }

  @Test
  void aDriversFailureEndsTheJobWithItsCause() throws IOException {
    ClusterService service = startCluster(1, 2);
    List<Long> shareBytes = new CopyOnWriteArrayList<>();
    cluster.setRunner((_, specification, _) -> {
      shareBytes.add(specification.driverMemoryBytes());
      throw new OutOfMemoryError("injected");
    });
    JobView job = service.waitForJob(ADMIN, submitJob(JobOptions.DEFAULT), TIMEOUT);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.reason()).isEqualTo("memory_exhausted");
    assertThat(shareBytes).containsExactly(16L << 20, 48L << 20);

    cluster.setRunner((_, _, _) -> {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "injected");
    });
    job = service.waitForJob(ADMIN, submitJob(JobOptions.DEFAULT), TIMEOUT);
    assertThat(job.reason()).isEqualTo("driver_lost");
    assertThat(job.message()).endsWith("injected");
  }

  @Test
  void deliversAResultOfSeveralChunks() throws IOException {
    ClusterService service = startCluster(1, 2);
    int itemCount = 400_000;
    long[] lhs = new Random(1).longs(itemCount).map(bits -> bits & -4L).toArray();
    long[] rhs = LongStream.generate(() -> 2).limit(itemCount).toArray();
    ProfileResult result =
        new ProfileResult(
            IntStream.range(0, 63).mapToObj(i -> new ColumnStatistics("c" + i, 0, 1)).toList(),
            5,
            IntStream.range(0, 63).toArray(),
            false,
            false,
            new int[0],
            IntStream.range(0, 64).mapToObj(i -> i == 0 ? new int[0] : new int[] {i - 1}).toList(),
            List.of(new ItemBlock(new long[][] {lhs}, new long[][] {rhs})),
            63,
            List.of());
    cluster.setRunner(
        (_, _, _) -> new JobOutcome(null, List.of(), result, JobViews.createEmptyStatistics(5)));
    JobView job = service.waitForJob(ADMIN, submitJob(JobOptions.DEFAULT), TIMEOUT);
    assertThat(job.dependencyCount()).isEqualTo(itemCount);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ResultFile.write(result, expected).close();
    assertThat(expected.size()).isGreaterThan(2 << 20);
    assertThat(service.getResultContent(ADMIN, job.id()).readAllBytes())
        .isEqualTo(expected.toByteArray());
  }

  @Test
  void refusesASecondProcessWithTheSameId() throws IOException {
    ClusterService service = startCluster(1, 2);
    List<WorkerView> before = service.listWorkers();
    assertCode(() -> cluster.createWorker("worker-0", "worker-0"), ErrorCode.CONFLICT);
    try (WorkerNode duplicate = cluster.createWorker("worker-0", "duplicate")) {
      assertThatThrownBy(duplicate::awaitTermination).hasMessageContaining("'worker-0' is in use");
    }
    assertThat(service.listWorkers().getFirst().address()).isEqualTo(before.getFirst().address());
    assertCompletes(submitJob(JobOptions.DEFAULT));
  }

  @Test
  void jobsLeaveNoThreadsMemoryOrFilesBehind() throws IOException {
    ClusterService service = startCluster(1, 2);
    Set<Thread> driverThreads = ConcurrentHashMap.newKeySet();
    cluster.setRunner((context, specification, listener) -> {
      driverThreads.add(Thread.currentThread());
      return DiscoveryJob.runJob(context, specification, listener);
    });
    service.deleteSnapshot(ADMIN, "addresses", null);
    for (int i = 0; i < 30; i++) {
      service.createSnapshot(ADMIN, defineSnapshot("addresses", 2), List.of(), null);
      service.deleteJob(ADMIN, assertCompletes(submitJob(JobOptions.DEFAULT)).id());
      service.deleteSnapshot(ADMIN, "addresses", null);
    }
    assertThat(driverThreads).hasSize(30);
    waitUntil(() -> driverThreads.stream().noneMatch(Thread::isAlive));
    waitUntil(() ->
        service.listWorkers().stream()
            .allMatch(worker -> worker.reservedMemoryBytes() == 0 && worker.driverCount() == 0));
    assertThat(service.getMetrics().resultBytes()).isZero();
    for (String workerId : List.of("worker-0", "worker-1")) {
      try (Stream<Path> files = Files.walk(directory.resolve("state").resolve(workerId))) {
        assertThat(files.filter(Files::isRegularFile)).isEmpty();
      }
    }
  }

  @Test
  void tellsDriversWhichWorkersAreDraining() throws IOException {
    ClusterService service = startCluster(1, 3);
    Map<String, Boolean> drainingByWorker = new ConcurrentHashMap<>();
    cluster.setRunner((context, specification, listener) -> {
      listener
          .listLiveWorkers()
          .forEach(worker -> drainingByWorker.put(worker.workerId(), worker.draining()));
      return DiscoveryJob.runJob(context, specification, listener);
    });
    for (boolean draining : List.of(true, false)) {
      service.setWorkerDraining(ADMIN, "worker-1", draining);
      service.deleteJob(ADMIN, assertCompletes(submitJob(JobOptions.DEFAULT)).id());
      assertThat(drainingByWorker)
          .isEqualTo(Map.of("worker-0", false, "worker-1", draining, "worker-2", false));
    }
  }

  @Test
  void keepsCheckpointsUntilTheJobIsFinal() throws Exception {
    ClusterService service = startCluster(1, 2);
    SearchConfig checkpointEveryPivot =
        SearchConfig.builder()
            .setSampleRowCount(64)
            .setMaxBatchSize(64)
            .setWitnessBudget(64)
            .setMaxWaveBytes(1 << 20)
            .setMinHeavyRowCount(64)
            .setMaxConflictCount(64)
            .setMinPilotBytes(1 << 20)
            .setShuffleMode(SearchConfig.ShuffleMode.CHEAPEST)
            .setCheckpointInterval(Duration.ZERO)
            .build();
    cluster.setRunner((context, specification, listener) -> {
      JobOutcome outcome =
          DiscoveryJob.runJob(
              WorkerContexts.orderFinishAfterSave(context),
              specification,
              listener,
              checkpointEveryPivot);
      startedDrivers.add(specification.tag());
      if (specification.tag().epoch() == 1) {
        Futures.await(driversReleased.copy());
        throw new KeymineException(ErrorCode.UNAVAILABLE, "injected before the delivery");
      }
      return outcome;
    });
    String jobId = submitJob(JobOptions.DEFAULT);
    takeStartedDriver();
    Futures.sleep(WorkerDirectory.HEARTBEAT_INTERVAL.multipliedBy(2));
    driversReleased.complete(true);
    assertThat(assertCompletes(jobId).statistics().counters())
        .containsEntry("checkpoints_restored", 1L);
    waitUntil(() ->
        Stream.of("worker-0", "worker-1")
            .noneMatch(id ->
                Files.exists(
                    directory.resolve("state", id, "checkpoints", jobId + ".checkpoint"))));
    service.deleteSnapshot(ADMIN, "addresses", null);
    waitUntil(() -> countReservedBytes(service) == 0);
  }

  @Test
  void aChangeOfLeaderDuringASnapshotCreationStoresItOnceAfterARetry() throws Exception {
    ClusterService oldLeader = startCluster(3, 2);
    CompletableFuture<WorkerContext> driverContext = new CompletableFuture<>();
    cluster.setRunner((context, specification, listener) -> {
      driverContext.complete(context);
      return DiscoveryJob.runJob(context, specification, listener);
    });
    assertCompletes(submitJob(JobOptions.DEFAULT));
    // The scan of one worker waits until its compute threads are released. The blockers belong to
    // the same user, because overflow threads would serve any other.
    Compute compute =
        driverContext.join().getCompute(new JobTag("blocker", 1, ANA.name(), Priority.NORMAL));
    CountDownLatch blockedThreads = new CountDownLatch(compute.getThreadCount());
    Compute.TaskGroup blockers = compute.createGroup();
    for (int i = 0; i < compute.getThreadCount(); i++) {
      blockers.submit(() -> {
        blockedThreads.countDown();
        driversReleased.join();
      });
    }
    blockedThreads.await();
    oldLeader.deleteSnapshot(ADMIN, "addresses", null);
    waitUntil(() -> countReservedBytes(oldLeader) == 0);
    SnapshotDefinition definition = defineSnapshot("second", 2);
    CompletableFuture<SnapshotView> firstAttempt =
        CompletableFuture.supplyAsync(
            () -> oldLeader.createSnapshot(ANA, definition, List.of(), "r"),
            Thread::startVirtualThread);
    // The other worker has then staged its shard.
    waitUntil(() -> countReservedBytes(oldLeader) > 0);

    cluster.stopCoordinator(oldLeader.getNodeStatus().id());
    assertCode(() -> Futures.await(firstAttempt), ErrorCode.UNAVAILABLE);
    driversReleased.complete(true);
    cluster.waitForLiveWorkers(2);
    ClusterService newLeader = cluster.getLeader();
    assertCode(() -> newLeader.getSnapshot(ADMIN, "second"), ErrorCode.NOT_FOUND);
    SnapshotView created = newLeader.createSnapshot(ANA, definition, List.of(), "r");
    assertThat(created.snapshot().countRows()).isEqualTo(5);
    assertThat(newLeader.createSnapshot(ANA, definition, List.of(), "r")).isEqualTo(created);
    assertCompletes(newLeader.submitJob(ANA, "second", JobOptions.DEFAULT, null).id());
  }

  @Test
  void searchesAgainIfEveryCopyOfTheStoredResultIsCorrupt() throws IOException {
    startCluster(1, 2);
    assertCompletes(submitJob(JobOptions.DEFAULT));
    for (Path file : listStateFiles("coordinator-0/files")) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
    JobView repeated = assertCompletes(submitJob(JobOptions.DEFAULT));
    assertThat(repeated.reusedJobId()).isNull();
    assertThat(assertCompletes(submitJob(JobOptions.DEFAULT)).reusedJobId())
        .isEqualTo(repeated.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsJobsOnACopyOfAnotherWorkersCache(boolean ownerRecorded) throws IOException {
    ClusterService service = startCluster(1, 2);
    service.deleteJob(ADMIN, assertCompletes(submitJob(JobOptions.DEFAULT)).id());
    cluster.stopWorker("worker-0");
    cluster.stopWorker("worker-1");
    for (Path file : listStateFiles("worker-1")) {
      Files.delete(file);
    }
    assertThat(listStateFiles("worker-0")).isNotEmpty();
    for (Path file : listStateFiles("worker-0")) {
      Files.copy(file, directory.resolve("state/worker-1/encoding").resolve(file.getFileName()));
    }
    if (ownerRecorded) {
      Files.write(
          directory.resolve("state/worker-1.lock"),
          Files.readAllBytes(directory.resolve("state/worker-0.lock")));
    }
    cluster.startWorker("worker-0");
    cluster.startWorker("worker-1");
    assertThat(listStateFiles("worker-1").isEmpty()).isEqualTo(ownerRecorded);
    assertCompletes(submitJob(JobOptions.DEFAULT));
  }

  @Test
  void deletesTheCacheOfASnapshotThatWasDeletedWhileTheWorkerWasDown() throws IOException {
    ClusterService service = startCluster(1, 2);
    service.createSnapshot(ADMIN, defineSnapshot("retained", 2), List.of(), null);
    assertCompletes(service.submitJob(ADMIN, "retained", JobOptions.DEFAULT, null).id());
    List<Path> retainedFiles = listStateFiles("worker-1");
    assertCompletes(submitJob(JobOptions.DEFAULT));
    cluster.stopWorker("worker-1");
    service.deleteSnapshot(ADMIN, "addresses", null);
    List<Path> obsoleteFiles =
        listStateFiles("worker-1").stream().filter(file -> !retainedFiles.contains(file)).toList();
    assertThat(obsoleteFiles).isNotEmpty();
    // The leader's request must fail before the worker has a new address.
    cluster.stopCoordinator("coordinator-0");
    cluster.startCoordinator("coordinator-0");

    cluster.startWorker("worker-1");
    waitUntil(() -> obsoleteFiles.stream().noneMatch(Files::exists));
    assertThat(retainedFiles).isNotEmpty().allMatch(Files::exists);
  }

  @Test
  void refusesAColumnListThatIsLongerThanAnyTable() throws IOException {
    startCluster(1, 2);
    List<String> columns = Collections.nCopies(1025, "id");
    JobOptions options =
        new JobOptions(-1, 0, columns, List.of(), false, false, Priority.NORMAL, 0);
    assertCode(() -> submitJob(options), ErrorCode.LIMIT_EXCEEDED);
  }

  private List<Path> listStateFiles(String path) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("state").resolve(path))) {
      return paths
          .filter(file -> Files.isRegularFile(file) && !file.toString().endsWith(".tmp"))
          .toList();
    }
  }

  /** Starts a cluster with the snapshot "addresses", whose shards are on the first two workers. */
  private ClusterService startCluster(int coordinatorCount, int workerCount) throws IOException {
    cluster = new TestCluster(directory, coordinatorCount, workerCount);
    for (int i = 0; i < SHARDS.size(); i++) {
      Files.writeString(cluster.getDataRoot("worker-" + i).resolve("part.csv"), SHARDS.get(i));
    }
    ClusterService service = cluster.getLeader();
    service.createSnapshot(ADMIN, defineSnapshot("addresses", SHARDS.size()), List.of("*"), null);
    return service;
  }

  private static SnapshotDefinition defineSnapshot(String name, int shardCount) {
    return new SnapshotDefinition(
        name,
        List.of("*.csv"),
        List.of(),
        shardCount,
        SnapshotDefinition.EqualFiles.REFUSE,
        InputOptions.DEFAULT);
  }

  private static long countReservedBytes(ClusterService service) {
    return service.listWorkers().stream().mapToLong(WorkerView::reservedMemoryBytes).sum();
  }

  private void blockDrivers() {
    cluster.setRunner((context, specification, listener) -> {
      startedDrivers.add(specification.tag());
      try {
        Futures.await(driversReleased.copy());
      } catch (KeymineException e) {
        interruptCount.incrementAndGet();
        throw e;
      }
      return DiscoveryJob.runJob(context, specification, listener);
    });
  }

  private JobTag takeStartedDriver() throws InterruptedException {
    JobTag tag = startedDrivers.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(tag).isNotNull();
    return tag;
  }

  private String submitJob(JobOptions options) {
    return cluster.getLeader().submitJob(ADMIN, "addresses", options, null).id();
  }

  private JobView assertCompletes(String jobId) throws IOException {
    JobView job = cluster.getLeader().waitForJob(ADMIN, jobId, TIMEOUT);
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMPLETE);
    assertThat(readResult(jobId)).isEqualTo(EXPECTED);
    return job;
  }

  private String readResult(String jobId) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ResultReader reader =
        StoredResults.openProfile(jobId, cluster.getLeader().getResultContent(ADMIN, jobId))) {
      ResultFormat.parse("canonical")
          .write(reader, new FormatOptions("t", ItemFilter.ALL, 0), output);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  private static void assertCode(ThrowingCallable call, ErrorCode expected) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expected);
  }
}
