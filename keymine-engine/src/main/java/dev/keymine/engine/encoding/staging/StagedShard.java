package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A parsed shard file, which any encoding can turn into codes without parsing it again.
 *
 * @param columns by index; a scan for a lost part of an encoding stages only the columns it needs,
 *     and {@link StagingArea#trimColumns} removes some
 * @param chunks the rows in file order, grouped as in the encoded shard
 * @param scanNanosPerByte the compute time divided by the threads, or 0 if columns were left out
 */
public record StagedShard(
    ScanShard.Result file,
    Map<Integer, StagedColumn> columns,
    List<Chunk> chunks,
    BlockStore store,
    MemoryAccount tableMemory,
    double scanNanosPerByte) {
  /** The {@code rowCount} rows from {@code firstRow} in consecutive row ranges. */
  public record Chunk(int firstRow, int rowCount, List<StagedRows> rowRanges) {
    public int countRunRows() {
      int runRowCount = 0;
      for (StagedRows rows : rowRanges) {
        runRowCount += rows.rowCount();
      }
      return runRowCount;
    }

    public int countValueBytes(int columnIndex) {
      int valueBytes = 0;
      for (StagedRows rows : rowRanges) {
        valueBytes += rows.valueBytes()[columnIndex];
      }
      return valueBytes;
    }
  }

  /** Returns a column, or throws {@code STATE_LOST} if it is not staged. */
  public StagedColumn getColumn(int columnIndex) {
    StagedColumn column = columns.get(columnIndex);
    if (column == null) {
      throw StagedRows.createMissingColumnError(columnIndex);
    }
    return column;
  }

  /** Returns this shard with the chunks of an earlier scan, whose runs may have been different. */
  public StagedShard withChunks(int[] chunkRowCounts) {
    List<StagedRows> runs = chunks.stream().flatMap(chunk -> chunk.rowRanges().stream()).toList();
    List<Chunk> newChunks = new ArrayList<>();
    int runIndex = 0;
    int rowInRun = 0;
    for (int rowCount : chunkRowCounts) {
      int firstRunIndex = runIndex;
      int firstRow = rowInRun;
      rowInRun += rowCount;
      while (rowInRun > 0 && rowInRun >= runs.get(runIndex).rowCount()) {
        rowInRun -= runs.get(runIndex++).rowCount();
      }
      newChunks.add(
          new Chunk(
              firstRow,
              rowCount,
              runs.subList(firstRunIndex, rowInRun > 0 ? runIndex + 1 : runIndex)));
    }
    return new StagedShard(file, columns, newChunks, store, tableMemory, scanNanosPerByte);
  }

  /** Returns the heap of this shard and its tables, without its blocks. */
  public long estimateHeapBytes() {
    return ColumnBudget.estimateHeapBytes(1, columns.size()) + tableMemory.getReservedBytes();
  }

  void release() {
    store.delete();
    tableMemory.close();
  }
}
