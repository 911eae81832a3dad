package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Hashing;
import java.util.function.LongConsumer;

/**
 * Assigns the rows in [startRowIndex, endRowIndex) to shards. A shard is a sequence of units (rows
 * or headers) that can be enumerated without visiting the other shards.
 */
record Partitioner(
    Mode mode, RowLayout layout, long startRowIndex, long endRowIndex, int shardCount, long salt) {
  enum Mode {
    HASH,
    RANGE,
    RANDOM
  }

  long countUnits(int shardIndex) {
    if (mode == Mode.HASH) {
      long headerCount =
          layout.locateRow(endRowIndex - 1).headerIndex() + 1 - getFirstHeaderIndex();
      return Math.ceilDiv(headerCount, shardCount);
    }
    return getShardOffset(shardIndex + 1) - getShardOffset(shardIndex);
  }

  /** Returns the number of units that hold about {@code rowCount} rows. */
  long estimateUnitCount(long rowCount) {
    return mode == Mode.HASH
        ? rowCount * layout.getHeadersPerBlock() / RowLayout.BLOCK_ROW_COUNT
        : rowCount;
  }

  /** Passes the row indexes of one unit to {@code consumer}. */
  void visitUnit(int shardIndex, long unitIndex, LongConsumer consumer) {
    switch (mode) {
      case RANGE -> consumer.accept(startRowIndex + getShardOffset(shardIndex) + unitIndex);
      case RANDOM ->
          consumer.accept(
              startRowIndex
                  + Hashing.permuteIndex(
                      salt, getShardOffset(shardIndex) + unitIndex, endRowIndex - startRowIndex));
      case HASH -> {
        // Each run of shardCount consecutive headers is a pseudorandom permutation of the shards.
        long headerIndex =
            getFirstHeaderIndex()
                + unitIndex * shardCount
                + Hashing.permuteIndex(Hashing.hashValue(salt, unitIndex), shardIndex, shardCount);
        long start = Math.max(startRowIndex, layout.getFirstRowIndex(headerIndex));
        long end = Math.min(endRowIndex, layout.getFirstRowIndex(headerIndex + 1));
        for (long rowIndex = start; rowIndex < end; rowIndex++) {
          consumer.accept(rowIndex);
        }
      }
    }
  }

  private long getFirstHeaderIndex() {
    return layout.locateRow(startRowIndex).headerIndex();
  }

  private long getShardOffset(int shardIndex) {
    long rowCount = endRowIndex - startRowIndex;
    return rowCount / shardCount * shardIndex + Math.min(shardIndex, rowCount % shardCount);
  }
}
