package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.RandomTable.getColumnName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.Contract;
import dev.keymine.api.JobOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.engine.snapshot.ReadSpooledRows;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks and listings of rows that are long in comparison with the driver's memory. */
@Timeout(300)
class LongRowTest {
  private static final long SMALL_DRIVER_BYTES = 4 << 20;
  private static final long LARGE_DRIVER_BYTES = 256 << 20;
  private static final RuleTask LISTING =
      RuleTask.ofViolations(new Rule(List.of(getColumnName(0)), null));

  @TempDir Path root;
  private int jobCount;

  @Test
  void readsEachFileOnceForAListing() throws IOException {
    try (FaultyCluster cluster = createCluster(400, 20_000)) {
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      byte[] expected = listRows(cluster, snapshot, LARGE_DRIVER_BYTES);
      AtomicInteger passCount = new AtomicInteger();
      cluster.network.setInterceptor(message -> {
        passCount.addAndGet(message.request() instanceof ReadRow ? 1 : 0);
        return cluster.network.deliverMessage(message);
      });

      assertThat(listRows(cluster, snapshot, SMALL_DRIVER_BYTES)).isEqualTo(expected);
      // The first estimate of a row's size is high, so each of the two files may take two batches.
      assertThat(passCount.get()).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void readsTheRowsOfALostSpoolAgain() throws IOException {
    try (FaultyCluster cluster = createCluster(400, 20_000)) {
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      byte[] expected = listRows(cluster, snapshot, LARGE_DRIVER_BYTES);
      AtomicInteger pageCount = new AtomicInteger();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof ReadSpooledRows && pageCount.incrementAndGet() % 3 == 0) {
          throw new KeymineException(ErrorCode.STATE_LOST, "The spool is lost");
        }
        return cluster.network.deliverMessage(message);
      });

      assertThat(listRows(cluster, snapshot, SMALL_DRIVER_BYTES)).isEqualTo(expected);
      assertThat(pageCount.get()).isGreaterThan(3);
    }
  }

  @Test
  void listsRowsIfEverySpoolIsLost() throws IOException {
    try (FaultyCluster cluster = createCluster(8, 1_000_000)) {
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      byte[] expected = listRows(cluster, snapshot, LARGE_DRIVER_BYTES);
      AtomicInteger pageCount = new AtomicInteger();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof ReadSpooledRows) {
          pageCount.incrementAndGet();
          throw new KeymineException(ErrorCode.STATE_LOST, "The spool is lost");
        }
        return cluster.network.deliverMessage(message);
      });

      assertThat(listRows(cluster, snapshot, SMALL_DRIVER_BYTES)).isEqualTo(expected);
      assertThat(pageCount.get()).isPositive();
    }
  }

  @Test
  void shortensTheLongValuesOfALargeReport() throws IOException {
    try (FaultyCluster cluster = createCluster(2, 1_000_000)) {
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      assertThat(findWitnesses(cluster, snapshot, 1))
          .extracting(row -> row.values().get(getColumnName(1)))
          .containsExactlyInAnyOrder("x".repeat(1_000_000) + 0, "x".repeat(1_000_000) + 1);

      List<Explanation.Row> rows = findWitnesses(cluster, snapshot, 4);
      assertThat(rows).extracting(row -> row.values().get(getColumnName(0))).containsOnly("k0");
      assertThat(rows.stream().map(row -> row.values().get(getColumnName(1))).distinct())
          .hasSize(2)
          .allSatisfy(value ->
              assertThat(value).hasSizeLessThan(530_000).contains("x... (1000001 bytes, CRC-32C "));
    }
  }

  /** Pairs of rows share the first column, and the second is the long one. */
  private FaultyCluster createCluster(int rowCount, int valueLength) throws IOException {
    FaultyCluster cluster = new FaultyCluster(root, 2, FaultyCluster.Resources.DEFAULT);
    List<List<String>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(i ->
                List.of(
                    "k" + i / 2, "x".repeat(valueLength) + i, "a" + i, "b" + i, "c" + i, "d" + i))
            .toList();
    cluster.writeShards(new RandomTable(6, rows), 1);
    return cluster;
  }

  private List<Explanation.Row> findWitnesses(
      FaultyCluster cluster, Snapshot snapshot, int ruleCount) {
    List<Rule> rules =
        IntStream.range(0, ruleCount)
            .mapToObj(i -> new Rule(List.of(getColumnName(0)), getColumnName(2 + i)))
            .toList();
    RuleTask task = RuleTask.ofContract(new Contract(0, List.of(), rules));
    RuleReport.Check report =
        (RuleReport.Check)
            runTask(cluster, snapshot, task, 64 << 20, OutputStream.nullOutputStream());
    return report.rules().stream().flatMap(rule -> rule.explanation().witness().stream()).toList();
  }

  private byte[] listRows(FaultyCluster cluster, Snapshot snapshot, long driverBytes) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RuleReport.Violations report =
        (RuleReport.Violations) runTask(cluster, snapshot, LISTING, driverBytes, output);
    assertThat(report.header().rowCount()).isEqualTo(snapshot.countRows());
    return output.toByteArray();
  }

  private RuleReport runTask(
      FaultyCluster cluster,
      Snapshot snapshot,
      RuleTask task,
      long driverBytes,
      OutputStream output) {
    return RuleJob.runJob(
            cluster.getContext(DRIVER_ID),
            new JobSpecification(
                FaultyCluster.createTag("job" + jobCount++, 1),
                snapshot,
                JobOptions.DEFAULT.withTask(task),
                0,
                driverBytes),
            cluster.createListener(),
            SearchConfig.DEFAULT,
            new RuleJob.RowOutput(output, Long.MAX_VALUE),
            /* waitsForShards= */ true)
        .report();
  }
}
