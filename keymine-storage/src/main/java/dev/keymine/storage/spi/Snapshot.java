package dev.keymine.storage.spi;

import java.util.List;

/**
 * The immutable manifest of a table.
 *
 * @param id never reused, unlike {@code name}; caches are keyed by it
 */
public record Snapshot(String id, String name, TableSchema schema, List<Shard> shards) {
  public long countRows() {
    return shards.stream().mapToLong(Shard::rowCount).sum();
  }
}
