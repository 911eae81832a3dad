package dev.keymine.server.worker;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerConnectorTest {
  private final Map<String, Integer> requestCounts = new ConcurrentHashMap<>();
  private volatile int workerCount = PeerConnector.MAX_WORKER_COUNT + 1;

  @Test
  void callsEveryWorkerRepeatedlyUnlessTheyAreTooMany() {
    Transport transport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            requestCounts.merge(nodeId, 1, Integer::sum);
            // A silent worker must not delay the calls to the others.
            return new CompletableFuture<>();
          }
        };
    Duration idleTimeout = Duration.ofMillis(300);
    Thread thread =
        Thread.startVirtualThread(
            new PeerConnector(transport, this::listWorkers, idleTimeout)::maintainConnections);
    try {
      assertThat(pollCondition(() -> !requestCounts.isEmpty(), idleTimeout)).isFalse();
      workerCount = 3;
      waitUntil(() -> requestCounts.values().stream().filter(count -> count >= 4).count() == 3);
    } finally {
      thread.interrupt();
    }
    waitUntil(() -> !thread.isAlive());
  }

  private List<WorkerCapacity> listWorkers() {
    return IntStream.range(0, workerCount)
        .mapToObj(index -> new WorkerCapacity("worker-" + index, 1, 1))
        .toList();
  }
}
