package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ActivityTrace.Usage;
import org.junit.jupiter.api.Test;

class ActivityTraceTest {
  @Test
  void countsOverlappingThreadsOnceAsActiveAndDividesThemAtEachDrain() {
    ActivityTrace.Gauge gauge = new ActivityTrace.Gauge();
    gauge.addThreads(1, 100);
    gauge.addThreads(1, 110);
    gauge.addThreads(-1, 130);
    assertThat(gauge.drainUsage(150)).isEqualTo(new Usage(50, 70));
    gauge.addThreads(-1, 155);
    assertThat(gauge.drainUsage(200)).isEqualTo(new Usage(5, 5));
    assertThat(gauge.drainUsage(300)).isEqualTo(new Usage(0, 0));
  }
}
