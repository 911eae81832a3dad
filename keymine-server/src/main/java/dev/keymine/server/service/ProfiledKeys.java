package dev.keymine.server.service;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.StoredResult;
import dev.keymine.storage.spi.Snapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads the real keys of snapshots from their finished profiles, for a search for foreign keys. */
record ProfiledKeys(ClusterState state, ReplicatedStore store) {
  private static final Comparator<JobRecord> PREFERENCE =
      Comparator.<JobRecord>comparingInt(job -> job.submission().selectedColumnCount())
          .thenComparing(job -> job.state() == JobState.COMPLETE)
          .thenComparingInt(job -> Objects.requireNonNull(job.result()).summary().checkedLevel())
          .thenComparingLong(JobRecord::finishTimeMillis);

  /** Returns no key for a job of any other kind. */
  List<ForeignKeySearch.Key> findKeys(JobSnapshots snapshots, JobOptions options) {
    RuleTask.Inclusions inclusions = options.task() == null ? null : options.task().inclusions();
    return inclusions == null
        ? List.of()
        : inclusions.search().collectProfiledKeys(snapshots, this::findRealKeys);
  }

  private List<List<String>> findRealKeys(Snapshot snapshot) {
    Optional<StoredResult> result =
        state.readJobs(JobTable::listJobs).stream()
            .filter(job ->
                job.submission().snapshotId().equals(snapshot.id())
                    && job.submission().options().getType() == JobType.PROFILE
                    && job.findFinalResult() != null)
            .max(PREFERENCE)
            .map(JobRecord::result);
    if (result.isEmpty()) {
      return List.of();
    }
    try (ResultReader reader =
        StoredResults.openProfile(
            result.get().producerJobId(),
            store.getFiles().getVerifiedContent(result.get().file()))) {
      return KeyRanker.listRealKeys(reader, ForeignKeySearch.PROFILED_KEY_COUNT);
    }
  }
}
