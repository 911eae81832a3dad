package dev.keymine.engine.discovery;

import java.util.Arrays;

/**
 * Estimates the rest of a band from its finished pivots. The first pivots have few candidates and
 * take next to no time, and those that need a wide shuffle take about the same time each: more
 * selective ones have more candidates, but smaller groups (journal/bands.md).
 */
final class BandProgress {
  /** A pivot with this many left-hand sides counts as one that has needed a wide shuffle. */
  private static final int MIN_COSTLY_ITEM_COUNT = 64;

  /** Fewer costly pivots give no estimate, since the following ones run concurrently with them. */
  private static final int MIN_COSTLY_PIVOT_COUNT = 3;

  /** The band's pivots, less the unique columns, which need no shuffle. */
  private final int[] pivots;

  private int costlyPivotCount;

  BandProgress(SearchSpace space, int[] pivots) {
    this.pivots =
        Arrays.stream(pivots).filter(bit -> !space.uniqueColumns().contains(bit)).toArray();
  }

  /** Records that {@code pivot} has finished, and returns the remaining seconds, or -1. */
  double estimateRemainingSeconds(
      int pivot, int itemCount, int runningPartCount, double elapsedSeconds) {
    costlyPivotCount += itemCount >= MIN_COSTLY_ITEM_COUNT ? 1 : 0;
    long remainingCount = Arrays.stream(pivots).filter(bit -> bit > pivot).count();
    // Each running part is taken to be half of a pivot that is done.
    double startedCount = Math.min(runningPartCount, remainingCount) / 2.0;
    return costlyPivotCount < MIN_COSTLY_PIVOT_COUNT
        ? -1
        : elapsedSeconds
            / (costlyPivotCount + startedCount)
            * ((double) remainingCount - startedCount);
  }
}
