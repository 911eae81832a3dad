package dev.keymine.server.http;

import org.jspecify.annotations.Nullable;

/**
 * What a worker's monitoring endpoints report. Reading it does no disk I/O.
 *
 * @param waitReason why the worker takes no work, or null if it is ready
 * @param segmentCount its copies of other workers' rows
 */
public record WorkerStatus(
    String id,
    @Nullable String waitReason,
    boolean leaving,
    int jobCount,
    int driverCount,
    int threadCount,
    long memoryBytes,
    long reservedMemoryBytes,
    long cacheBytes,
    long usedCacheBytes,
    int segmentCount,
    long sentBytes,
    long receivedBytes) {}
