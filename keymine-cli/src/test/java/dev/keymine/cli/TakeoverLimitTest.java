package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ClientConfig;
import dev.keymine.common.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table whose columns fit the limits of two worker processes, but not the limit of one. */
@Timeout(600)
class TakeoverLimitTest {
  private static final int COLUMN_COUNT = 60;
  private static final int FILE_COUNT = 1150;
  private static final long WORKER_HEAP_BYTES = 256 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsTheJobUntilTheOtherWorkerReturns(boolean dataRootShared, @TempDir Path directory)
      throws IOException {
    Path dataRoot = directory.resolve("data");
    for (String path : dataRootShared ? List.of("t") : List.of("worker-0/t", "worker-1/t")) {
      writeTable(dataRoot.resolve(path));
    }
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(2, 1, dataRoot, dataRootShared, WORKER_HEAP_BYTES, 0, 2, false));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    try (ClusterFixture fixture =
        new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null))) {
      fixture
          .runCommand(
              "snapshot",
              "create",
              "t",
              "--path",
              "t",
              "--expect-shards=any",
              "--equal-files",
              "replicas")
          .assertSuccess();
      fixture.killNode("worker-1");
      String jobId =
          fixture.runCommand("job", "submit", "t", "--max-lhs", "1").assertSuccess().strip();
      String status;
      do {
        Futures.sleep(Duration.ofMillis(100));
        status = fixture.runCommand("job", "status", jobId).assertSuccess();
      } while (status.lines().anyMatch(line -> line.matches("state +(queued|running).*")));
      assertThat(status)
          .containsPattern("state +held")
          .contains("column limit", "worker-1 is down")
          .doesNotContain("has changed");

      var _ = cluster.startNode("worker-1");
      fixture.runCommand("job", "wait", jobId);
      assertThat(fixture.runCommand("job", "result", jobId, "--format", "csv").output().lines())
          .filteredOn(line -> line.startsWith("key,"))
          .containsExactly("key,\"c0\",1,");
    }
  }

  /** Each file has one row, and only the first column is unique. */
  private static void writeTable(Path directory) throws IOException {
    Files.createDirectories(directory);
    String header =
        IntStream.range(0, COLUMN_COUNT).mapToObj(i -> "c" + i).collect(Collectors.joining(","));
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      String row = fileIndex + ("," + fileIndex % 2).repeat(COLUMN_COUNT - 1);
      Files.writeString(directory.resolve(fileIndex + ".csv"), header + "\n" + row + "\n");
    }
  }
}
