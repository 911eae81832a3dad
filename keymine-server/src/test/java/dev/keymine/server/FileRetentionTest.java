package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.server.protocol.FindDeletedSnapshots;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.IdentifyWorker;
import dev.keymine.server.protocol.ReadClock;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.Watermark;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.worker.WatermarkFile;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state that is empty, old or incomplete causes no deletion of the files that it lacks. */
class FileRetentionTest {
  private static final String COORDINATOR_ID = "coordinator-0";
  private static final String WORKER_ID = "worker-0";
  private static final byte[] CONTENT = "id,zip\n1,10\n2,10\n".getBytes(StandardCharsets.UTF_8);
  private static final StoredUpload EXPIRED_UPLOAD = new StoredUpload("expired", 1, 0, 0);

  @TempDir Path directory;
  private TestCluster cluster;
  private Path stateDirectory;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 1, 1);
    stateDirectory = directory.resolve("state").resolve(COORDINATOR_ID);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsNoDeletionUntilTheRestoreOfALostStateHasFinished() throws IOException {
    uploadFile(() -> {});
    runJob();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(output);
    byte[] backup = output.toByteArray();
    int resultOffset =
        output.toString(StandardCharsets.ISO_8859_1).indexOf(BackupEntries.RESULT_PREFIX);
    Watermark watermark = stopWorker();
    cluster.stopCoordinator(COORDINATOR_ID);
    FileUtils.deleteDirectory(stateDirectory.toFile());
    cluster.startCoordinator(COORDINATOR_ID);
    ClusterService service = cluster.getLeader();

    // Unlike the upload, this snapshot does not wait for the clock of a worker.
    List<String> snapshotIds = List.of("unknown");

    // No heartbeat has revealed the loss.
    assertThat(findDeletedIds(watermark, snapshotIds, EXPIRED_UPLOAD)).isEmpty();

    assertThatThrownBy(() ->
            service.restoreBackup(User.ADMIN, new ByteArrayInputStream(backup, 0, resultOffset)))
        .hasMessageContaining("not an intact backup");
    assertThat(findDeletedIds(watermark, snapshotIds, EXPIRED_UPLOAD)).isEmpty();

    service.restoreBackup(User.ADMIN, new ByteArrayInputStream(backup));
    assertThat(findDeletedIds(watermark, snapshotIds, EXPIRED_UPLOAD)).isEqualTo(snapshotIds);
    cluster.startWorker(WORKER_ID);
    waitUntil(() -> findDeletedIds(watermark, EXPIRED_UPLOAD).equals(List.of(EXPIRED_UPLOAD.id())));
  }

  @Test
  void keepsAnUploadWhoseEndAForcedRejoinHasLost() throws IOException {
    Path oldCopy = directory.resolve("old");
    Upload upload = uploadFile(() -> assertDoesNotThrow(() -> copyState(oldCopy)));
    runJob();
    cluster.stopCoordinator(COORDINATOR_ID);
    FileUtils.deleteDirectory(stateDirectory.toFile());
    Files.move(oldCopy, stateDirectory);
    cluster.startCoordinator(COORDINATOR_ID);
    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    Watermark watermark = stopWorker();
    cluster.getLeader().forceRejoin(User.ADMIN, List.of());
    cluster.startWorker(WORKER_ID);
    cluster.waitForLiveWorkers(1);
    waitUntil(() -> !findDeletedIds(watermark, EXPIRED_UPLOAD).isEmpty());

    assertThat(
            findDeletedIds(
                watermark,
                EXPIRED_UPLOAD,
                new StoredUpload(upload.id(), upload.sizeBytes(), 0, upload.expireTimeMillis())))
        .containsExactly(EXPIRED_UPLOAD.id());
  }

  /** The only worker's clock is in 1970, and nothing tells which of the two is right. */
  @Test
  void letsNoUploadExpireByTheClockOfTheLeaderAlone() {
    uploadFile(() -> {});
    runJob();
    Watermark watermark = stopWorker();
    AtomicLong workerTimeMillis = new AtomicLong();
    RequestRouter router = new RequestRouter();
    router.register(ReadClock.class, _ -> new ReadClock.Reply(workerTimeMillis.get()));
    StoredUpload upload = new StoredUpload("other", 1, 0, System.currentTimeMillis());
    try (SocketTransport transport = cluster.startTransport(WORKER_ID, router)) {
      Heartbeat heartbeat = createHeartbeat(WORKER_ID, transport, watermark);
      BooleanSupplier isExpired =
          () -> {
            var _ = transport.call(COORDINATOR_ID, heartbeat);
            return !findDeletedIds(watermark, upload).isEmpty();
          };

      waitUntil("the clocks disagree", () -> !isExpired.getAsBoolean());
      // The time from which "prune" counts.
      waitUntil(() -> !isExpired.getAsBoolean() && hasCutoffBefore(Duration.ofDays(1).toMillis()));
      workerTimeMillis.set(System.currentTimeMillis());
      waitUntil("the clocks agree", isExpired);
    }
  }

  /** The leader asks the first worker of a host, and the drained one stores no upload. */
  @Test
  void correctsAnExpiryThatAFastWorkerHasExtended() throws IOException {
    Files.createDirectories(cluster.getDataRoot("worker-2"));
    cluster.startWorker("worker-2");
    cluster.waitForLiveWorkers(2);
    ClusterService service = cluster.getLeader();
    long limitMillis = System.currentTimeMillis() + Duration.ofDays(50).toMillis();
    AtomicLong offsetMillis = new AtomicLong(Duration.ofDays(100).toMillis());
    RequestRouter router = new RequestRouter();
    router.register(
        ReadClock.class, _ -> new ReadClock.Reply(System.currentTimeMillis() + offsetMillis.get()));
    try (SocketTransport transport = cluster.startTransport("fast", router);
        PeriodicTask _ = startHeartbeats("fast", transport, router)) {
      service.setWorkerDraining(User.ADMIN, "fast", true);
      waitUntil(
          "an upload counts from the fast clock",
          () -> {
            boolean isExtended = uploadFile(() -> {}).expireTimeMillis() > limitMillis;
            if (!isExtended) {
              service.deleteSnapshot(User.ADMIN, "orders", null);
            }
            return isExtended;
          });

      offsetMillis.set(0);

      waitUntil(
          "the expiry is corrected",
          () -> {
            Upload upload = service.getSnapshot(User.ADMIN, "orders").upload();
            return Objects.requireNonNull(upload).expireTimeMillis() < limitMillis;
          });
    }
  }

  /** The leader cannot tell whether the worker is ahead or it is itself behind. */
  @Test
  void prunesNothingByATimestampThatAnotherClockWasAheadOf() throws IOException {
    Files.createDirectories(cluster.getDataRoot("worker-2"));
    cluster.startWorker("worker-2");
    cluster.waitForLiveWorkers(2);
    ClusterService service = cluster.getLeader();
    AtomicLong offsetMillis = new AtomicLong(Duration.ofDays(8).toMillis());
    AtomicLong readingCount = new AtomicLong();
    RequestRouter router = new RequestRouter();
    router.register(
        ReadClock.class,
        _ -> {
          readingCount.incrementAndGet();
          return new ReadClock.Reply(System.currentTimeMillis() + offsetMillis.get());
        });
    try (SocketTransport transport = cluster.startTransport("fast", router);
        PeriodicTask _ = startHeartbeats("fast", transport, router)) {
      service.setWorkerDraining(User.ADMIN, "fast", true);
      waitUntil(
          "the cutoff stays at the start of the dispute",
          () -> readingCount.get() > 0 && hasCutoffBefore(System.currentTimeMillis() - 1000));
      uploadFile(() -> {});
      long createTimeMillis = service.getSnapshot(User.ADMIN, "orders").createTimeMillis();
      assertThat(service.computeCutoffMillis(0)).isLessThan(createTimeMillis);

      offsetMillis.set(0);

      waitUntil(
          "the snapshot ages once the clocks agree",
          () -> service.computeCutoffMillis(0) > createTimeMillis);
    }
  }

  /** Registers {@code workerId}, which also answers the leader's probe if a heartbeat is late. */
  private static PeriodicTask startHeartbeats(
      String workerId, SocketTransport transport, RequestRouter router) {
    Heartbeat heartbeat = createHeartbeat(workerId, transport, null);
    router.register(IdentifyWorker.class, _ -> heartbeat.registration());
    Runnable sendHeartbeat =
        () -> {
          var _ = transport.call(COORDINATOR_ID, heartbeat);
        };
    sendHeartbeat.run();
    return new PeriodicTask(Duration.ofMillis(100), sendHeartbeat);
  }

  private static Heartbeat createHeartbeat(
      String workerId, SocketTransport transport, @Nullable Watermark watermark) {
    InetSocketAddress address = transport.getLocalAddress();
    return new Heartbeat(
        new WorkerRegistration(
            new WorkerCapacity(workerId, 4, 1000),
            "next",
            address.getHostString(),
            address.getPort(),
            Fixtures.DRIVER_MEMORY_BYTES),
        true,
        null,
        0,
        List.of(),
        List.of(),
        List.of(),
        Fixtures.WORKER_REPORT,
        watermark);
  }

  /** As when {@code files} is a volume of its own, and the rest is missing or an old copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsResultFilesBesideALogThatLacksThem(boolean isOldCopy) throws IOException {
    uploadFile(() -> {});
    Path substitute = Files.createDirectory(directory.resolve("substitute"));
    if (isOldCopy) {
      copyState(substitute);
    }
    String jobId = runJob();
    Path current = directory.resolve("current");

    replaceLog(substitute, current);
    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    replaceLog(current, substitute);

    assertThat(cluster.getLeader().getResultContent(User.ADMIN, jobId).readAllBytes()).isNotEmpty();
  }

  /** The new worker's watermark is the substitute's own, and after a restart an earlier one's. */
  @Test
  void keepsResultFilesBesideAnEmptyLogThatANewWorkerConfirms() throws IOException {
    uploadFile(() -> {});
    String jobId = runJob();
    cluster.stopWorker(WORKER_ID);
    Path substitute = Files.createDirectory(directory.resolve("substitute"));
    Path current = directory.resolve("current");
    replaceLog(substitute, current);
    Files.createDirectories(cluster.getDataRoot("worker-2"));
    cluster.startWorker("worker-2");
    cluster.waitForLiveWorkers(1);
    uploadFile(() -> {});

    restartWithReleasedFile();
    cluster.stopWorker("worker-2");
    replaceLog(current, substitute);

    assertThat(cluster.getLeader().getResultContent(User.ADMIN, jobId).readAllBytes()).isNotEmpty();
  }

  @Test
  void deletesAResultFileOfAnEarlierProcessOnceAWorkerConfirmsTheState() throws IOException {
    uploadFile(() -> {});

    restartWithReleasedFile();
  }

  /** The coordinator does not know whether its own clock is right. */
  @Test
  void confirmsNoTimeAfterARestoreUntilAWorkerAnswers() throws IOException {
    uploadFile(() -> {});
    runJob();
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    Watermark watermark = stopWorker();
    cluster.stopCoordinator(COORDINATOR_ID);
    FileUtils.deleteDirectory(stateDirectory.toFile());
    cluster.startCoordinator(COORDINATOR_ID);
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));

    assertThat(findDeletedIds(watermark, EXPIRED_UPLOAD)).isEmpty();
    assertThatThrownBy(() -> cluster.getLeader().computeCutoffMillis(0))
        .hasMessageContaining("clocks");

    cluster.startWorker(WORKER_ID);
    waitUntil(() -> !findDeletedIds(watermark, EXPIRED_UPLOAD).isEmpty());
  }

  /** Stops as if before the deletion of a released result, and waits for that deletion. */
  private void restartWithReleasedFile() throws IOException {
    Path files = stateDirectory.resolve("files");
    List<Path> earlierFiles = listFiles(files);
    String jobId = runJob();
    Path result =
        listFiles(files).stream()
            .filter(file -> !earlierFiles.contains(file))
            .findAny()
            .orElseThrow();
    Path marker = stateDirectory.resolve("owned-files").resolve(result.getFileName());
    boolean hasMarker = Files.exists(marker);
    cluster.getLeader().deleteJob(User.ADMIN, jobId);
    waitUntil(() -> Files.notExists(result) && Files.notExists(marker));
    cluster.stopCoordinator(COORDINATOR_ID);
    Files.createFile(result);
    if (hasMarker) {
      Files.createFile(marker);
    }

    cluster.startCoordinator(COORDINATOR_ID);

    waitUntil(() -> Files.notExists(result));
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> !file.getFileName().toString().contains(".")).toList();
    }
  }

  /** Runs {@code afterLastChunk} between the commits that begin and finish the upload. */
  private Upload uploadFile(Runnable afterLastChunk) {
    UploadRequest request =
        new UploadRequest(
            "orders",
            "orders.csv",
            CONTENT.length,
            UploadRequest.DEFAULT_LIFETIME.toMillis(),
            InputOptions.DEFAULT,
            List.of(),
            null);
    ByteArrayInputStream content =
        new ByteArrayInputStream(CONTENT) {
          /** The leader reads a single byte after the last chunk, to find the end. */
          @Override
          public synchronized int read() {
            afterLastChunk.run();
            return super.read();
          }
        };
    return Objects.requireNonNull(
        cluster.getLeader().uploadFile(User.ADMIN, request, content, () -> false).upload());
  }

  /** The worker gets a watermark that includes the submission together with the job. */
  private String runJob() {
    ClusterService service = cluster.getLeader();
    String jobId = service.submitJob(User.ADMIN, "orders", JobOptions.DEFAULT, null).id();
    assertThat(service.waitForJob(User.ADMIN, jobId, TIMEOUT).state()).isEqualTo(JobState.COMPLETE);
    return jobId;
  }

  /** A leader has no cutoff until its first comparison of the clocks has ended. */
  private boolean hasCutoffBefore(long timeMillis) {
    try {
      return cluster.getLeader().computeCutoffMillis(0) < timeMillis;
    } catch (KeymineException _) {
      return false;
    }
  }

  private Watermark stopWorker() {
    cluster.stopWorker(WORKER_ID);
    try (WatermarkFile file =
        new WatermarkFile(stateDirectory.resolveSibling(WORKER_ID + ".watermark"))) {
      return Objects.requireNonNull(file.findWatermark());
    }
  }

  private void copyState(Path target) throws IOException {
    FileUtils.copyDirectory(stateDirectory.toFile(), target.toFile());
  }

  /** Restarts the coordinator on {@code source}, but with its own subdirectory {@code files}. */
  private void replaceLog(Path source, Path previous) throws IOException {
    cluster.stopCoordinator(COORDINATOR_ID);
    Files.move(stateDirectory, previous);
    Files.move(source, stateDirectory);
    FileUtils.deleteDirectory(stateDirectory.resolve("files").toFile());
    Files.move(previous.resolve("files"), stateDirectory.resolve("files"));
    cluster.startCoordinator(COORDINATOR_ID);
  }

  private List<String> findDeletedIds(Watermark watermark, StoredUpload... uploads) {
    return findDeletedIds(watermark, List.of(), uploads);
  }

  private List<String> findDeletedIds(
      Watermark watermark, List<String> snapshotIds, StoredUpload... uploads) {
    try (SocketTransport transport = cluster.startTransport("worker-1", new RequestRouter())) {
      return transport
          .call(
              COORDINATOR_ID,
              new FindDeletedSnapshots("worker-1", watermark, snapshotIds, List.of(uploads)))
          .deletedIds();
    }
  }
}
