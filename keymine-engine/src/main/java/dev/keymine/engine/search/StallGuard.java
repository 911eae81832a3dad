package dev.keymine.engine.search;

import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.search.cost.CostModel;
import dev.keymine.engine.search.fingerprint.driver.BasisSearch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Returns to the witnesses if they were suspended in favor of regions that then stall. The estimate
 * of the regions omits their plans, which can take minutes on a weak cover, and no counter reports
 * those while they run. So this is the one decision of the cost model that reads the clock.
 */
final class StallGuard {
  private static final double MIN_STALL_SECONDS = 2;

  /** A pass has stalled if no pivot finishes in this many times the estimate for all of them. */
  private static final double STALL_FACTOR = 2;

  /** Each stall loses the running pivots, so the next one must be this many times as long. */
  private static final double STALL_GROWTH = 4;

  private final LongSupplier nanoClock;
  private final CostModel costs;
  private final BasisSearch basis;
  private double minStallSeconds = MIN_STALL_SECONDS;

  StallGuard(LongSupplier nanoClock, CostModel costs, BasisSearch basis) {
    this.nanoClock = nanoClock;
    this.costs = costs;
    this.basis = basis;
  }

  /**
   * Returns the result of {@code searchPivots} or, if it stalls, whether single checks have
   * finished the job's levels.
   */
  boolean runPass(PassProgress progress, BooleanSupplier searchPivots) {
    if (!basis.canResumeSearch()) {
      return searchPivots.getAsBoolean();
    }
    double workPerSecond = costs.estimateWorkPerSecond();
    double stallSeconds =
        Math.max(minStallSeconds, STALL_FACTOR * costs.estimateRegionWork() / workPerSecond);
    long startNanos = nanoClock.getAsLong();
    LongSupplier remainingNanos =
        () ->
            basis.canResumeSearch()
                ? (long) (stallSeconds * 1e9 - measureStallNanos(progress, startNanos))
                : Long.MAX_VALUE;
    AtomicBoolean finished = new AtomicBoolean();
    if (Deadlines.runUntilDeadline(
        remainingNanos, () -> finished.set(searchPivots.getAsBoolean()))) {
      return finished.get();
    }
    minStallSeconds = STALL_GROWTH * stallSeconds;
    return basis.resumeSearch(stallSeconds * workPerSecond);
  }

  private long measureStallNanos(PassProgress progress, long startNanos) {
    long nowNanos = nanoClock.getAsLong();
    return Math.min(nowNanos - startNanos, nowNanos - progress.getLastPivotNanos());
  }
}
