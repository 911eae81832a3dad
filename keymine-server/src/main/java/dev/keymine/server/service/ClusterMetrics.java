package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.api.snapshot.VersionedName;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.LatestChecks;
import dev.keymine.server.state.WorkerRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Figures for monitoring. Only the leader knows live workers and held jobs.
 *
 * @param driverRestartCount the drivers replaced, over the stored jobs
 * @param checkedTables newest first
 */
public record ClusterMetrics(
    boolean leader,
    int registeredWorkerCount,
    int liveWorkerCount,
    int snapshotCount,
    Map<JobState, Integer> jobCountByState,
    long driverRestartCount,
    long resultBytes,
    long shuffledBytes,
    List<JobTiming> jobTimings,
    List<CheckedTable> checkedTables,
    Map<String, WorkerReport> reportsByWorkerId) {
  /**
   * The times of one stored job, in milliseconds since the epoch, or 0 if not reached.
   *
   * @param succeeded whether the job is complete, and neither it nor its owner's latest check of
   *     the same snapshot has a failed rule
   */
  public record JobTiming(
      String owner,
      JobState state,
      boolean succeeded,
      long submitTimeMillis,
      long startTimeMillis,
      long finishTimeMillis) {}

  /**
   * A user's latest check of any snapshot of one table.
   *
   * @param tableName the series of the check, or else its snapshot's name without the version
   * @param accesses of each snapshot that the verdicts describe
   */
  public record CheckedTable(
      String owner,
      String tableName,
      long finishTimeMillis,
      List<RuleVerdict> verdicts,
      List<SnapshotAccess> accesses) {}

  /** Reads the local replica. {@code term} is null unless this coordinator is the leader. */
  static ClusterMetrics collect(ClusterState state, @Nullable LeaderTerm term) {
    Map<JobState, Integer> jobCounts = new EnumMap<>(JobState.class);
    Arrays.stream(JobState.values()).forEach(jobState -> jobCounts.put(jobState, 0));
    long restartCount = 0;
    long shuffledBytes = 0;
    List<JobTiming> timings = new ArrayList<>();
    List<JobRecord> jobs = state.readJobs(JobTable::listJobs);
    LatestChecks checks = new LatestChecks(jobs);
    for (JobRecord job : jobs) {
      JobState jobState =
          term == null || job.state().isFinal()
              ? job.state()
              : term.jobViews().createView(job, User.ADMIN).state();
      timings.add(
          new JobTiming(
              state.describeUser(job.submission().owner()),
              jobState,
              checks.hasSucceeded(job),
              job.submission().submitTimeMillis(),
              job.execution().firstStartTimeMillis(),
              job.finishTimeMillis()));
      jobCounts.merge(jobState, 1, Integer::sum);
      restartCount += Math.max(0, job.execution().startCount() - 1);
      if (job.result() != null && job.result().producerJobId().equals(job.getId())) {
        shuffledBytes += job.result().summary().statistics().shuffledBytes();
      }
    }
    Map<String, WorkerReport> reports = new HashMap<>();
    for (WorkerRecord worker : state.listWorkers()) {
      String workerId = worker.registration().getWorkerId();
      WorkerReport report = term == null ? null : term.directory().findReport(workerId);
      if (report != null) {
        reports.put(workerId, report);
      }
    }
    return new ClusterMetrics(
        term != null,
        state.listWorkers().size(),
        term == null ? 0 : term.directory().countLiveWorkers(),
        state.listSnapshots().size(),
        jobCounts,
        restartCount,
        state.getReferencedFiles().stream().mapToLong(FileReference::sizeBytes).sum(),
        shuffledBytes,
        timings,
        listCheckedTables(state, checks),
        reports);
  }

  private static List<CheckedTable> listCheckedTables(ClusterState state, LatestChecks checks) {
    Map<List<String>, CheckedTable> tables = new LinkedHashMap<>();
    for (JobRecord check : checks.listChecks()) {
      JobSubmission job = check.submission();
      RowCountChange rule = job.options().findRowCountChange();
      String tableName =
          rule != null && rule.series() != null
              ? rule.series()
              : VersionedName.parseName(job.snapshotName()).tableName();
      tables.computeIfAbsent(
          List.of(state.describeUser(job.owner()), tableName),
          _ ->
              new CheckedTable(
                  state.describeUser(job.owner()),
                  tableName,
                  check.finishTimeMillis(),
                  check.listVerdicts(),
                  Stream.concat(
                          job.listSnapshots().stream()
                              .map(binding -> state.getAccess(job, binding)),
                          Stream.ofNullable(state.findBaselineAccess(job)))
                      .toList()));
    }
    return List.copyOf(tables.values());
  }
}
