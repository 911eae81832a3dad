package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keymine.api.PartialReason;
import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListSplits;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.snapshot.ListFiles;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.server.node.WorkerNode;
import dev.keymine.server.service.ClusterService;
import dev.keymine.storage.file.DiskHealth;
import dev.keymine.storage.file.DiskUse;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node counts as down while its disk fails or hangs. The faults replace its probe file. */
class DiskFaultTest {
  /** A write at offset 0, which is never mapped, fails with EIO. */
  private static final Path FAILING_FILE = Path.of("/proc/self/mem");

  private static final Path FULL_FILE = Path.of("/dev/full");
  private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1");

  @TempDir Path directory;

  enum DriverReport {
    PARTIAL_RESULT,
    DISK_FULL,
    INTERNAL
  }

  @Test
  void usesTheReplicaOfAWorkerWhoseDiskFails() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-1", true);
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            // The fault starts during the job, so only the failed write can reveal it in time.
            Path cacheDirectory = directory.resolve("state/worker-1/encoding");
            try {
              Files.deleteIfExists(cacheDirectory);
              Files.createFile(cacheDirectory);
              linkProbeFile(FAILING_FILE);
            } catch (IOException e) {
              throw new AssertionError(e);
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });

      api.awaitCompletion(submitJob(api));

      api.getCluster().waitForLiveWorkers(1);
      Files.delete(getProbeFile());
      api.getCluster().waitForLiveWorkers(2);
    }
  }

  @Test
  void usesTheReplicaOfAWorkerWhoseWriteErrorsSpareItsProbeFile() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-1", true);
      Path cacheDirectory = directory.resolve("state/worker-1/encoding");
      Files.deleteIfExists(cacheDirectory);
      Files.createFile(cacheDirectory);

      api.awaitCompletion(submitJob(api));
    }
  }

  @Test
  void joinsOnTheReplicaOfAWorkerThatCannotWriteScratchFiles() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      Path cacheDirectory = directory.resolve("state/worker-1");
      Files.move(cacheDirectory, directory.resolve("moved"));
      Files.createFile(cacheDirectory);

      String jobPath =
          api.submitJob(
              "{'snapshot': 'orders', 'options': {'join': {'columns': ['id'], 'references': {'table': 'orders', 'columns': ['id']}}}}",
              api.getCluster().getAdminToken());

      assertThat(api.awaitCompletion(jobPath).toString()).contains("degraded_disks");
    }
  }

  @Test
  void repeatsADriverWhoseWriteErrorHasEndedBeforeTheProbe() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-0", true);
      AtomicBoolean isFirstDriver = new AtomicBoolean(true);
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            if (isFirstDriver.getAndSet(false)) {
              context
                  .disk()
                  .writeWithEviction(
                      DiskUse.DATA,
                      1,
                      () -> {
                        throw new KeymineException(ErrorCode.DISK_FULL, "Input/output error");
                      });
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });

      api.awaitCompletion(submitJob(api));
    }
  }

  @Test
  void treatsAWorkerAsDownWhileOneOfItsReadsHangs() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, Duration.ofSeconds(10))) {
      createReplicatedSnapshot(api);
      ClusterService service = api.getCluster().getLeader();
      service.setWorkerDraining(User.ADMIN, "worker-0", true);
      CompletableFuture<DiskHealth.Operation> read = new CompletableFuture<>();
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            if (!read.isDone()) {
              read.complete(context.disk().getHealth().startOperation(1));
              service.setWorkerDraining(User.ADMIN, "worker-0", false);
              Futures.sleep(Duration.ofDays(1));
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });

      api.awaitCompletion(submitJob(api));

      read.join().close();
      api.getCluster().waitForLiveWorkers(2);
    }
  }

  @Test
  void outlastsReadErrorsThatSpareTheProbeFileOfTheOnlyHost() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-0", true);
      AtomicInteger driverCount = new AtomicInteger();
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            // The fault lasts for five drivers, which take at least 14 s.
            if (driverCount.incrementAndGet() <= 5) {
              throw new KeymineException(ErrorCode.STATE_LOST, "Input/output error");
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });
      String jobPath = submitJob(api);
      var _ = api.getJson(jobPath + "?wait_millis=30000");
      var _ = api.getJson(jobPath + "?wait_millis=30000");

      api.awaitCompletion(jobPath);
    }
  }

  @Test
  void movesADriverWhoseDiskFails() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      ClusterService service = api.getCluster().getLeader();
      service.setWorkerDraining(User.ADMIN, "worker-0", true);
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            if (context.config().workerId().equals("worker-0")) {
              return DiscoveryJob.runJob(context, specification, listener);
            }
            service.setWorkerDraining(User.ADMIN, "worker-0", false);
            linkProbeFile(FAILING_FILE);
            throw new KeymineException(ErrorCode.DISK_FULL, "Input/output error");
          });

      assertThat(api.awaitCompletion(submitJob(api)).get("driver_worker").asText())
          .isEqualTo("worker-0");
    }
  }

  /** The probe misses a fault that fails only some reads. */
  @Test
  void movesADriverThatCannotReadItsScratchFile() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      List<String> hostIds = new CopyOnWriteArrayList<>();
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            hostIds.add(context.config().workerId());
            if (hostIds.getFirst().equals(hostIds.getLast())) {
              throw new KeymineException(ErrorCode.STATE_LOST, "Input/output error");
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });

      api.awaitCompletion(submitJob(api));

      assertThat(hostIds).containsExactlyInAnyOrderElementsOf(WORKER_IDS);
    }
  }

  @Test
  void doesNotReportAFullDiskForAnUploadIfTheFreeSpaceIsUnknown() throws Exception {
    try (TestApi api = startCluster()) {
      Files.move(directory.resolve("state/worker-0"), directory.resolve("unmounted"));
      waitUntil(
          "the worker reports no free space",
          () ->
              api.getCluster().getLeader().listWorkers().getFirst().report().diskFreeBytes() == 0);

      assertThat(
              api.sendBytes(
                      "POST",
                      "/uploads?snapshot=a&file_name=a.csv&size_bytes=2",
                      new byte[] {'a', '\n'},
                      api.getCluster().getAdminToken())
                  .statusCode())
          .isEqualTo(503);
    }
  }

  @ParameterizedTest
  @EnumSource
  void repeatsADriverWhoseDiskRecoversBeforeItsReport(DriverReport report) throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-0", true);
      AtomicBoolean isFirstDriver = new AtomicBoolean(true);
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            JobOutcome outcome = DiscoveryJob.runJob(context, specification, listener);
            if (!isFirstDriver.getAndSet(false)) {
              return outcome;
            }
            injectTransientFault(context);
            return switch (report) {
              case PARTIAL_RESULT ->
                  new JobOutcome(
                      PartialReason.DISK_FULL, List.of(), outcome.result(), outcome.statistics());
              case DISK_FULL ->
                  throw new KeymineException(ErrorCode.DISK_FULL, "Input/output error");
              case INTERNAL ->
                  throw new UncheckedIOException(new IOException("Input/output error"));
            };
          });

      api.awaitCompletion(submitJob(api));
    }
  }

  @Test
  void retriesARequestWhoseDiskRecoversBeforeItsReply() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      createReplicatedSnapshot(api);
      api.getCluster().getLeader().setWorkerDraining(User.ADMIN, "worker-0", true);
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      api.getCluster()
          .setRunner((context, specification, listener) -> {
            if (!failure.isDone()) {
              failure.complete(injectTransientFault(context));
            }
            return DiscoveryJob.runJob(context, specification, listener);
          });

      api.awaitCompletion(submitJob(api));

      assertThat(failure.join()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
  }

  /** Makes one probe of worker-1 fail, and returns the failure of a request after its recovery. */
  private Throwable injectTransientFault(WorkerContext context) {
    // The handler fails with INTERNAL on this encodingId, as on an I/O error, and awaits a probe.
    ThrowingCallable failingCall = () -> context.transport().call("worker-1", new ListSplits(""));
    linkProbeFile(FAILING_FILE);
    assertThat(catchThrowable(failingCall)).isNotNull();
    linkProbeFile(directory.resolve("healthy.probe"));
    return catchThrowable(failingCall);
  }

  @Test
  void treatsAWorkerAsDownWhileItsDiskHangs() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, Duration.ofSeconds(10))) {
      createReplicatedSnapshot(api);
      try (AutoCloseable _ = blockWrites(getProbeFile())) {
        api.getCluster().waitForLiveWorkers(1);
        api.awaitCompletion(submitJob(api));
      }
      api.getCluster().waitForLiveWorkers(2);
    }
  }

  @Test
  void keepsAWorkerWhoseDiskIsFullOrSlow() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      linkProbeFile(FULL_FILE);
      assertNoWorkerIsLost(api);
      try (AutoCloseable _ = blockWrites(getProbeFile())) {
        assertNoWorkerIsLost(api);
      }
    }
  }

  @Test
  void replacesALeaderWhoseDiskHangs() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      ClusterService hung = cluster.getLeader();
      String hungId = hung.getNodeStatus().id();
      try (AutoCloseable _ = blockWrites(directory.resolve("state", hungId, "disk.probe"))) {
        assertThat(
                pollCondition(
                    () -> !cluster.getLeader().getNodeStatus().id().equals(hungId),
                    TIMEOUT.plusSeconds(30)))
            .as("another coordinator leads")
            .isTrue();
        cluster.waitForLiveWorkers(1);
      }
      waitUntil("the old leader follows", () -> hung.getNodeStatus().leaderUrl() != null);
    }
  }

  /** Requests of workers can be blocked in it, and end only with their connections. */
  @Test
  void cutsOffALeaderThatIsDeposedWhileItsDiskHangs() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 0);
        SocketTransport worker = cluster.startTransport("worker-0", new RequestRouter())) {
      ClusterService hung = cluster.getLeader();
      String hungId = hung.getNodeStatus().id();
      // The monitor must have seen it as the leader.
      Thread.sleep(3000);
      try (AutoCloseable _ = blockWrites(directory.resolve("state", hungId, "disk.probe"))) {
        Thread.sleep(3000);
        Stream.of("coordinator-0", "coordinator-1", "coordinator-2")
            .filter(id -> !id.equals(hungId))
            .forEach(cluster::stopCoordinator);
        BooleanSupplier isCutOff =
            () ->
                catchThrowableOfType(
                            KeymineException.class,
                            () -> worker.call(hungId, new ListFiles(List.of("*"))))
                        .getCode()
                    == ErrorCode.UNAVAILABLE;
        assertThat(isCutOff.getAsBoolean()).isFalse();
        assertThat(pollCondition(isCutOff, TIMEOUT.plusSeconds(30))).as("it is cut off").isTrue();
      }
    }
  }

  @Test
  void keepsAWorkerDownWhoseFailedDiskIsUnmounted() throws Exception {
    try (TestApi api = startCluster();
        WorkerNode _ = startMonitoredWorker(api, WorkerNode.DISK_TIMEOUT)) {
      linkProbeFile(FAILING_FILE);
      api.getCluster().waitForLiveWorkers(1);
      linkProbeFile(directory.resolve("unmounted/probe"));
      ClusterService service = api.getCluster().getLeader();
      assertThat(
              pollCondition(
                  () -> service.getMetrics().liveWorkerCount() > 1, Duration.ofSeconds(8)))
          .isFalse();
      Files.createDirectory(directory.resolve("unmounted"));
      api.getCluster().waitForLiveWorkers(2);
    }
  }

  private TestApi startCluster() throws IOException {
    return new TestApi(new TestCluster(directory, 1, 1));
  }

  private static WorkerNode startMonitoredWorker(TestApi api, Duration timeout) throws IOException {
    Files.createDirectories(api.getCluster().getDataRoot("worker-1"));
    WorkerNode worker = api.getCluster().createWorker("worker-1", "worker-1");
    worker.monitorDisk(timeout);
    api.getCluster().waitForLiveWorkers(2);
    return worker;
  }

  private static void createReplicatedSnapshot(TestApi api) throws Exception {
    for (String workerId : WORKER_IDS) {
      for (int index = 0; index < 2; index++) {
        Files.writeString(
            api.getCluster().getDataRoot(workerId).resolve(index + ".csv"),
            "id,zip\n%d1,10\n%d2,10\n".formatted(index, index));
      }
    }
    TestApi.requireBody(
        api.sendJson(
            "POST",
            "/snapshots",
            "{'name': 'orders', 'path': '*.csv', 'expect_shards': 2, 'equal_files': 'replicas'}",
            api.getCluster().getAdminToken()));
  }

  private static String submitJob(TestApi api) throws Exception {
    return api.submitJob("{'snapshot': 'orders'}", api.getCluster().getAdminToken());
  }

  private static void assertNoWorkerIsLost(TestApi api) {
    ClusterService service = api.getCluster().getLeader();
    assertThat(
            pollCondition(() -> service.getMetrics().liveWorkerCount() < 2, Duration.ofSeconds(6)))
        .isFalse();
  }

  private Path getProbeFile() {
    return directory.resolve("state/worker-1.probe");
  }

  private void linkProbeFile(Path target) {
    try {
      Files.move(
          Files.createSymbolicLink(directory.resolve("link"), target),
          getProbeFile(),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** Replaces {@code file} with a named pipe, whose writers block until the result is closed. */
  private AutoCloseable blockWrites(Path file) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
    return () -> {
      try (RandomAccessFile _ = new RandomAccessFile(file.toFile(), "rw")) {
        Files.delete(file);
      }
    };
  }
}
