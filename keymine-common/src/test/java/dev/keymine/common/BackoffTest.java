package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
  @ParameterizedTest
  @CsvSource({"0, 10", "1, 20", "4, 160", "5, 250", "64, 250", "2147483647, 250"})
  void doublesTheMeanDelayUpToTheMaximum(int retryIndex, long expectedMeanMillis) {
    Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(250));
    Duration mean = Duration.ofMillis(expectedMeanMillis);

    assertThat(Stream.generate(() -> backoff.computeDelay(retryIndex)).limit(200))
        .allSatisfy(delay ->
            assertThat(delay).isBetween(mean.dividedBy(2), mean.multipliedBy(3).dividedBy(2)))
        .anyMatch(delay -> delay.compareTo(mean) < 0)
        .anyMatch(delay -> delay.compareTo(mean) > 0);
  }
}
