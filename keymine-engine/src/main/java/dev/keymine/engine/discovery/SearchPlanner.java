package dev.keymine.engine.discovery;

import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.discovery.regions.RegionSearch;
import dev.keymine.engine.driver.ClusterSession;

/**
 * Chooses each pass of the search from counted work, never from the clock.
 *
 * <p>The <em>main pass</em> searches all levels at once, and has no whole level until it ends. A
 * <em>band</em> searches only the low levels, which people act on, and which a stopped job keeps.
 *
 * @param columnCount the columns that a composite LHS can have
 * @param largeTableWork a table whose shuffles take more work starts with a band
 * @param shortJobWork a main pass of at most this much work needs no band
 * @param bandDelayWork the work of the main pass before the band of a large table, or 0
 */
record SearchPlanner(
    long rowCount,
    int columnCount,
    int targetLevel,
    double largeTableWork,
    double shortJobWork,
    double bandDelayWork) {

  /** On one worker, the band of a smaller table can cost as much as its main pass. */
  private static final int LARGE_TABLE_FACTOR = 3;

  /**
   * On a cluster, a unit of work takes this many times as long, since reducers repeat the plans.
   */
  private static final int CLUSTER_WORK_DIVISOR = 3;

  private static final int MAX_LARGE_BAND_LEVEL = 4;
  private static final double MAX_LARGE_BAND_SET_COUNT = 1e6;

  /** From a baseline, a large band follows the work of one shuffle for this many columns. */
  private static final int COLUMNS_PER_BAND_SHUFFLE = 4;

  /** A band is expected to take this many times the work of the one before. */
  private static final int BAND_GROWTH = 3;

  /** The main pass does this many times the work of all later bands. */
  private static final int MAIN_WORK_PER_BAND_WORK = 8;

  /**
   * A search of the levels up to {@code level}.
   *
   * @param workLimit no pivot is started after this much work
   */
  record Pass(int level, double workLimit, String reason) {}

  /** The work so far of the main pass, of all bands, and of the last band. */
  record Work(double main, double bands, double lastBand, boolean endsWithBand) {
    static final Work NONE = new Work(0, 0, 0, /* endsWithBand= */ false);

    Work addMain(double work) {
      return new Work(main + work, bands, lastBand, /* endsWithBand= */ false);
    }

    Work addBand(double work) {
      return new Work(main, bands + work, work, /* endsWithBand= */ true);
    }
  }

  static SearchPlanner create(ClusterSession session, SearchState state, int targetLevel) {
    double workerWork =
        (double) session.config.shortJobWorkPerThread() * session.workers.getMaxThreadCount();
    double clusterFactor = (double) session.workers.listReducerIds().size() / CLUSTER_WORK_DIVISOR;
    double shortJobWork = workerWork * Math.max(1, clusterFactor);
    int columnCount = state.space.getRepeatingColumns().size();
    boolean inheritsCover = state.pairScope != null && state.pairScope.keepsMostSets();
    if (inheritsCover && !state.canUnpackCover()) {
      // Enumerating this cover takes long whatever the counted work, and stores no interim levels.
      return new SearchPlanner(
          session.rowCount,
          columnCount,
          targetLevel,
          /* largeTableWork= */ 0,
          shortJobWork,
          /* bandDelayWork= */ 0);
    }
    // From a baseline, the main pass can cost less than a band, which shuffles the old rows too.
    double delayWork =
        (double) RegionSearch.WORK_PER_SHUFFLED_ROW
            * session.rowCount
            * columnCount
            / COLUMNS_PER_BAND_SHUFFLE;
    return new SearchPlanner(
        session.rowCount,
        columnCount,
        targetLevel,
        workerWork * Math.max(LARGE_TABLE_FACTOR, clusterFactor),
        shortJobWork,
        inheritsCover ? Math.max(shortJobWork, delayWork) : 0);
  }

  /** Returns the pass that follows when the levels up to {@code checkedLevel} are whole. */
  Pass planPass(int checkedLevel, Work work) {
    double shuffleWork = (double) RegionSearch.WORK_PER_SHUFFLED_ROW * rowCount;
    return shuffleWork * columnCount > largeTableWork
        ? planForLargeTable(checkedLevel, work)
        : planForSmallTable(checkedLevel, work);
  }

  /** Each band repeats many shuffles, so there is only one. */
  private Pass planForLargeTable(int checkedLevel, Work work) {
    int level = chooseBandLevel();
    if (checkedLevel < level && level < targetLevel) {
      return work.main < bandDelayWork
          ? planMainPass(bandDelayWork - work.main)
          : planBand(level, "the table is large, so the low levels go first");
    }
    return planMainPass(Double.POSITIVE_INFINITY);
  }

  private Pass planForSmallTable(int checkedLevel, Work work) {
    double workBeforeBand =
        Math.max(
            shortJobWork, MAIN_WORK_PER_BAND_WORK * (work.bands + BAND_GROWTH * work.lastBand));
    boolean hasBand = checkedLevel + 1 < Math.min(targetLevel, columnCount);
    // A band also lists all its items, which is not counted and dominates at deep levels.
    boolean mayStartBand = !work.endsWithBand || checkedLevel < MAX_LARGE_BAND_LEVEL;
    if (hasBand && mayStartBand && work.main > workBeforeBand) {
      return planBand(checkedLevel + 1, "one more level costs little beside the work so far");
    }
    return planMainPass(
        hasBand ? Math.max(workBeforeBand - work.main, work.main) : Double.POSITIVE_INFINITY);
  }

  private Pass planMainPass(double workLimit) {
    return new Pass(targetLevel, workLimit, "the candidates are too many for single checks");
  }

  Pass planBand(int level, String reason) {
    return new Pass(getBandLevel(level), Double.POSITIVE_INFINITY, reason);
  }

  /** No LHS has more than {@code columnCount} columns, so a band of that level ends the search. */
  int getBandLevel(int level) {
    return level >= columnCount ? targetLevel : level;
  }

  private int chooseBandLevel() {
    int level = 1;
    double setCount = columnCount * (columnCount - 1) / 2.0;
    for (; level < MAX_LARGE_BAND_LEVEL && setCount <= MAX_LARGE_BAND_SET_COUNT; level++) {
      setCount = setCount * (columnCount - level - 1) / (level + 2);
    }
    return level;
  }
}
