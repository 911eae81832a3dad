package dev.keymine.api;

import static java.util.Objects.requireNonNull;

import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.storage.spi.DatabaseSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of a job. Times are milliseconds since the epoch, or 0 if not yet reached.
 *
 * @param snapshotId never reused, unlike the name in {@code snapshot}
 * @param reason of a partial job, {@link PartialReason#getApiName}; of a failed job, the lower-case
 *     {@code ErrorCode}
 * @param message why the job failed or is held
 * @param queuePosition from 1, or 0 if the job is not queued
 * @param checkedLevel levels 0 to this one are fully checked; -1 for none
 * @param verdict of a complete check; null if an earlier release stored it
 * @param driverCount the drivers that have worked on the result, of which {@code statistics} cover
 *     the last; null if they are those of a job that has been deleted
 * @param progress null unless a driver is running
 * @param reusedJobId the job whose stored result answered this one
 * @param resultVersion of the build that computed the result; null if there is none, and before
 *     release 0.3.0
 * @param resultWarning null unless a known fault of that build may have affected the result
 * @param database null unless the job's own snapshot was read from a database
 */
public record JobView(
    String id,
    String snapshot,
    String snapshotId,
    List<SnapshotBinding> referencedSnapshots,
    String owner,
    JobOptions options,
    JobState state,
    @Nullable String reason,
    @Nullable String message,
    RuleVerdict.@Nullable Status verdict,
    int queuePosition,
    int checkedLevel,
    int interimLevel,
    List<String> unreachableShards,
    long keyCount,
    long dependencyCount,
    @Nullable String resultChecksum,
    JobStatistics statistics,
    @Nullable Integer driverCount,
    @Nullable JobProgress progress,
    @Nullable String driverWorkerId,
    @Nullable String reusedJobId,
    @Nullable String resultVersion,
    @Nullable String resultWarning,
    @Nullable DatabaseSource database,
    long submitTimeMillis,
    long startTimeMillis,
    long finishTimeMillis,
    double elapsedSeconds) {
  public static Builder builder() {
    return new Builder();
  }

  /** Every component of a reference type that is not nullable must be set, except the lists. */
  public static final class Builder {
    private @Nullable String id;
    private @Nullable String snapshot;
    private @Nullable String snapshotId;
    private List<SnapshotBinding> referencedSnapshots = List.of();
    private @Nullable String owner;
    private @Nullable JobOptions options;
    private @Nullable JobState state;
    private @Nullable String reason;
    private @Nullable String message;
    private RuleVerdict.@Nullable Status verdict;
    private int queuePosition;
    private int checkedLevel = -1;
    private List<String> unreachableShards = List.of();
    private long keyCount;
    private long dependencyCount;
    private int interimLevel = -1;
    private @Nullable String resultChecksum;
    private @Nullable JobStatistics statistics;
    private @Nullable Integer driverCount;
    private @Nullable JobProgress progress;
    private @Nullable String driverWorkerId;
    private @Nullable String reusedJobId;
    private @Nullable String resultVersion;
    private @Nullable String resultWarning;
    private @Nullable DatabaseSource database;
    private long submitTimeMillis;
    private long startTimeMillis;
    private long finishTimeMillis;
    private double elapsedSeconds;

    private Builder() {}

    public Builder setId(String id) {
      this.id = id;
      return this;
    }

    public Builder setSnapshot(String snapshot) {
      this.snapshot = snapshot;
      return this;
    }

    public Builder setSnapshotId(String snapshotId) {
      this.snapshotId = snapshotId;
      return this;
    }

    public Builder setReferencedSnapshots(List<SnapshotBinding> referencedSnapshots) {
      this.referencedSnapshots = referencedSnapshots;
      return this;
    }

    public Builder setOwner(String owner) {
      this.owner = owner;
      return this;
    }

    public Builder setOptions(JobOptions options) {
      this.options = options;
      return this;
    }

    public Builder setState(JobState state) {
      this.state = state;
      return this;
    }

    public Builder setReason(@Nullable String reason) {
      this.reason = reason;
      return this;
    }

    public Builder setMessage(@Nullable String message) {
      this.message = message;
      return this;
    }

    public Builder setVerdict(RuleVerdict.@Nullable Status verdict) {
      this.verdict = verdict;
      return this;
    }

    public Builder setQueuePosition(int queuePosition) {
      this.queuePosition = queuePosition;
      return this;
    }

    public Builder setCheckedLevel(int checkedLevel) {
      this.checkedLevel = checkedLevel;
      return this;
    }

    public Builder setUnreachableShards(List<String> unreachableShards) {
      this.unreachableShards = unreachableShards;
      return this;
    }

    public Builder setKeyCount(long keyCount) {
      this.keyCount = keyCount;
      return this;
    }

    public Builder setDependencyCount(long dependencyCount) {
      this.dependencyCount = dependencyCount;
      return this;
    }

    /** Sets the deepest whole level of the interim result of a job without a final one, or -1. */
    public Builder setInterimLevel(int interimLevel) {
      this.interimLevel = interimLevel;
      return this;
    }

    public Builder setResultChecksum(@Nullable String resultChecksum) {
      this.resultChecksum = resultChecksum;
      return this;
    }

    public Builder setStatistics(JobStatistics statistics) {
      this.statistics = statistics;
      return this;
    }

    public Builder setDriverCount(@Nullable Integer driverCount) {
      this.driverCount = driverCount;
      return this;
    }

    public Builder setProgress(@Nullable JobProgress progress) {
      this.progress = progress;
      return this;
    }

    public Builder setDriverWorkerId(@Nullable String driverWorkerId) {
      this.driverWorkerId = driverWorkerId;
      return this;
    }

    public Builder setReusedJobId(@Nullable String reusedJobId) {
      this.reusedJobId = reusedJobId;
      return this;
    }

    public Builder setDatabase(@Nullable DatabaseSource value) {
      database = value;
      return this;
    }

    public Builder setResultWarning(@Nullable String resultWarning) {
      this.resultWarning = resultWarning;
      return this;
    }

    public Builder setResultVersion(@Nullable String resultVersion) {
      this.resultVersion = resultVersion;
      return this;
    }

    public Builder setSubmitTimeMillis(long submitTimeMillis) {
      this.submitTimeMillis = submitTimeMillis;
      return this;
    }

    public Builder setStartTimeMillis(long startTimeMillis) {
      this.startTimeMillis = startTimeMillis;
      return this;
    }

    public Builder setFinishTimeMillis(long finishTimeMillis) {
      this.finishTimeMillis = finishTimeMillis;
      return this;
    }

    public Builder setElapsedSeconds(double elapsedSeconds) {
      this.elapsedSeconds = elapsedSeconds;
      return this;
    }

    public JobView build() {
      return new JobView(
          requireNonNull(id, "id"),
          requireNonNull(snapshot, "snapshot"),
          requireNonNull(snapshotId, "snapshotId"),
          referencedSnapshots,
          requireNonNull(owner, "owner"),
          requireNonNull(options, "options"),
          requireNonNull(state, "state"),
          reason,
          message,
          verdict,
          queuePosition,
          checkedLevel,
          interimLevel,
          unreachableShards,
          keyCount,
          dependencyCount,
          resultChecksum,
          requireNonNull(statistics, "statistics"),
          driverCount,
          progress,
          driverWorkerId,
          reusedJobId,
          resultVersion,
          resultWarning,
          database,
          submitTimeMillis,
          startTimeMillis,
          finishTimeMillis,
          elapsedSeconds);
    }
  }
}
