package dev.keymine.server.membership;

import static dev.keymine.server.Fixtures.createWorker;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.Fixtures;
import dev.keymine.server.membership.WorkerDirectory.Liveness;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.IdentifyWorker;
import dev.keymine.server.protocol.MembershipDelta;
import dev.keymine.server.protocol.MembershipVersion;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.protocol.WorkerRelease;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.server.worker.MembershipCache;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WorkerDirectoryTest {
  private static final ClusterState.ActiveJobs NO_JOBS = new ClusterState.ActiveJobs(0, List.of());

  @Test
  void sendsOnlyTheChangesAndOnlyToWorkersThatNeedThem() {
    WorkerDirectory directory = new WorkerDirectory(List.of(), _ -> true, () -> {});
    assertThat(sendHeartbeat(directory, 0, null).membership()).isNull();
    MembershipDelta first = sendHeartbeat(directory, 1, MembershipVersion.NONE).membership();
    assertThat(first.entries()).hasSize(2);
    MembershipDelta second = sendHeartbeat(directory, 2, first.version()).membership();
    assertThat(second.entries()).extracting(MembershipDelta.Entry::port).containsExactly(1002);
    assertThat(sendHeartbeat(directory, 2, second.version()).membership()).isNull();
    MembershipVersion otherTerm = new MembershipVersion(-1, second.version().sequence());
    assertThat(directory.getChanges(otherTerm).entries()).hasSize(3);
  }

  @Test
  void aWorkerIsDeadOnlyWhenItsProbeFailsToo() {
    List<WorkerRecord> registered =
        List.of(new WorkerRecord(createWorker(0), false), new WorkerRecord(createWorker(1), false));
    AtomicInteger slowProbeCount = new AtomicInteger();
    WorkerDirectory directory =
        new WorkerDirectory(
            registered,
            worker -> worker.equals(createWorker(1)) && slowProbeCount.incrementAndGet() > 0,
            () -> {});
    Snapshot snapshot = Fixtures.createSnapshot("orders", 1);
    assertThat(directory.listUnreachableShards(snapshot)).isEmpty();
    assertThat(directory.findShardWorkers(snapshot)).isEmpty();

    waitUntil(() -> {
      // Heartbeats that arrive while the replies are lost, as in a one-way cut, do not count.
      directory.answerHeartbeat(
          new Heartbeat(
              createWorker(0),
              false,
              null,
              0,
              List.of(),
              List.of(),
              List.of(),
              Fixtures.WORKER_REPORT,
              null));
      directory.checkWorkers();
      return directory.getLiveness("worker-0") == Liveness.DEAD && slowProbeCount.get() > 0;
    });
    assertThat(directory.getLiveness("worker-1")).isEqualTo(Liveness.UNKNOWN);
    assertThat(directory.listUnreachableShards(snapshot)).containsExactly("s0");
    sendHeartbeat(directory, 0, null);
    assertThat(directory.findShardWorkers(snapshot)).containsExactly("worker-0");
  }

  @Test
  void acceptsAReleaseOnlyAfterTheNoticeAndWhileItsHoldersAreUnchanged() {
    WorkerDirectory directory = new WorkerDirectory(List.of(), _ -> true, () -> {});
    for (int i = 0; i < 4; i++) {
      sendHeartbeat(directory, i, null);
    }
    MembershipVersion beforeNotice = directory.getVersion();
    directory.recordDeparture(createWorker(1));
    MembershipVersion version = directory.getVersion();
    assertThat(isReleased(directory, beforeNotice)).isFalse();
    assertThat(isReleased(directory, new MembershipVersion(-1, version.sequence()))).isFalse();
    assertThat(isReleased(directory, version)).isTrue();
    directory.recordDeparture(createWorker(3));
    assertThat(isReleased(directory, version)).isTrue();
    directory.recordDeparture(createWorker(2));
    assertThat(isReleased(directory, version)).isFalse();
    assertThat(isReleased(directory, directory.getVersion())).isFalse();
  }

  @Test
  void assumesThatAWorkerStaysUntilANewLeaderHasHeardOfIt() {
    List<WorkerRecord> registered =
        List.of(new WorkerRecord(createWorker(0), false), new WorkerRecord(createWorker(1), false));
    WorkerDirectory directory = new WorkerDirectory(registered, _ -> true, () -> {});
    directory.recordDeparture(createWorker(0));
    assertThat(directory.mayHaveStayingWorker()).isTrue();
    directory.recordDeparture(createWorker(1));
    assertThat(directory.mayHaveStayingWorker()).isFalse();
  }

  /** A driver on worker-0 reports that worker-2 has the rows of worker-1. */
  private static boolean isReleased(WorkerDirectory directory, MembershipVersion version) {
    JobRecord job = createRunningJob(0);
    WorkerRelease release = new WorkerRelease(version, List.of("worker-1"), List.of("worker-2"));
    directory.answerHeartbeat(
        new Heartbeat(
            createWorker(0),
            false,
            null,
            0,
            List.of(new Heartbeat.Driver(job.getDriverId(), null, release)),
            List.of(),
            List.of(),
            Fixtures.WORKER_REPORT,
            null));
    return directory.isReleased(job, "worker-1");
  }

  private static JobRecord createRunningJob(int workerIndex) {
    JobSubmission submission =
        JobSubmission.create(
            "j", "ana", null, Fixtures.createSnapshot("t", 1), JobOptions.DEFAULT, 0);
    return JobRecord.createQueued(submission)
        .start(Fixtures.createPlacement(workerIndex, false, 0));
  }

  /** An old release has started at the worker's address, and its last heartbeat is not overdue. */
  @Test
  void treatsAWorkerThatRestartedOnAnOldReleaseAsDownAtOnce() {
    WorkerDirectory directory = new WorkerDirectory(List.of(), _ -> false, () -> {});
    sendHeartbeat(directory, 0, null);
    Transport outdated =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            return CompletableFuture.failedFuture(
                new KeymineException(
                    ErrorCode.INVALID_ARGUMENT, "The sender defines IdentifyWorker differently"));
          }
        };

    assertThatThrownBy(() ->
            new VersionCheckedTransport(outdated, directory).call("worker-0", new IdentifyWorker()))
        .hasMessageContaining("worker-0 is down");
  }

  /** Worker-1 is removed, and the leader changes before it has announced that worker's death. */
  @Test
  void makesWorkersForgetOneThatANewLeaderDoesNotKnow() {
    AtomicReference<WorkerDirectory> directory =
        new AtomicReference<>(new WorkerDirectory(List.of(), _ -> true, () -> {}));
    MembershipCache cache =
        new MembershipCache(request -> directory.get().getChanges(request.knownVersion()));
    sendHeartbeat(directory.get(), 0, null);
    sendHeartbeat(directory.get(), 1, null);
    cache.refreshMembership();
    assertThat(cache.listLiveWorkers()).hasSize(2);

    directory.set(
        new WorkerDirectory(
            List.of(new WorkerRecord(createWorker(0), false)), _ -> true, () -> {}));
    sendHeartbeat(directory.get(), 0, null);
    cache.refreshMembership();

    assertThat(WorkerCapacity.listIds(cache.listLiveWorkers()))
        .as("the live workers under the new leader")
        .containsExactly("worker-0");
  }

  /** Sends the heartbeat of a worker that receives replies, and ends its long poll early. */
  private static Heartbeat.Reply sendHeartbeat(
      WorkerDirectory directory, int workerIndex, @Nullable MembershipVersion version) {
    WorkerRegistration worker = createWorker(workerIndex);
    directory.answerHeartbeat(
        new Heartbeat(
            worker, false, null, 0, List.of(), List.of(), List.of(), Fixtures.WORKER_REPORT, null));
    JobRecord job = createRunningJob(workerIndex);
    directory.publishAssignments(NO_JOBS);
    directory.publishAssignments(new ClusterState.ActiveJobs(1, List.of(job)));
    Heartbeat.Reply reply =
        directory.answerHeartbeat(
            new Heartbeat(
                worker,
                true,
                version,
                0,
                List.of(),
                List.of(),
                List.of(),
                Fixtures.WORKER_REPORT,
                null));
    assertThat(reply.assignments()).containsExactly(job.getDriverId());
    return reply;
  }
}
