package dev.keymine.cli.generate;

/** Splits the row indexes below {@code rowCount} into one contiguous range per shard. */
public record RowRanges(long rowCount, int shardCount) {
  /** Returns the first row index of a shard, or {@code rowCount} for {@code shardCount}. */
  public long getStartRow(int shardIndex) {
    return Math.multiplyExact(rowCount, shardIndex) / shardCount;
  }

  public long getRowCount(int shardIndex) {
    return getStartRow(shardIndex + 1) - getStartRow(shardIndex);
  }
}
