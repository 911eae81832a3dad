package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.GroupRefiner;
import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.lattice.ColumnWeights;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Estimates the surprisal, in bits, that two rows of one group agree on some columns. Each column
 * is conditioned on the one other column that predicts it best. It steers the choice of join keys,
 * and any values give the same result.
 */
final class AgreementModel {
  static final int SIZE_BYTES = Float.BYTES * Long.SIZE * Long.SIZE;

  private static final int SAMPLE_ROW_COUNT = 2048;
  private static final int SAMPLED_PAIRS_PER_COLUMN = 512;

  /** The column that stands for no condition. */
  private static final int NO_COLUMN = 0;

  /** By column, and by the column on which the rows are known to agree. */
  private final float[][] surprisals = new float[Long.SIZE][Long.SIZE];

  private final ColumnView view;
  private final RowComparator comparator;
  private final long path;

  // The sample, until the model is fitted.
  private long[] records;
  private Groups groups;
  private final double partnerCount;

  /** Samples the first few of {@code sources}, whose groups agree on {@code path}. */
  AgreementModel(ColumnView view, long path, List<RowSource> sources) {
    this.view = view;
    this.path = path;
    comparator = view.comparator;
    int wordCount = comparator.getWordCount();
    long sourceRowCount = 0;
    for (int i = 0; i < sources.size() && sourceRowCount < SAMPLE_ROW_COUNT; i++) {
      sourceRowCount += sources.get(i).rowCount();
    }
    int sampleSize = (int) Math.min(sourceRowCount, SAMPLE_ROW_COUNT);
    records = new long[sampleSize * wordCount + 1];
    SplittableRandom random = new SplittableRandom(1);
    long sourceStart = 0;
    for (int i = 0, sourceIndex = 0; i < sampleSize; i++) {
      long row =
          random.nextLong(sourceRowCount * i / sampleSize, sourceRowCount * (i + 1) / sampleSize);
      while (row >= sourceStart + sources.get(sourceIndex).rowCount()) {
        sourceStart += sources.get(sourceIndex++).rowCount();
      }
      // Neighbours in a table are often alike, so the sample is shuffled.
      int position = random.nextInt(i + 1) * wordCount;
      System.arraycopy(records, position, records, i * wordCount, wordCount);
      RowSource source = sources.get(sourceIndex);
      System.arraycopy(
          source.records(),
          source.offsets().applyAsInt((int) (row - sourceStart)),
          records,
          position,
          wordCount);
    }
    groups =
        new GroupRefiner()
            .refineByAll(
                records,
                Groups.createSingle(sampleSize, wordCount),
                comparator,
                ColumnView.listColumns(path));
    partnerCount = 2.0 * groups.countPairs() / sampleSize * sourceRowCount / sampleSize;
  }

  /** Returns the mean number of other rows in the group of a row. */
  double getPartnerCount() {
    return partnerCount;
  }

  /** Fits the model to the LHS columns, and releases the sample. */
  void fitColumns() {
    int[] columns = ColumnView.listColumns(view.lhsColumns & ~path);
    for (float[] byCondition : surprisals) {
      Arrays.fill(byCondition, Float.POSITIVE_INFINITY);
    }
    GroupRefiner refiner = new GroupRefiner();
    double pairCount = Math.max(1, groups.countPairs());
    Groups refined = new Groups();
    for (int given : columns) {
      refiner.refineGroups(records, groups, comparator, given, refined);
      // What is too rare for the sample is taken from the whole table.

      double probability =
          Math.max(
              (refined.countPairs() - 1) / pairCount,
              ColumnWeights.toProbability(view.getClosureWeight(given) + 1));
      surprisals[given][NO_COLUMN] = toSurprisal(probability);
      double[] rates = measureAgreementRates(refined);
      for (int column : columns) {
        surprisals[column][given] = toSurprisal(rates[column]);
      }
    }
    records = new long[0];
    groups = new Groups();
  }

  /** Returns the surprisal of agreeing on {@code column} for rows that agree on {@code given}. */
  float estimateSurprisal(int column, long given) {
    float[] byCondition = surprisals[column];
    float least = byCondition[NO_COLUMN];
    for (long rest = given; rest != 0; rest &= rest - 1) {
      least = Math.min(least, byCondition[Long.numberOfTrailingZeros(rest)]);
    }
    return least;
  }

  /** Returns the surprisal of agreeing on {@code set} for rows that agree on {@code given}. */
  float estimateSetSurprisal(long set, long given) {
    float sum = 0;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      sum += estimateSurprisal(Long.numberOfTrailingZeros(rest), (set & ~rest) | given);
    }
    return sum;
  }

  /** Returns, by column, the share of the pairs within {@code refined} that agree on it. */
  private double[] measureAgreementRates(Groups refined) {
    double[] rates = new double[Long.SIZE];
    long[] agreeSet = new long[1];
    double totalWeight = 0;
    int sampledCount = 0;
    int stride = 1 + refined.getRowCount() / SAMPLED_PAIRS_PER_COLUMN;
    for (int i = 1, group = 0; i < refined.getRowCount(); i += stride) {
      while (refined.ends[group] <= i) {
        group++;
      }
      int start = refined.getStart(group);
      int partner = i == start ? refined.ends[group] - 1 : i - 1;
      comparator.computeAgreeSet(
          records, refined.rows[partner], refined.rows[i], comparator.getWordCount(), agreeSet);
      // One partner stands for all other rows of the group.
      int weight = refined.ends[group] - start - 1;
      for (long rest = agreeSet[0]; rest != 0; rest &= rest - 1) {
        rates[Long.numberOfTrailingZeros(rest)] += weight;
      }
      totalWeight += weight;
      sampledCount++;
    }
    for (int column = 0; column < Long.SIZE && sampledCount > 0; column++) {
      // One agreeing pair is no evidence of a correlation.
      rates[column] = Math.max(0, rates[column] / totalWeight - 1.0 / sampledCount);
    }
    return rates;
  }

  private static float toSurprisal(double probability) {
    return (float) (-Math.log(probability) / Math.log(2));
  }
}
