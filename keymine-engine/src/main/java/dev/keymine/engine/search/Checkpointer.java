package dev.keymine.engine.search;

import dev.keymine.common.Futures;
import dev.keymine.common.Hashes;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.rpc.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a driver's checkpoints on other workers, without waiting for them, and finds the best one.
 * A worker gets only the runs of the cover that it lacks.
 */
final class Checkpointer {
  private static final int COPY_COUNT = 2;
  private static final int LOAD_CONCURRENCY = 4;

  /**
   * The checkpoint interval grows by 1 s for this many bytes of checkpoint, which keeps a large
   * cover to a few percent of the driver's bandwidth.
   */
  private static final long BYTES_PER_SECOND = 4 << 20;

  private final ClusterSession session;
  private long nextSaveNanos;

  /** By worker that is receiving runs, the newest checkpoint for it. */
  private final Map<String, Checkpoint> pending = new ConcurrentHashMap<>();

  Checkpointer(ClusterSession session) {
    this.session = session;
    nextSaveNanos = System.nanoTime() + session.config.checkpointInterval().toNanos();
  }

  void saveIfDue(Supplier<Checkpoint> source) {
    List<String> others = new ArrayList<>(session.workers.listReducerIds());
    String ownId = session.driverId;
    others.remove(ownId);
    if (System.nanoTime() - nextSaveNanos < 0 || others.isEmpty()) {
      return;
    }
    Checkpoint checkpoint = source.get();
    // Hashing each id keeps the same targets when other workers leave or join.
    others.sort(
        Comparator.comparing(
                (String id) -> session.listener.getHost(id).equals(session.listener.getHost(ownId)))
            .thenComparing(id -> session.placement.speeds.getSpeed(id) < 1)
            .thenComparingLong(id -> Hashes.mixBits((session.tag.jobId() + id).hashCode())));
    for (String workerId : others.subList(0, Math.min(COPY_COUNT, others.size()))) {
      if (checkpoint.runs().isEmpty()) {
        session.client.notifyWorker(workerId, new Checkpoint.Save(session.tag, checkpoint));
      } else if (pending.put(workerId, checkpoint) == null) {
        Thread.startVirtualThread(() -> sendPending(workerId));
      }
    }
    nextSaveNanos =
        System.nanoTime()
            + session
                .config
                .checkpointInterval()
                .plusSeconds(checkpoint.getSizeBytes() / BYTES_PER_SECOND)
                .toNanos();
  }

  private void sendPending(String workerId) {
    Checkpoint checkpoint;
    do {
      checkpoint = Objects.requireNonNull(pending.get(workerId));
      try {
        sendCheckpoint(workerId, checkpoint);
      } catch (KeymineException e) {
        session.log.logDetail(
            () -> "checkpoint worker=%s failed with %s".formatted(workerId, e.getCode()));
      }
    } while (!pending.remove(workerId, checkpoint));
  }

  private void sendCheckpoint(String workerId, Checkpoint checkpoint) {
    Transport transport = session.client;
    Set<Long> storedIds =
        Set.copyOf(transport.call(workerId, new Checkpoint.ListRuns(session.tag)).runIds());
    for (int i = 0; i < checkpoint.runIds().size(); i++) {
      long runId = checkpoint.runIds().get(i);
      if (!storedIds.contains(runId)) {
        transport.call(
            workerId, new Checkpoint.SaveRun(session.tag, runId, checkpoint.runs().get(i)));
      }
    }
    transport.call(workerId, new Checkpoint.Save(session.tag, checkpoint.withRuns(List.of())));
  }

  /** Returns {@code checkpoint} with its runs, or null if the worker does not deliver all. */
  private @Nullable Checkpoint loadRuns(String workerId, Checkpoint checkpoint) {
    try {
      return checkpoint.withRuns(
          Futures.mapConcurrently(
              checkpoint.runIds(),
              LOAD_CONCURRENCY,
              runId -> session.client.call(workerId, new Checkpoint.LoadRun(session.tag, runId))));
    } catch (KeymineException e) {
      if (!FailureClassifier.isWorkerFault(e)) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Returns the most advanced intact checkpoint that a live worker has. Asking also fences the old
   * driver.
   */
  @Nullable Checkpoint load() {
    if (session.tag.epoch() <= 1) {
      return null;
    }
    List<String> holderIds =
        session.client.queryAllWorkers(new Checkpoint.Load(session.tag, true)).entrySet().stream()
            .filter(reply -> reply.getValue().progress() >= 0)
            .sorted(Comparator.comparingLong(reply -> -reply.getValue().progress()))
            .map(Map.Entry::getKey)
            .toList();
    for (String workerId : holderIds) {
      Checkpoint.Stored stored =
          session
              .client
              .queryAvailableWorkers(List.of(workerId), new Checkpoint.Load(session.tag, false))
              .get(workerId);
      Checkpoint checkpoint =
          stored == null || stored.checkpoint() == null
              ? null
              : loadRuns(workerId, stored.checkpoint());
      if (checkpoint != null) {
        return checkpoint;
      }
    }
    return null;
  }
}
