package dev.keymine.lattice;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Predicts how many violations an item would have if nothing made it hold. An item with none, where
 * chance predicts many, is real; journal/accidental-items.md derives the estimates. All columns are
 * indexes of classes. Thread-safe.
 */
public final class ChanceModel {
  /**
   * With this margin, 1 in 20 tables has an accidental item of a given size that passes as real.
   */
  private static final double LOG_MARGIN = 3;

  private final long rowCount;
  private final double pairCount;
  private final List<ClassStatistics> classes;

  /** The classes from the fewest to the most distinct values. */
  private final int[] coarsestFirst;

  /** By LHS size, the logarithm of the number of possible items. */
  private final double[] logItemCounts;

  /** Without {@code classes}, no item counts as accidental. */
  public ChanceModel(long rowCount, List<ClassStatistics> classes) {
    this.rowCount = rowCount;
    this.classes = classes;
    pairCount = rowCount * (rowCount - 1.0) / 2;
    coarsestFirst =
        IntStream.range(1, classes.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> classes.get(index).distinctCount()))
            .mapToInt(index -> index)
            .toArray();
    logItemCounts = new double[classes.size() + 1];
    logItemCounts[0] = Math.log(classes.size());
    for (int i = 0; i < classes.size(); i++) {
      logItemCounts[i + 1] =
          logItemCounts[i] + Math.log(Math.max(1, (classes.size() - 1.0 - i) / (i + 1)));
    }
  }

  public boolean hasStatistics() {
    return !classes.isEmpty();
  }

  /** Returns whether one of all items with {@code lhsSize} columns could escape that prediction. */
  public boolean isAccidental(double expectedCount, int lhsSize) {
    return hasStatistics()
        && expectedCount < logItemCounts[Math.min(lhsSize, classes.size())] + LOG_MARGIN;
  }

  /**
   * Returns whether chance explains a dependency for which it predicts {@code expectedCount}
   * violations. The columns of a composite LHS are correlated in ways that pairwise rates do not
   * show, and that error grows with the table, so the margin does too.
   */
  public boolean isAccidental(int[] lhs, int rhs, double expectedCount) {
    if (isAccidental(expectedCount, lhs.length)) {
      return true;
    } else if (!hasStatistics() || lhs.length < 2) {
      return false;
    }
    int entity = findEntity(lhs, rhs);
    double entityCount = entity < 0 ? rowCount : classes.get(entity).distinctCount();
    return expectedCount < Math.sqrt(entityCount)
        || Arrays.stream(lhs).anyMatch(column -> nearlyHoldsOnSample(column, rhs));
  }

  /** Returns the pairs of rows that would agree on independent columns, up to the row count. */
  public double estimateCollisions(int[] key) {
    if (!hasStatistics()) {
      return 0;
    }
    double count = pairCount;
    for (int column : key) {
      count *= classes.get(column).agreeRate();
    }
    return Math.min(count, (double) rowCount);
  }

  /** Returns those of the collisions that the real key {@code otherKey} does not exclude. */
  public double estimateCollisionsBeyond(int[] key, int[] otherKey) {
    double count = 0;
    for (int column : otherKey) {
      count += Arrays.binarySearch(key, column) >= 0 ? 0 : estimateViolatingPairs(key, column);
    }
    return count;
  }

  /** Returns the independent violations. A single column may have its own class as {@code rhs}. */
  public double estimateViolations(int[] lhs, int rhs) {
    if (!hasStatistics()) {
      return 0;
    }
    double differenceRate = 1 - classes.get(rhs).agreeRate();
    double violatingPairCount = lhs.length == 1 ? 0 : estimateViolatingPairs(lhs, rhs);
    if (lhs.length > 1 && violatingPairCount < 1) {
      return violatingPairCount;
    }
    // The rows of one entity collide together, so each pair of entities is one trial.
    int entity = findEntity(lhs, rhs);
    ClassStatistics entities = entity < 0 ? null : classes.get(entity);
    double entityCount = entities == null ? rowCount : entities.distinctCount();
    double pairsPerTrial = Math.pow(rowCount / entityCount, 2);
    if (lhs.length > 1) {
      return Math.min(violatingPairCount / pairsPerTrial, entityCount * differenceRate);
    }
    ClassStatistics column = classes.get(lhs[0]);
    double rate = entity < 0 ? column.agreeRate() : getViolationRate(lhs[0], entity);
    double repeatCount =
        column.exact() && (entities == null || entities.exact())
            ? entityCount - column.distinctCount()
            : Math.min(entityCount, pairCount * rate / pairsPerTrial);
    return repeatCount * differenceRate;
  }

  /**
   * Returns whether the sample has next to no pair that agrees on {@code lhs} and not on {@code
   * rhs}.
   */
  public boolean holdsOnSample(int lhs, int rhs) {
    return lhs == rhs || getViolationRate(lhs, rhs) == 0;
  }

  /** A row that breaks a dependency differs from its partner as either member of a pair. */
  public boolean nearlyHoldsOnSample(int lhs, int rhs) {
    return getDifferenceShare(lhs, rhs) <= 2 * ClassStatistics.MAX_BROKEN_SHARE;
  }

  /** Returns the share of the pairs that agree on {@code lhs} that differ on {@code rhs}. */
  public double getDifferenceShare(int lhs, int rhs) {
    double agreeRate = classes.get(lhs).agreeRate();
    return agreeRate == 0 ? 0 : getViolationRate(lhs, rhs) / agreeRate;
  }

  /** Takes the dependence of {@code rhs} on the one column of {@code lhs} that predicts it best. */
  private double estimateViolatingPairs(int[] lhs, int rhs) {
    double count = pairCount;
    double differenceShare = 1;
    for (int column : lhs) {
      count *= classes.get(column).agreeRate();
      differenceShare = Math.min(differenceShare, getDifferenceShare(column, rhs));
    }
    return count * differenceShare;
  }

  /** Returns the coarsest other class that determines all columns of the item, or -1. */
  public int findEntity(int[] lhs, int rhs) {
    for (int entity : coarsestFirst) {
      boolean determinesAll = holdsOnSample(entity, rhs);
      for (int i = 0; i < lhs.length && determinesAll; i++) {
        determinesAll =
            entity != lhs[i]
                && holdsOnSample(entity, lhs[i])
                && classes.get(entity).distinctCount() >= classes.get(lhs[i]).distinctCount();
      }
      if (determinesAll) {
        return entity;
      }
    }
    return -1;
  }

  private double getViolationRate(int lhs, int rhs) {
    ClassStatistics statistics = classes.get(lhs);
    return statistics.violationRates().length == 0
        ? statistics.agreeRate() * (1 - classes.get(rhs).agreeRate())
        : statistics.violationRates()[rhs];
  }
}
