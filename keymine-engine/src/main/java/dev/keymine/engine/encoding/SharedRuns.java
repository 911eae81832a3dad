package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.EncodingProtocol.RunOutcome;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.worker.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The encoding runs that this worker leads: one per snapshot, shared by all jobs that wait for it,
 * and cancelled when the last of them leaves.
 */
final class SharedRuns implements AutoCloseable {
  private final WorkerContext context;

  // Guarded by this, as is Run.waiterCount.
  private final Map<String, Run> runsBySnapshotId = new HashMap<>();

  private static final class Run {
    final CompletableFuture<RunOutcome> outcome = new CompletableFuture<>();
    final Thread thread;
    int waiterCount;

    Run(Supplier<RunOutcome> task) {
      thread = Thread.ofVirtual().unstarted(() -> completeRun(task));
    }

    private void completeRun(Supplier<RunOutcome> task) {
      try {
        outcome.complete(task.get());
      } catch (RuntimeException | Error e) {
        KeymineException failure = KeymineException.from(e);
        // These two codes would tell a waiting job that it has itself been cancelled or replaced.
        outcome.completeExceptionally(
            failure.getCode() == ErrorCode.CANCELLED || failure.getCode() == ErrorCode.STALE_EPOCH
                ? new KeymineException(
                    ErrorCode.UNAVAILABLE, "The encoding run was aborted: " + e, e)
                : failure);
      }
    }
  }

  SharedRuns(WorkerContext context) {
    this.context = context;
  }

  RunOutcome joinRun(EncodeSnapshot request) {
    context.jobs().admitJob(request.tag());
    String snapshotId = request.snapshot().id();
    Run run;
    synchronized (this) {
      run = runsBySnapshotId.get(snapshotId);
      if (run == null || run.outcome.isDone()) {
        run = new Run(() -> encode(request));
        runsBySnapshotId.put(snapshotId, run);
        run.thread.start();
      }
      run.waiterCount++;
    }
    try {
      return Futures.await(run.outcome.copy());
    } finally {
      synchronized (this) {
        if (--run.waiterCount == 0) {
          runsBySnapshotId.remove(snapshotId, run);
          run.thread.interrupt();
        }
      }
    }
  }

  private RunOutcome encode(EncodeSnapshot request) {
    try {
      // A run may have been committed since the requester looked.
      EncodingInventory inventory =
          EncodingInventory.collectInventory(
              context.transport(), request.snapshot(), request.liveWorkers());
      Encoding encoding = inventory.findCompleteEncoding();
      if (encoding == null) {
        encoding = new EncodingRun(context, request.tag(), request.snapshot(), inventory).execute();
      }
      return new RunOutcome(encoding, List.of());
    } catch (ShardsUnreachableException e) {
      return new RunOutcome(null, e.getShardIds());
    }
  }

  @Override
  public synchronized void close() {
    runsBySnapshotId.values().forEach(run -> run.thread.interrupt());
  }
}
