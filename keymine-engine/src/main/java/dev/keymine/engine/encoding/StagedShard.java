package dev.keymine.engine.encoding;

import java.util.List;

/**
 * A parsed shard file, which any encoding can turn into codes without parsing it again.
 *
 * @param chunks the rows in file order, grouped as in the encoded shard
 */
record StagedShard(
    ScanShard.Result file,
    List<StagedColumn> columns,
    List<Chunk> chunks,
    BlockStore store,
    MemoryAccount tableMemory) {
  /** Consecutive runs of rows. */
  record Chunk(int rowCount, List<StagedRows> rowRuns) {
    int countValueBytes(int columnIndex) {
      int valueBytes = 0;
      for (StagedRows rows : rowRuns) {
        valueBytes += rows.valueBytes()[columnIndex];
      }
      return valueBytes;
    }
  }

  void release() {
    store.delete();
    tableMemory.close();
  }
}
