package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The choice of the previous job, on a cluster of separate processes. */
class NextNightCommandsTest {
  private static final int ROWS_PER_FILE = 2000;

  @TempDir Path directory;

  @Test
  void startsFromTheBestEarlierJobThatTheOwnerMayRead() throws IOException {
    try (ClusterFixture fixture = ClusterFixture.start(directory)) {
      writeRows("worker-0", "a", 0);
      writeRows("worker-1", "b", ROWS_PER_FILE);
      JsonObject first = profileNight(fixture, "first");
      assertThat(first.hasValue("previous")).isFalse();
      assertThat(fixture.runCommand("job", "status", first.getString("id")).assertSuccess())
          .contains("none: no earlier job with the same schema and options");

      writeFile("worker-1", "c", Stream.of("-1,7,misspelled"));
      JsonObject second = profileNight(fixture, "second");
      assertThat(second.getObject("previous").getString("job")).isEqualTo(first.getString("id"));
      assertThat(second.getObject("previous").getLong("new_row_count")).isEqualTo(1);
      assertThat(second.getObject("stats").getObject("counters").getLong("new_row_filters"))
          .isPositive();
      assertThat(fixture.runCommand("job", "status", second.getString("id")).assertSuccess())
          .contains("4,000 old rows, 1 new rows");
      assertThat(second.getString("result_checksum"))
          .isNotEqualTo(first.getString("result_checksum"));

      JsonObject cold = submitJob(fixture, "second", "--no-previous");
      assertThat(cold.hasValue("previous") || cold.hasValue("reused_job")).isFalse();
      assertThat(cold.getString("no_previous_reason")).contains("options exclude earlier jobs");
      assertThat(downloadResult(fixture, second))
          .hasSameBinaryContentAs(downloadResult(fixture, cold));

      Files.delete(getFile("worker-1", "c"));
      JsonObject third = profileNight(fixture, "third", "--previous", cold.getString("id"));
      assertThat(third.getObject("previous").getString("job")).isEqualTo(cold.getString("id"));
      assertThat(third.getString("result_checksum")).isEqualTo(first.getString("result_checksum"));
      assertThat(fixture.runCommand("job", "status", third.getString("id")).assertSuccess())
          .contains("4,000 old rows, 0 new rows", "1 deleted rows");

      // A file is rewritten under another name, without its first row and with a new last one.
      Files.delete(getFile("worker-1", "b"));
      writeRows("worker-1", "d", ROWS_PER_FILE + 1);
      assertThat(
              fixture
                  .runCommand("job", "status", profileNight(fixture, "fourth").getString("id"))
                  .assertSuccess())
          .contains("3,999 old rows, 1 new rows");

      fixture
          .runCommand("job", "submit", "third", "--previous", "0123")
          .assertFailure(2, "does not exist");
      fixture
          .runCommand("job", "submit", "third", "--previous", "0123", "--no-previous")
          .assertFailure(2, "exclude each other");
      assertOtherUserRunsCold(fixture, first.getString("id"));

      assertThat(countBaselines()).isPositive();
      for (String name : List.of("first", "second", "third", "fourth", "shared")) {
        fixture.runCommand("snapshot", "delete", name).assertSuccess();
      }
      Conditions.waitUntil("no baseline is left", () -> countBaselines() == 0);
    }
  }

  private void assertOtherUserRunsCold(ClusterFixture fixture, String privateJobId) {
    Path config = directory.resolve("ana.properties");
    fixture.runCommand("user", "add", "ana", "--output", config).assertSuccess();
    fixture
        .runCommand(
            "snapshot",
            "create",
            "shared",
            "--path",
            "nightly",
            "--expect-shards=any",
            "--readers",
            "ana")
        .assertSuccess();
    fixture
        .runCommand("job", "submit", "shared", "--previous", privateJobId, "--config", config)
        .assertFailure(1, "is not a reader");
    assertThat(submitJob(fixture, "shared", "--config", config).hasValue("previous")).isFalse();
  }

  private static JsonObject profileNight(ClusterFixture fixture, String name, Object... options) {
    fixture
        .runCommand("snapshot", "create", name, "--path", "nightly", "--expect-shards=any")
        .assertSuccess();
    return submitJob(fixture, name, options);
  }

  private static JsonObject submitJob(ClusterFixture fixture, String name, Object... options) {
    String jobId =
        fixture
            .runCommand(
                Stream.concat(Stream.of("job", "submit", name, "--wait"), Stream.of(options))
                    .toArray())
            .assertSuccess()
            .strip();
    return fixture.runCommand("job", "status", jobId, "--json").parseOutput();
  }

  private Path downloadResult(ClusterFixture fixture, JsonObject job) {
    Path file = directory.resolve(job.getString("id") + ".kmr");
    fixture.runCommand("job", "result", job.getString("id"), "--output", file).assertSuccess();
    return file;
  }

  private long countBaselines() {
    return Stream.of("worker-0", "worker-1")
        .map(workerId ->
            directory.resolve("cluster/nodes/" + workerId + "/cache/baselines").toFile().list())
        .mapToLong(names -> names == null ? 0 : names.length)
        .sum();
  }

  private void writeRows(String workerId, String name, int firstId) throws IOException {
    writeFile(
        workerId,
        name,
        IntStream.range(firstId, firstId + ROWS_PER_FILE)
            .mapToObj(id -> id + "," + id % 100 + ",city-" + id % 10));
  }

  private void writeFile(String workerId, String name, Stream<String> rows) throws IOException {
    Files.createDirectories(getFile(workerId, name).getParent());
    Files.write(
        getFile(workerId, name), Stream.concat(Stream.of("id,postcode,city"), rows).toList());
  }

  private Path getFile(String workerId, String name) {
    return directory.resolve("data/" + workerId + "/nightly/" + name + ".csv");
  }
}
