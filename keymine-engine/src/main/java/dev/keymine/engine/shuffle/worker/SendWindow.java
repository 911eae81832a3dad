package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.protocol.PushBlock;
import dev.keymine.engine.shuffle.protocol.RelayBlocks;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The records of one thread of a {@link RowSender} that are packed or in the network. They leave in
 * batches: one block for each reducer.
 */
final class SendWindow {
  private final Transport transport;
  private final SendRows request;
  private final long attemptId;
  private final long flushBytes;
  private final long windowBytes;
  private final Deque<InFlightBatch> inFlightBatches = new ArrayDeque<>();
  private final List<PackedBatch> pending = new ArrayList<>();
  private long pendingBytes;
  private long unacknowledgedBytes;

  /** By reducer, how long the window was full after half of a batch had been acknowledged. */
  final long[] stallNanos;

  /** A batch of one stream, by reducer. */
  private record PackedBatch(int sequence, int streamIndex, ByteSlice[] slices) {}

  private record InFlightBatch(List<Call> calls, long byteCount) {
    boolean isDone() {
      for (Call call : calls) {
        if (!call.reply.isDone()) {
          return false;
        }
      }
      return true;
    }
  }

  /** {@code reducerIndex} is -1 for a request to a relay. */
  private record Call(
      String workerId, int reducerIndex, Future<?> reply, Future<Long> replyNanos) {}

  SendWindow(
      Transport transport, SendRows request, long attemptId, long flushBytes, long windowBytes) {
    this.transport = transport;
    this.request = request;
    this.attemptId = attemptId;
    this.flushBytes = flushBytes;
    this.windowBytes = windowBytes;
    stallNanos = new long[request.reducerIds().size()];
  }

  /** Returns the bytes that would complete the next batch. */
  long getMissingBytes() {
    return flushBytes - pendingBytes;
  }

  void addBatch(int sequence, int streamIndex, ByteSlice[] slices) {
    for (ByteSlice slice : slices) {
      pendingBytes += slice.length();
    }
    pending.add(new PackedBatch(sequence, streamIndex, slices));
    if (pendingBytes >= flushBytes) {
      sendPending();
    }
  }

  /** Returns once the reducers have acknowledged every batch. */
  void flushBatches() {
    sendPending();
    awaitBatches(0);
  }

  private void sendPending() {
    if (pendingBytes > 0) {
      awaitBatches(Math.max(0, windowBytes - pendingBytes));
      inFlightBatches.addLast(new InFlightBatch(pushBlocks(), pendingBytes));
      unacknowledgedBytes += pendingBytes;
    }
    pending.clear();
    pendingBytes = 0;
  }

  private List<Call> pushBlocks() {
    List<Call> batch = new ArrayList<>();
    Map<String, RelayBlocks> requestsByRelay = new LinkedHashMap<>();
    SendRows.Relays relays = request.relays();
    int reducerCount = request.reducerIds().size();
    // A random first reducer keeps the senders from converging on one.
    int first = ThreadLocalRandom.current().nextInt(reducerCount);
    for (int i = 0; i < reducerCount; i++) {
      int reducer = (first + i) % reducerCount;
      PushBlock block = createBlock(reducer);
      if (!block.batches().isEmpty()) {
        String reducerId = request.reducerIds().get(reducer);
        if (relays == null) {
          batch.add(startCall(reducerId, reducer, block));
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
      batch.add(startCall(entry.getKey(), -1, entry.getValue()));
    }
    return batch;
  }

  private Call startCall(String workerId, int reducerIndex, Request<?> blocks) {
    long startNanos = System.nanoTime();
    CompletableFuture<?> reply = transport.send(workerId, blocks);
    if (reducerIndex >= 0) {
      // The transport blocks while its own window for this worker is full.
      stallNanos[reducerIndex] += System.nanoTime() - startNanos;
    }
    return new Call(workerId, reducerIndex, reply, reply.thenApply(_ -> System.nanoTime()));
  }

  private PushBlock createBlock(int reducer) {
    List<PushBlock.Batch> batches = new ArrayList<>();
    for (PackedBatch batch : pending) {
      ByteSlice slice = batch.slices[reducer];
      if (slice.length() > 0) {
        batches.add(new PushBlock.Batch(batch.sequence, batch.streamIndex, slice));
      }
    }
    return new PushBlock(request.tag(), request.exchangeId(), attemptId, batches);
  }

  private void awaitBatches(long maxRemainingBytes) {
    // An acknowledged batch is dropped at once, so that its arrays are not promoted.
    while (unacknowledgedBytes > maxRemainingBytes
        || (!inFlightBatches.isEmpty() && inFlightBatches.getFirst().isDone())) {
      InFlightBatch oldest = inFlightBatches.removeFirst();
      awaitBatch(oldest.calls);
      unacknowledgedBytes -= oldest.byteCount;
    }
  }

  private void awaitBatch(List<Call> batch) {
    long startNanos = System.nanoTime();
    long[] waitNanos = new long[batch.size()];
    for (int i = 0; i < waitNanos.length; i++) {
      awaitCall(batch.get(i));
      waitNanos[i] = Math.max(0, Futures.await(batch.get(i).replyNanos) - startNanos);
    }
    long[] sorted = waitNanos.clone();
    Arrays.sort(sorted);
    for (int i = 0; i < waitNanos.length && request.relays() == null; i++) {
      stallNanos[batch.get(i).reducerIndex] +=
          Math.max(0, waitNanos[i] - sorted[sorted.length / 2]);
    }
  }

  private void awaitCall(Call call) {
    try {
      Futures.await(call.reply);
    } catch (KeymineException e) {
      throw e.attributeToPeer(call.workerId);
    }
  }
}
