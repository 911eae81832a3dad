package dev.keymine.server.state;

import dev.keymine.api.JobState;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The series of the replicated state. {@link ClusterState} guards it. */
public final class SeriesTable {
  private record Key(String owner, String name) {}

  private final Map<Key, SeriesRecord> seriesByKey =
      new TreeMap<>(Comparator.comparing(Key::name).thenComparing(Key::owner));

  /** Null unless the state has checks of a release before 0.5.0 that are not migrated yet. */
  private @Nullable LegacySeriesHistory legacyHistory;

  /** Returns the series in name order. */
  public List<SeriesRecord> listSeries() {
    return List.copyOf(seriesByKey.values());
  }

  public @Nullable SeriesRecord findSeries(String owner, String name) {
    return seriesByKey.get(new Key(owner, name));
  }

  public @Nullable LegacySeriesHistory findLegacyHistory() {
    return legacyHistory;
  }

  /** Returns who may read a deleted snapshot by the legacy history, or else only {@code owner}. */
  SnapshotAccess getLegacyAccess(String snapshotId, String owner) {
    SnapshotAccess access = legacyHistory == null ? null : legacyHistory.findAccess(snapshotId);
    return access == null ? new SnapshotAccess(owner, List.of()) : access;
  }

  /** Returns the ids of the snapshots that a series or one of {@code jobs} refers to. */
  Set<String> collectSnapshotIds(JobTable jobs) {
    Stream<SnapshotBinding> jobSnapshots =
        jobs.listJobs().stream()
            .map(JobRecord::submission)
            .flatMap(job ->
                Stream.concat(
                    job.listSnapshots().stream(), Stream.ofNullable(job.findBaselineSnapshot())));
    return Stream.concat(
            jobSnapshots, seriesByKey.values().stream().flatMap(SeriesRecord::listSnapshots))
        .map(SnapshotBinding::id)
        .collect(Collectors.toSet());
  }

  void putSeries(SeriesRecord series) {
    seriesByKey.put(new Key(series.owner(), series.name()), series);
  }

  void deleteSeries(String owner, String name) {
    if (seriesByKey.remove(new Key(owner, name)) == null) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "Series '" + name + "' does not exist");
    }
  }

  /** Adds the content of a Raft snapshot or a backup. {@code series} is null before 0.5.0. */
  void addStoredSeries(@Nullable List<SeriesRecord> series, @Nullable LegacySeriesHistory history) {
    Objects.requireNonNullElse(series, List.<SeriesRecord>of()).forEach(this::putSeries);
    if (series == null || history != null) {
      legacyHistory = Objects.requireNonNullElse(history, LegacySeriesHistory.EMPTY);
    }
  }

  /** Replays a command of a release before 0.5.0. */
  void updateLegacyHistory(UnaryOperator<LegacySeriesHistory> update) {
    legacyHistory =
        update.apply(Objects.requireNonNullElse(legacyHistory, LegacySeriesHistory.EMPTY));
  }

  void addLegacyFailure(LegacySeriesHistory.@Nullable DeletedFailure failure) {
    if (failure != null) {
      updateLegacyHistory(history -> history.addFailure(failure));
    }
  }

  /** Returns the readers of deleted snapshots to keep. A repeated migration changes nothing. */
  Map<String, SnapshotAccess> finishMigration(Command.MigrateSeries result) {
    if (legacyHistory == null) {
      return Map.of();
    }
    for (SeriesRecord series : result.series()) {
      seriesByKey.putIfAbsent(new Key(series.owner(), series.name()), series);
    }
    legacyHistory = null;
    return result.deletedSnapshots();
  }

  /**
   * Adds {@code job} to {@code jobs}, with the baseline of its series if it names one, and returns
   * the id of the job that stands for it. A refusal changes neither table.
   */
  String submitJob(
      JobTable jobs, JobSubmission job, SnapshotView snapshot, List<String> unreadableFileIds) {
    RowCountChange rule = job.options().findRowCountChange();
    if (rule == null || !rule.usesSeries() || jobs.findSubmittedJob(job) != null) {
      List<LegacySeriesHistory.Approval> approvals =
          job.baseline() == null ? List.of() : job.baseline().approvals();
      if (rule != null && (rule.lacksBaseline() || !approvals.isEmpty())) {
        updateLegacyHistory(history -> history.addApprovals(approvals));
      }
      return jobs.submitJob(job, unreadableFileIds);
    }
    SeriesRecord series = findSeries(job.owner(), Objects.requireNonNull(rule.series()));
    if (series == null) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND,
          "row_count_change: you have no series '%1$s'. Start it with 'keymine series set %1$s --snapshot NAME', where NAME is a load with the right row count, or pass --previous-snapshot or --previous-rows"
              .formatted(rule.series()));
    }
    SeriesRecord updated = series.beginCheck(SeriesRecord.Load.of(snapshot), rule);
    SeriesRecord.Load baseline = Objects.requireNonNull(updated.baseline());
    String jobId =
        jobs.submitJob(
            job.withBaseline(new RowCountBaseline(baseline.snapshot(), baseline.rowCount())),
            unreadableFileIds);
    putSeries(updated);
    return jobId;
  }

  /** Advances the series of {@code job} if that is a complete check without a failed rule. */
  void recordResult(JobRecord job) {
    JobSubmission check = job.submission();
    RowCountChange rule = check.options().findRowCountChange();
    if (rule != null && rule.usesSeries() && hasPassed(job)) {
      seriesByKey.computeIfPresent(
          new Key(check.owner(), Objects.requireNonNull(rule.series())),
          (_, series) -> series.recordPass(check.snapshotId()));
    }
  }

  /** Returns whether {@code job} has passed its {@code row_count_change}, and failed no rule. */
  public static boolean hasPassed(JobRecord job) {
    return job.state() == JobState.COMPLETE
        && job.findVerdict() != RuleVerdict.Status.FAILED
        && job.listVerdicts().stream()
            .anyMatch(verdict ->
                verdict.kind().equals(RuleVerdict.ROW_COUNT_CHANGE_KIND)
                    && verdict.status() == RuleVerdict.Status.PASSED);
  }
}
