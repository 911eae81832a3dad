package dev.keymine.engine.shuffle.driver;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How fast each worker has been reducing, so that stragglers get less of later waves. Thread-safe.
 */
final class ReducerSpeeds {
  /**
   * The shortest task that updates a reducer's speed. The time of a shorter one is mostly noise.
   */
  private static final long MIN_MEASURED_NANOS = Duration.ofMillis(500).toNanos();

  /** A worker within this share of the median speed gets a full share. */
  private static final double FULL_SHARE_SPEED = 0.8;

  /** Even the slowest worker gets some rows, which shows when it has recovered. */
  private static final double MIN_SHARE = 0.02;

  private final Map<String, Double> relativeSpeeds = new ConcurrentHashMap<>();

  /** The time that one worker took for its part of a wave. */
  record Measurement(String workerId, long recordCount, long elapsedNanos) {
    double getSpeed() {
      return (recordCount + 1.0) / (elapsedNanos + 1);
    }
  }

  /** Records how the reducers of one wave compare with their median. */
  void updateSpeeds(List<Measurement> wave) {
    if (wave.size() < 2 || wave.stream().allMatch(part -> part.elapsedNanos < MIN_MEASURED_NANOS)) {
      return;
    }
    double medianSpeed =
        wave.stream().mapToDouble(Measurement::getSpeed).sorted().toArray()[wave.size() / 2];
    long medianNanos =
        wave.stream().mapToLong(Measurement::elapsedNanos).sorted().toArray()[wave.size() / 2];
    for (Measurement part : wave) {
      // A small part that was on time is dominated by fixed costs, and understates the speed.
      double speed =
          Math.max(
              part.getSpeed() / medianSpeed,
              part.elapsedNanos <= medianNanos ? getShare(part.workerId) : 0);
      relativeSpeeds.merge(
          part.workerId, speed, (previous, current) -> Math.sqrt(previous * current));
    }
  }

  /** Returns the share of a full load, at most 1, that {@code workerId} should get. */
  double getShare(String workerId) {
    return Math.clamp(relativeSpeeds.getOrDefault(workerId, 1.0) / FULL_SHARE_SPEED, MIN_SHARE, 1);
  }
}
