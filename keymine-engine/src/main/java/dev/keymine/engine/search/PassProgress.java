package dev.keymine.engine.search;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.search.region.driver.RegionScheduler;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the finished work of a pass, ends it at its work limit, and estimates its rest.
 * Thread-safe.
 */
final class PassProgress implements RegionScheduler.Listener {
  /** Less work, in pivots, gives no estimate. */
  private static final double MIN_MEASURED_PIVOT_COUNT = 3;

  /** What a row of a pivot has cost on natural tables. */
  private static final double USUAL_THREAD_SECONDS_PER_ROW = 6e-6;

  /** That figure weighs as much as this many measured pivots. */
  private static final double PRIOR_PIVOT_COUNT = 4;

  /**
   * The first pivots meet a weak cover, and share the workers with a bounded pass. So the remaining
   * time falls with this power of the remaining pivots (journal/time-left.md).
   */
  private static final double REMAINDER_EXPONENT = 1.25;

  /** The share of the planned pivots that the growing cover does not make needless. */
  private static final double NEEDED_SHARE = 0.6;

  /** The enumeration and the ranking take about this share of the time of a pass. */
  private static final double TAIL_SHARE = 0.08;

  /** The most that a pivot counts as long as its heavy values are open. */
  private static final double MAX_OPEN_SHARE = 0.95;

  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private final LongSupplier nanoClock;
  private final long rowCount;
  private final double usualPivotSeconds;
  private final Consumer<PassProgress> listener;
  private volatile @Nullable Run run;
  private volatile long lastPivotNanos;

  @GuardedBy("this")
  private long lastNanos;

  @GuardedBy("this")
  private long reportNanos;

  @GuardedBy("this")
  private long elapsedNanos;

  /** The finished work in pivots, in any order. */
  @GuardedBy("this")
  private double position;

  /** The {@link #position} that earlier drivers have reached, or -1 before the first report. */
  @GuardedBy("this")
  private double initialPosition = -1;

  @GuardedBy("this")
  private int pivotCount;

  private record Run(
      SearchState state, SearchPlanner.Pass pass, long initialWork, BooleanSupplier mustEnd) {}

  /** {@code listener} is called by one thread at a time. */
  PassProgress(
      LongSupplier nanoClock, long rowCount, int threadCount, Consumer<PassProgress> listener) {
    this.nanoClock = nanoClock;
    this.rowCount = rowCount;
    usualPivotSeconds = USUAL_THREAD_SECONDS_PER_ROW * rowCount / Math.max(1, threadCount);
    this.listener = listener;
  }

  /**
   * Starts the pass, or continues it after a bounded pass. It starts no pivot once {@code mustEnd}.
   */
  synchronized void startPass(SearchState state, SearchPlanner.Pass pass, BooleanSupplier mustEnd) {
    run = new Run(state, pass, state.getWork(), mustEnd);
    lastNanos = nanoClock.getAsLong();
    lastPivotNanos = lastNanos;
  }

  /** Returns the work since {@link #startPass}. */
  double getWork() {
    Run current = Objects.requireNonNull(run);
    return (double) (current.state.getWork() - current.initialWork);
  }

  /** Returns when the pass started or last finished a pivot. */
  long getLastPivotNanos() {
    return lastPivotNanos;
  }

  synchronized boolean isInFirstHalf() {
    return 2 * position < pivotCount;
  }

  private synchronized int getFinishedCount() {
    return (int) position;
  }

  synchronized double getPosition() {
    return position;
  }

  synchronized int getPivotCount() {
    return pivotCount;
  }

  /** Returns the job's remaining time from measured pivots alone, or -1 if they are too few. */
  synchronized double estimateRemainingSeconds() {
    return position - Math.max(0, initialPosition) < MIN_MEASURED_PIVOT_COUNT
        ? -1
        : extrapolateTime(0);
  }

  /** The same, but corrected towards the usual cost of a pivot. */
  synchronized double forecastRemainingSeconds() {
    return estimateRemainingSeconds() < 0 ? -1 : extrapolateTime(PRIOR_PIVOT_COUNT);
  }

  @GuardedBy("this")
  private double extrapolateTime(double priorPivotCount) {
    double expectedCount = position + NEEDED_SHARE * (pivotCount - position);
    double finishedShare = estimateTimeShare(position / expectedCount);
    double measuredShare =
        finishedShare - estimateTimeShare(Math.min(initialPosition, position) / expectedCount);
    double passSeconds =
        (elapsedNanos / 1e9 + priorPivotCount * usualPivotSeconds)
            / (measuredShare + priorPivotCount / expectedCount);
    return passSeconds * (1 - finishedShare + TAIL_SHARE);
  }

  @Override
  public boolean acceptsNewPivot() {
    Run current = Objects.requireNonNull(run);
    return getWork() <= current.pass.workLimit() && !current.mustEnd.getAsBoolean();
  }

  @Override
  public synchronized void reportPivot(ColumnSet pivot) {
    Run current = Objects.requireNonNull(run);
    current.state.updateFinished(finished -> finished.addPivots(current.pass.level(), pivot));
    lastPivotNanos = nanoClock.getAsLong();
  }

  @Override
  public synchronized void reportProgress(int unstartedCount) {
    Run current = Objects.requireNonNull(run);
    int previousCount = getFinishedCount();
    ColumnSet open = current.state.getOpenRegion(current.pass.level()).allowed();
    position = current.state.space.getRepeatingColumns().minus(open).size();
    pivotCount = (int) position + unstartedCount;
    for (OpenPivots.Pivot pivot : current.state.getOpenPivots().pivots()) {
      if (open.containsAll(pivot.root().route())) {
        pivotCount++;
        position +=
            pivot.isFinished()
                ? 1
                : Math.min(MAX_OPEN_SHARE, (double) pivot.finishedRowCount() / rowCount);
      }
    }
    long nowNanos = nanoClock.getAsLong();
    elapsedNanos += nowNanos - lastNanos;
    lastNanos = nowNanos;
    if (initialPosition < 0
        || getFinishedCount() != previousCount
        || nowNanos - reportNanos >= REPORT_INTERVAL.toNanos()) {
      initialPosition = initialPosition < 0 ? position : initialPosition;
      reportNanos = nowNanos;
      listener.accept(this);
    }
  }

  /** Returns the share of a pass's time that its first {@code pivotShare} of the pivots take. */
  private static double estimateTimeShare(double pivotShare) {
    return 1 - Math.pow(1 - pivotShare, REMAINDER_EXPONENT);
  }
}
