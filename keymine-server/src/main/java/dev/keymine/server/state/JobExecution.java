package dev.keymine.server.state;

import org.jspecify.annotations.Nullable;

/**
 * The drivers of a job so far.
 *
 * @param epoch increases whenever a driver is started or withdrawn
 * @param placement the current driver, or the last one of a final job
 * @param lostDriverCount the withdrawals for {@link WithdrawalCause#DRIVER_LOST} since {@code
 *     savedProgress} last grew
 * @param lostHostCount the same for {@link WithdrawalCause#HOST_LOST}
 * @param needsLargeShare whether a driver has exhausted a small share of memory
 * @param firstStartTimeMillis 0 until a driver is started
 * @param savedProgress the highest that a withdrawn driver has reported, or 0
 */
public record JobExecution(
    long epoch,
    @Nullable DriverPlacement placement,
    int startCount,
    int lostDriverCount,
    int lostHostCount,
    boolean needsLargeShare,
    long firstStartTimeMillis,
    long savedProgress) {
  static final JobExecution INITIAL = new JobExecution(0, null, 0, 0, 0, false, 0, 0);

  /** Why a driver is withdrawn from a job that goes on. */
  public enum WithdrawalCause {
    /** The driver reported a failure that another driver may not have. */
    DRIVER_LOST,
    /** Its worker died or restarted during the search, which the job may have caused. */
    HOST_LOST,
    /** It must yield or move, for a reason that the job cannot have caused. */
    PREEMPTED,
    SHARE_EXHAUSTED
  }

  JobExecution startDriver(DriverPlacement next) {
    return new JobExecution(
        epoch + 1,
        next,
        startCount + 1,
        lostDriverCount,
        lostHostCount,
        needsLargeShare,
        startCount == 0 ? next.startTimeMillis() : firstStartTimeMillis,
        savedProgress);
  }

  JobExecution withdrawDriver(WithdrawalCause cause) {
    return new JobExecution(
        epoch + 1,
        null,
        startCount,
        lostDriverCount + (cause == WithdrawalCause.DRIVER_LOST ? 1 : 0),
        lostHostCount + (cause == WithdrawalCause.HOST_LOST ? 1 : 0),
        needsLargeShare || cause == WithdrawalCause.SHARE_EXHAUSTED,
        firstStartTimeMillis,
        savedProgress);
  }

  /** Withdraws the driver, if any, and advances the epoch to at least {@code minEpoch}. */
  JobExecution raiseEpoch(long minEpoch) {
    return new JobExecution(
        Math.max(epoch + 1, minEpoch),
        null,
        startCount,
        lostDriverCount,
        lostHostCount,
        needsLargeShare,
        firstStartTimeMillis,
        savedProgress);
  }

  /** Forgets the lost drivers if {@code progress} exceeds that of all of them. */
  JobExecution recordProgress(long progress) {
    return progress <= savedProgress
        ? this
        : new JobExecution(
            epoch, placement, startCount, 0, 0, needsLargeShare, firstStartTimeMillis, progress);
  }
}
