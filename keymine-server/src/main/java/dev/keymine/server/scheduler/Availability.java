package dev.keymine.server.scheduler;

import dev.keymine.api.join.JobSnapshots;
import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Whether the leader reaches all rows of a snapshot.
 *
 * @param shardWorkerIds live workers that have rows, or none unless all rows are reachable
 */
record Availability(List<String> unreachableShards, Set<String> shardWorkerIds) {
  /** Returns whether the leader reaches all rows of all snapshots of a job. */
  static Availability ofAll(JobSnapshots snapshots, WorkerDirectory directory, boolean usesCopies) {
    List<Availability> parts =
        snapshots.listSnapshots().stream()
            .map(snapshot -> of(snapshot, directory, usesCopies))
            .toList();
    return new Availability(
        parts.stream().flatMap(part -> part.unreachableShards.stream()).toList(),
        parts.stream().anyMatch(part -> part.shardWorkerIds.isEmpty())
            ? Set.of()
            : parts.getFirst().shardWorkerIds);
  }

  /** With {@code usesCopies}, a shard is also reachable if live workers have all its segments. */
  static Availability of(Snapshot snapshot, WorkerDirectory directory, boolean usesCopies) {
    Availability best = ofFiles(snapshot, directory);
    if (!usesCopies || best.unreachableShards.isEmpty()) {
      return best;
    }
    for (Map<String, StoredSplits> partsByWorker : directory.listSegments(snapshot.id())) {
      SplitInventory copies =
          new SplitInventory(new SegmentLayout(snapshot.shards()), partsByWorker);
      List<Shard> uncopied =
          IntStream.range(0, snapshot.shards().size())
              .filter(index -> !copies.coversShard(index))
              .mapToObj(snapshot.shards()::get)
              .toList();
      Availability next =
          uncopied.isEmpty()
              ? new Availability(List.of(), partsByWorker.keySet())
              : ofFiles(snapshot.withShards(uncopied), directory);
      best = next.unreachableShards.size() < best.unreachableShards.size() ? next : best;
    }
    return best;
  }

  private static Availability ofFiles(Snapshot snapshot, WorkerDirectory directory) {
    return new Availability(
        directory.listUnreachableShards(snapshot), directory.findShardWorkers(snapshot));
  }
}
