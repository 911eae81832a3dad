package dev.keymine.engine.search;

import dev.keymine.engine.search.region.driver.RegionScheduler;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Records the finished pivots of a pass, ends it at its work limit, and estimates its rest. */
final class PassProgress implements RegionScheduler.Listener {
  /** Fewer pivots give no estimate, since the following ones run concurrently with them. */
  private static final int MIN_MEASURED_PIVOT_COUNT = 4;

  /** The share of the time that all pivots have equally. */
  private static final double SHUFFLE_SHARE = 0.5;

  /**
   * The rest grows with the groups of the pivots up to this share of them, and then falls with the
   * number of their branches (journal/shared-plans.md).
   */
  private static final double PEAK_SHARE = 0.55;

  private final LongSupplier nanoClock;
  private final Consumer<PassProgress> onPivot;
  private @Nullable SearchState state;
  private SearchPlanner.@Nullable Pass pass;
  private long initialWork;
  private volatile long lastNanos;
  private long elapsedNanos;
  private int finishedCount;
  private int remainingCount;

  PassProgress(LongSupplier nanoClock, Consumer<PassProgress> onPivot) {
    this.nanoClock = nanoClock;
    this.onPivot = onPivot;
  }

  /** Starts the pass, or continues it after a bounded pass. */
  void startPass(SearchState nextState, SearchPlanner.Pass nextPass) {
    state = nextState;
    pass = nextPass;
    initialWork = nextState.getWork();
    lastNanos = nanoClock.getAsLong();
  }

  /** Returns the work since {@link #startPass}. */
  double getWork() {
    return (double) (Objects.requireNonNull(state).getWork() - initialWork);
  }

  /** Returns when the pass started or last finished a pivot. Thread-safe. */
  long getLastNanos() {
    return lastNanos;
  }

  int getFinishedCount() {
    return finishedCount;
  }

  int getPivotCount() {
    return finishedCount + remainingCount;
  }

  /** Returns -1 if there is no estimate. */
  double estimateRemainingSeconds() {
    if (finishedCount < MIN_MEASURED_PIVOT_COUNT) {
      return -1;
    }
    // Two further pivots stand for the running ones.
    double position = Math.min(1, (finishedCount + 2.0) / getPivotCount());
    double searchShare =
        position < PEAK_SHARE
            ? position * position / PEAK_SHARE
            : 1 - Math.pow(1 - position, 2) / (1 - PEAK_SHARE);
    double finishedShare = SHUFFLE_SHARE * position + (1 - SHUFFLE_SHARE) * searchShare;
    return elapsedNanos / 1e9 * (1 / finishedShare - 1);
  }

  @Override
  public boolean acceptsNewPivot() {
    return getWork() <= Objects.requireNonNull(pass).workLimit();
  }

  @Override
  public void reportPivot(ColumnSet pivot, int openCount) {
    SearchState searchState = Objects.requireNonNull(state);
    searchState.finished =
        searchState.finished.addPivots(Objects.requireNonNull(pass).level(), pivot);
    long nowNanos = nanoClock.getAsLong();
    elapsedNanos += nowNanos - lastNanos;
    lastNanos = nowNanos;
    finishedCount++;
    remainingCount = openCount;
    onPivot.accept(this);
  }
}
