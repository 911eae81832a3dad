package dev.keymine.engine.search;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.CloseExchange;
import dev.keymine.engine.shuffle.Exchange;
import dev.keymine.engine.shuffle.OpenExchange;
import dev.keymine.engine.shuffle.SendRows;
import dev.keymine.engine.shuffle.StreamPlan;
import dev.keymine.engine.transport.RelayGrid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs shuffles as waves that fit the reducers' memory. A fault repeats only the current wave. */
final class Shuffler {
  /** The share of a worker's memory pool that one wave of one job may reserve. */
  private static final double WAVE_MEMORY_SHARE = 0.4;

  /** Keeps the largest group within one array. */
  private static final double MAX_CAPACITY_BYTES = 4e9;

  private static final int BUCKETS_PER_REDUCER = 32;
  private static final int MAX_BUCKET_COUNT = 1 << 16;

  /**
   * A reducer is worth its messages once it gets a block of about this many rows from each peer.
   */
  private static final double BLOCK_ROW_COUNT = 8192;

  /**
   * A small table stays on a few reducers, since each further one costs every sender a handshake.
   */
  private static final int SMALL_REDUCER_POOL_SIZE = 8;

  private static final long MAX_SMALL_ROW_COUNT = 1 << 18;

  private final ClusterSession session;
  private final AtomicLong nextExchangeId = new AtomicLong();

  Shuffler(ClusterSession session) {
    this.session = session;
  }

  /** Returns the most record bytes that a reducer holds at once. */
  double getWaveCapacityBytes() {
    return Math.min((double) session.config.maxWaveBytes(), getMemoryCapacityBytes());
  }

  double getMemoryCapacityBytes() {
    return Math.min(
        MAX_CAPACITY_BYTES,
        session.getWorkerMemoryBytes() * WAVE_MEMORY_SHARE / Exchange.MEMORY_FACTOR);
  }

  int chooseReducerCount(double rowCount, double totalBytes) {
    double count =
        session.options.reducerCount() > 0
            ? session.options.reducerCount()
            : Math.ceil(
                Math.max(
                    Math.sqrt(rowCount / BLOCK_ROW_COUNT),
                    totalBytes / getWaveCapacityBytes() / 8));
    return (int) Math.clamp(count, 1, session.listReducerIds().size());
  }

  /**
   * Returns enough buckets to balance the reducers of every wave, also of smaller waves on a retry.
   */
  int chooseBucketCount(double totalBytes, int reducerCount) {
    double slotCount = Math.max(reducerCount, totalBytes / getWaveCapacityBytes());
    return (int) Math.min(MAX_BUCKET_COUNT, (slotCount + 1) * BUCKETS_PER_REDUCER);
  }

  /**
   * Sends the rows of every bucket whose estimated size is positive, and passes each wave to {@code
   * reduce}. If that throws, it is called again with the same rows, possibly in several waves.
   */
  void shuffleStreams(
      List<StreamPlan> streams, double[] bucketBytes, int reducerCount, Consumer<Wave> reduce) {
    session.meter.countShuffle();
    double[] remainingBytes = bucketBytes.clone();
    double[] capacityBytes = {getWaveCapacityBytes()};
    for (int waveIndex = 0; Arrays.stream(remainingBytes).sum() > 0; waveIndex++) {
      session.meter.addCount("later_waves", Math.min(waveIndex, 1));
      WaveAssignment finished =
          session.retryAttempt(() -> {
            List<String> reducerIds = chooseReducers(reducerCount);
            double[] shares = new double[reducerIds.size()];
            Arrays.setAll(shares, i -> session.speeds.getShare(reducerIds.get(i)));
            WaveAssignment assignment =
                WaveAssignment.create(remainingBytes, shares, capacityBytes[0]);
            try {
              runWave(streams, assignment, reducerIds, reduce);
            } catch (KeymineException e) {
              if (e.getCode() == ErrorCode.MEMORY_EXHAUSTED) {
                capacityBytes[0] =
                    Math.max(
                        getWaveCapacityBytes() / 64,
                        Math.min(capacityBytes[0], assignment.reducerBytes()[0]) / 2);
              }
              throw e;
            }
            return assignment;
          });
      for (int bucket = 0; bucket < remainingBytes.length; bucket++) {
        remainingBytes[bucket] *= finished.reducerByBucket()[bucket] < 0 ? 1 : 0;
      }
    }
  }

  /**
   * Returns the workers that have received the least, so that large buckets take turns among them.
   */
  private List<String> chooseReducers(int count) {
    List<String> ids = new ArrayList<>(session.listReducerIds());
    Collections.rotate(ids, -Math.max(0, ids.indexOf(session.context.config().workerId())));
    if (session.rowCount <= MAX_SMALL_ROW_COUNT) {
      ids.subList(Math.min(ids.size(), Math.max(count, SMALL_REDUCER_POOL_SIZE)), ids.size())
          .clear();
    }
    ids.sort((a, b) ->
        Long.compare(session.meter.getReceivedBytes(a), session.meter.getReceivedBytes(b)));
    ids.sort(
        (a, b) -> Boolean.compare(session.speeds.getShare(a) < 1, session.speeds.getShare(b) < 1));
    return List.copyOf(ids.subList(0, Math.min(count, ids.size())));
  }

  private void runWave(
      List<StreamPlan> streams,
      WaveAssignment assignment,
      List<String> reducerIds,
      Consumer<Wave> reduce) {
    long exchangeId = nextExchangeId.incrementAndGet();
    CloseExchange close = new CloseExchange(session.tag, exchangeId);
    boolean reduced = false;
    Thread leaseRenewal = session.startRenewingLeases(reducerIds);
    try {
      Wave wave =
          session.meter.measureTime(
              "send_microseconds", () -> sendRows(exchangeId, streams, assignment, reducerIds));
      reduce.accept(wave);
      reduced = true;
    } finally {
      leaseRenewal.interrupt();
      if (reduced && reducerIds.equals(List.of(session.context.config().workerId()))) {
        session.getTransport().call(reducerIds.getFirst(), close);
      } else {
        reducerIds.forEach(reducerId -> session.notifyWorker(reducerId, close));
      }
    }
  }

  private Wave sendRows(
      long exchangeId,
      List<StreamPlan> streams,
      WaveAssignment assignment,
      List<String> reducerIds) {
    session.callAll(
        reducerIds,
        id ->
            new OpenExchange(
                session.tag,
                exchangeId,
                (long)
                    Math.min(
                        getWaveCapacityBytes(),
                        assignment.reducerBytes()[reducerIds.indexOf(id)])));
    Map<String, int[]> shardIndexes = session.getShardIndexesByWorker();
    Function<String, SendRows.@Nullable Relays> relaysBySender = planRelays(reducerIds);
    ReceiptTotals receipts = new ReceiptTotals(streams.size(), reducerIds.size());
    List<Long> senderAttemptIds =
        Futures.mapConcurrently(
            List.copyOf(shardIndexes.entrySet()),
            session.context.config().getCallConcurrency(),
            sender -> {
              SendRows.Receipt receipt =
                  session
                      .getTransport()
                      .call(
                          sender.getKey(),
                          new SendRows(
                              session.tag,
                              exchangeId,
                              session.getEncoding().id(),
                              sender.getValue(),
                              streams,
                              assignment.reducerByBucket(),
                              reducerIds,
                              relaysBySender.apply(sender.getKey())));
              if (receipt.failedReducerId() != null) {
                throw session.excludeReducer(receipt.failedReducerId());
              }
              receipts.addReceipts(receipt.streams());
              return receipt.attemptId();
            });
    long[] attemptIds = new long[senderAttemptIds.size()];
    Arrays.setAll(attemptIds, senderAttemptIds::get);
    List<SendRows.StreamReceipt> totals = receipts.verifyTotals(session.rowCount);
    for (int stream = 0; stream < streams.size(); stream++) {
      for (int reducer = 0; reducer < reducerIds.size(); reducer++) {
        session.meter.countReceivedBytes(
            reducerIds.get(reducer),
            totals.get(stream).recordCounts()[reducer]
                * streams.get(stream).layout().getByteCount());
      }
    }
    return new Wave(exchangeId, attemptIds, reducerIds, streams, totals);
  }

  /**
   * Returns each sender's relays. The grid holds all workers that can reduce, not only this wave's
   * reducers, so that later waves reuse the connections. A relay that fails is excluded from it.
   */
  private Function<String, SendRows.@Nullable Relays> planRelays(List<String> reducerIds) {
    int peerCount = Math.max(session.getShardIndexesByWorker().size(), reducerIds.size());
    if (!session.context.config().routing().usesRelays(peerCount, session.getWorkerMemoryBytes())) {
      return _ -> null;
    }
    session.meter.addCount("relayed_waves", 1);
    RelayGrid grid = new RelayGrid(session.listReducerIds().stream().sorted().toList());
    short[] relayByReducer = new short[reducerIds.size()];
    for (int reducer = 0; reducer < relayByReducer.length; reducer++) {
      relayByReducer[reducer] = (short) grid.getColumnIndex(reducerIds.get(reducer));
    }
    return senderId -> new SendRows.Relays(grid.listRelayIds(senderId), relayByReducer);
  }
}
