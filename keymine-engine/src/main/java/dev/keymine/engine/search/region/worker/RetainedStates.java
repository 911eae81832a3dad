package dev.keymine.engine.search.region.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.runtime.MemoryPool;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * The memory of the sets and plans that one worker's reducers keep between rounds. They are a
 * cache, since a round can build them again from its feed. Thread-safe.
 */
public final class RetainedStates {
  private final MemoryPool pool;
  private final long limitBytes;
  private final LongConsumer reclaimer = this::evictStates;

  /** The least recently used first. */
  @GuardedBy("this")
  private final SequencedMap<Owner, Long> bytesByOwner = new LinkedHashMap<>();

  @GuardedBy("this")
  private long retainedBytes;

  interface Owner {
    /** Must not block or take a lock. */
    void dropState();
  }

  /** The states are evicted before the caches that {@code pool} gets later. */
  public RetainedStates(MemoryPool pool) {
    this.pool = pool;
    limitBytes = MemoryBudget.of(pool).getBytes(Use.RETAINED_REGIONS);
    pool.addReclaimer(reclaimer);
  }

  /** Returns whether the state of {@code owner}, which has no entry, may stay. */
  boolean tryRetain(Owner owner, long bytes) {
    if (bytes > limitBytes) {
      return false;
    }
    evictExcess(bytes);
    try {
      pool.reserveBefore(reclaimer, bytes);
    } catch (KeymineException e) {
      // An older state gives way to this one.
      evictStates(bytes);
      if (!pool.tryReserve(bytes)) {
        return false;
      }
    }
    synchronized (this) {
      bytesByOwner.put(owner, bytes);
      retainedBytes += bytes;
    }
    return true;
  }

  /** Releases the memory of the state of {@code owner}, which is no longer evicted after this. */
  synchronized void removeOwner(Owner owner) {
    Long bytes = bytesByOwner.remove(owner);
    if (bytes != null) {
      retainedBytes -= bytes;
      pool.release(bytes);
    }
  }

  private synchronized void evictExcess(long addedBytes) {
    evictStates(retainedBytes + addedBytes - limitBytes);
  }

  private synchronized void evictStates(long bytes) {
    for (long missingBytes = bytes; missingBytes > 0 && !bytesByOwner.isEmpty(); ) {
      Map.Entry<Owner, Long> oldest = bytesByOwner.firstEntry();
      oldest.getKey().dropState();
      removeOwner(oldest.getKey());
      missingBytes -= oldest.getValue();
    }
  }
}
