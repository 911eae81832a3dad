package dev.keymine.engine.encoding.values;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import dev.keymine.storage.spi.ColumnValues;

/**
 * An UltraLogLog sketch of some of a column's values. It only sizes dictionaries, and never decides
 * a result.
 *
 * @param valueCount the values added, repeated ones included
 * @param registers the state of the {@link UltraLogLog}; empty if {@code valueCount} is 0
 */
public record DistinctSketch(long valueCount, long valueBytes, int maxLength, byte[] registers) {
  public static final DistinctSketch EMPTY = new DistinctSketch(0, 0, 0, new byte[0]);

  /** 256 registers, which give a relative standard error of 4.9%. */
  private static final int INDEX_BITS = 8;

  /** The ratio of the upper bound to the estimate, which is six standard errors. */
  private static final double SAFETY_FACTOR = 1.3;

  private static final double LIKELY_FACTOR = 1.13;
  private static final double MOSTLY_DISTINCT_SHARE = 0.8;

  /** Collects values. Not thread-safe. */
  public static final class Builder {
    private final UltraLogLog sketch = UltraLogLog.create(INDEX_BITS);
    private final ValueHasher hasher;
    private long valueCount;
    private long valueBytes;
    private int maxLength;

    public Builder(ValueHasher hasher) {
      this.hasher = hasher;
    }

    public void addValues(ColumnValues.Bytes values, int count, LengthStatistics lengths) {
      for (int i = 0; i < count; i++) {
        int length = values.lengths()[i];
        sketch.add(
            hasher.hash(values.data(), Words.getReadableStart(values.starts()[i], length), length));
      }
      valueCount += count - lengths.nullCount();
      valueBytes += lengths.valueBytes();
      maxLength = Math.max(maxLength, lengths.maxLength());
    }

    public DistinctSketch build() {
      return new DistinctSketch(valueCount, valueBytes, maxLength, sketch.getState().clone());
    }
  }

  DistinctSketch merge(DistinctSketch other) {
    if (valueCount == 0 || other.valueCount == 0) {
      return valueCount == 0 ? other : this;
    }
    byte[] merged =
        UltraLogLog.merge(UltraLogLog.wrap(registers), UltraLogLog.wrap(other.registers))
            .getState();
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
  public long estimateLikelyBound() {
    return estimateCount(LIKELY_FACTOR);
  }

  /** Returns whether the sketch has values, and over about 80% of them are distinct. */
  public boolean isMostlyDistinct() {
    return estimateCount(1) > MOSTLY_DISTINCT_SHARE * valueCount;
  }

  private long estimateCount(double factor) {
    if (valueCount == 0) {
      return 0;
    }
    double estimate = UltraLogLog.wrap(registers).getDistinctCountEstimate();
    return Math.min(valueCount, (long) Math.ceil(factor * estimate));
  }
}
