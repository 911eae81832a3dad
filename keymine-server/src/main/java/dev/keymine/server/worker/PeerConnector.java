package dev.keymine.server.worker;

import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.IdentifyWorker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Keeps one connection to each other worker open, so that a job on an idle cluster waits for no
 * handshake.
 *
 * @param idleTimeout after which the transport closes a connection without requests
 */
public record PeerConnector(
    Transport transport, Supplier<List<WorkerCapacity>> liveWorkers, Duration idleTimeout) {

  /** In a larger cluster, a job uses only a small part of all pairs of workers. */
  static final int MAX_WORKER_COUNT = 256;

  private static final int POLLS_PER_IDLE_TIMEOUT = 60;

  /** Runs until the thread is interrupted. */
  public void maintainConnections() {
    List<WorkerCapacity> calledWorkers = List.of();
    long lastCallNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(idleTimeout.toNanos() / POLLS_PER_IDLE_TIMEOUT);
      List<WorkerCapacity> workers = liveWorkers.get();
      boolean renewalIsDue = System.nanoTime() - lastCallNanos > idleTimeout.toNanos() / 3;
      if (workers.size() <= MAX_WORKER_COUNT && (renewalIsDue || !workers.equals(calledWorkers))) {
        calledWorkers = workers;
        lastCallNanos = System.nanoTime();
        // A failed request is repeated at the next renewal.
        workers.forEach(worker -> {
          var _ = transport.send(worker.workerId(), new IdentifyWorker());
        });
      }
    }
  }
}
