package dev.keymine.engine.discovery;

import dev.keymine.engine.discovery.NearDependencyFinder.NearDependency;
import dev.keymine.engine.discovery.RegionScheduler.Search;
import dev.keymine.engine.discovery.RegionSearch.Part;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Advances all pivots to a deeper level, on one encoding. */
final class BandSearch {
  /**
   * On one worker, lanes fill the idle cores of a smaller table too (journal/one-process-speed.md).
   */
  private static final int SINGLE_WORKER_SIZE_DIVISOR = 4;

  private final ClusterSession session;
  private final RowSample sample;
  private final Shuffler shuffler;

  private @Nullable List<NearDependency> nearDependencies;

  /** Is told of each pivot whose items are stored, and of how many later parts are in progress. */
  interface PivotListener {
    void reportStored(int pivot, int runningPartCount);
  }

  BandSearch(ClusterSession session, RowSample sample, Shuffler shuffler) {
    this.session = session;
    this.sample = sample;
    this.shuffler = shuffler;
  }

  /** Stores the items up to {@code level}, and passes each pivot to {@code listener} in order. */
  void searchBand(SearchState state, PivotResults results, int level, PivotListener listener) {
    session.statistics.addCount("bands", 1);
    state.setValidatedLevel(results.getValidatedLevel());
    if (isLarge(state)) {
      try (RegionScheduler scheduler = new RegionScheduler(session, state, sample, shuffler)) {
        searchConcurrently(scheduler, state, results, level, listener);
      } finally {
        state.setDelegatedItems(List.of());
      }
      return;
    }

    RegionSearch search = new RegionSearch(session, state, sample, shuffler);
    for (int pivot : results.listUnstoredPivots(level)) {
      if (!results.isValidated(pivot, level)) {
        List<Region> following = new ArrayList<>();
        for (int later = pivot + 1;
            later <= results.getPivotCount() && !results.isValidated(later, level);
            later++) {
          following.add(results.createRegion(later, level));
        }
        search.searchRegion(results.createRegion(pivot, level), following);
        results.markValidated(pivot, level);
      }
      results.storeItems(pivot, level);
      listener.reportStored(pivot, 0);
    }
  }

  /**
   * Returns whether a shuffle costs more than copying a part of the cover and enumerating twice.
   */
  private boolean isLarge(SearchState state) {
    int recordBytes =
        new StreamFactory(session, state.space)
            .createLayout(state.space.getRepeatingColumns())
            .getByteCount();
    long minBytes =
        session.config.minPilotBytes()
            / (session.workers.listReducerIds().size() > 1 ? 1 : SINGLE_WORKER_SIZE_DIVISOR);
    return (double) session.rowCount * recordBytes >= (double) minBytes;
  }

  private void searchConcurrently(
      RegionScheduler scheduler,
      SearchState state,
      PivotResults results,
      int level,
      PivotListener listener) {
    List<Search> prerequisites =
        results.getValidatedLevel() < level && !state.inheritsCover()
            ? submitNearDependencies(scheduler, state, level)
            : List.of();

    Map<Integer, Search> searchesByPivot = new HashMap<>();
    int[] pivots = results.listUnstoredPivots(level);
    for (int pivot : pivots) {
      if (!results.isValidated(pivot, level)) {
        Region region = results.createRegion(pivot, level);
        ColumnSet allowed = region.allowed().minus(state.space.uniqueColumns());
        Search search = new Search(state.cover.getRhs(), /* ofPivot= */ true);
        searchesByPivot.put(pivot, search);
        scheduler.submitSearch(
            search, new Part(new Region(region.required(), allowed, level), List.of()));
      }
    }
    prerequisites.forEach(scheduler::awaitSearch);
    for (int pivot : pivots) {
      Search search = searchesByPivot.get(pivot);
      if (search != null) {
        scheduler.awaitSearch(search);
        results.markValidated(pivot, level);
      }
      results.storeItems(pivot, level);
      listener.reportStored(pivot, scheduler.getRunningCount());
    }
  }

  /**
   * Queues a search of each near-dependency's extensions, on its conflicting rows alone. The pivots
   * skip those, so none is validated before these searches have finished.
   */
  private List<Search> submitNearDependencies(
      RegionScheduler scheduler, SearchState state, int level) {
    if (nearDependencies == null) {
      nearDependencies =
          new NearDependencyFinder(session, state, sample)
              .findDependencies(
                  new RegionSearch(session, state, sample, shuffler).getFingerprintValidator());
    }
    List<Search> searches = new ArrayList<>();
    for (NearDependency dependency : nearDependencies) {
      ColumnSet lhs = dependency.item().lhs();
      Region region = new Region(lhs, state.space.getRepeatingColumns().minus(lhs), level);
      Search search = new Search(dependency.item().rhs(), /* ofPivot= */ false);
      searches.add(search);
      scheduler.submitSearch(search, new Part(region, List.of(dependency.conflictingRows())));
    }
    state.setDelegatedItems(nearDependencies.stream().map(NearDependency::item).toList());
    return searches;
  }
}
