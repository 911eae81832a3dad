package dev.keymine.server.scheduler;

import static dev.keymine.api.JobProgress.MAX_LISTED_CAUSE_COUNT;

import dev.keymine.api.JobProgress;
import dev.keymine.api.JobState;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.JobView;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.DriverPlacement;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.StoredResult;
import dev.keymine.storage.spi.Snapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the replicated state of a job with what only the leader knows of it. */
public record JobViews(ClusterState state, WorkerDirectory directory, Scheduler scheduler) {

  /** Returns a view without any row value. */
  public JobView createView(JobRecord job, User viewer) {
    return createView(job, new ReuseVisibility(state, job, viewer), /* isAudited= */ false);
  }

  /** Calls {@code recordAccess} for each snapshot whose values the view's message may quote. */
  public JobView createAuditedView(
      JobRecord job, User viewer, Consumer<SnapshotBinding> recordAccess) {
    ReuseVisibility visibility = new ReuseVisibility(state, job, viewer);
    boolean isAudited = visibility.mayReadRowValue();
    if (isAudited) {
      job.submission().listSnapshots().forEach(recordAccess);
    }
    return createView(job, visibility, isAudited);
  }

  private JobView createView(JobRecord job, ReuseVisibility visibility, boolean isAudited) {
    JobSubmission submission = job.submission();
    JobProgress progress = job.state() == JobState.RUNNING ? directory.findProgress(job) : null;
    StoredResult result = job.findFinalResult();
    StoredResult interimResult = result == null ? job.result() : null;
    Scheduler.QueueStatus queue = scheduler.getQueueStatus();
    ResultSummary summary =
        result == null ? summarizeProgress(job, progress, queue) : result.summary();
    JobState shownState =
        job.state().isFinal() || summary.unreachableShards().isEmpty()
            ? job.state()
            : JobState.HELD;
    Map<String, Integer> positions = queue.positions();
    List<String> holdCauses =
        progress != null
            ? progress.holdCauses()
            : queue.holdCauses().getOrDefault(job.getId(), List.of());
    DriverPlacement placement = job.execution().placement();
    long endTimeMillis = job.state().isFinal() ? job.finishTimeMillis() : scheduler.getTimeMillis();
    String reusedJobId =
        result == null || result.producerJobId().equals(job.getId())
            ? null
            : result.producerJobId();
    JobRecord producer =
        reusedJobId == null ? job : state.readJobs(jobs -> jobs.findJob(reusedJobId));
    return JobView.builder()
        .setId(job.getId())
        .setSnapshot(submission.snapshotName())
        .setSnapshotId(submission.snapshotId())
        .setDatabase(submission.database())
        .setReferencedSnapshots(submission.referencedSnapshots())
        .setOwner(state.describeUser(submission.owner()))
        .setOptions(visibility.redactOptions())
        .setState(shownState)
        .setReason(job.reason())
        .setMessage(
            reusedJobId == null
                ? visibility.redactMessage(
                    describeState(job, shownState, summary.unreachableShards(), holdCauses),
                    isAudited)
                : "Answered from the stored result of job %s, without a search; the statistics are that job's"
                    .formatted(reusedJobId))
        .setVerdict(job.findVerdict())
        .setQueuePosition(
            shownState == JobState.QUEUED
                ? positions.getOrDefault(job.getId(), positions.size() + 1)
                : 0)
        .setCheckedLevel(summary.checkedLevel())
        .setInterimLevel(interimResult == null ? -1 : interimResult.summary().checkedLevel())
        .setUnreachableShards(summary.unreachableShards())
        .setKeyCount(summary.keyCount())
        .setDependencyCount(summary.dependencyCount())
        .setResultChecksum(summary.checksum().isEmpty() ? null : summary.checksum())
        .setStatistics(visibility.redactStatistics(summary.statistics()))
        .setDriverCount(producer == null ? null : producer.execution().startCount())
        .setProgress(progress)
        .setDriverWorkerId(placement == null ? null : placement.workerId())
        .setReusedJobId(reusedJobId)
        .setResultVersion(job.result() == null ? null : job.result().version())
        .setResultWarning(job.result() == null ? null : job.result().findFaultWarning())
        .setSubmitTimeMillis(submission.submitTimeMillis())
        .setStartTimeMillis(job.execution().firstStartTimeMillis())
        .setFinishTimeMillis(job.finishTimeMillis())
        .setElapsedSeconds(Math.max(0, endTimeMillis - submission.submitTimeMillis()) / 1e3)
        .build();
  }

  /** Returns the statistics of a job that has done no work. */
  public static JobStatistics createEmptyStatistics(long rowCount) {
    return new JobStatistics(rowCount, 0, 0, 0, Map.of(), List.of(), Map.of(), null, null);
  }

  /** Returns why the job or its contract failed, or for which workers and files it is held. */
  private @Nullable String describeState(
      JobRecord job, JobState shownState, List<String> shardIds, List<String> holdCauses) {
    // A check of a release before 0.3.0 gains a verdict, but keeps the message that it had.
    if (job.findVerdict() == RuleVerdict.Status.FAILED && job.submission().version() != null) {
      return "%d of %d rules failed"
          .formatted(
              job.listVerdicts().stream()
                  .filter(rule -> rule.status() == RuleVerdict.Status.FAILED)
                  .count(),
              job.listVerdicts().size());
    }
    if (shownState == JobState.RUNNING) {
      String lostShards = describeLostShards(job);
      return lostShards != null || holdCauses.isEmpty()
          ? lostShards
          : "The job may be delayed: " + joinCauses(holdCauses);
    }
    JobSnapshots snapshots =
        shownState == JobState.HELD ? state.findSnapshots(job.submission()) : null;
    if (snapshots == null) {
      return job.message();
    }
    return joinCauses(holdCauses.isEmpty() ? describeCopies(snapshots, shardIds) : holdCauses);
  }

  private static String joinCauses(List<String> causes) {
    return String.join("; ", causes.stream().limit(MAX_LISTED_CAUSE_COUNT).toList())
        + (causes.size() > MAX_LISTED_CAUSE_COUNT ? "; ..." : "");
  }

  /** Describes all copies of {@code shardIds} as unavailable. */
  private List<String> describeCopies(JobSnapshots snapshots, List<String> shardIds) {
    Set<String> heldIds = new HashSet<>(shardIds);
    return snapshots.listSnapshots().stream()
        .flatMap(snapshot -> snapshot.shards().stream())
        .filter(shard -> heldIds.contains(shard.id()))
        .flatMap(shard -> shard.locations().stream())
        .map(location ->
            directory.isAlive(location.workerId())
                ? "%s on %s has changed, is missing or cannot be reached"
                    .formatted(location.path(), location.workerId())
                : location.workerId() + " is down")
        .distinct()
        .limit(MAX_LISTED_CAUSE_COUNT + 1)
        .toList();
  }

  private @Nullable String describeLostShards(JobRecord job) {
    Snapshot snapshot = state.findSnapshot(job.submission());
    if (snapshot == null || job.submission().options().readsRowValues()) {
      return null;
    }
    int lostCount = directory.listUnreachableShards(snapshot).size();
    return lostCount > 0
            && Availability.of(snapshot, directory, /* usesCopies= */ true)
                .unreachableShards()
                .isEmpty()
        ? "The workers of %d shard(s) are down; their rows are read from copies"
            .formatted(lostCount)
        : null;
  }

  private ResultSummary summarizeProgress(
      JobRecord job, @Nullable JobProgress progress, Scheduler.QueueStatus queue) {
    if (progress != null) {
      return new ResultSummary(
          null,
          progress.unreachableShards(),
          progress.checkedLevel(),
          progress.keyCount(),
          progress.dependencyCount(),
          "",
          progress.statistics());
    }
    List<String> unreachableShards =
        job.state() == JobState.QUEUED
            ? queue.unreachableShards().getOrDefault(job.getId(), List.of())
            : List.of();
    Snapshot snapshot = state.findSnapshot(job.submission());
    JobStatistics statistics = createEmptyStatistics(snapshot == null ? 0 : snapshot.countRows());
    return new ResultSummary(null, unreachableShards, -1, 0, 0, "", statistics);
  }
}
