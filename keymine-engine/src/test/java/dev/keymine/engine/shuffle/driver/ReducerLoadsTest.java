package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.BackgroundTask;
import dev.keymine.engine.driver.Deadlines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ReducerLoadsTest {
  private static final List<String> WORKER_IDS = List.of("a", "b", "c", "straggler");

  @Test
  void admitsAWaveWithoutTheStragglerOnceMostReducersHaveMemory() {
    ReducerLoads loads = new ReducerLoads(1, 100);
    List<ReducerLoads.Load> parts =
        WORKER_IDS.stream().map(id -> loads.addLoad(id, 100, 100)).toList();
    parts.subList(0, 2).forEach(ReducerLoads.Load::release);
    assertThat(
            Deadlines.runWithin(
                Duration.ofMillis(50), () -> loads.awaitAvailableWorkers(WORKER_IDS, 4, 100)))
        .isFalse();

    try (var admission =
        new BackgroundTask<>(() -> loads.awaitAvailableWorkers(WORKER_IDS, 4, 100))) {
      parts.get(2).release();

      assertThat(admission.awaitResult()).containsExactlyInAnyOrder("a", "b", "c");
    }
  }
}
