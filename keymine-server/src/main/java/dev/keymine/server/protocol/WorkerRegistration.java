package dev.keymine.server.protocol;

import dev.keymine.engine.job.WorkerCapacity;

/**
 * One worker process.
 *
 * @param incarnation random, and different at every start of the process
 * @param driverMemoryBytes for all drivers on the worker together
 */
public record WorkerRegistration(
    WorkerCapacity capacity, String incarnation, String host, int port, long driverMemoryBytes) {
  public String getAddress() {
    return host + ":" + port;
  }

  public String getWorkerId() {
    return capacity.workerId();
  }
}
