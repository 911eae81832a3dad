package dev.keymine.engine.encoding.store;

import dev.keymine.engine.runtime.MemoryPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of all block stores of a worker: a bounded share of the pool, and reclaimable. */
public final class BlockCache {
  private final MemoryPool pool;
  private final CacheDirectory directory;
  private final AtomicLong residentBytes = new AtomicLong();
  private final Set<BlockStore> stores = ConcurrentHashMap.newKeySet();

  public BlockCache(MemoryPool pool, CacheDirectory directory) {
    this.pool = pool;
    this.directory = directory;
  }

  /** Creates a store that writes a block to disk only if it does not fit in memory. */
  public BlockStore createScratchStore() {
    return register(new BlockStore(this, new CacheFile(directory, true), false));
  }

  /** Creates a store that writes every block to disk. */
  public BlockStore createPersistentStore() {
    return openPersistentStore(new CacheFile(directory, false));
  }

  public BlockStore openPersistentStore(CacheFile file) {
    return register(new BlockStore(this, file, true));
  }

  private BlockStore register(BlockStore store) {
    stores.add(store);
    return store;
  }

  void unregister(BlockStore store) {
    stores.remove(store);
  }

  /** A block that is not {@code onDisk} may fill more of the pool, because it saves a write. */
  boolean tryReserve(long bytes, boolean onDisk) {
    long limitBytes = pool.getCapacityBytes() / 8 * (onDisk ? 4 : 5);
    if (residentBytes.addAndGet(bytes) <= limitBytes && pool.tryReserve(bytes)) {
      return true;
    }
    residentBytes.addAndGet(-bytes);
    return false;
  }

  void release(long bytes) {
    residentBytes.addAndGet(-bytes);
    pool.release(bytes);
  }

  /** Evicts blocks: first those that are on disk already, then the least recently used. */
  public void reclaimMemory(long bytes) {
    record Candidate(BlockStore store, long idleNanos) {}
    List<Candidate> candidates = new ArrayList<>();
    for (BlockStore store : stores) {
      candidates.add(new Candidate(store, store.getIdleNanos()));
    }
    candidates.sort(
        Comparator.comparing((Candidate candidate) -> candidate.store().isPersistent())
            .thenComparingLong(Candidate::idleNanos)
            .reversed());
    // The surplus covers what other threads reserve before the caller does.
    long remainingBytes = bytes + pool.getCapacityBytes() / 32;
    for (Candidate candidate : candidates) {
      remainingBytes -= candidate.store().evictBlocks(remainingBytes);
    }
  }
}
