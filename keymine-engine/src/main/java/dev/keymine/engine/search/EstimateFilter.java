package dev.keymine.engine.search;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Withholds an estimate of the remaining time unless the recent ones have predicted about the same
 * end. In a stall, that end recedes as fast as the time passes. Thread-safe.
 */
final class EstimateFilter {
  /**
   * The estimates are compared over this share of the remaining or the elapsed time, whichever is
   * less.
   */
  private static final double WINDOW_SHARE = 1.0 / 3;

  private static final double MIN_WINDOW_SECONDS = 5;

  /** The most that their ends may differ, as a share of the remaining time. A stall exceeds it. */
  private static final double MAX_SHIFT_SHARE = 0.25;

  private final Deque<Prediction> predictions = new ArrayDeque<>();

  private record Prediction(double elapsedSeconds, double endSeconds) {}

  /** Returns {@code remainingSeconds} or -1. An argument of -1 discards the earlier estimates. */
  synchronized double filterEstimate(double elapsedSeconds, double remainingSeconds) {
    if (remainingSeconds < 0) {
      predictions.clear();
      return -1;
    }
    double endSeconds = elapsedSeconds + remainingSeconds;
    if (predictions.isEmpty() || elapsedSeconds - predictions.getLast().elapsedSeconds >= 1) {
      predictions.add(new Prediction(elapsedSeconds, endSeconds));
    }
    double windowSeconds =
        Math.max(MIN_WINDOW_SECONDS, WINDOW_SHARE * Math.min(elapsedSeconds, remainingSeconds));
    for (Prediction earlier : predictions.reversed()) {
      if (Math.abs(earlier.endSeconds - endSeconds) > MAX_SHIFT_SHARE * remainingSeconds) {
        return -1;
      } else if (elapsedSeconds - earlier.elapsedSeconds >= windowSeconds) {
        return remainingSeconds;
      }
    }
    return -1;
  }
}
