package dev.keymine.server.coordinator;

/**
 * A registered worker. The address is empty and the figures are 0 until the leader has heard it.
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
