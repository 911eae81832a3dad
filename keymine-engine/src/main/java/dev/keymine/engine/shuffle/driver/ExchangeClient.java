package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobLeases;
import dev.keymine.engine.driver.SendQueue;
import dev.keymine.engine.shuffle.protocol.CloseExchange;
import dev.keymine.engine.shuffle.protocol.OpenExchange;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.RelayGrid;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens and fills the exchanges of pushed records. */
record ExchangeClient(ClusterSession session) {
  /** Sends the assigned buckets to a new exchange, whose lease the caller must close. */
  Delivery deliverRows(ShufflePlan plan, WaveAssignment assignment, SendQueue.Ticket ticket) {
    List<StreamPlan> streams = plan.streams();
    List<String> reducerIds = assignment.reducerIds();
    JobLeases.WaveLease lease = session.leases.openWave(id -> new CloseExchange(session.tag, id));
    try {
      reducerIds.forEach(lease::addWorker);
      session.client.callAll(
          reducerIds,
          id ->
              new OpenExchange(
                  session.tag,
                  lease.waveId,
                  assignment.getReservedBytes(reducerIds.indexOf(id)),
                  lease.openIds));
      Function<String, SendRows.@Nullable Relays> relaysBySender = planRelays(reducerIds);
      ReceiptTotals totals = new ReceiptTotals(streams.size(), reducerIds.size());
      BiFunction<String, int[], SendRows.Receipt> send =
          (senderId, splitIds) ->
              session.client.callForwardingWorker(
                  senderId,
                  plan.wrapRequest()
                      .apply(
                          new SendRows(
                              session.tag,
                              lease.waveId,
                              session.source.getDataId(),
                              splitIds,
                              streams,
                              assignment.reducerByBucket(),
                              reducerIds,
                              relaysBySender.apply(senderId))));
      if (plan.locateSplits() == null) {
        session.stages.scanTable(
            session.placement.getSplitsByWorker(), ticket, send, totals::addReceipt);
      } else {
        Futures.runForEach(
            List.copyOf(plan.locateSplits().get().entrySet()),
            session.engineConfig.getCallConcurrency(),
            parts -> totals.addReceipt(send.apply(parts.getKey(), parts.getValue())));
      }
      Delivery delivery = totals.createDelivery(lease, reducerIds);
      for (int stream = 0; stream < streams.size(); stream++) {
        long[] recordCounts = delivery.receipts().get(stream).recordCounts();
        for (int reducer = 0; reducer < recordCounts.length; reducer++) {
          session.statistics.countReceivedBytes(
              reducerIds.get(reducer),
              recordCounts[reducer] * streams.get(stream).layout().getByteCount());
        }
      }
      return delivery;
    } catch (RuntimeException | Error e) {
      lease.close();
      throw e;
    }
  }

  /** Returns each sender's relays. */
  private Function<String, SendRows.@Nullable Relays> planRelays(List<String> reducerIds) {
    List<String> relayIds = session.stages.planRelays(reducerIds.size());
    if (relayIds.isEmpty()) {
      return _ -> null;
    }
    RelayGrid grid = new RelayGrid(relayIds);
    short[] relayByReducer = new short[reducerIds.size()];
    for (int reducer = 0; reducer < relayByReducer.length; reducer++) {
      relayByReducer[reducer] = (short) grid.getColumnIndex(reducerIds.get(reducer));
    }
    return senderId -> new SendRows.Relays(grid.listRelayIds(senderId), relayByReducer);
  }
}
