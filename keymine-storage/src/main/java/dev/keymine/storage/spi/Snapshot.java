package dev.keymine.storage.spi;

import dev.keymine.lattice.ColumnShape;
import java.util.List;
import java.util.Objects;

/**
 * The immutable manifest of a table.
 *
 * @param id never reused, unlike {@code name}; caches are keyed by it
 * @param columnShapes by schema index; empty without a shard, and if a release before 0.4.0 stored
 *     the snapshot
 */
public record Snapshot(
    String id,
    String name,
    TableSchema schema,
    List<Shard> shards,
    SnapshotSource source,
    List<ColumnShape> columnShapes) {
  public Snapshot {
    // Absent from the snapshots that release 0.1.0 stored.
    source = Objects.requireNonNullElse(source, SnapshotSource.ofFiles(null));
    columnShapes = Objects.requireNonNullElse(columnShapes, List.of());
  }

  public Snapshot(String id, String name, TableSchema schema, List<Shard> shards) {
    this(id, name, schema, shards, SnapshotSource.ofFiles(null), List.of());
  }

  public Snapshot withSchema(TableSchema newSchema) {
    return new Snapshot(id, name, newSchema, shards, source, columnShapes);
  }

  public Snapshot withShards(List<Shard> newShards) {
    return new Snapshot(id, name, schema, newShards, source, columnShapes);
  }

  /** Returns whether each shard can be read by every worker that {@code source} allows. */
  public boolean hasSharedFiles() {
    return !shards.isEmpty() && shards.getFirst().file() != null;
  }

  public long countRows() {
    return shards.stream().mapToLong(Shard::rowCount).sum();
  }
}
