package dev.keymine.server.state.migration;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.VersionedName;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.LegacySeriesHistory;
import dev.keymine.server.state.LegacySeriesHistory.DeletedSnapshot;
import dev.keymine.server.state.SeriesRecord;
import dev.keymine.server.state.SeriesRecord.Load;
import dev.keymine.server.state.SeriesTable;
import dev.keymine.server.state.TermLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a series for each user and table whose {@code row_count_change} an earlier release
 * resolved from snapshot names. The series has the table's name. It has a baseline only if the
 * user's latest check passed on the table's latest snapshot, and accepted it or had the only limits
 * that the user is known to have applied, and if a replay of the stored checks gives that baseline
 * too. Otherwise it is disputed.
 */
public final class SeriesMigration {
  /** For snapshots whose names are only a version. */
  private static final String DEFAULT_SERIES_NAME = "default";

  private record SeriesKey(String owner, String name) {
    static SeriesKey create(String owner, String snapshotName) {
      return new SeriesKey(owner, getSeriesName(snapshotName));
    }
  }

  private record Limits(@Nullable ErrorLimit maxDecrease, @Nullable ErrorLimit maxIncrease) {}

  private record KnownSnapshot(Load load, VersionedName name, String creator) {}

  private final ClusterState state;
  private final LegacySeriesHistory history;
  private final List<JobRecord> jobs;

  /** Existing, deleted, or known only from a job. */
  private final Map<String, KnownSnapshot> snapshotsById = new HashMap<>();

  private final Map<SeriesKey, Set<Limits>> limitsBySeries = new HashMap<>();

  private SeriesMigration(ClusterState state, LegacySeriesHistory history) {
    this.state = state;
    this.history = history;
    jobs = state.readJobs(JobTable::listJobs);
  }

  /** Does nothing if the state has no unmigrated history. */
  public static void migrateState(ClusterState state, TermLog log) {
    LegacySeriesHistory history = state.readSeries(SeriesTable::findLegacyHistory);
    if (history != null) {
      SeriesMigration migration = new SeriesMigration(state, history);
      log.submitCommand(
          new Command.MigrateSeries(migration.createAllSeries(), migration.collectAccesses()));
      log.quota().discardMeasurement();
    }
  }

  private List<SeriesRecord> createAllSeries() {
    collectSnapshots();
    Map<SeriesKey, List<JobRecord>> checksBySeries = new LinkedHashMap<>();
    for (JobRecord job : jobs) {
      RowCountChange rule = job.submission().options().findRowCountChange();
      if (rule != null) {
        SeriesKey key = SeriesKey.create(job.submission().owner(), job.submission().snapshotName());
        checksBySeries.computeIfAbsent(key, _ -> new ArrayList<>()).add(job);
        addLimits(key, rule.maxDecrease(), rule.maxIncrease());
      }
    }
    collectLimitsOfDeletedChecks();
    Map<String, List<KnownSnapshot>> snapshotsByTable =
        snapshotsById.values().stream()
            .collect(Collectors.groupingBy(snapshot -> getSeriesName(snapshot.name)));
    List<SeriesRecord> series = new ArrayList<>();
    checksBySeries.forEach((key, checks) -> {
      if (checks.stream().anyMatch(check -> getRule(check).lacksBaseline() || isAcceptance(check))
          && !listCheckedLoads(checks).isEmpty()) {
        series.add(createSeries(key, checks, snapshotsByTable.getOrDefault(key.name, List.of())));
      }
    });
    return series;
  }

  /** {@code checks} are in submit order. */
  private SeriesRecord createSeries(
      SeriesKey key, List<JobRecord> checks, List<KnownSnapshot> snapshots) {
    JobRecord latestCheck = checks.getLast();
    KnownSnapshot checked = snapshotsById.get(latestCheck.submission().snapshotId());
    SeriesRecord replayed = replayChecks(key, checks);
    if (checked != null
        && replayed != null
        && checked.load.equals(replayed.baseline())
        && SeriesTable.hasPassed(latestCheck)
        && (isAcceptance(latestCheck) || limitsBySeries.getOrDefault(key, Set.of()).size() == 1)
        && isLatestSnapshot(checked, checks, snapshots)
        && state.findUnfinishedRestoreId() == null) {
      return SeriesRecord.create(key.owner, key.name, checked.load);
    }
    // These only suggest the commands that resolve the dispute.
    List<Load> passed = listCheckedLoads(checks.stream().filter(SeriesTable::hasPassed).toList());
    List<Load> loads = listCheckedLoads(checks);
    return new SeriesRecord(
        key.owner,
        key.name,
        null,
        null,
        Stream.concat(
                Stream.of(passed.isEmpty() ? loads.getFirst() : passed.getLast(), loads.getLast()),
                replayed == null ? Stream.of() : replayed.candidates().reversed().stream().limit(1))
            .distinct()
            .sorted(Comparator.comparingLong(Load::createTimeMillis))
            .toList());
  }

  /** Returns the series that {@code checks} would have left, or null if none would start one. */
  private @Nullable SeriesRecord replayChecks(SeriesKey key, List<JobRecord> checks) {
    SeriesRecord series = null;
    for (JobRecord check : checks) {
      KnownSnapshot checked = snapshotsById.get(check.submission().snapshotId());
      if (checked == null) {
        continue;
      }
      if (getRule(check).lacksBaseline()) {
        if (series == null) {
          SnapshotBinding compared = check.submission().findBaselineSnapshot();
          KnownSnapshot first =
              compared == null ? checked : snapshotsById.getOrDefault(compared.id(), checked);
          series = SeriesRecord.create(key.owner, key.name, first.load);
        }
        series = replayCheck(series, check, checked.load);
      } else if (SeriesTable.hasPassed(check)) {
        // The user has stated what this load is compared with.
        series = SeriesRecord.create(key.owner, key.name, checked.load);
      }
    }
    return series;
  }

  private static SeriesRecord replayCheck(SeriesRecord series, JobRecord check, Load load) {
    try {
      SeriesRecord begun = series.beginCheck(load, getRule(check));
      return SeriesTable.hasPassed(check)
          ? begun.recordPass(check.submission().snapshotId())
          : begun;
    } catch (KeymineException refusal) {
      // A refused check leaves its series unchanged.
      return series;
    }
  }

  /** Earlier releases separated the snapshots of a table by their creator and their notation. */
  private boolean isLatestSnapshot(
      KnownSnapshot checked, List<JobRecord> checks, List<KnownSnapshot> snapshots) {
    return checks.stream()
            .allMatch(check -> state.getAccess(check.submission()).owner().equals(checked.creator))
        && snapshots.stream()
            .filter(other -> other.creator.equals(checked.creator))
            .allMatch(other ->
                other.name.notation() == checked.name.notation()
                    && other.name.compareVersions(checked.name) <= 0
                    && other.load.createTimeMillis() <= checked.load.createTimeMillis());
  }

  private List<Load> listCheckedLoads(List<JobRecord> checks) {
    return checks.stream()
        .flatMap(check -> Stream.ofNullable(snapshotsById.get(check.submission().snapshotId())))
        .map(KnownSnapshot::load)
        .sorted(Comparator.comparingLong(Load::createTimeMillis))
        .toList();
  }

  private void collectSnapshots() {
    Stream.concat(
            history.deletedSnapshots().stream(),
            state.listSnapshots().stream().map(DeletedSnapshot::of))
        .forEach(each ->
            snapshotsById.put(
                each.id(),
                createSnapshot(
                    new SnapshotBinding(each.name(), each.id()),
                    each.rowCount(),
                    each.createTimeMillis(),
                    each.access())));
    // Release 0.3.0 kept nothing else of a deleted snapshot.
    for (JobRecord job : jobs) {
      JobSubmission submission = job.submission();
      if (submission.options().findRowCountChange() != null && job.findVerdict() != null) {
        snapshotsById.computeIfAbsent(
            submission.snapshotId(),
            _ ->
                createSnapshot(
                    submission.listSnapshots().getFirst(),
                    Objects.requireNonNull(job.result()).summary().statistics().rowCount(),
                    submission.submitTimeMillis(),
                    state.getAccess(submission)));
      }
    }
  }

  private void collectLimitsOfDeletedChecks() {
    for (LegacySeriesHistory.Approval approval : history.approvals()) {
      KnownSnapshot snapshot = snapshotsById.get(approval.snapshotId());
      if (snapshot != null && (approval.maxDecrease() != null || approval.maxIncrease() != null)) {
        addLimits(
            new SeriesKey(approval.userName(), getSeriesName(snapshot.name)),
            approval.maxDecrease(),
            approval.maxIncrease());
      }
    }
    for (LegacySeriesHistory.DeletedFailure failure : history.olderFailures()) {
      addLimits(
          SeriesKey.create(failure.userName(), failure.snapshotName()),
          failure.maxDecrease(),
          failure.maxIncrease());
    }
  }

  private void addLimits(
      SeriesKey key, @Nullable ErrorLimit maxDecrease, @Nullable ErrorLimit maxIncrease) {
    limitsBySeries
        .computeIfAbsent(key, _ -> new HashSet<>())
        .add(new Limits(maxDecrease, maxIncrease));
  }

  /** Returns who may read the deleted snapshots that stored checks have compared with, by id. */
  private Map<String, SnapshotAccess> collectAccesses() {
    Set<String> deletedIds =
        history.deletedSnapshots().stream().map(DeletedSnapshot::id).collect(Collectors.toSet());
    Map<String, SnapshotAccess> accessById = new TreeMap<>();
    for (JobRecord job : jobs) {
      SnapshotBinding baseline = job.submission().findBaselineSnapshot();
      if (baseline != null && deletedIds.contains(baseline.id())) {
        accessById.put(baseline.id(), state.getAccess(job.submission(), baseline));
      }
    }
    return accessById;
  }

  private static KnownSnapshot createSnapshot(
      SnapshotBinding binding, long rowCount, long createTimeMillis, SnapshotAccess access) {
    return new KnownSnapshot(
        new Load(binding, rowCount, createTimeMillis),
        VersionedName.parseName(binding.name()),
        access.owner());
  }

  private static RowCountChange getRule(JobRecord check) {
    return Objects.requireNonNull(check.submission().options().findRowCountChange());
  }

  /** Earlier releases accepted a snapshot that was compared with itself. */
  private static boolean isAcceptance(JobRecord check) {
    return check.submission().snapshotName().equals(getRule(check).previousSnapshot());
  }

  private static String getSeriesName(String snapshotName) {
    return getSeriesName(VersionedName.parseName(snapshotName));
  }

  private static String getSeriesName(VersionedName name) {
    return name.tableName().isEmpty() ? DEFAULT_SERIES_NAME : name.tableName();
  }
}
