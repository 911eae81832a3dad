package dev.keymine.engine.discovery;

import dev.keymine.lattice.ColumnSet;
import java.util.SplittableRandom;

/**
 * Chooses how deep each band of levels goes. Every band repeats the shuffles, so a result of
 * moderate size is searched in one. A larger one takes bands that each multiply the work, which
 * gives whole levels early at a small share of the total cost (journal/bands.md).
 *
 * <p>The sizes are those of a model, in which columns are independent unless one determines the
 * other, and a set of them is a key once no two rows are expected to agree on it.
 */
final class BandPlanner {

  /** Each band has at least this many times the keys of the one before. */
  private static final double BAND_GROWTH = 3;

  /** The first band has at most this many sets of columns. */
  private static final double MAX_FIRST_BAND_SET_COUNT = 100_000;

  private static final int MAX_FIRST_BAND_LEVEL = 3;

  /**
   * The fewer rows a table has below this, the more its correlations make the model overestimate.
   */
  private static final double MIN_RELIABLE_ROW_COUNT = 1e6;

  /** The random paths of the estimate, times the square of the column count. */
  private static final int PROBE_WORK = 1 << 22;

  private final SearchSpace space;
  private final long maxSingleBandKeyCount;
  private final long rowCount;
  private final double keyBits;
  private final int[] columns;

  /** By bit, the surprisal of agreeing on it for rows that agree on what it determines. */
  private final double[] ownBits;

  /** By level, the estimated keys of at most that many columns. */
  private final double[] keyCounts;

  BandPlanner(SearchSpace space, long rowCount, long maxSingleBandKeyCount) {
    this.maxSingleBandKeyCount = maxSingleBandKeyCount;
    this.space = space;
    this.rowCount = rowCount;
    keyBits = Math.log(rowCount * (rowCount - 1.0) / 2) / Math.log(2);
    columns = space.getRepeatingColumns().toArray();
    ownBits = space.selectivityBits().clone();
    for (int bit : columns) {
      for (int determined : space.weights().closures().get(bit).without(bit).toArray()) {
        ownBits[bit] = Math.max(0, ownBits[bit] - ownBits[determined]);
      }
    }

    keyCounts = new double[columns.length + 2];
    SplittableRandom random = new SplittableRandom(1);
    int probeCount =
        Math.clamp(PROBE_WORK / ((long) columns.length * columns.length + 1), 16, 1024);
    for (int probe = 0; probe < probeCount && columns.length > 0; probe++) {
      probePath(random, 1.0 / probeCount);
    }
    for (int level = 1; level < keyCounts.length; level++) {
      keyCounts[level] += keyCounts[level - 1];
    }
  }

  /** Returns the estimated keys of at most {@code level} columns. */
  private double estimateKeyCount(int level) {
    return keyCounts[Math.min(level, keyCounts.length - 1)];
  }

  /**
   * Returns whether the estimate asks for bands, but the result may well be small enough for one.
   */
  boolean mayFitOneBand(int targetLevel) {
    double ratio = estimateKeyCount(targetLevel) / (double) maxSingleBandKeyCount;
    return ratio > 1 && ratio <= MIN_RELIABLE_ROW_COUNT / (double) rowCount;
  }

  /** Returns the last level of the band after {@code checkedLevel}, at most {@code targetLevel}. */
  int chooseLevel(int checkedLevel, int targetLevel) {
    double targetCount = estimateKeyCount(targetLevel);
    if (targetCount <= (double) maxSingleBandKeyCount) {
      return targetLevel;
    }
    int level = checkedLevel + 1;
    while (level < MAX_FIRST_BAND_LEVEL && countSets(level + 1) <= MAX_FIRST_BAND_SET_COUNT) {
      level++;
    }
    double minCount = BAND_GROWTH * estimateKeyCount(checkedLevel);
    while (level < targetLevel && estimateKeyCount(level) < Math.min(minCount, targetCount)) {
      level++;
    }
    return BAND_GROWTH * estimateKeyCount(level) > targetCount ? targetLevel : level;
  }

  private double countSets(int size) {
    double count = 1;
    for (int i = 0; i < size; i++) {
      count = count * (columns.length - i) / (i + 1);
    }
    return count;
  }

  /**
   * Follows one random path of the tree of sets, by decreasing column, and adds the keys that it
   * stands for (Knuth's estimator). Selective columns are drawn more often, since they end in keys.
   */
  private void probePath(SplittableRandom random, double startWeight) {
    ColumnSet closure = space.getEmptySet();
    double totalBits = 0;
    double minGain = Double.POSITIVE_INFINITY;
    double weight = startWeight;
    double[] gains = new double[columns.length];
    for (int end = columns.length, size = 1; ; size++) {
      double chanceSum = 0;
      int chosen = -1;
      for (int i = 0; i < end; i++) {
        gains[i] = sumOwnBits(space.weights().closures().get(columns[i]).minus(closure));
        double excessBits = totalBits + gains[i] - keyBits;
        if (excessBits >= 0) {
          keyCounts[size] += excessBits < minGain ? weight : 0;
        } else if (gains[i] > 0) {
          chanceSum += getChance(i);
          chosen = random.nextDouble() * chanceSum < getChance(i) ? i : chosen;
        }
      }
      if (chosen < 0) {
        return;
      }
      weight *= chanceSum / getChance(chosen);
      totalBits += gains[chosen];
      minGain = Math.min(minGain, gains[chosen]);
      closure = closure.union(space.weights().closures().get(columns[chosen]));
      end = chosen;
    }
  }

  private static double getChance(int columnIndex) {
    return Math.pow(columnIndex + 1.0, 4);
  }

  private double sumOwnBits(ColumnSet set) {
    double sum = 0;
    for (int bit : set.toArray()) {
      sum += ownBits[bit];
    }
    return sum;
  }
}
