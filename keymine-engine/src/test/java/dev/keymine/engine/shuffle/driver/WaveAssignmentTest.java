package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaveAssignmentTest {
  @Test
  void balancesWorkAndAvoidsABusyReducer() {
    double[] bucketBytes = new double[21];
    Arrays.fill(bucketBytes, 10);
    bucketBytes[0] = 70;

    WaveAssignment assignment =
        WaveAssignment.create(
            bucketBytes,
            2,
            new WaveAssignment.Reducers(
                List.of("busy", "b", "c"), new double[] {1, 1, 1}, new double[] {1, 0, 0}),
            1000);

    assertThat(assignment.reducerBytes()).containsExactly(100, 70, 100);
  }

  @Test
  void givesASlowReducerOnlySmallBuckets() {
    WaveAssignment assignment =
        WaveAssignment.create(
            new double[] {100, 100, 100, 100, 20, 20},
            1,
            new WaveAssignment.Reducers(
                List.of("a", "b", "slow"), new double[] {1, 1, 0.2}, new double[3]),
            1000);

    assertThat(assignment.reducerBytes()).containsExactly(200, 200, 40);
  }
}
