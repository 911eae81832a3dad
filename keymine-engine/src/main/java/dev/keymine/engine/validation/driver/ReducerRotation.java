package dev.keymine.engine.validation.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.Shuffler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Lets the workers take turns as reducers of fingerprints. Thread-safe. */
final class ReducerRotation {
  private final ClusterSession session;
  private final Shuffler shuffler;
  private final AtomicInteger nextIndex = new AtomicInteger();

  ReducerRotation(ClusterSession session, Shuffler shuffler) {
    this.shuffler = shuffler;
    this.session = session;
  }

  /**
   * Returns up to {@code count} different workers. Those without a shard are used only if the
   * others are too few, since each costs every sender a connection.
   */
  List<String> takeReducers(int count) {
    Set<String> senderIds = session.table.holders.getShardIndexesByWorker().keySet();
    List<String> pool = new ArrayList<>();
    List<String> otherIds = new ArrayList<>();
    for (String workerId : shuffler.listReducerPool(count)) {
      (senderIds.contains(workerId) ? pool : otherIds).add(workerId);
    }
    pool.addAll(otherIds.subList(0, Math.clamp(count - pool.size(), 0, otherIds.size())));
    int takenCount = Math.min(count, pool.size());
    // A turn of all workers also moves on, so that the larger slices rotate.
    int firstIndex = nextIndex.getAndAdd(takenCount == pool.size() ? 1 : takenCount);
    List<String> reducerIds = new ArrayList<>();
    for (int i = 0; i < takenCount; i++) {
      reducerIds.add(pool.get(Math.floorMod(firstIndex + i, pool.size())));
    }
    return reducerIds;
  }
}
