package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.config.WorkerConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeJavaOptionsTest {
  /** An idle worker and a driver's state for 1,000 peers with TLS, from heap dumps. */
  private static final long UNBUDGETED_BYTES = 48_000_000;

  @ParameterizedTest
  @ValueSource(ints = {36, 64, 200})
  void leavesHeapForADriverOfAThousandWorkers(int heapMebibytes) {
    ClusterSettings settings = createSettings(1000, heapMebibytes);
    long heapBytes =
        Long.parseLong(NodeJavaOptions.forWorker(settings).getFirst().replaceAll("\\D", "")) << 20;
    long poolBytes = WorkerCommand.computePoolBytes((long) heapMebibytes << 20);

    assertThat(heapBytes - poolBytes - WorkerConfig.computeDriverMemoryBytes(heapBytes, poolBytes))
        .isGreaterThan(UNBUDGETED_BYTES);
    assertThat(settings.computeWorkerPoolBytes()).isEqualTo(poolBytes);
  }

  @Test
  void addsNothingToFewWorkersOrLargeHeaps() {
    assertThat(NodeJavaOptions.forWorker(createSettings(10, 36))).contains("-Xmx36m");
    assertThat(NodeJavaOptions.forWorker(createSettings(1000, 256))).contains("-Xmx256m");
    assertThat(createSettings(10, 36).computeWorkerPoolBytes()).isZero();
  }

  private static ClusterSettings createSettings(int workerCount, long heapMebibytes) {
    return new ClusterSettings(
        workerCount, 1, Path.of("data"), false, heapMebibytes << 20, 0, 0, true);
  }
}
