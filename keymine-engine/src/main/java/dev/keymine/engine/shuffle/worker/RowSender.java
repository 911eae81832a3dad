package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.Memory;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.PushBlock;
import dev.keymine.engine.shuffle.protocol.RelayBlocks;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.ByteSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of {@link SendRows}. Each lane packs a batch on a compute thread while its previous
 * batches are in the network.
 */
final class RowSender {
  private static final long MIN_BATCH_BYTES = 64 << 10;
  private static final long BLOCK_BYTES = 48 << 10;

  /**
   * The most unacknowledged bytes of one lane. With a single batch in flight, it would wait for
   * each round trip.
   */
  private static final long WINDOW_BYTES = 8 << 20;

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
  private final long batchBytes;
  private final int windowBatchCount;
  private final boolean wholeTable;
  private volatile @Nullable String failedReducerId;

  /** A batch of one stream, by reducer. */
  private record PackedBatch(int sequence, int streamIndex, ByteSlice[] slices) {}

  /** The batches of one lane that are packed or in the network. */
  private final class SendWindow {
    final Deque<Map<String, Future<?>>> inFlight = new ArrayDeque<>();
    final List<PackedBatch> pending = new ArrayList<>();
    long pendingBytes;

    /** Sends the pending batches once they have {@code batchBytes} together. */
    void addBatch(int streamIndex, ByteSlice[] slices) {
      StreamState stream = streams.get(streamIndex);
      for (int reducer = 0; reducer < slices.length; reducer++) {
        pendingBytes += slices[reducer].length();
        stream.recordCounts.addAndGet(
            reducer, slices[reducer].length() / stream.plan.layout().getByteCount());
      }
      pending.add(new PackedBatch(nextSequence.getAndIncrement(), streamIndex, slices));
      if (pendingBytes >= batchBytes) {
        sendPending();
      }
    }

    void sendPending() {
      if (pendingBytes > 0) {
        if (inFlight.size() == windowBatchCount) {
          awaitBlocks(inFlight.removeFirst());
        }
        inFlight.addLast(pushBlocks(pending));
      }
      pending.clear();
      pendingBytes = 0;
    }
  }

  private final class StreamState {
    final StreamPlan plan;
    final @Nullable ConflictFilter conflictFilter;
    final AtomicInteger nextChunkIndex = new AtomicInteger();
    final AtomicLongArray recordCounts = new AtomicLongArray(request.reducerIds().size());
    final AtomicLong skippedRowCount = new AtomicLong();
    final AtomicLong nullRowCount = new AtomicLong();

    StreamState(StreamPlan plan) {
      this.plan = plan;
      conflictFilter = plan.conflicts() == null ? null : new ConflictFilter(plan.conflicts());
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
    long budgetBytes =
        context.memory().getCapacityBytes() / (16L * BATCH_COPY_COUNT * compute.getThreadCount());
    batchBytes =
        Math.max(
            MIN_BATCH_BYTES,
            Math.min(budgetBytes, BLOCK_BYTES * (request.reducerIds().size() + 4)));
    windowBatchCount = (int) Math.max(1, Math.min(WINDOW_BYTES, budgetBytes) / batchBytes);
    boolean allBuckets = true;
    for (short reducer : request.reducerByBucket()) {
      allBuckets &= reducer >= 0;
    }
    wholeTable = allBuckets;
  }

  SendRows.Receipt sendRows() {
    int laneCount = Math.min(compute.getThreadCount(), chunks.size() * streams.size());
    long rowCount = Chunk.countRows(chunks);
    long totalBytes = 0;
    for (StreamState stream : streams) {
      totalBytes += rowCount * stream.plan.layout().getWordCount() * Long.BYTES;
    }
    long laneBytes =
        Math.min((BATCH_COPY_COUNT + windowBatchCount) * batchBytes, BATCH_COPY_COUNT * totalBytes);
    Memory memory = context.getMemory(request.tag());
    memory.reserve(laneCount * laneBytes);
    try {
      Futures.mapConcurrently(
          IntStream.range(0, laneCount).boxed().toList(), laneCount, this::runLane);
    } catch (KeymineException e) {
      if (failedReducerId == null) {
        throw e;
      }
    } finally {
      memory.release(laneCount * laneBytes);
    }
    List<SendRows.StreamReceipt> receipts = new ArrayList<>();
    for (StreamState stream : streams) {
      receipts.add(stream.createReceipt());
    }
    return new SendRows.Receipt(attemptId, receipts, failedReducerId);
  }

  private Acknowledgement runLane(int laneIndex) {
    RowSelection selection = new RowSelection(chunks);
    SendWindow window = new SendWindow();
    for (int i = 0; i < streams.size(); i++) {
      // Lanes start on different streams, so that fewer of them buffer each stream.
      int streamIndex =
          (i + laneIndex * streams.size() / compute.getThreadCount()) % streams.size();
      StreamState stream = streams.get(streamIndex);
      if (!stream.hasChunks()) {
        continue;
      }
      RecordBuffer buffer = new RecordBuffer(stream.plan.layout(), request.reducerIds().size());

      while (stream.hasChunks() || buffer.getSizeBytes() > 0) {
        long targetBytes = batchBytes - window.pendingBytes;
        ByteSlice[] slices = compute.call(() -> packBatch(stream, selection, buffer, targetBytes));
        if (slices.length > 0) {
          window.addBatch(streamIndex, slices);
        }
      }
    }
    window.sendPending();
    window.inFlight.forEach(this::awaitBlocks);
    return Acknowledgement.INSTANCE;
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

  /** Returns the pending reply of each worker that is a first hop. */
  private Map<String, Future<?>> pushBlocks(List<PackedBatch> packed) {
    Map<String, Future<?>> inFlight = new HashMap<>();
    Map<String, RelayBlocks> requestsByRelay = new LinkedHashMap<>();
    SendRows.Relays relays = request.relays();
    int reducerCount = request.reducerIds().size();
    // A random first reducer keeps the senders from converging on one.
    int first = ThreadLocalRandom.current().nextInt(reducerCount);
    for (int i = 0; i < reducerCount; i++) {
      int reducer = (first + i) % reducerCount;
      PushBlock block = createBlock(packed, reducer);
      if (!block.batches().isEmpty()) {
        String reducerId = request.reducerIds().get(reducer);
        if (relays == null) {
          inFlight.put(reducerId, context.transport().send(reducerId, block));
        } else {
          RelayBlocks relayed =
              requestsByRelay.computeIfAbsent(
                  relays.relayIds().get(relays.relayByReducer()[reducer]),
                  _ -> new RelayBlocks(request.tag(), new ArrayList<>(), new ArrayList<>()));
          relayed.reducerIds().add(reducerId);
          relayed.blocks().add(block);
        }
      }
    }
    for (Map.Entry<String, RelayBlocks> entry : requestsByRelay.entrySet()) {
      inFlight.put(entry.getKey(), context.transport().send(entry.getKey(), entry.getValue()));
    }
    return inFlight;
  }

  private PushBlock createBlock(List<PackedBatch> packed, int reducer) {
    List<PushBlock.Batch> batches = new ArrayList<>();
    for (PackedBatch batch : packed) {
      if (batch.slices[reducer].length() > 0) {
        batches.add(new PushBlock.Batch(batch.sequence, batch.streamIndex, batch.slices[reducer]));
      }
    }
    return new PushBlock(request.tag(), request.exchangeId(), attemptId, batches);
  }

  private void awaitBlocks(Map<String, Future<?>> inFlight) {
    for (Map.Entry<String, Future<?>> entry : inFlight.entrySet()) {
      Object reply;
      try {
        reply = Futures.await(entry.getValue());
      } catch (KeymineException e) {
        if (e.getCode() == ErrorCode.UNAVAILABLE) {
          failedReducerId = entry.getKey();
        }
        throw e;
      }
      if (reply instanceof RelayBlocks.Reply relayed && relayed.failedReducerId() != null) {
        failedReducerId = relayed.failedReducerId();
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "Reducer " + failedReducerId + " did not answer relay " + entry.getKey());
      }
    }
  }
}
