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
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.storage.spi.Snapshot;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicated state machine: a deterministic function of the sequence of {@link Command}s. */
public final class ClusterState implements ReplicatedState {
  private static final int MAX_AUDIT_ENTRY_COUNT = 100_000;
  private static final int MAX_KNOWN_UPLOAD_COUNT = 100_000;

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
  private final Map<String, SnapshotRecord> snapshots = new TreeMap<>();

  /** By snapshot id. Each deletion of a snapshot removes the entries that nothing refers to. */
  private final Map<String, SnapshotAccess> deletedSnapshots = new TreeMap<>();

  /** The latest uploads that this state has begun or restored, deleted or not, oldest first. */
  private final SequencedSet<String> knownUploadIds = new LinkedHashSet<>();

  private JobTable jobs = new JobTable();
  private SeriesTable series = new SeriesTable();
  private long version;

  private final Deque<RowAccess> auditLog = new ArrayDeque<>();

  private Backup.@Nullable Restore restore;
  private int declaredWorkerCount;
  private boolean sizeUnconfirmed;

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
    StateImage image;
    synchronized (this) {
      image =
          new StateImage(
              version,
              listWorkers(),
              users.listRecords(),
              List.copyOf(snapshots.values()),
              jobs.listJobs(),
              declaredWorkerCount,
              new TreeMap<>(deletedSnapshots),
              listRowAccesses(),
              restore,
              List.copyOf(knownUploadIds),
              series.findLegacyHistory(),
              series.listSeries(),
              sizeUnconfirmed);
    }
    StateCodec.writeValue(image, output);
  }

  @Override
  public void readSnapshot(InputStream input) {
    StateImage image = StateCodec.readValue(input, StateImage.class);
    synchronized (this) {
      version = image.version();
      declaredWorkerCount = image.declaredWorkerCount();
      sizeUnconfirmed = Objects.requireNonNullElse(image.sizeUnconfirmed(), false);
      workers.replaceRecords(image.workers());
      users.clear();
      image.users().forEach(users::addUser);
      snapshots.clear();
      knownUploadIds.clear();
      image.snapshots().forEach(this::addSnapshot);
      if (image.knownUploadIds() != null) {
        knownUploadIds.clear();
        knownUploadIds.addAll(image.knownUploadIds());
      }
      restore = image.restore();
      auditLog.clear();
      auditLog.addAll(Objects.requireNonNullElse(image.auditLog(), List.of()));
      deletedSnapshots.clear();
      deletedSnapshots.putAll(Objects.requireNonNullElse(image.deletedSnapshots(), Map.of()));
      series = new SeriesTable();
      series.addStoredSeries(image.series(), image.seriesHistory());
      jobs = new JobTable();
      image.jobs().forEach(jobs::putJob);
    }
  }

  @Override
  public Set<FileReference> getReferencedFiles() {
    List<JobRecord> referringJobs;
    synchronized (this) {
      referringJobs = new ArrayList<>(jobs.listJobs());
      openBackups.values().forEach(backup -> referringJobs.addAll(backup.jobs()));
    }
    return referringJobs.stream()
        .map(JobRecord::result)
        .filter(Objects::nonNull)
        .map(StoredResult::file)
        .collect(Collectors.toSet());
  }

  /** Applies a {@code query} that does not change the table. */
  public synchronized <T extends @Nullable Object> T readJobs(Function<JobTable, T> query) {
    return query.apply(jobs);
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

  /** Returns the declared size, or 0 if it comes from a backup and so may be outdated. */
  public synchronized int getConfirmedWorkerCount() {
    return sizeUnconfirmed ? 0 : declaredWorkerCount;
  }

  public synchronized @Nullable WorkerRegistration findRegistration(String workerId) {
    return workers.findRegistration(workerId);
  }

  public synchronized List<User> listUsers() {
    return users.listRecords().stream().map(UserRecord::user).toList();
  }

  public synchronized @Nullable User findUser(String tokenHash) {
    UserRecord user = users.findUser(tokenHash);
    return user == null ? null : user.user();
  }

  public synchronized List<SnapshotView> listSnapshots() {
    return snapshots.values().stream().map(SnapshotRecord::view).toList();
  }

  public synchronized SnapshotView getSnapshot(String name) {
    SnapshotRecord snapshot = snapshots.get(name);
    if (snapshot == null) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "Snapshot '" + name + "' does not exist");
    }
    return snapshot.view();
  }

  /** Throws {@code NOT_FOUND} unless the snapshot has {@code expectedId}, if that is given. */
  public SnapshotView getSnapshot(String name, @Nullable String expectedId) {
    SnapshotView view = getSnapshot(name);
    if (expectedId != null && !view.snapshot().id().equals(expectedId)) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND,
          "Snapshot '%s' no longer has the id %s: it was deleted and re-created, and may have other rows"
              .formatted(name, expectedId));
    }
    return view;
  }

  /** Returns the job that an earlier request created on the snapshot that this request selects. */
  public synchronized @Nullable JobRecord findRepeatedJob(
      String owner,
      @Nullable String requestId,
      String snapshotName,
      @Nullable String expectedId,
      JobOptions options) {
    SnapshotRecord current = snapshots.get(snapshotName);
    String snapshotId =
        expectedId == null && current != null ? current.view().snapshot().id() : expectedId;
    return jobs.findRepeatedRequest(
        owner,
        requestId,
        snapshotName,
        snapshotId,
        options,
        job -> job.referencedSnapshots().stream().noneMatch(this::isRecreated));
  }

  /** Returns the snapshot of a job, which a final job may have outlived. */
  public synchronized @Nullable Snapshot findSnapshot(JobSubmission job) {
    return findSnapshot(job.listSnapshots().getFirst());
  }

  public synchronized @Nullable Snapshot findSnapshot(SnapshotBinding binding) {
    SnapshotRecord stored = snapshots.get(binding.name());
    return stored != null && stored.view().snapshot().id().equals(binding.id())
        ? stored.view().snapshot()
        : null;
  }

  /** Returns all snapshots of a job, or null if it has outlived one of them. */
  public synchronized @Nullable JobSnapshots findSnapshots(JobSubmission job) {
    List<Snapshot> found =
        job.listSnapshots().stream().map(this::findSnapshot).filter(Objects::nonNull).toList();
    return found.size() < job.listSnapshots().size()
        ? null
        : new JobSnapshots(found.getFirst(), found.subList(1, found.size()));
  }

  private synchronized boolean isRecreated(SnapshotBinding binding) {
    return snapshots.containsKey(binding.name()) && findSnapshot(binding) == null;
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
    if (findSnapshot(binding) != null) {
      return SnapshotAccess.of(getSnapshot(binding.name()));
    }
    SnapshotAccess access = deletedSnapshots.get(binding.id());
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
    SnapshotRecord snapshot = snapshots.get(name);
    return snapshot != null && digests.contains(snapshot.requestDigest())
        ? snapshot.requestDigest()
        : digests.getFirst();
  }

  /** Returns the snapshot that the same request created, or throws if another one has the name. */
  public synchronized @Nullable SnapshotView findCreatedSnapshot(
      String name, String requestDigest) {
    SnapshotRecord snapshot = snapshots.get(name);
    if (snapshot != null && !snapshot.requestDigest().equals(requestDigest)) {
      throw new KeymineException(ErrorCode.CONFLICT, "Snapshot '" + name + "' already exists");
    }
    return snapshot == null ? null : snapshot.view();
  }

  /** Returns the access to the deleted snapshots that jobs refer to, by snapshot id. */
  synchronized Map<String, SnapshotAccess> listDeletedSnapshots() {
    return Map.copyOf(deletedSnapshots);
  }

  /** Returns the audit log, oldest first. */
  public synchronized List<RowAccess> listRowAccesses() {
    return List.copyOf(auditLog);
  }

  /** Returns false for an upload of another state, such as the one that a restore has replaced. */
  public synchronized boolean isKnownUpload(String uploadId) {
    return knownUploadIds.contains(uploadId);
  }

  /**
   * Returns the current state, whose result files stay referenced until {@link #closeBackup}.
   * Throws {@code CONFLICT} during an exclusive restore.
   */
  public synchronized OpenBackup openBackup(String backupId) {
    checkRestoreFinished("a backup would be incomplete");
    Backup backup = createBackup(backupId);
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
    if (restore != null
        && !restore.finished()
        && Objects.requireNonNullElse(restore.exclusive(), false)) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "The restore of backup %s is unfinished, so %s; repeat 'backup restore' first"
              .formatted(restore.backupId(), consequence));
    }
  }

  public synchronized void closeBackup(String backupId) {
    openBackups.remove(backupId);
  }

  /** Also lists uploads as deleted snapshots, since one may expire before its jobs are restored. */
  private synchronized Backup createBackup(String backupId) {
    Map<String, SnapshotAccess> accessById = new TreeMap<>(deletedSnapshots);
    listSnapshots().stream()
        .filter(view -> view.upload() != null)
        .forEach(view -> accessById.put(view.snapshot().id(), SnapshotAccess.of(view)));
    return new Backup(
        backupId,
        List.copyOf(snapshots.values()),
        jobs.listJobs().stream().filter(job -> job.state().isFinal()).toList(),
        new Backup.Settings(
            users.listRecords(),
            accessById,
            declaredWorkerCount,
            listRowAccesses(),
            series.findLegacyHistory(),
            series.listSeries()));
  }

  /**
   * Returns whether the restore of {@code backupId} is finished and the state is not empty. Throws
   * {@code CONFLICT} unless the state is empty or comes from that backup.
   */
  public synchronized boolean checkRestore(String backupId) {
    if (restore != null && restore.backupId().equals(backupId)) {
      return restore.finished() && !isEmpty();
    }
    if (!isEmpty()) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "A backup restores only into an empty cluster; this one has %d users, %d snapshots and %d jobs"
              .formatted(listUsers().size(), snapshots.size(), jobs.listJobs().size()));
    }
    return false;
  }

  private synchronized boolean isEmpty() {
    return listUsers().isEmpty() && snapshots.isEmpty() && jobs.listJobs().isEmpty();
  }

  private synchronized Command.Reply executeCommand(Command command) {
    version++;
    notifyAll();
    try {
      return new Command.Reply(null, changeState(command));
    } catch (RuntimeException e) {
      // Every replica fails in the same way. To rethrow would stop them all, again at each restart.
      KeymineException refusal = KeymineException.from(e);
      return new Command.Reply(refusal.getCode(), String.valueOf(refusal.getMessage()));
    }
  }

  @GuardedBy("this")
  private String changeState(Command command) {
    switch (command) {
      case Command.RegisterWorker(var registration) -> workers.registerWorker(registration);
      case Command.SetWorkerDraining(var workerId, var draining) ->
          workers.setDraining(workerId, draining);
      case Command.RemoveWorker(var workerId) -> workers.removeWorker(workerId);
      case Command.SetClusterSize(var workerCount) -> {
        declaredWorkerCount = workerCount;
        sizeUnconfirmed = false;
      }
      case Command.AddUser(var user) -> users.addUser(user);
      case Command.RevokeUser(var userName) -> users.revokeUser(userName);
      case Command.AddSnapshot(var snapshot) -> addSnapshot(snapshot);
      case Command.BeginUpload(var uploadId) -> recordUpload(uploadId);
      case Command.SetUploadWorkers(var name, var snapshotId, var workerIds) -> {
        var _ = getSnapshot(name, snapshotId);
        snapshots.computeIfPresent(name, (_, stored) -> stored.withUploadWorkers(workerIds));
      }
      case Command.RecordRowAccess(var access) -> recordRowAccess(access);
      case Command.BeginRestore(var backupId, var exclusive) -> beginRestore(backupId, exclusive);
      case Command.RestoreJob(var job) -> jobs.putJob(job);
      case Command.FinishRestore(var settings, var distrustsSize) ->
          finishRestore(settings, Objects.requireNonNullElse(distrustsSize, false));
      case Command.ChangeReaders(var caller, var name, var added, var removed) ->
          changeReaders(caller, name, added, removed);
      case Command.DeleteSnapshot(
              var caller,
              var name,
              var expectedId,
              var keepsRowCount,
              var onlyIfUnused) -> {
        SnapshotView view = getSnapshot(name, expectedId);
        String snapshotId =
            deleteSnapshot(
                caller, name, expectedId, Objects.requireNonNullElse(onlyIfUnused, false));
        if (Objects.requireNonNullElse(keepsRowCount, false)) {
          series.updateLegacyHistory(history -> history.addDeletedSnapshot(view));
        }
        return snapshotId;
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
      case Command.DeleteJob(var caller, var jobId, var olderFailure) -> {
        jobs.deleteJob(caller, jobId);
        series.addLegacyFailure(olderFailure);
      }
      case Command.AddBaseline(var jobId, var baseline) -> jobs.addBaseline(jobId, baseline);
      case Command.SetSeries(var record) -> series.putSeries(record);
      case Command.DeleteSeries(var owner, var name) -> series.deleteSeries(owner, name);
      case Command.MigrateSeries result -> deletedSnapshots.putAll(series.finishMigration(result));
    }
    return "";
  }

  @GuardedBy("this")
  private void addSnapshot(SnapshotRecord snapshot) {
    String name = snapshot.view().snapshot().name();
    if (findCreatedSnapshot(name, snapshot.requestDigest()) == null) {
      snapshots.put(name, snapshot);
      if (snapshot.view().upload() != null) {
        recordUpload(snapshot.view().upload().id());
      }
    }
  }

  @GuardedBy("this")
  private void recordUpload(String uploadId) {
    knownUploadIds.add(uploadId);
    if (knownUploadIds.size() > MAX_KNOWN_UPLOAD_COUNT) {
      knownUploadIds.removeFirst();
    }
  }

  @GuardedBy("this")
  private void recordRowAccess(RowAccess access) {
    auditLog.addLast(access);
    if (auditLog.size() > MAX_AUDIT_ENTRY_COUNT) {
      auditLog.removeFirst();
    }
  }

  @GuardedBy("this")
  private void beginRestore(String backupId, @Nullable Boolean exclusive) {
    // A repetition must not block a cluster that has been used, where it may never finish.
    if (restore == null || restore.isReplacedBy(backupId, exclusive, isEmpty())) {
      restore = new Backup.Restore(backupId, checkRestore(backupId), exclusive);
    }
  }

  @GuardedBy("this")
  private void finishRestore(Backup.Settings settings, boolean distrustsSize) {
    Backup.Restore current = Objects.requireNonNull(restore);
    if (!current.finished()) {
      Set<String> userNames = listUsers().stream().map(User::name).collect(Collectors.toSet());
      for (UserRecord stored : settings.users()) {
        if (!userNames.contains(stored.user().name())) {
          users.addUser(stored);
        }
      }
      deletedSnapshots.putAll(settings.deletedSnapshots());
      series.addStoredSeries(settings.series(), settings.seriesHistory());
      sizeUnconfirmed = distrustsSize && getConfirmedWorkerCount() == 0;
      declaredWorkerCount = Math.max(declaredWorkerCount, settings.declaredWorkerCount());
      settings.auditLog().forEach(this::recordRowAccess);
      restore = new Backup.Restore(current.backupId(), true, current.exclusive());
    }
  }

  @GuardedBy("this")
  private void changeReaders(User caller, String name, List<String> added, List<String> removed) {
    SnapshotView view = getSnapshot(name);
    Permissions.checkOwner(caller, view.owner(), "Snapshot '" + name + "'");
    Set<String> readers = new LinkedHashSet<>(view.readers());
    readers.addAll(added);
    removed.forEach(readers::remove);
    Permissions.checkReaderNames(List.copyOf(readers));
    snapshots.computeIfPresent(name, (_, stored) -> stored.withReaders(List.copyOf(readers)));
  }

  @GuardedBy("this")
  private String deleteSnapshot(
      User caller, String name, @Nullable String expectedId, boolean onlyIfUnused) {
    SnapshotView view = getSnapshot(name, expectedId);
    Permissions.checkOwner(caller, view.owner(), "Snapshot '" + name + "'");
    for (JobRecord job : jobs.listActiveJobs()) {
      if (job.submission().listSnapshots().stream().anyMatch(used -> used.name().equals(name))) {
        throw new KeymineException(
            ErrorCode.CONFLICT, "Snapshot '%s' is in use by job %s".formatted(name, job.getId()));
      }
    }
    if (onlyIfUnused && jobs.countJobsBySnapshot().containsKey(view.snapshot().id())) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "A stored job has used snapshot '" + name + "'");
    }
    snapshots.remove(name);
    deletedSnapshots.put(view.snapshot().id(), SnapshotAccess.of(view));
    deletedSnapshots.keySet().retainAll(series.collectSnapshotIds(jobs));
    return view.snapshot().id();
  }

  private String submitJob(JobSubmission submission, List<String> unreadableFileIds) {
    for (SnapshotBinding binding : submission.listSnapshots()) {
      if (findSnapshot(binding) == null) {
        throw new KeymineException(
            ErrorCode.NOT_FOUND, "Snapshot '" + binding.name() + "' has been deleted");
      }
    }
    SnapshotView snapshot = getSnapshot(submission.snapshotName());
    return series.submitJob(jobs, submission, snapshot, unreadableFileIds);
  }
}
