package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.copy.SenderSpeeds;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Runs one stage of a push, pull or broadcast exchange: similar tasks on many workers, of which
 * stragglers are raced against backups. It does not retry. Thread-safe.
 */
public final class StageRunner {
  public final SendQueue sendQueue = new SendQueue();
  private final ClusterSession session;

  /** A reducer's reply, and the time until it or its backup gave it. */
  public record TimedReply<R>(R reply, long elapsedNanos) {}

  StageRunner(ClusterSession session) {
    this.session = session;
  }

  /**
   * Applies {@code call} to each of {@code partIdsByWorker}, and passes the receipts that count to
   * {@code accept}, concurrently. Throws {@code STATE_LOST} unless they account for exactly the
   * snapshot's rows.
   */
  public <R extends ScanReceipt> void scanTable(
      Map<String, int[]> partIdsByWorker,
      SendQueue.Ticket ticket,
      BiFunction<String, int[], R> call,
      Consumer<R> accept) {
    LongAdder rowCount = new LongAdder();
    session.table.holders.speeds.recordStep(
        runSenders(
            partIdsByWorker,
            ticket,
            call,
            accept.andThen(receipt -> rowCount.add(receipt.rowCount()))));
    if (rowCount.sum() != session.rowCount) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The receipts account for %d rows, but the snapshot has rowCount=%d"
              .formatted(rowCount.sum(), session.rowCount));
    }
  }

  /**
   * Sends the holders of all parts a request that need not read every row, and returns the replies
   * in the order of the parts.
   */
  <R> List<R> queryTable(Function<int[], Request<R>> createRequest) {
    Map<Integer, R> replies = new ConcurrentSkipListMap<>();
    var _ =
        runSenders(
            session.table.holders.getShardIndexesByWorker(),
            SendQueue.Ticket.UNQUEUED,
            (workerId, partIds) ->
                Map.entry(
                    partIds[0],
                    session.client.getTransport().call(workerId, createRequest.apply(partIds))),
            reply -> replies.put(reply.getKey(), reply.getValue()));
    return List.copyOf(replies.values());
  }

  /** Passes results to {@code accept} that together cover each part once, and returns the times. */
  private <R> Queue<SenderSpeeds.Measurement> runSenders(
      Map<String, int[]> partIdsByWorker,
      SendQueue.Ticket ticket,
      BiFunction<String, int[], R> call,
      Consumer<R> accept) {
    StragglerRace race = new StragglerRace(session, partIdsByWorker.size());
    Queue<SenderSpeeds.Measurement> measurements = new ConcurrentLinkedQueue<>();
    Futures.runForEach(
        List.copyOf(partIdsByWorker.entrySet()),
        session.context.config().getCallConcurrency(),
        task -> {
          String senderId = task.getKey();
          int[] partIds = task.getValue();
          ticket.awaitAdmission(senderId);
          long startNanos = System.nanoTime();
          race.runTask(
                  /* workFactor= */ 1,
                  () -> List.of(call.apply(senderId, partIds)),
                  () -> callReplicas(senderId, partIds, call))
              .forEach(accept);
          ticket.finishTask(senderId);
          measurements.add(
              new SenderSpeeds.Measurement(
                  senderId,
                  session.table.holders.countRows(partIds),
                  System.nanoTime() - startNanos));
        });
    return measurements;
  }

  /**
   * Applies {@code call} to each index of {@code workerIds}, and returns the replies in order.
   *
   * @param callBackup is given a straggler's index, and a worker whose task has finished
   */
  public <R> List<TimedReply<R>> runReducers(
      List<String> workerIds, IntFunction<R> call, BiFunction<Integer, String, R> callBackup) {
    return runReducers(workerIds, call, _ -> 1, callBackup);
  }

  /** The same, for tasks that should take {@code getWorkFactor} times as long as the median one. */
  public <R> List<TimedReply<R>> runReducers(
      List<String> workerIds,
      IntFunction<R> call,
      IntToDoubleFunction getWorkFactor,
      BiFunction<Integer, String, R> callBackup) {
    StragglerRace race = new StragglerRace(session, workerIds.size());
    Queue<String> idleIds = new ConcurrentLinkedQueue<>();
    BiFunction<String, R, R> markIdle =
        (workerId, reply) -> {
          idleIds.add(workerId);
          return reply;
        };
    return Futures.mapConcurrently(
        IntStream.range(0, workerIds.size()).boxed().toList(),
        session.context.config().getCallConcurrency(),
        index -> {
          long startNanos = System.nanoTime();
          R reply =
              race.runTask(
                  getWorkFactor.applyAsDouble(index),
                  () -> markIdle.apply(workerIds.get(index), call.apply(index)),
                  () -> {
                    String backupId = idleIds.remove();
                    return markIdle.apply(backupId, callBackup.apply(index, backupId));
                  });
          return new TimedReply<>(reply, System.nanoTime() - startNanos);
        });
  }

  /**
   * Returns the workers of the relay grid, or none if the senders and {@code reducerCount} reducers
   * connect directly. The grid holds all workers that can reduce, so that later waves reuse its
   * connections.
   */
  public List<String> planRelays(int reducerCount) {
    int peerCount = Math.max(session.table.holders.getShardIndexesByWorker().size(), reducerCount);
    if (!session
        .context
        .config()
        .routing()
        .usesRelays(peerCount, session.workers.getMinMemoryBytes())) {
      return List.of();
    }
    session.statistics.addCount("relayed_waves", 1);
    return session.workers.listReducerIds().stream().sorted().toList();
  }

  /** Sends a straggler's parts from their replicas, which then also serve the later stages. */
  private <R> List<R> callReplicas(
      String stragglerId, int[] partIds, BiFunction<String, int[], R> call) {
    Map<String, int[]> replicas =
        session.table.holders.findReplicas(
            stragglerId, partIds, session.workers.listReachableIds());
    List<R> results =
        Futures.mapConcurrently(
            List.copyOf(replicas.entrySet()),
            replicas.size(),
            replica -> call.apply(replica.getKey(), replica.getValue()));
    session.table.holders.moveShards(replicas);
    return results;
  }
}
