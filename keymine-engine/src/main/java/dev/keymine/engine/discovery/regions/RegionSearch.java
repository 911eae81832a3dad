package dev.keymine.engine.discovery.regions;

import dev.keymine.engine.discovery.checks.FingerprintValidator;
import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.discovery.knowledge.StreamFactory;
import dev.keymine.engine.discovery.rounds.RegionPart;
import dev.keymine.engine.discovery.rounds.WaveSearch;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.validation.protocol.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Completes the negative cover for regions of the lattice, on whole rows. */
public final class RegionSearch {
  /** Shuffling a row costs about as much as this many splits of a row or comparisons of a pair. */
  public static final int WORK_PER_SHUFFLED_ROW = 64;

  /** On resident rows, the next pivot starts while the last threads finish the one before. */
  private static final int MIN_RESIDENT_LANE_COUNT = 2;

  /** Beyond that, a pivot keeps this many threads busy, and may need this much of the pool. */
  private static final int THREADS_PER_LANE = 5;

  private static final long BYTES_PER_LANE = 1L << 30;

  private final ClusterSession session;
  private final SearchState state;
  private final Shuffler shuffler;
  private final StreamFactory streams;
  private final FingerprintValidator narrow;
  private final PartShuffler wide;

  public RegionSearch(
      ClusterSession session, SearchState state, RowSample sample, Shuffler shuffler) {
    this.session = session;
    this.state = state;
    this.shuffler = shuffler;
    streams = new StreamFactory(session, state.space);
    narrow = new FingerprintValidator(session, state, sample, shuffler, streams);
    wide = new PartShuffler(session, state, sample, narrow);
  }

  public FingerprintValidator getFingerprintValidator() {
    return narrow;
  }

  /** Refutes every dependency on {@code lhs} that does not hold. */
  public void searchLhs(ColumnSet lhs) {
    ColumnSet empty = state.space.getEmptySet();
    ColumnSet path = state.space.computeClosure(lhs);
    PairRegion region = new PairRegion(path, empty, empty, state.cover.getRhs().minus(path), 0);
    // A region without branches leaves no split.
    var _ = wide.searchPart(new RegionPart(region, lhs, List.of()), /* balanced= */ true, shuffler);
  }

  /**
   * Searches the pivots of {@code root} while the listener accepts them, and returns whether all
   * are finished.
   */
  public boolean searchPivots(Supplier<PairRegion> root, RegionScheduler.Listener listener) {
    ColumnSet empty = state.space.getEmptySet();
    StreamPlan stream =
        streams.createWideStream(empty, streams.createRouteKey(empty), List.of(), null);
    double tableBytes = session.rowCount * stream.layout().getPlannedBytes();
    if (shuffler.chooseReducerCount((double) session.rowCount, tableBytes) > 1
        || tableBytes > shuffler.getWaveCapacityBytes()
        || state.pairScope != null) {
      return new RegionScheduler(createSplit(root.get()), wide::searchPart, listener)
          .searchPivots(shuffler.createRegionLanes());
    }
    if (createSplit(root.get()).countParts() == 0) {
      return true;
    }
    // One reducer holds all rows, so a single shuffle serves every pivot.
    session.statistics.addCount("resident_searches", 1);
    AtomicBoolean finished = new AtomicBoolean();
    shuffler.shuffleRows(
        new ShufflePlan(List.of(stream), new double[] {tableBytes}, 1),
        wave -> {
          WaveSearch rows = new WaveSearch(session, state, wave, 0, streams.getWideColumns(empty));
          RegionScheduler.PartSearch search =
              (part, _, _) -> {
                rows.searchPart(part, /* sliced= */ false);
                return null;
              };
          finished.set(
              new RegionScheduler(createSplit(root.get()), search, listener)
                  .searchPivots(Collections.nCopies(countResidentLanes(), shuffler)));
        });
    return finished.get();
  }

  private int countResidentLanes() {
    long count =
        Math.min(
            session.workers.getMaxThreadCount() / THREADS_PER_LANE,
            session.workers.getMinMemoryBytes() / BYTES_PER_LANE);
    return Math.max(MIN_RESIDENT_LANE_COUNT, (int) count);
  }

  private RegionSplit createSplit(PairRegion root) {
    return new RegionSplit(
        state, new RegionPart(root, root.path(), List.of()), root.allowed().toArray());
  }
}
