package dev.keymine.storage.spi;

import java.util.List;
import java.util.Objects;

/**
 * The immutable manifest of a table.
 *
 * @param id never reused, unlike {@code name}; caches are keyed by it
 */
public record Snapshot(
    String id, String name, TableSchema schema, List<Shard> shards, SnapshotSource source) {
  public Snapshot {
    // Absent from the snapshots that release 0.1.0 stored.
    source = Objects.requireNonNullElse(source, SnapshotSource.ofFiles(null));
  }

  public Snapshot(String id, String name, TableSchema schema, List<Shard> shards) {
    this(id, name, schema, shards, SnapshotSource.ofFiles(null));
  }

  public Snapshot withShards(List<Shard> newShards) {
    return new Snapshot(id, name, schema, newShards, source);
  }

  /** Returns whether each shard can be read by every worker that {@code source} allows. */
  public boolean hasSharedFiles() {
    return !shards.isEmpty() && shards.getFirst().file() != null;
  }

  public long countRows() {
    return shards.stream().mapToLong(Shard::rowCount).sum();
  }
}
