package dev.keymine.engine.rule.worker;

import dev.keymine.common.Memory;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.rule.protocol.FindGroupRows;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.RequestRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The worker's side of counting and finding violations. */
public record CountOperators(WorkerContext context, ShuffleOperators shuffles) {
  /** A partition of this many records is counted in the second-level CPU cache. */
  private static final int PARTITION_RECORD_COUNT = 1 << 12;

  private static final int MAX_PARTITION_COUNT = 1 << 14;
  private static final int MAX_SLICE_ROW_COUNT = 1 << 15;

  /** The slices of all threads take a few percent of the pool at 60 columns. */
  private static final int POOL_BYTES_PER_SLICE_ROW = 8192;

  public void registerHandlers(RequestRouter router) {
    router.register(CountViolations.class, this::countViolations);
    router.register(CountRemovals.OnReducer.class, this::countOnReducer);
    router.register(CountRemovals.OnShards.class, this::countOnShards);
    router.register(FindGroupRows.class, this::findGroupRows);
  }

  private List<Tally> countViolations(CountViolations request) {
    long[][] partitions = getPartitions(request.tag(), request.input(), request.recordCount());
    RecordLayout layout = request.input().layout();
    long bytesPerRecord =
        CountRemovals.BYTES_PER_ROW + (long) Integer.BYTES * layout.columnIndexes().length;
    Memory memory = context.getMemory(request.tag());
    List<List<Tally>> tallies = new ArrayList<>(Collections.nCopies(partitions.length, List.of()));
    context
        .getCompute(request.tag())
        .runAll(
            partitions.length,
            i -> {
              try (MemoryAccount account = new MemoryAccount(memory)) {
                account.reserve(
                    new PartitionCodes.Records(layout, partitions[i]).getRecordCount()
                        * bytesPerRecord);
                tallies.set(i, ViolationCounter.countViolations(request, partitions[i]));
              }
            });
    return IntStream.range(0, request.candidate().splitRhs().size())
        .mapToObj(rhs ->
            Tally.addAll(
                tallies.stream().map(each -> each.get(rhs)).toList(), request.groupLimit()))
        .toList();
  }

  private long[][] countOnReducer(CountRemovals.OnReducer request) {
    RecordLayout layout = request.input().layout();
    List<PartitionCodes> partitions = new ArrayList<>();
    for (long[] records : getPartitions(request.tag(), request.input(), request.recordCount())) {
      partitions.add(new PartitionCodes.Records(layout, records));
    }
    return countRemovals(request.tag(), request.task(), partitions);
  }

  private long[][] countOnShards(CountRemovals.OnShards request) {
    long threadBytes = context.memory().getCapacityBytes() / context.config().threadCount();
    return countRemovals(
        request.tag(),
        request.task(),
        ShardSlices.cutSlices(
            shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes()),
            request.rowLimit(),
            Math.clamp(threadBytes / POOL_BYTES_PER_SLICE_ROW, 1, MAX_SLICE_ROW_COUNT)));
  }

  private long[][] countRemovals(JobTag tag, CountRemovals task, List<PartitionCodes> partitions) {
    return RemovalCounter.countRemovals(
        task, partitions, context.getCompute(tag), context.getMemory(tag));
  }

  private FindGroupRows.Reply findGroupRows(FindGroupRows request) {
    return new GroupRowFinder(request)
        .findRows(
            shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes()),
            context.getCompute(request.tag()));
  }

  private long[][] getPartitions(JobTag tag, StreamInput input, long recordCount) {
    return ShuffleOperators.getTaskRecords(context, tag, input.taskId())
        .getPartitions(
            input,
            recordCount,
            Math.clamp(recordCount / PARTITION_RECORD_COUNT, 1, MAX_PARTITION_COUNT),
            context.getCompute(tag));
  }
}
