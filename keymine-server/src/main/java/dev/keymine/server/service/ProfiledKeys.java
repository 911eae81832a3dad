package dev.keymine.server.service;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.StoredResult;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the real keys of snapshots from their finished profiles, for a search for foreign keys. */
record ProfiledKeys(ClusterState state, ReplicatedStore store) {
  private static final int MIN_COMPOSITE_LEVEL = 2;

  private static final Comparator<JobRecord> PREFERENCE =
      Comparator.comparing((JobRecord job) -> getResult(job).findFaultWarning() == null)
          .thenComparingInt(job -> job.submission().selectedColumnCount())
          .thenComparingInt(ProfiledKeys::getCheckedLevel);

  /** Returns no key for a job of any other kind. */
  List<ForeignKeySearch.Key> findKeys(JobSnapshots snapshots, JobOptions options) {
    RuleTask.Inclusions inclusions = options.task() == null ? null : options.task().inclusions();
    return inclusions == null
        ? List.of()
        : inclusions.search().collectProfiledKeys(snapshots, this::findRealKeys);
  }

  private Map<List<String>, Boolean> findRealKeys(Snapshot snapshot) {
    // Of equally preferred ones, the latest stays first.
    List<JobRecord> profiles =
        state.readJobs(JobTable::listJobs).reversed().stream()
            .filter(job ->
                job.submission().snapshotId().equals(snapshot.id())
                    && job.submission().options().getType() == JobType.PROFILE
                    && job.findFinalResult() != null)
            .sorted(PREFERENCE.reversed())
            .toList();
    List<JobRecord> selected = new ArrayList<>();
    for (JobRecord profile : profiles) {
      if (getCheckedLevel(profile) >= MIN_COMPOSITE_LEVEL
          && selected.stream()
              .noneMatch(other -> coversProfile(other, profile, snapshot.schema()))) {
        selected.add(profile);
      }
    }
    Map<List<String>, Boolean> keys = new LinkedHashMap<>();
    for (JobRecord profile : selected) {
      readRealKeys(profile)
          .forEach((key, isVariant) -> keys.merge(key, isVariant, Boolean::logicalAnd));
    }
    return keys;
  }

  /** Returns whether {@code job} has searched all candidates of {@code other}. */
  private static boolean coversProfile(JobRecord job, JobRecord other, TableSchema schema) {
    return getCheckedLevel(job) >= getCheckedLevel(other)
        && job.submission().options().nullsDistinct()
            == other.submission().options().nullsDistinct()
        && listColumns(job, schema).containsAll(listColumns(other, schema));
  }

  private static Set<Integer> listColumns(JobRecord job, TableSchema schema) {
    IntStream indexes;
    try {
      indexes = IntStream.of(job.submission().options().selectColumns(schema));
    } catch (KeymineException e) {
      // An earlier release accepted these options, so they may have selected any column.
      indexes = IntStream.range(0, schema.columns().size());
    }
    return indexes.boxed().collect(Collectors.toSet());
  }

  private static int getCheckedLevel(JobRecord job) {
    return job.state() == JobState.COMPLETE
        ? Integer.MAX_VALUE
        : getResult(job).summary().checkedLevel();
  }

  private static StoredResult getResult(JobRecord job) {
    return Objects.requireNonNull(job.result());
  }

  private Map<List<String>, Boolean> readRealKeys(JobRecord profile) {
    StoredResult result = getResult(profile);
    if (result.findFaultWarning() != null) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Profile %s of snapshot '%s' is from a release with known faults, so its keys may be wrong. Repeat or delete that job, or pass --no-profile-keys"
              .formatted(profile.getId(), profile.submission().snapshotName()));
    }
    try (ResultReader reader =
        StoredResults.openProfile(
            result.producerJobId(), store.getFiles().getVerifiedContent(result.file()))) {
      return KeyRanker.listRealKeys(reader, ForeignKeySearch.PROFILED_KEY_COUNT);
    }
  }
}
