package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.api.result.JoinReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.workload.TpcTables;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins on changed files and on a heavy value, and the foreign keys of TPC-H. */
class JoinScenarioTest {
  @TempDir Path directory;

  @Test
  void readsTheReplicaOfAChangedFileAndFailsWithoutOneUnlessItWaits() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 2, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(new RandomTable(2, List.of(List.of("1", "2"), List.of("2", "3"))), 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      String changed = Files.readString(cluster.getShardFile("worker-0", 0)).replace("1,2", "3,2");

      Files.writeString(cluster.getShardFile("worker-0", 0), changed);
      RuleOutcome outcome = joinColumns(cluster, "first", snapshot);
      assertThat(((JoinReport) outcome.report()).resultRowCount()).isEqualTo(1);
      assertThat(outcome.statistics().counters()).containsKey("retries");

      Files.writeString(cluster.getShardFile("worker-1", 0), changed);
      assertThatThrownBy(
              () -> joinColumns(cluster, "second", snapshot, /* waitsForShards= */ false))
          .hasMessageContainingAll("Shard shard-0 has no readable copy", "has changed");
    }
  }

  @Test
  void balancesTheReducersDespiteAHeavyValue() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 6, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(
          new RandomTable(
              2,
              IntStream.range(0, 300_000)
                  .mapToObj(row ->
                      List.of(Integer.toString(row % 10 < 3 ? 0 : row), Integer.toString(row)))
                  .toList()),
          1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");

      RuleOutcome outcome = joinColumns(cluster, "job", snapshot);

      assertThat(((JoinReport) outcome.report()).right().maxFanOut()).isEqualTo(90_000);
      LongSummaryStatistics received =
          outcome.statistics().receivedBytesByWorker().values().stream()
              .mapToLong(Long::longValue)
              .summaryStatistics();
      assertThat(received.getCount()).isEqualTo(6);
      assertThat((double) received.getMax()).isLessThan(1.1 * received.getAverage());
      cluster.assertNothingLeaked(snapshot);
    }
  }

  @Test
  void ranksTheDeclaredForeignKeysOfTpchFirst() throws IOException {
    List<String> names =
        List.of(
            "lineitem", "orders", "customer", "part", "partsupp", "supplier", "nation", "region");
    try (LocalEngine engine = LocalEngine.create(directory.resolve("scratch"))) {
      List<Snapshot> tables = new ArrayList<>();
      for (String name : names) {
        TpcTables.main(new String[] {directory.toString(), "1000000", "tpch:" + name + ":0.01"});
        tables.add(
            engine.createSnapshot(
                name,
                List.of(directory.resolve("tpch_" + name + ".psv").toString()),
                InputOptions.DEFAULT));
      }
      ForeignKeySearch search =
          new ForeignKeySearch(
              names.stream().map(name -> new ForeignKeySearch.Table(name, name)).toList(),
              List.of(
                  new ForeignKeySearch.Key("partsupp", List.of("ps_partkey", "ps_suppkey")),
                  new ForeignKeySearch.Key("lineitem", List.of("l_orderkey", "l_linenumber"))),
              false);
      JobOptions options =
          JobOptions.DEFAULT.withTask(RuleTask.ofInclusions(search, new ErrorLimit("1%")));

      RuleOutcome outcome =
          engine.runRuleJob(
              new JobSnapshots(tables.getFirst(), tables.subList(1, tables.size())),
              options,
              _ -> {},
              SearchConfig.DEFAULT,
              OutputStream.nullOutputStream());

      assertThat(
              ((ForeignKeyReport) outcome.report())
                  .items().stream()
                      .takeWhile(item -> item.verdict() == ForeignKeyReport.Verdict.REFERENCE)
                      .map(item ->
                          String.join(",", item.columns())
                              + "="
                              + String.join(",", item.referencedColumns())))
          .containsExactlyInAnyOrder(
              "c_nationkey=n_nationkey",
              "s_nationkey=n_nationkey",
              "n_regionkey=r_regionkey",
              "o_custkey=c_custkey",
              "l_orderkey=o_orderkey",
              "l_partkey=p_partkey",
              "l_suppkey=s_suppkey",
              "ps_partkey=p_partkey",
              "ps_suppkey=s_suppkey",
              "l_partkey,l_suppkey=ps_partkey,ps_suppkey");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void listsTheFirstOrphansOfAFileOfManySplits(int rowLimit) throws IOException {
    Path file =
        Files.write(
            directory.resolve("table.csv"),
            IntStream.rangeClosed(0, 200_000)
                .mapToObj(row ->
                    row == 0
                        ? "parent,id,note"
                        : (row % 5000 == 0 ? -row : 1) + "," + row + "," + "x".repeat(100))
                .toList());
    Rule rule =
        new Rule(List.of("parent"), null)
            .withReferences(new TableReference(null, null, List.of("id")));
    ListingOptions listing = new ListingOptions(false, false, false, rowLimit, null);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (LocalEngine engine =
        new EngineScenario(1, 1, 0, Long.SIZE, false, SearchConfig.DEFAULT)
            .startEngine(directory)) {
      engine.runRuleJob(
          engine.createSnapshot("table", List.of(file.toString()), InputOptions.DEFAULT),
          JobOptions.DEFAULT.withTask(new RuleTask(null, rule, null, listing)),
          _ -> {},
          SearchConfig.DEFAULT,
          output);
    }

    ViolationFile rows = new ViolationFile(new ByteArrayInputStream(output.toByteArray()));
    assertThat(rows.getHeader().rowCount()).isEqualTo(listing.applyLimit(40));
    for (long number = 1; number <= rows.getHeader().rowCount(); number++) {
      assertThat(rows.readRow().row()).isEqualTo(5000 * number);
    }
  }

  /** Joins the first column of a table with its second one. */
  private static RuleOutcome joinColumns(FaultyCluster cluster, String jobId, Snapshot snapshot) {
    return joinColumns(cluster, jobId, snapshot, /* waitsForShards= */ true);
  }

  private static RuleOutcome joinColumns(
      FaultyCluster cluster, String jobId, Snapshot snapshot, boolean waitsForShards) {
    List<String> names = snapshot.schema().listNames();
    Rule join =
        new Rule(names.subList(0, 1), null)
            .withReferences(new TableReference(null, null, names.subList(1, 2)));
    return RuleJob.runJob(
        cluster.getContext(FaultyCluster.DRIVER_ID),
        new JobSpecification(
            FaultyCluster.createTag(jobId, 1),
            snapshot,
            JobOptions.DEFAULT.withTask(RuleTask.ofJoin(join)),
            0,
            FaultyCluster.Resources.DEFAULT.driverMemoryBytes()),
        cluster.createListener(),
        SearchConfig.DEFAULT,
        RuleJob.RowOutput.NONE,
        waitsForShards);
  }
}
