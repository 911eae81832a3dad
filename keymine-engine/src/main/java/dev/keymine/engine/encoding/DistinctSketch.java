package dev.keymine.engine.encoding;

import dev.keymine.storage.ColumnValues;

/**
 * A HyperLogLog sketch of some of a column's values. It only sizes dictionaries, and never decides
 * a result.
 *
 * @param valueCount the values added, repeated ones included
 * @param registers empty if {@code valueCount} is 0
 */
public record DistinctSketch(long valueCount, long valueBytes, int maxLength, byte[] registers) {
  static final DistinctSketch EMPTY = new DistinctSketch(0, 0, 0, new byte[0]);

  private static final int INDEX_BITS = 8;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final double BIAS_CORRECTION = 0.7213 / (1 + 1.079 / REGISTER_COUNT);

  /** Over four standard errors. */
  private static final double SAFETY_FACTOR = 1.3;

  private static final double LIKELY_FACTOR = 1.13;
  private static final double MOSTLY_DISTINCT_SHARE = 0.8;

  static DistinctSketch create(
      ColumnValues.Bytes values, int count, LengthStatistics lengths, ValueHasher hasher) {
    byte[] registers = new byte[REGISTER_COUNT];

    for (int i = 0; i < count; i++) {
      int length = values.lengths()[i];

      long hash =
          hasher.hash(values.data(), Words.getReadableStart(values.starts()[i], length), length);
      int index = (int) (hash >>> -INDEX_BITS);
      registers[index] =
          (byte) Math.max(registers[index], Long.numberOfLeadingZeros(hash << INDEX_BITS) + 1);
    }
    return new DistinctSketch(
        count - lengths.nullCount(), lengths.valueBytes(), lengths.maxLength(), registers);
  }

  DistinctSketch merge(DistinctSketch other) {
    if (valueCount == 0 || other.valueCount == 0) {
      return valueCount == 0 ? other : this;
    }
    byte[] merged = new byte[REGISTER_COUNT];
    for (int i = 0; i < REGISTER_COUNT; i++) {
      merged[i] = (byte) Math.max(registers[i], other.registers[i]);
    }
    return new DistinctSketch(
        valueCount + other.valueCount,
        valueBytes + other.valueBytes,
        Math.max(maxLength, other.maxLength),
        merged);
  }

  /** Returns an estimate that is very unlikely to be below the number of distinct values. */
  long estimateUpperBound() {
    return estimateCount(SAFETY_FACTOR);
  }

  /** Returns an estimate that is usually not below the number of distinct values. */
  long estimateLikelyBound() {
    return estimateCount(LIKELY_FACTOR);
  }

  /** Returns whether the sketch has values, and over about 80% of them are distinct. */
  boolean isMostlyDistinct() {
    return estimateCount(1) > MOSTLY_DISTINCT_SHARE * valueCount;
  }

  private long estimateCount(double factor) {
    if (valueCount == 0) {
      return 0;
    }
    double sum = 0;
    for (byte register : registers) {
      sum += Math.scalb(1.0, -register);
    }
    return Math.min(
        valueCount, (long) (factor * BIAS_CORRECTION * REGISTER_COUNT * REGISTER_COUNT / sum));
  }
}
