package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.client.format.CheckText;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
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
      if (job.submission().options().getType() == JobType.CHECK
          && job.state() == JobState.COMPLETE
          && job.listVerdicts().isEmpty()) {
        try {
          List<RuleVerdict> verdicts = CheckText.listVerdicts(log.readReport(job));
          log.submitCommand(new Command.AddVerdicts(job.getId(), verdicts));
        } catch (RuntimeException e) {
          isDone = false;
          LOGGER.log(
              Level.WARNING,
              "job=%s: its verdicts are not stored yet: %s".formatted(job.getId(), e.getMessage()));
        }
      }
    }
    return isDone;
  }
}
