package dev.keymine.engine.search.near;

import dev.keymine.engine.search.region.driver.RegionSearch;

/**
 * Estimates what the region of a nearly true rule costs, and what it saves the pivots, in units of
 * work. The constants are fitted to the measurements in journal/near-rules.md.
 *
 * @param totalLiftBits the sum over all left-hand sides that could get a region
 */
record NearRuleCosts(long rowCount, int pivotCount, double totalLiftBits) {
  // The reducers spend PIVOT_WORK_FACTOR * rowCount^PIVOT_WORK_EXPONENT on a row of a pivot.
  private static final double PIVOT_WORK_FACTOR = 1.5;
  private static final double PIVOT_WORK_EXPONENT = 0.2;

  /** A rule saves this share of the reducers' work for each bit of its lift. */
  private static final double GAIN_PER_LIFT_BIT = 0.01;

  /** All rules together save at most this share, since screens test the undecided ones. */
  private static final double MAX_TOTAL_GAIN = 0.2;

  /**
   * A rule's groups are large and its region has all columns, so a row costs more than a pivot's.
   */
  private static final double REGION_WORK_FACTOR = 2;

  /** For a row of the table: the narrow check, and the scan of the region's shuffle. */
  private static final double SCAN_WORK = 4;

  /** The feed and the plans of a region, whatever its rows. */
  private static final double PLANNING_WORK = 1 << 20;

  /** See {@link NearRuleSampler.Rules#liftBits}. */
  double estimateGain(double liftBits) {
    double share = liftBits * Math.min(GAIN_PER_LIFT_BIT, MAX_TOTAL_GAIN / totalLiftBits);
    return share * pivotCount * rowCount * estimatePivotRowWork();
  }

  /** Returns the cost of a rule whose conflicting values have {@code regionRowCount} rows. */
  double estimateCost(double regionRowCount) {
    double rowWork =
        RegionSearch.WORK_PER_SHUFFLED_ROW + REGION_WORK_FACTOR * estimatePivotRowWork();
    return PLANNING_WORK + SCAN_WORK * rowCount + rowWork * regionRowCount;
  }

  private double estimatePivotRowWork() {
    return PIVOT_WORK_FACTOR * Math.pow((double) rowCount, PIVOT_WORK_EXPONENT);
  }
}
