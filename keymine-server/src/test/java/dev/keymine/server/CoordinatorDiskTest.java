package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.cluster.User;
import dev.keymine.common.Futures;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.model.RejoinWait;
import dev.keymine.server.service.ClusterService;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and workers while the disks of coordinators fail or return to an earlier state. */
class CoordinatorDiskTest {
  private static final String EXPECTED_RESULT = "FD ->1\nUCC 0\n";

  @TempDir Path directory;

  @Test
  void servesResultAndBackupThatTheLeaderCannotStore() throws Exception {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    String jobId;
    try (TestApi api = new TestApi(new TestCluster(directory.resolve("source"), 3, 1))) {
      ClusterService leader = api.getCluster().getLeader();
      createSnapshot(api);
      jobId = leader.submitJob(User.ADMIN, "table", JobOptions.DEFAULT, null).id();
      assertThat(leader.waitForJob(User.ADMIN, jobId, TIMEOUT).state())
          .isEqualTo(JobState.COMPLETE);
      // Without this directory, the leader has no copy and can write none.
      Path files = directory.resolve("source/state/" + leader.getNodeStatus().id() + "/files");
      Files.move(files, directory.resolve("removed"));

      assertThat(api.readResult("/jobs/" + jobId)).isEqualTo(EXPECTED_RESULT);
      leader.prepareBackup(User.ADMIN).writeContent(backup);
    }
    try (TestApi api = new TestApi(new TestCluster(directory.resolve("target"), 1, 0))) {
      api.getCluster()
          .getLeader()
          .restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
      assertThat(api.readResult("/jobs/" + jobId)).isEqualTo(EXPECTED_RESULT);
    }
  }

  @Test
  void namesTheJobWhoseResultARejoinWaitsFor() throws Exception {
    List<String> ids = List.of("coordinator-0", "coordinator-1", "coordinator-2");
    Path state = directory.resolve("state");
    try (TestApi api = new TestApi(new TestCluster(directory, 3, 1))) {
      TestCluster cluster = api.getCluster();
      createSnapshot(api);
      ClusterService leader = cluster.getLeader();
      String jobId = leader.submitJob(User.ADMIN, "table", JobOptions.DEFAULT, null).id();
      api.awaitCompletion("/jobs/" + jobId);
      Set<String> fileIds =
          DurableFiles.listNames(state.resolve(leader.getNodeStatus().id()).resolve("files"));
      ids.forEach(cluster::stopCoordinator);
      for (String id : ids.subList(0, 2)) {
        for (String fileId : fileIds) {
          // Each read of a link to itself fails with ELOOP.
          Path file = state.resolve(id).resolve("files").resolve(fileId);
          Files.deleteIfExists(file);
          Files.createSymbolicLink(file, file);
        }
      }
      FileUtils.deleteDirectory(state.resolve(ids.getLast()).toFile());

      ids.forEach(cluster::startCoordinator);

      waitUntil(() ->
          cluster.listServices().getLast().getNodeStatus().rejoinWait() instanceof RejoinWait wait
              && wait.reason().contains("the result of job " + jobId));
    }
  }

  /** The coordinators continue from old disks after a forced rejoin, or as a new cluster. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsDriverOfJobThatTheCoordinatorsLost(boolean isForced) throws Exception {
    List<String> ids = List.of("coordinator-0", "coordinator-1", "coordinator-2");
    Path state = directory.resolve("state");
    AtomicInteger driverCount = new AtomicInteger();
    try (TestApi api = new TestApi(new TestCluster(directory, 3, 1))) {
      TestCluster cluster = api.getCluster();
      createSnapshot(api);
      ids.forEach(cluster::stopCoordinator);
      for (String id : ids) {
        ReleaseFixture.copyTree(state.resolve(id), directory.resolve(id));
      }
      ids.forEach(cluster::startCoordinator);
      cluster.setRunner((_, _, _) -> {
        driverCount.incrementAndGet();
        try {
          return Futures.await(new CompletableFuture<>());
        } finally {
          driverCount.decrementAndGet();
        }
      });
      for (int i = 0; i < 20; i++) {
        cluster.getLeader().setClusterSize(User.ADMIN, 1);
      }
      cluster.getLeader().submitJob(User.ADMIN, "table", JobOptions.DEFAULT, null);
      waitUntil("the driver runs", () -> driverCount.get() == 1);

      ids.forEach(cluster::stopCoordinator);
      for (String id : isForced ? ids.subList(0, 2) : ids) {
        FileUtils.deleteDirectory(state.resolve(id).toFile());
        if (isForced) {
          Files.move(directory.resolve(id), state.resolve(id));
        }
        cluster.startCoordinator(id);
      }
      if (isForced) {
        ClusterService service = cluster.listServices().getFirst();
        waitUntil(() ->
            service.getNodeStatus().rejoinWait() instanceof RejoinWait wait
                && wait.memberIds().equals(ids.subList(2, 3)));
        service.forceRejoin(User.ADMIN, ids.subList(2, 3));
      }
      cluster.waitForLiveWorkers(1);
      waitUntil("the driver has stopped", () -> driverCount.get() == 0);
    }
  }

  @Test
  void stopsDriverOfJobThatARestoredDirectoryLacks() throws Exception {
    Path state = directory.resolve("state/coordinator-0");
    AtomicInteger driverCount = new AtomicInteger();
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      TestCluster cluster = api.getCluster();
      createSnapshot(api);
      cluster.stopCoordinator("coordinator-0");
      ReleaseFixture.copyTree(state, directory.resolve("copy"));
      cluster.startCoordinator("coordinator-0");
      cluster.setRunner((_, _, _) -> {
        driverCount.incrementAndGet();
        try {
          return Futures.await(new CompletableFuture<>());
        } finally {
          driverCount.decrementAndGet();
        }
      });
      cluster.waitForLiveWorkers(1);
      for (int i = 0; i < 20; i++) {
        cluster.getLeader().setClusterSize(User.ADMIN, 1);
      }
      cluster.getLeader().submitJob(User.ADMIN, "table", JobOptions.DEFAULT, null);
      waitUntil("the driver runs", () -> driverCount.get() == 1);

      cluster.stopCoordinator("coordinator-0");
      FileUtils.deleteDirectory(state.toFile());
      Files.move(directory.resolve("copy"), state);
      cluster.startCoordinator("coordinator-0");
      waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
      cluster.getLeader().forceRejoin(User.ADMIN, List.of());

      waitUntil("the driver has stopped", () -> driverCount.get() == 0);
    }
  }

  private static void createSnapshot(TestApi api) throws Exception {
    Files.writeString(
        api.getCluster().getDataRoot("worker-0").resolve("table.csv"), "id,kind\n1,a\n2,a\n");
    TestApi.requireBody(
        api.sendJson(
            "POST",
            "/snapshots",
            "{'name': 'table', 'path': 'table.csv', 'expect_shards': 1}",
            api.getCluster().getAdminToken()));
  }
}
