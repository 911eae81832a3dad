package dev.keymine.engine.incremental.worker;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.kernel.record.ShuffleKey;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows of one chunk, as a shard of a single chunk that also has the columns of {@link NewRows}. */
final class FlaggedChunk implements EncodedShard {
  /** Indexes in the source. */
  final BitSet newRows;

  final int rowCount;

  private final Chunk source;
  private final long firstRowId;

  /** The indexes in the source of the rows of this view, or null for all. */
  private final @Nullable BitSet selectedRows;

  /**
   * The views of all chunks exist at once, so one that is not being read keeps only a bit for a
   * row.
   */
  private volatile WeakReference<int[]> cachedSourceRows = new WeakReference<>(null);

  private FlaggedChunk(
      Chunk source, long firstRowId, BitSet newRows, @Nullable BitSet selectedRows) {
    this.source = source;
    this.firstRowId = firstRowId;
    this.newRows = newRows;
    this.selectedRows = selectedRows;
    rowCount = selectedRows == null ? source.getRowCount() : selectedRows.cardinality();
  }

  /** Returns a view of all rows of each of the {@code chunks} of whole parts. */
  static List<FlaggedChunk> flagChunks(List<Chunk> chunks, NewRows newRows) {
    long[] firstRows = Chunk.listFirstRows(chunks);
    List<FlaggedChunk> flagged = new ArrayList<>();
    for (Chunk chunk : chunks) {
      long firstRowId = NewRows.createRowId(chunk.shardIndex(), firstRows[flagged.size()]);
      flagged.add(
          new FlaggedChunk(
              chunk, firstRowId, newRows.selectRange(firstRowId, chunk.getRowCount()), null));
    }
    return flagged;
  }

  /** Returns the new rows of the source, and those whose {@code key} passes {@code filter}. */
  FlaggedChunk filterOldRows(ShuffleKey key, KeyFilter filter, RowSelection buffers) {
    if (newRows.cardinality() == source.getRowCount()) {
      return this;
    }
    buffers.selectAll(source);
    buffers.computeKeys(key, /* dropNulls= */ false);
    long[] keys = buffers.getKeys();
    long[] words = new long[Math.ceilDiv(buffers.getRowCount(), Long.SIZE)];
    for (int i = 0, count = buffers.getRowCount(); i < count; i++) {
      words[i >>> 6] |= (filter.mayContain(keys[i]) ? 1L : 0) << i;
    }
    BitSet selected = BitSet.valueOf(words);
    selected.or(newRows);
    return new FlaggedChunk(source, firstRowId, newRows, selected);
  }

  Chunk toChunk() {
    return new Chunk(source.splitId(), this, 0);
  }

  @Override
  public int getChunkCount() {
    return 1;
  }

  @Override
  public int getRowCount(int chunkIndex) {
    return rowCount;
  }

  @Override
  public void readCodes(int chunkIndex, int columnIndex, long[] codes) {
    if (selectedRows == null && columnIndex >= 0) {
      source.shard().readCodes(source.chunkIndex(), columnIndex, codes);
    } else {
      gatherSourceCodes(columnIndex, listSourceRows(), rowCount, codes);
    }
  }

  @Override
  public void gatherCodes(
      int chunkIndex, int columnIndex, int[] rowIndexes, int count, long[] codes) {
    int[] sourceRows = rowIndexes;
    if (selectedRows != null) {
      int[] allRows = listSourceRows();
      sourceRows = new int[count];
      for (int i = 0; i < count; i++) {
        sourceRows[i] = allRows[rowIndexes[i]];
      }
    }
    gatherSourceCodes(columnIndex, sourceRows, count, codes);
  }

  private int[] listSourceRows() {
    int[] cached = cachedSourceRows.get();
    if (cached != null) {
      return cached;
    }
    int[] rows = new int[rowCount];
    for (int i = 0, row = -1; i < rows.length; i++) {
      row = selectedRows == null ? i : selectedRows.nextSetBit(row + 1);
      rows[i] = row;
    }
    cachedSourceRows = new WeakReference<>(rows);
    return rows;
  }

  private void gatherSourceCodes(int columnIndex, int[] rows, int count, long[] codes) {
    if (columnIndex >= 0) {
      source.shard().gatherCodes(source.chunkIndex(), columnIndex, rows, count, codes);
      return;
    }
    for (int i = 0; i < count; i++) {
      codes[i] =
          columnIndex == NewRows.ID_COLUMN ? firstRowId + rows[i] : newRows.get(rows[i]) ? 1 : 0;
    }
  }
}
