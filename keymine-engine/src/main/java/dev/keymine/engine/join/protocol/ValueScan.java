package dev.keymine.engine.join.protocol;

import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/**
 * The keys to read from some shard files of one worker.
 *
 * @param id the same for all workers, and higher than that of the driver's earlier scans
 * @param schemas by table index
 */
public record ValueScan(
    long id, List<TableSchema> schemas, List<JoinKey> keys, List<Source> shards) {
  /** {@code shardIndex} counts the shards of all tables. */
  public record Source(int shardIndex, int tableIndex, Shard shard) {}

  public long countRows() {
    return shards.stream().mapToLong(source -> source.shard.rowCount()).sum();
  }
}
