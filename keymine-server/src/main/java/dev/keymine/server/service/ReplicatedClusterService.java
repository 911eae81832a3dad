package dev.keymine.server.service;

import dev.keymine.api.JobCursor;
import dev.keymine.api.JobFilter;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobView;
import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.CoordinatorView;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerView;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileContent;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.auth.UserIds;
import dev.keymine.server.config.CoordinatorConfig;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.StoredResult;
import dev.keymine.server.state.TermHistory;
import dev.keymine.server.state.TermLog;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves users' operations from the replicated state. Reads pass a Raft read barrier first. */
public final class ReplicatedClusterService implements ClusterService {
  /** How soon a waiting client is redirected when this coordinator stops being the leader. */
  private static final Duration LEADERSHIP_CHECK_INTERVAL = Duration.ofMillis(500);

  private static final System.Logger LOGGER = System.getLogger(ClusterService.class.getName());

  private final CoordinatorConfig config;
  private final byte[] adminTokenHash;
  private final ClusterState state;
  private final ReplicatedStore store;
  private final LeaderLoop leaderLoop;
  private final LocalCoordinator localNode;

  public ReplicatedClusterService(
      CoordinatorConfig config,
      String adminToken,
      ClusterState state,
      ReplicatedStore store,
      LeaderLoop leaderLoop) {
    this.config = config;
    this.adminTokenHash = Identifiers.hashToken(adminToken).getBytes(StandardCharsets.UTF_8);
    this.state = state;
    this.store = store;
    this.leaderLoop = leaderLoop;
    localNode = new LocalCoordinator(config, state, store, leaderLoop);
  }

  @Override
  public User authenticate(String token) {
    // The token of the built-in user cannot be revoked, so it needs no current state.
    if (isAdminToken(token)) {
      var _ = getTermForRestore();
    } else {
      awaitCurrentState();
    }
    return authenticateLocally(token);
  }

  @Override
  public long computeCutoffMillis(long ageMillis) {
    return getTerm().clockPoller().computeCutoffMillis(ageMillis);
  }

  @Override
  public long getLeaderTerm() {
    return getTerm().log().term();
  }

  @Override
  public User authenticateLocally(String token) {
    User user =
        isAdminToken(token)
            ? User.ADMIN
            : state.readUsers(users -> users.findByTokenHash(Identifiers.hashToken(token)));
    if (user == null) {
      throw new KeymineException(ErrorCode.UNAUTHENTICATED, "The token is unknown or revoked");
    }
    if (user.unconfirmed()) {
      throw new KeymineException(
          ErrorCode.PERMISSION_DENIED,
          "The token is disabled, because the cluster was restored from a backup; an admin enables it with 'keymine user confirm %s'"
              .formatted(user.name()));
    }
    return user;
  }

  @Override
  public @Nullable String findReply(String requestKey) {
    return state.findReply(requestKey);
  }

  @Override
  public UserOperations manageUsers(User caller) {
    Permissions.checkAdmin(caller);
    return new UserOperations(state, awaitCurrentState().log(), caller, this::isAdminToken);
  }

  @Override
  public SnapshotView createSnapshot(
      User caller,
      SnapshotDefinition definition,
      List<String> readers,
      @Nullable String requestId) {
    SnapshotOperations snapshots = awaitCurrentState().snapshots();
    // The name may become a part of the audit log.
    Identifiers.checkName("snapshot", definition.name());
    return describeSnapshot(
        openAudit(caller)
            .runRecordingFailure(
                definition.name(),
                "",
                () -> snapshots.createSnapshot(caller, definition, readers, requestId)));
  }

  @Override
  public SnapshotView getSnapshot(User caller, String name) {
    awaitCurrentState();
    return describeSnapshot(getReadableSnapshot(caller, name, null));
  }

  @Override
  public List<SnapshotView> listSnapshots(User caller) {
    awaitCurrentState();
    return state.listSnapshots().stream()
        .filter(view -> Permissions.allowsRead(caller, SnapshotAccess.of(view)))
        .map(this::describeSnapshot)
        .toList();
  }

  @Override
  public Map<String, Long> countJobsBySnapshot() {
    return state.readJobs(JobTable::countJobsBySnapshot);
  }

  @Override
  public SnapshotView changeReaders(
      User caller, String name, List<String> added, List<String> removed) {
    Permissions.checkReaderNames(added);
    Permissions.checkReaderNames(removed);
    TermLog log = awaitCurrentState().log();

    SnapshotView view = state.getSnapshot(name);
    Permissions.checkOwner(caller, view.owner(), "Snapshot '" + name + "'");
    List<String> addedIds = state.readUsers(users -> users.resolveReaders(added));
    // Also drops the revoked readers, which count against the limit.
    List<String> removedIds =
        state.readUsers(users ->
            Stream.concat(view.readers().stream(), addedIds.stream())
                .filter(id -> removed.contains(UserIds.getName(id)) || users.isRevokedReader(id))
                .toList());
    Command command = new Command.ChangeReaders(caller, name, addedIds, removedIds);
    var _ = log.quota().admitReaders(view, addedIds, () -> log.submitOnce(command));
    LOGGER.log(
        Level.INFO,
        "snapshot=%s: %s added readers %s and removed %s"
            .formatted(name, caller.name(), added, removed));
    return describeSnapshot(getReadableSnapshot(caller, name, null));
  }

  @Override
  public void deleteSnapshot(User caller, String name, @Nullable String snapshotId) {
    awaitRestoredState()
        .snapshots()
        .deleteSnapshot(caller, name, snapshotId, /* onlyIfUnused= */ false);
  }

  @Override
  public void deleteUnusedSnapshot(User caller, String name, @Nullable String snapshotId) {
    awaitRestoredState()
        .snapshots()
        .deleteSnapshot(caller, name, snapshotId, /* onlyIfUnused= */ true);
  }

  /**
   * The jobs that a restore has yet to add may need any snapshot or result file that it has added.
   */
  private LeaderTerm awaitRestoredState() {
    LeaderTerm term = awaitCurrentState();
    state.checkRestoreFinished("nothing can be deleted");
    return term;
  }

  @Override
  public void checkUpload(User caller, UploadRequest request) {
    awaitCurrentState().uploads().checkUpload(caller, request, config.uploadQuotaBytes());
  }

  @Override
  public SnapshotView uploadFile(
      User caller, UploadRequest request, InputStream content, BooleanSupplier isAbandoned) {
    LeaderTerm term = awaitCurrentState();
    term.clockPoller().pollIfUnread();
    return describeSnapshot(
        term.uploads()
            .uploadFile(caller, request, config.uploadQuotaBytes(), content, isAbandoned));
  }

  @Override
  public JobView submitJob(
      User caller,
      String snapshotName,
      @Nullable String snapshotId,
      JobOptions options,
      @Nullable String requestId) {
    Identifiers.checkRequestId(requestId);
    Permissions.checkPriority(caller, options.priority());
    long submitTimeMillis = getTerm().log().clock().getTimeMillis();
    LeaderTerm term = awaitCurrentState();
    // Before the snapshot is looked up: it may have been deleted since the first request.
    JobRecord repeated =
        state.findRepeatedJob(caller.id(), requestId, snapshotName, snapshotId, options);
    if (repeated != null) {
      return createJobView(caller, term, repeated);
    }
    // A check would not see the series that the restore has yet to add.
    state.checkRestoreFinished("no job can be submitted");
    if (options.previous() != null && !options.previous().equals(JobOptions.NO_PREVIOUS)) {
      checkReader(caller, getVisibleJob(caller, options.previous()).submission());
    }
    JobSnapshots snapshots =
        new JobSnapshots(
            getReadableSnapshot(caller, snapshotName, snapshotId).snapshot(),
            Stream.ofNullable(options.task())
                .flatMap(task -> task.listSnapshotNames(snapshotName).stream())
                .map(name -> getReadableSnapshot(caller, name, null).snapshot())
                .toList());
    JobSubmission submission =
        JobSubmission.create(
                Identifiers.generateId(),
                caller.id(),
                requestId,
                snapshots.own(),
                options,
                submitTimeMillis)
            .bindSnapshots(snapshots, new ProfiledKeys(state, store).findKeys(snapshots, options));
    submission = term.series().bindBaseline(caller, submission);
    Command command =
        new Command.SubmitJob(
            submission, ReusableResults.findUnreadableFiles(state, store, submission));
    String jobId = term.log().quota().admitJob(submission, () -> term.log().submitOnce(command));
    LOGGER.log(
        Level.INFO,
        "job=%s submitted by %s on snapshot %s".formatted(jobId, caller.name(), snapshotName));
    return createJobView(caller, term, jobId);
  }

  @Override
  public JobView getJob(User caller, String jobId) {
    return createJobView(caller, awaitCurrentState(), getVisibleJob(caller, jobId));
  }

  @Override
  public JobView waitForJob(User caller, String jobId, Duration timeout) {
    long startNanos = System.nanoTime();
    LeaderTerm term = awaitCurrentState();
    var _ = getVisibleJob(caller, jobId);
    while (true) {
      Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
      Duration interval = Collections.min(List.of(remaining, LEADERSHIP_CHECK_INTERVAL));
      if (state.awaitFinalState(jobId, interval)) {
        return createJobView(caller, term, getVisibleJob(caller, jobId));
      }
      if (remaining.compareTo(interval) <= 0) {
        return getJob(caller, jobId);
      }
      term = getTerm();
    }
  }

  @Override
  public List<JobView> listJobs(User caller, JobFilter filter, int limit) {
    JobViews views = awaitCurrentState().jobViews();
    return state.readJobs(jobs -> jobs.listJobsAfter(filter.after())).stream()
        .filter(job -> {
          JobSubmission submission = job.submission();
          return filter.accepts(
                  submission.snapshotName(),
                  state.describeUser(submission.owner()),
                  submission.submitTimeMillis())
              && filter.mayAcceptStoredState(job.state())
              && isVisible(caller, submission);
        })
        .map(job -> views.createView(job, caller))
        .filter(view -> filter.states().contains(view.state()))
        .limit(Math.max(0, limit))
        .toList();
  }

  @Override
  public JobCursor getCursor(JobView job) {
    return state.readJobs(
        jobs -> jobs.updateCursor(new JobCursor(job.submitTimeMillis(), job.id())));
  }

  @Override
  public JobView cancelJob(User caller, String jobId) {
    LeaderTerm term = getTerm();
    term.log().submitOnce(new Command.CancelJob(caller, jobId, term.log().clock().getTimeMillis()));
    LOGGER.log(Level.INFO, "job=%s: cancellation by %s".formatted(jobId, caller.name()));
    return createJobView(caller, term, jobId);
  }

  @Override
  public void deleteJob(User caller, String jobId) {
    awaitRestoredState().log().submitOnce(new Command.DeleteJob(caller, jobId, null));
    LOGGER.log(Level.INFO, "job=%s deleted by %s".formatted(jobId, caller.name()));
  }

  @Override
  public SeriesOperations getSeriesOperations() {
    return awaitCurrentState().series();
  }

  @Override
  public FileContent getResultContent(User caller, String jobId) {
    return openResult(caller, jobId, JobRecord::findFinalResult);
  }

  @Override
  public FileContent getLatestResultContent(User caller, String jobId) {
    return openResult(caller, jobId, JobRecord::result);
  }

  @Override
  public void verifyResult(User caller, String jobId) {
    JobViews views = awaitCurrentState().jobViews();
    JobRecord job = getVisibleJob(caller, jobId);
    FileReference file = StoredResults.requireFile(job.findFinalResult(), views, job, caller);
    var _ = store.getFiles().getVerifiedContent(file);
  }

  private FileContent openResult(
      User caller, String jobId, Function<JobRecord, @Nullable StoredResult> selectResult) {
    JobViews views = awaitCurrentState().jobViews();
    JobRecord job = state.readJobs(jobs -> jobs.getJob(jobId));
    checkReader(caller, job.submission());
    FileReference file = StoredResults.requireFile(selectResult.apply(job), views, job, caller);
    getTerm().series().checkBaselineReader(caller, job);
    openAudit(caller).recordResultAccess(job.submission());
    return store.getFiles().getVerifiedContent(file);
  }

  @Override
  public Explanation explain(
      User caller,
      String snapshotName,
      @Nullable String snapshotId,
      List<String> lhs,
      @Nullable String rhs,
      boolean nullsDistinct) {
    SnapshotOperations snapshots = awaitCurrentState().snapshots();
    SnapshotView view = getReadableSnapshot(caller, snapshotName, snapshotId);
    Explanation explanation =
        openAudit(caller)
            .runRecordingFailure(
                snapshotName,
                view.snapshot().id(),
                () -> snapshots.explain(caller, view, lhs, rhs, nullsDistinct));
    if (!explanation.witness().isEmpty()) {
      openAudit(caller).recordAccess(snapshotName, view.snapshot().id(), "explain");
    }
    return explanation;
  }

  @Override
  public List<WorkerView> listWorkers() {
    return WorkerViews.listViews(state, awaitCurrentState().directory());
  }

  @Override
  public void setWorkerDraining(User caller, String workerId, boolean draining) {
    submitAsAdmin(caller, new Command.SetWorkerDraining(workerId, draining));
  }

  @Override
  public void removeWorker(User caller, String workerId) {
    Permissions.checkAdmin(caller);
    LeaderTerm term = awaitCurrentState();
    term.workerRequests().checkStopped(workerId);
    term.uploads().checkRemoval(workerId);
    term.log().submitOnce(new Command.RemoveWorker(workerId));
    LOGGER.log(Level.INFO, "worker=%s removed by %s".formatted(workerId, caller.name()));
  }

  @Override
  public void setClusterSize(User caller, int workerCount) {
    submitAsAdmin(caller, new Command.SetClusterSize(workerCount));
    LOGGER.log(Level.INFO, "workerCount=%d declared by %s".formatted(workerCount, caller.name()));
  }

  @Override
  public int getClusterSize() {
    awaitCurrentState();
    return state.getDeclaredWorkerCount();
  }

  @Override
  public List<CoordinatorView> listCoordinators() {
    return awaitCurrentState().coordinators().describeMembers(config);
  }

  @Override
  public List<RowAccess> listRowAccesses(User caller) {
    Permissions.checkAdmin(caller);
    awaitCurrentState();
    return state.listRowAccesses().stream()
        .map(access ->
            new RowAccess(
                access.timeMillis(),
                state.describeUser(access.userName()),
                access.snapshotName(),
                access.snapshotId(),
                access.operation()))
        .toList();
  }

  @Override
  public ContentWriter prepareBackup(User caller, boolean withUploads) {
    Permissions.checkAdmin(caller);
    // The results of checks and violations hold row values.
    openAudit(caller).recordAccess("*", "*", "backup");
    BackupOperations backups = awaitCurrentState().backups();
    return output -> backups.writeBackup(output, withUploads);
  }

  @Override
  public boolean checkRestore(User caller, String backupId) {
    Permissions.checkAdmin(caller);
    awaitStateForRestore();
    return state.checkRestore(backupId);
  }

  @Override
  public void restoreBackup(User caller, InputStream content) {
    Permissions.checkAdmin(caller);
    awaitStateForRestore().backups().restoreBackup(content);
    LeaderTerm.migrateState(state, getTerm().log());
    LOGGER.log(Level.INFO, "backup restored by " + caller.name());
  }

  @Override
  public NodeStatus getNodeStatus() {
    return localNode.getStatus();
  }

  @Override
  public List<String> forceRejoin(User caller, List<String> excludedIds) {
    // The stored users may come from an old disk, and include an admin who was revoked since.
    if (!caller.equals(User.ADMIN)) {
      throw new KeymineException(
          ErrorCode.PERMISSION_DENIED, "Only the built-in user 'admin' may force a rejoin");
    }
    return store.forceRejoin(excludedIds, localNode.hasLostCommits());
  }

  @Override
  public void checkLocalState() {
    requireNoLoss(localNode.findLoss());
  }

  @Override
  public ClusterMetrics getMetrics() {
    return ClusterMetrics.collect(state, leaderLoop.findTerm());
  }

  private RowAudit openAudit(User caller) {
    return new RowAudit(getTerm().log(), caller);
  }

  private boolean isAdminToken(String token) {
    return MessageDigest.isEqual(
        adminTokenHash, Identifiers.hashToken(token).getBytes(StandardCharsets.UTF_8));
  }

  private void submitAsAdmin(User caller, Command command) {
    Permissions.checkAdmin(caller);
    getTerm().log().submitOnce(command);
  }

  private SnapshotView getReadableSnapshot(User caller, String name, @Nullable String id) {
    SnapshotView view = state.getSnapshot(name, id);
    Permissions.checkReader(caller, "snapshot '" + name + "'", SnapshotAccess.of(view));
    return view;
  }

  private SnapshotView describeSnapshot(SnapshotView view) {
    return state.readUsers(users -> users.describeSnapshot(view));
  }

  private JobRecord getVisibleJob(User caller, String jobId) {
    JobRecord job = state.readJobs(jobs -> jobs.getJob(jobId));
    if (!isVisible(caller, job.submission())) {
      checkReader(caller, job.submission());
    }
    return job;
  }

  private boolean isVisible(User caller, JobSubmission job) {
    return job.owner().equals(caller.id()) || state.allowsRead(caller, job);
  }

  private void checkReader(User caller, JobSubmission job) {
    String subject =
        (job.referencedSnapshots().isEmpty() ? "the" : "every") + " snapshot of job " + job.id();
    for (SnapshotBinding snapshot : job.listSnapshots()) {
      Permissions.checkReader(caller, subject, state.getAccess(job, snapshot));
    }
  }

  private JobView createJobView(User caller, LeaderTerm term, String jobId) {
    JobRecord job = state.readJobs(jobs -> jobs.getJob(jobId));
    return createJobView(caller, term, job);
  }

  private JobView createJobView(User caller, LeaderTerm term, JobRecord job) {
    return term.jobViews()
        .createAuditedView(job, caller, new RowAudit(term.log(), caller)::recordFailure);
  }

  private void requireNoLoss() {
    requireNoLoss(leaderLoop.awaitLoss());
  }

  private static void requireNoLoss(TermHistory.@Nullable Loss loss) {
    if (loss != null) {
      throw new KeymineException(ErrorCode.CONFLICT, loss.formatReason());
    }
  }

  private LeaderTerm getTerm() {
    requireNoLoss();
    return getTermForRestore();
  }

  private LeaderTerm awaitStateForRestore() {
    LeaderTerm term = getTermForRestore();
    term.log().awaitReadBarrier();
    return term;
  }

  /** Also succeeds while the state is empty and the workers have served an earlier cluster. */
  private LeaderTerm getTermForRestore() {
    LeaderTerm term = leaderLoop.findTerm();
    if (term == null) {
      TermHistory.Loss loss = leaderLoop.awaitLoss();
      if (loss != null && loss.allowsRestore(state)) {
        throw new KeymineException(ErrorCode.UNAVAILABLE, "The leader is still starting; retry");
      }
      requireNoLoss(loss);
      throw new LeaderRedirectException(getNodeStatus());
    }
    return term;
  }

  private LeaderTerm awaitCurrentState() {
    LeaderTerm term = awaitStateForRestore();
    requireNoLoss();
    return term;
  }
}
