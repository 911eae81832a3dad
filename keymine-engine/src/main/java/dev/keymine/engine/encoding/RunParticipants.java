package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.EncodingProtocol.GetRunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.RunStatus;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Request;
import dev.keymine.engine.transport.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The workers of one encoding run, as its leader sees them. It renews their leases until finished.
 */
final class RunParticipants {
  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(5);

  private final Transport transport;
  private final JobTag tag;
  private final List<String> ownerIds;

  /** The dictionary owners and the shards' holders. */
  private final List<String> workerIds;

  private final Map<String, Long> stateIds = new ConcurrentHashMap<>();
  private final Thread leaseThread = Thread.ofVirtual().unstarted(this::renewLeases);

  RunParticipants(Transport transport, JobTag tag, List<String> ownerIds, List<String> holderIds) {
    this.transport = transport;
    this.tag = tag;
    this.ownerIds = ownerIds;
    workerIds = Stream.concat(ownerIds.stream(), holderIds.stream()).distinct().toList();
  }

  int getOwnerCount() {
    return ownerIds.size();
  }

  void open(String snapshotId) {
    leaseThread.start();
    List<RunStatus> statuses = callAll(new OpenRun(tag, snapshotId, ownerIds, workerIds.size()));
    for (int i = 0; i < statuses.size(); i++) {
      stateIds.put(workerIds.get(i), statuses.get(i).stateId());
    }
  }

  <R> R call(int ownerIndex, Request<R> request) {
    return transport.call(ownerIds.get(ownerIndex), request);
  }

  private <R> List<R> callAll(Request<R> request) {
    return Futures.mapConcurrently(
        workerIds,
        EncodingInventory.CALL_CONCURRENCY,
        workerId -> transport.call(workerId, request));
  }

  /**
   * Throws {@code STATE_LOST} unless every worker has kept its state since {@link #open}, and
   * returns the bytes that each has received.
   */
  Map<String, Long> verifyState() {
    List<RunStatus> statuses = callAll(new GetRunStatus(tag));
    Map<String, Long> receivedBytes = new TreeMap<>();
    for (int i = 0; i < statuses.size(); i++) {
      String workerId = workerIds.get(i);
      if (!Objects.equals(stateIds.get(workerId), statuses.get(i).stateId())) {
        throw new KeymineException(
            ErrorCode.STATE_LOST, "Worker " + workerId + " lost its state of " + tag.jobId());
      }
      receivedBytes.put(workerId, statuses.get(i).receivedBytes());
    }
    return receivedBytes;
  }

  /** Releases the run's state. A worker that misses the request releases it when the lease ends. */
  void finishRun(boolean committed) {
    leaseThread.interrupt();
    if (committed) {
      // The search needs the memory of the staged shards.
      Futures.await(sendToAll(new FinishRun(tag, true)).exceptionally(_ -> null));
    } else {
      Thread.startVirtualThread(() -> {
        var _ = sendToAll(new FinishRun(tag, false));
      });
    }
  }

  private CompletableFuture<Void> sendToAll(Request<?> request) {
    CompletableFuture<?>[] replies = new CompletableFuture<?>[workerIds.size()];
    Arrays.setAll(replies, i -> transport.send(workerIds.get(i), request));
    return CompletableFuture.allOf(replies);
  }

  private void renewLeases() {
    try {
      while (true) {
        Thread.sleep(LEASE_RENEWAL_INTERVAL);
        var _ = sendToAll(new GetRunStatus(tag));
      }
    } catch (InterruptedException | KeymineException e) {
      Thread.currentThread().interrupt();
    }
  }
}
