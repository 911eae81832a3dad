package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Divides the candidates between the routes of a bounded pass and the pivots of the main pass. The
 * pivots start with the most selective column, and the routes with the least selective one, whose
 * records are the narrowest. The routes keep to a share of the pivots' work until the two meet.
 * Thread-safe.
 */
final class RoutePacer {
  /** The work of the bounded pass for each unit of the main pass (journal/background-pass.md). */
  private static final double WORK_SHARE = 0.5;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SearchState state;
  private final SearchState mainState;
  private final boolean isPaced;
  private final int level;
  private final double shuffleWork;

  /** Held by the route whose turn is next. It guards {@link #startedRouteCount}. */
  private final Semaphore turnPermit = new Semaphore(1, /* fair= */ true);

  private int startedRouteCount;

  /** {@code mainState} is that of a main pass that runs meanwhile, if there is one. */
  RoutePacer(SearchState state, @Nullable SearchState mainState, int level, long rowCount) {
    this.state = state;
    this.mainState = mainState == null ? state : mainState;
    this.level = level;
    isPaced = mainState != null;
    shuffleWork = (double) RegionSearch.WORK_PER_SHUFFLED_ROW * rowCount;
  }

  boolean isPaced() {
    return isPaced;
  }

  /**
   * Returns the columns that an open LHS can have. A pair that agrees on a column also agrees on
   * each pivot that the column determines, whose region has then had that pair.
   */
  ColumnSet getOpenColumns() {
    ColumnSet finishedPivots = mainState.getOpenRegion(PairRegion.UNLIMITED).excluded();
    return state
        .space
        .getEmptySet()
        .with(
            Arrays.stream(mainState.getOpenRegion(level).allowed().toArray())
                .filter(bit -> state.space.closures().get(bit).intersect(finishedPivots).isEmpty())
                .toArray());
  }

  /** Returns {@code route} without the candidates of finished pivots. */
  Route retainOpen(Route route) {
    ColumnSet columns = getOpenColumns();
    return route.replaceCandidates(
        route.candidates().stream().filter(item -> columns.containsAll(item.lhs())).toList());
  }

  /**
   * Waits until {@code route} may start, or has no open candidate, and returns its open part. A
   * route of only some rows never waits.
   */
  Route awaitTurn(Route route) {
    if (!isPaced || !route.scope().isEmpty()) {
      return retainOpen(route);
    }
    return Futures.callWithPermits(
        turnPermit,
        1,
        () -> {
          Route open = retainOpen(route);
          while (!open.candidates().isEmpty() && !hasBudget()) {
            Futures.sleep(POLL_INTERVAL);
            open = retainOpen(open);
          }
          startedRouteCount += open.candidates().isEmpty() ? 0 : 1;
          return open;
        });
  }

  /**
   * A route's shuffle is counted only after its trials, so the started routes bound the work too.
   */
  private boolean hasBudget() {
    return Math.max((double) state.getWork(), startedRouteCount * shuffleWork)
        <= WORK_SHARE * (double) mainState.getWork();
  }
}
