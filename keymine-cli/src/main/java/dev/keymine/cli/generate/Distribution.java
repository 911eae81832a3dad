package dev.keymine.cli.generate;

/**
 * A distribution of value ids below {@code size}, in which {@code specialShare} of the samples are
 * replaced with {@code specialId}.
 */
public record Distribution(
    Shape shape, long size, double logSize, long specialId, double specialShare) {
  public static final long NULL_ID = -1;

  public enum Shape {
    UNIFORM,
    /** Low ids are more frequent: the first quarter of the ids has half of the rows. */
    SKEWED,
    /** Zipf's law with exponent 1, with the ranks scattered over the ids. */
    ZIPF
  }

  public static Distribution createUniform(long size) {
    return new Distribution(Shape.UNIFORM, size, 0, 0, 0);
  }

  public static Distribution createSkewed(long size) {
    return new Distribution(Shape.SKEWED, size, 0, 0, 0);
  }

  public static Distribution createZipf(long size) {
    return new Distribution(Shape.ZIPF, size, StrictMath.log((double) size + 1), 0, 0);
  }

  public Distribution withNulls(double share) {
    return withValue(NULL_ID, share);
  }

  public Distribution withValue(long id, double share) {
    return new Distribution(shape, size, logSize, id, share);
  }

  /** Maps 64 uniform bits to an id or {@link #NULL_ID}, identically on every JVM. */
  public long sampleId(long bits) {
    if (specialShare > 0 && toFraction(Mixing.hash(specialId, bits)) < specialShare) {
      return specialId;
    }
    return switch (shape) {
      case UNIFORM -> Math.unsignedMultiplyHigh(bits, size);
      case SKEWED -> Math.unsignedMultiplyHigh(Math.unsignedMultiplyHigh(bits, bits), size);
      case ZIPF -> {
        // Math.exp may differ between the interpreter and compiled code, which would break rules.
        long rank = (long) StrictMath.exp(toFraction(bits) * logSize);
        yield Mixing.permuteValue(size, Math.min(rank, size) - 1, size);
      }
    };
  }

  private static double toFraction(long bits) {
    return (double) (bits >>> 11) * 0x1p-53;
  }
}
