package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.region.round.RegionRounds;
import dev.keymine.engine.search.region.round.SetCollector;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.ShuffleSlots;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Completes the negative cover for regions of the lattice, on whole rows. */
public final class RegionSearch {
  /** Shuffling a row costs about as much as this many splits of a row or comparisons of a pair. */
  public static final int WORK_PER_SHUFFLED_ROW = 64;

  /** On resident rows, the next pivot starts while the last threads finish the one before. */
  private static final int MIN_RESIDENT_SLOT_COUNT = 2;

  /** Beyond that, a pivot keeps this many threads busy, and may need this much of the pool. */
  private static final int THREADS_PER_SLOT = 5;

  private static final long BYTES_PER_SLOT = 1L << 30;

  private final ClusterSession session;
  private final SearchState state;
  private final Shuffler shuffler;
  private final SetCollector collector;
  private final StreamFactory streams;
  private final FingerprintValidator narrow;
  private final RegionTaskShuffler wide;

  public RegionSearch(
      ClusterSession session, SearchState state, RowSample sample, Shuffler shuffler) {
    this.session = session;
    this.state = state;
    this.shuffler = shuffler;
    collector = new SetCollector(session, state);
    streams = new StreamFactory(session, session.table, state.space);
    narrow = new FingerprintValidator(session, state, sample, shuffler, streams);
    if (state.hasReducedColumns()) {
      shuffler.keepRows(streams.createLayout(state.space.getRepeatingColumns()));
    }
    wide = new RegionTaskShuffler(session, state, sample, shuffler, collector, narrow);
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
    RegionTask task = new RegionTask(region, lhs, List.of());
    var _ = wide.searchTask(task, /* balanced= */ true, new TaskProgress(task, _ -> {}));
  }

  /** Finishes {@code tasks}, several at once, and then what they leave for heavy values. */
  public void searchTasks(List<RegionTask> tasks) {
    List<RegionTask> open = tasks;
    for (int depth = 0; !open.isEmpty(); depth++) {
      boolean balanced = depth == 0;
      open =
          ShuffleSlots.mapConcurrently(
                  open,
                  shuffler.countConcurrentShuffles(),
                  task ->
                      takeTasks(wide.searchTask(task, balanced, new TaskProgress(task, _ -> {}))))
              .stream()
              .flatMap(List::stream)
              .toList();
    }
  }

  /**
   * Returns what {@code task} costs, in shuffles of all rows, if the rows of a heavy value are
   * shuffled again for each of {@code branchCount} branches.
   */
  public double estimateShuffleCount(RegionTask task, int branchCount) {
    return wide.estimateShuffleCount(task, branchCount);
  }

  private static List<RegionTask> takeTasks(@Nullable RegionSplit split) {
    List<RegionTask> tasks = new ArrayList<>();
    while (split != null && split.countTasks() > 0) {
      tasks.add(split.takeTask());
    }
    return tasks;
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
      return new RegionScheduler(
              state, root.get(), session.table.getDataId(), wide::searchTask, listener)
          .searchPivots(shuffler.countConcurrentShuffles());
    }
    if (RegionSplit.ofRoot(state, root.get()).countTasks() == 0) {
      return true;
    }
    // One reducer holds all rows, so a single shuffle serves every pivot.
    session.statistics.addCount("resident_searches", 1);
    AtomicBoolean finished = new AtomicBoolean();
    RegionRounds.Input input =
        new RegionRounds.Input(
            0, stream, streams.getWideColumns(empty), 1, RoundTask.UNLIMITED_PLANNING_WORK);
    shuffler.shuffleToOneReducer(
        new ShufflePlan(List.of(stream), new double[] {tableBytes}, 1),
        rows -> {
          RegionScheduler.TaskSearch search =
              (task, _, _) -> {
                try (RegionRounds rounds =
                    new RegionRounds(session, state, collector, task, input)) {
                  rounds.searchRows(rows);
                }
                collector.flushSets();
                return null;
              };
          finished.set(
              new RegionScheduler(state, root.get(), /* encodingId= */ "", search, listener)
                  .searchPivots(countResidentSlots()));
        });
    return finished.get();
  }

  private int countResidentSlots() {
    long count =
        Math.min(
            session.workers.getMaxThreadCount() / THREADS_PER_SLOT,
            session.workers.getMinMemoryBudget().totalBytes() / BYTES_PER_SLOT);
    return Math.max(MIN_RESIDENT_SLOT_COUNT, (int) count);
  }
}
