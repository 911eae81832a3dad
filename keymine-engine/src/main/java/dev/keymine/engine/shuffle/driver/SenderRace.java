package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Runs one step on all shards. A straggler is raced against the replicas of its shards. */
public final class SenderRace {
  private SenderRace() {}

  /**
   * Calls {@code send} with each of {@code shardIndexesByWorker}, and passes the results that count
   * to {@code accept}, concurrently. Together they cover each shard once.
   */
  public static <R> void callSenders(
      ClusterSession session,
      Map<String, int[]> shardIndexesByWorker,
      BiFunction<String, int[], R> send,
      Consumer<R> accept) {
    StragglerRace race = new StragglerRace(session, shardIndexesByWorker.size());
    Futures.runForEach(
        List.copyOf(shardIndexesByWorker.entrySet()),
        session.context.config().getCallConcurrency(),
        sender ->
            race.runTask(
                    () -> List.of(send.apply(sender.getKey(), sender.getValue())),
                    () -> callReplicas(session, sender, send))
                .forEach(accept));
  }

  /** Sends a straggler's shards from their replicas, which then also serve the later waves. */
  private static <R> List<R> callReplicas(
      ClusterSession session,
      Map.Entry<String, int[]> straggler,
      BiFunction<String, int[], R> send) {
    Map<String, int[]> replicas =
        session.table.holders.findReplicas(
            straggler.getKey(), straggler.getValue(), session.workers.listReachableIds());
    List<R> results =
        Futures.mapConcurrently(
            List.copyOf(replicas.entrySet()),
            replicas.size(),
            replica -> send.apply(replica.getKey(), replica.getValue()));
    session.table.holders.moveShards(replicas);
    return results;
  }
}
