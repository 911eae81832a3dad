package dev.keymine.cli.generate;

import java.util.List;

/** A sharded table whose rows can be computed in any order, from any thread. */
interface GeneratedTable {
  List<GeneratedColumn> getColumns();

  long getRowCount(int shardIndex);

  /** Writes the rows of a shard from {@code startRow} (inclusive) to {@code endRow} (exclusive). */
  void writeRows(int shardIndex, long startRow, long endRow, RowSink sink);
}
