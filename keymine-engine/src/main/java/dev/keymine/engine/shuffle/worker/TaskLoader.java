package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.rpc.RelayRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** One execution of {@link LoadTask}. */
final class TaskLoader {
  /** Enough pages in flight to fill a link, while some wait for a busy holder. */
  private static final int CONCURRENT_PULL_COUNT = 16;

  private final LoadTask request;
  private final TaskRecords records;
  private final RelayRouter router;

  TaskLoader(WorkerContext context, LoadTask request, TaskRecords records) {
    this.request = request;
    this.records = records;
    router =
        new RelayRouter(
            context.transport(),
            context.config().workerId(),
            List.of(),
            (holderId, pull, _) ->
                new PullSlice.Relayed(request.tag(), holderId, (PullSlice) pull));
    if (!request.relayIds().isEmpty()) {
      router.routeThroughGrid(request.relayIds());
    }
  }

  void loadSlices() {
    records.reserve(request.plannedBytes());
    List<LoadTask.Output> outputs = new ArrayList<>(request.outputs());
    // Reducers that start together must not all call the same holders first.
    Collections.shuffle(outputs, ThreadLocalRandom.current());
    Futures.runForEach(outputs, CONCURRENT_PULL_COUNT, this::pullSlices);
  }

  private void pullSlices(LoadTask.Output output) {
    int[] bounds = request.rangeBounds();
    for (int i = 0; i < bounds.length; i += 2) {
      if (bounds[i] < bounds[i + 1]) {
        pullSlice(output, bounds[i], bounds[i + 1]);
      }
    }
  }

  private void pullSlice(LoadTask.Output output, int startRange, int endRange) {
    for (int run = 0; run >= 0; ) {
      PullSlice pull =
          new PullSlice(
              request.tag(), request.stageId(), output.outputId(), startRange, endRange, run);
      try {
        PullSlice.Page page =
            request.relayIds().isEmpty()
                ? router.call(output.holderId(), pull)
                : router.callOnAnyRoute(output.holderId(), pull);
        records.addPage(pull, page);
        run = page.nextRun();
      } catch (KeymineException e) {
        throw e.attributeToPeer(output.holderId());
      }
    }
  }
}
