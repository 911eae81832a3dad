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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent jobs, each a little below the column limit of worker processes of 256 MiB. */
@Timeout(1800)
class ConcurrentSmallFilesTest {
  private static final int WORKER_COUNT = 4;
  private static final int TABLE_COUNT = 6;
  private static final int FILES_PER_WORKER = 950;
  private static final int COLUMN_COUNT = 60;
  private static final int ROWS_PER_FILE = 5;
  private static final String FAILURE_DESCRIPTION = "memory failures of concurrent jobs";

  @Test
  void finishesAllJobsAndKeepsAllWorkers(@TempDir Path directory) throws IOException {
    Path dataRoot = directory.resolve("data");
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(WORKER_COUNT, 1, dataRoot, false, 256 << 20, 0, 2, false));
    List<String> names = IntStream.range(0, TABLE_COUNT).mapToObj(i -> "table" + i).toList();
    Random random = new Random(1);
    for (String name : names) {
      for (String workerId : cluster.getWorkerIds()) {
        writeFiles(dataRoot.resolve(workerId).resolve(name), random);
      }
    }
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    try (ClusterFixture fixture =
        new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null))) {
      for (String name : names) {
        fixture
            .runCommand(
                "snapshot",
                "create",
                name,
                "--path",
                name,
                "--expect-shards=any",
                "--equal-files",
                "distinct")
            .assertSuccess();
      }
      List<String> pendingIds = new ArrayList<>();
      for (String name : names) {
        pendingIds.add(
            fixture.runCommand("job", "submit", name, "--max-lhs", "1").assertSuccess().strip());
      }
      while (!pendingIds.isEmpty()) {
        Futures.sleep(Duration.ofSeconds(1));
        assertThat(cluster.getWorkerIds())
            .as(FAILURE_DESCRIPTION + ": a worker has exited")
            .allMatch(workerId -> cluster.findProcess(workerId).isPresent());
        pendingIds.removeIf(jobId -> isFinished(fixture, jobId));
      }
    }
  }

  private static boolean isFinished(ClusterFixture fixture, String jobId) {
    String status = fixture.runCommand("job", "status", jobId).assertSuccess();
    assertThat(status)
        .as(FAILURE_DESCRIPTION)
        .doesNotContain("out_of_memory", "OutOfMemoryError", "driver_lost");
    assertThat(status).doesNotContainPattern("state +failed");
    return status.lines().anyMatch(line -> line.matches("reason +max_lhs"));
  }

  private static void writeFiles(Path directory, Random random) throws IOException {
    Files.createDirectories(directory);
    String header =
        IntStream.range(0, COLUMN_COUNT).mapToObj(i -> "c" + i).collect(Collectors.joining(","));
    for (int fileIndex = 0; fileIndex < FILES_PER_WORKER; fileIndex++) {
      List<String> lines = new ArrayList<>(List.of(header));
      for (int row = 0; row < ROWS_PER_FILE; row++) {
        lines.add(
            random
                .ints(COLUMN_COUNT, 0, 1000)
                .mapToObj(value -> "w" + value)
                .collect(Collectors.joining(",")));
      }
      Files.write(directory.resolve(fileIndex + ".csv"), lines);
    }
  }
}
