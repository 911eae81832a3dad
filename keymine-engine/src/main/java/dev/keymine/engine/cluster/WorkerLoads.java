package dev.keymine.engine.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/** The bytes of the shards that each worker has been given, of those that any worker can read. */
public final class WorkerLoads {
  /** The cost of opening and tracking a shard, so that many tiny ones are spread too. */
  private static final long SHARD_OVERHEAD_BYTES = 64 << 10;

  private final Map<String, Long> bytesByWorker = new HashMap<>();

  public void addShard(String workerId, long sizeBytes) {
    bytesByWorker.merge(workerId, sizeBytes + SHARD_OVERHEAD_BYTES, Long::sum);
  }

  /**
   * Gives each shard, the largest first, to the one of {@code workerIds} with the fewest bytes.
   *
   * @param sizesByIndex the bytes of the shards to assign
   * @return the indexes of each worker that has received any
   */
  public Map<String, List<Integer>> assignShards(
      Map<Integer, Long> sizesByIndex, List<String> workerIds) {
    Queue<String> queue =
        new PriorityQueue<>(
            Comparator.<String>comparingLong(id -> bytesByWorker.getOrDefault(id, 0L))
                .thenComparing(Comparator.naturalOrder()));
    queue.addAll(workerIds);
    List<Map.Entry<Integer, Long>> shards = new ArrayList<>(new TreeMap<>(sizesByIndex).entrySet());
    shards.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    Map<String, List<Integer>> indexesByWorker = new TreeMap<>();
    for (Map.Entry<Integer, Long> shard : shards) {
      String workerId = queue.remove();
      addShard(workerId, shard.getValue());
      queue.add(workerId);
      indexesByWorker.computeIfAbsent(workerId, _ -> new ArrayList<>()).add(shard.getKey());
    }
    return indexesByWorker;
  }
}
