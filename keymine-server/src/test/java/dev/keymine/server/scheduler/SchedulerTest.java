package dev.keymine.server.scheduler;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobState;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.LostShards;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.Fixtures;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.protocol.WorkerRelease;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobExecution;
import dev.keymine.server.state.JobExecution.WithdrawalCause;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateQuota;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs scheduling rounds at chosen times, on a real log with one member. */
class SchedulerTest {
  private static final String JOB_ID = "job";
  private static final Snapshot SNAPSHOT = Fixtures.createSnapshot("orders", 3);

  @TempDir Path stateDirectory;

  private final ClusterState state = new ClusterState(() -> {});
  private final WorkerDirectory directory = new WorkerDirectory(List.of(), _ -> true, () -> {});
  private ReplicatedStore store;
  private TermLog log;
  private Scheduler scheduler;

  @BeforeEach
  void startLeader() {
    startStore("state", 0);
    for (int i = 0; i < 2; i++) {
      log.submitCommand(new Command.RegisterWorker(Fixtures.createWorker(i)));
      sendHeartbeat(i, List.of());
    }
    log.submitCommand(
        new Command.AddSnapshot(
            new SnapshotRecord(new SnapshotView(SNAPSHOT, "ana", List.of(), 0), "digest")));
  }

  @AfterEach
  void stopLeader() {
    store.close();
  }

  /** A restore that outlives its term would add jobs beside its repetition, or after it. */
  @Test
  void commitsNoFileForAnEarlierTerm() {
    TermLog earlierLog = new TermLog(store, log.term() - 1, log.quota());

    assertThatThrownBy(() ->
            earlierLog.commitFile(output -> output.write(1), _ -> new Command.SetClusterSize(7)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(state.getDeclaredWorkerCount()).isZero();
  }

  @Test
  void tellsWorkersTheLostShardsOfAJobUntilItEnds() {
    Heartbeat heartbeat = createIdleHeartbeat();
    var _ = startJob(0);
    scheduler.runRound(1);
    assertThat(directory.answerHeartbeat(heartbeat).lostShards()).isEmpty();

    directory.recordRefusedHeartbeat(
        new Heartbeat(
            Fixtures.createWorker(0),
            true,
            null,
            0,
            List.of(),
            List.of(),
            List.of(),
            Fixtures.WORKER_REPORT,
            null));
    scheduler.runRound(2);
    scheduler.runRound(3);
    assertThat(getJob().state()).isEqualTo(JobState.QUEUED);
    assertThat(directory.answerHeartbeat(heartbeat).lostShards())
        .containsExactly(new LostShards(SNAPSHOT.id(), List.of(0)));

    log.submitCommand(new Command.CancelJob(User.ADMIN, JOB_ID, 4));
    scheduler.runRound(4);
    assertThat(directory.answerHeartbeat(heartbeat).lostShards()).isEmpty();
  }

  /** The copies of its rows are the last ones from its exit, which the leader notices later. */
  @Test
  void reportsTheShardsOfALeavingWorkerAsLost() {
    var _ = startJob(0);
    scheduler.runRound(1);

    directory.recordDeparture(Fixtures.createWorker(0));
    scheduler.runRound(2);

    assertThat(directory.answerHeartbeat(createIdleHeartbeat()).lostShards())
        .containsExactly(new LostShards(SNAPSHOT.id(), List.of(0)));
  }

  /** Its first reply replaces the list of the previous leader. */
  @Test
  void reportsAShardAsLostUntilANewLeaderHasHeardItsWorker() {
    var _ = startJob(0);
    WorkerDirectory newDirectory = new WorkerDirectory(state.listWorkers(), _ -> true, () -> {});
    var _ = new Scheduler(state, log, newDirectory, (_, _) -> {});
    Heartbeat heartbeat = createIdleHeartbeat();

    assertThat(newDirectory.answerHeartbeat(heartbeat).lostShards())
        .containsExactly(new LostShards(SNAPSHOT.id(), List.of(0)));
  }

  @Test
  void movesAHeldDriverWhoseShardsTheLeaderReaches() {
    DriverId first = startJob(0);
    assertThat(getJob().getPlacement().workerId()).isEqualTo("worker-0");
    reportHold(first);

    scheduler.runRound(1_000);
    scheduler.runRound(15_999);
    assertThat(getJob().getDriverId()).isEqualTo(first);
    scheduler.runRound(16_000);
    scheduler.runRound(16_001);
    assertThat(getJob().getPlacement().workerId()).isEqualTo("worker-1");
    assertThat(getJob().getDriverId().epoch()).isGreaterThan(first.epoch());
  }

  @ParameterizedTest
  @CsvSource({"NORMAL, 100", "HIGH, 100", "HIGH, 104", "HIGH, 400"})
  void triesEveryHostBeforeOneThatWasHeld(JobOptions.Priority priority, int firstMemoryPercent) {
    List<WorkerRegistration> workers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      WorkerRegistration worker = Fixtures.createWorker(i);
      workers.add(
          new WorkerRegistration(
              worker.capacity(),
              worker.incarnation(),
              worker.host(),
              worker.port(),
              worker.driverMemoryBytes() * (i == 0 ? firstMemoryPercent : 100) / 100));
      log.submitCommand(new Command.RegisterWorker(workers.get(i)));
      sendHeartbeat(workers.get(i), List.of());
    }
    JobOptions options = Fixtures.createOptions(-1, 0, priority);
    log.submitCommand(
        new Command.SubmitJob(JobSubmission.create(JOB_ID, "ana", null, SNAPSHOT, options, 0)));

    // Every driver is held. It moves after 15 s, and after 30 s on a host's second turn.
    long nowMillis = 0;
    for (long holdMillis : new long[] {15_000, 30_000}) {
      for (WorkerRegistration worker : workers) {
        scheduler.runRound(nowMillis);
        assertThat(getJob().getPlacement().workerId()).isEqualTo(worker.getWorkerId());
        sendHeartbeat(worker, List.of(createHeldDriver(getJob().getDriverId())));
        scheduler.runRound(nowMillis);
        nowMillis += holdMillis;
        scheduler.runRound(nowMillis - 1);
        assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
        scheduler.runRound(nowMillis);
        assertThat(getJob().state()).isEqualTo(JobState.QUEUED);
      }
    }
  }

  /** After a cut, the occupied worker-1 may be the only host that reaches the shards. */
  @ParameterizedTest
  @CsvSource({"true, worker-0, 0", "false, worker-1, 1"})
  void preemptsForAMoveOnlyIfAnotherHostMayReachTheShards(
      boolean heldForFiles, String expectedWorkerId, int expectedPreemptionCount) {
    JobOptions options = Fixtures.createOptions(-1, 0, JobOptions.Priority.HIGH);
    log.submitCommand(
        new Command.SubmitJob(JobSubmission.create(JOB_ID, "ana", null, SNAPSHOT, options, 0)));
    for (String owner : List.of("ben", "eva")) {
      log.submitCommand(
          new Command.SubmitJob(
              JobSubmission.create(owner, owner, null, SNAPSHOT, JobOptions.DEFAULT, 0)));
    }
    scheduler.runRound(0);
    assertThat(state.getActiveJobs().jobs())
        .extracting(job -> job.getPlacement().workerId())
        .containsExactly("worker-0", "worker-1", "worker-1");
    sendHeartbeat(0, List.of(createHeldDriver(getJob().getDriverId(), heldForFiles)));

    scheduler.runRound(0);
    scheduler.runRound(15_000);
    scheduler.runRound(15_001);

    assertThat(getJob().execution().startCount()).isEqualTo(2);
    assertThat(getJob().getPlacement().workerId()).isEqualTo(expectedWorkerId);
    assertThat(state.getActiveJobs().jobs())
        .filteredOn(job -> job.state() == JobState.QUEUED)
        .hasSize(expectedPreemptionCount);
  }

  @Test
  void keepsTheHoldCausesOfAPreemptedDriver() {
    DriverId driver = startJob(0);
    sendHeartbeat(0, List.of(createHeldDriver(driver, /* heldForFiles= */ true, "column limit")));
    scheduler.runRound(0);
    for (int i = 0; i < 20; i++) {
      log.submitCommand(
          new Command.SubmitJob(
              JobSubmission.create("job" + i, "user" + i, null, SNAPSHOT, JobOptions.DEFAULT, 0)));
    }

    scheduler.runRound(6_000);
    scheduler.runRound(6_001);
    scheduler.runRound(6_002);

    assertThat(getJob().state()).isEqualTo(JobState.QUEUED);
    assertThat(scheduler.getQueueStatus().holdCauses())
        .containsEntry(JOB_ID, List.of("column limit"));
  }

  @Test
  void endsAJobWhoseDriverIsTwoMinutesPastItsTimeout() {
    startJob(1_000);
    scheduler.runRound(121_000);
    assertThat(state.awaitFinalState(JOB_ID, Duration.ofMillis(300))).isFalse();

    scheduler.runRound(121_001);
    assertThat(state.awaitFinalState(JOB_ID, TIMEOUT)).isTrue();
    assertThat(getJob().state()).isEqualTo(JobState.PARTIAL);
    assertThat(getJob().reason()).isEqualTo("timeout");
    scheduler.runRound(121_002);
    assertThat(
            directory.answerHeartbeat(
                new Heartbeat(
                    Fixtures.createWorker(0),
                    false,
                    null,
                    0,
                    List.of(),
                    List.of(JOB_ID),
                    List.of(),
                    Fixtures.WORKER_REPORT,
                    null)))
        .returns(List.of(), Heartbeat.Reply::assignments)
        .returns(List.of(JOB_ID), Heartbeat.Reply::finishedJobIds);
  }

  @Test
  void aBrieflyHeldDriverKeepsItsSlotAndAPreemptedOneResumesWhenTheWorkersChange() {
    log.submitCommand(new Command.SetWorkerDraining("worker-1", true));
    DriverId first = startJob(0);
    for (int i = 0; i < DriverPlanner.SLOTS_PER_HOST; i++) {
      log.submitCommand(
          new Command.SubmitJob(
              JobSubmission.create(
                  "other-" + i, "user-" + i, null, SNAPSHOT, JobOptions.DEFAULT, 0)));
    }
    reportHold(first);
    scheduler.runRound(1_000);
    scheduler.runRound(5_999);
    assertThat(getJob().getDriverId()).isEqualTo(first);
    scheduler.runRound(6_000);
    assertThat(getJob().state()).isEqualTo(JobState.QUEUED);

    log.submitCommand(new Command.SetWorkerDraining("worker-1", false));
    scheduler.runRound(6_001);
    assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void failsAJobOnlyAfterTwentyRestartsOfItsHost() {
    startJob(0);
    for (int i = 0; i < JobTable.MAX_LOST_HOST_COUNT; i++) {
      assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
      restartHost("restart-" + i);
    }
    assertThat(getJob().reason()).isEqualTo("driver_lost");
    assertThat(getJob().message()).startsWith("The job lost 20 drivers");
  }

  @Test
  void neverFailsAJobWhoseDriversMakeProgress() {
    log.submitCommand(new Command.SetWorkerDraining("worker-1", true));
    startJob(0);
    for (int i = 0; i < JobTable.MAX_LOST_HOST_COUNT; i++) {
      reportSavedProgress(i + 1);
      restartHost("restart-" + i);
      assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
    }
  }

  @Test
  void countsTheLostDriversThatStopAtTheSameProgress() {
    log.submitCommand(new Command.SetWorkerDraining("worker-1", true));
    startJob(0);
    for (int i = 0; i < 3; i++) {
      reportSavedProgress(7);
      restartHost("restart-" + i);
    }
    assertThat(getJob().execution().lostHostCount()).isEqualTo(3);
  }

  @Test
  void delaysTheRestartsOfDriversThatFailOnTheOnlyHost() {
    log.submitCommand(new Command.SetWorkerDraining("worker-1", true));
    startJob(0);
    long nowMillis = 0;
    for (long delayMillis : new long[] {0, 2_000, 4_000, 8_000}) {
      Command.Withdrawal failure =
          new Command.Withdrawal(getJob().getDriverId(), WithdrawalCause.DRIVER_LOST, "it failed");
      log.submitCommand(new Command.ScheduleDrivers(List.of(failure), List.of(), nowMillis));
      scheduler.runRound(nowMillis);
      if (delayMillis > 0) {
        nowMillis += delayMillis;
        scheduler.runRound(nowMillis - 1);
        assertThat(getJob().state()).isEqualTo(JobState.QUEUED);
        scheduler.runRound(nowMillis);
      }
      assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
    }
  }

  @Test
  void doesNotCountTheLostHostOfAHeldDriver() {
    reportHold(startJob(0));
    scheduler.runRound(0);
    restartHost("restart");
    assertThat(getJob().execution())
        .returns(2, JobExecution::startCount)
        .returns(0, JobExecution::lostHostCount)
        .returns(0, JobExecution::lostDriverCount);
  }

  @Test
  void failsAnExpiredJobWhoseResultDoesNotFitTheDisk() {
    store.close();
    startStore("full", Long.MAX_VALUE / 2);
    startJob(1_000);
    scheduler.runRound(121_001);
    assertThat(state.awaitFinalState(JOB_ID, TIMEOUT)).isTrue();
    assertThat(getJob().state()).isEqualTo(JobState.FAILED);
    assertThat(getJob().reason()).isEqualTo("disk_full");
  }

  /** An earlier release may have accepted such options. */
  @Test
  void failsAnExpiredJobWhoseOptionsAreInvalid() {
    JobOptions options =
        new JobOptions(
            -1, 1_000, List.of("c3"), List.of(), false, false, JobOptions.Priority.NORMAL, 0);
    Snapshot widerSnapshot = Fixtures.createSnapshot("orders", 4);
    log.submitCommand(
        new Command.SubmitJob(
            JobSubmission.create(JOB_ID, "ana", null, widerSnapshot, options, 0)));
    scheduler.runRound(121_001);
    assertThat(state.awaitFinalState(JOB_ID, TIMEOUT)).isTrue();
    assertThat(getJob().reason()).isEqualTo("invalid_argument");
    assertThat(getJob().message()).contains("Unknown column 'c3'");
  }

  /** Restarts worker-0, and runs the rounds that withdraw its driver and start the next one. */
  private void restartHost(String incarnation) {
    WorkerRegistration first = Fixtures.createWorker(0);
    WorkerRegistration next =
        new WorkerRegistration(
            first.capacity(), incarnation, first.host(), first.port(), first.driverMemoryBytes());
    log.submitCommand(new Command.RegisterWorker(next));
    directory.answerHeartbeat(
        new Heartbeat(
            next, true, null, 0, List.of(), List.of(), List.of(), Fixtures.WORKER_REPORT, null));
    scheduler.runRound(0);
    scheduler.runRound(0);
  }

  private void startStore(String directoryName, long reservedDiskBytes) {
    StoreConfig config =
        new StoreConfig(
            "leader",
            List.of("leader"),
            stateDirectory.resolve(directoryName),
            4096,
            reservedDiskBytes);
    store =
        ReplicatedStore.start(config, state, new InMemoryTransport(), new RequestRouter(), _ -> {});
    waitUntil(() -> store.getLeadership().isLeader());
    log =
        new TermLog(
            store,
            store.getLeadership().term(),
            new StateQuota(state, Runtime.getRuntime().maxMemory()));
    scheduler = new Scheduler(state, log, directory, new JobExpiry(state, log)::startExpiry);
  }

  private void reportSavedProgress(long savedProgress) {
    JobProgress progress =
        new JobProgress(
            "search",
            List.of(),
            false,
            List.of(),
            0,
            0,
            1,
            0,
            0,
            -1,
            savedProgress,
            List.of(),
            JobViews.createEmptyStatistics(5));
    sendHeartbeat(
        state.findRegistration("worker-0"),
        List.of(new Heartbeat.Driver(getJob().getDriverId(), progress, WorkerRelease.NONE)));
    scheduler.runRound(0);
  }

  private void reportHold(DriverId driver) {
    sendHeartbeat(0, List.of(createHeldDriver(driver)));
  }

  private static Heartbeat.Driver createHeldDriver(DriverId driver) {
    return createHeldDriver(driver, /* heldForFiles= */ false);
  }

  private static Heartbeat.Driver createHeldDriver(
      DriverId driver, boolean heldForFiles, String... holdCauses) {
    JobProgress held =
        new JobProgress(
            "encode",
            List.of("s0"),
            heldForFiles,
            List.of(holdCauses),
            0,
            0,
            -1,
            0,
            0,
            -1,
            0,
            List.of(),
            JobViews.createEmptyStatistics(5));
    return new Heartbeat.Driver(driver, held, WorkerRelease.NONE);
  }

  /** Submits the job and starts its driver, both at time 0. */
  private DriverId startJob(long timeoutMillis) {
    JobOptions options = Fixtures.createOptions(-1, timeoutMillis, JobOptions.Priority.NORMAL);
    log.submitCommand(
        new Command.SubmitJob(JobSubmission.create(JOB_ID, "ana", null, SNAPSHOT, options, 0)));
    scheduler.runRound(0);
    assertThat(getJob().state()).isEqualTo(JobState.RUNNING);
    return getJob().getDriverId();
  }

  private JobRecord getJob() {
    return state.readJobs(jobs -> jobs.getJob(JOB_ID));
  }

  private void sendHeartbeat(int workerIndex, List<Heartbeat.Driver> drivers) {
    sendHeartbeat(Fixtures.createWorker(workerIndex), drivers);
  }

  private void sendHeartbeat(WorkerRegistration worker, List<Heartbeat.Driver> drivers) {
    directory.answerHeartbeat(
        new Heartbeat(
            worker, true, null, 0, drivers, List.of(), List.of(), Fixtures.WORKER_REPORT, null));
  }

  private static Heartbeat createIdleHeartbeat() {
    return new Heartbeat(
        Fixtures.createWorker(1),
        false,
        null,
        0,
        List.of(),
        List.of(),
        List.of(),
        Fixtures.WORKER_REPORT,
        null);
  }
}
