package dev.keymine.server.service;

import dev.keymine.api.JobCursor;
import dev.keymine.api.JobFilter;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobView;
import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.CoordinatorView;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerView;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileContent;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations that users have on a cluster, with their authorization. Methods block, and are
 * linearizable unless they say otherwise.
 *
 * <p>A snapshot, its jobs and their results are limited to its owner, its readers and admins; lists
 * omit the others. The owner of a job can always read its status.
 *
 * <p>On a coordinator that is not the leader, all methods but {@link #authenticateLocally}, {@link
 * #findReply}, {@link #getNodeStatus}, {@link #checkLocalState}, {@link #forceRejoin} and {@link
 * #getMetrics} throw {@link LeaderRedirectException}. Other failures are {@code KeymineException}s.
 * After {@code UNAVAILABLE} a change may or may not have been made.
 */
public interface ClusterService {
  /**
   * Returns the user who holds {@code token}, or throws {@code UNAUTHENTICATED}. An unconfirmed
   * user gets {@code PERMISSION_DENIED}.
   */
  User authenticate(String token);

  /**
   * Returns a time that a majority of the nodes' clocks has passed by {@code ageMillis}, and before
   * which every timestamp is certainly that old. Throws {@code UNAVAILABLE} if no majority has
   * answered this leader.
   */
  long computeCutoffMillis(long ageMillis);

  /** Returns the Raft term in which this coordinator is the leader. */
  long getLeaderTerm();

  /** Like {@link #authenticate}, on this coordinator's own replica, which may be out of date. */
  User authenticateLocally(String token);

  /**
   * Returns the state machine's reply to the change of the request with {@code requestKey}, or null
   * if this coordinator's own replica has no such change.
   */
  @Nullable String findReply(String requestKey);

  /** Returns the operations on users, for one request. Admins only. */
  UserOperations manageUsers(User caller);

  default List<User> listUsers(User caller) {
    return manageUsers(caller).listUsers();
  }

  /**
   * Scans the shards and stores the manifest, which can take minutes. A repeated {@code requestId}
   * joins the scan in progress or returns the stored snapshot, unless its files have changed, which
   * is a {@code CONFLICT}.
   *
   * @param readers beside the caller and admins; {@code *} is every user
   */
  SnapshotView createSnapshot(
      User caller, SnapshotDefinition definition, List<String> readers, @Nullable String requestId);

  SnapshotView getSnapshot(User caller, String name);

  /** Returns the snapshots in name order. */
  List<SnapshotView> listSnapshots(User caller);

  /** Returns how many stored jobs of any user read each snapshot, by its id. */
  Map<String, Long> countJobsBySnapshot();

  /** For the owner and admins. Adds and then removes readers, and returns the snapshot. */
  SnapshotView changeReaders(User caller, String name, List<String> added, List<String> removed);

  /**
   * For the owner and admins. Throws {@code CONFLICT} while a job that is not final uses it.
   *
   * @param snapshotId if given, any other snapshot of that name is {@code NOT_FOUND}
   */
  void deleteSnapshot(User caller, String name, @Nullable String snapshotId);

  /** As {@link #deleteSnapshot}, but throws {@code CONFLICT} if any stored job has used it. */
  void deleteUnusedSnapshot(User caller, String name, @Nullable String snapshotId);

  /** Throws what {@link #uploadFile} would throw before it reads the content. */
  void checkUpload(User caller, UploadRequest request);

  /**
   * Stores {@code content} on up to two workers, as a snapshot that expires. A repeated request id
   * returns the stored snapshot if the content is the same.
   *
   * @param isAbandoned called after the scan; if it returns true, no snapshot is created
   */
  SnapshotView uploadFile(
      User caller, UploadRequest request, InputStream content, BooleanSupplier isAbandoned);

  /**
   * Queues a job. A {@code requestId} that the caller has used before returns the same job, or
   * throws {@code CONFLICT} if the snapshot's name or the options differ. On a re-created snapshot
   * it queues a new job.
   *
   * @param snapshotId if given, any other snapshot of that name is {@code NOT_FOUND}
   */
  JobView submitJob(
      User caller,
      String snapshotName,
      @Nullable String snapshotId,
      JobOptions options,
      @Nullable String requestId);

  /** Queues a job on the snapshot that has the name now. */
  default JobView submitJob(
      User caller, String snapshotName, JobOptions options, @Nullable String requestId) {
    return submitJob(caller, snapshotName, null, options, requestId);
  }

  JobView getJob(User caller, String jobId);

  /** Returns the job as soon as its state is final, or as it is after {@code timeout}. */
  JobView waitForJob(User caller, String jobId, Duration timeout);

  /** Returns up to {@code limit} jobs, the latest submitted one first. */
  List<JobView> listJobs(User caller, JobFilter filter, int limit);

  /** Returns the position of a listed job, on this coordinator's own replica. */
  JobCursor getCursor(JobView job);

  /** For the owner and admins. Returns the job, which is unchanged if it was already final. */
  JobView cancelJob(User caller, String jobId);

  /** For the owner and admins. Deletes a final job with its result, or throws {@code CONFLICT}. */
  void deleteJob(User caller, String jobId);

  /** Returns the operations on series, for one request. */
  SeriesOperations getSeriesOperations();

  /**
   * Returns the local result file of a complete or partial job, verified against its checksum.
   * Throws {@code CONFLICT} for a job in any other state.
   */
  FileContent getResultContent(User caller, String jobId);

  /** Fails as {@link #getResultContent}, but reveals no content, and so needs no audit entry. */
  void verifyResult(User caller, String jobId);

  /** The same, but for a job in any other state its latest interim result, if it has one. */
  FileContent getLatestResultContent(User caller, String jobId);

  /**
   * Checks a key ({@code rhs} is null) or a dependency on all rows.
   *
   * @param snapshotId if given, any other snapshot of that name is {@code NOT_FOUND}
   */
  Explanation explain(
      User caller,
      String snapshotName,
      @Nullable String snapshotId,
      List<String> lhs,
      @Nullable String rhs,
      boolean nullsDistinct);

  /** Checks an item on the snapshot that has the name now. */
  default Explanation explain(
      User caller,
      String snapshotName,
      List<String> lhs,
      @Nullable String rhs,
      boolean nullsDistinct) {
    return explain(caller, snapshotName, null, lhs, rhs, nullsDistinct);
  }

  /** Returns the registered workers in id order. */
  List<WorkerView> listWorkers();

  /** Stops or resumes the assignment of new drivers to a worker. Admins only. */
  void setWorkerDraining(User caller, String workerId, boolean draining);

  /** Unregisters a stopped worker, or throws {@code CONFLICT} if it is alive. Admins only. */
  void removeWorker(User caller, String workerId);

  /** Declares how many workers a snapshot without a shard count requires. Admins only. */
  void setClusterSize(User caller, int workerCount);

  /** Returns the declared number of workers, or 0 if none is declared. */
  int getClusterSize();

  List<CoordinatorView> listCoordinators();

  /** Returns the audit log, oldest first. Admins only. */
  List<RowAccess> listRowAccesses(User caller);

  /**
   * Returns the writer of a backup of the current state. Admins only.
   *
   * @param withUploads whether it has the uploaded files; the writer throws {@code CONFLICT} if one
   *     is unavailable
   */
  ContentWriter prepareBackup(User caller, boolean withUploads);

  default ContentWriter prepareBackup(User caller) {
    return prepareBackup(caller, /* withUploads= */ true);
  }

  /**
   * Returns whether {@code backupId} is already restored, or throws {@code CONFLICT} if the cluster
   * has other content. Admins only.
   */
  boolean checkRestore(User caller, String backupId);

  /** Restores a backup into an empty cluster, or continues an interrupted restore. Admins only. */
  void restoreBackup(User caller, InputStream content);

  /** Returns this coordinator's own state, without contacting another node. */
  NodeStatus getNodeStatus();

  /**
   * Lets the coordinators rejoin without {@code excludedIds}, at the risk of losing commits.
   *
   * @return the ids of the coordinators that were rejoining
   */
  List<String> forceRejoin(User caller, List<String> excludedIds);

  /** Returns this coordinator's own figures, without contacting another node. */
  ClusterMetrics getMetrics();

  /** Throws {@code CONFLICT} if this coordinator knows that its state was rolled back or lost. */
  void checkLocalState();
}
