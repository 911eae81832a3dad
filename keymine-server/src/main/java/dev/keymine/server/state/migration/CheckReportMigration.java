package dev.keymine.server.state.migration;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.client.format.CheckText;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.RowCountBaseline;
import dev.keymine.server.state.TermLog;
import java.lang.System.Logger.Level;
import java.time.Duration;

/**
 * Copies from the report of a check what its release did not store with the job: the verdicts
 * before 0.3.0, and the baseline before 0.4.0.
 */
public record CheckReportMigration(ClusterState state, TermLog log) {
  /** The id of a snapshot that was deleted without a record of its readers. */
  private static final String UNKNOWN_SNAPSHOT_ID = "unknown";

  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
  private static final System.Logger LOGGER =
      System.getLogger(CheckReportMigration.class.getName());

  /** Migrates in the background, until every report is read or this coordinator's term ends. */
  public void startMigration() {
    Thread.startVirtualThread(() -> {
      try {
        while (!tryMigrateJobs()) {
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

  /** Returns {@code job} after its migration, or throws if its report is needed and unreadable. */
  public JobRecord migrateJob(JobRecord job) {
    if (job.submission().options().getType() != JobType.CHECK || job.state() != JobState.COMPLETE) {
      return job;
    }
    if (job.listVerdicts().isEmpty()) {
      log.submitCommand(
          new Command.AddVerdicts(job.getId(), CheckText.listVerdicts(log.readReport(job))));
    }
    if (job.submission().baseline() != null
        || job.submission().options().findUnresolvedChange() == null) {
      return job;
    }
    log.submitCommand(new Command.AddBaseline(job.getId(), readBaseline(job)));
    return state.readJobs(jobs -> jobs.getJob(job.getId()));
  }

  private boolean tryMigrateJobs() {
    boolean isDone = true;
    for (JobRecord job : state.readJobs(JobTable::listJobs)) {
      try {
        var _ = migrateJob(job);
      } catch (RuntimeException e) {
        isDone = false;
        LOGGER.log(
            Level.WARNING,
            "job=%s: its report is not migrated yet: %s".formatted(job.getId(), e.getMessage()));
      }
    }
    return isDone;
  }

  private RowCountBaseline readBaseline(JobRecord job) {
    for (JsonObject check : log.readReport(job).getObjects("checks")) {
      if (check.hasValue("previous_row_count")) {
        String name = check.getString("previous_snapshot");
        String snapshotId =
            state.listSnapshots().stream()
                .filter(view ->
                    view.snapshot().name().equals(name)
                        && view.createTimeMillis() <= job.finishTimeMillis())
                .map(view -> view.snapshot().id())
                .findFirst()
                .orElse(UNKNOWN_SNAPSHOT_ID);
        return new RowCountBaseline(
            new SnapshotBinding(name, snapshotId), check.getLong("previous_row_count"));
      }
    }
    return new RowCountBaseline(null, null);
  }
}
