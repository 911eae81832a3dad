package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.process.ExitStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client commands against a cluster of processes. */
class ClientCommandsTest {
  @TempDir static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = ClusterFixture.start(directory);
    run("snapshot", "create", "before", "--path", "before/*.csv", "--expect-shards=any")
        .assertSuccess();
    run("snapshot", "create", "after", "--path", "after", "--expect-shards", 2).assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void runsTheNightlyJobAcrossAChangeOfLeader() throws IOException {
    String before =
        run("job", "submit", "before", "--wait", "--request-id", "night-1").assertSuccess().strip();
    fixture.killNode(fixture.listCoordinators(true).getFirst().getString("id"));
    String after = run("job", "submit", "after").assertSuccess().strip();
    run("job", "wait", after).assertSuccess();

    assertThat(run("job", "submit", "before", "--request-id", "night-1").assertSuccess())
        .isEqualTo(before + "\n");
    run("job", "submit", "before", "--request-id", "night-1", "--keys-only")
        .assertFailure(2, "night-1");
    assertThat(run("job", "status", before, "--json").parseOutput())
        .containsEntry("state", "complete");
    assertThat(run("job", "status", before).assertSuccess()).containsPattern("state +complete");
    assertThat(run("job", "list", "--state", "complete").assertSuccess()).contains(before, after);
    assertThat(
            run("job", "result", before, "--rhs", "city, state", "--lhs", "postcode")
                .assertSuccess())
        .hasLineCount(1);
    assertThat(run("job", "diff", before, after).exitStatus()).isEqualTo(ExitStatus.DIFFERENT);

    Path file = directory.resolve("before.kmr");
    assertThat(
            run("job", "result", before, "--format", "canonical", "--output", file).assertSuccess())
        .isEqualTo(Shipments.CANONICAL);
    assertThat(run("result", "show", file, "--format", "canonical").assertSuccess())
        .isEqualTo(Shipments.CANONICAL);
    run("job", "delete", before).assertSuccess();
    run("job", "status", before).assertFailure(2, before);
    fixture.cluster().startNodes();
  }

  @Test
  void namesTheShardsOfAHeldJobAndExitsWithThreeAtItsTimeout() throws IOException {
    Path manifest =
        Files.writeString(
            directory.resolve("manifest.json"),
            "{'shards': [{'id': 'only', 'locations': [{'worker': 'worker-1', 'path': 'before/1.csv'}]}]}"
                .replace('\'', '"'));
    run("snapshot", "create", "held", "--manifest", manifest).assertSuccess();
    assertThat(run("snapshot", "show", "held").assertSuccess())
        .containsPattern("only +2 +\\d+ +worker-1");
    fixture.killNode("worker-1");
    try {
      String cancelled = run("job", "submit", "held").assertSuccess().strip();
      run("snapshot", "delete", "held").assertFailure(2, "held");
      run("job", "result", cancelled).assertFailure(1, "has no result");
      CommandResult partial = run("job", "submit", "held", "--timeout", "6s", "--wait");
      assertThat(partial.error())
          .contains("Held: no reachable copy of only", "Partial result (timeout)");
      assertThat(partial.exitStatus()).isEqualTo(ExitStatus.PARTIAL);
      String uncheckedId = partial.output().strip();
      for (String condition : List.of("change", "lost")) {
        CommandResult diff = run("job", "diff", uncheckedId, uncheckedId, "--fail-on", condition);
        assertThat(diff.output()).startsWith("Inconclusive: the later result has no checked level");
        assertThat(diff.exitStatus()).isEqualTo(ExitStatus.PARTIAL);
      }
      run("job", "cancel", cancelled).assertSuccess();
      run("job", "wait", cancelled).assertFailure(1, "cancelled");
      run("snapshot", "delete", "held").assertSuccess();
      assertThat(run("snapshot", "list").assertSuccess()).doesNotContain("held");
    } finally {
      fixture.cluster().startNodes();
    }
  }

  @Test
  void aRerunAfterACorrectionAnswersForTheNewFiles() throws IOException {
    Shipments.writeShard(directory.resolve("data/worker-0/rerun/0.csv"), Shipments.FIRST_SHARD);
    Path file =
        Shipments.writeShard(
            directory.resolve("data/worker-1/rerun/1.csv"), Shipments.VIOLATING_SHARD);
    Object[] create = {
      "snapshot",
      "create",
      "rerun",
      "--path",
      "rerun",
      "--expect-shards=any",
      "--request-id",
      "rerun",
      "--json"
    };
    Object[] submit = {"job", "submit", "rerun", "--request-id", "rerun", "--wait"};
    String oldSnapshotId = run(create).parseOutput().getString("id");
    String oldJobId = run(submit).assertSuccess().strip();
    assertThat(run(create).parseOutput()).containsEntry("id", oldSnapshotId);

    Shipments.writeShard(file, Shipments.SECOND_SHARD);
    run(create).assertFailure(2, "worker-1:rerun/1.csv has changed");
    run("snapshot", "delete", "rerun").assertSuccess();
    String newSnapshotId = run(create).parseOutput().getString("id");
    String newJobId = run(submit).assertSuccess().strip();
    assertThat(run("job", "result", newJobId, "--format", "canonical").assertSuccess())
        .isEqualTo(Shipments.CANONICAL);
    assertThat(run("job", "status", newJobId).assertSuccess())
        .containsPattern("snapshot_id +" + newSnapshotId);
    assertThat(
            run("job", "submit", "rerun", "--request-id", "rerun", "--snapshot-id", oldSnapshotId)
                .assertSuccess()
                .strip())
        .isEqualTo(oldJobId);
    run("job", "delete", oldJobId).assertSuccess();
    assertThat(run(submit).assertSuccess().strip()).isEqualTo(newJobId);

    run("job", "submit", "rerun", "--snapshot-id", oldSnapshotId).assertFailure(2, "re-created");
    run("explain", "--snapshot", "rerun", "--snapshot-id", oldSnapshotId, "--lhs", "id")
        .assertFailure(2, "re-created");
    run("explain", "--snapshot", "rerun", "--snapshot-id", newSnapshotId, "--lhs", "id", "--check")
        .assertSuccess();
  }

  @Test
  void refusesASnapshotWhileADeclaredWorkerIsMissing() {
    run("cluster", "set-size", 3).assertSuccess();
    try {
      run("snapshot", "create", "subset", "--path", "before", "--expect-shards=any")
          .assertFailure(2, "3 workers, but 2 are registered");
    } finally {
      run("cluster", "set-size", 2).assertSuccess();
    }
    run("snapshot", "create", "subset", "--path", "before", "--expect-shards=any").assertSuccess();
  }

  @Test
  void aNightWithoutRowsPassesNoCheck() throws IOException {
    Shipments.writeShard(directory.resolve("data/worker-0/empty/0.csv"), Shipments.HEADER);
    run("snapshot", "create", "empty", "--path", "empty", "--expect-shards", 1, "--header")
        .assertSuccess();
    String emptyId = run("job", "submit", "empty", "--wait").assertSuccess().strip();
    String acceptedId = run("job", "submit", "after", "--wait").assertSuccess().strip();
    run("job", "diff", acceptedId, acceptedId, "--fail-on", "lost").assertSuccess();
    for (String baselineId : List.of(acceptedId, emptyId)) {
      CommandResult diff = run("job", "diff", baselineId, emptyId, "--fail-on", "lost");
      assertThat(diff.output()).startsWith("Inconclusive: the later table has 0 rows");
      assertThat(diff.exitStatus()).isEqualTo(ExitStatus.PARTIAL);
    }
    assertThat(run("explain", "--snapshot", "empty", "--lhs", "id", "--check").exitStatus())
        .isEqualTo(ExitStatus.PARTIAL);
  }

  @Test
  void readsSnapshotWithInputOptions() throws IOException {
    for (int i = 0; i < 2; i++) {
      Files.writeString(
          directory.resolve("data/worker-%d/export-%d.tsv".formatted(i, i)),
          "id\tcafé\n--\t----\n%d\t\"a\\\tb\n(1 row)\n".formatted(i),
          StandardCharsets.ISO_8859_1);
    }
    String arguments =
        "snapshot create export --path export-*.tsv --expect-shards 2 --quote none"
            + " --escape backslash --skip-footer 1 --encoding latin1 --layout-rows skip";
    run((Object[]) arguments.split(" ")).assertSuccess();
    assertThat(run("snapshot", "show", "export", "--json").parseOutput().getObject("csv_dialect"))
        .containsEntry("quote", "none")
        .containsEntry("encoding", "ISO-8859-1");
    String jobId = run("job", "submit", "export", "--wait").assertSuccess().strip();
    assertThat(run("job", "result", jobId, "--format", "canonical").assertSuccess())
        .isEqualTo("FD ->1\nUCC 0\n");
  }

  @Test
  void addsAndRevokesAUser() throws IOException {
    Path config = directory.resolve("ana.properties");
    run("user", "add", "ana", "--output", config).assertSuccess();
    assertThat(Files.getPosixFilePermissions(config))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(run("user", "list").assertSuccess()).containsPattern("ana +no +no");
    run("explain", "--snapshot", "after", "--lhs", "postcode", "--config", config)
        .assertFailure(1, "not a reader of snapshot 'after'");
    run("snapshot", "grant", "after", "ana").assertSuccess();
    assertThat(
            run("explain", "--snapshot", "after", "--duplicates", "--config", config)
                .assertSuccess())
        .startsWith("Holds on all");
    run("user", "list", "--config", config).assertFailure(1, "admin");
    run("user", "revoke", "ana").assertSuccess();
    run("job", "submit", "before", "--config", config).assertFailure(1, "revoked");
  }

  @Test
  void drainsAWorker() {
    run("cluster", "drain-worker", "worker-0", "--wait").assertSuccess();
    assertThat(run("cluster", "workers").assertSuccess())
        .containsPattern("worker-0 +\\S+ +\\w+ +yes");
    run("cluster", "drain-worker", "worker-0", "--undo").assertSuccess();
    assertThat(run("cluster", "workers").assertSuccess())
        .containsPattern("worker-0 +\\S+ +\\w+ +no");
    run("cluster", "remove-worker", "worker-9").assertFailure(2, "worker-9");
  }

  private static CommandResult run(Object... arguments) {
    return fixture.runCommand(arguments);
  }
}
