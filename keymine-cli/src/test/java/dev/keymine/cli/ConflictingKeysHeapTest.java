package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hundreds of checks with thousands of conflicting keys each, on workers with a heap of 64 MiB. */
@Timeout(600)
class ConflictingKeysHeapTest {
  private static final int WORKER_COUNT = 4;
  private static final int SHARD_ROW_COUNT = 25_000;

  /** By column after the id, the number of values, and the share of rows that have the first. */
  private static final int[] VALUE_COUNTS = {
    5, 6, 50, 1 << 30, 20, 50, 50, 20, 6, 50, 5, 25, 5, 5, 20
  };

  private static final double[] FREQUENT_SHARES = {
    0.9, 0.9, 0, 0.7, 0.9, 0.7, 0, 0, 0.6, 0.9, 0.1, 0.7, 0, 0, 0
  };

  @Test
  void completesWithTheResultOfALargeHeap(@TempDir Path directory) throws IOException {
    Path dataRoot = directory.resolve("data");
    Path copyDirectory = Files.createDirectory(directory.resolve("copy"));
    for (int i = 0; i < WORKER_COUNT; i++) {
      Path shardDirectory = Files.createDirectories(dataRoot.resolve("worker-" + i + "/table"));
      String text = generateShard(i);
      Files.writeString(shardDirectory.resolve(i + ".csv"), text);
      Files.writeString(copyDirectory.resolve(i + ".csv"), text);
    }
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(WORKER_COUNT, 1, dataRoot, false, 64 << 20, 0, 2, false));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    try (ClusterFixture fixture =
        new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null))) {
      fixture
          .runCommand("snapshot", "create", "table", "--path", "table", "--expect-shards=any")
          .assertSuccess();
      CommandResult job = fixture.runCommand("job", "submit", "table", "--wait");
      job.assertSuccess();
      CommandResult expected =
          CommandResult.runCommand(Map.of(), "profile", copyDirectory, "--format", "canonical");
      expected.assertSuccess();
      assertThat(
              fixture
                  .runCommand("job", "result", job.output().strip(), "--format", "canonical")
                  .output())
          .isEqualTo(expected.output());
    }
  }

  private static String generateShard(int shardIndex) {
    SplittableRandom random = new SplittableRandom(shardIndex);
    StringBuilder text =
        new StringBuilder(
            IntStream.rangeClosed(0, VALUE_COUNTS.length)
                .mapToObj(column -> "c" + column)
                .collect(Collectors.joining(",", "", "\n")));
    for (int row = 0; row < SHARD_ROW_COUNT; row++) {
      text.append(shardIndex * SHARD_ROW_COUNT + row);
      for (int column = 0; column < VALUE_COUNTS.length; column++) {
        boolean isFrequent = random.nextDouble() < FREQUENT_SHARES[column];
        text.append(',').append(isFrequent ? 0 : random.nextInt(VALUE_COUNTS[column]));
      }
      text.append('\n');
    }
    return text.toString();
  }
}
