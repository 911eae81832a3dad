package dev.keymine.engine.search;

import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.PairRegion;

/**
 * Chooses each pass of the search from counted work, never from the clock.
 *
 * <p>The <em>main pass</em> searches all levels at once, and has no whole level until it ends. A
 * <em>bounded pass</em> searches only the low levels, which people act on, and which a stopped job
 * keeps.
 *
 * @param columnCount the columns that a composite LHS can have
 * @param largeTableWork a table whose shuffles take more work starts with a bounded pass
 * @param shortJobWork a main pass of at most this much work needs no bounded pass
 * @param boundedPassDelayWork the work of the main pass before the bounded pass of a large table,
 *     or 0
 */
record SearchPlanner(
    long rowCount,
    int columnCount,
    int targetLevel,
    double largeTableWork,
    double shortJobWork,
    double boundedPassDelayWork) {
  /** On one worker, the bounded pass of a smaller table can cost as much as its main pass. */
  private static final int LARGE_TABLE_FACTOR = 3;

  /**
   * On a cluster, a unit of work takes this many times as long, since reducers repeat the plans.
   */
  private static final int CLUSTER_WORK_DIVISOR = 3;

  private static final int MAX_LARGE_LEVEL_BOUND = 4;
  private static final double MAX_LARGE_BOUNDED_PASS_SET_COUNT = 1e6;

  /**
   * From a baseline, a large bounded pass follows the work of one shuffle for this many columns.
   */
  private static final int COLUMNS_PER_BOUNDED_PASS_SHUFFLE = 4;

  /** A bounded pass is expected to take this many times the work of the one before. */
  private static final int BOUNDED_PASS_GROWTH = 3;

  /** The main pass does this many times the work of all later bounded passes. */
  private static final int MAIN_WORK_PER_BOUNDED_PASS_WORK = 8;

  /**
   * A search of the levels up to {@code level}.
   *
   * @param workLimit no pivot is started after this much work
   * @param backgroundLevel that of the {@link BackgroundPass} beside this pass, or 0
   */
  record Pass(int level, double workLimit, int backgroundLevel, String reason) {}

  /** The work so far of the main pass, of all bounded passes, and of the last bounded pass. */
  record Work(
      double main, double boundedPasses, double lastBoundedPass, boolean endsWithBoundedPass) {
    static final Work NONE = new Work(0, 0, 0, /* endsWithBoundedPass= */ false);

    Work addMain(double work) {
      return new Work(
          main + work, boundedPasses, lastBoundedPass, /* endsWithBoundedPass= */ false);
    }

    Work addBoundedPass(double work) {
      return new Work(main, boundedPasses + work, work, /* endsWithBoundedPass= */ true);
    }
  }

  static SearchPlanner create(
      JobContext job, WorkerRegistry workers, SearchState state, int targetLevel) {
    double workerWork = (double) job.config.shortJobWorkPerThread() * workers.getMaxThreadCount();
    double clusterFactor = (double) workers.listReducerIds().size() / CLUSTER_WORK_DIVISOR;
    double shortJobWork = workerWork * Math.max(1, clusterFactor);
    int columnCount = state.space.getRepeatingColumns().size();
    boolean inheritsCover = state.pairScope != null && state.pairScope.keepsMostSets();
    if (inheritsCover && !state.canUnpackCover()) {
      // Enumerating this cover takes long whatever the counted work, and stores no interim levels.
      return new SearchPlanner(
          job.rowCount,
          columnCount,
          targetLevel,
          /* largeTableWork= */ 0,
          shortJobWork,
          /* boundedPassDelayWork= */ 0);
    }
    // From a baseline, the main pass can cost less than a bounded pass, which shuffles the old rows
    // too.
    double delayWork =
        (double) RegionSearch.WORK_PER_SHUFFLED_ROW
            * job.rowCount
            * columnCount
            / COLUMNS_PER_BOUNDED_PASS_SHUFFLE;
    return new SearchPlanner(
        job.rowCount,
        columnCount,
        targetLevel,
        workerWork * Math.max(LARGE_TABLE_FACTOR, clusterFactor),
        shortJobWork,
        inheritsCover ? Math.max(shortJobWork, delayWork) : 0);
  }

  /** Returns the pass that follows when the levels up to {@code checkedLevel} are whole. */
  Pass planPass(int checkedLevel, Work work, boolean allowsBackgroundPass) {
    double shuffleWork = (double) RegionSearch.WORK_PER_SHUFFLED_ROW * rowCount;
    return shuffleWork * columnCount > largeTableWork
        ? planForLargeTable(checkedLevel, work, allowsBackgroundPass)
        : planForSmallTable(checkedLevel, work);
  }

  /** Each bounded pass repeats many shuffles, so there is only one. */
  private Pass planForLargeTable(int checkedLevel, Work work, boolean allowsBackgroundPass) {
    int level = chooseLevelBound();
    if (checkedLevel >= level || level >= targetLevel) {
      return planMainPass(Double.POSITIVE_INFINITY);
    }
    if (work.main < boundedPassDelayWork) {
      return planMainPass(boundedPassDelayWork - work.main);
    }
    // A pass with a level limit lists its candidates, and finishes no pivot meanwhile.
    return allowsBackgroundPass && targetLevel == PairRegion.UNLIMITED && level < columnCount
        ? new Pass(
            targetLevel,
            Double.POSITIVE_INFINITY,
            level,
            "the table is large, so the low levels are also searched meanwhile")
        : planBoundedPass(level, "the table is large, so the low levels go first");
  }

  private Pass planForSmallTable(int checkedLevel, Work work) {
    double workBeforeBoundedPass =
        Math.max(
            shortJobWork,
            MAIN_WORK_PER_BOUNDED_PASS_WORK
                * (work.boundedPasses + BOUNDED_PASS_GROWTH * work.lastBoundedPass));
    boolean hasBoundedPass = checkedLevel + 1 < Math.min(targetLevel, columnCount);
    // A bounded pass also lists all its items, which is not counted and dominates at deep levels.
    boolean mayStartBoundedPass = !work.endsWithBoundedPass || checkedLevel < MAX_LARGE_LEVEL_BOUND;
    if (hasBoundedPass && mayStartBoundedPass && work.main > workBeforeBoundedPass) {
      return planBoundedPass(
          checkedLevel + 1, "one more level costs little beside the work so far");
    }
    return planMainPass(
        hasBoundedPass
            ? Math.max(workBeforeBoundedPass - work.main, work.main)
            : Double.POSITIVE_INFINITY);
  }

  private Pass planMainPass(double workLimit) {
    return new Pass(targetLevel, workLimit, 0, "the candidates are too many for single checks");
  }

  Pass planBoundedPass(int level, String reason) {
    return new Pass(getLevelBound(level), Double.POSITIVE_INFINITY, 0, reason);
  }

  /**
   * No LHS has more than {@code columnCount} columns, so a bounded pass of that level ends the
   * search.
   */
  int getLevelBound(int level) {
    return level >= columnCount ? targetLevel : level;
  }

  private int chooseLevelBound() {
    int level = 1;
    double setCount = columnCount * (columnCount - 1) / 2.0;
    for (; level < MAX_LARGE_LEVEL_BOUND && setCount <= MAX_LARGE_BOUNDED_PASS_SET_COUNT; level++) {
      setCount = setCount * (columnCount - level - 1) / (level + 2);
    }
    return level;
  }
}
