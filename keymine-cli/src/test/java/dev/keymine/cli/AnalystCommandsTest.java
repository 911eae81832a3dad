package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testsupport.Conditions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Uploads and job lists, through the command line of a user without any path grant. */
@Execution(ExecutionMode.SAME_THREAD)
class AnalystCommandsTest {
  @TempDir static Path directory;
  private static ClusterFixture fixture;
  private static Path config;
  private static Path file;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = ClusterFixture.start(directory);
    config = directory.resolve("ana.properties");
    fixture.runCommand("user", "add", "ana", "--output", config).assertSuccess();
    // Several chunks.
    file = directory.resolve("my orders.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("id;parity"),
                IntStream.range(0, 300_000).mapToObj(id -> id + ";" + id % 2))
            .toList());
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void profilesAnUploadWhileEitherWorkerIsDown() throws IOException {
    JsonObject snapshot = run("upload", file, "--snapshot", "replicated", "--json").parseOutput();
    assertThat(snapshot.getLong("row_count")).isEqualTo(300_000);
    run("upload", file, "--snapshot", "replicated").assertFailure(2, "already exists");
    fixture.killNode("worker-0");
    try {
      var _ = assertUploadIsRefused();
      String jobId = run("job", "submit", "replicated", "--wait").assertSuccess().strip();
      assertThat(run("job", "result", jobId, "--format", "csv").assertSuccess())
          .isEqualTo("kind,lhs,level,rhs\nfd,\"id\",1,\"parity\"\nkey,\"id\",1,\n");
      Conditions.waitUntil(() -> assertUploadIsRefused().contains("needs 2 workers, and has 1"));
      run("snapshot", "delete", "replicated").assertSuccess();
    } finally {
      fixture.cluster().startNodes();
    }
    waitUntilNoUploadIsStored();
  }

  @Test
  void deletesAnExpiredOrRefusedUpload() throws IOException {
    Path malformed = Files.writeString(directory.resolve("malformed.csv"), "a,b\n1,2\n3,4,5\n");
    run("upload", malformed, "--snapshot", "malformed").assertFailure(2, "malformed.csv");
    run("upload", directory, "--snapshot", "directory").assertFailure(2, "regular file");
    run("upload", file, "--snapshot", "expiring", "--expires", "1s").assertSuccess();
    waitUntilNoUploadIsStored();
    run("snapshot", "show", "expiring").assertFailure(2, "does not exist");
  }

  @Test
  void filtersAndPagesJobs() {
    fixture
        .runCommand(
            "snapshot",
            "create",
            "paged",
            "--path",
            "before",
            "--expect-shards=any",
            "--readers",
            "ana")
        .assertSuccess();
    String adminJobId =
        fixture.runCommand("job", "submit", "paged", "--wait").assertSuccess().strip();
    Instant start = Instant.now();
    List<String> jobIds =
        Stream.generate(() -> run("job", "submit", "paged").assertSuccess().strip())
            .limit(5)
            .toList()
            .reversed();
    assertThat(listJobIds("--owner", "admin")).containsExactly(adminJobId);
    assertThat(listJobIds("--until", start)).containsExactly(adminJobId);
    assertThat(listJobIds("--since", start, "--state", "failed,complete")).isEqualTo(jobIds);
    assertThat(listJobIds("--since", "1d", "--state", "failed")).isEmpty();

    String token =
        run("job", "list", "--snapshot", "paged", "--limit", 2, "--json")
            .parseOutput()
            .getString("next_page_token");
    run("job", "delete", jobIds.get(1)).assertSuccess();
    assertThat(listJobIds("--limit", 3, "--page-token", token)).isEqualTo(jobIds.subList(2, 5));
    assertThat(run("job", "list", "--limit", 1).error()).contains("add --page-token");
    run("job", "list", "--since", "2027-13-01").assertFailure(2, "is not a time");
  }

  private static List<String> listJobIds(Object... options) {
    Object[] arguments =
        Stream.concat(Stream.of("job", "list", "--snapshot", "paged", "--json"), Stream.of(options))
            .toArray();
    return run(arguments).parseOutput().getObjects("jobs").stream()
        .map(job -> job.getString("id"))
        .toList();
  }

  /** Returns the error, which is that of the write until the leader notices the worker's death. */
  private static String assertUploadIsRefused() {
    CommandResult refusal = run("upload", file, "--snapshot", "single", "--retry-timeout", "1s");
    assertThat(refusal.exitStatus()).isOne();
    assertThat(refusal.error())
        .containsAnyOf(
            "needs 2 workers, and has 1", "Node worker-0 is unavailable", "worker-0 is down");
    run("snapshot", "show", "single").assertFailure(2, "does not exist");
    return refusal.error();
  }

  private static void waitUntilNoUploadIsStored() {
    for (String workerId : fixture.cluster().getWorkerIds()) {
      File uploads =
          fixture.cluster().getStateDirectory(workerId).resolve("cache-uploads").toFile();
      Conditions.waitUntil(() -> Objects.requireNonNull(uploads.list()).length == 0);
    }
  }

  private static CommandResult run(Object... arguments) {
    return CommandResult.runCommand(Map.of("KEYMINE_CONFIG", config.toString()), arguments);
  }
}
