package dev.keymine.kernel.region;

/**
 * Thresholds of a reducer's search; journal/shared-plans.md has their measurements.
 *
 * @param chunkRowCount a larger group is cut into pieces before it is split; below 32,768
 * @param maxPairedGroupSize all pairs of a group of at most this many rows are compared
 * @param planCost what planning a node costs beyond its agree sets, in scanned sets
 * @param forcesScreens whether groups are screened whatever that costs in time and memory; for
 *     tests
 * @param screenOverrunFactor a group is split after all once the pairs that pass its screen cost
 *     this many times the estimate
 */
public record RoundLimits(
    int chunkRowCount,
    int maxPairedGroupSize,
    int planCost,
    boolean forcesScreens,
    int screenOverrunFactor) {
  public static final RoundLimits DEFAULT =
      new RoundLimits(8192, 7, 4096, /* forcesScreens= */ false);

  public RoundLimits {
    // GroupSplitter has positions of 16 bits.
    if (chunkRowCount > Short.MAX_VALUE) {
      throw new IllegalArgumentException("chunkRowCount=" + chunkRowCount + " is not below 32,768");
    }
  }

  public RoundLimits(
      int chunkRowCount, int maxPairedGroupSize, int planCost, boolean forcesScreens) {
    this(chunkRowCount, maxPairedGroupSize, planCost, forcesScreens, 2);
  }
}
