package dev.keymine.server.state;

import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.api.RuleVerdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each user's latest complete check of each snapshot. */
public final class LatestChecks {
  private final Map<List<String>, JobRecord> checksByOwnerAndSnapshot = new HashMap<>();

  public LatestChecks(List<JobRecord> jobs) {
    for (JobRecord job : jobs) {
      if (job.state() == JobState.COMPLETE
          && job.submission().options().getType() == JobType.CHECK) {
        checksByOwnerAndSnapshot.merge(
            createKey(job),
            job,
            (first, second) ->
                second.finishTimeMillis() >= first.finishTimeMillis() ? second : first);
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
    return checksByOwnerAndSnapshot.values().stream()
        .sorted(Comparator.comparingLong(JobRecord::finishTimeMillis).reversed())
        .toList();
  }

  private static List<String> createKey(JobRecord job) {
    return List.of(job.submission().owner(), job.submission().snapshotId());
  }
}
