package dev.keymine.server.state;

import dev.keymine.api.JobCursor;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.UserIds;
import dev.keymine.server.protocol.DriverId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The jobs of the replicated state, with their indexes. {@link ClusterState} guards it. */
public final class JobTable {
  static final int MAX_ACTIVE_JOB_COUNT = 20_000;
  static final int MAX_ACTIVE_JOB_COUNT_PER_USER = 2_500;
  static final int MAX_LOST_DRIVER_COUNT = 5;

  /**
   * Stops a job that brings down each of its hosts at the same point. Unrelated faults stay far
   * below it.
   */
  public static final int MAX_LOST_HOST_COUNT = 20;

  // Both in submit order.
  private final LinkedHashMap<String, JobRecord> jobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> activeJobs = new LinkedHashMap<>();

  // See JobCursor. Not stored, so replicas may differ in the values, but not in their order.
  private final Map<String, Long> positionsByJobId = new HashMap<>();
  private long lastPosition;

  // By owner and request id: one job for each snapshot id, in submit order.
  private final Map<List<String>, Set<String>> jobIdsByRequest = new HashMap<>();
  private final Map<String, TreeSet<String>> reusableJobIdsByResultKey = new HashMap<>();

  public JobRecord getJob(String jobId) {
    JobRecord job = jobs.get(jobId);
    if (job == null) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "Job '" + jobId + "' does not exist");
    }
    return job;
  }

  public @Nullable JobRecord findJob(String jobId) {
    return jobs.get(jobId);
  }

  public boolean hasReusableResult(String resultKey) {
    return reusableJobIdsByResultKey.containsKey(resultKey);
  }

  /** Returns the job of {@code driver}, or throws {@code STALE_EPOCH} if that epoch is over. */
  public JobRecord getCurrentJob(DriverId driver) {
    JobRecord job = findCurrentJob(driver);
    if (job == null) {
      throw new KeymineException(
          ErrorCode.STALE_EPOCH,
          "Job %s is no longer at epoch=%d".formatted(driver.jobId(), driver.epoch()));
    }
    return job;
  }

  public @Nullable JobRecord findCurrentJob(DriverId driver) {
    JobRecord job = activeJobs.get(driver.jobId());
    return job != null && job.execution().epoch() == driver.epoch() ? job : null;
  }

  /**
   * Returns the job that an earlier request created on the same snapshot, or throws if its
   * arguments differed. A job on a deleted snapshot never answers for a newer one of the same name.
   *
   * @param snapshotId null if no snapshot has the name any more, which selects the latest job
   * @param hasCurrentReferences whether none of a job's other snapshots has been re-created
   */
  @Nullable JobRecord findRepeatedRequest(
      String owner,
      @Nullable String requestId,
      String snapshotName,
      @Nullable String snapshotId,
      JobOptions options,
      Predicate<JobSubmission> hasCurrentReferences) {
    if (requestId == null) {
      return null;
    }
    JobRecord repeated = null;
    for (String jobId : jobIdsByRequest.getOrDefault(List.of(owner, requestId), Set.of())) {
      JobRecord job = getJob(jobId);
      if (snapshotId == null
          || job.submission().snapshotId().equals(snapshotId)
          || !job.submission().snapshotName().equals(snapshotName)) {
        repeated = job;
      }
    }
    if (repeated != null
        && (!repeated.submission().snapshotName().equals(snapshotName)
            || !repeated.submission().hasOptions(options))) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Request id '%s' belongs to job %s, which has another snapshot or other options"
              .formatted(requestId, repeated.getId()));
    }
    return repeated != null && hasCurrentReferences.test(repeated.submission()) ? repeated : null;
  }

  public List<JobRecord> listJobs() {
    return List.copyOf(jobs.values());
  }

  /** Returns the jobs that were submitted before that of {@code cursor}, the latest first. */
  public List<JobRecord> listJobsAfter(JobCursor cursor) {
    long endPosition = updateCursor(cursor).position();
    return jobs.sequencedValues().reversed().stream()
        .dropWhile(job -> Objects.requireNonNull(positionsByJobId.get(job.getId())) >= endPosition)
        .toList();
  }

  /** Returns {@code cursor} with this replica's position of its job, unless that was deleted. */
  public JobCursor updateCursor(JobCursor cursor) {
    return new JobCursor(
        positionsByJobId.getOrDefault(cursor.jobId(), cursor.position()), cursor.jobId());
  }

  /** By snapshot id. */
  public Map<String, Long> countJobsBySnapshot() {
    return jobs.values().stream()
        .flatMap(
            job -> job.submission().listSnapshots().stream().map(SnapshotBinding::id).distinct())
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }

  List<JobRecord> listActiveJobs() {
    return List.copyOf(activeJobs.values());
  }

  /** Returns the stored results that can answer {@code submission}, in order of preference. */
  public List<StoredResult> listReusableResults(JobSubmission submission) {
    return reusableJobIdsByResultKey.getOrDefault(submission.resultKey(), new TreeSet<>()).stream()
        .map(jobId -> Objects.requireNonNull(getJob(jobId).result()))
        .filter(submission::acceptsStoredResult)
        .toList();
  }

  /** Returns the job that {@code submission} repeats, or null. */
  @Nullable JobRecord findSubmittedJob(JobSubmission submission) {
    return jobs.containsKey(submission.id())
        ? jobs.get(submission.id())
        : findRepeatedRequest(
            submission.owner(),
            submission.requestId(),
            submission.snapshotName(),
            submission.snapshotId(),
            submission.options(),
            other -> other.referencedSnapshots().equals(submission.referencedSnapshots()));
  }

  /** Returns the id of the job that stands for {@code submission}. */
  String submitJob(JobSubmission submission, List<String> unreadableFileIds) {
    JobRecord existing = findSubmittedJob(submission);
    if (existing != null) {
      return existing.getId();
    }
    JobRecord job = JobRecord.createQueued(submission);
    Optional<StoredResult> result =
        listReusableResults(submission).stream()
            .filter(stored -> !unreadableFileIds.contains(stored.file().id()))
            .findFirst();
    if (result.isEmpty()) {
      checkQueueLimits(submission.owner());
    } else {
      job = job.finishJob(result.get(), submission.submitTimeMillis());
    }
    putJob(job);
    return job.getId();
  }

  void startDriver(DriverId queued, DriverPlacement placement) {
    JobRecord job = findCurrentJob(queued);
    if (job != null) {
      putJob(job.start(placement));
    }
  }

  /**
   * Withdraws all drivers, whose epochs a lost history may have used, unless {@code minEpoch} is 0.
   */
  void raiseEpochs(long minEpoch) {
    if (minEpoch == 0) {
      return;
    }
    for (JobRecord job : listActiveJobs()) {
      // The job stays active, so no index changes.
      JobRecord requeued = job.requeueWithEpoch(minEpoch);
      jobs.put(job.getId(), requeued);
      activeJobs.put(job.getId(), requeued);
    }
  }

  void withdrawDriver(Command.Withdrawal withdrawal, long timeMillis) {
    JobRecord job = findCurrentJob(withdrawal.driver());
    if (job == null) {
      return;
    }
    JobRecord requeued =
        job.recordProgress(withdrawal.savedProgress()).requeueJob(withdrawal.cause(), null);
    JobExecution execution = requeued.execution();
    if (execution.lostDriverCount() < MAX_LOST_DRIVER_COUNT
        && execution.lostHostCount() < MAX_LOST_HOST_COUNT) {
      putJob(requeued);
    } else {
      String message =
          "The job lost %d drivers without progress, the last one because %s"
              .formatted(
                  execution.lostDriverCount() + execution.lostHostCount(),
                  withdrawal.description());
      putJob(job.failJob(JobRecord.DRIVER_LOST_REASON, message, timeMillis));
    }
  }

  /**
   * Finishes the job of {@code driver}, and the queued jobs that would compute the same result. A
   * driver that exhausted a small share of memory is instead replaced by one with a large share,
   * and an interim result is only kept.
   */
  void commitResult(DriverId driver, StoredResult result, long timeMillis) {
    JobRecord job = getCurrentJob(driver);
    if (result.isInterim()) {
      // The state stays, so no index changes.
      JobRecord updated = job.offerInterimResult(result);
      jobs.put(job.getId(), updated);
      activeJobs.put(job.getId(), updated);
      return;
    }
    if (result.isLimitedByMemory()
        && job.state() == JobState.RUNNING
        && !job.getPlacement().large()) {
      putJob(job.requeueJob(JobExecution.WithdrawalCause.SHARE_EXHAUSTED, result));
      return;
    }
    putJob(job.finishJob(result, timeMillis));
    if (result.allowsReuse()) {
      for (JobRecord other : listActiveJobs()) {
        if (other.state() == JobState.QUEUED
            && other.submission().acceptsStoredResult(result)
            && other.submission().resultKey().equals(job.submission().resultKey())) {
          putJob(other.finishJob(result, timeMillis));
        }
      }
    }
  }

  void addVerdicts(String jobId, List<RuleVerdict> verdicts) {
    // The state stays, so no index changes.
    jobs.computeIfPresent(jobId, (_, job) -> job.withVerdicts(verdicts));
  }

  void addBaseline(String jobId, RowCountBaseline baseline) {
    jobs.computeIfPresent(
        jobId, (_, job) -> job.submission().baseline() == null ? job.withBaseline(baseline) : job);
  }

  void cancelJob(User caller, String jobId, long timeMillis) {
    JobRecord job = getOwnedJob(caller, jobId);
    if (!job.state().isFinal()) {
      putJob(job.cancel(timeMillis));
    }
  }

  void deleteJob(User caller, String jobId) {
    JobRecord job = getOwnedJob(caller, jobId);
    if (!job.state().isFinal()) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "Job " + jobId + " is not finished; cancel it first");
    }
    JobSubmission submission = job.submission();
    jobs.remove(jobId);
    positionsByJobId.remove(jobId);
    if (submission.requestId() != null) {
      jobIdsByRequest.computeIfPresent(
          List.of(submission.owner(), submission.requestId()),
          (_, jobIds) -> {
            jobIds.remove(jobId);
            return jobIds.isEmpty() ? null : jobIds;
          });
    }
    TreeSet<String> equalJobIds = reusableJobIdsByResultKey.get(submission.resultKey());
    if (equalJobIds != null && equalJobIds.remove(jobId) && equalJobIds.isEmpty()) {
      reusableJobIdsByResultKey.remove(submission.resultKey());
    }
  }

  /** The only write of a job's state. */
  void putJob(JobRecord job) {
    String jobId = job.getId();
    JobRecord previous = jobs.get(jobId);
    if (previous != null && !previous.state().allowsTransition(job.state())) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Job %s cannot go from %s to %s".formatted(jobId, previous.state(), job.state()));
    }
    jobs.put(jobId, job);
    JobSubmission submission = job.submission();
    if (previous == null) {
      lastPosition = Math.max(lastPosition + 1, submission.submitTimeMillis());
      positionsByJobId.put(jobId, lastPosition);
    }
    if (submission.requestId() != null) {
      jobIdsByRequest
          .computeIfAbsent(
              List.of(submission.owner(), submission.requestId()), _ -> new LinkedHashSet<>())
          .add(jobId);
    }
    if (!job.state().isFinal()) {
      activeJobs.put(jobId, job);
      return;
    }
    activeJobs.remove(jobId);
    if (job.result() != null && job.result().allowsReuse()) {
      reusableJobIdsByResultKey
          .computeIfAbsent(submission.resultKey(), _ -> new TreeSet<>())
          .add(jobId);
    }
  }

  private JobRecord getOwnedJob(User caller, String jobId) {
    JobRecord job = getJob(jobId);
    Permissions.checkOwner(caller, job.submission().owner(), "Job " + jobId);
    return job;
  }

  private void checkQueueLimits(String owner) {
    long ownCount =
        activeJobs.values().stream().filter(job -> job.submission().owner().equals(owner)).count();
    if (ownCount >= MAX_ACTIVE_JOB_COUNT_PER_USER || activeJobs.size() >= MAX_ACTIVE_JOB_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Too many unfinished jobs: user '%s' has %d (limit %d), the cluster has %d (limit %d)"
              .formatted(
                  UserIds.getName(owner),
                  ownCount,
                  MAX_ACTIVE_JOB_COUNT_PER_USER,
                  activeJobs.size(),
                  MAX_ACTIVE_JOB_COUNT));
    }
  }
}
