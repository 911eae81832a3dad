package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.common.Memory;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.FrequentTuples;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of {@link SendRows}. Each sender thread packs a batch on a compute thread while its
 * previous batches are in the network.
 */
final class RowSender {
  private static final long MIN_BATCH_BYTES = 64 << 10;

  /** A batch is sorted by reducer while it is in the CPU's caches, and has this much for each. */
  private static final long SLICE_BYTES = 8 << 10;

  /** A message costs as much CPU time as about 30 KB of its payload. */
  private static final long BLOCK_BYTES = 192 << 10;

  /** The unacknowledged bytes of all threads, which bridge a reducer's garbage collection. */
  private static final long WINDOW_BYTES = 128 << 20;

  /** With a single batch in the network, a thread would wait for each slowest round trip. */
  private static final int MIN_IN_FLIGHT_BATCH_COUNT = 2;

  /**
   * A small pool reduces the threads to no fewer than this, so that packing and sending overlap.
   */
  private static final int MIN_THREAD_COUNT = 2;

  /** A batch is in the record buffer, which doubles, and in a flushed copy. */
  private static final int BATCH_COPY_COUNT = 3;

  /**
   * The most rows that one compute task reads, which bounds its duration if it selects few of them.
   */
  private static final int MAX_TASK_ROW_COUNT = 1 << 19;

  private final WorkerContext context;
  private final SendRows request;
  private final Compute compute;
  private final List<Chunk> chunks;
  private final List<StreamState> streams = new ArrayList<>();
  private final long attemptId = ThreadLocalRandom.current().nextLong();
  private final AtomicInteger nextSequence = new AtomicInteger();
  private final long chunkBufferBytes;
  private final long batchBytes;
  private final long flushBytes;
  private final long windowBytes;
  private final boolean wholeTable;

  private final class StreamState {
    final StreamPlan plan;
    final @Nullable ConflictFilter conflictFilter;
    final AtomicIntegerArray keptCountsByTuple;
    final AtomicInteger nextChunkIndex = new AtomicInteger();
    final AtomicLongArray recordCounts = new AtomicLongArray(request.reducerIds().size());
    final AtomicLong skippedRowCount = new AtomicLong();
    final AtomicLong nullRowCount = new AtomicLong();

    StreamState(StreamPlan plan) {
      this.plan = plan;
      conflictFilter = plan.conflicts() == null ? null : new ConflictFilter(plan.conflicts());
      keptCountsByTuple =
          plan.frequentTuples() == null
              ? new AtomicIntegerArray(0)
              : plan.frequentTuples().createCounts();
    }

    boolean hasChunks() {
      return nextChunkIndex.get() < chunks.size();
    }

    SendRows.StreamReceipt createReceipt() {
      long[] counts = new long[recordCounts.length()];
      Arrays.setAll(counts, recordCounts::get);
      return new SendRows.StreamReceipt(
          counts,
          skippedRowCount.get(),
          nullRowCount.get(),
          conflictFilter != null && conflictFilter.isTruncated());
    }
  }

  RowSender(WorkerContext context, SendRows request, List<Chunk> chunks) {
    this.context = context;
    this.request = request;
    this.compute = context.getCompute(request.tag());
    this.chunks = chunks;
    for (StreamPlan plan : request.streams()) {
      streams.add(new StreamState(plan));
    }
    chunkBufferBytes = estimateChunkBufferBytes();
    long budgetBytes = getShareBytes() / compute.getThreadCount() - chunkBufferBytes;
    int reducerCount = request.reducerIds().size();
    flushBytes =
        Math.max(
            MIN_BATCH_BYTES,
            Math.min(budgetBytes / (BATCH_COPY_COUNT + 1), BLOCK_BYTES * reducerCount));
    batchBytes = Math.min(flushBytes, BLOCK_BYTES + SLICE_BYTES * reducerCount);
    windowBytes =
        Math.clamp(
            budgetBytes - getUnsentBytes(),
            flushBytes,
            Math.max(
                MIN_IN_FLIGHT_BATCH_COUNT * (flushBytes + batchBytes),
                WINDOW_BYTES / compute.getThreadCount()));
    boolean allBuckets = true;
    for (short reducer : request.reducerByBucket()) {
      allBuckets &= reducer >= 0;
    }
    wholeTable = allBuckets;
  }

  SendRows.Receipt sendRows() {
    long rowCount = Chunk.countRows(chunks);
    long totalBytes = 0;
    for (StreamState stream : streams) {
      totalBytes += rowCount * stream.plan.layout().getWordCount() * Long.BYTES;
    }
    long threadBytes = Math.min(getUnsentBytes() + windowBytes, BATCH_COPY_COUNT * totalBytes);
    int senderThreadCount = countSenderThreads(threadBytes + chunkBufferBytes);
    // A pool whose share is below the chunk buffers of the fewest threads must still be able to
    // send.
    long reservedBytes =
        Math.max(
            senderThreadCount * threadBytes,
            Math.min(senderThreadCount * (threadBytes + chunkBufferBytes), getShareBytes()));
    Memory memory = context.getMemory(request.tag());
    List<SendWindow> windows = new ArrayList<>();
    for (int threadIndex = 0; threadIndex < senderThreadCount; threadIndex++) {
      windows.add(new SendWindow(context.transport(), request, attemptId, flushBytes, windowBytes));
    }

    long startNanos = System.nanoTime();
    memory.reserve(reservedBytes);
    try {
      Futures.runForEach(
          IntStream.range(0, senderThreadCount).boxed().toList(),
          senderThreadCount,
          threadIndex -> runSenderThread(threadIndex, windows.get(threadIndex)));
    } finally {
      memory.release(reservedBytes);
    }
    List<SendRows.StreamReceipt> receipts = new ArrayList<>();
    for (StreamState stream : streams) {
      receipts.add(stream.createReceipt());
    }
    return new SendRows.Receipt(
        attemptId, receipts, estimateReceiveNanos(windows, System.nanoTime() - startNanos));
  }

  private long getShareBytes() {
    return MemoryBudget.of(context.memory()).getBytes(Use.SEND_BUFFERS);
  }

  /**
   * Returns the size of a thread's selection, and of the records by which a chunk exceeds a batch.
   */
  private long estimateChunkBufferBytes() {
    long maxRowCount = 0;
    for (Chunk chunk : chunks) {
      maxRowCount = Math.max(maxRowCount, chunk.getRowCount());
    }
    long maxWordCount = 0;
    for (StreamState stream : streams) {
      maxWordCount = Math.max(maxWordCount, stream.plan.layout().getWordCount());
    }
    return maxRowCount * (RowSelection.BYTES_PER_ROW + maxWordCount * Long.BYTES + Short.BYTES);
  }

  private int countSenderThreads(long bytesPerThread) {
    long fittingCount = Math.max(MIN_THREAD_COUNT, getShareBytes() / Math.max(1, bytesPerThread));
    return (int)
        Math.min(fittingCount, Math.min(compute.getThreadCount(), chunks.size() * streams.size()));
  }

  /** Returns the most bytes of one thread that are not in the network yet. */
  private long getUnsentBytes() {
    return (BATCH_COPY_COUNT - 1) * batchBytes + flushBytes;
  }

  /** One slow reducer delays the blocks of all, so only the stalls tell which one it is. */
  private long[] estimateReceiveNanos(List<SendWindow> windows, long elapsedNanos) {
    long[] nanos = new long[request.reducerIds().size()];
    long maxStallNanos = 0;
    for (int reducer = 0; reducer < nanos.length; reducer++) {
      for (SendWindow window : windows) {
        nanos[reducer] += window.stallNanos[reducer] / windows.size();
      }
      maxStallNanos = Math.max(maxStallNanos, nanos[reducer]);
    }
    for (int reducer = 0; reducer < nanos.length; reducer++) {
      nanos[reducer] += elapsedNanos - maxStallNanos;
    }
    return nanos;
  }

  private void runSenderThread(int threadIndex, SendWindow window) {
    RowSelection selection = new RowSelection(chunks);
    for (int i = 0; i < streams.size(); i++) {
      // Threads start on different streams, so that fewer of them buffer each stream.
      int streamIndex =
          (i + threadIndex * streams.size() / compute.getThreadCount()) % streams.size();
      StreamState stream = streams.get(streamIndex);
      if (!stream.hasChunks()) {
        continue;
      }
      RecordBuffer buffer = new RecordBuffer(stream.plan.layout(), request.reducerIds().size());

      while (stream.hasChunks() || buffer.getSizeBytes() > 0) {
        long targetBytes = Math.min(batchBytes, window.getMissingBytes());
        ByteSlice[] slices = compute.call(() -> packBatch(stream, selection, buffer, targetBytes));
        if (slices.length > 0) {
          int recordBytes = stream.plan.layout().getByteCount();
          for (int reducer = 0; reducer < slices.length; reducer++) {
            stream.recordCounts.addAndGet(reducer, slices[reducer].length() / recordBytes);
          }
          window.addBatch(nextSequence.getAndIncrement(), streamIndex, slices);
        }
      }
    }
    window.flushBatches();
  }

  /** Returns the next batch, or no slices if the task ended before the batch was full. */
  private ByteSlice[] packBatch(
      StreamState stream, RowSelection selection, RecordBuffer buffer, long targetBytes) {

    int scannedRowCount = 0;
    while (buffer.getSizeBytes() < targetBytes) {
      if (scannedRowCount >= MAX_TASK_ROW_COUNT) {
        return new ByteSlice[0];
      }
      int chunkIndex = stream.nextChunkIndex.getAndIncrement();
      if (chunkIndex >= chunks.size()) {
        break;
      }
      Chunk chunk = chunks.get(chunkIndex);
      int nullRowCount = selectRows(stream, chunk, selection);
      int recordCount = buffer.append(selection, stream.plan.key(), request.reducerByBucket());
      stream.nullRowCount.addAndGet(nullRowCount);
      stream.skippedRowCount.addAndGet(chunk.getRowCount() - recordCount - nullRowCount);
      scannedRowCount += chunk.getRowCount();
    }
    return buffer.flush();
  }

  /** Selects the rows to send, and returns how many it dropped for a NULL in the key. */
  private int selectRows(StreamState stream, Chunk chunk, RowSelection selection) {
    selection.selectAll(chunk);
    for (BucketFilter filter : stream.plan.scope()) {
      selection.apply(filter);
    }
    ShuffleKey key = stream.plan.key();
    selection.computeKeys(key, stream.plan.nullsDistinct());
    int nullRowCount = 0;
    if (!wholeTable || stream.plan.nullsDistinct()) {
      nullRowCount = flagOtherWaves(selection, key, request.reducerByBucket());
      selection.removeDropped();
    }
    if (stream.conflictFilter != null) {
      stream.conflictFilter.apply(selection);
    }
    // This filter is the last, because every row that it counts as kept must be sent.
    FrequentTuples tuples = stream.plan.frequentTuples();
    if (tuples != null) {
      tuples.flagSurplusRows(
          selection,
          stream.keptCountsByTuple,
          FrequentTuples.KEPT_ROW_COUNT,
          selection.getKeys(),
          selection.getDropped());
      selection.removeDropped();
      selection.computeKeys(key, /* dropNulls= */ false);
    }
    return nullRowCount;
  }

  /** Flags the rows of other waves, and returns how many rows of this wave were flagged before. */
  private static int flagOtherWaves(
      RowSelection selection, ShuffleKey key, short[] reducerByBucket) {
    long[] keys = selection.getKeys();
    boolean[] dropped = selection.getDropped();
    int flaggedCount = 0;
    for (int i = 0; i < selection.getRowCount(); i++) {
      boolean outside = reducerByBucket[key.getBucket(keys[i], reducerByBucket.length)] < 0;
      flaggedCount += dropped[i] && !outside ? 1 : 0;
      dropped[i] |= outside;
    }
    return flaggedCount;
  }
}
