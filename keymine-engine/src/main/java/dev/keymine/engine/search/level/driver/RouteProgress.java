package dev.keymine.engine.search.level.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.Item;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Collects the undecided candidates of one list while its routes finish in any order, and keeps the
 * state's {@link OpenCandidates} up to date. Thread-safe.
 */
final class RouteProgress {
  private final SearchState state;
  private final int level;
  private final AgreeSetBuffer agreeSets;
  private final long intervalNanos;

  @GuardedBy("this")
  private final List<Item> undecided = new ArrayList<>();

  @GuardedBy("this")
  private final Set<Route> openRoutes = Collections.newSetFromMap(new IdentityHashMap<>());

  @GuardedBy("this")
  private long finishedRouteCount;

  @GuardedBy("this")
  private long updateNanos = System.nanoTime();

  /**
   * The state is updated at most once in {@code interval}, since that flushes {@code agreeSets}.
   */
  RouteProgress(SearchState state, int level, AgreeSetBuffer agreeSets, Duration interval) {
    this.state = state;
    this.level = level;
    this.agreeSets = agreeSets;
    intervalNanos = interval.toNanos();
    finishedRouteCount = state.openCandidates.finishedRouteCount();
  }

  /** Each candidate must be in an added route or undecided before any route finishes. */
  synchronized void addRoute(Route route) {
    openRoutes.add(route);
  }

  synchronized void removeRoute(Route route) {
    openRoutes.remove(route);
  }

  synchronized void addUndecided(List<Item> items) {
    undecided.addAll(items);
  }

  synchronized List<Item> listUndecided() {
    return List.copyOf(undecided);
  }

  /** Replaces {@code route}, all of whose agree sets are buffered, by {@code remainder}. */
  void finishRoute(Route route, RouteSearch.Remainder remainder) {
    OpenCandidates open;
    synchronized (this) {
      openRoutes.remove(route);
      undecided.addAll(remainder.undecided());
      if (remainder.heavyRows() != null) {
        openRoutes.add(remainder.heavyRows());
      }
      finishedRouteCount++;
      if (System.nanoTime() - updateNanos < intervalNanos) {
        return;
      }
      updateNanos = System.nanoTime();
      List<Item> items = new ArrayList<>(undecided);
      openRoutes.forEach(other -> items.addAll(other.candidates()));
      open = new OpenCandidates(level, items, finishedRouteCount);
    }
    agreeSets.flushSets();
    state.openCandidates = open;
  }
}
