package dev.keymine.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.DiskHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The monitor's decisions, on a simulated clock and with probes that the test ends. */
class DiskSpeedMonitorTest {
  private static final long SLOW_BYTES = 2 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private long nowNanos;
  private final DiskHealth health = new DiskHealth(() -> nowNanos);
  private final List<CompletableFuture<Boolean>> probes = new ArrayList<>();
  private final DiskSpeedMonitor monitor =
      new DiskSpeedMonitor(
          health,
          TIMEOUT,
          () -> {
            probes.add(new CompletableFuture<>());
            return probes.getLast();
          });

  @Test
  void probesNeitherAnIdleDiskNorAFastOne() {
    advanceSeconds(30);
    writeForSeconds(30, 100 << 20);

    assertThat(probes).isEmpty();
  }

  @Test
  void avoidsADiskAfterAReadErrorAndTakesItDownOnlyIfTheErrorsPersist() {
    failReadsForSeconds(19);
    assertThat(health.isDegraded()).isTrue();
    assertThat(monitor.hasPersistentReadErrors()).isFalse();

    failReadsForSeconds(1);
    advanceSeconds(58);
    assertThat(monitor.hasPersistentReadErrors()).isTrue();

    advanceSeconds(1);
    assertThat(health.isDegraded()).isFalse();
    failReadsForSeconds(1);
    assertThat(monitor.hasPersistentReadErrors()).isFalse();
  }

  @Test
  void acceptsALowRateIfTheProbeIsFast() {
    writeForSeconds(5, SLOW_BYTES);
    probes.getFirst().complete(true);
    writeForSeconds(10, SLOW_BYTES);

    assertThat(health.isDegraded()).isFalse();
  }

  @Test
  void findsADiskSlowUntilAProbeIsFastAgain() {
    writeForSeconds(7, SLOW_BYTES);
    assertThat(health.isDegraded()).isTrue();
    probes.getFirst().complete(true);
    writeForSeconds(60, SLOW_BYTES);
    assertThat(probes).as("the probes while a job waits for the disk").hasSize(1);

    advanceSeconds(10);
    probes.get(1).complete(true);
    while (probes.size() < 3) {
      advanceSeconds(1);
      assertThat(health.isDegraded()).isTrue();
    }
    probes.get(2).complete(true);
    advanceSeconds(1);

    assertThat(health.isDegraded()).isFalse();
  }

  @Test
  void findsOneHungOperationAmongOthersButNoPause() {
    try (var _ = health.startOperation(1)) {
      nowNanos += Duration.ofHours(1).toNanos();
      writeForSeconds(TIMEOUT.toSeconds(), 100 << 20);
      assertThat(monitor.hasHungOperation()).isFalse();
      writeForSeconds(1, 100 << 20);
      assertThat(monitor.hasHungOperation()).isTrue();
    }
    advanceSeconds(1);
    assertThat(monitor.hasHungOperation()).isFalse();
  }

  private void writeForSeconds(long secondCount, long bytesPerSecond) {
    for (long i = 0; i < secondCount; i++) {
      try (var _ = health.startOperation(bytesPerSecond)) {
        nowNanos += Duration.ofSeconds(1).toNanos();
      }
      monitor.takeSample();
    }
  }

  private void failReadsForSeconds(int secondCount) {
    for (int i = 0; i < secondCount; i++) {
      // The threads of one attempt fail together.
      IntStream.range(0, 32).forEach(_ -> health.recordReadError());
      advanceSeconds(1);
    }
  }

  private void advanceSeconds(int secondCount) {
    for (int i = 0; i < secondCount; i++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      monitor.takeSample();
    }
  }
}
