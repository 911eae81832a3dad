package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that can read a table's files. The work of one that stops answering goes to the
 * others, for as long as there are any.
 */
final class SharedWorkers {
  private final Transport transport;
  private final WorkerCalls calls;

  SharedWorkers(Transport transport, List<String> workerIds) {
    this.transport = transport;
    calls = new WorkerCalls(transport, workerIds, /* toleratesLoss= */ true);
  }

  Transport getTransport() {
    return transport;
  }

  List<String> listLiveIds() {
    List<String> workerIds = calls.listLiveIds();
    if (workerIds.isEmpty()) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "No worker that can read the table answers");
    }
    return workerIds;
  }

  /** See {@link WorkerCalls#checkNoLoss}. */
  void checkNoLoss() {
    calls.checkNoLoss();
  }

  /** Returns null, and stops using the worker, if it does not answer. */
  <R> @Nullable R tryCall(String workerId, Request<R> request) {
    return calls.tryCall(workerId, request);
  }

  /** Sends {@code request} to the live worker with the index {@code spread}, modulo their count. */
  <R> R callAny(int spread, Request<R> request) {
    while (true) {
      List<String> workerIds = listLiveIds();
      R reply = tryCall(workerIds.get(Math.floorMod(spread, workerIds.size())), request);
      if (reply != null) {
        return reply;
      }
    }
  }

  /**
   * Gives each worker a run of {@code files}, and returns the replies in the order of the files.
   */
  <F, R> List<R> mapFiles(List<F> files, Function<List<F>, Request<R>> createRequest) {
    int runCount = Math.min(files.size(), listLiveIds().size());
    return Futures.mapConcurrently(
        IntStream.range(0, runCount).boxed().toList(),
        Math.max(1, runCount),
        i ->
            callAny(
                i,
                createRequest.apply(
                    files.subList(
                        i * files.size() / runCount, (i + 1) * files.size() / runCount))));
  }
}
