package dev.keymine.engine.encoding.run;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.LookupMode;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.job.JobTag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs the steps of a run on the shards that need them, and collects the stored columns. */
final class StepRunner {
  /**
   * A step has at most this fraction of a worker's column limit in flight. The plans, lookups and
   * thread stacks of such a column take about 2 KB outside the memory pool.
   */
  private static final int IN_FLIGHT_COLUMN_DIVISOR = 32;

  private final JobTag tag;
  private final RunParticipants participants;
  private final ReusePlan reuse;
  private final int callConcurrency;
  private final AtomicInteger stepCount = new AtomicInteger();

  @GuardedBy("this")
  private final BitSet finishedSteps = new BitSet();

  // By column index.
  private final Map<Integer, EncodedColumn> columns = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> storedShardCounts = new ConcurrentHashMap<>();

  StepRunner(JobTag tag, RunParticipants participants, ReusePlan reuse, int callConcurrency) {
    this.tag = tag;
    this.participants = participants;
    this.reuse = reuse;
    this.callConcurrency = callConcurrency;
    for (CachedSelection.Column column : reuse.listUnchangedColumns()) {
      columns.put(column.encoded().getVersion().columnIndex(), column.encoded());
    }
  }

  void registerTemplates(List<TemplatePlan> plans) {
    runForShards(
        plans,
        (shardIndex, pending) ->
            participants.runStep(
                getWorkerId(shardIndex), new RegisterTemplates(tag, shardIndex, pending)));
  }

  void encodeColumns(List<? extends ColumnPlan> plans) {
    int stepIndex = stepCount.getAndIncrement();
    runForShards(
        List.<ColumnPlan>copyOf(plans),
        (shardIndex, pending) ->
            participants
                .runStep(
                    getWorkerId(shardIndex),
                    new EncodeColumns(tag, shardIndex, stepIndex, countFinishedSteps(), pending))
                .forEach(this::addColumn));
    synchronized (this) {
      finishedSteps.set(stepIndex);
    }
  }

  /** Returns the lowest index of an unfinished step. */
  private synchronized int countFinishedSteps() {
    return finishedSteps.nextClearBit(0);
  }

  /** Encodes a batch of passes. The owners of a growing one first collect all its values. */
  void encodePasses(List<PassPlan> plans) {
    encodeColumns(
        plans.stream()
            .filter(plan -> plan.mode() == LookupMode.GROW)
            .map(plan -> plan.withMode(LookupMode.COLLECT))
            .toList());
    encodeColumns(plans);
  }

  /** Returns whether no shard has stored a column in this run. */
  boolean isAbsent(int columnIndex) {
    return !storedShardCounts.containsKey(columnIndex);
  }

  private boolean isComplete(int columnIndex) {
    return storedShardCounts.getOrDefault(columnIndex, 0)
        == reuse.getPendingShards(columnIndex).cardinality();
  }

  /** Returns the columns by index, once all are complete. */
  Map<Integer, EncodedColumn> getColumns() {
    for (int i = 0; i < reuse.selection.snapshot().schema().columns().size(); i++) {
      if (!isComplete(i)) {
        throw new KeymineException(ErrorCode.STATE_LOST, "A shard has not stored columnIndex=" + i);
      }
    }
    return columns;
  }

  private void addColumn(EncodedColumn column) {
    int columnIndex = column.getVersion().columnIndex();
    columns.merge(columnIndex, column, EncodedColumn::merge);
    storedShardCounts.merge(columnIndex, 1, Integer::sum);
  }

  private String getWorkerId(int shardIndex) {
    return reuse.selection.locations().get(shardIndex).workerId();
  }

  /** Passes to {@code action} each shard that needs some of {@code plans}, with those plans. */
  private <P extends ColumnPlan> void runForShards(
      List<P> plans, BiConsumer<Integer, List<P>> action) {
    BitSet shards = new BitSet();
    plans.forEach(plan -> shards.or(reuse.getPendingShards(plan.getColumnIndex())));
    Consumer<Integer> runShard =
        shardIndex -> {
          List<P> pending = new ArrayList<>(plans);
          pending.removeIf(plan -> !reuse.getPendingShards(plan.getColumnIndex()).get(shardIndex));
          action.accept(shardIndex, pending);
        };
    Map<String, List<Integer>> shardsByWorker =
        shards.stream().boxed().collect(Collectors.groupingBy(this::getWorkerId));
    int maxCallsPerWorker = Math.max(1, callConcurrency / Math.max(1, shardsByWorker.size()));
    Futures.runForEach(
        List.copyOf(shardsByWorker.entrySet()),
        callConcurrency,
        worker ->
            Futures.runForEach(
                worker.getValue(),
                Math.clamp(
                    getInFlightColumnLimit(worker.getKey()) / plans.size(), 1, maxCallsPerWorker),
                runShard));
  }

  private long getInFlightColumnLimit(String workerId) {
    return participants.getMaxColumnCount(workerId) / IN_FLIGHT_COLUMN_DIVISOR;
  }
}
