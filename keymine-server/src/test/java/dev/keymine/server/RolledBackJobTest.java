package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.storage.spi.InputOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that is running while its coordinator returns on an old disk. */
class RolledBackJobTest {
  private static final String COORDINATOR_ID = "coordinator-0";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 1, 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The lost history has replaced the job's driver twice, and the worker keeps running. */
  @Test
  void admitsTheDriverOfAJobAfterAForcedRejoin() throws IOException {
    File state = directory.resolve("state").resolve(COORDINATOR_ID).toFile();
    File oldState = directory.resolve("old").toFile();
    cluster.getLeader().setClusterSize(User.ADMIN, 1);
    Files.writeString(cluster.getDataRoot("worker-0").resolve("orders.csv"), "id\n1\n");
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("orders", List.of("*.csv"), InputOptions.DEFAULT);
    cluster.getLeader().createSnapshot(User.ADMIN, definition, List.of(), null);
    AtomicInteger driverCount = new AtomicInteger();
    Semaphore failurePermits = new Semaphore(0);
    cluster.setRunner((context, specification, _) -> {
      context.jobs().admitJob(specification.tag());
      driverCount.incrementAndGet();
      Futures.acquirePermits(failurePermits, 1);
      throw new KeymineException(ErrorCode.CANCELLED, "Injected failure of the driver");
    });
    cluster.getLeader().submitJob(User.ADMIN, "orders", JobOptions.DEFAULT, null);
    waitUntil(() -> driverCount.get() > 0);
    cluster.stopCoordinator(COORDINATOR_ID);
    FileUtils.copyDirectory(state, oldState);
    cluster.startCoordinator(COORDINATOR_ID);
    failurePermits.release(2);
    waitUntil(() -> driverCount.get() >= 3);
    cluster.stopCoordinator(COORDINATOR_ID);
    FileUtils.deleteDirectory(state);
    FileUtils.moveDirectory(oldState, state);
    cluster.startCoordinator(COORDINATOR_ID);
    waitUntil(() -> cluster.getLeader().getNodeStatus().rejoinWait() != null);
    CompletableFuture<JobTag> admission = new CompletableFuture<>();
    cluster.setRunner((context, specification, listener) -> {
      Futures.completeWith(
          admission,
          () -> {
            context.jobs().admitJob(specification.tag());
            return specification.tag();
          });
      return DiscoveryJob.runJob(context, specification, listener);
    });

    cluster.getLeader().forceRejoin(User.ADMIN, List.of());

    waitUntil(admission::isDone);
    assertThat(admission).isCompleted();
  }
}
