package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.lattice.CandidateEnumerator;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.Region;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Completes the negative cover for a region, so that all of its remaining candidates hold. */
final class RegionSearch {
  /** More candidates than this go to a wide shuffle without being inspected. */
  static final int MAX_INSPECTED_CANDIDATE_COUNT = 1024;

  /** With more candidates than this, a region rarely takes narrow shuffles. */
  private static final int MIN_PREFETCH_CANDIDATE_COUNT = 16;

  /** Narrow shuffles that decide nothing, because of collisions, before the rows are sent whole. */
  static final int MAX_UNPRODUCTIVE_COUNT = 2;

  /**
   * The most heavy splits of one pivot that only balance the load. Further columns do not spread a
   * value that is heavy on all of them, and each split multiplies the shuffles.
   */
  private static final int MAX_BALANCING_SPLIT_COUNT = 16;

  private final ClusterSession session;
  private final SearchState state;
  private final FingerprintValidator narrow;
  private final FullRowValidator wide;

  private final Set<ColumnSet> checkedEarlyRoutes = new HashSet<>();

  private int splitCount;

  /** The shuffle of the next pivot, whose first wave may be in flight. */
  private FullRowValidator.@Nullable Plan nextPlan;

  RegionSearch(ClusterSession session, SearchState state, RowSample sample, Shuffler shuffler) {
    this.session = session;
    this.state = state;
    StreamFactory streams = new StreamFactory(session, state.space);
    narrow = new FingerprintValidator(session, state, sample, shuffler, streams);
    wide = new FullRowValidator(session, state, sample, shuffler, streams);
  }

  FingerprintValidator getFingerprintValidator() {
    return narrow;
  }

  /**
   * Searches {@code region}. The regions that hold its subsets must have been searched.
   *
   * @param following the regions that will be searched next, whose work may start early
   */
  void searchRegion(Region region, List<Region> following) {
    splitCount = 0;
    FullRowValidator.Plan plan = nextPlan;
    nextPlan = null;
    if (hasOpenItems(region)) {
      searchRows(
          region,
          plan != null && plan.route().equals(region.required())
              ? plan
              : planShuffle(region, List.of()),
          following);
    }
  }

  static List<Item> listItems(ItemBlock block) {
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < block.size(); i++) {
      items.add(Item.read(block, i));
    }
    return items;
  }

  private boolean hasOpenItems(Region region) {
    List<Item> openItems = findOpenItems(region);
    return openItems == null || !openItems.isEmpty();
  }

  private FullRowValidator.Plan planShuffle(Region region, List<BucketFilter> scope) {
    return wide.planShuffle(
        region.required(), scope, splitCount < MAX_BALANCING_SPLIT_COUNT || !region.isSplittable());
  }

  /** Returns the shuffle of {@code region} if it will probably be wide and whole, or else null. */
  private FullRowValidator.@Nullable Plan predictShuffle(Region region) {
    if (session.config.shuffleMode() == SearchConfig.ShuffleMode.NARROW
        || !previewCandidates(region, MIN_PREFETCH_CANDIDATE_COUNT).overflowed()) {
      return null;
    }
    FullRowValidator.Plan plan = planShuffle(region, List.of());
    return plan.heavyBuckets() == null ? plan : null;
  }

  /** Searches {@code region} on the rows of {@code plan}. */
  private void searchRows(Region region, FullRowValidator.Plan plan, List<Region> following) {
    if (searchNarrow(region, plan, following)) {
      return;
    }
    BucketFilter heavy = region.isSplittable() ? plan.heavyBuckets() : null;
    nextPlan = following.isEmpty() || heavy != null ? null : predictShuffle(following.getFirst());
    wide.validateRegion(region, plan, heavy, nextPlan);
    if (heavy != null) {
      // The rows of heavy values are shuffled again for each further column, which spreads them.
      session.statistics.addCount("heavy_splits", 1);
      splitCount++;
      List<BucketFilter> heavyScope = new ArrayList<>(plan.shuffle().streams().getFirst().scope());
      heavyScope.add(heavy);
      for (Region part : region.splitRegion()) {
        if (hasOpenItems(part)) {
          searchRows(part, planShuffle(part, heavyScope), List.of());
        }
      }
    }
  }

  /** Runs narrow shuffles until they finish the region, or would cost more than the wide one. */
  private boolean searchNarrow(Region region, FullRowValidator.Plan plan, List<Region> following) {
    // Senders merge the rows of a narrow stream, so it alone copes with a heavy value of a whole
    // LHS.
    boolean wideIsSkewed = plan.heavyBuckets() != null && !region.isSplittable();
    double budgetBytes =
        switch (session.config.shuffleMode()) {
          case CHEAPEST -> wideIsSkewed ? Double.POSITIVE_INFINITY : plan.costBytes();
          case NARROW -> Double.POSITIVE_INFINITY;
          case WIDE -> 0;
        };
    for (int unproductiveCount = 0; unproductiveCount < MAX_UNPRODUCTIVE_COUNT; ) {
      List<Item> open = findOpenItems(region);
      if (open != null && open.isEmpty()) {
        return true;
      }
      List<Check> checks = open == null ? null : narrow.planChecks(open, List.of(), budgetBytes);
      if (checks == null) {
        break;
      }
      budgetBytes -= BasisPlanner.sumCostBytes(checks);
      addEarlyChecks(checks, following);
      unproductiveCount += narrow.runChecks(checks) ? 0 : 1;
    }
    return false;
  }

  /**
   * Adds the first checks of the next regions that would take narrow shuffles too, because each
   * separate shuffle waits for the slowest worker.
   */
  private void addEarlyChecks(List<Check> checks, List<Region> following) {
    for (Region region : following) {
      if (checkedEarlyRoutes.contains(region.required())) {
        return;
      }
      List<Item> open = findOpenItems(previewCandidates(region, MAX_INSPECTED_CANDIDATE_COUNT));
      List<Check> early =
          open == null
              ? null
              : narrow.planChecks(
                  open, checks, open.isEmpty() ? 0 : planShuffle(region, List.of()).costBytes());
      if (early == null) {
        return;
      }
      checks.addAll(early);
      checkedEarlyRoutes.add(region.required());
    }
  }

  /** Enumerates a region whose subsets are still open, without replacing the cached enumeration. */
  private Candidates previewCandidates(Region region, int limit) {
    return CandidateEnumerator.enumerateCandidates(state.cover, region, limit, session.compute);
  }

  /**
   * Returns the candidates that are not known to hold, or null if there are too many to inspect.
   */
  private @Nullable List<Item> findOpenItems(Region region) {
    return findOpenItems(state.enumerateCandidates(region, state.getBatchSize()));
  }

  private @Nullable List<Item> findOpenItems(Candidates candidates) {
    if (candidates.overflowed() || candidates.items().size() > MAX_INSPECTED_CANDIDATE_COUNT) {
      return null;
    }
    return state.removeImplied(listItems(candidates.items()));
  }
}
