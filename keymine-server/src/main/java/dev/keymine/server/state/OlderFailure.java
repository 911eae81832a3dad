package dev.keymine.server.state;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.state.SeriesHistory.Approval;
import dev.keymine.server.state.SeriesHistory.Member;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A check of release 0.3.0 that broke its {@code row_count_change}. It depends on no other job, so
 * {@link BaselineSelector} has the same input before and after its deletion.
 *
 * @param baseline the snapshot that it compared with, which only its report names. Null if that is
 *     unread or lost.
 */
public record OlderFailure(
    String jobId,
    String userName,
    @Nullable ErrorLimit maxDecrease,
    @Nullable ErrorLimit maxIncrease,
    String snapshotName,
    String snapshotOwner,
    long finishTimeMillis,
    @Nullable Member baseline) {
  /** Returns null unless {@code job} is such a check. Does not read the {@code baseline}. */
  static @Nullable OlderFailure findFailure(ClusterState state, JobRecord job) {
    JobSubmission check = job.submission();
    RowCountChange rule = check.options().findUnresolvedChange();
    RuleVerdict.Status status = SeriesHistory.findChangeStatus(job);
    if (rule == null
        || check.baseline() != null
        || (status != RuleVerdict.Status.FAILED && status != RuleVerdict.Status.WARNED)) {
      return null;
    }
    return new OlderFailure(
        job.getId(),
        check.owner(),
        rule.maxDecrease(),
        rule.maxIncrease(),
        check.snapshotName(),
        state.getAccess(check).owner(),
        job.finishTimeMillis(),
        null);
  }

  /** The same with the {@code baseline}, as the deletion of {@code job} records it. */
  public static @Nullable OlderFailure readFailure(
      ClusterState state, Function<JobRecord, JsonObject> readReport, JobRecord job) {
    OlderFailure failure = findFailure(state, job);
    try {
      return failure == null ? null : failure.withBaseline(readReport.apply(job));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.STATE_LOST) {
        throw e;
      }
      return failure;
    }
  }

  /**
   * Returns the error of a check that needs the report of {@code jobId}, whose read threw {@code
   * cause}.
   */
  public static KeymineException translateReportError(String jobId, KeymineException cause) {
    return cause.getCode() != ErrorCode.STATE_LOST
        ? cause
        : new KeymineException(
            ErrorCode.CONFLICT,
            "row_count_change: the report of an earlier check is lost. Pass --previous-snapshot or --previous-rows, or delete job "
                + jobId,
            cause);
  }

  OlderFailure withBaseline(JsonObject report) {
    for (JsonObject check : report.getObjects("checks")) {
      String previousName = check.findString("previous_snapshot");
      if (previousName != null) {
        return new OlderFailure(
            jobId,
            userName,
            maxDecrease,
            maxIncrease,
            snapshotName,
            snapshotOwner,
            finishTimeMillis,
            Member.ofUnrecorded(
                previousName, check.getLong("previous_row_count"), snapshotOwner, userName));
      }
    }
    return this;
  }

  /** Returns a pass of {@code snapshotId} with the user and the limits of this check. */
  Approval createApproval(String snapshotId) {
    return new Approval(snapshotId, userName, maxDecrease, maxIncrease);
  }
}
