package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Thousands of small, wide files on one worker process with a heap of 256 MiB. */
@Timeout(600)
class ManySmallFilesTest {
  private static final int COLUMN_COUNT = 60;
  private static final int ROWS_PER_FILE = 50;
  private static final int TABLE_COUNT = 3;

  @Test
  void refusesAJobAboveTheLimitAndCompletesSeveralJustBelowIt(@TempDir Path directory)
      throws IOException {
    Path dataRoot = directory.resolve("data");
    writeTable(dataRoot.resolve("worker-0/above"), 3000);
    for (int i = 0; i < TABLE_COUNT; i++) {
      writeTable(dataRoot.resolve("worker-0/below" + i), 1000);
    }
    try (ClusterFixture fixture = startCluster(directory, dataRoot)) {
      fixture
          .runCommand("snapshot", "create", "above", "--path", "above", "--expect-shards=any")
          .assertSuccess();
      CommandResult refusal = fixture.runCommand("job", "submit", "above", "--wait");
      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.error()).contains("worker-0", "shards of 60 columns", "4 KiB of its heap");

      // The cached columns of the first two tables leave no heap for the third.
      for (int i = 0; i < TABLE_COUNT; i++) {
        assertKeyIsFound(fixture, "below" + i);
      }
    }
  }

  static ClusterFixture startCluster(Path directory, Path dataRoot) throws IOException {
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(1, 1, dataRoot, false, 256 << 20, 0, 2, false));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    return new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null));
  }

  static void assertKeyIsFound(ClusterFixture fixture, String name) {
    fixture
        .runCommand("snapshot", "create", name, "--path", name, "--expect-shards=any")
        .assertSuccess();
    String jobId =
        fixture.runCommand("job", "submit", name, "--max-lhs", "1", "--wait").output().strip();
    assertThat(fixture.runCommand("job", "result", jobId, "--format", "csv").output().lines())
        .filteredOn(line -> line.startsWith("key,"))
        .containsExactly("key,\"c0\",1,");
  }

  /** Only the first column is unique. */
  private static void writeTable(Path directory, int fileCount) throws IOException {
    Random random = new Random(directory.getFileName().toString().hashCode());
    Files.createDirectories(directory);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      StringBuilder text = new StringBuilder(formatRow(column -> "c" + column));
      for (int row = 0; row < ROWS_PER_FILE; row++) {
        String id = Integer.toString(fileIndex * ROWS_PER_FILE + row);
        text.append(formatRow(column -> column == 0 ? id : "w" + random.nextInt(1000)));
      }
      Files.writeString(directory.resolve(fileIndex + ".csv"), text);
    }
  }

  private static String formatRow(IntFunction<String> formatField) {
    return IntStream.range(0, COLUMN_COUNT)
        .mapToObj(formatField)
        .collect(Collectors.joining(",", "", "\n"));
  }
}
