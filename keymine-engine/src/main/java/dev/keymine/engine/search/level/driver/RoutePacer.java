package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Divides the candidates between the routes of a bounded pass and the pivots of the main pass. The
 * pivots start with the most selective column, and the routes with the least selective one. A route
 * adds to the job's work and a pivot does not, so a route starts only while the remaining routes
 * would finish the levels sooner than the pivots (journal/background-pass.md). Thread-safe.
 */
public final class RoutePacer {
  /** Routes had 86 to 106 on tables of 4 million to 4 billion rows, with their shuffles. */
  private static final double ROUTE_WORK_PER_ROW = 96;

  /** The first tasks of a pivot meet a weak cover, and so count as at least this much of it. */
  private static final double MIN_MEASURED_PIVOT_COUNT = 0.5;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final SearchState mainState;
  private final int level;
  private final double rowCount;
  private final long initialWork;
  private final double initialOpenCount;

  /** Whether the main pass runs meanwhile. */
  final boolean isPaced;

  /** Held by the route whose turn is next. It guards the following fields. */
  private final Semaphore turnPermit = new Semaphore(1, /* fair= */ true);

  /** The open columns at the last poll, and the main pass's work when they last changed. */
  private ColumnSet polledColumns;

  private long lastPivotWork;

  /** If {@code isPaced}, the main pass on {@code mainState} must be about to start. */
  public RoutePacer(SearchState mainState, boolean isPaced, int level, long rowCount) {
    this.mainState = mainState;
    this.isPaced = isPaced;
    this.level = level;
    this.rowCount = (double) rowCount;
    initialWork = mainState.getWork();
    lastPivotWork = initialWork;
    polledColumns = getOpenColumns();
    initialOpenCount = countUnsearched(mainState.getOpenRegion(level).allowed());
  }

  /**
   * Returns the columns that an open LHS can have. A pair that agrees on a column also agrees on
   * each pivot that the column determines, whose region has then had that pair.
   */
  ColumnSet getOpenColumns() {
    ColumnSet finishedPivots = mainState.getOpenRegion(PairRegion.UNLIMITED).excluded();
    List<ColumnSet> closures = mainState.space.closures();
    return mainState
        .space
        .getEmptySet()
        .with(
            Arrays.stream(mainState.getOpenRegion(level).allowed().toArray())
                .filter(bit -> closures.get(bit).intersect(finishedPivots).isEmpty())
                .toArray());
  }

  /**
   * Waits until the first of {@code routes} may start, or has no open candidate, and returns its
   * open part. A route of only some rows never waits.
   *
   * @param routes those that have not started, by ascending column
   */
  Route awaitTurn(List<Route> routes) {
    if (!isPaced || !routes.getFirst().scope().isEmpty()) {
      return retainOpen(routes.getFirst());
    }
    return Futures.callWithPermits(
        turnPermit,
        1,
        () -> {
          Route open = retainOpen(routes.getFirst());
          while (!open.candidates().isEmpty() && !areRoutesFaster(routes)) {
            Futures.sleep(POLL_INTERVAL);
            open = retainOpen(open);
          }
          return open;
        });
  }

  /** Returns {@code route} without the candidates that finished pivots have decided. */
  Route retainOpen(Route route) {
    ColumnSet columns = getOpenColumns();
    return route.replaceCandidates(
        route.candidates().stream().filter(item -> columns.containsAll(item.lhs())).toList());
  }

  private boolean areRoutesFaster(List<Route> routes) {
    ColumnSet open = getOpenColumns();
    long work = mainState.getWork();
    if (!open.equals(polledColumns)) {
      polledColumns = open;
      lastPivotWork = work;
    }
    int lowestBit = Math.max(0, routes.getFirst().columns().findHighestBit());
    double pivotCount = countUnsearched(open.minus(open.retainBelow(lowestBit)));
    long routeCount = routes.stream().filter(route -> open.containsAll(route.columns())).count();
    // A pivot that heavy values delay is expected to take as long again.
    return pivotCount * estimatePivotWork() + (double) (work - lastPivotWork)
        >= ROUTE_WORK_PER_ROW * rowCount * (double) routeCount;
  }

  /** Returns the mean work of a pivot so far. A shuffle is counted at its start. */
  private double estimatePivotWork() {
    ColumnSet open = mainState.getOpenRegion(level).allowed();
    ColumnSet unstarted = open;
    for (OpenPivots.Pivot pivot : mainState.getOpenPivots().pivots()) {
      unstarted = unstarted.minus(pivot.root().route());
    }
    double shuffleWork = RegionSearch.WORK_PER_SHUFFLED_ROW * rowCount;
    double reducerWork =
        (double) (mainState.getWork() - initialWork)
            - shuffleWork * (initialOpenCount - unstarted.size());
    return shuffleWork
        + Math.max(0, reducerWork)
            / Math.max(MIN_MEASURED_PIVOT_COUNT, initialOpenCount - countUnsearched(open));
  }

  /** Counts {@code columns}, and a started pivot by the share of its rows that are left. */
  private double countUnsearched(ColumnSet columns) {
    double count = columns.size();
    for (OpenPivots.Pivot pivot : mainState.getOpenPivots().pivots()) {
      if (columns.containsAll(pivot.root().route())) {
        count -= Math.min(1, pivot.finishedRowCount() / rowCount);
      }
    }
    return count;
  }
}
