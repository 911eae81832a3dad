package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PruneLostResultTest {
  @TempDir Path directory;

  @Test
  void keepsTheNewestResultThatIsNotLost() throws IOException {
    Path table = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    try (ClusterFixture cluster = ClusterFixture.start(directory, /* coordinatorCount= */ 1)) {
      String oldestId = profileTable(cluster, table, "oldest");
      String intactId = profileTable(cluster, table, "intact");
      List<Path> earlierFiles = listResultFiles();
      String lostId = profileTable(cluster, table, "lost");
      List<Path> lostFiles = new ArrayList<>(listResultFiles());
      lostFiles.removeAll(earlierFiles);
      for (Path file : lostFiles) {
        Files.write(file, new byte[16], StandardOpenOption.WRITE);
      }

      CommandResult result = cluster.runCommand("prune", "--older-than", "1ms", "--keep-last", "1");

      assertThat(result.assertSuccess()).contains(oldestId).doesNotContain(intactId, lostId);
      cluster.runCommand("job", "result", intactId).assertSuccess();
      cluster.runCommand("job", "result", lostId).assertFailure(1, "missing or corrupt");
    }
  }

  @Test
  void keepsALostJobAfterARestore() throws IOException {
    Path table = Files.writeString(directory.resolve("one.csv"), "a,b\n1,2\n1,3\n");
    Path backup = directory.resolve("rescue.zip");
    String lostId;
    try (ClusterFixture cluster = ClusterFixture.start(directory, /* coordinatorCount= */ 1)) {
      lostId = profileTable(cluster, table, "lost");
      for (Path file : listResultFiles()) {
        Files.write(file, new byte[16], StandardOpenOption.WRITE);
      }
      cluster.runCommand("backup", "create", backup).assertFailure(3, lostId);
    }
    Path restoredDirectory = Files.createDirectory(directory.resolve("restored"));
    try (ClusterFixture cluster =
        ClusterFixture.start(restoredDirectory, /* coordinatorCount= */ 1)) {
      cluster.runCommand("backup", "restore", backup).assertSuccess();

      CommandResult result = cluster.runCommand("prune", "--older-than", "1ms", "--keep-last", "0");

      assertThat(result.assertSuccess()).doesNotContain(lostId);
    }
  }

  /** Returns the job's id. Each table differs, so that no job reuses the result of another. */
  private static String profileTable(ClusterFixture cluster, Path table, String name)
      throws IOException {
    Files.writeString(table, name + ",4\n", StandardOpenOption.APPEND);
    cluster.runCommand("upload", table, "--snapshot", name).assertSuccess();
    return cluster.runCommand("job", "submit", name, "--wait").assertSuccess().strip();
  }

  private List<Path> listResultFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory.resolve("cluster/nodes/coordinator-0/files"))) {
      return paths.toList();
    }
  }
}
