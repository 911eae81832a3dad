package dev.keymine.common;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the first millisecond of a group's tasks on the waiting thread, and the rest in {@code
 * pooled}. It saves two thread wakeups for work that is usually tiny. Only the thread that awaits a
 * group, and the group's tasks, may add tasks to it.
 */
public record CallerFirstCompute(Compute pooled) implements Compute {
  private static final long CALLER_NANOS = 1_000_000;

  @Override
  public TaskGroup createGroup() {
    return new Group(pooled.createGroup());
  }

  @Override
  public int getThreadCount() {
    return pooled.getThreadCount();
  }

  private static final class Group implements TaskGroup {
    private final TaskGroup pooled;
    private final long deadlineNanos = System.nanoTime() + CALLER_NANOS;

    // Only the caller writes these, and before any other thread has a task.
    private final Deque<Runnable> callerTasks = new ArrayDeque<>();
    private boolean handedOver;

    Group(TaskGroup pooled) {
      this.pooled = pooled;
    }

    @Override
    public void submit(Runnable task) {
      if (handOverIfDue()) {
        pooled.submit(task);
      } else {
        callerTasks.addLast(task);
      }
    }

    @Override
    public void fork(Runnable task) {
      if (handOverIfDue()) {
        pooled.fork(task);
      } else {
        callerTasks.addFirst(task);
      }
    }

    @Override
    public boolean hasFailed() {
      return pooled.hasFailed() || Thread.currentThread().isInterrupted();
    }

    @Override
    public void await() {
      try {
        while (!handOverIfDue() && !callerTasks.isEmpty()) {
          callerTasks.removeFirst().run();
        }
      } finally {
        pooled.await();
      }
      // A task may have stopped early because of the interrupt, so its result is incomplete.
      if (Thread.currentThread().isInterrupted()) {
        throw KeymineException.from(new InterruptedException());
      }
    }

    private boolean handOverIfDue() {
      if (!handedOver && System.nanoTime() - deadlineNanos > 0) {
        handedOver = true;
        callerTasks.forEach(pooled::submit);
      }
      return handedOver;
    }
  }
}
