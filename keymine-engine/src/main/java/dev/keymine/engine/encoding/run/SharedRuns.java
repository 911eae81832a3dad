package dev.keymine.engine.encoding.run;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RunOutcome;
import dev.keymine.engine.encoding.store.EncodedShardCache;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RelayRouter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The encoding runs that this worker controls: one per snapshot, shared by all jobs that wait for
 * it, and cancelled when the last of them leaves.
 */
public final class SharedRuns implements AutoCloseable {
  private static final int MAX_RELAY_COUNT = 4;

  private final WorkerContext context;
  private final EncodedShardCache shards;

  // The same lock guards Run.waiterCount.
  @GuardedBy("this")
  private final Map<String, Run> runsBySnapshotId = new HashMap<>();

  private static final class Run {
    final CompletableFuture<RunOutcome> outcome = new CompletableFuture<>();
    final Thread thread;
    int waiterCount;

    Run(Supplier<RunOutcome> task) {
      thread = Thread.ofVirtual().unstarted(() -> Futures.completeWith(outcome, task));
    }
  }

  public SharedRuns(WorkerContext context, EncodedShardCache shards) {
    this.shards = shards;
    this.context = context;
  }

  public RunOutcome joinRun(EncodeSnapshot request) {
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
    List<String> isolatedIds = new ArrayList<>();
    try {
      return encodeWithoutIsolatedWorkers(request, isolatedIds);
    } catch (ShardsUnreachableException e) {
      return new RunOutcome(null, e.getShardIds(), !isolatedIds.isEmpty(), e.getHoldCauses());
    } catch (RuntimeException e) {
      if (!FailureClassifier.isAborted(KeymineException.from(e))) {
        throw e;
      }
      // Unchanged, it would blame this worker, or tell a waiting job that it has been cancelled or
      // replaced.
      throw new KeymineException(
              ErrorCode.UNAVAILABLE, "The encoding run was aborted: " + e.getMessage(), e)
          .attributeToPeer(context.config().workerId());
    }
  }

  /** Adds each worker that it excludes to {@code isolatedIds}. */
  private RunOutcome encodeWithoutIsolatedWorkers(
      EncodeSnapshot request, List<String> isolatedIds) {
    RelayRouter router = RelayRequest.createRouter(context, request.tag(), selectRelays(request));
    List<WorkerCapacity> workers = request.liveWorkers();
    // A run that has ended since the driver looked has normally left columns on this worker too.
    boolean firstRun =
        !request.hasCachedColumns() && shards.listColumns(request.snapshot().id()).isEmpty();
    Set<Integer> rejectedColumns = ConcurrentHashMap.newKeySet();
    for (; ; firstRun = false) {
      EncodingInventory inventory =
          firstRun
              ? new EncodingInventory(request.snapshot(), workers)
              : EncodingInventory.collectInventory(
                  router::callOnAnyRoute, request.snapshot(), workers);
      if (inventory.listLiveWorkers().size() < workers.size()
          && !request.driverId().equals(context.config().workerId())) {
        return RunOutcome.DECLINED;
      }
      Encoding cached = inventory.findCompleteEncoding();
      if (cached != null) {
        return new RunOutcome(cached);
      }
      EncodingRun run =
          new EncodingRun(
              context, router, request.tag(), request.snapshot(), inventory, rejectedColumns);
      try {
        return new RunOutcome(run.execute());
      } catch (ShardsUnreachableException e) {
        throw e;
      } catch (KeymineException e) {
        String isolatedId = e.getFailure().peerId();
        if (isolatedId != null) {
          inventory.excludeWorker(isolatedId);
          isolatedIds.add(isolatedId);
        } else if (!run.hasOutgrownColumn()
            && (!firstRun || run.hasOpened() || e.getCode() != ErrorCode.UNAVAILABLE)) {
          throw e;
        }
        workers = inventory.listLiveWorkers();
      }
    }
  }

  /** Returns the driver and this worker, which are known to reach the others, and two more. */
  private List<String> selectRelays(EncodeSnapshot request) {
    return Stream.concat(
            Stream.of(request.driverId(), context.config().workerId()),
            request.liveWorkers().stream().map(WorkerCapacity::workerId))
        .distinct()
        .limit(MAX_RELAY_COUNT)
        .toList();
  }

  @Override
  public synchronized void close() {
    runsBySnapshotId.values().forEach(run -> run.thread.interrupt());
  }
}
