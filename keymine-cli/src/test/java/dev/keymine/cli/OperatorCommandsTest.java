package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backup and restore, the audit log and retention, on clusters of separate processes. */
class OperatorCommandsTest {
  @TempDir Path directory;

  @Test
  void restoresABackupIntoAnEmptyClusterAndPrunesIt() throws IOException {
    Path backup = directory.resolve("backup.zip");
    Path file = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    String token;
    String jobs;
    String result;
    List<String> jobIds = new ArrayList<>();
    try (ClusterFixture source = ClusterFixture.start(directory.resolve("source"))) {
      token = source.runCommand("user", "add", "ana").assertSuccess().strip();
      source
          .runCommand("upload", file, "--snapshot", "uploaded", "--readers", "ana")
          .assertSuccess();
      for (String name : List.of("before", "after")) {
        source
            .runCommand(
                "snapshot",
                "create",
                name,
                "--path",
                name,
                "--expect-shards=any",
                "--readers",
                "ana")
            .assertSuccess();
      }
      // The last job shares the result file of the one before it.
      for (String name : List.of("uploaded", "before", "after", "after")) {
        jobIds.add(source.runCommand("job", "submit", name, "--wait").assertSuccess().strip());
      }
      runAs(source, token, "explain", "--snapshot", "after", "--duplicates").assertSuccess();
      runAs(source, token, "explain", "--snapshot", "uploaded", "--lhs", "a").assertSuccess();
      jobs = runAs(source, token, "job", "list", "--json").assertSuccess();
      result =
          source.runCommand("job", "result", jobIds.getLast(), "--format", "csv").assertSuccess();
      assertThat(source.runCommand("backup", "create", backup).assertSuccess())
          .contains("tokens: ana", "readers: after, before, uploaded", "Finished jobs: 4");
      assertThat(Files.getPosixFilePermissions(backup))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      source.runCommand("backup", "restore", backup).assertFailure(2, "only into an empty cluster");
    }

    try (ClusterFixture target = ClusterFixture.start(directory.resolve("target"))) {
      assertRefusesDamage(target, backup);
      assertThat(target.runCommand("backup", "restore", backup, "--dry-run").error())
          .contains("would add");
      runAs(target, token, "job", "list").assertFailure(1, "refused the token");
      assertThat(target.runCommand("backup", "restore", backup).error())
          .contains("keymine user confirm");
      assertThat(target.runCommand("backup", "restore", backup).error())
          .contains("nothing changes");
      runAs(target, token, "job", "list").assertFailure(1, "keymine user confirm ana");
      assertThat(target.runCommand("user", "list").assertSuccess()).contains("unconfirmed");
      assertThat(target.runCommand("user", "review").assertSuccess()).contains("ana");
      token = target.runCommand("user", "rotate", "ana").assertSuccess().strip();
      target.runCommand("user", "confirm", "--all").assertSuccess();

      target.killNode(target.listCoordinators(true).getFirst().getString("id"));
      assertThat(runAs(target, token, "job", "list", "--json").assertSuccess()).isEqualTo(jobs);
      assertThat(
              runAs(target, token, "job", "result", jobIds.getLast(), "--format", "csv")
                  .assertSuccess())
          .isEqualTo(result);
      runAs(target, token, "job", "result", jobIds.getFirst()).assertSuccess();
      assertThat(target.runCommand("audit", "--user", "admin").assertSuccess()).contains("backup");
      // Only the explanation with a witness had row values.
      assertThat(
              target
                  .runCommand("audit", "--user", "ana", "--json")
                  .parseOutput()
                  .getObjects("audit"))
          .singleElement()
          .satisfies(entry ->
              assertThat(entry)
                  .containsEntry("snapshot", "uploaded")
                  .containsEntry("operation", "explain"));
      jobIds.add(
          runAs(target, token, "job", "submit", "after", "--keys-only", "--wait")
              .assertSuccess()
              .strip());

      assertPrunes(target, token, jobIds);
      target.runCommand("backup", "restore", backup).assertFailure(2, "deleted since");
    }
  }

  @Test
  void prunesNoSnapshotThatAHiddenJobUsed() throws IOException {
    Path file = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    try (ClusterFixture cluster = ClusterFixture.start(directory.resolve("cluster"))) {
      String token = cluster.runCommand("user", "add", "ana").assertSuccess().strip();
      for (String name : List.of("customers", "unused")) {
        runAs(cluster, token, "upload", file, "--snapshot", name).assertSuccess();
      }
      runAs(cluster, token, "job", "submit", "customers", "--wait").assertSuccess();
      cluster.runCommand("upload", file, "--snapshot", "orders").assertSuccess();
      cluster.runCommand("join", "--snapshots", "orders", "customers", "--on", "a").assertSuccess();

      String plan =
          runAs(cluster, token, "prune", "--older-than", "1ms", "--dry-run").assertSuccess();

      assertThat(plan)
          .doesNotContain("snapshot customers")
          .contains("snapshot unused")
          .hasLineCount(2);
      assertThat(runAs(cluster, token, "prune", "--older-than", "1ms").assertSuccess())
          .isEqualTo(plan);
    }
  }

  @Test
  void prunesNoSnapshotThatAJobUsesMeanwhile() throws IOException {
    Path file = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    try (ClusterFixture cluster = ClusterFixture.start(directory.resolve("cluster"))) {
      for (String name : List.of("revived", "old")) {
        cluster.runCommand("upload", file, "--snapshot", name).assertSuccess();
      }
      cluster.runCommand("job", "submit", "old", "--wait").assertSuccess();
      ByteArrayOutputStream output =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] data, int offset, int length) {
              if (size() == 0) {
                cluster.runCommand("job", "submit", "revived", "--wait").assertSuccess();
              }
              super.write(data, offset, length);
            }
          };
      Map<String, String> variables =
          Map.of("KEYMINE_CONFIG", cluster.cluster().getClientConfigFile().toString());

      int exitStatus =
          Main.execute(
              new ProcessEnvironment(output, new PrintWriter(Writer.nullWriter()), variables),
              "prune",
              "--older-than",
              "1ms");

      assertThat(exitStatus).isZero();
      assertThat(output.toString(StandardCharsets.UTF_8))
          .contains("snapshot old")
          .doesNotContain("revived");
      cluster.runCommand("snapshot", "show", "revived").assertSuccess();
    }
  }

  @Test
  void continuesToPruneAfterAJobAndASnapshotThatAreDeletedMeanwhile() throws IOException {
    Path file = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    try (ClusterFixture cluster = ClusterFixture.start(directory.resolve("cluster"))) {
      List<String> jobIds = new ArrayList<>();
      for (String name : List.of("oldest", "deleted", "newest")) {
        cluster.runCommand("upload", file, "--snapshot", name).assertSuccess();
        jobIds.add(cluster.runCommand("job", "submit", name, "--wait").assertSuccess().strip());
      }
      ByteArrayOutputStream output =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] data, int offset, int length) {
              if (size() == 0) {
                cluster.runCommand("job", "delete", jobIds.get(1)).assertSuccess();
                cluster.runCommand("snapshot", "delete", "deleted").assertSuccess();
              }
              super.write(data, offset, length);
            }
          };
      Map<String, String> variables =
          Map.of("KEYMINE_CONFIG", cluster.cluster().getClientConfigFile().toString());

      int exitStatus =
          Main.execute(
              new ProcessEnvironment(output, new PrintWriter(Writer.nullWriter()), variables),
              "prune",
              "--older-than",
              "1ms");

      assertThat(exitStatus).isZero();
      assertThat(output.toString(StandardCharsets.UTF_8))
          .contains("job " + jobIds.getFirst(), "snapshot oldest");
    }
  }

  /** The first attempt of the restore breaks off before the last result, as when a leader fails. */
  private void assertRefusesDamage(ClusterFixture target, Path backup) throws IOException {
    byte[] bytes = Files.readAllBytes(backup);
    int lastResultIndex = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("PK\3\4");
    Path truncated =
        Files.write(directory.resolve("truncated.zip"), Arrays.copyOf(bytes, lastResultIndex));
    bytes[lastResultIndex + 100] ^= 1;
    Path corrupt = Files.write(directory.resolve("corrupt.zip"), bytes);
    target.runCommand("backup", "restore", truncated).assertFailure(2, "not an intact backup");
    target.runCommand("backup", "restore", corrupt).assertFailure(2, "not an intact backup");

    ApiClient client = new ApiClient(target.config(), Duration.ofSeconds(30), _ -> {});
    assertThatThrownBy(() -> client.send(ApiRequest.create("POST", "restore").withFile(truncated)))
        .hasMessageContaining("lacks the entry");
    assertThat(client.send(ApiRequest.create("GET", "jobs")).getObjects("jobs")).hasSize(2);
  }

  /** The admin owns all of {@code jobIds} but the last, which is that of {@code token}. */
  private static void assertPrunes(ClusterFixture cluster, String token, List<String> jobIds) {
    assertThat(cluster.runCommand("prune", "--older-than", "30d").assertSuccess()).isEmpty();
    assertThat(runAs(cluster, token, "prune", "--older-than", "1ms", "--dry-run").assertSuccess())
        .hasLineCount(1)
        .contains(jobIds.getLast());
    assertThat(
            cluster
                .runCommand("prune", "--older-than", "1ms", "--prefix", "bef", "--dry-run")
                .assertSuccess())
        .hasLineCount(2)
        .contains(jobIds.get(1), "snapshot before");
    String plan =
        cluster
            .runCommand("prune", "--older-than", "1ms", "--keep-last", 1, "--dry-run")
            .assertSuccess();
    assertThat(plan)
        .hasLineCount(5)
        .contains(jobIds.subList(0, 3))
        .contains("snapshot before", "snapshot uploaded");
    assertThat(cluster.runCommand("prune", "--older-than", "1ms", "--keep-last", 1).assertSuccess())
        .isEqualTo(plan);
    assertThat(cluster.runCommand("job", "list").assertSuccess())
        .hasLineCount(3)
        .contains(jobIds.subList(3, 5));
    // A newer job of another kind does not displace the last profile.
    cluster
        .runCommand(
            "violations",
            "--snapshot",
            "after",
            "--lhs",
            "postcode",
            "--output",
            cluster.cluster().getClientConfigFile().resolveSibling("rows.csv"))
        .assertSuccess();
    assertThat(cluster.runCommand("prune", "--older-than", "1ms", "--keep-last", 1).assertSuccess())
        .isEmpty();
    // A remaining job of another user retains its snapshot.
    assertThat(
            cluster.runCommand("prune", "--older-than", "1ms", "--owner", "admin").assertSuccess())
        .hasLineCount(2)
        .doesNotContain("snapshot")
        .contains(jobIds.get(3));
  }

  private static CommandResult runAs(ClusterFixture cluster, String token, Object... arguments) {
    return CommandResult.runCommand(
        Map.of(
            "KEYMINE_CONFIG",
            cluster.cluster().getClientConfigFile().toString(),
            "KEYMINE_TOKEN",
            token),
        arguments);
  }
}
