package dev.keymine.cli.generate;

import java.util.function.LongUnaryOperator;

/**
 * A distribution of value ids.
 *
 * @param size every sampled id is below it
 * @param sampler maps 64 uniform bits to an id or {@link #NULL_ID}, identically on every JVM
 */
record Distribution(long size, LongUnaryOperator sampler) {
  static final long NULL_ID = -1;

  static Distribution uniform(long size) {
    return new Distribution(size, bits -> Math.unsignedMultiplyHigh(bits, size));
  }

  /** Low ids are more frequent: the first quarter of the ids has half of the rows. */
  static Distribution skewed(long size) {
    return new Distribution(
        size, bits -> Math.unsignedMultiplyHigh(Math.unsignedMultiplyHigh(bits, bits), size));
  }

  /** Zipf's law with exponent 1, with the ranks scattered over the ids. */
  static Distribution zipf(long size) {
    double logSize = StrictMath.log((double) size + 1);
    return new Distribution(
        size,
        bits -> {
          // Math.exp may differ between the interpreter and compiled code, which would break rules.
          long rank = (long) StrictMath.exp(toFraction(bits) * logSize);
          return Mixing.permute(size, Math.min(rank, size) - 1, size);
        });
  }

  Distribution withNulls(double share) {
    return withValue(NULL_ID, share);
  }

  /** Replaces {@code share} of the samples with {@code id}. */
  Distribution withValue(long id, double share) {
    return new Distribution(
        size, bits -> toFraction(Mixing.hash(id, bits)) < share ? id : sampler.applyAsLong(bits));
  }

  private static double toFraction(long bits) {
    return (double) (bits >>> 11) * 0x1p-53;
  }
}
