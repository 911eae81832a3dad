package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One execution of {@link SendRows} for one stream of records of variable length, which the caller
 * packs. See {@link StreamPlan#BYTES}.
 */
public record BatchSender(WorkerContext context, SendRows request) {

  private static final long BLOCK_BYTES = 192 << 10;
  private static final int IN_FLIGHT_BATCH_COUNT = 2;

  /**
   * Sends the {@code batches} that stand for {@code rowCount} rows. Each is packed on a compute
   * thread, and has one slice for each reducer.
   */
  public SendRows.Receipt sendBatches(List<Supplier<ByteSlice[]>> batches, long rowCount) {
    Compute compute = context.getCompute(request.tag());
    int reducerCount = request.reducerIds().size();
    long attemptId = ThreadLocalRandom.current().nextLong();
    long threadBytes =
        MemoryBudget.of(context.memory()).getBytes(Use.SEND_BUFFERS) / compute.getThreadCount();
    long flushBytes =
        Math.min(threadBytes / (IN_FLIGHT_BATCH_COUNT + 1), BLOCK_BYTES * reducerCount);
    List<SendWindow> windows = new ArrayList<>();
    while (windows.size() < Math.min(compute.getThreadCount(), batches.size())) {
      windows.add(
          new SendWindow(
              context.transport(),
              request,
              attemptId,
              flushBytes,
              IN_FLIGHT_BATCH_COUNT * flushBytes));
    }
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicLongArray sentBytes = new AtomicLongArray(reducerCount);
    try (MemoryAccount memory = new MemoryAccount(context.getMemory(request.tag()))) {
      memory.reserve(windows.size() * (IN_FLIGHT_BATCH_COUNT + 1L) * flushBytes);
      Futures.runForEach(
          windows,
          compute.getThreadCount(),
          window -> {
            for (int index = nextIndex.getAndIncrement();
                index < batches.size();
                index = nextIndex.getAndIncrement()) {
              ByteSlice[] slices = compute.call(batches.get(index));
              for (int reducer = 0; reducer < reducerCount; reducer++) {
                sentBytes.addAndGet(reducer, slices[reducer].length());
              }
              window.addBatch(index, 0, slices);
            }
            window.flushBatches();
          });
    }
    long[] byteCounts = IntStream.range(0, reducerCount).mapToLong(sentBytes::get).toArray();
    // A receipt accounts for the sum of its records and its skipped rows.
    long skippedCount = rowCount - Arrays.stream(byteCounts).sum();
    return new SendRows.Receipt(
        attemptId,
        List.of(new SendRows.StreamReceipt(byteCounts, skippedCount, 0, false)),
        new long[reducerCount]);
  }
}
