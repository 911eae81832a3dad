package dev.keymine.server.scheduler;

import dev.keymine.api.JobProgress;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives from successive states of the jobs where their drivers have failed, and when the next
 * ones may start. Not thread-safe.
 */
final class DriverFailures {
  /**
   * The delay after a job's second failure, doubled with each further one, so that a short fault of
   * its only host does not take all its drivers.
   */
  private static final long RESTART_DELAY_MILLIS = 2_000;

  private record Restart(int lostDriverCount, long timeMillis) {}

  private final Map<String, String> lastHostIds = new HashMap<>();
  private final Map<String, Restart> restarts = new HashMap<>();

  /** A host that restarts no longer reports the progress of its driver. */
  private final Map<String, Long> savedProgressByJobId = new HashMap<>();

  void retainJobs(Set<String> jobIds) {
    savedProgressByJobId.keySet().retainAll(jobIds);
    lastHostIds.keySet().retainAll(jobIds);
    restarts.keySet().retainAll(jobIds);
  }

  void recordHost(String jobId, String workerId) {
    lastHostIds.put(jobId, workerId);
  }

  void recordProgress(String jobId, @Nullable JobProgress progress) {
    if (progress != null) {
      savedProgressByJobId.merge(jobId, progress.savedProgress(), Math::max);
    }
  }

  /** Returns {@code withdrawal} with the highest progress that its job has reported. */
  Command.Withdrawal addProgress(Command.Withdrawal withdrawal) {
    return new Command.Withdrawal(
        withdrawal.driver(),
        withdrawal.cause(),
        withdrawal.description(),
        savedProgressByJobId.getOrDefault(withdrawal.driver().jobId(), 0L));
  }

  /** Returns the host of a driver of {@code job} that has failed since the last call, or null. */
  @Nullable String pollFailedHost(JobRecord job, long nowMillis) {
    int lostCount = job.execution().lostDriverCount();
    Restart previous = restarts.putIfAbsent(job.getId(), new Restart(lostCount, 0));
    if (previous == null || previous.lostDriverCount == lostCount) {
      return null;
    }
    long timeMillis = lostCount < 2 ? 0 : nowMillis + (RESTART_DELAY_MILLIS << (lostCount - 2));
    restarts.put(job.getId(), new Restart(lostCount, timeMillis));
    return lostCount == 0 ? null : lastHostIds.get(job.getId());
  }

  boolean isRestartDue(String jobId, long nowMillis) {
    Restart restart = restarts.get(jobId);
    return restart == null || restart.timeMillis <= nowMillis;
  }
}
