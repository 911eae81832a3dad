package dev.keymine.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StealMeterTest {
  @Test
  void followsTheRecentRequestedTimeAndIgnoresIdleTime() {
    Iterator<CpuTimes> times =
        Stream.of(
                "cpu  90000 0 10000 500000 0 0 0 0 0 0",
                "cpu  110000 0 10000 500000 0 0 0 30000 0 0",
                "cpu  110000 0 10000 900000 5000 0 0 30000 0 0",
                "cpu  140000 0 10000 900000 5000 0 0 30000 0 0")
            .map(CpuTimes::parseTimes)
            .iterator();
    StealMeter meter = new StealMeter(times::next);

    assertThat(meter.getAsDouble()).isZero();
    assertThat(meter.getAsDouble()).isBetween(0.59, 0.6);
    assertThat(meter.getAsDouble()).isBetween(0.59, 0.6);
    assertThat(meter.getAsDouble()).isLessThan(0.01);
  }

  @Test
  void readsTheTimesOfThisMachine() {
    assertThat(CpuTimes.readTimes().countRequestedMillis()).isPositive();
  }
}
