package dev.keymine.server.state;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleVerdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Each user's latest submitted complete check of each snapshot, whatever its timestamps say. */
public final class LatestChecks {
  private final SequencedMap<List<String>, JobRecord> checksByOwnerAndSnapshot =
      new LinkedHashMap<>();

  /** {@code jobs} are in submit order. */
  public LatestChecks(List<JobRecord> jobs) {
    for (JobRecord job : jobs) {
      if (job.state() == JobState.COMPLETE
          && job.submission().options().getType() == JobType.CHECK) {
        checksByOwnerAndSnapshot.putLast(createKey(job), job);
      }
    }
  }

  /** A profile or a listing of a snapshot that has failed its check must not clear the alert. */
  public boolean hasSucceeded(JobRecord job) {
    JobRecord check =
        job.submission().options().getType() == JobType.CHECK
            ? job
            : checksByOwnerAndSnapshot.get(createKey(job));
    return job.state() == JobState.COMPLETE
        && (check == null
            || (check.findVerdict() != null && check.findVerdict() != RuleVerdict.Status.FAILED));
  }

  /** Returns the checks, newest first. */
  public List<JobRecord> listChecks() {
    return List.copyOf(checksByOwnerAndSnapshot.sequencedValues().reversed());
  }

  private static List<String> createKey(JobRecord job) {
    return List.of(job.submission().owner(), job.submission().snapshotId());
  }
}
