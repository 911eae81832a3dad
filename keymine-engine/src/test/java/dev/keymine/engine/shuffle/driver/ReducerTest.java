package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.engine.job.WorkerCapacity;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReducerTest {
  private static final long SECOND = 1_000_000_000;

  private final Reducer reducer = new Reducer(new WorkerCapacity("worker", 4, 1 << 30), 0);

  @Test
  void halvesItsTasksAfterARefusalAndRecovers() {
    double initialBytes = reducer.getMaxTaskBytes();

    reducer.recordFailure(ErrorCode.MEMORY_EXHAUSTED, SECOND, 2 * SECOND);
    reducer.recordFailure(ErrorCode.MEMORY_EXHAUSTED, SECOND, 2 * SECOND);
    assertThat(reducer.getMaxTaskBytes())
        .as("after two refusals of concurrent tasks")
        .isEqualTo(initialBytes / 2);

    IntStream.range(0, 4).forEach(_ -> reducer.recordSuccess());
    assertThat(reducer.getMaxTaskBytes()).isEqualTo(initialBytes);
  }

  @Test
  void takesALargeTaskBesideSmallOnesOnly() {
    double largeBytes = 1.5 * reducer.getCapacityBytes();
    double smallBytes = reducer.getCapacityBytes() / 5;
    reducer.addTask(1.5 * smallBytes);
    assertThat(reducer.canHold(largeBytes)).as("beside a medium task").isFalse();

    reducer.removeTask(1.5 * smallBytes);
    reducer.addTask(smallBytes);
    assertThat(reducer.canHold(largeBytes)).as("beside one small task").isTrue();

    reducer.addTask(smallBytes / 10);
    assertThat(reducer.canHold(largeBytes)).as("beside two small tasks").isFalse();

    reducer.removeTask(smallBytes / 10);
    reducer.removeTask(smallBytes);
    reducer.addTask(largeBytes);
    assertThat(reducer.canHold(smallBytes)).as("beside a large task").isFalse();
  }

  @Test
  void backsOffForAsLongAsARepeatedFailureHasTaken() {
    reducer.recordFailure(ErrorCode.UNAVAILABLE, 0, 5 * SECOND);
    assertThat(reducer.isBackingOff(6 * SECOND)).isFalse();

    reducer.recordFailure(ErrorCode.UNAVAILABLE, 6 * SECOND, 11 * SECOND);
    assertThat(reducer.isBackingOff(15 * SECOND)).isTrue();
    assertThat(reducer.isBackingOff(17 * SECOND)).isFalse();
  }
}
