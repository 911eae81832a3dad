package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.testsupport.SmallDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each kind of job on a worker whose cache directory is on a full file system. */
class FullWorkerDiskTest {
  private static final int DISK_MEBIBYTES = 4;

  @Test
  void completesJobsOrNamesTheFullDisk(@TempDir Path directory) throws Exception {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("state")).resolve("worker-0"), disk);
    SmallDisk.runMain(ClusterProcess.class, disk, DISK_MEBIBYTES);
  }

  /** Its argument is the worker's cache directory. */
  static final class ClusterProcess {
    private ClusterProcess() {}

    public static void main(String[] arguments) throws Exception {
      Path disk = Path.of(arguments[0]);
      try (TestApi api = new TestApi(new TestCluster(disk.getParent(), 1, 1))) {
        createSnapshot(api, "encoded", "id,code\n1,5\n2,5\n3,6\n");
        assertThat(runJob(api, "encoded", "{}")).isEqualTo("complete null");
        createSnapshot(api, "unencoded", "id,zip\n1,10\n2,10\n3,20\n");
        assertThatIOException()
            .isThrownBy(() -> Files.write(disk.resolve("filler"), new byte[DISK_MEBIBYTES << 20]));

        assertThat(runJob(api, "encoded", "{'max_error': 1}")).isEqualTo("complete null");
        assertThat(runJob(api, "encoded", "{'contract': 'keys: [{columns: [code]}]'}"))
            .isEqualTo("complete null");
        assertThat(runJob(api, "encoded", "{'violations': {'lhs': ['code'], 'rhs': 'id'}}"))
            .isEqualTo("failed disk_full");
        assertThat(runJob(api, "unencoded", "{'max_error': 1}")).isEqualTo("partial disk_full");
      }
      System.exit(0);
    }

    private static void createSnapshot(TestApi api, String name, String content) throws Exception {
      Files.writeString(api.getCluster().getDataRoot("worker-0").resolve(name + ".csv"), content);
      TestApi.requireBody(
          api.sendJson(
              "POST",
              "/snapshots",
              "{'name': '%s', 'path': '%s.csv', 'expect_shards': 1}".formatted(name, name),
              api.getCluster().getAdminToken()));
    }

    /** Returns the job's final state and reason. */
    private static String runJob(TestApi api, String snapshotName, String options)
        throws Exception {
      String path =
          api.submitJob(
              "{'snapshot': '%s', 'options': %s}".formatted(snapshotName, options),
              api.getCluster().getAdminToken());
      JsonNode job = api.getJson(path + "?wait_millis=60000");
      return job.get("state").asText() + " " + job.get("reason").asText();
    }
  }
}
