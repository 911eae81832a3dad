package dev.keymine.engine.search;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.worker.WorkerContext;
import java.time.Duration;
import java.util.List;

/** Runs one job on the workers, from the worker that hosts its driver. */
public final class JobDriver {
  private static final Duration NO_TIMEOUT = Duration.ofDays(10_000);

  private JobDriver() {}

  /**
   * Runs the job until it ends. Faults are retried, and an interrupt cancels it.
   *
   * @throws KeymineException if the job fails, is cancelled, or has a newer driver
   */
  public static JobOutcome runJob(
      WorkerContext context, JobSpecification specification, JobListener listener) {
    return runJob(context, specification, listener, SearchConfig.DEFAULT);
  }

  /** Runs the job with other than the default thresholds. */
  public static JobOutcome runJob(
      WorkerContext context,
      JobSpecification specification,
      JobListener listener,
      SearchConfig config) {
    ClusterSession session =
        new ClusterSession(
            context,
            specification.tag(),
            specification.snapshot(),
            specification.options(),
            config,
            listener);
    boolean searchEnded = false;
    try {
      LatticeSearch search = new LatticeSearch(session, specification);
      String stopReason =
          runSearch(
              search,
              specification.remainingMillis() == 0
                  ? NO_TIMEOUT
                  : Duration.ofMillis(specification.remainingMillis()));
      searchEnded = true;
      session.meter.startPhase("", List.of());
      boolean finished = search.hasReachedTarget();
      String reason = !finished ? stopReason : search.isLimitedByMaxLhs() ? "max_lhs" : null;
      return new JobOutcome(
          reason,
          finished ? List.of() : session.meter.getUnreachableShards(),
          search.getResult(),
          session.meter.getStatistics());
    } finally {
      session.finishJob(searchEnded);
    }
  }

  /** Runs the search, and returns why it stopped in case that was before its target. */
  private static String runSearch(LatticeSearch search, Duration timeout) {
    try {
      if (Deadlines.runWithin(timeout, search::run) && !search.hasReachedTarget()) {
        throw new KeymineException(ErrorCode.INTERNAL, "The search ended with open candidates");
      }
      return "timeout";
    } catch (ResultTooLargeException e) {
      return "result_too_large";
    } catch (KeymineException e) {
      return switch (e.getCode()) {
        case MEMORY_EXHAUSTED -> "out_of_memory";
        case DISK_FULL -> "disk_full";
        default -> throw e;
      };
    }
  }
}
