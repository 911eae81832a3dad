package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.codec.PageCompressor;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RelayRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Pulls the pages of one {@link LoadTask}. Thread-safe. */
final class TaskLoader {
  /** Enough pages in flight to fill a link, while some wait for a busy holder. */
  static final int CONCURRENT_PULL_COUNT = 16;

  final LoadTask request;
  private final TaskRecords records;
  private final RelayRouter router;
  private final String workerId;
  private final AtomicLong receivedBytes = new AtomicLong();

  TaskLoader(WorkerContext context, LoadTask request, TaskRecords records) {
    this.request = request;
    this.records = records;
    workerId = context.config().workerId();
    router =
        new RelayRouter(
            context.transport(),
            workerId,
            List.of(),
            (holderId, pull, _) ->
                new PullSlice.Relayed(request.tag(), holderId, (PullSlice) pull));
    if (!request.relayIds().isEmpty()) {
      router.routeThroughGrid(request.relayIds());
    }
  }

  LoadTask.Reply loadSlices() {
    records.startLoading(this);
    List<LoadTask.Output> outputs = new ArrayList<>(request.outputs());
    // Reducers that start together must not all call the same holders first.
    Collections.shuffle(outputs, ThreadLocalRandom.current());
    Futures.runForEach(outputs, CONCURRENT_PULL_COUNT, this::pullSlices);
    return new LoadTask.Reply(receivedBytes.get());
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
              request.tag(),
              request.stageId(),
              output.outputId(),
              startRange,
              endRange,
              run,
              request.partialLayout(),
              /* recordIndexes= */ null,
              output.holderId().equals(workerId)
                  ? PullSlice.UNCOMPRESSED
                  : request.minCompressedBytes());
      PullSlice.Page page = pullPage(output.holderId(), pull);
      for (PullSlice.Block block : page.blocks()) {
        receivedBytes.addAndGet(block.records().length());
        ByteSlice blockRecords =
            block.compressed() ? PageCompressor.decompressPage(block.records()) : block.records();
        records.addBlock(
            block.streamIndex(),
            new TaskRecords.PulledBlock(output.holderId(), pull, blockRecords));
      }
      run = page.nextRun();
    }
  }

  PullSlice.Page pullPage(String holderId, PullSlice pull) {
    try {
      return request.relayIds().isEmpty()
          ? router.call(holderId, pull)
          : router.callOnAnyRoute(holderId, pull);
    } catch (KeymineException e) {
      throw e.attributeToPeer(holderId);
    }
  }
}
