package dev.keymine.engine.validation.join;

import dev.keymine.lattice.SetList;
import java.util.Arrays;

/**
 * Chooses join keys such that every LHS contains one, by greedy weighted set cover. A key costs a
 * pass over the rows, and a test of each pair that agrees on it (journal/join-validation.md).
 */
final class JoinKeySelector {
  /** The time of testing a pair, in units of the time of hashing a row. */
  private static final double PAIR_COST = 5;

  /** A key is fitted to this many of the uncovered left-hand sides. */
  private static final int SAMPLE_SIZE = 2048;

  /**
   * A key under this cost takes a further column only if the logarithm of its coverage falls by at
   * most {@link #MAX_CHEAP_KEY_LOSS} of that of its cost, because the last sets are expensive to
   * cover.
   */
  private static final double CHEAP_KEY_COST = 32;

  private static final double MAX_CHEAP_KEY_LOSS = 0.7;

  /** Every column counts as this selective, in bits, so that no key stays empty. */
  private static final float MIN_SURPRISAL = 0.01f;

  private final AgreementModel model;
  private final long path;
  private final double partnerCount;
  private long[] sample = {};

  /**
   * Selects for groups that agree on {@code path}, in which a row has {@code partnerCount} others.
   */
  JoinKeySelector(AgreementModel model, long path, double partnerCount) {
    this.path = path;
    this.model = model;
    this.partnerCount = partnerCount;
  }

  /**
   * Covers the non-empty {@code sets}, in which those with the fewest possible keys come first. A
   * {@code thorough} selection takes about five times as long, and makes the joins a tenth faster.
   */
  long[] selectKeys(long[] sets, boolean thorough) {
    sample = new long[Math.min(SAMPLE_SIZE, sets.length)];
    return thorough ? improveKeys(coverGreedily(sets), sets) : coverGreedily(sets);
  }

  /**
   * Returns a column of each of {@code keys}, such that few columns are used and each splits a
   * group well. A surprisal beyond {@code usefulBits} is no gain.
   */
  static int[] chooseSharedColumns(
      long[] keys, AgreementModel model, long path, double usefulBits) {
    int[] columnByKey = new int[keys.length];
    for (int remainingCount = keys.length; remainingCount > 0; ) {
      int[] counts = new int[Long.SIZE];
      for (int i = 0; i < keys.length; i++) {
        countColumns(columnByKey[i] == 0 ? keys[i] : 0, counts);
      }
      int best = 0;
      double bestScore = 0;
      for (int column = 1; column < Long.SIZE; column++) {
        double bits = Math.clamp(model.estimateSurprisal(column, path), MIN_SURPRISAL, usefulBits);
        if (counts[column] * bits >= bestScore) {
          bestScore = counts[column] * bits;
          best = column;
        }
      }
      for (int i = 0; i < keys.length; i++) {
        if (columnByKey[i] == 0 && (keys[i] >>> best & 1) != 0) {
          columnByKey[i] = best;
          remainingCount--;
        }
      }
    }
    return columnByKey;
  }

  private static void countColumns(long set, int[] counts) {
    for (long rest = set; rest != 0; rest &= rest - 1) {
      counts[Long.numberOfTrailingZeros(rest)]++;
    }
  }

  /** Replaces each key by a cover of the sets that no other key covers, if that is cheaper. */
  private long[] improveKeys(long[] keys, long[] sets) {
    long[] coverCounts = new long[sets.length];
    for (long key : keys) {
      countCovered(key, sets, coverCounts, 1);
    }
    SetList improved = new SetList(1);
    long[] exclusive = new long[sets.length];
    for (long key : keys) {
      countCovered(key, sets, coverCounts, -1);
      int exclusiveCount = 0;
      for (int i = 0; i < sets.length; i++) {
        if (coverCounts[i] == 0) {
          exclusive[exclusiveCount++] = sets[i];
        }
      }
      long[] replacement = coverGreedily(Arrays.copyOf(exclusive, exclusiveCount));
      if (estimateCost(replacement) >= estimateCost(new long[] {key})) {
        replacement = new long[] {key};
      }
      for (long added : replacement) {
        countCovered(added, sets, coverCounts, 1);
      }
      improved.addAll(new long[][] {replacement}, replacement.length);
    }
    return improved.toArrays()[0];
  }

  private static void countCovered(long key, long[] sets, long[] coverCounts, long increment) {
    for (int i = 0; i < sets.length; i++) {
      long missing = key & ~sets[i];
      coverCounts[i] += ~((missing | -missing) >> 63) & increment;
    }
  }

  private long[] coverGreedily(long[] sets) {
    long[] uncovered = sets.clone();
    SetList keys = new SetList(1);
    for (int count = sets.length; count > 0; ) {
      int sampleSize = Math.min(count, SAMPLE_SIZE);
      System.arraycopy(uncovered, 0, sample, 0, sampleSize);
      long key = growKey(sampleSize);
      keys.add(new long[] {key});
      count = filterSets(uncovered, count, key, false);
    }
    return keys.toArrays()[0];
  }

  /** Returns the time for each row of joining on all {@code keys}, in units of hashing a row. */
  double estimateCost(long[] keys) {
    double cost = 0;
    for (long key : keys) {
      cost += computeCost(model.estimateSetSurprisal(key, path));
    }
    return cost;
  }

  private double computeCost(float surprisal) {
    return 1 + PAIR_COST * partnerCount / 2 * Math.pow(2, -surprisal);
  }

  /** Adds columns while that lowers the cost for each covered set of the sample. */
  private long growKey(int sampleSize) {
    long key = 0;
    float surprisal = 0;
    for (int count = sampleSize; ; ) {
      int[] frequencies = new int[Long.SIZE];
      for (int i = 0; i < count; i++) {
        countColumns(sample[i] & ~key, frequencies);
      }
      int bestColumn = -1;
      double bestLoss = computeCost(surprisal) < CHEAP_KEY_COST ? MAX_CHEAP_KEY_LOSS : 1;
      for (int column = 0; column < Long.SIZE; column++) {
        if (frequencies[column] == 0) {
          continue;
        }
        if (key == 0 && bestColumn < 0) {
          bestLoss = Double.POSITIVE_INFINITY;
        }
        double saving =
            Math.log(
                computeCost(surprisal) / computeCost(surprisal + estimateSurprisal(column, key)));
        double loss = Math.log((count + 0.01) / frequencies[column]) / saving;
        if (saving > 0 && loss < bestLoss) {
          bestLoss = loss;
          bestColumn = column;
        }
      }
      if (bestColumn < 0) {
        return key;
      }
      surprisal += estimateSurprisal(bestColumn, key);
      key |= 1L << bestColumn;
      count = filterSets(sample, count, key, true);
    }
  }

  private float estimateSurprisal(int column, long key) {
    return Math.max(MIN_SURPRISAL, model.estimateSurprisal(column, key | path));
  }

  /** Keeps the sets that contain {@code key}, or those that do not, and returns their number. */
  private static int filterSets(long[] sets, int count, long key, boolean containing) {
    int keptCount = 0;
    int inversion = containing ? 1 : 0;
    for (int i = 0; i < count; i++) {
      long missing = key & ~sets[i];
      sets[keptCount] = sets[i];
      keptCount += (int) ((missing | -missing) >>> 63) ^ inversion;
    }
    return keptCount;
  }
}
