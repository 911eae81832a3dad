package dev.keymine.engine.cluster;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

final class TestSnapshots {
  private TestSnapshots() {}

  /**
   * Creates a snapshot with one shard for each of {@code holderIds}, which are separated by spaces.
   */
  static Snapshot createSnapshot(String... holderIds) {
    List<Shard> shards = new ArrayList<>();
    for (String ids : holderIds) {
      String name = "s" + shards.size();
      shards.add(
          new Shard(
              name,
              Stream.of(ids.split(" ")).map(id -> new ShardLocation(id, name)).toList(),
              100,
              name,
              1600));
    }
    return new Snapshot(
        "id",
        "table",
        TableSchema.ofParquet(List.of(new TableColumn("c", DataType.TEXT, null))),
        shards);
  }
}
