package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.search.fingerprint.protocol.CheckFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.SortFingerprints;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker that lacks the memory for its share of a wave needs no retry by the driver. */
@ChecksThreadLeaks
class NarrowMemoryPressureTest {
  private static final int ROW_COUNT = 600_000;
  private static final long POOL_BYTES = 24 << 20;
  private static final String VICTIM_ID = FaultyCluster.getWorkerId(1);

  @TempDir Path directory;

  /** During each request of {@code requestType}, the victim has {@code freeBytes}. */
  record Pressure(Class<?> requestType, long freeBytes) {}

  static List<Pressure> listPressures() {
    return List.of(
        new Pressure(SortFingerprints.class, 4400 << 10),
        new Pressure(CheckFingerprints.class, 1200 << 10));
  }

  @ParameterizedTest
  @MethodSource("listPressures")
  void findsTheOnlyViolationAndExactCountsWithoutARetry(Pressure pressure) throws IOException {
    RandomTable table = createTable();
    FaultyCluster.Resources resources =
        new FaultyCluster.Resources(POOL_BYTES, Long.MAX_VALUE, 64 << 20);
    try (FaultyCluster cluster = new FaultyCluster(directory, 2, resources)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      MemoryPool pool = cluster.getContext(VICTIM_ID).memory();
      cluster.network.setInterceptor(message -> {
        if (!pressure.requestType.isInstance(message.request())
            || !message.targetId().equals(VICTIM_ID)) {
          return cluster.network.deliverMessage(message);
        }
        cluster.reclaimMemory(VICTIM_ID);
        long bytes = Math.max(0, pool.countFreeBytes() - pressure.freeBytes);
        pool.reserve(bytes);
        try {
          return cluster.network.deliverMessage(message);
        } finally {
          pool.release(bytes);
        }
      });

      JobOutcome outcome =
          cluster.runJob(
              DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, SearchConfig.DEFAULT);

      assertThat(outcome.statistics().counters()).doesNotContainKey("retries");
      assertThat(EngineScenario.listItems(outcome.result()))
          .containsExactlyInAnyOrder("UCC 0", "FD 0->1", "FD 0->2");
      assertThat(outcome.result().lhsStatistics())
          .filteredOn(LhsStatistics::exact)
          .isNotEmpty()
          .allSatisfy(lhs -> EngineScenario.assertDistinctCount(lhs, outcome.result(), table, ""));
      cluster.assertNothingLeaked(snapshot);
    }
  }

  /** Each value of column 1 is on both workers, and determines column 2 except in one row. */
  private static RandomTable createTable() {
    List<List<String>> rows = new ArrayList<>();
    for (int i = 0; i < ROW_COUNT; i++) {
      int dependent = i == ROW_COUNT / 2 ? 1000 : i / 2 % 997;
      rows.add(List.of(Integer.toString(i), Integer.toString(i / 2), Integer.toString(dependent)));
    }
    return new RandomTable(3, rows);
  }
}
