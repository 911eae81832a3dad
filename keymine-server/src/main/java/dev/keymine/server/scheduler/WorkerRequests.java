package dev.keymine.server.scheduler;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.PartialReason;
import dev.keymine.api.RuleTask;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.ReadAhead;
import dev.keymine.common.Version;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.DeliverResult;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.FetchSpecification;
import dev.keymine.server.protocol.FindDeletedSnapshots;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.IdentifyWorker;
import dev.keymine.server.protocol.ReadResultChunk;
import dev.keymine.server.protocol.ReportFailure;
import dev.keymine.server.protocol.ResultChunk;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobExecution;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.StoredResult;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.migration.SnapshotMigration;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The leader's handlers of the requests that register workers and that drivers send. */
public final class WorkerRequests {
  /** So that the round trips overlap with the writes. */
  private static final int CHUNKS_IN_FLIGHT = 4;

  /** The message of a failure is stored with its job, and may quote the input. */
  private static final int MAX_MESSAGE_LENGTH = 4_000;

  private static final System.Logger LOGGER = System.getLogger(WorkerRequests.class.getName());

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final DriverUploads driverUploads;
  private final Set<String> registeringWorkerIds = ConcurrentHashMap.newKeySet();

  public WorkerRequests(
      ClusterState state, TermLog log, Transport transport, WorkerDirectory directory) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    driverUploads = new DriverUploads(state, log);
  }

  public DriverUploads getDriverUploads() {
    return driverUploads;
  }

  /** Returns whether the process of {@code registration} answers at its registered address. */
  public static boolean probeWorker(Transport transport, WorkerRegistration registration) {
    try {
      return transport.call(registration.getWorkerId(), new IdentifyWorker()).equals(registration);
    } catch (KeymineException e) {
      return false;
    }
  }

  /** Throws {@code CONFLICT} if the worker runs: once removed, it would register again. */
  public void checkStopped(String workerId) {
    WorkerRegistration registration = state.findRegistration(workerId);
    if (registration != null && probeWorker(transport, registration)) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "Worker '" + workerId + "' is running; drain it and stop it first");
    }
  }

  public Heartbeat.Reply handleHeartbeat(Heartbeat heartbeat) {
    WorkerRegistration registration = heartbeat.registration();
    if (!registration.equals(state.findRegistration(registration.getWorkerId()))) {
      registerWorker(registration);
    }
    String version = heartbeat.report().version();
    if (!Version.haveSameSources(version, Version.CURRENT)) {
      directory.recordRefusedHeartbeat(heartbeat);
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Worker '%s' has version %s, but the leader has %s; all nodes must run one version"
              .formatted(registration.getWorkerId(), version, Version.CURRENT));
    }
    return directory.answerHeartbeat(heartbeat);
  }

  /** Reports a deletion only on current state: a deposed leader lacks the newest snapshots. */
  public FindDeletedSnapshots.Reply findDeletedSnapshots(
      List<String> snapshotIds, List<StoredUpload> uploads) {
    // An upload cannot be computed again, so one of another state stays until the time that its
    // user has set, and a spool for good: the restore of a later backup may need it.
    List<String> ids = new ArrayList<>(snapshotIds);
    for (StoredUpload upload : uploads) {
      if (state.isKnownUpload(upload.id())
          || upload.expireTimeMillis() <= log.clock().getEarliestMillis()) {
        ids.add(upload.id());
      }
    }
    if (!listUnknownIds(ids).isEmpty()) {
      log.awaitReadBarrier();
      return new FindDeletedSnapshots.Reply(listUnknownIds(ids));
    }
    return new FindDeletedSnapshots.Reply(List.of());
  }

  private List<String> listUnknownIds(List<String> snapshotIds) {
    Set<String> unknownIds = new HashSet<>(snapshotIds);
    state.listSnapshots().forEach(view -> unknownIds.remove(view.snapshot().id()));
    Set<@Nullable String> retainedIds = new HashSet<>();
    state
        .listRetainedSnapshots()
        .forEach(retained -> retainedIds.add(retained.view().findUploadGroupId()));
    unknownIds.removeIf(id -> retainedIds.contains(Upload.getGroupId(id)));
    return List.copyOf(unknownIds);
  }

  public JobSpecification fetchSpecification(FetchSpecification request) {
    // No read barrier: whatever a driver started by a deposed leader sends is fenced by its epoch.
    JobRecord job = getRunningJob(request.driver());
    driverUploads.recordLocations(job);
    JobSubmission submission = job.submission();
    checkProfiledKeys(submission);
    JobOptions options = submission.options();
    SnapshotMigration.checkStructNames(
        state.getSnapshot(submission.snapshotName()).snapshot(), options.listColumnNames());
    JobTag tag =
        new JobTag(job.getId(), request.driver().epoch(), submission.owner(), options.priority());
    SnapshotMigration migration =
        new SnapshotMigration(
            state,
            log,
            transport,
            workerId -> directory.getLiveness(workerId) != WorkerDirectory.Liveness.DEAD);
    List<Snapshot> snapshots =
        submission.listSnapshots().stream()
            .map(binding -> migration.migrateSnapshot(tag, binding.name(), binding.id()))
            .toList();
    Snapshot snapshot = snapshots.getFirst();
    // The job was submitted before a migration may have changed a column.
    var _ = options.checkColumns(snapshot.schema());
    return new JobSpecification(
        tag,
        snapshot,
        PreviousSnapshots.addPreviousRowCount(submission)
            .addProfiledKeys(submission.profiledKeys()),
        options.timeoutMillis() == 0
            ? 0
            : Math.max(1, submission.getRemainingMillis(log.clock().getTimeMillis())),
        job.getPlacement().memoryBytes(),
        PreviousSnapshots.listSnapshotIds(state, submission, snapshot),
        /* savesBaseline= */ true,
        List.copyOf(snapshots.subList(1, snapshots.size())),
        Math.max(0, log.clock().getTimeMillis() - job.execution().firstStartTimeMillis()));
  }

  /**
   * Throws {@code CONFLICT} for a search for foreign keys whose keys a faulty release may have read
   * from its profiles. The result would have the current version, and so no warning. The profiles
   * may have been deleted since, so their absence proves nothing.
   */
  private static void checkProfiledKeys(JobSubmission submission) {
    RuleTask task = submission.options().task();
    RuleTask.Inclusions inclusions = task == null ? null : task.inclusions();
    if (inclusions != null
        && inclusions.search().usesProfiles()
        && StoredResult.isFaultyVersion(submission.version())) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "A release with known faults queued this search with the keys of its profiles, so keys may be missing. Repeat the profiles of its tables, if any, and submit the search again");
    }
  }

  public Acknowledgement deliverResult(DeliverResult request) {
    DriverId driver = request.driver();
    String workerId = getRunningJob(driver).getPlacement().workerId();
    // Before the commit, which withdraws the driver, whose host then cancels this request.
    LOGGER.log(
        Level.INFO,
        "job=%s epoch=%d: storing the result of %s"
            .formatted(driver.jobId(), driver.epoch(), workerId));
    log.commitResult(driver, request.version(), output -> fetchChunks(request, workerId, output));
    return Acknowledgement.INSTANCE;
  }

  /** Writes the chunks of a delivery to {@code output}, and returns the summary of the last. */
  private ResultSummary fetchChunks(DeliverResult request, String workerId, OutputStream output)
      throws IOException {
    DriverId driver = request.driver();
    ReadAhead<ResultChunk> chunks =
        new ReadAhead<>(
            Integer.MAX_VALUE,
            CHUNKS_IN_FLIGHT,
            index ->
                transport.send(
                    workerId,
                    new ReadResultChunk(driver, request.deliveryIndex(), (int) index + 1)));
    for (ResultChunk chunk = request.firstChunk(); ; chunk = Futures.await(chunks.takeNext())) {
      output.write(chunk.data());
      ResultSummary summary = chunk.summary();
      if (summary != null) {
        LOGGER.log(
            Level.INFO,
            "job=%s epoch=%d: the leader has the whole result, partialReason=%s"
                .formatted(driver.jobId(), driver.epoch(), summary.partialReason()));
        return summary;
      }
    }
  }

  public Acknowledgement reportFailure(ReportFailure request) {
    DriverId driver = request.driver();
    JobRecord job = getRunningJob(driver);
    if ((request.code() == ErrorCode.INVALID_INPUT || request.code() == ErrorCode.SHARD_UNAVAILABLE)
        && driverUploads.restartIfOutdated(job)) {
      return Acknowledgement.INSTANCE;
    }
    if (request.code() == ErrorCode.DISK_FULL && tryCommitPartialResult(job, request.message())) {
      return Acknowledgement.INSTANCE;
    }
    JobExecution.WithdrawalCause cause =
        switch (FailureClassifier.classifyFailure(Failure.ofCode(request.code()))) {
          case REASSIGN_WORK, RECOMPUTE_STATE, RESTART_TASK ->
              JobExecution.WithdrawalCause.DRIVER_LOST;
          case RETRY_WITH_LESS_MEMORY ->
              job.getPlacement().large() ? null : JobExecution.WithdrawalCause.SHARE_EXHAUSTED;
          case READ_OTHER_REPLICA, FAIL_JOB -> null;
        };
    String message =
        request.message().length() > MAX_MESSAGE_LENGTH
            ? request.message().substring(0, MAX_MESSAGE_LENGTH) + "..."
            : request.message();
    long nowMillis = log.clock().getTimeMillis();
    String reason = request.code().name().toLowerCase(Locale.ROOT);
    JobProgress progress = directory.findProgress(job);
    long savedProgress = progress == null ? 0 : progress.savedProgress();
    log.submitCommand(
        cause == null
            ? new Command.FailJob(driver, reason, message, nowMillis)
            : new Command.ScheduleDrivers(
                List.of(
                    new Command.Withdrawal(driver, cause, "it failed: " + message, savedProgress)),
                List.of(),
                nowMillis));
    LOGGER.log(
        Level.WARNING,
        "job=%s epoch=%d: driver failed with %s".formatted(driver.jobId(), driver.epoch(), reason));
    return Acknowledgement.INSTANCE;
  }

  /** Returns false if {@code job} is no search, or not even its partial result can be stored. */
  private boolean tryCommitPartialResult(JobRecord job, String cause) {
    if (job.submission().options().readsRowValues()) {
      return false;
    }
    LOGGER.log(
        Level.WARNING,
        "job=%s: the disk is too full for its result: %s".formatted(job.getId(), cause));
    try {
      new PartialResults(state, log).commitPartialResult(job, PartialReason.DISK_FULL, List.of());
      return true;
    } catch (KeymineException e) {
      LOGGER.log(
          Level.WARNING,
          "job=%s: cannot store a partial result: %s".formatted(job.getId(), e.getMessage()));
      return false;
    }
  }

  /**
   * Throws {@code STALE_EPOCH} only on current state: the driver stops permanently when it sees it.
   */
  private JobRecord getRunningJob(DriverId driver) {
    if (state.readJobs(jobs -> jobs.findCurrentJob(driver) == null)) {
      log.awaitReadBarrier();
    }
    return state.readJobs(jobs -> jobs.getCurrentJob(driver));
  }

  private void registerWorker(WorkerRegistration registration) {
    String workerId = registration.getWorkerId();
    if (!registeringWorkerIds.add(workerId)) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "A registration of worker '" + workerId + "' is in progress");
    }
    try {
      WorkerRegistration previous = state.findRegistration(workerId);
      if (previous != null && !previous.equals(registration) && probeWorker(transport, previous)) {
        throw new KeymineException(
            ErrorCode.CONFLICT,
            "Worker id '%s' is in use by the process at %s"
                .formatted(workerId, previous.getAddress()));
      }
      log.submitCommand(new Command.RegisterWorker(registration));
      LOGGER.log(
          Level.INFO, "worker=%s registered at %s".formatted(workerId, registration.getAddress()));
    } finally {
      registeringWorkerIds.remove(workerId);
    }
  }
}
