package dev.keymine.engine.shuffle.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.CloseExchange;
import dev.keymine.engine.shuffle.protocol.OpenExchange;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.RelayGrid;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens, fills and closes the exchanges of one driver. Thread-safe. */
final class ExchangeClient {
  private final ClusterSession session;

  @GuardedBy("this")
  private final Map<Long, Thread> leaseRenewalsByExchange = new HashMap<>();

  @GuardedBy("this")
  private long lastExchangeId;

  ExchangeClient(ClusterSession session) {
    this.session = session;
  }

  /** Sends the assigned buckets to a new exchange, which the caller must close. */
  Delivery deliverRows(List<StreamPlan> streams, WaveAssignment assignment) {
    List<String> reducerIds = assignment.reducerIds();
    long exchangeId = registerExchange(reducerIds);
    try {
      long[] openIds = listOpenIds();
      session.client.callAll(
          reducerIds,
          id ->
              new OpenExchange(
                  session.tag,
                  exchangeId,
                  assignment.getReservedBytes(reducerIds.indexOf(id)),
                  openIds));
      return sendRows(exchangeId, streams, assignment);
    } catch (RuntimeException | Error e) {
      closeExchange(exchangeId, reducerIds);
      throw e;
    }
  }

  void closeExchange(long exchangeId, List<String> reducerIds) {
    synchronized (this) {
      Objects.requireNonNull(leaseRenewalsByExchange.remove(exchangeId)).interrupt();
    }
    CloseExchange close = new CloseExchange(session.tag, exchangeId);
    reducerIds.forEach(reducerId -> session.client.notifyWorker(reducerId, close));
  }

  private synchronized long registerExchange(List<String> reducerIds) {
    leaseRenewalsByExchange.put(++lastExchangeId, session.leases.startRenewing(reducerIds));
    return lastExchangeId;
  }

  private synchronized long[] listOpenIds() {
    return toArray(leaseRenewalsByExchange.keySet());
  }

  private Delivery sendRows(long exchangeId, List<StreamPlan> streams, WaveAssignment assignment) {
    List<String> reducerIds = assignment.reducerIds();
    Function<String, SendRows.@Nullable Relays> relaysBySender = planRelays(reducerIds);
    ReceiptTotals receipts = new ReceiptTotals(streams.size(), reducerIds.size());
    Queue<Long> attemptIds = new ConcurrentLinkedQueue<>();
    SenderRace.callSenders(
        session,
        session.table.holders.getShardIndexesByWorker(),
        (senderId, shardIndexes) ->
            callSender(
                senderId,
                new SendRows(
                    session.tag,
                    exchangeId,
                    session.table.getEncoding().id(),
                    shardIndexes,
                    streams,
                    assignment.reducerByBucket(),
                    reducerIds,
                    relaysBySender.apply(senderId))),
        receipt -> {
          receipts.addReceipts(receipt.streams());
          attemptIds.add(receipt.attemptId());
        });
    List<SendRows.StreamReceipt> totals = receipts.verifyTotals(session.rowCount);
    for (int stream = 0; stream < streams.size(); stream++) {
      for (int reducer = 0; reducer < reducerIds.size(); reducer++) {
        session.statistics.countReceivedBytes(
            reducerIds.get(reducer),
            totals.get(stream).recordCounts()[reducer]
                * streams.get(stream).layout().getByteCount());
      }
    }
    return new Delivery(exchangeId, toArray(attemptIds), reducerIds, totals);
  }

  private SendRows.Receipt callSender(String senderId, SendRows request) {
    SendRows.Receipt receipt = session.client.getTransport().call(senderId, request);
    if (receipt.failedReducerId() != null) {
      throw session.workers.excludeReducer(receipt.failedReducerId());
    }
    return receipt;
  }

  /**
   * Returns each sender's relays. The grid holds all workers that can reduce, not only this wave's
   * reducers, so that later waves reuse the connections. A relay that fails is excluded from it.
   */
  private Function<String, SendRows.@Nullable Relays> planRelays(List<String> reducerIds) {
    int peerCount =
        Math.max(session.table.holders.getShardIndexesByWorker().size(), reducerIds.size());
    if (!session
        .context
        .config()
        .routing()
        .usesRelays(peerCount, session.workers.getMinMemoryBytes())) {
      return _ -> null;
    }
    session.statistics.addCount("relayed_waves", 1);
    RelayGrid grid = new RelayGrid(session.workers.listReducerIds().stream().sorted().toList());
    short[] relayByReducer = new short[reducerIds.size()];
    for (int reducer = 0; reducer < relayByReducer.length; reducer++) {
      relayByReducer[reducer] = (short) grid.getColumnIndex(reducerIds.get(reducer));
    }
    return senderId -> new SendRows.Relays(grid.listRelayIds(senderId), relayByReducer);
  }

  private static long[] toArray(Collection<Long> values) {
    return values.stream().mapToLong(Long::longValue).toArray();
  }
}
