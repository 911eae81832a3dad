package dev.keymine.server.worker;

import java.io.UncheckedIOException;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Measures the share of the machine's recently requested CPU time that its hypervisor has withheld.
 * Idle time does not age the measurement. Not thread-safe.
 */
public final class StealMeter implements DoubleSupplier {
  /** The requested CPU time that halves the weight of earlier time. */
  private static final double HALF_LIFE_MILLIS = 30_000;

  private final Supplier<CpuTimes> readTimes;
  private long requestedMillis;
  private long stolenMillis;
  private double share;

  public StealMeter() {
    this(CpuTimes::readTimes);
  }

  StealMeter(Supplier<CpuTimes> readTimes) {
    this.readTimes = readTimes;
  }

  /** Keeps the last share while the times are unreadable, since it only ranks the hosts. */
  @Override
  public double getAsDouble() {
    CpuTimes times;
    try {
      times = readTimes.get();
    } catch (UncheckedIOException e) {
      return share;
    }
    long addedMillis = times.countRequestedMillis() - requestedMillis;
    if (addedMillis > 0) {
      double weight = Math.pow(0.5, addedMillis / HALF_LIFE_MILLIS);
      share =
          weight * share + (1 - weight) * (times.getMillis("steal") - stolenMillis) / addedMillis;
      requestedMillis += addedMillis;
      stolenMillis = times.getMillis("steal");
    }
    return share;
  }
}
