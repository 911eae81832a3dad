package dev.keymine.engine.search.region.round;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.region.protocol.StopRounds;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.NegativeCover;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Stops the rounds of one region whose task has become stale, so that they are repeated.
 *
 * <p>A task lacks the agree sets that concurrent slots find. A few pairs of an earlier pivot can
 * refute nearly all candidates of the region, and its reducers never see those pairs. They would
 * instead collect the maximal agree sets of all other pairs, which can take hours. A task is stale
 * once the region has at most half of its branches, so few rounds are ever stopped.
 */
final class RoundMonitor {
  /** A larger cover is rarely weak, and too costly to plan on beside the search. */
  private static final long MAX_SET_COUNT = 1 << 21;

  /** The first check follows this fraction of the straggler margin, and the intervals double. */
  private static final int DELAY_DIVISOR = 6;

  private static final Duration MIN_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_DELAY = Duration.ofSeconds(16);

  private final ClusterSession session;
  private final SearchState state;
  private final PairRegion region;

  /** The region's branches at the last stop. */
  private final AtomicInteger stoppedBranchCount = new AtomicInteger(Integer.MAX_VALUE);

  RoundMonitor(ClusterSession session, SearchState state, PairRegion region) {
    this.session = session;
    this.state = state;
    this.region = region;
  }

  /** Runs {@code round}, which selects its task from the cover and calls {@code workerIds}. */
  <T> T monitorRound(List<String> workerIds, Supplier<T> round) {
    if (state.cover.countSets() > MAX_SET_COUNT) {
      return round.get();
    }
    NegativeCover.Contents initial = state.cover.getContents();
    Thread thread = Thread.startVirtualThread(() -> stopIfStale(initial, workerIds));
    try {
      return round.get();
    } finally {
      thread.interrupt();
    }
  }

  private void stopIfStale(NegativeCover.Contents initial, List<String> workerIds) {
    try {
      Duration delay = session.config.stragglerMargin().dividedBy(DELAY_DIVISOR);
      delay = delay.compareTo(MIN_DELAY) < 0 ? MIN_DELAY : delay;
      long checkedVersion = initial.version();
      int initialCount = -1;
      boolean stale = false;
      while (true) {
        Futures.sleep(delay);
        delay = delay.compareTo(MAX_DELAY) < 0 ? delay.multipliedBy(2) : delay;
        NegativeCover.Contents current = state.cover.getContents();
        if (!stale && current.version() != checkedVersion && canPlanBranches()) {
          checkedVersion = current.version();
          if (initialCount < 0) {
            initialCount = Math.min(stoppedBranchCount.get(), countBranches(initial));
          }
          stale = recordIfHalved(initialCount, countBranches(current));
        }
        // A reducer may start its round only after an earlier request has arrived.
        for (String workerId : stale ? workerIds : List.<String>of()) {
          session.client.notifyWorker(workerId, new StopRounds(session.tag, region));
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The round has ended, or else goes on to its witness budget.
      Thread.currentThread().interrupt();
    }
  }

  private boolean canPlanBranches() {
    return state.cover.countSets() <= MAX_SET_COUNT && state.canUnpackCover();
  }

  private boolean recordIfHalved(int initialCount, int branchCount) {
    if (initialCount == 0 || 2 * branchCount > initialCount) {
      return false;
    }
    stoppedBranchCount.accumulateAndGet(branchCount, Math::min);
    session.statistics.addCount("stopped_rounds", 1);
    session.log.logDetail(() ->
        "stops the round of path=%s: branches=%d, initially %d"
            .formatted(region.path(), branchCount, initialCount));
    return true;
  }

  private int countBranches(NegativeCover.Contents contents) {
    return state
        .reader
        .planBranches(contents, region, region.allowed().toArray(), state.space.closures())
        .size();
  }
}
