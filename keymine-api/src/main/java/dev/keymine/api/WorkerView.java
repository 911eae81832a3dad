package dev.keymine.api;

/**
 * A registered worker.
 *
 * @param driverCount the jobs whose driver it hosts
 */
public record WorkerView(
    String id,
    String address,
    boolean alive,
    boolean draining,
    int threadCount,
    long memoryBytes,
    long reservedMemoryBytes,
    int driverCount) {}
