package dev.keymine.report.format;

import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs formatting tasks in parallel and writes their bytes in submission order, on the submitting
 * thread. Memory is bounded: a task blocks while its queue is full. Tasks start in submission
 * order, so the one being drained always has a thread.
 */
final class OrderedOutput implements AutoCloseable {
  private static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());
  private static final int MAX_PENDING_SEGMENTS = 3 * THREAD_COUNT;
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int MAX_CHUNKS_PER_SEGMENT = 128;

  private final OutputStream output;
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("format").factory());
  private final Deque<Segment> pendingSegments = new ArrayDeque<>();
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();

  private final int chunksPerSegment;

  OrderedOutput(OutputStream output, long budgetBytes) {
    this.output = output;
    chunksPerSegment =
        Math.clamp(budgetBytes / MAX_PENDING_SEGMENTS / CHUNK_BYTES, 2, MAX_CHUNKS_PER_SEGMENT);
  }

  private record Chunk(byte[] bytes, int length, boolean last, @Nullable Throwable failure) {}

  /** The output of one task. */
  final class Segment {
    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>(chunksPerSegment);
    byte[] buffer = {};
    int length;

    /** Ensures that {@code count} bytes can be appended to {@link #buffer} at {@link #length}. */
    void reserveBytes(int count) {
      if (count > buffer.length - length) {
        replaceBuffer(count);
      }
    }

    private void replaceBuffer(int minCapacity) {
      if (length > 0) {
        enqueueChunk(new Chunk(buffer, length, false, null));
      }
      byte[] free = minCapacity <= CHUNK_BYTES ? freeBuffers.poll() : null;
      buffer = free != null ? free : new byte[Math.max(CHUNK_BYTES, minCapacity)];
      length = 0;
    }

    private void runTask(Consumer<Segment> task) {
      Throwable failure = null;
      try {
        task.accept(this);
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      // After close() has interrupted the task, the queue has no consumer.
      if (!executor.isShutdown()) {
        enqueueChunk(new Chunk(buffer, length, true, failure));
      }
    }

    private void enqueueChunk(Chunk chunk) {
      try {
        chunks.put(chunk);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        if (!chunk.last()) {
          throw KeymineException.from(e);
        }
      }
    }
  }

  void submitTask(Consumer<Segment> task) throws IOException {
    if (pendingSegments.size() == MAX_PENDING_SEGMENTS) {
      drainSegment(pendingSegments.removeFirst());
    }
    Segment segment = new Segment();
    pendingSegments.addLast(segment);
    executor.execute(() -> segment.runTask(task));
  }

  /** Waits for the submitted tasks and writes the rest of their output. */
  void drainAll() throws IOException {
    while (!pendingSegments.isEmpty()) {
      drainSegment(pendingSegments.removeFirst());
    }
  }

  private void drainSegment(Segment segment) throws IOException {
    try {
      Chunk chunk;
      do {
        chunk = segment.chunks.take();
        if (chunk.failure() != null) {
          throw KeymineException.from(chunk.failure());
        }
        output.write(chunk.bytes(), 0, chunk.length());
        if (chunk.bytes().length == CHUNK_BYTES) {
          freeBuffers.add(chunk.bytes());
        }
      } while (!chunk.last());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
