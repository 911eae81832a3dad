package dev.keymine.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocking operations for virtual threads. An interrupt becomes {@link ErrorCode#CANCELLED}. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}, and cancels it if the calling thread is interrupted. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      future.cancel(true);
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    } catch (ExecutionException | CancellationException e) {
      throw KeymineException.from(e);
    }
  }

  /**
   * Waits for at most {@code timeout}, and returns whether {@code future} has succeeded or failed.
   */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return future.isDone();
    }
  }

  /** Waits for {@code thread} to end, and keeps an interrupt for the caller. */
  public static void joinUninterruptibly(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Completes {@code future} with the result or the failure of {@code task}. */
  public static <T> void completeWith(CompletableFuture<T> future, Supplier<T> task) {
    try {
      future.complete(task.get());
    } catch (RuntimeException | Error e) {
      future.completeExceptionally(e);
    }
  }

  /** Lets an interrupt stop a computation that does not block. */
  public static void throwIfInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new KeymineException(ErrorCode.CANCELLED, "The job was interrupted");
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  /**
   * Applies a blocking {@code function} to every input on up to {@code concurrency} virtual
   * threads, and returns the results in input order. The first failure interrupts the other calls
   * and is thrown once they have returned.
   */
  public static <T, R> List<R> mapConcurrently(
      List<T> inputs, int concurrency, Function<T, R> function) {
    if (inputs.size() == 1) {
      return List.of(function.apply(inputs.getFirst()));
    }
    List<R> results = new ArrayList<>(Collections.nCopies(inputs.size(), null));
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger remainingCount = new AtomicInteger(inputs.size());
    CompletableFuture<List<R>> outcome =
        inputs.isEmpty() ? CompletableFuture.completedFuture(results) : new CompletableFuture<>();
    Runnable worker =
        () -> {
          try {
            for (int i = nextIndex.getAndIncrement();
                i < inputs.size() && !outcome.isDone();
                i = nextIndex.getAndIncrement()) {
              results.set(i, function.apply(inputs.get(i)));
              if (remainingCount.decrementAndGet() == 0) {
                outcome.complete(results);
              }
            }
          } catch (RuntimeException | Error e) {
            outcome.completeExceptionally(e);
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Math.min(concurrency, inputs.size()); i++) {
        executor.execute(worker);
      }
      try {
        return await(outcome);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** As {@link #mapConcurrently}, for an action without a result. */
  public static <T> void runForEach(List<T> inputs, int concurrency, Consumer<T> action) {
    mapConcurrently(
        inputs,
        concurrency,
        input -> {
          action.accept(input);
          return input;
        });
  }

  public static void acquirePermits(Semaphore semaphore, int permitCount) {
    try {
      semaphore.acquire(permitCount);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  /** Runs {@code task} while holding {@code permitCount} permits of {@code semaphore}. */
  public static <T> T callWithPermits(Semaphore semaphore, int permitCount, Supplier<T> task) {
    acquirePermits(semaphore, permitCount);
    try {
      return task.get();
    } finally {
      semaphore.release(permitCount);
    }
  }

  /** Runs {@code task} with a permit of {@code semaphore}, unless none is free. */
  public static void runIfPermitFree(Semaphore semaphore, Runnable task) {
    if (semaphore.tryAcquire()) {
      try {
        task.run();
      } finally {
        semaphore.release();
      }
    }
  }

  /** As {@link #callWithPermits}, for a task without a result. */
  public static void runWithPermits(Semaphore semaphore, int permitCount, Runnable task) {
    callWithPermits(
        semaphore,
        permitCount,
        () -> {
          task.run();
          return task;
        });
  }
}
