package dev.keymine.engine.search;

import dev.keymine.api.PartialReason;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.state.ResultTooLargeException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** The job that finds all minimal keys and dependencies of a snapshot. */
public final class DiscoveryJob implements JobKind<JobOutcome> {
  private static final Duration NO_TIMEOUT = Duration.ofDays(10_000);

  private DiscoveryJob() {}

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
    return JobDriver.runJob(context, specification, listener, config, new DiscoveryJob());
  }

  @Override
  public boolean waitsForShards() {
    return true;
  }

  @Override
  public JobOutcome computeResult(ClusterSession session, JobSpecification specification) {
    try (LatticeSearch search = new LatticeSearch(session, specification)) {
      PartialReason stopReason =
          runSearch(
              search,
              session.config.nanoClock(),
              specification.remainingMillis() == 0
                  ? NO_TIMEOUT
                  : Duration.ofMillis(specification.remainingMillis()));
      if (stopReason == PartialReason.DISK_FULL) {
        // An I/O error has the same code, and its fault may end before the result is ranked.
        session.context.diskProbe().run();
      }
      session.statistics.startPhase("", List.of());
      boolean finished = search.isFinished();
      PartialReason reason =
          !finished ? stopReason : search.isLimitedByMaxLhs() ? PartialReason.MAX_LHS : null;
      return new JobOutcome(
          reason,
          finished ? List.of() : session.statistics.getUnreachableShards(),
          search.getResult(),
          session.statistics.getStatistics());
    }
  }

  /** Runs the search, and returns why it stopped in case it is not finished. */
  private static PartialReason runSearch(
      LatticeSearch search, LongSupplier nanoClock, Duration timeout) {
    try {
      if (Deadlines.runWithin(nanoClock, timeout, search::run) && !search.isFinished()) {
        throw new KeymineException(ErrorCode.INTERNAL, "The search ended with open candidates");
      }
      return search.hasOversizedResult() ? PartialReason.RESULT_TOO_LARGE : PartialReason.TIMEOUT;
    } catch (ResultTooLargeException e) {
      return PartialReason.RESULT_TOO_LARGE;
    } catch (KeymineException e) {
      return PartialReason.fromFailure(e);
    }
  }
}
