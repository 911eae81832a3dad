package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the tasks of a region omit columns, without being forced to. */
class PartialRecordsTest {
  private static final int WORKER_COUNT = 3;
  private static final int COLUMN_COUNT = 9;

  @TempDir Path root;

  @Test
  void omitsSelectivePivots() throws IOException {
    RandomTable table = createTable(30_000, 1000, 1);

    Map<String, Long> counters = runJob(table);

    // Each pivot has records of 12 bytes.
    assertThat(counters.get("light_value_bytes"))
        .isLessThan(counters.get("wide_shuffles") * table.rows().size() * 12 * 3 / 4);
    assertThat(counters.get("completed_partial_tasks"))
        .isLessThan(counters.get("partial_tasks") / 4);
  }

  @Test
  void sendsPivotsOnWhichManyPairsAgree() throws IOException {
    Map<String, Long> counters = runJob(createTable(30_000, 12, 1));

    assertThat(counters.get("wide_shuffles")).isGreaterThan(2);
    assertThat(counters).doesNotContainKey("partial_tasks");
  }

  @Test
  void deduplicatesRepeatedRows() throws IOException {
    Map<String, Long> counters = runJob(createTable(3000, 100, 30));

    assertThat(counters.get("completed_partial_tasks")).isEqualTo(counters.get("partial_tasks"));
    assertThat(counters.get("foreign_pairs")).isZero();
  }

  private static RandomTable createTable(int distinctRowCount, int valueCount, int copyCount) {
    SplittableRandom random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int i = 0; i < distinctRowCount; i++) {
      rows.addAll(
          Collections.nCopies(
              copyCount,
              random.ints(COLUMN_COUNT, 0, valueCount).mapToObj(Integer::toString).toList()));
    }
    return new RandomTable(COLUMN_COUNT, rows);
  }

  /** Checks the result against that of a single reducer, and returns the job's counters. */
  private Map<String, Long> runJob(RandomTable table) throws IOException {
    JobOutcome outcome = runJob(table, "tasks", 16 << 10);
    JobOutcome resident = runJob(table, "resident", SearchConfig.DEFAULT.maxWaveBytes());

    assertThat(resident.statistics().counters()).doesNotContainKey("partial_tasks");
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(EngineScenario.listItems(resident.result()));
    return outcome.statistics().counters();
  }

  private JobOutcome runJob(RandomTable table, String name, long maxWaveBytes) throws IOException {
    try (FaultyCluster cluster =
        new FaultyCluster(
            Files.createDirectory(root.resolve(name)),
            WORKER_COUNT,
            FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      return cluster.runJob(
          FaultyCluster.DRIVER_ID,
          FaultyCluster.createTag("job", 1),
          cluster.createSnapshot("table"),
          JobOptions.DEFAULT,
          SearchConfig.builder()
              .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
              .setMaxWaveBytes(maxWaveBytes)
              .build());
    }
  }
}
