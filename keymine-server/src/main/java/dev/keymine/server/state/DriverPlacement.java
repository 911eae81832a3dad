package dev.keymine.server.state;

/**
 * The worker process that hosts a driver.
 *
 * @param large whether the driver has the large share of the worker's driver memory
 */
public record DriverPlacement(
    String workerId, String incarnation, boolean large, long memoryBytes, long startTimeMillis) {}
