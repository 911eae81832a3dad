package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.job.WorkerCapacity;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final WorkerCapacity SMALL = new WorkerCapacity("small", 1, 1200);
  private static final WorkerCapacity LARGE = new WorkerCapacity("large", 1, 12_000);

  @Test
  void scalesLimitsWithWorker() {
    assertThat(MemoryBudget.of(SMALL).getBytes(MemoryBudget.Use.PACK_BUFFERS)).isEqualTo(100);
    assertThat(MemoryBudget.of(LARGE).getBytes(MemoryBudget.Use.PACK_BUFFERS)).isEqualTo(1000);
  }

  @Test
  void selectsSmallestWorker() {
    assertThat(MemoryBudget.ofSmallest(List.of(LARGE, SMALL))).isEqualTo(MemoryBudget.of(SMALL));
  }
}
