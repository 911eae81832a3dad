package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * The rows of a snapshot that its baseline lacked. A row's id is its shard's index, followed by
 * {@link #ROW_INDEX_BITS} bits of its index in the shard. It depends on no encoding and no worker.
 *
 * @param bounds the first id and the end of each run of new rows, in ascending order. No run spans
 *     two shards.
 */
public record NewRows(long[] bounds) {
  public static final NewRows NONE = new NewRows(new long[0]);
  public static final int ROW_INDEX_BITS = 36;

  /** As a field of a record: the row's id. */
  public static final int ID_COLUMN = -3;

  /** Throws if {@code shardIndex} is negative or the id of a segment; see {@link SplitIds}. */
  public static long createRowId(int shardIndex, long rowIndex) {
    return (Objects.checkIndex(shardIndex, Long.MAX_VALUE >>> ROW_INDEX_BITS) << ROW_INDEX_BITS)
        + Objects.checkIndex(rowIndex, 1L << ROW_INDEX_BITS);
  }

  public static int getShardIndex(long rowId) {
    return (int) (rowId >>> ROW_INDEX_BITS);
  }

  public static long getRowIndex(long rowId) {
    return rowId & ((1L << ROW_INDEX_BITS) - 1);
  }

  /** Returns all rows of the shard of {@code splitId}, whichever of its segments that part is. */
  public static NewRows selectWholeShard(int splitId) {
    int shardIndex = SplitIds.getShardIndex(splitId);
    return new NewRows(
        new long[] {
          createRowId(shardIndex, 0), createRowId(shardIndex, (1L << ROW_INDEX_BITS) - 1)
        });
  }

  public static boolean hasFlag(RecordLayout layout) {
    return Arrays.stream(layout.columnIndexes())
        .anyMatch(column -> column == RecordLayout.NEW_ROW_COLUMN);
  }

  public long countRows() {
    long rowCount = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      rowCount += bounds[i + 1] - bounds[i];
    }
    return rowCount;
  }

  /** Returns the runs of the shards of {@code splitIds}, which are all that their sender needs. */
  public NewRows selectSplits(int[] splitIds) {
    return new NewRows(
        Arrays.stream(splitIds)
            .map(SplitIds::getShardIndex)
            .distinct()
            .sorted()
            .boxed()
            .flatMapToLong(shardIndex ->
                Arrays.stream(
                    bounds,
                    findRun(createRowId(shardIndex, 0)),
                    findRun(createRowId(shardIndex + 1, 0))))
            .toArray());
  }

  /**
   * Returns the offsets of the new rows among the {@code rowCount} rows from {@code firstId} on.
   */
  public BitSet selectRange(long firstId, int rowCount) {
    BitSet offsets = new BitSet();
    for (int i = findRun(firstId); i < bounds.length && bounds[i] < firstId + rowCount; i += 2) {
      offsets.set(
          Math.clamp(bounds[i] - firstId, 0, rowCount),
          Math.clamp(bounds[i + 1] - firstId, 0, rowCount));
    }
    return offsets;
  }

  /** Returns the index in {@link #bounds} of the first run that ends after {@code rowId}. */
  private int findRun(long rowId) {
    int index = Arrays.binarySearch(bounds, rowId);
    return (index >= 0 ? index + 1 : -index - 1) & ~1;
  }
}
