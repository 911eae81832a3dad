package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/** The rows of one chunk that have passed the filters so far, with their keys. Reusable. */
public final class RowSelection implements CodeSource {
  /** As a field of a record: the reference to its row; see {@link SlicePacker}. */
  static final int REFERENCE_COLUMN = -4;

  /** The size of all arrays, for each row of the largest chunk. */
  static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES + 1;

  /** Valid only after a row of the chunk has been removed. */
  private final int[] rowIndexes;

  private final long[] keys;
  private final long[] codes;
  private final boolean[] dropped;
  private Chunk chunk;
  private int chunkNumber;
  private int chunkRowCount;
  private int rowCount;

  /** Creates a selection with room for any of the non-empty list of {@code chunks}. */
  public RowSelection(List<Chunk> chunks) {
    int capacity = 0;
    for (Chunk each : chunks) {
      capacity = Math.max(capacity, each.getRowCount());
    }
    rowIndexes = new int[capacity];
    keys = new long[capacity];
    codes = new long[capacity];
    dropped = new boolean[capacity];
    chunk = chunks.getFirst();
  }

  /** {@code number} is the chunk's part of a reference. */
  void selectAll(Chunk nextChunk, int number) {
    chunkNumber = number;
    selectAll(nextChunk);
  }

  public void selectAll(Chunk nextChunk) {
    chunk = nextChunk;
    chunkRowCount = nextChunk.getRowCount();
    rowCount = chunkRowCount;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long[] readColumn(int columnIndex) {
    if (columnIndex == REFERENCE_COLUMN) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] =
            (long) chunkNumber << SlicePacker.ROW_INDEX_BITS
                | Objects.checkIndex(getRowIndex(i), 1 << SlicePacker.ROW_INDEX_BITS);
      }
    } else if (hasAllRows()) {
      chunk.shard().readCodes(chunk.chunkIndex(), columnIndex, codes);
    } else if (rowCount > 0) {
      chunk.shard().gatherCodes(chunk.chunkIndex(), columnIndex, rowIndexes, rowCount, codes);
    }
    return codes;
  }

  /** Returns the rows at the first {@code count} of the ascending {@code positions}. */
  public CodeSource gatherRows(int[] positions, int count) {
    int[] indexes = new int[count];
    Arrays.setAll(indexes, i -> getRowIndex(positions[i]));
    long[] gathered = new long[count];
    return CodeSource.of(
        count,
        columnIndex -> {
          if (count > 0) {
            chunk.shard().gatherCodes(chunk.chunkIndex(), columnIndex, indexes, count, gathered);
          }
          return gathered;
        });
  }

  public int getRowIndex(int position) {
    return hasAllRows() ? position : rowIndexes[position];
  }

  public long[] getKeys() {
    return keys;
  }

  /** Returns the flags that {@link #removeDropped} reads, by position. */
  public boolean[] getDropped() {
    return dropped;
  }

  /** Computes the keys, and flags the rows with a NULL in the key if {@code dropNulls}. */
  public void computeKeys(ShuffleKey key, boolean dropNulls) {
    key.computeKeys(this, keys, dropNulls ? dropped : null);
  }

  public void apply(BucketFilter filter) {
    computeKeys(filter.key(), false);
    retainAccepted(filter);
  }

  /**
   * Keeps the rows whose present keys pass {@code filter}. No row may be flagged. The lookups of a
   * block precede its stores, whose addresses would otherwise make each lookup wait for the last.
   */
  void retainAccepted(BucketFilter filter) {
    boolean allRows = hasAllRows();
    filter.key().computeBuckets(keys, rowCount, filter.selectedBuckets().length, codes);
    int keptCount = 0;
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      long accepted = filter.testBlock(keys, codes, start, Math.min(Long.SIZE, rowCount - start));
      keptCount = moveRows(accepted, start, keptCount, allRows);
    }
    rowCount = keptCount;
  }

  /** Moves the rows of {@code mask}, whose bit 0 is {@code start}, and returns the next target. */
  private int moveRows(long mask, int start, int firstTarget, boolean allRows) {
    int target = firstTarget;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int position = start + Long.numberOfTrailingZeros(rest);
      rowIndexes[target] = allRows ? position : rowIndexes[position];
      keys[target++] = keys[position];
    }
    return target;
  }

  /**
   * Keeps the unflagged rows whose keys pass {@code filter}, which should be few, and clears the
   * flags.
   */
  void retainKeys(LongPredicate filter) {
    boolean allRows = hasAllRows();
    int keptCount = 0;
    for (int i = 0; i < rowCount; i++) {
      if (filter.test(keys[i]) && !dropped[i]) {
        rowIndexes[keptCount] = allRows ? i : rowIndexes[i];
        keys[keptCount++] = keys[i];
      }
    }
    Arrays.fill(dropped, 0, rowCount, false);
    rowCount = keptCount;
  }

  /** Removes the flagged rows, and clears the flags. */
  public void removeDropped() {
    rowCount = compactRows(rowIndexes, keys, dropped, rowCount, hasAllRows());
  }

  private boolean hasAllRows() {
    return rowCount == chunkRowCount;
  }

  private static int compactRows(
      int[] rowIndexes, long[] keys, boolean[] dropped, int rowCount, boolean allRows) {
    int keptCount = 0;
    for (int i = 0; i < rowCount; i++) {
      rowIndexes[keptCount] = allRows ? i : rowIndexes[i];
      keys[keptCount] = keys[i];
      keptCount += dropped[i] ? 0 : 1;
      dropped[i] = false;
    }
    return keptCount;
  }
}
