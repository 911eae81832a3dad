package dev.keymine.server.scheduler;

import dev.keymine.api.JobOptions;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the earlier snapshots that a job starts from, or compares its row count with. */
final class PreviousSnapshots {
  private static final int MAX_SNAPSHOT_COUNT = 4;

  private PreviousSnapshots() {}

  /** Returns the job's options, with the row count that its contract compares with. */
  static JobOptions addPreviousRowCount(JobSubmission job) {
    RowCountChange rule = job.options().findUnresolvedChange();
    if (rule == null) {
      return job.options();
    }
    if (job.baseline() == null || rule.lacksBaseline()) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "An earlier release queued this check without an explicit baseline for row_count_change. Submit it again with a series, --previous-snapshot or --previous-rows");
    }
    return job.baseline().resolveOptions(job.options());
  }

  private static @Nullable User findOwner(ClusterState state, JobSubmission job) {
    return state.readUsers(users -> users.findById(job.owner()));
  }

  /**
   * Returns ids of snapshots that the job's owner may read: that of the job that it names or, by
   * default, those that have a stored result under the same options and share the most rows with
   * its own.
   */
  static List<String> listSnapshotIds(ClusterState state, JobSubmission job, Snapshot snapshot) {
    String previous = job.options().previous();
    User owner = findOwner(state, job);
    if (owner == null || JobOptions.NO_PREVIOUS.equals(previous)) {
      return List.of();
    }
    Stream<SnapshotView> readable =
        state.listSnapshots().stream()
            .filter(view ->
                view.snapshot().schema().equals(snapshot.schema())
                    && Permissions.allowsRead(owner, SnapshotAccess.of(view)));
    if (previous != null) {
      JobRecord named = state.readJobs(jobs -> jobs.findJob(previous));
      return named == null
          ? List.of()
          : readable
              .map(view -> view.snapshot().id())
              .filter(named.submission().snapshotId()::equals)
              .toList();
    }
    Set<String> checksums =
        snapshot.shards().stream().map(Shard::checksum).collect(Collectors.toSet());
    record Candidate(SnapshotView view, long sharedRowCount) {}
    return readable
        .filter(view ->
            state.readJobs(
                jobs -> jobs.hasReusableResult(job.createResultKey(view.snapshot().id()))))
        .map(view ->
            new Candidate(
                view,
                view.snapshot().shards().stream()
                    .filter(shard -> checksums.contains(shard.checksum()))
                    .mapToLong(Shard::rowCount)
                    .sum()))
        .filter(candidate -> candidate.sharedRowCount > 0)
        .sorted(
            Comparator.comparingLong(Candidate::sharedRowCount)
                .thenComparingLong(candidate -> candidate.view.createTimeMillis())
                .reversed())
        .limit(MAX_SNAPSHOT_COUNT)
        .map(candidate -> candidate.view.snapshot().id())
        .toList();
  }
}
