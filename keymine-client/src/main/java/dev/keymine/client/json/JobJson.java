package dev.keymine.client.json;

import dev.keymine.api.JobColumnTypes;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.JobView;
import dev.keymine.api.RuleTask;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The JSON form of jobs and their options. */
public final class JobJson {
  private static final long MAX_TIMEOUT_MILLIS = 365L * 24 * 60 * 60 * 1000;

  private JobJson() {}

  public static JsonObject encodeJob(JobView job) {
    JobProgress progress = job.progress();
    return new JsonObject()
        .set("id", job.id())
        .set("kind", job.options().getType())
        .set("snapshot", job.snapshot())
        .set("snapshot_id", job.snapshotId())
        .set("database", DatabaseJson.encodeSource(job.database()))
        .set(
            "referenced_snapshots",
            job.referencedSnapshots().stream().map(ReportJson::encodeRecord).toList())
        .set("state", job.state())
        .set("reason", job.reason())
        .set("message", job.message())
        .set("verdict", job.verdict())
        .set("levels_checked", listLevels(job.checkedLevel()))
        .set("interim_levels", listLevels(job.interimLevel()))
        .set("unreachable_shards", job.unreachableShards())
        .set("key_count", job.keyCount())
        .set("dependency_count", job.dependencyCount())
        .set("result_checksum", job.resultChecksum())
        .set("stats", encodeStatistics(job))
        .set("owner", job.owner())
        .set("options", encodeOptions(job.options()))
        .set("queue_position", job.queuePosition() > 0 ? job.queuePosition() : null)
        .set("progress", progress == null ? null : encodeProgress(progress))
        .set("driver_worker", job.driverWorkerId())
        .set("result_version", job.resultVersion())
        .set("result_warning", job.resultWarning())
        .set("reused_job", job.reusedJobId())
        .set("previous", encodeReuse(job.statistics().reuse()))
        .set("no_previous_reason", job.statistics().noReuseReason())
        .set("submitted_at", formatTime(job.submitTimeMillis()))
        .set("started_at", formatTime(job.startTimeMillis()))
        .set("finished_at", formatTime(job.finishTimeMillis()));
  }

  /** Encodes an element of a list, which omits the figures that grow with the cluster. */
  public static JsonObject encodeListedJob(JobView job) {
    JsonObject encoded = encodeJob(job);
    encoded.getObject("stats").set("received_bytes_by_worker", Map.of());
    encoded.getObject("options").remove("contract");
    if (encoded.hasValue("database")) {
      encoded.getObject("database").set("shards", List.of());
    }
    return encoded;
  }

  public static JsonObject encodeProgress(JobProgress progress) {
    return new JsonObject()
        .set("phase", progress.phase())
        .set("finished_pivot_count", progress.finishedPivotCount())
        .set("pivot_count", progress.pivotCount())
        .set("levels_checked", listLevels(progress.checkedLevel()))
        .set("key_count", progress.keyCount())
        .set("dependency_count", progress.dependencyCount())
        .set(
            "remaining_seconds",
            progress.remainingSeconds() >= 0 ? progress.remainingSeconds() : null)
        .set("steps", progress.steps().stream().map(JobJson::encodeStep).toList());
  }

  public static JsonObject encodeOptions(JobOptions options) {
    JsonObject encoded =
        new JsonObject()
            .set("max_lhs", options.maxLhs() >= 0 ? options.maxLhs() : null)
            .set("timeout_millis", options.timeoutMillis() > 0 ? options.timeoutMillis() : null)
            .set("columns", options.columns())
            .set("exclude_columns", options.excludedColumns())
            .set("keys_only", options.keysOnly())
            .set("nulls", NullSemantics.of(options.nullsDistinct()))
            .set("priority", options.priority())
            .set("reducers", options.reducerCount() > 0 ? options.reducerCount() : null)
            .set("previous", options.previous());
    return RuleTaskJson.addTask(
        ColumnTypeJson.addTypes(encoded, options.columnTypes()), options.task());
  }

  public static JobOptions decodeOptions(JsonObject options) {
    RuleTaskJson.normalizeContract(options)
        .allowOnly(
            "max_lhs",
            "timeout_millis",
            "columns",
            "exclude_columns",
            "keys_only",
            "nulls",
            "priority",
            "reducers",
            "previous",
            "contract",
            "violations",
            "max_error",
            "join",
            "foreign_keys",
            "tables",
            ColumnTypeJson.FIELD_NAME);
    RuleTask task = RuleTaskJson.decodeTask(options);
    return new JobOptions(
            options.getInt("max_lhs", 0, -1),
            options.getLong("timeout_millis", 1, MAX_TIMEOUT_MILLIS, 0),
            options.getStrings("columns"),
            options.getStrings("exclude_columns"),
            options.getBoolean("keys_only"),
            !RuleTaskJson.skipsNulls(options) && NullSemantics.isDistinct(options),
            options.getEnum("priority", JobOptions.Priority.NORMAL),
            options.getInt("reducers", 1, 0))
        .withTask(task)
        .withColumnTypes(
            JobColumnTypes.mergeTypes(
                task,
                ColumnTypeJson.decodeTypes(options.getObject("contract")),
                ColumnTypeJson.decodeTypes(options)))
        .withPrevious(options.hasValue("previous") ? options.getString("previous") : null);
  }

  static @Nullable String formatTime(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis).toString();
  }

  private static JsonObject encodeStep(JobProgress.Step step) {
    return new JsonObject()
        .set("description", step.description())
        .set("reason", step.reason())
        .set("finished", step.finished());
  }

  private static JsonObject encodeStatistics(JobView job) {
    JobStatistics statistics = job.statistics();
    return new JsonObject()
        .set("row_count", statistics.rowCount())
        .set("elapsed_seconds", job.elapsedSeconds())
        .set("driver_count", job.driverCount())
        .set("shuffle_count", statistics.shuffleCount())
        .set("shuffled_bytes", statistics.shuffledBytes())
        .set("validated_candidate_count", statistics.validatedCandidateCount())
        .set("received_bytes_by_worker", statistics.receivedBytesByWorker())
        .set("phases", statistics.phases().stream().map(JobJson::encodePhase).toList())
        .set("counters", statistics.counters());
  }

  private static @Nullable JsonObject encodeReuse(JobStatistics.@Nullable Reuse reuse) {
    return reuse == null
        ? null
        : new JsonObject()
            .set("job", reuse.jobId())
            .set("old_row_count", reuse.oldRowCount())
            .set("new_row_count", reuse.newRowCount())
            .set("deleted_row_count", reuse.deletedRowCount())
            .set("agree_set_count", reuse.agreeSetCount())
            .set("lost_agree_set_count", reuse.lostAgreeSetCount());
  }

  private static JsonObject encodePhase(JobStatistics.Phase phase) {
    return new JsonObject()
        .set("name", phase.name())
        .set("elapsed_seconds", phase.elapsedSeconds())
        .set("cpu_seconds", phase.cpuSeconds())
        .set("peak_memory_bytes", phase.peakMemoryBytes())
        .set("shuffled_bytes", phase.shuffledBytes());
  }

  private static List<Integer> listLevels(int checkedLevel) {
    return IntStream.rangeClosed(0, checkedLevel).boxed().toList();
  }
}
