package dev.keymine.server.state;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.PartialReason;
import dev.keymine.api.RowAccess;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.protocol.DriverId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a job. {@link JobState#HELD} is not stored: the leader derives it.
 *
 * @param reason the API name of a {@link PartialReason} or an {@code ErrorCode}, {@link
 *     #DRIVER_LOST_REASON} or {@link #RESULT_LOST_REASON}
 * @param result for a job that is neither complete nor partial, its latest interim result, which
 *     becomes the job's result if the timeout passes while it has no driver
 */
public record JobRecord(
    JobSubmission submission,
    JobState state,
    JobExecution execution,
    @Nullable StoredResult result,
    @Nullable String reason,
    @Nullable String message,
    long finishTimeMillis) {
  /** The reason of a job that failed because too many of its drivers were lost. */
  static final String DRIVER_LOST_REASON = "driver_lost";

  /** The reason of a restored job whose result had been lost when its backup was written. */
  private static final String RESULT_LOST_REASON = "result_lost";

  public static JobRecord createQueued(JobSubmission submission) {
    return new JobRecord(submission, JobState.QUEUED, JobExecution.INITIAL, null, null, null, 0);
  }

  /** Returns a job of the admin, of which only the id and the loss of its result are known. */
  public static JobRecord createLost(String jobId, long timeMillis) {
    JobSubmission submission =
        new JobSubmission(
            jobId,
            User.ADMIN.id(),
            /* requestId= */ null,
            /* snapshotName= */ "unknown",
            /* snapshotId= */ "",
            JobOptions.DEFAULT,
            /* selectedColumnCount= */ 0,
            /* resultKey= */ jobId,
            timeMillis,
            /* version= */ null,
            List.of(),
            List.of(),
            /* baseline= */ null,
            /* database= */ null);
    return createQueued(submission).cancel(timeMillis).withLostResult();
  }

  public String getId() {
    return submission.id();
  }

  public DriverId getDriverId() {
    return new DriverId(getId(), execution.epoch());
  }

  /** Returns the placement of a running job. */
  public DriverPlacement getPlacement() {
    return Objects.requireNonNull(execution.placement());
  }

  public JobRecord start(DriverPlacement placement) {
    return new JobRecord(
        submission, JobState.RUNNING, execution.startDriver(placement), result, null, null, 0);
  }

  public JobRecord requeueJob(
      JobExecution.WithdrawalCause cause, @Nullable StoredResult interimResult) {
    return new JobRecord(
        submission,
        JobState.QUEUED,
        execution.withdrawDriver(cause),
        interimResult == null ? result : interimResult,
        null,
        null,
        0);
  }

  JobRecord requeueWithEpoch(long minEpoch) {
    return new JobRecord(
        submission, JobState.QUEUED, execution.raiseEpoch(minEpoch), result, null, null, 0);
  }

  /** See {@link JobExecution#recordProgress}. */
  JobRecord recordProgress(long progress) {
    return new JobRecord(
        submission,
        state,
        execution.recordProgress(progress),
        result,
        reason,
        message,
        finishTimeMillis);
  }

  /**
   * Keeps {@code interimResult} if it has more levels. A new driver reports the first ones again.
   */
  JobRecord offerInterimResult(StoredResult interimResult) {
    return result != null
            && result.summary().checkedLevel() >= interimResult.summary().checkedLevel()
        ? this
        : new JobRecord(
            submission, state, execution, interimResult, reason, message, finishTimeMillis);
  }

  /** Returns the result of a complete or partial job, and otherwise null. */
  public @Nullable StoredResult findFinalResult() {
    return state == JobState.COMPLETE || state == JobState.PARTIAL ? result : null;
  }

  /** Returns whether the job has failed with a {@link #message} that may quote a row value. */
  public boolean mayQuoteRowValue() {
    return state == JobState.FAILED
        && RowAccess.QUOTING_ERROR_CODES.stream()
            .anyMatch(code -> code.name().equalsIgnoreCase(reason));
  }

  /** Returns the verdicts of a complete check; none if they are not stored, or for another job. */
  public List<RuleVerdict> listVerdicts() {
    StoredResult stored = findFinalResult();
    return stored == null
        ? List.of()
        : Objects.requireNonNullElse(stored.summary().verdicts(), List.of());
  }

  /** Returns the worst of {@link #listVerdicts}, or null if there is none. */
  public RuleVerdict.@Nullable Status findVerdict() {
    return listVerdicts().isEmpty() ? null : RuleVerdict.findWorstStatus(listVerdicts());
  }

  JobRecord finishJob(StoredResult finalResult, long timeMillis) {
    PartialReason partialReason = finalResult.summary().partialReason();
    JobState target = partialReason == null ? JobState.COMPLETE : JobState.PARTIAL;
    String reasonName = partialReason == null ? null : partialReason.getApiName();
    return new JobRecord(submission, target, execution, finalResult, reasonName, null, timeMillis);
  }

  JobRecord failJob(String failureReason, String failureMessage, long timeMillis) {
    return new JobRecord(
        submission, JobState.FAILED, execution, result, failureReason, failureMessage, timeMillis);
  }

  /** Returns the job as a backup has it if no coordinator has its result. */
  public JobRecord withLostResult() {
    return new JobRecord(
        submission,
        JobState.FAILED,
        execution,
        null,
        RESULT_LOST_REASON,
        "The job's result had been lost when the restored backup was written; an earlier backup may have it",
        finishTimeMillis);
  }

  public boolean hasLostResult() {
    return RESULT_LOST_REASON.equals(reason);
  }

  JobRecord cancel(long timeMillis) {
    return new JobRecord(submission, JobState.CANCELLED, execution, result, null, null, timeMillis);
  }

  JobRecord withBaseline(RowCountBaseline baseline) {
    return new JobRecord(
        submission.withBaseline(baseline),
        state,
        execution,
        result,
        reason,
        message,
        finishTimeMillis);
  }

  JobRecord withVerdicts(List<RuleVerdict> verdicts) {
    StoredResult stored = Objects.requireNonNull(result);
    return new JobRecord(
        submission,
        state,
        execution,
        new StoredResult(
            stored.producerJobId(),
            stored.file(),
            stored.summary().withVerdicts(verdicts),
            stored.version()),
        reason,
        message,
        finishTimeMillis);
  }

  /** Returns the job with a copy of its result in {@code file}. */
  public JobRecord withResultFile(FileReference file) {
    StoredResult stored = Objects.requireNonNull(result);
    return new JobRecord(
        submission,
        state,
        execution,
        new StoredResult(stored.producerJobId(), file, stored.summary(), stored.version()),
        reason,
        message,
        finishTimeMillis);
  }
}
