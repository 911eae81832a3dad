package dev.keymine.server.state;

import dev.keymine.api.JobColumnTypes;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobType;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable part of a job.
 *
 * @param resultKey equal for two jobs whose finished searches have the same result
 * @param version of the leader that accepted the job; null before release 0.3.0
 * @param referencedSnapshots the other snapshots that the job's task names
 * @param profiledKeys of a search for foreign keys, those that its tables' profiles had at the
 *     submit
 * @param baseline null unless the job has a {@code row_count_change}. For a check of an earlier
 *     release than 0.4.0, also null until its report is migrated
 * @param database how the snapshot was read from a database, which outlasts its deletion
 */
public record JobSubmission(
    String id,
    String owner,
    @Nullable String requestId,
    String snapshotName,
    String snapshotId,
    JobOptions options,
    int selectedColumnCount,
    String resultKey,
    long submitTimeMillis,
    @Nullable String version,
    List<SnapshotBinding> referencedSnapshots,
    List<ForeignKeySearch.Key> profiledKeys,
    @Nullable RowCountBaseline baseline,
    @Nullable DatabaseSource database) {
  public JobSubmission {
    // Absent from the jobs that release 0.2.0 stored.
    referencedSnapshots = Objects.requireNonNullElse(referencedSnapshots, List.of());
    profiledKeys = Objects.requireNonNullElse(profiledKeys, List.of());
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code options} do not fit {@code snapshot}. */
  public static JobSubmission create(
      String id,
      String owner,
      @Nullable String requestId,
      Snapshot snapshot,
      JobOptions options,
      long submitTimeMillis) {
    if (options.maxLhs() < -1 || options.timeoutMillis() < 0 || options.reducerCount() < 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Job options must not be negative: max_lhs=%d, timeout_millis=%d, reducers=%d"
              .formatted(options.maxLhs(), options.timeoutMillis(), options.reducerCount()));
    }
    // The lists are stored with the job, and repeated names could make them megabytes long.
    int nameCount = Math.max(options.columns().size(), options.excludedColumns().size());
    if (nameCount > TableSchema.MAX_COLUMN_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A list of columns has at most %d names, not %d"
              .formatted(TableSchema.MAX_COLUMN_COUNT, nameCount));
    }
    int[] columns = options.checkColumns(snapshot.schema());
    StateSizes.checkOptions(options);
    BitSet columnSet = new BitSet();
    Arrays.stream(
            options.getType() == JobType.VIOLATIONS
                ? options.matchColumns(snapshot.schema())
                : columns)
        .forEach(columnSet::set);
    String resultKey =
        String.join(
            "/",
            snapshot.id(),
            Arrays.toString(columnSet.toLongArray()),
            Integer.toString(options.maxLhs() >= columns.length ? -1 : options.maxLhs()),
            Boolean.toString(options.keysOnly()),
            Boolean.toString(options.nullsDistinct()));
    if (options.task() != null) {
      // An approximate search has a default for maxLhs, so -1 differs from a large value.
      resultKey +=
          "/"
              + options.maxLhs()
              + "/"
              + Identifiers.computeDigest(StateCodec.encodeValue(options.task()));
      if (!options.columnTypes().isEmpty()) {
        resultKey += "/" + Identifiers.computeDigest(StateCodec.encodeValue(options.columnTypes()));
      }
    }
    return new JobSubmission(
        id,
        owner,
        requestId,
        snapshot.name(),
        snapshot.id(),
        options,
        columns.length,
        resultKey,
        submitTimeMillis,
        Version.CURRENT,
        List.of(),
        List.of(),
        null,
        snapshot.source().database());
  }

  /** Returns this job bound to its other snapshots, or throws if its task does not fit them. */
  public JobSubmission bindSnapshots(JobSnapshots snapshots, List<ForeignKeySearch.Key> keys) {
    if (options.task() == null) {
      return this;
    }
    options.task().checkReferences(JobColumnTypes.declareTypes(options, snapshots));
    List<SnapshotBinding> bindings =
        snapshots.referenced().stream()
            .map(snapshot -> new SnapshotBinding(snapshot.name(), snapshot.id()))
            .toList();
    return new JobSubmission(
        id,
        owner,
        requestId,
        snapshotName,
        snapshotId,
        options,
        selectedColumnCount,
        resultKey
            + "/"
            + Identifiers.computeDigest(StateCodec.encodeValue(List.of(bindings, keys))),
        submitTimeMillis,
        version,
        bindings,
        keys,
        baseline,
        database);
  }

  public JobSubmission withBaseline(@Nullable RowCountBaseline selected) {
    return new JobSubmission(
        id,
        owner,
        requestId,
        snapshotName,
        snapshotId,
        options,
        selectedColumnCount,
        resultKey,
        submitTimeMillis,
        version,
        referencedSnapshots,
        profiledKeys,
        selected,
        database);
  }

  /** Returns whether a request with {@code requested} repeats the one that created this job. */
  boolean hasOptions(JobOptions requested) {
    RuleTask task = requested.task();
    // Before release 0.3.0, a listing without a mode for NULL was stored as one with the default.
    if (version == null
        && task != null
        && task.listedRule() != null
        && task.listing().refusesNullKeys()) {
      ListingOptions listing = task.listing();
      return options.equals(
          requested.withTask(
              new RuleTask(
                  null,
                  task.listedRule(),
                  null,
                  new ListingOptions(
                      /* refusesNullKeys= */ false,
                      listing.listsNulls(),
                      listing.minorityOnly(),
                      listing.rowLimit(),
                      listing.keepBy()))));
    }
    return options.equals(requested);
  }

  /** Returns every snapshot that the job reads, with its own first. */
  public List<SnapshotBinding> listSnapshots() {
    return Stream.concat(
            Stream.of(new SnapshotBinding(snapshotName, snapshotId)), referencedSnapshots.stream())
        .toList();
  }

  /** Returns the snapshot whose row count the job compares with, or null. */
  public @Nullable SnapshotBinding findBaselineSnapshot() {
    return baseline == null ? null : baseline.snapshot();
  }

  /** Returns the {@link #resultKey} of the same options on another snapshot of the same schema. */
  public String createResultKey(String otherSnapshotId) {
    return otherSnapshotId + resultKey.substring(snapshotId.length());
  }

  /** Returns whether the {@code result} of an equal job may answer this one. */
  boolean acceptsStoredResult(StoredResult result) {
    return !JobOptions.NO_PREVIOUS.equals(options.previous())
        && options.findUnresolvedChange() == null
        && Version.haveSameSources(version, result.version());
  }

  /** Returns the rest of the timeout, which is negative once it has passed. */
  public long getRemainingMillis(long nowMillis) {
    return options.timeoutMillis() == 0
        ? Long.MAX_VALUE
        : options.timeoutMillis() - Math.max(0, nowMillis - submitTimeMillis);
  }
}
