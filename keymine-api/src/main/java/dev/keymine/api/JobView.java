package dev.keymine.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of a job. Times are milliseconds since the epoch, or 0 if not yet reached.
 *
 * @param snapshotId never reused, unlike the name in {@code snapshot}
 * @param reason of a partial job, {@code JobOutcome.partialReason}; of a failed job, the lower-case
 *     {@code ErrorCode}
 * @param message why the job failed
 * @param queuePosition from 1, or 0 if the job is not queued
 * @param checkedLevel levels 0 to this one are fully checked; -1 for none
 * @param progress null unless a driver is running
 * @param reusedJobId the job whose stored result answered this one
 */
public record JobView(
    String id,
    String snapshot,
    String snapshotId,
    String owner,
    JobOptions options,
    JobState state,
    @Nullable String reason,
    @Nullable String message,
    int queuePosition,
    int checkedLevel,
    List<String> unreachableShards,
    long keyCount,
    long dependencyCount,
    @Nullable String resultChecksum,
    JobStatistics statistics,
    @Nullable JobProgress progress,
    @Nullable String driverWorkerId,
    @Nullable String reusedJobId,
    long submitTimeMillis,
    long startTimeMillis,
    long finishTimeMillis,
    double elapsedSeconds) {}
