package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a driver's checkpoints on other workers, without waiting for them, and finds the best one.
 */
final class Checkpointer {
  private static final int COPY_COUNT = 2;

  /**
   * The checkpoint interval grows by 1 s for this many bytes of checkpoint, which keeps a large
   * cover to a few percent of the driver's bandwidth.
   */
  private static final long BYTES_PER_SECOND = 4 << 20;

  private final ClusterSession session;
  private long nextSaveNanos;

  Checkpointer(ClusterSession session) {
    this.session = session;
    nextSaveNanos = System.nanoTime() + session.config.checkpointInterval().toNanos();
  }

  void saveIfDue(Supplier<Checkpoint> source) {
    List<String> others = new ArrayList<>(session.workers.listReducerIds());
    others.remove(session.context.config().workerId());
    if (System.nanoTime() - nextSaveNanos < 0 || others.isEmpty()) {
      return;
    }
    Checkpoint checkpoint = source.get();
    Collections.rotate(others, session.tag.jobId().hashCode());
    for (String workerId : others.subList(0, Math.min(COPY_COUNT, others.size()))) {
      session.client.notifyWorker(workerId, new Checkpoint.Save(session.tag, checkpoint));
    }
    nextSaveNanos =
        System.nanoTime()
            + session
                .config
                .checkpointInterval()
                .plusSeconds(checkpoint.getSizeBytes() / BYTES_PER_SECOND)
                .toNanos();
  }

  /**
   * Returns the most advanced checkpoint that a live worker has. Asking also fences the old driver.
   */
  @Nullable Checkpoint load() {
    if (session.tag.epoch() <= 1) {
      return null;
    }
    String bestWorkerId = null;
    long bestProgress = -1;
    for (Map.Entry<String, Checkpoint.Stored> reply :
        session
            .client
            .queryAvailableWorkers(
                session.workers.listReachableIds(), new Checkpoint.Load(session.tag, true))
            .entrySet()) {
      if (reply.getValue().progress() > bestProgress) {
        bestWorkerId = reply.getKey();
        bestProgress = reply.getValue().progress();
      }
    }
    if (bestWorkerId == null) {
      return null;
    }
    Checkpoint.Stored stored =
        session
            .client
            .queryAvailableWorkers(List.of(bestWorkerId), new Checkpoint.Load(session.tag, false))
            .get(bestWorkerId);
    return stored == null ? null : stored.checkpoint();
  }
}
