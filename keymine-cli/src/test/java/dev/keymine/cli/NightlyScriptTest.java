package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the script of docs/nightly-job.md, on one CSV shard a night. */
class NightlyScriptTest {
  @TempDir Path directory;

  @Test
  void failsEveryNightOfALossUntilItIsAccepted() throws Exception {
    try (ClusterFixture fixture = ClusterFixture.start(directory)) {
      Files.copy(fixture.cluster().getClientConfigFile(), directory.resolve("nightly.properties"));
      assertExitStatus("2027-01-01", 1000, 0);
      assertExitStatus("2027-01-02", 700, 4);
      assertExitStatus("2027-01-03", 700, 4);
      fixture
          .runCommand("series", "set", "shipments", "--snapshot=shipments-2027-01-03")
          .assertSuccess();
      assertExitStatus("2027-01-03", 700, 0);
      assertExitStatus("2027-01-04", 710, 0);
      assertThat(fixture.runCommand("series", "list").assertSuccess())
          .containsPattern("shipments +admin +710 rows in shipments-2027-01-04 +-");
      fixture.runCommand("series", "delete", "shipments").assertSuccess();
      assertExitStatus("2027-01-05", 710, 2);
    }
  }

  @Test
  void refusesARowCountChangeOnPathsWithoutAPreviousRowCount() throws IOException {
    Path table = Files.writeString(directory.resolve("table.csv"), "id,weight\n1,5\n");
    Path contract = Files.writeString(directory.resolve("growth.yml"), "row_count_change: 10%");
    CommandResult.runCommand(Map.of(), "check", table, "--contract", contract)
        .assertFailure(2, "--previous-rows");
  }

  private void assertExitStatus(String day, int rowCount, int expectedStatus) throws Exception {
    Path shard = directory.resolve("data/worker-0/shipments/" + day + "/0.csv");
    if (!Files.exists(shard)) {
      Shipments.writeShard(
          shard,
          IntStream.range(0, rowCount)
              .mapToObj(row -> row + "," + row % 7 + "\n")
              .collect(Collectors.joining("", "shipment_id,weight\n", "")));
    }
    String page = Files.readString(Path.of("../docs/nightly-job.md"));
    int start = page.indexOf("#!/usr/bin/env bash");
    String script =
        "keymine() { \"$TEST_JAVA\" -Xmx512m %s \"$@\"; }\n".formatted(Main.class.getName())
            + page.substring(start, page.indexOf("```", start))
                .replace("*.parquet\" --expect-shards 200", "*.csv\" --expect-shards 1");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", script, "nightly", day)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("TEST_JAVA", System.getProperty("java.home") + "/bin/java");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s: %s", day, output).isEqualTo(expectedStatus);
  }
}
