package dev.keymine.engine.encoding;

import java.util.List;

/**
 * One encoding of a snapshot, and where its shards are. Codes of two encodings never meet.
 *
 * @param columns by schema index
 * @param shardWorkerIds by shard index, a worker that holds the encoded shard
 */
public record Encoding(String id, List<Column> columns, List<String> shardWorkerIds) {
  /**
   * An encoded column, all of whose codes are below {@code 1L << codeBits}; {@code codeBits >= 1}.
   */
  public record Column(int codeBits, long nullCount, long valueBytes) {}
}
