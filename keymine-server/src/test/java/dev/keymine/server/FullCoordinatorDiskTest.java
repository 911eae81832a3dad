package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.testsupport.SmallDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs whose result does not fit the file system of the only coordinator. */
class FullCoordinatorDiskTest {
  /** Result files leave this much free for the log. */
  private static final int RESERVED_BYTES = 128 << 20;

  private static final int DISK_MEBIBYTES = 144;
  private static final int RESULT_SPACE_BYTES = 64 << 10;
  private static final int COLUMN_COUNT = 22;

  @Test
  void endsASearchAsPartialWhileAnyResultFits(@TempDir Path directory) throws Exception {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("state")).resolve("coordinator-0"), disk);
    SmallDisk.runMain(ClusterProcess.class, disk, DISK_MEBIBYTES);
  }

  /** Its argument is the coordinator's state directory. */
  static final class ClusterProcess {
    private ClusterProcess() {}

    public static void main(String[] arguments) throws Exception {
      Path disk = Path.of(arguments[0]);
      try (TestApi api = new TestApi(new TestCluster(disk.getParent(), 1, 1))) {
        String token = api.getCluster().getAdminToken();
        Files.writeString(
            api.getCluster().getDataRoot("worker-0").resolve("table.csv"), generateTable());
        TestApi.requireBody(
            api.sendJson(
                "POST",
                "/snapshots",
                "{'name': 'table', 'path': 'table.csv', 'expect_shards': 1}",
                token));
        long surplusBytes = Files.getFileStore(disk).getUsableSpace() - RESERVED_BYTES;
        Files.write(
            disk.resolve("filler"), new byte[Math.toIntExact(surplusBytes - RESULT_SPACE_BYTES)]);

        JsonNode partial = runJob(api, "{}");
        assertThat(formatOutcome(partial)).isEqualTo("partial disk_full");
        assertThat(api.readResult("/jobs/" + partial.get("id").asText()).lines())
            .hasSize(partial.get("key_count").asInt() + partial.get("dependency_count").asInt());
        assertThat(formatOutcome(runJob(api, "{'violations': {'lhs': ['c0']}}")))
            .isEqualTo("complete null");

        Files.write(disk.resolve("second-filler"), new byte[RESULT_SPACE_BYTES]);
        assertThat(formatOutcome(runJob(api, "{'max_lhs': 1}"))).isEqualTo("failed disk_full");
        assertThat(formatOutcome(runJob(api, "{'violations': {'lhs': ['c1']}}")))
            .isEqualTo("failed disk_full");
      }
      System.exit(0);
    }

    /** Random values give a small table a large result. */
    private static String generateTable() {
      Random random = new Random(1);
      StringBuilder text = new StringBuilder();
      for (int row = 0; row <= 100; row++) {
        boolean isHeader = row == 0;
        text.append(
            IntStream.range(0, COLUMN_COUNT)
                .mapToObj(column -> isHeader ? "c" + column : Integer.toString(random.nextInt(3)))
                .collect(Collectors.joining(",", "", "\n")));
      }
      return text.toString();
    }

    private static JsonNode runJob(TestApi api, String options) throws Exception {
      String path =
          api.submitJob(
              "{'snapshot': 'table', 'options': %s}".formatted(options),
              api.getCluster().getAdminToken());
      return api.getJson(path + "?wait_millis=60000");
    }

    private static String formatOutcome(JsonNode job) {
      return job.get("state").asText() + " " + job.get("reason").asText();
    }
  }
}
