package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * Runs the waves of one narrow shuffle. Later waves proceed in the background while the caller's
 * thread finishes the oldest, and a fault repeats only the open ones. A worker divides a wave that
 * it cannot hold; only if that fails too do the next waves shrink, and they grow again with each
 * success.
 */
final class WaveScheduler<P> {
  private static final int MAX_CAPACITY_DIVISOR = 64;
  private static final double RECOVERY_FACTOR = 1.5;

  private final ClusterSession session;
  private final PendingWave.Starter<P> starter;
  private final double maxCapacityBytes;
  private final int maxOpenCount;
  private final Deque<PendingWave<P>> openWaves = new ArrayDeque<>();
  private P unfinished;
  private double capacityBytes;

  /** The open waves have at most twice {@code capacityBytes} together. */
  WaveScheduler(
      ClusterSession session,
      P plan,
      PendingWave.Starter<P> starter,
      double capacityBytes,
      int maxOpenCount) {
    this.session = session;
    this.starter = starter;
    this.capacityBytes = capacityBytes;
    this.maxOpenCount = maxOpenCount;
    unfinished = plan;
    maxCapacityBytes = capacityBytes;
  }

  /**
   * Runs waves until {@code isFinished} accepts the remainder, and {@code saveProgress} before
   * each.
   */
  void runWaves(Predicate<P> isFinished, Runnable saveProgress) {
    try {
      for (int waveIndex = 0; !isFinished.test(unfinished); waveIndex++) {
        session.statistics.addCount("later_waves", Math.min(waveIndex, 1));
        saveProgress.run();
        unfinished = session.attempts.retryAttempt(() -> finishOldestWave(isFinished));
      }
    } finally {
      closeWaves();
    }
  }

  private P finishOldestWave(Predicate<P> isFinished) {
    try {
      session.statistics.addCount("prefetched_waves", Math.min(openWaves.size(), 1));
      P plan = openWaves.isEmpty() ? unfinished : openWaves.getLast().remainder();
      while (!isFinished.test(plan)
          && openWaves.size() < (capacityBytes < maxCapacityBytes ? 1 : maxOpenCount)
          && sumOpenBytes() <= capacityBytes) {
        openWaves.addLast(starter.startWave(plan, capacityBytes));
        plan = openWaves.getLast().remainder();
      }
      PendingWave<P> oldest = openWaves.getFirst();
      oldest.finish().run();
      openWaves.removeFirst().close().run();
      capacityBytes = Math.min(maxCapacityBytes, RECOVERY_FACTOR * capacityBytes);
      return oldest.remainder();
    } catch (RuntimeException | Error e) {
      if (KeymineException.from(e).getCode() == ErrorCode.MEMORY_EXHAUSTED) {
        double largestBytes =
            openWaves.stream().mapToDouble(this::getBytes).max().orElse(capacityBytes);
        capacityBytes = Math.max(maxCapacityBytes / MAX_CAPACITY_DIVISOR, largestBytes / 2);
      }
      closeWaves();
      throw e;
    }
  }

  private double sumOpenBytes() {
    double bytes = 0;
    for (PendingWave<P> wave : openWaves) {
      bytes += getBytes(wave);
    }
    return bytes;
  }

  private double getBytes(PendingWave<P> wave) {
    return Math.min(capacityBytes, wave.recordBytes());
  }

  private void closeWaves() {
    while (!openWaves.isEmpty()) {
      openWaves.removeLast().close().run();
    }
  }
}
