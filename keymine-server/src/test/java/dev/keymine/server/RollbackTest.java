package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.protocol.Watermark;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.worker.WatermarkFile;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that return on old or empty disks. The declared size stands for their state. */
class RollbackTest {
  private static final String WORKER_ID = "worker-0";

  @TempDir Path directory;
  private TestCluster cluster;
  private List<String> coordinatorIds;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesReadsAndWritesUntilForcedRejoin(int coordinatorCount) throws IOException {
    startWithOldCopy(coordinatorCount, 1);

    replaceDisks("old");

    assertRefusal("rolled back");
    cluster.listServices().getLast().forceRejoin(User.ADMIN, List.of());
    waitUntil(() ->
        cluster.listServices().stream()
            .allMatch(service -> service.getNodeStatus().rejoinWait() == null));
    cluster.waitForLiveWorkers(1);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(1);
  }

  @Test
  void reliesOnTheSizeAfterAForcedRejoinOnlyOnceItIsDeclaredAgain() throws IOException {
    startWithOldCopy(1, 1);
    replaceDisks("old");
    assertRefusal("rolled back");
    cluster.getLeader().forceRejoin(User.ADMIN, List.of());
    cluster.waitForLiveWorkers(1);

    assertSizeIsUnconfirmed();
  }

  @Test
  void reliesOnTheSizeAfterAReplacementOnlyOnceItIsDeclaredAgain() throws IOException {
    startCluster(1, 2);
    cluster.getLeader().setClusterSize(User.ADMIN, 1);
    cluster.stopWorker("worker-1");
    cluster.getLeader().removeWorker(User.ADMIN, "worker-1");

    assertSizeIsUnconfirmed();
  }

  /** The declared size and the number of registered workers are both 1. */
  private void assertSizeIsUnconfirmed() throws IOException {
    Files.writeString(cluster.getDataRoot(WORKER_ID).resolve("orders.csv"), "id\n1\n");
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("orders", List.of("*.csv"), InputOptions.DEFAULT);
    assertThatThrownBy(
            () -> cluster.getLeader().createSnapshot(User.ADMIN, definition, List.of(), null))
        .hasMessageContaining("cluster set-size");

    cluster.getLeader().setClusterSize(User.ADMIN, 1);
    coordinatorIds.forEach(cluster::stopCoordinator);
    coordinatorIds.forEach(cluster::startCoordinator);
    cluster.waitForLiveWorkers(1);
    cluster.getLeader().createSnapshot(User.ADMIN, definition, List.of(), null);
  }

  @Test
  void refusesMetrics() throws Exception {
    startWithOldCopy(1, 1);
    replaceDisks("old");
    assertRefusal("rolled back");

    try (TestApi api = new TestApi(cluster)) {
      assertThat(api.getStatus("/../../metrics", cluster.getAdminToken())).isEqualTo(409);
    }
  }

  @Test
  void servesAgainOnCurrentDisks() throws IOException {
    startWithOldCopy(3, 1);
    replaceDisks("old");
    assertRefusal("rolled back");

    replaceDisks("before-old");

    cluster.waitForLiveWorkers(1);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(2);
  }

  @Test
  void waitsForWorkerThatRestartsWithCoordinators() throws IOException {
    startWithOldCopy(1, 1);
    cluster.stopWorker(WORKER_ID);
    replaceDisks("old");
    ClusterService service = cluster.listServices().getFirst();
    assertThat(pollCondition(() -> service.getNodeStatus().leader(), Duration.ofSeconds(2)))
        .isFalse();

    cluster.startWorker(WORKER_ID);

    assertRefusal("rolled back");
  }

  @Test
  void refusesAfterLogHasOutgrownWatermark() throws IOException {
    startWithOldCopy(1, 1);
    cluster.stopWorker(WORKER_ID);
    replaceDisks("old");
    for (int i = 0; i < 50; i++) {
      cluster.getLeader().setClusterSize(User.ADMIN, 3);
    }

    cluster.startWorker(WORKER_ID);

    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    assertRefusal("rolled back");
  }

  @Test
  void keepsRefusingWithoutTheWorker() throws IOException {
    startWithOldCopy(1, 1);
    replaceDisks("old");
    assertRefusal("rolled back");

    cluster.stopWorker(WORKER_ID);
    copyDisks("refusing");

    assertRefusal("rolled back");
  }

  @Test
  void refusesCopyTakenDuringTheTerm() throws IOException {
    startCluster(1, 1);
    commitSize(1);
    FileUtils.copyDirectory(
        getState("coordinator-0").toFile(), directory.resolve("old/coordinator-0").toFile());
    commitSize(2);

    replaceDisks("old");

    assertRefusal("rolled back");
  }

  @Test
  void admitsWorkerOfEarlierEpoch() throws IOException {
    startWithOldCopy(1, 2);
    cluster.stopWorker("worker-1");
    replaceDisks("old");
    assertRefusal("rolled back");
    cluster.getLeader().forceRejoin(User.ADMIN, List.of());
    cluster.waitForLiveWorkers(1);

    cluster.startWorker("worker-1");

    cluster.waitForLiveWorkers(2);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(1);
  }

  @Test
  void refusesEmptyStateUntilRestoreAndThenTheEarlierCluster() throws IOException {
    startWithOldCopy(1, 1);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);

    replaceDisks("absent");
    assertRefusal("another cluster");
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
    commitSize(3);

    replaceDisks("old");
    assertRefusal("rolled back");
  }

  @Test
  void refusesStateFromBeforeRestoreWithReplacedWorker() throws IOException {
    startCluster(1, 1);
    restoreWithReplacedWorker("first");
    restoreWithReplacedWorker("second");

    replaceDisks("before-second");

    assertRefusal("rolled back");
  }

  @Test
  void refusesEmptiedStateThatWasUsedWithoutWorkers() throws IOException {
    startCluster(1, 1);
    commitSize(1);
    cluster.stopWorker(WORKER_ID);
    replaceDisks("absent");
    cluster
        .getLeader()
        .manageUsers(User.ADMIN)
        .addUser(new User("ana", false, false, List.of()), "a".repeat(64));

    cluster.startWorker(WORKER_ID);

    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    assertRefusal("another cluster");
    replaceDisks("before-absent");
    cluster.waitForLiveWorkers(1);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "absent"})
  void servesAgainAfterReplacedWorkerHasMetUnchangedCopy(String copyName) throws IOException {
    startWithOldCopy(1, 1);
    cluster.stopWorker(WORKER_ID);
    Files.delete(getState(WORKER_ID + ".watermark"));
    replaceDisks(copyName);
    cluster.startWorker(WORKER_ID);
    cluster.waitForLiveWorkers(1);

    replaceDisks("before-" + copyName);

    waitUntil(() -> cluster.getLeader().getClusterSize() == 2);
    commitSize(3);
  }

  @Test
  void forcesRejoinThroughFollowerRightAfterRefusal() throws IOException {
    startWithOldCopy(3, 1);
    cluster.stopWorker(WORKER_ID);
    replaceDisks("old");
    ClusterService leader = cluster.getLeader();
    waitUntil(
        () -> cluster.listServices().stream().allMatch(service -> service.getNodeStatus().ready()));
    ClusterService follower =
        cluster.listServices().stream()
            .filter(service -> service != leader)
            .findAny()
            .orElseThrow();
    cluster.startWorker(WORKER_ID);
    waitUntil(() -> leader.getNodeStatus().rejoinWait() != null);

    follower.forceRejoin(User.ADMIN, List.of());

    cluster.waitForLiveWorkers(1);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(1);
  }

  @Test
  void replacesDamagedWatermarkFile() throws IOException {
    startCluster(1, 1);
    commitSize(1);
    cluster.stopWorker(WORKER_ID);
    Path file = getState(WORKER_ID + ".watermark");
    Files.writeString(file, Files.readString(file).replace("\"termId\":\"", "\"termId\":\"0"));

    cluster.startWorker(WORKER_ID);

    commitSize(2);
    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(2);
  }

  @Test
  void reportsAWorkerThatHasNotStartedSinceARestoreAsUnavailable() throws IOException {
    startCluster(1, 2);
    List<String> workerIds = List.of(WORKER_ID, "worker-1");
    for (String id : workerIds) {
      Files.writeString(cluster.getDataRoot(id).resolve(id + ".csv"), "id,name\n1," + id + "\n");
    }
    SnapshotDefinition definition =
        new SnapshotDefinition(
            "orders",
            List.of("*.csv"),
            List.of(),
            2,
            SnapshotDefinition.EqualFiles.REFUSE,
            InputOptions.DEFAULT);
    cluster.getLeader().createSnapshot(User.ADMIN, definition, List.of(), "nightly");
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    workerIds.forEach(cluster::stopWorker);
    replaceDisks("absent");
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
    cluster.startWorker(WORKER_ID);
    cluster.waitForLiveWorkers(1);

    assertThatThrownBy(
            () -> cluster.getLeader().createSnapshot(User.ADMIN, definition, List.of(), "nightly"))
        .hasMessageNotContaining("was removed")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  /** The empty state has registered the worker, so its next term waits for that one. */
  @Test
  void asksARestoreToRetryUntilTheTermOfAnEmptyStateHasStarted() throws IOException {
    startCluster(1, 1);
    commitSize(1);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    cluster.stopWorker(WORKER_ID);
    Path watermark = getState(WORKER_ID + ".watermark");
    Path savedWatermark = Files.move(watermark, directory.resolve("saved.watermark"));
    replaceDisks("absent");
    cluster.startWorker(WORKER_ID);
    cluster.waitForLiveWorkers(1);
    cluster.stopWorker(WORKER_ID);
    Files.move(savedWatermark, watermark, StandardCopyOption.REPLACE_EXISTING);
    cluster.startWorker(WORKER_ID);
    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    cluster.stopWorker(WORKER_ID);
    copyDisks("unused");

    waitUntil(() -> {
      try {
        cluster
            .getLeader()
            .restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
        return true;
      } catch (KeymineException refusal) {
        assertThat(refusal)
            .hasMessageNotContaining("data-loss")
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        return false;
      }
    });

    assertThat(cluster.getLeader().getClusterSize()).isEqualTo(1);
  }

  private void startCluster(int coordinatorCount, int workerCount) throws IOException {
    cluster = new TestCluster(directory, coordinatorCount, workerCount);
    coordinatorIds =
        IntStream.range(0, coordinatorCount).mapToObj(i -> "coordinator-" + i).toList();
  }

  /** Leaves size 1 in the copy "old", and size 2 in the running cluster. */
  private void startWithOldCopy(int coordinatorCount, int workerCount) throws IOException {
    startCluster(coordinatorCount, workerCount);
    commitSize(1);
    copyDisks("old");
    cluster.waitForLiveWorkers(workerCount);
    commitSize(2);
  }

  /** Moves the previous disks to the copy "before-NAME". */
  private void restoreWithReplacedWorker(String name) throws IOException {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    cluster.getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    cluster.stopWorker(WORKER_ID);
    Files.deleteIfExists(getState(WORKER_ID + ".watermark"));
    replaceDisks(name);
    cluster.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
    cluster.startWorker(WORKER_ID);
    commitSize(1);
  }

  /** Returns once the worker has stored a watermark that includes the change. */
  private void commitSize(int size) {
    cluster.getLeader().setClusterSize(User.ADMIN, size);
    // The first write of the file may have begun before the change.
    for (int i = 0; i < 2; i++) {
      Watermark previous = readWatermark();
      cluster.getLeader().setClusterSize(User.ADMIN, size);
      waitUntil(() -> !Objects.equals(readWatermark(), previous));
    }
  }

  private Watermark readWatermark() {
    try (WatermarkFile file = new WatermarkFile(getState(WORKER_ID + ".watermark"))) {
      return file.findWatermark();
    }
  }

  private void assertRefusal(String cause) {
    ClusterService leader = cluster.getLeader();
    for (Runnable request :
        List.<Runnable>of(
            leader::getClusterSize,
            leader::checkLocalState,
            () -> leader.setClusterSize(User.ADMIN, 9))) {
      assertThatThrownBy(request::run)
          .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
          .hasMessageContainingAll(cause, WORKER_ID, "force-rejoin --accept-data-loss");
    }
    waitUntil(() ->
        cluster.listServices().stream()
            .allMatch(service -> service.getNodeStatus().rejoinWait() != null));
    assertThat(cluster.listServices()).noneMatch(service -> service.getNodeStatus().ready());
  }

  private void copyDisks(String name) throws IOException {
    coordinatorIds.forEach(cluster::stopCoordinator);
    for (String id : coordinatorIds) {
      FileUtils.copyDirectory(getState(id).toFile(), directory.resolve(name).resolve(id).toFile());
    }
    coordinatorIds.forEach(cluster::startCoordinator);
  }

  /** Restarts the coordinators on the copy {@code name}, or on empty disks if there is none. */
  private void replaceDisks(String name) throws IOException {
    coordinatorIds.forEach(cluster::stopCoordinator);
    for (String id : coordinatorIds) {
      Files.move(
          getState(id), Files.createDirectories(directory.resolve("before-" + name)).resolve(id));
      if (Files.exists(directory.resolve(name))) {
        FileUtils.copyDirectory(
            directory.resolve(name).resolve(id).toFile(), getState(id).toFile());
      }
    }
    coordinatorIds.forEach(cluster::startCoordinator);
  }

  private Path getState(String name) {
    return directory.resolve("state").resolve(name);
  }
}
