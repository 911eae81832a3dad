package dev.keymine.testing.warehouse.values;

/**
 * The non-negative integers with one pseudorandom gap in each group of {@code groupSize}. Bulk rows
 * never hold a gap value, so a planted row that holds one cannot conflict with a bulk row.
 */
public record GappedSequence(long salt, int groupSize) {
  /** Returns the non-gap value number {@code ordinal}. Strictly increasing. */
  public long getBulkValue(long ordinal) {
    long group = ordinal / (groupSize - 1);
    long value = ordinal + group;
    return value < getGapValue(group) ? value : value + 1;
  }

  public long getGapValue(long group) {
    return group * groupSize + Hashing.toRange(Hashing.hashValue(salt, group), groupSize);
  }

  public long roundToGap(long value) {
    return getGapValue(value / groupSize);
  }

  public boolean isGap(long value) {
    return roundToGap(value) == value;
  }
}
