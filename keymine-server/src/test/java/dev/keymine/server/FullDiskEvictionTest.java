package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.server.service.ClusterService;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.testsupport.SmallDisk;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that need scratch files, on a worker whose disk is full of idle cache and another file. */
class FullDiskEvictionTest {
  private static final int DISK_MEBIBYTES = 48;
  private static final String WORKER_ID = "worker-0";

  @ParameterizedTest
  @ValueSource(
      classes = {
        Listing.class,
        Join.class,
        LargeResult.class,
        OversizedListing.class,
        Upload.class
      })
  void evictsIdleCacheForAFileThatThenFits(Class<?> mainClass, @TempDir Path directory)
      throws Exception {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("state")).resolve(WORKER_ID), disk);
    SmallDisk.runMain(mainClass, disk, DISK_MEBIBYTES);
  }

  static final class Listing {
    private Listing() {}

    public static void main(String[] arguments) throws Exception {
      runOnFullDisk(
          Path.of(arguments[0]),
          formatTable("id,code", 40_000, row -> row + "," + row / 2),
          "{'violations': {'lhs': ['code'], 'rhs': 'id'}}",
          "complete null");
    }
  }

  static final class Join {
    private Join() {}

    public static void main(String[] arguments) throws Exception {
      runOnFullDisk(
          Path.of(arguments[0]),
          formatTable("id,code", 40_000, row -> row + "," + row / 2),
          "{'join': {'columns': ['id'], 'references': {'columns': ['code']}}}",
          "complete null");
    }
  }

  /** Its blocks exceed the 512 KiB that stay in memory. */
  static final class LargeResult {
    private LargeResult() {}

    public static void main(String[] arguments) throws Exception {
      Random random = new Random(1);
      int columnCount = 27;
      runOnFullDisk(
          Path.of(arguments[0]),
          formatTable(
              joinFields(columnCount, column -> "c" + column),
              100,
              _ -> joinFields(columnCount, _ -> Integer.toString(random.nextInt(3)))),
          "{}",
          "complete null");
    }
  }

  /** Its rows would not fit even without the cache, which therefore stays. */
  static final class OversizedListing {
    private OversizedListing() {}

    public static void main(String[] arguments) throws Exception {
      int columnCount = 100;
      runOnFullDisk(
          Path.of(arguments[0]),
          formatTable(
              joinFields(columnCount, column -> "c" + column),
              50_000,
              _ -> joinFields(columnCount, _ -> "0")),
          "{'violations': {'lhs': ['c0']}}",
          "failed disk_full");
    }
  }

  /** Its 4 MB are less than the idle cache. */
  static final class Upload {
    private Upload() {}

    public static void main(String[] arguments) throws Exception {
      Path disk = Path.of(arguments[0]);
      byte[] content = ("id\n" + "1\n".repeat(2_000_000)).getBytes(StandardCharsets.UTF_8);
      UploadRequest request =
          new UploadRequest(
              "rows",
              "rows.csv",
              content.length,
              UploadRequest.DEFAULT_LIFETIME.toMillis(),
              InputOptions.DEFAULT,
              List.of(),
              null);
      int exitStatus = 1;
      try (TestApi api = new TestApi(new TestCluster(disk.getParent(), 1, 1))) {
        fillCache(api, disk);
        fillDisk(disk);
        ClusterService service = api.getCluster().getLeader();
        waitUntil(() -> service.listWorkers().getFirst().report().diskFreeBytes() < content.length);

        service.uploadFile(User.ADMIN, request, new ByteArrayInputStream(content), () -> false);
        exitStatus = 0;
      } catch (AssertionError | Exception e) {
        System.getLogger("test").log(System.Logger.Level.ERROR, "The case failed", e);
      }
      System.exit(exitStatus);
    }
  }

  private static void fillDisk(Path disk) {
    assertThatIOException()
        .isThrownBy(() -> Files.write(disk.resolve("filler"), new byte[DISK_MEBIBYTES << 20]));
  }

  private static void runOnFullDisk(Path disk, String table, String options, String expectedOutcome)
      throws Exception {
    int exitStatus = 1;
    try (TestApi api = new TestApi(new TestCluster(disk.getParent(), 1, 1))) {
      fillCache(api, disk);
      createSnapshot(api, "active", table);
      assertThat(runJob(api, "active", "{'max_lhs': 1}")).isIn("complete null", "partial max_lhs");
      fillDisk(disk);
      long cachedBytes = measureCachedBytes(disk);

      assertThat(runJob(api, "active", options)).isEqualTo(expectedOutcome);

      assertThat(measureCachedBytes(disk) < cachedBytes)
          .as("cache files were evicted")
          .isEqualTo(expectedOutcome.startsWith("complete"));
      exitStatus = 0;
    } catch (AssertionError | Exception e) {
      System.getLogger("test").log(System.Logger.Level.ERROR, "The case failed", e);
    }
    System.exit(exitStatus);
  }

  /** The files that a restarted worker finds are idle. */
  private static void fillCache(TestApi api, Path disk) throws Exception {
    Random random = new Random(1);
    int columnCount = 24;
    createSnapshot(
        api,
        "idle",
        formatTable(
            joinFields(columnCount, column -> "c" + column),
            250_000,
            _ -> joinFields(columnCount, _ -> Integer.toString(random.nextInt(1_000_000)))));
    assertThat(runJob(api, "idle", "{'max_lhs': 1}")).isEqualTo("partial max_lhs");
    api.getCluster().stopWorker(WORKER_ID);
    api.getCluster().waitForLiveWorkers(0);
    api.getCluster().startWorker(WORKER_ID);
    api.getCluster().waitForLiveWorkers(1);
    assertThat(measureCachedBytes(disk)).isGreaterThan(12 << 20);
  }

  private static long measureCachedBytes(Path disk) {
    long sizeBytes = 0;
    for (File file : disk.resolve("encoding").toFile().listFiles()) {
      sizeBytes += file.length();
    }
    return sizeBytes;
  }

  private static String formatTable(String header, int rowCount, IntFunction<String> formatRow) {
    return IntStream.range(0, rowCount)
        .mapToObj(formatRow)
        .collect(Collectors.joining("\n", header + "\n", "\n"));
  }

  private static String joinFields(int columnCount, IntFunction<String> formatField) {
    return IntStream.range(0, columnCount).mapToObj(formatField).collect(Collectors.joining(","));
  }

  private static void createSnapshot(TestApi api, String name, String content) throws Exception {
    Files.writeString(api.getCluster().getDataRoot(WORKER_ID).resolve(name + ".csv"), content);
    TestApi.requireBody(
        api.sendJson(
            "POST",
            "/snapshots",
            "{'name': '%s', 'path': '%s.csv', 'expect_shards': 1}".formatted(name, name),
            api.getCluster().getAdminToken()));
  }

  /** Returns the job's final state and reason. */
  private static String runJob(TestApi api, String snapshotName, String options) throws Exception {
    String path =
        api.submitJob(
            "{'snapshot': '%s', 'options': %s}".formatted(snapshotName, options),
            api.getCluster().getAdminToken());
    JsonNode job = api.getJson(path + "?wait_millis=60000");
    return job.get("state").asText() + " " + job.get("reason").asText();
  }
}
