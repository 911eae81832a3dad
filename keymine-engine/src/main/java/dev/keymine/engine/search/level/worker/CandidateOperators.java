package dev.keymine.engine.search.level.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.kernel.level.CandidateRound;
import dev.keymine.rpc.RequestRouter;

/** Answers {@link CheckCandidates}. */
public final class CandidateOperators {
  private static final int MAX_PARTITION_COUNT = 1024;

  private final WorkerContext context;

  public CandidateOperators(WorkerContext context) {
    this.context = context;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(CheckCandidates.class, this::checkCandidates);
  }

  private CandidateResult checkCandidates(CheckCandidates request) {
    Compute compute = context.getUrgentCompute(request.tag());
    int partitionCount =
        request.task().route().isEmpty()
            ? 1
            : Math.clamp(
                request.recordCount() / request.task().chunkRowCount(), 1, MAX_PARTITION_COUNT);
    long[][] partitions =
        ShuffleOperators.getTaskRecords(context, request.tag(), request.input().taskId())
            .getPartitions(request.input(), request.recordCount(), partitionCount, compute);
    return CandidateRound.checkPartitions(
        request.task(),
        request.input().layout(),
        partitions,
        request.maxRowCount(),
        context.getMemory(request.tag()),
        compute);
  }
}
