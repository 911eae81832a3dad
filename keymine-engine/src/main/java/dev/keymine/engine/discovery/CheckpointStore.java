package dev.keymine.engine.discovery;

import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.RequestRouter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Other workers' checkpoints, in memory. Losing one costs only time. */
public final class CheckpointStore {
  private static final Duration RETENTION = Duration.ofMinutes(15);

  private final WorkerContext context;

  /** Removal takes no lock, because the pool reclaims memory under the locks of its callers. */
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  private record Entry(Checkpoint checkpoint, long saveNanos) {}

  public CheckpointStore(WorkerContext context) {
    this.context = context;
    context.memory().addReclaimer(this::reclaimMemory);
  }

  public synchronized List<String> listJobIds() {
    return List.copyOf(entries.keySet());
  }

  public void registerHandlers(RequestRouter router) {
    router.register(Checkpoint.Save.class, this::saveCheckpoint);
    router.register(Checkpoint.Load.class, this::load);
  }

  /** Removes a finished job's checkpoint, after any concurrent save of it. */
  public synchronized void remove(String jobId) {
    discardCheckpoint(jobId);
  }

  private void reclaimMemory(long bytes) {
    long targetBytes = context.memory().getReservedBytes() - bytes;
    for (String jobId : entries.keySet()) {
      if (context.memory().getReservedBytes() > targetBytes) {
        discardCheckpoint(jobId);
      }
    }
  }

  private void discardCheckpoint(String jobId) {
    Entry entry = entries.remove(jobId);
    if (entry != null) {
      context.memory().release(entry.checkpoint.getSizeBytes());
    }
  }

  /** Removes the checkpoints of jobs that were cancelled or lost. */
  public synchronized void expireCheckpoints() {
    for (Map.Entry<String, Entry> entry : Map.copyOf(entries).entrySet()) {
      if (System.nanoTime() - entry.getValue().saveNanos > RETENTION.toNanos()) {
        remove(entry.getKey());
      }
    }
  }

  private synchronized Acknowledgement saveCheckpoint(Checkpoint.Save request) {
    context.jobs().admitJob(request.tag());
    if (context.memory().tryReserve(request.checkpoint().getSizeBytes())) {
      remove(request.tag().jobId());
      entries.put(request.tag().jobId(), new Entry(request.checkpoint(), System.nanoTime()));
    }
    return Acknowledgement.INSTANCE;
  }

  private synchronized Checkpoint.Stored load(Checkpoint.Load request) {
    context.jobs().admitJob(request.tag());
    Entry entry = entries.get(request.tag().jobId());
    return entry == null
        ? new Checkpoint.Stored(-1, null)
        : new Checkpoint.Stored(
            entry.checkpoint.measureProgress(), request.progressOnly() ? null : entry.checkpoint);
  }
}
