package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WaveAssignmentTest {
  @Test
  void givesASlowReducerOnlySmallBuckets() {
    WaveAssignment assignment =
        WaveAssignment.create(
            new double[] {100, 100, 100, 100, 20, 20},
            List.of("a", "b", "slow"),
            new double[] {1, 1, 0.2},
            1000);

    assertThat(assignment.reducerBytes()).containsExactly(200, 200, 40);
  }
}
