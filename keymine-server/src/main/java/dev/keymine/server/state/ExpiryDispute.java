package dev.keymine.server.state;

import dev.keymine.storage.spi.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Records that no majority of the clocks confirmed the time from which an upload's lifetime counts.
 *
 * @param startTimeMillis the time of the later of two clocks, or {@code Long.MAX_VALUE} if the
 *     leader had no reading, so that any reading refutes it
 */
public record ExpiryDispute(long startTimeMillis, long lifetimeMillis) {
  /** Returns null if the clocks agree. */
  public static @Nullable ExpiryDispute findDispute(
      long earliestMillis, long latestMillis, long lifetimeMillis) {
    if (earliestMillis == Long.MIN_VALUE) {
      return new ExpiryDispute(Long.MAX_VALUE, lifetimeMillis);
    }
    return latestMillis - earliestMillis < ClusterClock.TOLERANCE_MILLIS
        ? null
        : new ExpiryDispute(latestMillis, lifetimeMillis);
  }

  /**
   * Counts the lifetime from now. That the later clock was wrong does not show that the earlier one
   * was right.
   */
  public Command.CorrectUploadExpiry createCorrection(Snapshot snapshot, ClusterClock clock) {
    long earliestMillis = clock.getEarliestMillis();
    long latestMillis = clock.getLatestMillis();
    return new Command.CorrectUploadExpiry(
        snapshot.name(),
        snapshot.id(),
        latestMillis + lifetimeMillis,
        findDispute(earliestMillis, latestMillis, lifetimeMillis));
  }

  /** Returns whether the later clock was wrong, since a majority has not yet reached its time. */
  public boolean isStartRefuted(ClusterClock clock) {
    return clock.getEarliestMillis() != Long.MIN_VALUE
        && clock.getLatestMillis() + ClusterClock.TOLERANCE_MILLIS < startTimeMillis;
  }
}
