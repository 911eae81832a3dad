package dev.keymine.engine.runtime;

import dev.keymine.rpc.Routing;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The resources of a worker.
 *
 * @param memoryBytes the budget for rows, dictionaries and shuffles; below the heap size
 * @param cacheDirectory for encoded shards and spill files
 * @param persistCache whether encoded shards are written to disk to outlive the process
 * @param hashBits 64, except in tests that force collisions
 * @param copyDelay how long after its start a job that this worker drives copies its codes
 */
public record EngineConfig(
    String workerId,
    int threadCount,
    long memoryBytes,
    Path cacheDirectory,
    long cacheBytes,
    boolean persistCache,
    int hashBits,
    Routing routing,
    Duration copyDelay) {
  public static final Duration DEFAULT_COPY_DELAY = Duration.ofSeconds(10);

  /** The heap that one outstanding call may need for its thread, its request and its reply. */
  private static final long BYTES_PER_CALL = 128 << 10;

  private static final int MIN_CALL_CONCURRENCY = 64;
  private static final int MAX_CALL_CONCURRENCY = 2048;

  public EngineConfig(
      String workerId,
      int threadCount,
      long memoryBytes,
      Path cacheDirectory,
      long cacheBytes,
      boolean persistCache,
      int hashBits) {
    this(
        workerId,
        threadCount,
        memoryBytes,
        cacheDirectory,
        cacheBytes,
        persistCache,
        hashBits,
        Routing.DEFAULT,
        DEFAULT_COPY_DELAY);
  }

  /** Returns how many workers this one calls at a time in one step of a job that it leads. */
  public int getCallConcurrency() {
    return Math.clamp(memoryBytes / BYTES_PER_CALL, MIN_CALL_CONCURRENCY, MAX_CALL_CONCURRENCY);
  }
}
