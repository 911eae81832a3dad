package dev.keymine.engine.search.cost;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the strategies may spend that try to avoid or to shorten the search by regions.
 *
 * <p>That search finishes any table, so its cost on the present cover is the price to beat. Each
 * other strategy has a {@link Budget} of a share of it. Agree sets that refute candidates lower the
 * price, and a strategy gives way once it has spent its share of what is left. All costs are
 * counted work, in rows that are split and pairs that are compared. journal/cost-model.md has the
 * measurements. Not thread-safe.
 */
public final class CostModel {
  /** The bytes of a narrow shuffle that cost one unit of work. */
  public static final double NARROW_BYTES_PER_WORK = 4;

  /** The same for a wide shuffle on one worker, which neither sorts nor sends its records. */
  private static final double LOCAL_WIDE_BYTES_PER_WORK = 13;

  /** What a row of a wide shuffle costs apart from its codes. */
  private static final int WIDE_ROW_OVERHEAD_BYTES = 4;

  private static final double WORK_PER_THREAD_SECOND = 3e7;
  private static final int SCANNED_SETS_PER_WORK = 8;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final StreamFactory streams;
  private final int level;
  private @Nullable Estimate estimate;

  /** The cost of the regions on one version of the cover. */
  private record Estimate(long coverVersion, double shuffleWork, RegionCostEstimator reducers) {}

  /** What one strategy has spent, less what its results are known to have saved. */
  public final class Budget {
    private final String counterName;
    private final double share;
    private double spentWork;

    private Budget(String counterName, double share) {
      this.counterName = counterName;
      this.share = share;
    }

    /** Returns whether the strategy may spend {@code work}. */
    public boolean canSpend(double work) {
      double neededWork = (spentWork + work) / share;
      return neededWork <= 0 || neededWork <= estimateRegionWork(neededWork);
    }

    /** Returns the most work that {@link #canSpend} accepts, which may be negative. */
    public double getRemainingWork() {
      return share * estimateRegionWork() - spentWork;
    }

    public void addCost(double work) {
      spentWork += work;
      session.statistics.addCount(counterName, (long) work);
    }

    /** Credits work that the strategy has saved, and that the estimate does not include. */
    public void addYield(double work) {
      spentWork -= work;
    }
  }

  /** Creates the model for the left-hand sides of up to {@code level} columns. */
  public CostModel(ClusterSession session, SearchState state, RowSample sample, int level) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.level = level;
    streams = new StreamFactory(session, session.table, state.space);
  }

  /** Returns the most columns of an LHS that the job asks for. */
  public int getLevel() {
    return level;
  }

  /** Returns a budget of {@code share} of the regions' work, whose costs go to a job's counter. */
  public Budget createBudget(String counterName, double share) {
    return new Budget(counterName, share);
  }

  /**
   * Returns what the regions would spend on plans, whatever the rows, if {@code candidates} are all
   * that are left. Each column of an LHS is a node, whose plan scans the cover.
   */
  public double estimatePlanningWork(List<Item> candidates) {
    double nodeCount = candidates.stream().mapToInt(item -> item.lhs().size()).sum();
    return nodeCount * state.cover.countSets() / SCANNED_SETS_PER_WORK;
  }

  /** Returns the work of the search by regions on the present cover. */
  public double estimateRegionWork() {
    return estimateRegionWork(Double.POSITIVE_INFINITY);
  }

  /** Returns how long the search by regions would take on one worker. */
  public double estimateWorkerSeconds() {
    return estimateRegionWork() / WORK_PER_THREAD_SECOND / session.workers.getMaxThreadCount();
  }

  /** Returns the part of {@link #estimateRegionWork} that is not for shuffles. */
  public double estimateReducerWork() {
    return estimateRegionWork() - updateEstimate().shuffleWork;
  }

  /** Returns the work that all reducers do in one second. */
  public double estimateWorkPerSecond() {
    return WORK_PER_THREAD_SECOND
        * session.workers.getMaxThreadCount()
        * session.workers.listReducerIds().size();
  }

  /** Returns the pivots that a search by regions would start with. */
  public int countPivots() {
    return updateEstimate().reducers.getPivots().size();
  }

  /** Returns the estimate, or a lower bound of it that is at least {@code sufficientWork}. */
  private double estimateRegionWork(double sufficientWork) {
    Estimate current = updateEstimate();
    double shuffleWork = current.shuffleWork;
    double reducerWork = current.reducers.estimateWork(sufficientWork - shuffleWork);
    session.log.logDetail(() ->
        "regions shuffle_work=%.3g reducer_work=%.3g sufficient_work=%.3g"
            .formatted(shuffleWork, reducerWork, sufficientWork));
    return shuffleWork + reducerWork;
  }

  private Estimate updateEstimate() {
    long coverVersion = state.cover.getVersion();
    if (estimate == null || estimate.coverVersion != coverVersion) {
      RegionCostEstimator reducers =
          new RegionCostEstimator(state, sample, session.rowCount, state.getOpenRegion(level));
      estimate = new Estimate(coverVersion, estimateShuffleWork(reducers.getPivots()), reducers);
    }
    return estimate;
  }

  /** Returns the work of one wide shuffle for each of {@code pivots}. */
  private double estimateShuffleWork(List<Branch> pivots) {
    double rowBytes = 0;
    boolean isLocal = session.workers.listReducerIds().size() == 1;
    // One worker gets the rows of a bounded pass once.
    int shuffleCount = isLocal && level != PairRegion.UNLIMITED ? 1 : pivots.size();
    for (Branch pivot : pivots.subList(0, Math.min(shuffleCount, pivots.size()))) {
      ColumnSet columns = streams.getWideColumns(state.space.getEmptySet().with(pivot.column()));
      rowBytes += streams.createLayout(columns).getByteCount() + WIDE_ROW_OVERHEAD_BYTES;
    }
    return session.rowCount
        * rowBytes
        / (isLocal ? LOCAL_WIDE_BYTES_PER_WORK : NARROW_BYTES_PER_WORK);
  }
}
