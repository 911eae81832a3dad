package dev.keymine.engine.encoding.run;

import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Spreads shards over their replicas. */
final class ShardAssignment {
  /**
   * The most balancing iterations. Each moves shards one step further along a chain of replicas.
   */
  private static final int MAX_PASS_COUNT = 8;

  private ShardAssignment() {}

  /**
   * Returns each shard's candidates with the chosen one first. A shard stays on its first candidate
   * unless moving it reduces the larger of the two workers' row counts.
   */
  static List<List<ShardLocation>> orderByLoad(
      Snapshot snapshot, List<List<ShardLocation>> candidates) {
    List<List<ShardLocation>> ordered = new ArrayList<>();
    Map<String, Long> rowCounts = new HashMap<>();
    for (List<ShardLocation> locations : candidates) {
      rowCounts.merge(
          locations.getFirst().workerId(), getWeight(snapshot, ordered.size()), Long::sum);
      ordered.add(new ArrayList<>(locations));
    }
    boolean moved = true;
    for (int pass = 0; moved && pass < MAX_PASS_COUNT; pass++) {
      moved = false;
      for (int shardIndex = 0; shardIndex < ordered.size(); shardIndex++) {
        List<ShardLocation> locations = ordered.get(shardIndex);
        long weight = getWeight(snapshot, shardIndex);
        for (int i = 1; i < locations.size(); i++) {
          String currentId = locations.getFirst().workerId();
          String otherId = locations.get(i).workerId();
          if (rowCounts.getOrDefault(otherId, 0L) + weight
              < rowCounts.getOrDefault(currentId, 0L)) {
            rowCounts.merge(currentId, -weight, Long::sum);
            rowCounts.merge(otherId, weight, Long::sum);
            Collections.swap(locations, 0, i);
            moved = true;
          }
        }
      }
    }
    return ordered;
  }

  private static long getWeight(Snapshot snapshot, int shardIndex) {
    return snapshot.shards().get(shardIndex).rowCount() + 1;
  }
}
