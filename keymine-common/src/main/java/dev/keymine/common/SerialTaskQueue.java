package dev.keymine.common;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs tasks on the compute threads, one at a time. Tasks that wait together run in one compute
 * task: in a busy pool, each would otherwise wait for a thread after its predecessor. Thread-safe.
 */
public final class SerialTaskQueue {
  /** A batch starts no further task after this time, so that other accounts get the thread. */
  private static final long BATCH_NANOS = Duration.ofMillis(10).toNanos();

  private final Compute compute;
  private final Queue<Runnable> queuedTasks = new ConcurrentLinkedQueue<>();

  /** Callers wait here, so that no compute thread waits for another. */
  private final Semaphore batchPermit = new Semaphore(1, true);

  public SerialTaskQueue(Compute compute) {
    this.compute = compute;
  }

  /** As {@link Compute#call}. The failure of {@code task} is thrown only to this caller. */
  public <T> T call(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable queuedTask = () -> Futures.completeWith(result, task);
    queuedTasks.add(queuedTask);
    try {
      Futures.runWithPermits(
          batchPermit,
          1,
          () -> {
            while (!result.isDone()) {
              compute.runAll(1, _ -> runBatch());
            }
          });
    } catch (RuntimeException | Error e) {
      if (!queuedTasks.remove(queuedTask)) {
        // Another caller's batch may be running the task, which uses this caller's buffers.
        var _ = result.exceptionally(_ -> null).join();
      }
      throw e;
    }
    return Futures.await(result);
  }

  private void runBatch() {
    long startNanos = System.nanoTime();
    for (Runnable task = queuedTasks.poll(); task != null; task = queuedTasks.poll()) {
      task.run();
      if (System.nanoTime() - startNanos > BATCH_NANOS) {
        return;
      }
    }
  }
}
