package dev.keymine.rpc.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final AtomicInteger probeCount = new AtomicInteger();
  private boolean isLoaded;
  private final FailureDetector detector =
      new FailureDetector(
          Duration.ofSeconds(5), probeCount::incrementAndGet, () -> isLoaded, () -> true);

  @Test
  void doesNotProbeAPeerThatAnswersHeartbeats() throws IOException {
    for (int i = 0; i < 1000; i++) {
      countTicks(3, 0);
      detector.recordData();
    }
    assertThat(probeCount).hasValue(0);
  }

  @Test
  void failsAfterOneTimeoutWithoutAnswers() {
    assertThatThrownBy(() -> countTicks(1000, 0)).hasMessageStartingWith("No data for 5000 ms");
    assertThat(probeCount).hasValue(7);
  }

  @Test
  void failsFourTimeoutsAfterTheLastAnswer() {
    assertThatThrownBy(() -> countTicks(1000, 1)).hasMessageStartingWith("No data for 22000 ms");
  }

  @Test
  void waitsFourTimeoutsAlthoughTheLoadEndsDuringTheSilence() throws IOException {
    isLoaded = true;
    countTicks(1, 0);
    isLoaded = false;
    assertThatThrownBy(() -> countTicks(1000, 0)).hasMessageStartingWith("No data for 20000 ms");
  }

  @Test
  void ignoresTheLoadDuringAnEarlierSilence() throws IOException {
    isLoaded = true;
    countTicks(1, 0);
    isLoaded = false;
    detector.recordData();
    assertThatThrownBy(() -> countTicks(1000, 0)).hasMessageStartingWith("No data for 5000 ms");
  }

  @Test
  void closesAConnectionThatStaysStalled() {
    assertThatThrownBy(() -> countTicks(1000, Integer.MAX_VALUE))
        .hasMessage("No data for 120000 ms, although the node answers probes");
  }

  private void countTicks(int tickCount, int answeredProbeCount) throws IOException {
    for (int i = 0; i < tickCount; i++) {
      int previousCount = probeCount.get();
      detector.countTick();
      if (probeCount.get() > previousCount && previousCount < answeredProbeCount) {
        detector.recordAnswer();
      }
    }
  }
}
