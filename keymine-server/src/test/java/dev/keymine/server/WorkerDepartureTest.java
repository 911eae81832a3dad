package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobProgress;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.ReleaseReport;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.node.WorkerNode;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that gets a notice hands over what only it has, and reports that it is leaving. */
@Timeout(120)
class WorkerDepartureTest {
  private static final int WORKER_COUNT = 3;
  private static final String UPLOAD = "id,zip\n1,10\n2,10\n";

  /** Exceeds a heartbeat interval. A worker that must not be released stays this long. */
  private static final Duration SHORT_GRACE_PERIOD = Duration.ofSeconds(2);

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  /** Exceeds the test's timeout, so only a release can end the wait. */
  private static final Duration GRACE_PERIOD = Duration.ofHours(1);

  @TempDir Path directory;
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private final Queue<List<String>> unreachableShards = new ConcurrentLinkedQueue<>();

  /** The driver reports nothing more once it has released all these workers. */
  private volatile Set<String> lastReleasedIds = Set.of("none");

  private volatile boolean dropsReleases;
  private volatile boolean isEncoded;
  private TestApi api;
  private TestCluster cluster;

  /** Blocks the search after the encoding until {@link #resumed} completes. */
  private final class PausingListener implements JobListener {
    private final JobListener host;

    PausingListener(JobListener host) {
      this.host = host;
    }

    @Override
    public List<WorkerCapacity> listLiveWorkers() {
      return host.listLiveWorkers();
    }

    @Override
    public void reportProgress(JobProgress progress) {
      unreachableShards.add(progress.unreachableShards());
      host.reportProgress(progress);
    }

    @Override
    public ReleaseReport startReleaseReport() {
      ReleaseReport report = host.startReleaseReport();
      return new ReleaseReport() {
        @Override
        public void releaseWorkers(Set<String> workerIds, Set<String> holderIds) {
          if (!dropsReleases) {
            report.releaseWorkers(workerIds, holderIds);
            dropsReleases = workerIds.containsAll(lastReleasedIds);
          }
        }

        @Override
        public boolean isOutdated() {
          return report.isOutdated();
        }
      };
    }

    @Override
    public void reportUnreachableHolders(List<String> workerIds) {
      host.reportUnreachableHolders(workerIds);
    }

    @Override
    public boolean needsRanking() {
      isEncoded = true;
      return Futures.await(resumed.copy());
    }
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 1, WORKER_COUNT);
    api = new TestApi(cluster);
    cluster.setRunner((context, specification, listener) ->
        DiscoveryJob.runJob(context, specification, new PausingListener(listener)));
  }

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAJobDuringWhichEveryWorkerIsReplaced(boolean keepsIds) throws Exception {
    String jobPath = submitJob();
    for (int i = 0; i < WORKER_COUNT; i++) {
      replaceWorker("worker-" + i, (keepsIds ? "worker-" : "new-") + i);
      assertThat(api.getJson(jobPath).get("state").asText()).isIn("queued", "running");
    }
    resumed.complete(true);
    assertThat(api.awaitResult(jobPath).lines())
        .containsExactlyInAnyOrderElementsOf(listExpectedItems());
    assertThat(unreachableShards).allMatch(List::isEmpty);
  }

  @Test
  void movesADriverToTheNewestWorker() throws Exception {
    String jobPath = submitJob();
    waitUntil(() -> !unreachableShards.isEmpty());
    Files.createDirectories(cluster.getDataRoot("worker-9"));
    cluster.startWorker("worker-9");
    cluster.waitForLiveWorkers(WORKER_COUNT + 1);
    cluster.getWorker(api.getJson(jobPath).get("driver_worker").asText()).handOver(GRACE_PERIOD);
    assertThat(api.getJson(jobPath).get("driver_worker").asText()).isEqualTo("worker-9");
  }

  @Test
  void handsOverTwoWorkersAtOnce() throws Exception {
    String jobPath = submitJob();
    List<String> workerIds = List.of("worker-0", "worker-1");
    Futures.runForEach(workerIds, 2, id -> cluster.getWorker(id).handOver(GRACE_PERIOD));
    workerIds.forEach(cluster::stopWorker);
    resumed.complete(true);
    assertThat(api.awaitResult(jobPath).lines())
        .containsExactlyInAnyOrderElementsOf(listExpectedItems());
    assertThat(unreachableShards).allMatch(List::isEmpty);
  }

  @Test
  void leavesAfterTheGracePeriodIfNoWorkerCanTakeOver() throws Exception {
    String jobPath = submitJob();
    waitUntil(() -> !unreachableShards.isEmpty());
    Futures.runForEach(
        List.of("worker-0", "worker-1", "worker-2"),
        WORKER_COUNT,
        id -> cluster.getWorker(id).handOver(Duration.ofSeconds(2)));
    assertThat(api.getJson(jobPath).get("state").asText()).isIn("queued", "running");
    assertThat(cluster.getLeader().listWorkers()).allMatch(worker -> worker.draining());
  }

  @Test
  void keepsAnUploadWhileEveryWorkerIsReplaced() throws Exception {
    uploadFile();
    for (int i = 0; i < WORKER_COUNT; i++) {
      replaceWorker("worker-" + i, "new-" + i);
    }
    resumed.complete(true);
    assertThat(api.awaitResult(api.submitJob("{'snapshot': 'orders'}", cluster.getAdminToken())))
        .contains("UCC 0");
  }

  @Test
  void releasesNeitherHolderNorReceiverOnAReportFromBeforeTheirNotices() throws Exception {
    String jobPath = submitJob();
    waitUntil(() -> !unreachableShards.isEmpty());
    String driverId = api.getJson(jobPath).get("driver_worker").asText();
    Files.createDirectories(cluster.getDataRoot("worker-9"));
    cluster.startWorker("worker-9");
    cluster.waitForLiveWorkers(WORKER_COUNT + 1);
    lastReleasedIds = Set.of("worker-0", "worker-1", "worker-2");
    lastReleasedIds.forEach(id -> cluster.getLeader().setWorkerDraining(User.ADMIN, id, true));
    waitUntil(() -> dropsReleases);

    assertThat(measureHandover("worker-9", SHORT_GRACE_PERIOD))
        .isGreaterThanOrEqualTo(SHORT_GRACE_PERIOD);
    String holderId = driverId.equals("worker-0") ? "worker-1" : "worker-0";
    assertThat(measureHandover(holderId, SHORT_GRACE_PERIOD))
        .isGreaterThanOrEqualTo(SHORT_GRACE_PERIOD);
  }

  @Test
  void staysWhileAJoinNeedsItsDeltaTable() throws Exception {
    ReleaseFixture.copyTree(
        RuleJobFilesTest.DELTA_TABLE, cluster.getDataRoot("worker-0").resolve("delta"));
    cluster.getLeader().setClusterSize(User.ADMIN, WORKER_COUNT);
    api.sendAsAdmin("POST", "/snapshots", "{'name': 'orders', 'path': 'delta'}");
    Files.writeString(cluster.getDataRoot("worker-2").resolve("ids.csv"), "id\n1\n");
    api.sendAsAdmin("POST", "/snapshots", "{'name': 'ids', 'path': 'ids.csv', 'expect_shards': 1}");
    // Without its other table, the join cannot end.
    cluster.stopWorker("worker-2");
    cluster.waitForLiveWorkers(WORKER_COUNT - 1);
    api.submitJob(
        "{'snapshot': 'orders', 'options': {'join': {'columns': ['id'], 'references': {'table': 'ids', 'columns': ['id']}}}}",
        cluster.getAdminToken());
    assertThat(measureHandover("worker-0", SHORT_GRACE_PERIOD))
        .isGreaterThanOrEqualTo(SHORT_GRACE_PERIOD);
  }

  @Test
  void staysForTheLeaderTimeoutIfItHasRowsOfAJob() throws Exception {
    submitJob();
    waitUntil(() -> isEncoded);
    cluster.stopCoordinator("coordinator-0");
    assertThat(measureHandover("worker-0", GRACE_PERIOD)).isGreaterThanOrEqualTo(LEADER_TIMEOUT);
  }

  @Test
  void staysForTheLeaderTimeoutIfItHasAnUpload() throws Exception {
    uploadFile();
    // The new process has run no task.
    cluster.stopWorker("worker-0");
    cluster.startWorker("worker-0");
    cluster.stopCoordinator("coordinator-0");
    assertThat(measureHandover("worker-0", GRACE_PERIOD)).isGreaterThanOrEqualTo(LEADER_TIMEOUT);
  }

  @Test
  void staysUntilAnotherCopyOfItsUploadIsIntact() throws Exception {
    List<Path> otherFiles = createCorruptCopies("worker-1", "worker-2");
    cluster.getWorker("worker-0").handOver(GRACE_PERIOD);
    assertThat(otherFiles).anySatisfy(file -> assertThat(file).hasContent(UPLOAD));
  }

  @Test
  void replacesACorruptCopyWhileAnotherUploadIsInProgress() throws Exception {
    Path corruptFile = createCorruptCopies("worker-1").getFirst();
    List<String> leavingIds = List.of("worker-0", "worker-2");
    List<Thread> handovers = new ArrayList<>();
    Runnable stopWorkers =
        () -> {
          for (String id : leavingIds) {
            waitUntil(() -> listUploadFiles(id).stream().filter(Files::exists).count() == 2);
            handovers.add(
                Thread.startVirtualThread(() -> cluster.getWorker(id).handOver(GRACE_PERIOD)));
          }
          waitUntil("the corrupt copy is replaced", () -> isIntactCopy(corruptFile));
          assertThat(handovers).allMatch(Thread::isAlive);
        };
    assertThatThrownBy(() -> uploadWithPause("pending", stopWorkers))
        .hasMessageContaining("needs 2 workers, and 1 stored it");
    for (Thread handover : handovers) {
      handover.join();
    }
  }

  @Test
  void staysForAnUploadInProgressAndDoesNotCountTowardsIt() {
    List<String> workerIds = List.of("worker-0", "worker-1");
    List<Duration> durations = new ArrayList<>();
    Runnable stopWorkers =
        () -> {
          workerIds.forEach(id -> waitUntil(() -> hasUploadFile(id)));
          durations.addAll(
              Futures.mapConcurrently(workerIds, 2, id -> measureHandover(id, SHORT_GRACE_PERIOD)));
        };
    assertThatThrownBy(() -> uploadWithPause("orders", stopWorkers))
        .hasMessageContaining("needs 2 workers, and 1 stored it");
    assertThat(durations).hasSize(2).allMatch(each -> each.compareTo(SHORT_GRACE_PERIOD) >= 0);
  }

  @Test
  void releasesAnIdleWorkerWithOrWithoutALeader() {
    cluster.getWorker("worker-0").handOver(GRACE_PERIOD);
    assertThat(cluster.getLeader().listWorkers())
        .extracting(worker -> worker.draining())
        .containsExactly(true, false, false);
    cluster.stopCoordinator("coordinator-0");
    cluster.getWorker("worker-1").handOver(GRACE_PERIOD);
  }

  @Test
  void takesWorkAgainAfterARestart() {
    cluster.getWorker("worker-0").handOver(GRACE_PERIOD);
    cluster.stopWorker("worker-0");
    cluster.startWorker("worker-0");
    waitUntil(() ->
        cluster.getLeader().listWorkers().stream()
            .allMatch(worker -> worker.alive() && !worker.draining()));
  }

  @Test
  void isAliveButNotReadyWhileItLeaves() throws Exception {
    WorkerNode worker = cluster.getWorker("worker-0");
    int port = worker.serveMonitoring(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    waitUntil(() -> fetchPath(port, "/ready").statusCode() == 200);
    assertThat(fetchPath(port, "/metrics").body())
        .contains(
            "keymine_worker_ready 1", "keymine_worker_sent_bytes_total", "jvm_memory_used_bytes");
    worker.handOver(GRACE_PERIOD);
    assertThat(fetchPath(port, "/health").statusCode()).isEqualTo(200);
    assertThat(fetchPath(port, "/ready").statusCode()).isEqualTo(503);
    assertThat(fetchPath(port, "/metrics").body()).contains("keymine_worker_leaving 1");
    assertThat(fetchPath(port, "/other").statusCode()).isEqualTo(404);
  }

  @Test
  void isNotReadyWithoutALeader() {
    int port =
        cluster
            .getWorker("worker-0")
            .serveMonitoring(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    waitUntil(() -> fetchPath(port, "/ready").statusCode() == 200);
    cluster.stopCoordinator("coordinator-0");
    waitUntil(() -> fetchPath(port, "/ready").statusCode() == 503);
    assertThat(fetchPath(port, "/health").body()).contains("No leader");
  }

  /** The first driver does all the work, and is lost before it delivers the result. */
  @Test
  void reportsThatTheStatisticsLackThoseOfALostDriver() throws Exception {
    CompletableFuture<JobOutcome> firstOutcome = new CompletableFuture<>();
    cluster.setRunner((context, specification, listener) -> {
      if (firstOutcome.isDone()) {
        return new JobOutcome(
            null, List.of(), firstOutcome.join().result(), JobViews.createEmptyStatistics(300));
      }
      firstOutcome.complete(DiscoveryJob.runJob(context, specification, listener));
      Futures.await(resumed.copy());
      throw new KeymineException(ErrorCode.UNAVAILABLE, "injected before the delivery");
    });
    String jobPath = submitJob();
    String jobId = api.getJson(jobPath).get("id").asText();
    waitUntil(() ->
        cluster
            .getLeader()
            .waitForJob(User.ADMIN, jobId, Duration.ZERO)
            .statistics()
            .phases()
            .stream()
            .anyMatch(phase -> phase.name().equals("encode")));

    assertThat(api.getJson(jobPath).at("/stats/driver_count").asInt()).isEqualTo(1);

    resumed.complete(true);

    assertThat(api.awaitCompletion(jobPath).at("/stats/driver_count").asInt()).isEqualTo(2);
    String reusingPath = api.submitJob("{'snapshot': 'orders'}", cluster.getAdminToken());
    assertThat(api.awaitCompletion(reusingPath).at("/stats/driver_count").asInt())
        .as("the count of a job that reuses the result")
        .isEqualTo(2);
  }

  /** The leader and the third worker still reach the holder. */
  @Test
  void handsOverRowsThatTheDriverCannotReach() throws Exception {
    AtomicReference<List<String>> cutLink = new AtomicReference<>(List.of());
    cluster.setRunner((context, specification, listener) ->
        DiscoveryJob.runJob(
            createContextWithCut(context, cutLink), specification, new PausingListener(listener)));
    String jobPath = submitJob();
    waitUntil(() -> isEncoded);
    String driverId = api.getJson(jobPath).get("driver_worker").asText();
    String holderId = driverId.equals("worker-0") ? "worker-1" : "worker-0";
    cutLink.set(List.of(driverId, holderId));

    // The default. The driver's calls to the holder never end, so only its move can release that.
    Duration gracePeriod = Duration.ofSeconds(30);
    assertThat(measureHandover(holderId, gracePeriod))
        .as("the wait for the holder's release")
        .isLessThan(gracePeriod);
  }

  /**
   * Returns a driver's context that copies rows only for a departure, and gets no reply over {@code
   * cutLink} (source id, target id).
   */
  private WorkerContext createContextWithCut(
      WorkerContext context, AtomicReference<List<String>> cutLink) {
    EngineConfig config = context.config();
    Transport transport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            return List.of(config.workerId(), nodeId).equals(cutLink.get())
                ? new CompletableFuture<>()
                : context.transport().send(nodeId, request);
          }
        };
    return new WorkerContext(
        new EngineConfig(
            config.workerId(),
            config.threadCount(),
            config.memoryBytes(),
            config.cacheDirectory(),
            config.cacheBytes(),
            config.persistCache(),
            config.hashBits(),
            config.routing(),
            /* copyDelay= */ Duration.ofHours(1)),
        transport,
        context.dataRoot(),
        context.computePool(),
        context.memory(),
        context.jobs(),
        context.disk(),
        context.diskProbe(),
        context.kernels());
  }

  private Duration measureHandover(String workerId, Duration gracePeriod) {
    long startNanos = System.nanoTime();
    cluster.getWorker(workerId).handOver(gracePeriod);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private void uploadFile() throws Exception {
    TestApi.requireBody(
        api.sendBytes(
            "POST",
            "/uploads?snapshot=orders&file_name=a.csv&size_bytes=" + UPLOAD.length(),
            UPLOAD.getBytes(StandardCharsets.UTF_8),
            cluster.getAdminToken()));
  }

  /** Runs {@code action} after the last byte is read, and before the upload is confirmed. */
  private void uploadWithPause(String snapshotName, Runnable action) {
    byte[] content = UPLOAD.getBytes(StandardCharsets.UTF_8);
    UploadRequest request =
        new UploadRequest(
            snapshotName,
            "a.csv",
            content.length,
            3_600_000,
            InputOptions.DEFAULT,
            List.of(),
            null);
    InputStream end =
        new InputStream() {
          @Override
          public int read(byte[] buffer, int offset, int length) {
            return read();
          }

          @Override
          public int read() {
            action.run();
            return -1;
          }
        };
    InputStream input = new SequenceInputStream(new ByteArrayInputStream(content), end);
    cluster.getLeader().uploadFile(User.ADMIN, request, input, () -> false);
  }

  /** Uploads a file, and returns its corrupt copies. That of worker-1 is recorded as intact. */
  private List<Path> createCorruptCopies(String... workerIds) throws Exception {
    uploadFile();
    // The round that replaces this copy verifies the others.
    Path replacedFile = listUploadFiles("worker-2").getFirst();
    Files.delete(replacedFile);
    waitUntil(() -> Files.exists(replacedFile));
    List<Path> files = Stream.of(workerIds).map(id -> listUploadFiles(id).getFirst()).toList();
    for (Path file : files) {
      FileTime modifyTime = Files.getLastModifiedTime(file);
      Files.writeString(file, UPLOAD.replace("2,10", "3,10"));
      Files.setLastModifiedTime(file, modifyTime);
    }
    return files;
  }

  private static boolean isIntactCopy(Path file) {
    try {
      return Files.readString(file).equals(UPLOAD);
    } catch (IOException beingReplaced) {
      return false;
    }
  }

  private boolean hasUploadFile(String workerId) {
    return listUploadFiles(workerId).stream().anyMatch(Files::exists);
  }

  private List<Path> listUploadFiles(String workerId) {
    File[] uploads = directory.resolve("state/" + workerId + "-uploads").toFile().listFiles();
    return Stream.ofNullable(uploads)
        .flatMap(Arrays::stream)
        .map(upload -> upload.toPath().resolve("a.csv"))
        .toList();
  }

  private static List<String> listExpectedItems() {
    return List.of("UCC 0", "FD 0->1", "FD 0->2", "FD 2->1");
  }

  /** Only the last shard refutes {@code zip -> city}. */
  private String submitJob() throws Exception {
    for (int i = 0; i < WORKER_COUNT; i++) {
      int shardIndex = i;
      Files.writeString(
          cluster.getDataRoot("worker-" + i).resolve(i + ".csv"),
          IntStream.range(100 * i, 100 * i + 100)
              .mapToObj(id ->
                  "%d,%d,c%d\n"
                      .formatted(id, id % 5, id % (shardIndex == WORKER_COUNT - 1 ? 10 : 5)))
              .collect(Collectors.joining("", "id,zip,city\n", "")));
    }
    api.sendAsAdmin(
        "POST", "/snapshots", "{'name': 'orders', 'path': '*.csv', 'expect_shards': 3}");
    return api.submitJob("{'snapshot': 'orders'}", cluster.getAdminToken());
  }

  /** The successor has an empty disk, and no shard files. */
  private void replaceWorker(String workerId, String successorId) throws IOException {
    cluster.getWorker(workerId).handOver(GRACE_PERIOD);
    cluster.stopWorker(workerId);
    for (String name :
        List.of("data/" + workerId, "state/" + workerId, "state/" + workerId + "-uploads")) {
      if (Files.exists(directory.resolve(name))) {
        Files.move(directory.resolve(name), directory.resolve(name + ".lost"));
      }
    }
    Files.createDirectories(cluster.getDataRoot(successorId));
    cluster.startWorker(successorId);
    waitUntil(() ->
        cluster.getLeader().listWorkers().stream()
            .anyMatch(
                worker -> worker.id().equals(successorId) && worker.alive() && !worker.draining()));
  }

  private static HttpResponse<String> fetchPath(int port, String path) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return Futures.await(
          client.sendAsync(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build(),
              HttpResponse.BodyHandlers.ofString()));
    }
  }
}
