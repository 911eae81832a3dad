package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The copies of the shards to use, and the versions of the columns that most of them have.
 *
 * @param locations by shard index
 * @param columns by column index; a column that none of {@code locations} has is absent
 */
record CachedSelection(
    Snapshot snapshot,
    List<ShardLocation> locations,
    Map<Integer, CachedSelection.Column> columns) {
  /**
   * A version of a column, with the statistics of the shards that have it.
   *
   * @param adoptedShards the indexes of the shards that have it from an earlier snapshot
   */
  record Column(EncodedColumn encoded, BitSet missingShards, BitSet adoptedShards) {}

  /** Returns the encoding if every shard has every column. */
  @Nullable Encoding findCompleteEncoding() {
    Map<Integer, EncodedColumn> complete = new HashMap<>();
    columns.forEach((columnIndex, column) -> {
      if (column.missingShards().isEmpty()) {
        complete.put(columnIndex, column.encoded());
      }
    });
    return complete.size() == snapshot.schema().columns().size()
        ? createEncoding(complete, Map.of())
        : null;
  }

  /** Returns the encoding whose columns, by index, are {@code encoded} at these locations. */
  Encoding createEncoding(Map<Integer, EncodedColumn> encoded, Map<String, Long> receivedBytes) {
    BitSet reusedShards = new BitSet();
    reusedShards.set(0, locations.size());
    List<ColumnVersion> versions = new ArrayList<>();
    List<Encoding.Column> descriptions = new ArrayList<>();
    for (int i = 0; i < snapshot.schema().columns().size(); i++) {
      EncodedColumn column = Objects.requireNonNull(encoded.get(i));
      versions.add(column.getVersion());
      descriptions.add(column.statistics());
      Column cached = columns.get(i);
      reusedShards.and(
          cached != null && column.getVersion().includes(cached.encoded().getVersion())
              ? cached.adoptedShards()
              : new BitSet());
    }
    return new Encoding(
        new EncodingId(snapshot.id(), versions).format(),
        descriptions,
        locations.stream().map(ShardLocation::workerId).toList(),
        receivedBytes,
        reusedShards.cardinality());
  }
}
