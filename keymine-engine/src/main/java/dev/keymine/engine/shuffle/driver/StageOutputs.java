package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobLeases;
import dev.keymine.engine.encoding.copy.SenderSpeeds;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.shuffle.protocol.DroppedRows;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.OutputScope;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Outputs that together have every row of a stage once, and the sums of their receipts. A task
 * reads all of one such set, so that the outputs from before and after a fault never mix.
 */
final class StageOutputs {
  /** A holder's stream must have this many of the smallest compressed blocks to repay its plan. */
  private static final int MIN_COMPRESSED_BLOCK_COUNT = 192;

  private final ClusterSession session;
  private final List<StreamPlan> streams;
  private final Supplier<@Nullable RecordLayout> choosePartialLayout;
  private final long minCompressedRowCount;
  private final long stageId;
  private final short[] rangeByBucket;
  private final List<String> relayIds;
  private final boolean coversTable;
  private final OutputScope scope;

  /** If present, each of these takes the position of a range in the queue. Set before any task. */
  @Nullable List<int[]> designedTasks;

  // Written only while the receipts arrive, under the lock of this object.
  private final List<LoadTask.Output> outputs = new ArrayList<>();
  private final Set<String> holderIds = new HashSet<>();
  private final long[][] recordCountsByStream;
  private final boolean[] truncated;
  private final DroppedRows[] droppedRows;
  private boolean hasSkippedRows;

  private StageOutputs(
      ClusterSession session,
      ShufflePlan plan,
      long stageId,
      TaskSizing.Ranges ranges,
      OutputScope scope) {
    this.scope = scope;
    this.session = session;
    this.stageId = stageId;
    streams = plan.streams();
    coversTable = plan.locateSplits() == null;
    double holderRowCount =
        plan.sumBytes()
            / streams.stream().mapToDouble(stream -> stream.layout().getPlannedBytes()).sum()
            / session.placement.getSplitsByWorker().size();
    minCompressedRowCount =
        holderRowCount / MIN_COMPRESSED_BLOCK_COUNT >= session.config.minCompressedRowCount()
            ? session.config.minCompressedRowCount()
            : PullSlice.UNCOMPRESSED;
    choosePartialLayout = plan.choosePartialLayout();
    relayIds = session.stages.planRelays(plan.reducerCount());
    recordCountsByStream = new long[streams.size()][ranges.count()];
    rangeByBucket = ranges.rangeByBucket();
    truncated = new boolean[streams.size()];
    droppedRows = streams.stream().map(DroppedRows::createEmpty).toArray(DroppedRows[]::new);
  }

  private record HolderReceipt(String holderId, PackRows.Receipt receipt) implements ScanReceipt {
    @Override
    public long rowCount() {
      return receipt.rowCount();
    }
  }

  /** Makes the present holders pack their rows under {@code lease}, unless they have done so. */
  static StageOutputs packOutputs(
      ClusterSession session,
      ShufflePlan plan,
      TaskSizing.Ranges ranges,
      @Nullable RecordLayout rowLayout,
      OutputScope scope,
      JobLeases.Lease lease) {
    session.statistics.addCount("row_copy_stages", rowLayout == null ? 0 : 1);
    StageOutputs result = new StageOutputs(session, plan, lease.id, ranges, scope);
    BiFunction<String, int[], HolderReceipt> pack =
        (holderId, splitIds) -> {
          lease.addWorker(holderId);
          PackRows request =
              new PackRows(
                  session.tag,
                  lease.id,
                  lease.openIds,
                  session.source.getDataId(),
                  splitIds,
                  plan.streams(),
                  ranges.rangeByBucket(),
                  ranges.count(),
                  rowLayout,
                  scope);
          return new HolderReceipt(
              holderId, session.client.call(holderId, plan.wrapRequest().apply(request)));
        };
    if (plan.locateSplits() == null) {
      session.stages.scanTable(session.placement.getSplitsByWorker(), pack, result::addReceipt);
    } else {
      Futures.runForEach(
          List.copyOf(plan.locateSplits().get().entrySet()),
          session.engineConfig.getCallConcurrency(),
          splits -> result.addReceipt(pack.apply(splits.getKey(), splits.getValue())));
    }
    result.verifyDroppedRows();
    return result;
  }

  private void verifyDroppedRows() {
    boolean omitsBuckets =
        IntStream.range(0, rangeByBucket.length).anyMatch(i -> rangeByBucket[i] < 0);
    for (int i = 0; i < droppedRows.length; i++) {
      StreamPlan stream = streams.get(i);
      long maxNullKeyCount =
          stream.nullsDistinct()
              ? Arrays.stream(stream.key().columnIndexes())
                  .mapToLong(
                      column -> session.table.getEncoding().columns().get(column).nullCount())
                  .sum()
              : 0;
      droppedRows[i].verifyCauses(stream, maxNullKeyCount, omitsBuckets);
    }
  }

  /** Returns the failure of a holder that has stopped answering the driver, or null. */
  @Nullable KeymineException findHolderFailure() {
    return session.workers.findFailure(holderIds);
  }

  Set<String> getHolderIds() {
    return holderIds;
  }

  /**
   * Returns whether an {@linkplain WorkerRegistry#getAvoidedIds avoided} holder has given way to
   * its copies.
   */
  boolean hasReplacedHolder() {
    Set<String> workerIds = session.workers.getAvoidedIds();
    return coversTable
        && !workerIds.isEmpty()
        && workerIds.stream()
            .anyMatch(id ->
                holderIds.contains(id) && !session.placement.getSplitsByWorker().containsKey(id));
  }

  /** Returns the planned bytes of each range. */
  double[] computeRangeBytes() {
    double[] bytes =
        new double[designedTasks == null ? recordCountsByStream[0].length : designedTasks.size()];
    for (int stream = 0; stream < streams.size(); stream++) {
      double recordBytes =
          streams.get(stream).equals(StreamPlan.BYTES)
              ? 1
              : streams.get(stream).layout().getPlannedBytes();
      for (int range = 0; range < bytes.length; range++) {
        bytes[range] += recordBytes * countRecords(stream, getBounds(range, range + 1));
      }
    }
    return bytes;
  }

  /** Returns whether {@code task} is in the wave of these outputs. */
  boolean storesTask(TaskQueue.Task task) {
    int[] bounds = getBounds(task.start(), task.end());
    for (int i = 0; i < bounds.length; i += 2) {
      if (!scope.storesRanges(bounds[i], bounds[i + 1])) {
        return false;
      }
    }
    return true;
  }

  private int[] getBounds(int start, int end) {
    return getBounds(designedTasks, start, end);
  }

  /** Returns pairs of the first range and the end of the ranges that a task reads. */
  static int[] getBounds(@Nullable List<int[]> designedTasks, int start, int end) {
    return designedTasks == null ? new int[] {start, end} : designedTasks.get(start);
  }

  private long countRecords(int stream, int[] bounds) {
    long count = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      for (int range = bounds[i]; range < bounds[i + 1]; range++) {
        count += recordCountsByStream[stream][range];
      }
    }
    return count;
  }

  /** Makes {@code workerId} pull the records of {@code task}, and keep them under {@code lease}. */
  LoadedTask loadTask(TaskQueue.Task task, String workerId, JobLeases.Lease lease) {
    long[] recordCounts = new long[streams.size()];
    int[] bounds = getBounds(task.start(), task.end());
    // Partial records keep their blocks, whose memory the round of a large task needs.
    RecordLayout partialLayout =
        task.bytes() * RecordLayout.MEMORY_FACTOR
                > session.workers.getMinMemoryBudget().getBytes(Use.TASK_RECORDS)
            ? null
            : choosePartialLayout.get();
    long recordBytes = 0;
    for (int stream = 0; stream < recordCounts.length; stream++) {
      recordCounts[stream] = countRecords(stream, bounds);
      recordBytes +=
          recordCounts[stream]
              * Objects.requireNonNullElse(partialLayout, streams.get(stream).layout())
                  .getByteCount();
    }
    lease.addWorker(workerId);
    LoadTask request =
        new LoadTask(
            session.tag,
            lease.id,
            lease.openIds,
            stageId,
            outputs,
            bounds,
            (long) task.bytes(),
            relayIds,
            partialLayout,
            minCompressedRowCount);
    LoadTask.Reply reply = session.client.call(workerId, request);
    session.placement.speeds.recordPulls(
        IntStream.range(0, outputs.size())
            .mapToObj(i ->
                new SenderSpeeds.Measurement(
                    outputs.get(i).holderId(), reply.sliceBytes()[i], reply.pullNanos()[i]))
            .toList(),
        session.config.nanoClock().getAsLong());
    long bytes = Arrays.stream(reply.sliceBytes()).sum();
    session.statistics.countReceivedBytes(workerId, bytes);
    session.statistics.addCount("bytes_saved_by_compression", recordBytes - bytes);
    return new LoadedTask(
        workerId,
        lease.id,
        streams,
        bucket ->
            designedTasks == null
                && task.start() <= rangeByBucket[bucket]
                && rangeByBucket[bucket] < task.end(),
        recordCounts,
        truncated,
        hasSkippedRows ? null : droppedRows[0],
        partialLayout != null,
        bytes);
  }

  private synchronized void addReceipt(HolderReceipt holder) {
    long recordCount = 0;
    for (int stream = 0; stream < streams.size(); stream++) {
      PackRows.StreamReceipt receipt = holder.receipt.streams().get(stream);
      truncated[stream] |= receipt.truncated();
      hasSkippedRows |= receipt.skippedRowCount() != 0;
      droppedRows[stream] = droppedRows[stream].addRows(receipt.droppedRows());
      for (int range = 0; range < recordCountsByStream[stream].length; range++) {
        recordCountsByStream[stream][range] += receipt.recordCounts()[range];
        recordCount += receipt.recordCounts()[range];
      }
    }
    if (recordCount > 0) {
      holderIds.add(holder.holderId);
      outputs.add(new LoadTask.Output(holder.holderId, holder.receipt.outputId()));
    }
  }
}
