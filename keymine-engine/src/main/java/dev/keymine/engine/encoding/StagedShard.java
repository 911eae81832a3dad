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
  /** Consecutive runs of rows, each with one block per column. */
  record Chunk(int rowCount, List<StagedBlock[]> rowRuns) {
    int countValueBytes(int columnIndex) {
      int valueBytes = 0;
      for (StagedBlock[] blocks : rowRuns) {
        valueBytes += blocks[columnIndex].valueBytes();
      }
      return valueBytes;
    }
  }

  void release() {
    store.delete();
    tableMemory.close();
  }
}
