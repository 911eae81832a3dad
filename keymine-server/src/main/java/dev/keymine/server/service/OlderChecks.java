package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SeriesName;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.client.format.CheckText;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.OlderFailure;
import dev.keymine.server.state.TermLog;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from the report of a check what the release that ran it did not store with the job. */
record OlderChecks(ClusterState state, TermLog log) {
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
  private static final System.Logger LOGGER = System.getLogger(OlderChecks.class.getName());

  /** Runs {@link #addVerdicts} until it is done, or this coordinator's term ends. */
  void startAddingVerdicts() {
    Thread.startVirtualThread(() -> {
      try {
        while (!addVerdicts()) {
          Thread.sleep(RETRY_INTERVAL);
          if (log.store().getLeadership().term() != log.term()) {
            return;
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Stores the verdicts from which the baseline of {@code submission} is selected. */
  void addSeriesVerdicts(JobSubmission submission) {
    if (submission.options().findUnresolvedChange() == null) {
      return;
    }
    SeriesName name = SeriesName.parseName(submission.snapshotName());
    List<String> userNames = List.of(submission.owner(), state.getAccess(submission).owner());
    for (JobRecord job : state.readJobs(JobTable::listJobs)) {
      if (lacksVerdicts(job)
          && userNames.contains(job.submission().owner())
          && SeriesName.parseName(job.submission().snapshotName()).hasSameSeries(name)) {
        try {
          addMissingVerdicts(job);
        } catch (KeymineException e) {
          throw OlderFailure.translateReportError(job.getId(), e);
        }
      }
    }
  }

  /** Returns the command that deletes a job, and keeps what its series needs of older reports. */
  Command prepareDeletion(User caller, String jobId) {
    try {
      JobRecord job = state.readJobs(jobs -> jobs.getJob(jobId));
      addMissingVerdicts(job);
      return new Command.DeleteJob(
          caller, jobId, OlderFailure.readFailure(state, log::readReport, job));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.STATE_LOST) {
        throw e;
      }
      // No coordinator has the report, so only this deletion lets the series continue.
      return new Command.DeleteJob(caller, jobId, null);
    }
  }

  /**
   * Returns who may read the snapshot that a check of release 0.3.0 compared with, or null if it
   * compared with none. That release kept no readers of a deleted one.
   */
  @Nullable SnapshotAccess findPreviousAccess(JobRecord job) {
    if (job.submission().baseline() != null
        || job.submission().options().findUnresolvedChange() == null) {
      return null;
    }
    return log.readReport(job).getObjects("checks").stream()
        .filter(check -> check.hasValue("previous_row_count"))
        .map(check ->
            state.listSnapshots().stream()
                .filter(view -> isComparedSnapshot(view, check, job))
                .map(SnapshotAccess::of)
                .findFirst()
                .orElse(new SnapshotAccess(job.submission().owner(), List.of())))
        .findFirst()
        .orElse(null);
  }

  private static boolean isComparedSnapshot(SnapshotView view, JsonObject check, JobRecord job) {
    return view.snapshot().name().equals(check.findString("previous_snapshot"))
        && view.createTimeMillis() <= job.finishTimeMillis();
  }

  /** Stores the verdicts of the checks of releases before 0.3.0. Returns false after a failure. */
  private boolean addVerdicts() {
    boolean isDone = true;
    for (JobRecord job : state.readJobs(JobTable::listJobs)) {
      try {
        addMissingVerdicts(job);
      } catch (RuntimeException e) {
        isDone = false;
        LOGGER.log(
            Level.WARNING,
            "job=%s: its verdicts are not stored yet: %s".formatted(job.getId(), e.getMessage()));
      }
    }
    return isDone;
  }

  private static boolean lacksVerdicts(JobRecord job) {
    return job.submission().options().getType() == JobType.CHECK
        && job.state() == JobState.COMPLETE
        && job.listVerdicts().isEmpty();
  }

  private void addMissingVerdicts(JobRecord job) {
    if (lacksVerdicts(job)) {
      List<RuleVerdict> verdicts = CheckText.listVerdicts(log.readReport(job));
      log.submitCommand(new Command.AddVerdicts(job.getId(), verdicts));
    }
  }
}
