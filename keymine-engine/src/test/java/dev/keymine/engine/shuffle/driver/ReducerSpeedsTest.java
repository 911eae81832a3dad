package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReducerSpeedsTest {
  private static final List<String> WORKER_IDS = List.of("a", "b", "c", "d", "e");

  private final ReducerSpeeds speeds = new ReducerSpeeds();

  @Test
  void followsAWorkerThatSlowsDownAndRecovers() {
    double[] degraded = {0.125, 1, 1, 1, 1};
    assertThat(runWaves(1, degraded)).isGreaterThan(6);
    assertThat(runWaves(2, degraded)).isLessThan(1.2);
    // A worker that kept its share of 0.125 would give 1.21.
    assertThat(runWaves(40, new double[] {1, 1, 1, 1, 1})).isLessThan(1.15);
  }

  /** Returns the time of the last wave, divided by its time under perfect balance. */
  private double runWaves(int waveCount, double[] actualSpeeds) {
    double slowdown = 0;
    for (int wave = 0; wave < waveCount; wave++) {
      double[] shares = speeds.computeShares(WORKER_IDS);
      double idealTime = Arrays.stream(shares).sum() / Arrays.stream(actualSpeeds).sum();
      List<ReducerSpeeds.Measurement> measurements = new ArrayList<>();
      slowdown = 0;
      for (int i = 0; i < shares.length; i++) {
        double time = shares[i] / actualSpeeds[i];
        slowdown = Math.max(slowdown, time / idealTime);
        measurements.add(
            new ReducerSpeeds.Measurement(
                WORKER_IDS.get(i), (long) (1e7 * shares[i]), (long) (1e10 * time)));
      }
      speeds.updateOutliers(measurements);
    }
    return slowdown;
  }
}
