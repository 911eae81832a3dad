package dev.keymine.testing;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.common.KeymineException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A pool on which one chosen computation fails with an {@link OutOfMemoryError}. */
final class FailingComputePool extends ComputePool {
  private final Predicate<String> selectsCaller;
  private final AtomicInteger remainingCount;
  private final boolean failsOnCaller;

  /**
   * Fails the computation that follows {@code skipCount} selected ones.
   *
   * @param selectsCaller is given each frame of the caller's stack, as {@code CLASS.METHOD}
   * @param failsOnCaller whether the caller's own thread gets the error, and not a task of the pool
   */
  FailingComputePool(Predicate<String> selectsCaller, int skipCount, boolean failsOnCaller) {
    super(2);
    this.selectsCaller = selectsCaller;
    this.failsOnCaller = failsOnCaller;
    remainingCount = new AtomicInteger(skipCount + 1);
  }

  boolean hasFailed() {
    return remainingCount.get() <= 0;
  }

  @Override
  public Compute getShare(String accountName, int weight, boolean guaranteed) {
    Compute share = super.getShare(accountName, weight, guaranteed);
    return new Compute() {
      @Override
      public TaskGroup createGroup() {
        throwIfDue();
        return share.createGroup();
      }

      /** A small input takes no task, and must fail like a large one. */
      @Override
      public void runSlices(int count, int sliceSize, SliceTask task) {
        throwIfDue();
        share.runSlices(count, sliceSize, task);
      }

      @Override
      public int getThreadCount() {
        return share.getThreadCount();
      }
    };
  }

  private void throwIfDue() {
    if (!hasFailed() && isSelectedCaller() && remainingCount.decrementAndGet() == 0) {
      OutOfMemoryError error = new OutOfMemoryError("Injected lack of heap");
      if (failsOnCaller) {
        throw error;
      }
      throw KeymineException.from(error);
    }
  }

  private boolean isSelectedCaller() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(
                frame -> selectsCaller.test(frame.getClassName() + "." + frame.getMethodName())));
  }
}
