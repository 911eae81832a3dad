package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Races the last few of a set of similar tasks, once they have taken several times as long as the
 * median one, against backups on other workers. Thread-safe.
 */
final class StragglerRace {
  /**
   * A task is raced after this multiple of the median task's time, plus {@code stragglerMargin}.
   * Healthy workers differ by a factor of 2.
   */
  private static final int MEDIAN_FACTOR = 3;

  /** The most unfinished tasks that are raced, because each backup can cost a scan of the table. */
  private static final int MAX_STRAGGLER_COUNT = 4;

  private final JobContext job;
  private final int taskCount;
  private final int quorum;

  /** The duration of the median task, which is known once the quorum has finished. */
  private final CompletableFuture<Long> medianNanos = new CompletableFuture<>();

  @GuardedBy("this")
  private final List<Long> taskNanos = new ArrayList<>();

  StragglerRace(JobContext job, int taskCount) {
    this.job = job;
    this.taskCount = taskCount;
    quorum = taskCount - Math.clamp(taskCount / 8, 1, MAX_STRAGGLER_COUNT);
  }

  /**
   * Returns the first result of {@code primary} or {@code backup}, after the other has been
   * interrupted and has returned. Only a failure of {@code primary} fails the task.
   */
  <R> R runTask(Supplier<R> primary, Supplier<R> backup) {
    if (taskCount == 1) {
      return primary.get();
    }
    long startNanos = System.nanoTime();
    CompletableFuture<R> winner = new CompletableFuture<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.execute(() -> Futures.completeWith(winner, primary));
      try {
        Futures.await(CompletableFuture.anyOf(winner, medianNanos));
        if (!winner.isDone()) {
          long dueNanos =
              startNanos
                  + MEDIAN_FACTOR * medianNanos.join()
                  + job.config.stragglerMargin().toNanos();
          executor.execute(() -> runBackup(dueNanos, backup, winner));
        }
        R result = Futures.await(winner);
        recordDuration(System.nanoTime() - startNanos);
        return result;
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private <R> void runBackup(long dueNanos, Supplier<R> backup, CompletableFuture<R> winner) {
    try {
      Futures.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      job.statistics.addCount("backups_started", 1);
      if (winner.complete(backup.get())) {
        job.statistics.addCount("backups_won", 1);
      }
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.CANCELLED) {
        job.log.logDetail(() -> "backup failed with " + e.getCode() + ": " + e.getMessage());
      }
    }
  }

  private synchronized void recordDuration(long nanos) {
    taskNanos.add(nanos);
    if (taskNanos.size() == quorum) {
      Collections.sort(taskNanos);
      medianNanos.complete(taskNanos.get(quorum / 2));
    }
  }
}
