package dev.keymine.testing.warehouse.values;

import java.util.function.LongUnaryOperator;

/** Functions from a uniform 64-bit hash to a value. StrictMath makes them platform-independent. */
public final class Distributions {
  private static final int QUANTILE_COUNT = 256;

  private Distributions() {}

  public static LongUnaryOperator createUniform(long cardinality) {
    return hash -> Hashing.toRange(hash, cardinality);
  }

  /** Returns ranks in [0, cardinality), by a piecewise linear inverse CDF of the power law. */
  public static LongUnaryOperator createZipf(long cardinality, double exponent) {
    double power = Math.abs(1 - exponent) < 0.01 ? 0.01 : 1 - exponent;
    double scale = StrictMath.pow((double) (cardinality + 1), power) - 1;
    double[] quantiles = new double[QUANTILE_COUNT + 1];
    for (int index = 0; index <= QUANTILE_COUNT; index++) {
      quantiles[index] = StrictMath.pow(1 + scale * index / QUANTILE_COUNT, 1 / power) - 1;
    }
    return hash -> {
      double scaledFraction = Hashing.toFraction(hash) * QUANTILE_COUNT;
      int index = (int) scaledFraction;
      double width = quantiles[index + 1] - quantiles[index];
      return Math.min(
          cardinality - 1, (long) (quantiles[index] + width * (scaledFraction - index)));
    };
  }

  /** Returns a right-skewed distribution on [0, bound) with its mode above zero. */
  public static LongUnaryOperator createRightSkewed(long bound) {
    return hash -> {
      double product = (hash >>> 32) * 0x1.0p-32 * ((hash & 0xFFFFFFFFL) * 0x1.0p-32);
      return (long) (bound * product * (0.1 + 0.9 * product)) + bound / 200;
    };
  }

  /** Returns {@code value} with probability {@code share}, and otherwise samples {@code base}. */
  public static LongUnaryOperator mixValue(long value, double share, LongUnaryOperator base) {
    return hash ->
        Hashing.toFraction(hash) < share ? value : base.applyAsLong(Hashing.mixBits(hash));
  }
}
