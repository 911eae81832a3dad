package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The buckets of a shuffle that are resident together. They are sent in the background, and the
 * rows of a straggling reducer are sent again, to a reducer that has finished. Thread-safe.
 */
public final class Wave implements AutoCloseable {
  private final ClusterSession session;
  private final ExchangeClient exchanges;
  private final ShufflePlan plan;
  private final WaveAssignment assignment;
  private final int laneIndex;
  private final long startNanos = System.nanoTime();
  private volatile long sendNanos;
  private final ExecutorService sender = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletableFuture<Delivery> delivery = new CompletableFuture<>();
  private final Queue<Delivery> openDeliveries = new ConcurrentLinkedQueue<>();

  /** By reducer index, the parts whose backup has won. */
  private final Map<Integer, Part> movedParts = new ConcurrentHashMap<>();

  private final AtomicLongArray elapsedNanos;

  /** The rows of one of the wave's reducers, on the worker that holds them now. */
  public record Part(List<StreamPlan> streams, Delivery delivery, int indexInDelivery) {
    public String getWorkerId() {
      return delivery.reducerIds().get(indexInDelivery);
    }

    public StreamInput getInput(int streamIndex) {
      StreamPlan stream = streams.get(streamIndex);
      return new StreamInput(
          delivery.exchangeId(),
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
      ExchangeClient exchanges,
      ShufflePlan plan,
      WaveAssignment assignment,
      int laneIndex) {
    this.laneIndex = laneIndex;
    this.session = session;
    this.exchanges = exchanges;
    this.plan = plan;
    this.assignment = assignment;
    elapsedNanos = new AtomicLongArray(getReducerCount());
    sender.execute(() ->
        Futures.completeWith(
            delivery,
            () -> {
              Delivery delivered = deliverRows(assignment);
              sendNanos = System.nanoTime() - startNanos;
              return delivered;
            }));
  }

  /** Returns a number that no concurrently reduced wave of the job has. */
  public int getLaneIndex() {
    return laneIndex;
  }

  long getSendMillis() {
    return sendNanos / 1_000_000;
  }

  /**
   * Waits until the rows are resident or sending has failed, or for an interrupt, which stays set.
   */
  void awaitSenders() {
    try {
      var _ = awaitReceipts();
    } catch (
        KeymineException
            e) { // The caller gets the same failure from its own call, once it can close the wave.
    }
  }

  WaveAssignment getAssignment() {
    return assignment;
  }

  /** Returns whether this is the first wave of the same instance as {@code other}. */
  @SuppressWarnings("ReferenceEquality")
  boolean startsPlan(ShufflePlan other) {
    return plan == other;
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
    return Futures.await(delivery).receipts();
  }

  public Part getPart(int reducerIndex) {
    return movedParts.getOrDefault(
        reducerIndex, new Part(plan.streams(), Futures.await(delivery), reducerIndex));
  }

  public <R> List<R> callAllReducers(Function<Part, Request<R>> createRequest) {
    return callReducers(
        IntStream.range(0, getReducerCount()).boxed().toList(),
        (_, part) -> createRequest.apply(part));
  }

  /** Sends each of some reducers a request about its rows, and returns the replies in order. */
  public <R> List<R> callReducers(
      List<Integer> reducerIndexes, BiFunction<Integer, Part, Request<R>> createRequest) {
    StragglerRace race = new StragglerRace(session, reducerIndexes.size());
    Queue<String> idleIds = new ConcurrentLinkedQueue<>();
    return Futures.mapConcurrently(
        reducerIndexes,
        session.context.config().getCallConcurrency(),
        index -> {
          Function<Part, R> call =
              part -> {
                R reply =
                    session
                        .client
                        .getTransport()
                        .call(part.getWorkerId(), createRequest.apply(index, part));
                idleIds.add(part.getWorkerId());
                return reply;
              };
          Part primary = getPart(index);
          long callStartNanos = System.nanoTime();
          R reply =
              race.runTask(
                  () -> call.apply(primary), () -> callBackup(index, idleIds.remove(), call));
          elapsedNanos.addAndGet(index, System.nanoTime() - callStartNanos);
          return reply;
        });
  }

  /** Returns the time that each reducer has taken so far. */
  List<ReducerSpeeds.Measurement> listMeasurements() {
    List<ReducerSpeeds.Measurement> measurements = new ArrayList<>();
    for (int index = 0; index < getReducerCount(); index++) {
      long recordCount = 0;
      for (SendRows.StreamReceipt receipt : awaitReceipts()) {
        recordCount += receipt.recordCounts()[index];
      }
      measurements.add(
          new ReducerSpeeds.Measurement(
              assignment.reducerIds().get(index), recordCount, elapsedNanos.get(index)));
    }
    return measurements;
  }

  /** Stops sending, and releases the rows. */
  @Override
  public void close() {
    sender.shutdownNow();
    sender.close();
    for (Delivery open = openDeliveries.poll(); open != null; open = openDeliveries.poll()) {
      exchanges.closeExchange(open.exchangeId(), open.reducerIds());
    }
  }

  private <R> R callBackup(int reducerIndex, String workerId, Function<Part, R> call) {
    Delivery copy = deliverRows(assignment.moveBuckets(reducerIndex, workerId));
    if (copy.receipts().stream().anyMatch(SendRows.StreamReceipt::truncated)) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "The backup's rows with conflicting fingerprints are truncated");
    }
    Part backup = new Part(plan.streams(), copy, 0);
    R reply = call.apply(backup);
    movedParts.put(reducerIndex, backup);
    return reply;
  }

  private Delivery deliverRows(WaveAssignment buckets) {
    Delivery delivered = exchanges.deliverRows(plan.streams(), buckets);
    openDeliveries.add(delivered);
    return delivered;
  }
}
