package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.BackgroundTask;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.SendQueue;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.shuffle.protocol.CloseExchange;
import dev.keymine.engine.shuffle.protocol.ReadReduceTime;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The buckets of a shuffle that are resident together. They are sent in the background, and the
 * rows of a straggling reducer are sent again, to a reducer that has finished. Thread-safe.
 */
public final class Wave implements AutoCloseable {
  /** A reducer with more work than the median one is raced up to this many times later. */
  private static final double MAX_WORK_FACTOR = 16;

  private final ClusterSession session;
  private final ShufflePlan plan;
  private final WaveAssignment assignment;
  private final int slotIndex;
  private final long startNanos = System.nanoTime();
  private volatile long sendNanos;
  private final BackgroundTask<Delivery> delivery;
  private final Queue<Delivery> openDeliveries = new ConcurrentLinkedQueue<>();

  /** By reducer index, the inputs whose backup has won. */
  private final Map<Integer, ReducerInput> movedInputs = new ConcurrentHashMap<>();

  private final AtomicLongArray elapsedNanos;
  private final ReducerLoads loads;

  /** By reducer index, and then those of backups. */
  private final List<ReducerLoads.Load> reducerLoads = new CopyOnWriteArrayList<>();

  /** By worker id, the compute time of the reducers whose rows were released early. */
  private final Map<String, Long> releasedNanos = new ConcurrentHashMap<>();

  /** The rows of one of the wave's reducers, on the worker that holds them now. */
  public record ReducerInput(List<StreamPlan> streams, Delivery delivery, int indexInDelivery) {
    public String getWorkerId() {
      return delivery.reducerIds().get(indexInDelivery);
    }

    public StreamInput getInput(int streamIndex) {
      StreamPlan stream = streams.get(streamIndex);
      return new StreamInput(
          delivery.lease().waveId,
          delivery.attemptIds(),
          streamIndex,
          stream.key(),
          stream.layout(),
          stream.nullsDistinct());
    }

    public long getRecordCount(int streamIndex) {
      return delivery.receipts().get(streamIndex).recordCounts()[indexInDelivery];
    }
  }

  /** Starts to send the buckets of {@code plan} that are in {@code assignment}. */
  Wave(
      ClusterSession session,
      ShufflePlan plan,
      WaveAssignment assignment,
      SendQueue.Ticket ticket,
      int slotIndex,
      ReducerLoads loads) {
    this.loads = loads;
    reducerLoads.addAll(
        IntStream.range(0, assignment.reducerIds().size())
            .mapToObj(i ->
                loads.addLoad(
                    assignment.reducerIds().get(i),
                    assignment.reducerBytes()[i],
                    assignment.reducerWork()[i]))
            .toList());
    this.slotIndex = slotIndex;
    this.session = session;
    this.plan = plan;
    this.assignment = assignment;
    elapsedNanos = new AtomicLongArray(getReducerCount());
    delivery =
        new BackgroundTask<>(() -> {
          try {
            return deliverRows(assignment, ticket);
          } finally {
            sendNanos = System.nanoTime() - startNanos;
            ticket.close();
          }
        });
  }

  /** Returns a number that no concurrently reduced wave of the job has. */
  public int getSlotIndex() {
    return slotIndex;
  }

  double getMaxBytes() {
    return assignment.getMaxBytes();
  }

  /** Returns the size of the wave's largest bucket, as a share of the mean reducer's rows. */
  public double getLargestBucketShare() {
    return Arrays.stream(plan.bucketBytes()).max().orElse(0)
        / Arrays.stream(assignment.reducerBytes()).average().orElseThrow();
  }

  long getSendMillis() {
    return sendNanos / 1_000_000;
  }

  /** Returns the buckets that are left for later waves. */
  ShufflePlan getRemainder() {
    return plan.selectBuckets(bucket -> assignment.reducerByBucket()[bucket] < 0);
  }

  public int getReducerCount() {
    return assignment.reducerIds().size();
  }

  /** Waits until all rows are resident, and returns each stream's sum over the senders. */
  public List<SendRows.StreamReceipt> awaitReceipts() {
    return delivery.awaitResult().receipts();
  }

  public ReducerInput getReducerInput(int reducerIndex) {
    return movedInputs.getOrDefault(
        reducerIndex, new ReducerInput(plan.streams(), delivery.awaitResult(), reducerIndex));
  }

  public <R> List<R> callAllReducers(Function<ReducerInput, Request<R>> createRequest) {
    return callReducers(
        IntStream.range(0, getReducerCount()).boxed().toList(),
        (_, input) -> createRequest.apply(input));
  }

  /** Sends each of some reducers a request about its rows, and returns the replies in order. */
  public <R> List<R> callReducers(
      List<Integer> reducerIndexes, BiFunction<Integer, ReducerInput, Request<R>> createRequest) {
    return callReducers(reducerIndexes, createRequest, _ -> false);
  }

  /** The same; after a reply that {@code isLast} accepts, the reducer's rows may be released. */
  public <R> List<R> callReducers(
      List<Integer> reducerIndexes,
      BiFunction<Integer, ReducerInput, Request<R>> createRequest,
      Predicate<R> isLast) {
    double medianWork =
        reducerIndexes.stream()
            .mapToDouble(i -> assignment.reducerWork()[i])
            .sorted()
            .skip(reducerIndexes.size() / 2)
            .findFirst()
            .orElse(0);
    List<ReducerInput> inputs = reducerIndexes.stream().map(this::getReducerInput).toList();
    List<String> workerIds = inputs.stream().map(ReducerInput::getWorkerId).toList();
    BiFunction<Integer, ReducerInput, R> call =
        (i, input) ->
            session.client.call(
                input.getWorkerId(), createRequest.apply(reducerIndexes.get(i), input));
    List<R> replies = new ArrayList<>();
    for (StageRunner.TimedReply<R> timed :
        session.stages.runReducers(
            workerIds,
            i -> {
              R reply =
                  callWithFailover(
                      reducerIndexes.get(i),
                      inputs.get(i),
                      workerIds,
                      input -> call.apply(i, input));
              if (isLast.test(reply)) {
                releaseRows(reducerIndexes.get(i));
              }
              return reply;
            },
            i -> Math.clamp(loads.sumWork(workerIds.get(i)) / (medianWork + 1), 1, MAX_WORK_FACTOR),
            (i, workerId) -> {
              if (!loads.canHold(workerId, assignment.reducerBytes()[reducerIndexes.get(i)])) {
                throw new KeymineException(
                    ErrorCode.MEMORY_EXHAUSTED,
                    "The waves on " + workerId + " leave no memory for a backup");
              }
              return callBackup(reducerIndexes.get(i), workerId, input -> call.apply(i, input));
            })) {
      elapsedNanos.addAndGet(reducerIndexes.get(replies.size()), timed.elapsedNanos());
      replies.add(timed.reply());
    }
    return replies;
  }

  /** Describes the times of the reducers' requests so far. */
  LongSummaryStatistics summarizeReducerMillis() {
    return IntStream.range(0, getReducerCount())
        .mapToLong(index -> elapsedNanos.get(index) / 1_000_000)
        .summaryStatistics();
  }

  long countRecords(int reducerIndex) {
    long recordCount = 0;
    for (SendRows.StreamReceipt receipt : awaitReceipts()) {
      recordCount += receipt.recordCounts()[reducerIndex];
    }
    return recordCount;
  }

  /**
   * Returns each reducer's compute time or, if its link stalled the senders for longer, its time to
   * receive. The duration of a request would include the time that it shared with other waves. This
   * never fails, because the wave's outcome has been applied.
   */
  List<ReducerSpeeds.Measurement> measureReducers() {
    Delivery delivered = delivery.awaitResult();
    Map<String, Long> computeNanos = new HashMap<>(releasedNanos);
    computeNanos.putAll(
        readComputeNanos(
            delivered.reducerIds().stream().filter(id -> !releasedNanos.containsKey(id)).toList()));
    long[] receiveNanos = delivered.receiveNanos();
    long outlierNanos = ReducerSpeeds.computeOutlierNanos(receiveNanos);
    List<ReducerSpeeds.Measurement> measurements = new ArrayList<>();
    for (int index = 0; index < getReducerCount(); index++) {
      String workerId = delivered.reducerIds().get(index);
      // A reducer that lost against its backup has not done all of its work.
      long nanos =
          movedInputs.containsKey(index)
              ? elapsedNanos.get(index)
              : computeNanos.getOrDefault(workerId, elapsedNanos.get(index));
      long linkNanos = receiveNanos[index] > outlierNanos ? receiveNanos[index] : 0;
      double workPerByte =
          linkNanos > nanos
              ? 1
              : assignment.reducerWork()[index] / (assignment.reducerBytes()[index] + 1);
      measurements.add(
          new ReducerSpeeds.Measurement(
              workerId, (long) (workPerByte * countRecords(index)), Math.max(nanos, linkNanos)));
    }
    return measurements;
  }

  /** Stops sending, and releases the rows. */
  @Override
  public void close() {
    delivery.close();
    reducerLoads.forEach(ReducerLoads.Load::release);
    for (Delivery open = openDeliveries.poll(); open != null; open = openDeliveries.poll()) {
      open.lease().close();
    }
  }

  /** Gives the memory of a reducer that has finished a long wave to the waves of other slots. */
  private void releaseRows(int reducerIndex) {
    long minNanos =
        Math.min(ReducerSpeeds.MIN_MEASURED_NANOS, session.config.stragglerMargin().toNanos());
    if (getReducerCount() == 1 || System.nanoTime() - startNanos < minNanos) {
      return;
    }
    String workerId = assignment.reducerIds().get(reducerIndex);
    Long computeNanos = readComputeNanos(List.of(workerId)).get(workerId);
    if (computeNanos != null) {
      releasedNanos.put(workerId, computeNanos);
      session.client.notifyWorker(
          workerId, new CloseExchange(session.tag, delivery.awaitResult().lease().waveId));
      reducerLoads.get(reducerIndex).release();
      session.statistics.addCount("released_parts", 1);
    }
  }

  /** Returns nothing after a failure. */
  private Map<String, Long> readComputeNanos(List<String> workerIds) {
    try {
      return session.client.queryAvailableWorkers(
          workerIds, new ReadReduceTime(session.tag, delivery.awaitResult().lease().waveId));
    } catch (KeymineException e) {
      return Map.of();
    }
  }

  /**
   * Moves a reducer that is lost in a long step to another of {@code workerIds}, so that the work
   * of the others is kept. If that fails too, the caller repeats the wave.
   */
  private <R> R callWithFailover(
      int reducerIndex,
      ReducerInput input,
      List<String> workerIds,
      Function<ReducerInput, R> call) {
    long callNanos = System.nanoTime();
    try {
      return call.apply(input);
    } catch (KeymineException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE
          || System.nanoTime() - callNanos < session.config.stragglerMargin().toNanos()) {
        throw failure;
      }
      List<String> otherIds = new ArrayList<>(session.workers.listReducerIds());
      otherIds.retainAll(Set.copyOf(workerIds));
      otherIds.remove(input.getWorkerId());
      if (otherIds.isEmpty()) {
        throw failure;
      }
      try {
        session.attempts.reassignLostSplits();
        // The slots lose the reducer together, and one worker could not hold all their rows.
        Collections.rotate(otherIds, slotIndex);
        double bytes = assignment.reducerBytes()[reducerIndex];
        String backupId =
            otherIds.stream()
                .filter(id -> loads.canHold(id, bytes))
                .findFirst()
                .orElse(otherIds.getFirst());
        R reply = callBackup(reducerIndex, backupId, call);
        session.statistics.addCount("reducer_failovers", 1);
        return reply;
      } catch (RuntimeException e) {
        session.log.logDetail(() -> "the failover of " + input.getWorkerId() + " failed: " + e);
        throw failure;
      }
    }
  }

  private <R> R callBackup(int reducerIndex, String workerId, Function<ReducerInput, R> call) {
    double bytes = assignment.reducerBytes()[reducerIndex];

    reducerLoads.add(loads.addLoad(workerId, bytes, assignment.reducerWork()[reducerIndex]));
    Delivery copy =
        deliverRows(assignment.moveBuckets(reducerIndex, workerId), SendQueue.Ticket.UNQUEUED);
    if (copy.receipts().stream().anyMatch(SendRows.StreamReceipt::truncated)) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "The backup's rows with conflicting fingerprints are truncated");
    }
    ReducerInput backup = new ReducerInput(plan.streams(), copy, 0);
    R reply = call.apply(backup);
    movedInputs.put(reducerIndex, backup);
    return reply;
  }

  private Delivery deliverRows(WaveAssignment buckets, SendQueue.Ticket ticket) {
    Delivery delivered = new ExchangeClient(session).deliverRows(plan, buckets, ticket);
    openDeliveries.add(delivered);
    return delivered;
  }
}
