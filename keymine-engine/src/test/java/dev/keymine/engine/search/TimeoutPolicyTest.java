package dev.keymine.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutPolicyTest {
  private final AtomicLong clockNanos = new AtomicLong(-5);
  private final TimeoutPolicy policy =
      new TimeoutPolicy(clockNanos::get, Duration.ofSeconds(120).toNanos());

  @ParameterizedTest
  @CsvSource({"1000, 40, 0", "300, 40, 40", "-1, 40, 40", "100, 40, 90", "-1, 6, 90"})
  void endsAHopelessPassAtOnceAndASlowOneAfterAThird(
      double remainingSeconds, int pivotCount, long expectedSeconds) {
    assertThat(policy.createDeadline(() -> remainingSeconds, pivotCount).getAsLong())
        .isEqualTo(Duration.ofSeconds(expectedSeconds).toNanos());
  }

  @Test
  void givesALatePassAQuarterOfTheRemainingTime() {
    clockNanos.addAndGet(Duration.ofSeconds(60).toNanos());

    assertThat(policy.createDeadline(() -> -1, 40).getAsLong())
        .isEqualTo(Duration.ofSeconds(15).toNanos());
  }
}
