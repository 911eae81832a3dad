package dev.keymine.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A registered worker.
 *
 * @param driverCount the jobs whose driver it hosts
 * @param report the last one that this leader received
 */
public record WorkerView(
    String id,
    String address,
    boolean alive,
    boolean draining,
    int threadCount,
    long memoryBytes,
    long reservedMemoryBytes,
    int driverCount,
    @Nullable WorkerReport report) {}
