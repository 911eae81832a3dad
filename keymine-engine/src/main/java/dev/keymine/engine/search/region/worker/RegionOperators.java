package dev.keymine.engine.search.region.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.incremental.worker.BaselineStore;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.StopRounds;
import dev.keymine.engine.search.region.protocol.StoreTask;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.kernel.region.RegionRound;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.rpc.RequestRouter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Answers {@link ValidateRows}, and the requests that deliver its task or stop it. */
public final class RegionOperators {
  private final WorkerContext context;
  private final TaskStore tasks;
  private final BaselineStore baselines;

  /** For each running round, the request that stops it, by the flag that it then sets. */
  private final Map<AtomicBoolean, StopRounds> runningRounds = new ConcurrentHashMap<>();

  public RegionOperators(WorkerContext context, BaselineStore baselines) {
    this.baselines = baselines;
    this.context = context;
    tasks = new TaskStore(context);
  }

  public void registerHandlers(RequestRouter router) {
    router.registerAction(StoreTask.class, tasks::storeTask);
    router.register(ValidateRows.class, this::validateRows);
    router.registerAction(StopRounds.class, this::stopRounds);
  }

  private void stopRounds(StopRounds request) {
    runningRounds.forEach((stopped, key) -> stopped.compareAndSet(false, key.equals(request)));
  }

  private RoundResult validateRows(ValidateRows request) {
    Compute compute = context.getCompute(request.tag());
    RoundTask task = tasks.getTask(request);
    long[][] partitions =
        ShuffleOperators.getExchange(context, request.tag(), request.input().exchangeId())
            .getDeduplicatedPartitions(
                request.input(), request.recordCount(), request.finished().length, compute);
    AtomicBoolean stopped = new AtomicBoolean();
    runningRounds.put(stopped, new StopRounds(request.tag(), task.region()));
    RoundResult reply;
    try {
      reply =
          RegionRound.searchPartitions(
              context.kernels(),
              task,
              partitions,
              request.finished(),
              context.getMemory(request.tag()),
              compute,
              stopped::get);
    } finally {
      runningRounds.remove(stopped);
    }
    // The digests stay on this worker, so that a baseline costs a search no network traffic.
    if (request.witnessTarget() != null && reply.witnesses().size() > 0) {
      baselines.writePages(request.witnessTarget().createRequest(reply.witnesses()));
    }
    return reply.removeWitnesses();
  }
}
