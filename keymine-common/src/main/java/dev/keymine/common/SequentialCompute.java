package dev.keymine.common;

import java.util.ArrayDeque;
import java.util.Deque;

/** Runs all tasks on the waiting thread, so that their order is the same on every run. */
public record SequentialCompute() implements Compute {
  @Override
  public TaskGroup createGroup() {
    Deque<Runnable> tasks = new ArrayDeque<>();
    return new TaskGroup() {
      @Override
      public void submit(Runnable task) {
        tasks.addLast(task);
      }

      @Override
      public void fork(Runnable task) {
        tasks.addFirst(task);
      }

      @Override
      public boolean hasFailed() {
        return Thread.currentThread().isInterrupted();
      }

      @Override
      public void await() {
        while (!tasks.isEmpty() && !hasFailed()) {
          tasks.removeFirst().run();
        }
        if (hasFailed()) {
          throw new KeymineException(ErrorCode.CANCELLED, "The computation was interrupted");
        }
      }
    };
  }

  @Override
  public int getThreadCount() {
    return 1;
  }
}
