package dev.keymine.engine.encoding.store;

import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Repeats the reads of a cache that ended with an {@linkplain CacheFile#isIoError I/O error}. Such
 * a file may be intact, and the last copy of its rows. Thread-safe.
 */
final class ReadRetrier {
  /** A delay is this fraction of the rounds since the error, since a bad sector stalls its disk. */
  private static final int DELAY_DIVISOR = 4;

  private static final int MAX_DELAY_ROUND_COUNT = 60;

  /** A read that takes longer continues in the background. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** Bounds the threads while a whole disk hangs. */
  private static final int MAX_HUNG_READ_COUNT = 64;

  private record Retry(
      Runnable read, Runnable onDamage, long firstRoundIndex, long dueRoundIndex) {}

  private final Map<BlockStore, Retry> retries = new ConcurrentHashMap<>();

  /** The files of an earlier process whose trailers have not been readable yet. */
  private final Queue<BlockStore> unrecoveredStores = new ConcurrentLinkedQueue<>();

  private final Queue<Thread> hungThreads = new ConcurrentLinkedQueue<>();
  private final AtomicLong roundIndex = new AtomicLong();

  /**
   * Repeats {@code read} until it returns, or fails without an I/O error, which runs {@code
   * onDamage}. The read of a deleted {@code store} fails in that way.
   */
  void scheduleRetry(BlockStore store, Runnable read, Runnable onDamage) {
    retries.put(store, new Retry(read, onDamage, roundIndex.get(), 0));
  }

  /** Runs {@code loadFile}, also again after an I/O error, and deletes an invalid {@code store}. */
  void recoverFile(BlockStore store, Runnable loadFile) {
    Runnable read =
        () -> {
          loadFile.run();
          unrecoveredStores.remove(store);
        };
    Runnable onDamage =
        () -> {
          store.delete();
          unrecoveredStores.remove(store);
        };
    if (!tryRead(store, read, onDamage)) {
      unrecoveredStores.add(store);
      scheduleRetry(store, read, onDamage);
    }
  }

  /** Deletes a file that {@link #recoverFile} could not read, and returns whether there was one. */
  boolean evictUnrecovered() {
    BlockStore store = unrecoveredStores.poll();
    if (store != null) {
      store.delete();
    }
    return store != null;
  }

  /** Runs the retries that are due, and waits at most {@link #READ_TIMEOUT} for each. */
  void runRound() {
    long index = roundIndex.incrementAndGet();
    try {
      for (Map.Entry<BlockStore, Retry> entry : Map.copyOf(retries).entrySet()) {
        BlockStore store = entry.getKey();
        Retry retry = entry.getValue();
        hungThreads.removeIf(thread -> !thread.isAlive());
        if (retry.dueRoundIndex <= index
            && hungThreads.size() < MAX_HUNG_READ_COUNT
            && retries.remove(store, retry)) {
          // A hung read on a virtual thread would block its carrier.
          Thread thread =
              Thread.ofPlatform().daemon().name("read-retry").start(() -> runRetry(store, retry));
          if (!thread.join(READ_TIMEOUT)) {
            hungThreads.add(thread);
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runRetry(BlockStore store, Retry retry) {
    if (!tryRead(store, retry.read, retry.onDamage)) {
      long index = roundIndex.get();
      long delayRoundCount =
          Math.min((index - retry.firstRoundIndex) / DELAY_DIVISOR, MAX_DELAY_ROUND_COUNT);
      retries.put(
          store,
          new Retry(retry.read, retry.onDamage, retry.firstRoundIndex, index + delayRoundCount));
    }
  }

  /** Returns false after an I/O error. */
  private static boolean tryRead(BlockStore store, Runnable read, Runnable onDamage) {
    try {
      read.run();
    } catch (KeymineException e) {
      if (CacheFile.isIoError(e)) {
        return false;
      }
      onDamage.run();
    } finally {
      // A descriptor can stay stale after its file system has recovered.
      store.getFile().releaseHandle();
    }
    return true;
  }
}
