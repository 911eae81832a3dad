package dev.keymine.engine.discovery;

import dev.keymine.common.Futures;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Completes the negative cover for a region, so that all of its remaining candidates hold. */
final class RegionSearch {
  /** More candidates than this go to a wide shuffle without being inspected. */
  static final int MAX_INSPECTED_CANDIDATE_COUNT = 1024;

  /** With more candidates than this, a pilot does not save the wide shuffle. */
  private static final int MAX_PILOT_CANDIDATE_COUNT = 1 << 17;

  /** Narrow shuffles that decide nothing, because of collisions, before the rows are sent whole. */
  static final int MAX_UNPRODUCTIVE_COUNT = 2;

  /**
   * The most heavy splits of one pivot that only balance the load. Further columns do not spread a
   * value that is heavy on all of them, and each split multiplies the shuffles.
   */
  private static final int MAX_BALANCING_SPLIT_COUNT = 16;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final StreamFactory streams;
  private final Semaphore narrowPermit;
  private final FingerprintValidator narrow;
  private final FullRowValidator wide;
  private final Shuffler shuffler;

  private final Set<ColumnSet> checkedEarlyRoutes = new HashSet<>();

  /**
   * A region, and the only rows that can still refute its candidates.
   *
   * @param scope filters that a row must pass
   */
  record Part(Region region, List<BucketFilter> scope) {}

  RegionSearch(ClusterSession session, SearchState state, RowSample sample, Shuffler shuffler) {
    this(session, state, sample, shuffler, new Semaphore(1));
  }

  /** Concurrent searches share {@code narrowPermit}, since narrow shuffles plan on all memory. */
  RegionSearch(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      Shuffler shuffler,
      Semaphore narrowPermit) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.narrowPermit = narrowPermit;
    streams = new StreamFactory(session, state.space);
    this.shuffler = shuffler;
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
    Deque<Part> parts = new ArrayDeque<>(List.of(new Part(region, List.of())));
    for (int splitCount = 0; !parts.isEmpty(); ) {
      List<Part> heavyParts =
          searchPart(parts.removeFirst(), splitCount, splitCount == 0 ? following : List.of());
      heavyParts.reversed().forEach(parts::addFirst);
      splitCount += heavyParts.isEmpty() ? 0 : 1;
    }
  }

  /**
   * Searches {@code part}, except for the rows of heavy values. Returns the parts that remain for
   * those, subsets first.
   *
   * @param splitCount how often the pivot's region has been split
   */
  List<Part> searchPart(Part part, int splitCount, List<Region> following) {
    Region region = part.region;
    if (!hasOpenItems(region)) {
      return List.of();
    }
    FullRowValidator.Plan plan = planShuffle(part, splitCount);
    NewPairValidator newPairs =
        part.scope.isEmpty()
                && state.newPairs != null
                && state.newPairs.canValidate(region, shuffler)
            ? state.newPairs
            : null;
    boolean piloted =
        newPairs == null && isWorthPiloting(region, plan) && wide.runPilot(region, plan);
    if (searchNarrow(region, plan, following)
        || (newPairs != null
            && shuffler.callWithWaveMemory(() -> newPairs.validateRegion(region, shuffler)))) {
      return List.of();
    }

    BucketFilter heavy = region.isSplittable() ? plan.heavyBuckets() : null;
    wide.validateRegion(region, plan, heavy, piloted);
    if (heavy == null) {
      return List.of();
    }
    // The rows of heavy values are shuffled again by a further column, which spreads them.
    session.statistics.addCount("heavy_splits", 1);
    List<BucketFilter> heavyScope = addFilter(part.scope, heavy);
    return new HeavySplitter(region, streams, sample.selectRows(heavyScope))
        .splitRegion(state.enumerateOpenCandidates(region)).stream()
            .map(heavyRegion -> new Part(heavyRegion, heavyScope))
            .toList();
  }

  /** Plans to leave out heavy values for the sake of balance only if a split can achieve it. */
  private FullRowValidator.Plan planShuffle(Part part, int splitCount) {
    Region region = part.region;
    FullRowValidator.Plan plan =
        wide.planShuffle(region.required(), part.scope, /* balanced= */ true);
    BucketFilter heavy = plan.heavyBuckets();
    boolean keepsPlan =
        heavy == null
            || !region.isSplittable()
            || (splitCount < MAX_BALANCING_SPLIT_COUNT
                && new HeavySplitter(
                        region, streams, sample.selectRows(addFilter(part.scope, heavy)))
                    .canSpreadRows());
    return keepsPlan
        ? plan
        : wide.planShuffle(region.required(), part.scope, /* balanced= */ false);
  }

  private static List<BucketFilter> addFilter(List<BucketFilter> scope, BucketFilter filter) {
    List<BucketFilter> narrowed = new ArrayList<>(scope);
    narrowed.add(filter);
    return narrowed;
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

  /**
   * Returns whether refuting on a few rows first may leave so few candidates that no wide shuffle
   * is needed.
   */
  private boolean isWorthPiloting(Region region, FullRowValidator.Plan plan) {
    Candidates candidates = state.enumerateOpenCandidates(region);
    return plan.costBytes() >= (double) session.config.minPilotBytes()
        && session.config.shuffleMode() != SearchConfig.ShuffleMode.NARROW
        && region.isSplittable()
        && !candidates.overflowed()
        && candidates.items().size() <= MAX_PILOT_CANDIDATE_COUNT;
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
      unproductiveCount +=
          Futures.callWithPermits(narrowPermit, 1, () -> narrow.runChecks(checks)) ? 0 : 1;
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
      List<Item> open =
          state.findOpenItems(previewCandidates(region, MAX_INSPECTED_CANDIDATE_COUNT));
      List<Check> early =
          open == null
              ? null
              : narrow.planChecks(
                  open, checks, open.isEmpty() ? 0 : wide.estimateCostBytes(region.required()));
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
    return state.findOpenItems(state.enumerateOpenCandidates(region));
  }
}
