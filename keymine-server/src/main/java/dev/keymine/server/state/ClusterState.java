package dev.keymine.server.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.model.ReplicatedState;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.auth.UserIds;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.storage.spi.Snapshot;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicated state machine: a deterministic function of the sequence of {@link Command}s. */
public final class ClusterState implements ReplicatedState {

  /** The jobs that are not final, in submit order, after {@code version} commands. */
  public record ActiveJobs(long version, List<JobRecord> jobs) {}

  private final Runnable changeListener;

  /** By id. Not replicated: the leader alone decides which result files are deleted. */
  @GuardedBy("this")
  private final Map<String, Backup> openBackups = new TreeMap<>();

  @GuardedBy("this")
  private final WorkerTable workers = new WorkerTable();

  @GuardedBy("this")
  private final UserTable users = new UserTable();

  @GuardedBy("this")
  private final SnapshotTable snapshots = new SnapshotTable();

  private JobTable jobs = new JobTable();
  private SeriesTable series = new SeriesTable();
  private long version;
  private TermHistory termHistory = TermHistory.EMPTY;

  private final AuditLog auditLog = new AuditLog();
  private final ExecutedRequests executedRequests = new ExecutedRequests();

  private @Nullable RestoreStatus restore;
  private int declaredWorkerCount;
  private boolean sizeUnconfirmed;
  private List<ClockDispute> clockDisputes = List.of();

  /** Creates the empty state. {@code changeListener} runs after each command and must not block. */
  public ClusterState(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  @Override
  public byte[] applyCommand(byte[] entry) {
    Command.Reply reply = executeCommand(CommittedCommands.decodeCommand(entry));
    changeListener.run();
    return StateCodec.encodeValue(reply);
  }

  @Override
  public void writeSnapshot(OutputStream output) {
    StateCodec.writeValue(createImage(), output);
  }

  private synchronized StateImage createImage() {
    return new StateImage(
        version,
        termHistory,
        listWorkers(),
        users.listRecords(),
        snapshots.listRecords(),
        jobs.listJobs(),
        declaredWorkerCount,
        snapshots.listDeletedSnapshots(),
        listRowAccesses(),
        restore,
        snapshots.listKnownUploadIds(),
        snapshots.listUnfinishedUploadIds(),
        series.findLegacyHistory(),
        series.listSeries(),
        sizeUnconfirmed,
        users.listRevokedNames(),
        clockDisputes,
        executedRequests.listReplies());
  }

  @Override
  public void readSnapshot(InputStream input) {
    StateImage image = StateCodec.readValue(input, StateImage.class);
    synchronized (this) {
      version = image.version();
      termHistory = Objects.requireNonNullElse(image.termHistory(), TermHistory.EMPTY);
      declaredWorkerCount = image.declaredWorkerCount();
      sizeUnconfirmed = Objects.requireNonNullElse(image.sizeUnconfirmed(), false);
      workers.replaceRecords(image.workers());
      users.replaceRecords(image.users(), image.revokedUserNames());
      snapshots.loadImage(image);
      restore = image.restore();
      clockDisputes = Objects.requireNonNullElse(image.clockDisputes(), List.of());
      auditLog.replaceEntries(image.auditLog());
      executedRequests.replaceReplies(image.executedRequests());
      series = new SeriesTable();
      series.addStoredSeries(image.series(), image.seriesHistory());
      jobs = new JobTable();
      image.jobs().forEach(jobs::putJob);
      recordRevokedOwners();
    }
  }

  @GuardedBy("this")
  private void recordRevokedOwners() {
    users.recordRevokedIds(listSnapshots().stream().map(SnapshotView::owner));
    users.recordRevokedIds(jobs.listJobs().stream().map(job -> job.submission().owner()));
    users.recordRevokedIds(series.listSeries().stream().map(SeriesRecord::owner));
    users.recordRevokedIds(listRowAccesses().stream().map(RowAccess::userName));
  }

  @Override
  public Set<FileReference> getReferencedFiles() {
    List<JobRecord> referringJobs;
    List<SnapshotRecord> referringSnapshots;
    synchronized (this) {
      referringJobs = new ArrayList<>(jobs.listJobs());
      openBackups.values().forEach(backup -> referringJobs.addAll(backup.jobs()));
      referringSnapshots = listRetainedSnapshots();
    }
    return Backup.listFiles(referringJobs, referringSnapshots);
  }

  /** Returns the snapshots whose uploads must stay: the stored ones, and those of open backups. */
  public synchronized List<SnapshotRecord> listRetainedSnapshots() {
    List<SnapshotRecord> retained = new ArrayList<>(snapshots.listRecords());
    openBackups.values().forEach(backup -> retained.addAll(backup.snapshots()));
    return retained;
  }

  /** Applies a {@code query} that does not change the table. */
  public synchronized <T extends @Nullable Object> T readJobs(Function<JobTable, T> query) {
    return query.apply(jobs);
  }

  /** Returns the reply to the change that a request has made, or null if it has made none. */
  public synchronized @Nullable String findReply(String requestKey) {
    return executedRequests.findReply(requestKey);
  }

  public synchronized List<ClockDispute> listClockDisputes() {
    return clockDisputes;
  }

  public synchronized TermHistory getTermHistory() {
    return termHistory;
  }

  /** Returns whether a restore has begun since the state has had epochs, that is, since 0.5.0. */
  public synchronized boolean isRestored() {
    return restore != null && restore.whole() != null;
  }

  public synchronized ActiveJobs getActiveJobs() {
    return new ActiveJobs(version, jobs.listActiveJobs());
  }

  /** Returns whether the job became final within {@code timeout}. */
  public synchronized boolean awaitFinalState(String jobId, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!jobs.getJob(jobId).state().isFinal()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
    }
    return true;
  }

  public synchronized List<WorkerRecord> listWorkers() {
    return workers.listRecords();
  }

  /** Returns how many workers the cluster should have, or 0 if that was never declared. */
  public synchronized int getDeclaredWorkerCount() {
    return declaredWorkerCount;
  }

  /** Returns the declared size, or 0 if a restore, a forced rejoin or a retirement has followed. */
  public synchronized int getConfirmedWorkerCount() {
    return sizeUnconfirmed ? 0 : declaredWorkerCount;
  }

  public synchronized @Nullable WorkerRegistration findRegistration(String workerId) {
    return workers.findRegistration(workerId);
  }

  public synchronized List<User> listUsers() {
    return users.listRecords().stream().map(UserRecord::user).toList();
  }

  /** Applies a {@code query} that does not change the table. */
  public synchronized <T extends @Nullable Object> T readUsers(Function<UserTable, T> query) {
    return query.apply(users);
  }

  /** See {@link UserTable#describeUser}. */
  public synchronized String describeUser(String userId) {
    return users.describeUser(userId);
  }

  public synchronized List<SnapshotRecord> listSnapshotRecords() {
    return snapshots.listRecords();
  }

  public List<SnapshotView> listSnapshots() {
    return listSnapshotRecords().stream().map(SnapshotRecord::view).toList();
  }

  public synchronized SnapshotRecord getSnapshotRecord(String name, String snapshotId) {
    return snapshots.getRecord(name, snapshotId);
  }

  public SnapshotView getSnapshot(String name) {
    return getSnapshot(name, null);
  }

  /** Throws {@code NOT_FOUND} unless the snapshot has {@code expectedId}, if that is given. */
  public synchronized SnapshotView getSnapshot(String name, @Nullable String expectedId) {
    return snapshots.getRecord(name, expectedId).view();
  }

  /** Returns the job that an earlier request created on the snapshot that this request selects. */
  public synchronized @Nullable JobRecord findRepeatedJob(
      String owner,
      @Nullable String requestId,
      String snapshotName,
      @Nullable String expectedId,
      JobOptions options) {
    String snapshotId = expectedId == null ? snapshots.findId(snapshotName) : expectedId;
    return jobs.findRepeatedRequest(
        owner, requestId, snapshotName, snapshotId, options, snapshots.createReferenceFilter());
  }

  /** Returns the snapshot of a job, which a final job may have outlived. */
  public synchronized @Nullable Snapshot findSnapshot(JobSubmission job) {
    return findSnapshot(job.listSnapshots().getFirst());
  }

  public synchronized @Nullable Snapshot findSnapshot(SnapshotBinding binding) {
    return snapshots.findSnapshot(binding);
  }

  /** Returns all snapshots of a job, or null if it has outlived one of them. */
  public synchronized @Nullable JobSnapshots findSnapshots(JobSubmission job) {
    return snapshots.findSnapshots(job);
  }

  /** Returns whether {@code user} may read every snapshot of {@code job}, and thus its result. */
  public synchronized boolean allowsRead(User user, JobSubmission job) {
    return job.listSnapshots().stream()
        .allMatch(binding -> Permissions.allowsRead(user, getAccess(job, binding)));
  }

  /**
   * Returns who may read the own snapshot of {@code job}. Release 0.1.0 retained no readers of a
   * deleted snapshot, so such a result is limited to the job's owner.
   */
  public synchronized SnapshotAccess getAccess(JobSubmission job) {
    return getAccess(job, job.listSnapshots().getFirst());
  }

  /** The same for any of its snapshots. */
  public synchronized SnapshotAccess getAccess(JobSubmission job, SnapshotBinding binding) {
    return getAccess(job.owner(), binding);
  }

  /** The same for a snapshot that a job or a series of {@code owner} refers to. */
  public synchronized SnapshotAccess getAccess(String owner, SnapshotBinding binding) {
    SnapshotAccess access = snapshots.findAccess(binding);
    return access != null ? access : series.getLegacyAccess(binding.id(), owner);
  }

  /** Returns who may read the snapshot that {@code job} compares its row count with, if any. */
  public synchronized @Nullable SnapshotAccess findBaselineAccess(JobSubmission job) {
    SnapshotBinding binding = job.findBaselineSnapshot();
    return binding == null ? null : getAccess(job, binding);
  }

  /** Applies a {@code query} that does not change the table. */
  public synchronized <T extends @Nullable Object> T readSeries(Function<SeriesTable, T> query) {
    return query.apply(series);
  }

  /** Returns the digest of snapshot {@code name} if it is in {@code digests}, or else the first. */
  public synchronized String selectRequestDigest(String name, List<String> digests) {
    return snapshots.selectRequestDigest(name, digests);
  }

  /** Returns the snapshot that the same request created, or throws if another one has the name. */
  public synchronized @Nullable SnapshotView findCreatedSnapshot(
      String name, String requestDigest) {
    return snapshots.findCreatedSnapshot(name, requestDigest);
  }

  /** Returns the access to the deleted snapshots that jobs refer to, by snapshot id. */
  public synchronized Map<String, SnapshotAccess> listDeletedSnapshots() {
    return snapshots.listDeletedSnapshots();
  }

  /** Returns the audit log, oldest first. */
  public synchronized List<RowAccess> listRowAccesses() {
    return auditLog.listEntries();
  }

  /** Returns false for an upload of another state, such as the one that a restore has replaced. */
  public synchronized boolean isKnownUpload(String uploadId) {
    return snapshots.isKnownUpload(uploadId);
  }

  /**
   * Returns the current state, whose result files stay referenced until {@link #closeBackup}.
   * Throws {@code CONFLICT} during an exclusive restore.
   */
  public synchronized OpenBackup openBackup(String backupId) {
    checkRestoreFinished("a backup would be incomplete");
    Backup backup = createImage().createBackup(backupId, snapshots.listAccessesForBackup());
    openBackups.put(backupId, backup);
    return new OpenBackup(backup, jobs.listActiveJobs(), findUnfinishedRestoreId());
  }

  public synchronized @Nullable String findUnfinishedRestoreId() {
    return restore == null || restore.finished() ? null : restore.backupId();
  }

  /**
   * Throws {@code CONFLICT}, with {@code consequence} in its message, during an exclusive restore.
   */
  public synchronized void checkRestoreFinished(String consequence) {
    if (restore != null) {
      restore.checkFinished(consequence);
    }
  }

  /** Returns whether {@link #checkRestoreFinished} throws. */
  public synchronized boolean isRestoring() {
    return restore != null && restore.isBlocking();
  }

  public synchronized void closeBackup(String backupId) {
    openBackups.remove(backupId);
  }

  /**
   * Returns whether the restore of {@code backupId} is finished and the state is not empty. Throws
   * {@code CONFLICT} unless the state is empty, or comes from that backup and has lost nothing
   * since.
   */
  public synchronized boolean checkRestore(String backupId) {
    if (restore != null && restore.backupId().equals(backupId)) {
      boolean isRestored = restore.finished() && !isEmpty();
      if (isRestored) {
        restore.checkWhole();
      }
      return isRestored;
    }
    if (!isEmpty()) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "A backup restores only into an empty cluster; this one has %d users, %d snapshots and %d jobs"
              .formatted(listUsers().size(), listSnapshots().size(), jobs.listJobs().size()));
    }
    return false;
  }

  /** Returns whether the state has no user, snapshot or job. */
  public synchronized boolean isEmpty() {
    return listUsers().isEmpty() && snapshots.isEmpty() && jobs.listJobs().isEmpty();
  }

  private synchronized Command.Reply executeCommand(Command command) {
    version++;
    notifyAll();
    try {
      boolean isChange = termHistory.isChange(command, this::isEmpty);
      String value = changeState(command);
      if (isChange) {
        termHistory = termHistory.recordChange(version);
      }
      return new Command.Reply(null, value);
    } catch (RuntimeException e) {
      // Every replica fails in the same way. To rethrow would stop them all, again at each restart.
      KeymineException refusal = KeymineException.from(e);
      return new Command.Reply(refusal.getCode(), String.valueOf(refusal.getMessage()));
    }
  }

  @GuardedBy("this")
  private String changeState(Command command) {
    switch (command) {
      case Command.StartTerm(var epoch, var termId, var distrustsSize, var minJobEpoch) -> {
        sizeUnconfirmed |= distrustsSize && termHistory.isOtherEpoch(epoch);
        jobs.raiseEpochs(termHistory.isOtherEpoch(epoch) ? minJobEpoch : 0);
        if (!termHistory.listEpochs().contains(epoch)) {
          snapshots.forgetUnfinishedUploads();
        }
        termHistory = termHistory.addTerm(new TermHistory.Term(epoch, termId, version));
      }
      case Command.ExecuteOnce(var key, var change) -> {
        String reply = executedRequests.findReply(key);
        return reply != null ? reply : executedRequests.addReply(key, changeState(change));
      }
      case Command.RecordLoss(var loss) -> termHistory = termHistory.withLoss(loss);
      case Command.RecordClockDispute change ->
          clockDisputes = ClockDispute.applyChange(clockDisputes, change);
      case Command.RegisterWorker(var registration) -> workers.registerWorker(registration);
      case Command.SetWorkerDraining(var workerId, var draining) ->
          workers.setDraining(workerId, draining);
      case Command.RemoveWorker(var workerId, var distrustsSize) -> {
        workers.removeWorker(workerId);
        sizeUnconfirmed |= distrustsSize;
      }
      case Command.SetClusterSize(var workerCount) -> {
        declaredWorkerCount = workerCount;
        sizeUnconfirmed = false;
      }
      case Command.AddUser(var user) -> {
        checkAddition("no user can be added");
        users.addUser(user);
      }
      case Command.RevokeUser(var userName) -> {
        users.revokeUser(userName);
        recordDeletion();
      }
      case Command.ReplaceToken(var userName, var tokenHash) ->
          users.replaceToken(userName, tokenHash);
      case Command.SetPermissions(var permissions) -> users.setPermissions(permissions);
      case Command.ConfirmAccess(var readerId, var excludedIds) ->
          confirmAccess(readerId, excludedIds);
      case Command.AddSnapshot(var snapshot) -> {
        checkAddition("no snapshot can be created");
        return snapshots.addSnapshot(snapshot);
      }
      case Command.BeginUpload(var uploadId) -> snapshots.beginUpload(uploadId);
      case Command.SetUploadWorkers change ->
          snapshots.updateSnapshot(change.name(), change.snapshotId(), change::updateRecord);
      case Command.CorrectUploadExpiry change ->
          snapshots.updateSnapshot(change.name(), change.snapshotId(), change::updateRecord);
      case Command.ReleaseRestoredFile(var name, var snapshotId) ->
          snapshots.updateSnapshot(name, snapshotId, stored -> stored.withRestoredFile(null));
      case Command.MigrateSnapshot(var name, var snapshotId, var schema, var verdict) ->
          snapshots.updateSnapshot(name, snapshotId, stored -> stored.withVerdict(schema, verdict));
      case Command.RecordRowAccess(var access) -> auditLog.addEntry(access);
      case Command.BeginRestore begin -> beginRestore(begin);
      case Command.RestoreSnapshot(var snapshot) -> snapshots.addSnapshot(snapshot);
      case Command.RestoreJob(var job) -> jobs.putJob(job);
      case Command.RestoreAuditEntries(var entries) -> entries.forEach(auditLog::addEntry);
      case Command.FinishRestore finish -> finishRestore(finish);
      case Command.ChangeReaders(var caller, var name, var added, var removed) ->
          snapshots.changeReaders(caller, name, added, removed);
      case Command.DeleteSnapshot deletion -> {
        return deleteSnapshot(deletion);
      }
      case Command.SubmitJob(var submission, var unreadableFileIds) -> {
        return submitJob(submission, Objects.requireNonNullElse(unreadableFileIds, List.of()));
      }
      case Command.ScheduleDrivers(var withdrawals, var starts, var timeMillis) -> {
        withdrawals.forEach(withdrawal -> jobs.withdrawDriver(withdrawal, timeMillis));
        starts.forEach(start -> jobs.startDriver(start.queued(), start.placement()));
      }
      case Command.CommitResult(var driver, var result, var timeMillis, var keepsSavedLevels) -> {
        StoredResult saved = jobs.getCurrentJob(driver).result();
        boolean keepsLevels = Objects.requireNonNullElse(keepsSavedLevels, false);
        jobs.commitResult(driver, keepsLevels ? result.keepSavedLevels(saved) : result, timeMillis);
        series.recordResult(jobs.getJob(driver.jobId()));
      }
      case Command.AddVerdicts(var jobId, var verdicts) -> jobs.addVerdicts(jobId, verdicts);
      case Command.FailJob(var driver, var reason, var message, var timeMillis) ->
          jobs.putJob(jobs.getCurrentJob(driver).failJob(reason, message, timeMillis));
      case Command.CancelJob(var caller, var jobId, var timeMillis) ->
          jobs.cancelJob(caller, jobId, timeMillis);
      case Command.AddBaseline(var jobId, var baseline) -> jobs.addBaseline(jobId, baseline);
      case Command.SetSeries(var record) -> series.putSeries(record);
      case Command.DeleteSeries(var owner, var name) -> {
        series.deleteSeries(owner, name);
        recordDeletion();
      }
      case Command.MigrateSeries result ->
          snapshots.addDeletedSnapshots(series.finishMigration(result));
      case Command.DeleteJob(var caller, var jobId, var olderFailure) -> {
        jobs.deleteJob(caller, jobId);
        series.addLegacyFailure(olderFailure);
        recordDeletion();
      }
    }
    return "";
  }

  @GuardedBy("this")
  private String deleteSnapshot(Command.DeleteSnapshot deletion) {
    SnapshotView view = snapshots.deleteSnapshot(deletion, jobs, series);
    recordDeletion();
    if (Objects.requireNonNullElse(deletion.keepsRowCount(), false)) {
      series.updateLegacyHistory(history -> history.addDeletedSnapshot(view));
    }
    return view.snapshot().id();
  }

  @GuardedBy("this")
  private void beginRestore(Command.BeginRestore command) {
    // A repetition must not block a cluster that has been used, where it may never finish.
    if (restore == null || restore.isReplacedBy(command, isEmpty())) {
      restore =
          new RestoreStatus(
              command.backupId(),
              checkRestore(command.backupId()),
              command.exclusive(),
              command.whole());
      if (command.epochs() != null) {
        termHistory = termHistory.withRestoredEpochs(command.epochs());
      }
    }
  }

  /**
   * A restore could not add a user or snapshot of the same name. The leader's check may be
   * outdated.
   */
  private void checkAddition(String consequence) {
    if (restore != null && restore.whole() != null) {
      restore.checkFinished(consequence);
    }
  }

  private void recordDeletion() {
    restore = restore == null ? null : restore.markDeletion();
  }

  @GuardedBy("this")
  private void finishRestore(Command.FinishRestore finish) {
    Backup.Settings settings = finish.settings();
    RestoreStatus current = Objects.requireNonNull(restore);
    if (!current.finished()) {
      users.addMissingUsers(settings.users(), settings.revokedUserNames());
      snapshots.addDeletedSnapshots(settings.deletedSnapshots());
      if (finish.disablesAccess()) {
        listUsers().forEach(user -> users.setUnconfirmed(user.name(), true));
        snapshots.replaceReader(UserIds.EVERY_USER, UserIds.EVERY_USER_UNCONFIRMED, List.of());
      }
      series.addStoredSeries(settings.series(), settings.seriesHistory());
      sizeUnconfirmed =
          Boolean.TRUE.equals(finish.distrustsSize()) && getConfirmedWorkerCount() == 0;
      declaredWorkerCount = Math.max(declaredWorkerCount, settings.declaredWorkerCount());
      settings.auditLog().forEach(auditLog::addEntry);
      clockDisputes = ClockDispute.addRestored(clockDisputes, settings.clockDisputes());
      recordRevokedOwners();
      restore = current.markFinished();
    }
  }

  @GuardedBy("this")
  private void confirmAccess(String readerId, List<String> excludedSnapshotIds) {
    if (readerId.equals(UserIds.EVERY_USER_UNCONFIRMED)) {
      snapshots.replaceReader(readerId, UserIds.EVERY_USER, excludedSnapshotIds);
    } else {
      users.setUnconfirmed(UserIds.getName(readerId), false);
      snapshots.replaceReader(readerId, readerId, excludedSnapshotIds);
    }
  }

  @GuardedBy("this")
  private String submitJob(JobSubmission submission, List<String> unreadableFileIds) {
    snapshots.checkSnapshotsExist(submission);
    SnapshotView snapshot = getSnapshot(submission.snapshotName());
    return series.submitJob(jobs, submission, snapshot, unreadableFileIds);
  }
}
