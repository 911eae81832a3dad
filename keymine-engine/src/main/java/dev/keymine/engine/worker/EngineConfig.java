package dev.keymine.engine.worker;

import java.nio.file.Path;

/**
 * The resources of a worker.
 *
 * @param memoryBytes the budget for rows, dictionaries and shuffles; below the heap size
 * @param cacheDirectory for encoded shards and spill files
 * @param persistCache whether encoded shards are written to disk to outlive the process
 * @param hashBits 64, except in tests that force collisions
 */
public record EngineConfig(
    String workerId,
    int threadCount,
    long memoryBytes,
    Path cacheDirectory,
    long cacheBytes,
    boolean persistCache,
    int hashBits) {}
