package dev.keymine.common;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * One job's share of the compute threads. Tasks are CPU work of tens of milliseconds at most, and
 * never wait for the network or for another task. The waiting methods are for virtual threads.
 */
public interface Compute {
  /** Tasks that are awaited together. A running task may add more. */
  interface TaskGroup {
    void submit(Runnable task);

    /** Adds a task that runs before the queued ones, so that a recursion proceeds depth first. */
    void fork(Runnable task);

    /** Returns whether a task has failed or the caller was interrupted, so that long tasks stop. */
    boolean hasFailed();

    /** Waits for all tasks. After a failure or an interrupt, drops queued tasks and throws. */
    void await();
  }

  /** Work on the indexes from {@code start} to before {@code end}. */
  interface SliceTask {
    void run(int start, int end);
  }

  TaskGroup createGroup();

  int getThreadCount();

  /** Returns the total duration of this view's finished tasks, or 0 if it is not measured. */
  default long getTaskNanos() {
    return 0;
  }

  /** Runs {@code task} for every index below {@code count}, and waits. */
  default void runAll(int count, IntConsumer task) {
    TaskGroup group = createGroup();
    for (int i = 0; i < count; i++) {
      int index = i;
      group.submit(() -> task.accept(index));
    }
    group.await();
  }

  /**
   * Runs {@code task} on the indexes below {@code count}, {@code sliceSize} at a time, and waits. A
   * single slice runs on the calling thread.
   */
  default void runSlices(int count, int sliceSize, SliceTask task) {
    if (count > 0 && count <= sliceSize) {
      task.run(0, count);
      return;
    }
    runAll(
        Math.ceilDiv(count, sliceSize),
        slice -> task.run(slice * sliceSize, (int) Math.min((slice + 1L) * sliceSize, count)));
  }

  /**
   * As {@link #runAll}, but gives each task a state that no running task has. Returns the states.
   */
  default <S> List<S> runWithStates(int count, Supplier<S> createState, ObjIntConsumer<S> task) {
    Queue<S> idleStates = new ConcurrentLinkedQueue<>();
    runAll(
        count,
        index -> {
          S state = Objects.requireNonNullElseGet(idleStates.poll(), createState);
          task.accept(state, index);
          idleStates.add(state);
        });
    return List.copyOf(idleStates);
  }

  /** Runs one task and waits for its result. */
  default <T> T call(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAll(1, _ -> result.complete(task.get()));
    return result.join();
  }
}
