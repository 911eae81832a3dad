package dev.keymine.engine.shuffle.driver;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * How fast each worker has been receiving and reducing records, so that all reducers of later waves
 * finish together. Thread-safe.
 */
public final class ReducerSpeeds {
  /** The times of a shorter wave are mostly noise. */
  static final long MIN_MEASURED_NANOS = Duration.ofMillis(500).toNanos();

  /** Even the slowest worker gets some rows, which shows when it has recovered. */
  private static final double MIN_SPEED = 0.02;

  /** The fastest worker's memory limits a wave, so its share is bounded. */
  private static final double MAX_SPEED = 1.2;

  /** The weight of one measurement. It is low, because a wave's time also depends on its groups. */
  private static final double WEIGHT = 0.25;

  /** Two errors of this factor in a row, in one direction, show that the machine has changed. */
  private static final double CHANGE_FACTOR = 1.4;

  private static final double WEIGHT_AFTER_CHANGE = 0.9;

  /** The speed that a slow worker is tried at after it was on time, relative to its estimate. */
  private static final double RECOVERY_FACTOR = 1.3;

  /** Healthy workers differ this much in times that include waiting. */
  private static final int OUTLIER_FACTOR = 2;

  private static final Estimate INITIAL_ESTIMATE = new Estimate(1, 1);

  private final Map<String, Estimate> estimates = new ConcurrentHashMap<>();

  /** {@code lastError} is the last measured speed divided by the estimate before it. */
  private record Estimate(double speed, double lastError) {}

  /** The time that one worker took for its part of a wave. */
  public record Measurement(String workerId, long recordCount, long elapsedNanos) {
    double getSpeed() {
      return (recordCount + 1.0) / (elapsedNanos + 1);
    }
  }

  /** Returns the time above which one of {@code nanos} shows a slow worker. */
  static long computeOutlierNanos(long[] nanos) {
    long[] sorted = nanos.clone();
    Arrays.sort(sorted);
    return OUTLIER_FACTOR * sorted[sorted.length / 2];
  }

  /** Records the times of one wave, which include waiting and so tell only of slow workers. */
  public void updateOutliers(List<Measurement> wave) {
    long outlierNanos =
        computeOutlierNanos(wave.stream().mapToLong(Measurement::elapsedNanos).toArray());
    updateSelected(
        wave,
        measurement ->
            measurement.elapsedNanos > outlierNanos
                || getSpeed(measurement.workerId) * OUTLIER_FACTOR < 1);
  }

  private synchronized void updateSelected(List<Measurement> wave, Predicate<Measurement> filter) {
    if (wave.size() < 2
        || wave.stream().allMatch(measurement -> measurement.elapsedNanos < MIN_MEASURED_NANOS)) {
      return;
    }
    double medianSpeed = computeMedian(wave, Measurement::getSpeed);
    double medianNanos = computeMedian(wave, measurement -> (double) measurement.elapsedNanos);
    for (Measurement measurement : wave.stream().filter(filter).toList()) {
      Estimate previous = estimates.getOrDefault(measurement.workerId, INITIAL_ESTIMATE);
      double speed = measurement.getSpeed() / medianSpeed;
      if (measurement.elapsedNanos <= medianNanos) {
        // A small part that was on time is dominated by fixed costs, and understates the speed.
        speed = Math.max(speed, Math.min(1, RECOVERY_FACTOR * previous.speed));
      }
      double error = Math.clamp(speed, MIN_SPEED, MAX_SPEED) / previous.speed;
      boolean changed =
          Math.min(error, previous.lastError) > CHANGE_FACTOR
              || Math.max(error, previous.lastError) < 1 / CHANGE_FACTOR;
      double weight = changed ? WEIGHT_AFTER_CHANGE : WEIGHT;
      estimates.put(
          measurement.workerId, new Estimate(previous.speed * Math.pow(error, weight), error));
    }
  }

  /** Returns the speed of {@code workerId}, where that of the median worker is 1. */
  double getSpeed(String workerId) {
    return estimates.getOrDefault(workerId, INITIAL_ESTIMATE).speed;
  }

  /**
   * Returns the share of a full load that each of {@code workerIds} should get; the largest is 1.
   */
  public double[] computeShares(List<String> workerIds) {
    double[] shares = new double[workerIds.size()];
    double maxSpeed = 0;
    for (int i = 0; i < shares.length; i++) {
      shares[i] = getSpeed(workerIds.get(i));
      maxSpeed = Math.max(maxSpeed, shares[i]);
    }
    for (int i = 0; i < shares.length; i++) {
      shares[i] /= maxSpeed;
    }
    return shares;
  }

  private static double computeMedian(List<Measurement> wave, ToDoubleFunction<Measurement> value) {
    return wave.stream().mapToDouble(value).sorted().toArray()[wave.size() / 2];
  }
}
