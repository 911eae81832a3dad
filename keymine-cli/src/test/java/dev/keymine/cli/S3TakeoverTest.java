package dev.keymine.cli;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table in S3 needs none of the workers that created its snapshot. */
class S3TakeoverTest {
  private static final int COLUMN_COUNT = 20;
  private static final int OBJECT_COUNT = 4;
  private static final int ROWS_PER_OBJECT = 20_000;

  @TempDir Path directory;

  @Test
  void finishesAJobOnNewWorkersAfterAllOthersWereLostAtOnce() throws IOException {
    try (MinioServer minio = new MinioServer(directory.resolve("minio"));
        ClusterFixture fixture = ClusterFixture.start(directory)) {
      Path localTable = Files.createDirectory(directory.resolve("table"));
      for (int index = 0; index < OBJECT_COUNT; index++) {
        String content = createObject(index);
        minio.putObject("table/" + index + ".csv", content);
        Files.writeString(localTable.resolve(index + ".csv"), content);
      }
      fixture
          .runCommand(
              "snapshot",
              "create",
              "table",
              "--path",
              "s3://lake/table",
              "--s3-endpoint",
              minio.getEndpoint(),
              "--expect-shards=any")
          .assertSuccess();
      String jobId = fixture.runCommand("job", "submit", "table").assertSuccess().strip();
      waitUntil("the job has a driver", () -> readStatus(fixture, jobId).hasValue("progress"));

      fixture.cluster().getWorkerIds().forEach(fixture::killNode);
      LocalCluster grown =
          fixture.cluster().updateSettings(ClusterSettings.of(4, 3, directory.resolve("data")));
      grown.bindToCurrentProcess();
      List<String> newIds = grown.getWorkerIds().subList(2, 4);
      try {
        newIds.forEach(grown::startNode);
        fixture.runCommand("job", "wait", jobId).assertSuccess();

        assertThat(
                readStatus(fixture, jobId)
                    .getObject("stats")
                    .getObject("received_bytes_by_worker")
                    .keySet())
            .isNotEmpty()
            .isSubsetOf(newIds);
        assertThat(
                fixture.runCommand("job", "result", jobId, "--format", "canonical").assertSuccess())
            .isEqualTo(
                fixture.runCommand("profile", localTable, "--format", "canonical").assertSuccess());
      } finally {
        grown.stopNodes();
      }
    }
  }

  private static JsonObject readStatus(ClusterFixture fixture, String jobId) {
    return fixture.runCommand("job", "status", jobId, "--json").parseOutput();
  }

  private static String createObject(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StringBuilder text = new StringBuilder();
    for (int row = -1; row < ROWS_PER_OBJECT; row++) {
      boolean isHeader = row < 0;
      text.append(
          IntStream.range(0, COLUMN_COUNT)
              .mapToObj(column -> isHeader ? "c" + column : Integer.toString(random.nextInt(100)))
              .collect(Collectors.joining(",", "", "\n")));
    }
    return text.toString();
  }
}
