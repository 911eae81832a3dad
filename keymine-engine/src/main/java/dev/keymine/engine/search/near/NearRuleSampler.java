package dev.keymine.engine.search.near;

import dev.keymine.common.Compute;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the dependencies on one unselective column that few pairs of the sample violate. They need
 * not be real rules: two employees who were hired on the same day make one too.
 */
final class NearRuleSampler {
  /** At most this share of all pairs violates a rule. */
  private static final double MAX_VIOLATION_RATE = 1.0 / 256;

  /** Pairs that agree on the LHS differ on the RHS this many times less often than any pairs. */
  private static final int MIN_LIFT = 8;

  /** A more selective column is an early pivot, and so is in the regions of few others. */
  private static final double MAX_LHS_BITS = 12;

  /** An RHS is measured only if at most a quarter of this many pairs differ on it. */
  private static final int TRIAL_PAIR_COUNT = 64;

  private final SearchSpace space;
  private final RowSample sample;
  private final int[] columnIndexes;

  /**
   * The rules of one LHS.
   *
   * @param unviolatedRhs the members of {@code rhs} that no sampled pair violates
   * @param liftBits by member of {@code rhs}, log2 of how many times less often it differs in the
   *     pairs that agree on {@code lhs} than in all pairs
   */
  record Rules(ColumnSet lhs, ColumnSet rhs, ColumnSet unviolatedRhs, double[] liftBits) {
    /** Returns the highest lift of {@code members}, or 0 if there are none. */
    double findMaxLiftBits(ColumnSet members) {
      return Arrays.stream(members.toArray()).mapToDouble(bit -> liftBits[bit]).max().orElse(0);
    }
  }

  NearRuleSampler(SearchSpace space, RowSample sample) {
    this.space = space;
    this.sample = sample;
    columnIndexes = space.listFirstMembers();
  }

  /** Returns rules for members of {@code rhs}, from the empty LHS to the most selective one. */
  List<Rules> listRules(ColumnSet rhs, Compute compute) {
    int[] bits = space.getRepeatingColumns().toArray();
    double[] agreementRates = new double[space.getBitCount()];
    compute.runAll(
        bits.length,
        i -> agreementRates[bits[i]] = computeRate(sample.countValues(columnIndexes[bits[i] - 1])));
    ColumnSet repeatingRhs = rhs.intersect(space.getRepeatingColumns());
    ColumnSet constants =
        space
            .getEmptySet()
            .with(
                Arrays.stream(repeatingRhs.toArray())
                    .filter(bit -> agreementRates[bit] == 1)
                    .toArray());
    Rules[] rules = new Rules[bits.length + 1];
    rules[0] =
        new Rules(space.getEmptySet(), constants, constants, new double[agreementRates.length]);
    compute.runAll(
        bits.length, i -> rules[i + 1] = findRules(bits[i], repeatingRhs, agreementRates));
    return Arrays.stream(rules).filter(found -> !found.rhs.isEmpty()).toList();
  }

  private Rules findRules(int lhsBit, ColumnSet candidates, double[] agreementRates) {
    ColumnSet rhs = space.getEmptySet();
    ColumnSet unviolatedRhs = rhs;
    double[] liftBits = new double[agreementRates.length];
    double lhsRate = agreementRates[lhsBit];
    if (lhsRate >= Math.pow(2, -MAX_LHS_BITS)) {
      int lhsIndex = columnIndexes[lhsBit - 1];
      int[] previousRows = sample.countValues(lhsIndex).previousRows();
      for (int bit : candidates.minus(space.closures().get(lhsBit)).toArray()) {
        double differenceRate = 1 - agreementRates[bit];
        if (differenceRate > MAX_VIOLATION_RATE && passesTrial(previousRows, bit)) {
          double rate = lhsRate - computeRate(sample.countValues(lhsIndex, columnIndexes[bit - 1]));
          if (rate <= MAX_VIOLATION_RATE && rate * MIN_LIFT <= lhsRate * differenceRate) {
            rhs = rhs.with(bit);
            double lift = lhsRate * differenceRate / Math.max(rate, 1 / countPairs());
            liftBits[bit] = Math.log(Math.max(MIN_LIFT, lift)) / Math.log(2);
            unviolatedRhs = rate == 0 ? unviolatedRhs.with(bit) : unviolatedRhs;
          }
        }
      }
    }
    return new Rules(space.getEmptySet().with(lhsBit), rhs, unviolatedRhs, liftBits);
  }

  /** Compares the last rows with their {@code previousRows}. */
  private boolean passesTrial(int[] previousRows, int rhsBit) {
    long[] codes = sample.readColumn(columnIndexes[rhsBit - 1]);
    int pairCount = 0;
    int violationCount = 0;
    for (int row = previousRows.length - 1; row > 0 && pairCount < TRIAL_PAIR_COUNT; row--) {
      if (previousRows[row] >= 0) {
        pairCount++;
        violationCount += codes[row] == codes[previousRows[row]] ? 0 : 1;
      }
    }
    return 4 * violationCount <= pairCount;
  }

  /** Returns the share of the sampled pairs that agree. */
  private double computeRate(Frequencies frequencies) {
    return frequencies.pairCount() / countPairs();
  }

  private double countPairs() {
    double rowCount = sample.getRowCount();
    return Math.max(1, rowCount * (rowCount - 1) / 2);
  }
}
