package dev.keymine.server.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * The drivers of a job so far.
 *
 * @param epoch increases whenever a driver is started or withdrawn
 * @param placement the current driver, or the last one of a final job
 * @param needsLargeShare whether a driver has exhausted a small share of memory
 * @param firstStartTimeMillis 0 until a driver is started
 */
record JobExecution(
    long epoch,
    @Nullable DriverPlacement placement,
    int startCount,
    int lostDriverCount,
    boolean needsLargeShare,
    long firstStartTimeMillis) {
  static final JobExecution INITIAL = new JobExecution(0, null, 0, 0, false, 0);

  /** Why a driver is withdrawn from a job that goes on. */
  enum WithdrawalCause {
    DRIVER_LOST,
    PREEMPTED,
    SHARE_EXHAUSTED
  }

  JobExecution startDriver(DriverPlacement next) {
    return new JobExecution(
        epoch + 1,
        next,
        startCount + 1,
        lostDriverCount,
        needsLargeShare,
        startCount == 0 ? next.startTimeMillis() : firstStartTimeMillis);
  }

  JobExecution withdrawDriver(WithdrawalCause cause) {
    return new JobExecution(
        epoch + 1,
        null,
        startCount,
        lostDriverCount + (cause == WithdrawalCause.DRIVER_LOST ? 1 : 0),
        needsLargeShare || cause == WithdrawalCause.SHARE_EXHAUSTED,
        firstStartTimeMillis);
  }
}
