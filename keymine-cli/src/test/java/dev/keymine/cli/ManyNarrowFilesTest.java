package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Files of so few columns that the objects of their shards would fill a worker of 256 MB. */
@Timeout(900)
class ManyNarrowFilesTest {
  @TempDir Path directory;

  @Test
  void completesTwoTablesWhoseObjectsExceedTheHeapTogether() throws IOException {
    Path dataRoot = directory.resolve("data");
    writeTable(dataRoot.resolve("worker-0/first"), 20_000, i -> "c0,c1,c2\n" + i + ",1,1\n");
    writeTable(dataRoot.resolve("worker-0/second"), 20_000, i -> "c0,c1,c2\n" + i + ",2,2\n");
    try (ClusterFixture fixture = ManySmallFilesTest.startCluster(directory, dataRoot)) {
      ManySmallFilesTest.assertKeyIsFound(fixture, "first");
      ManySmallFilesTest.assertKeyIsFound(fixture, "second");
    }
  }

  @Test
  void refusesTooManyFilesOfOneColumn() throws IOException {
    Path dataRoot = directory.resolve("data");
    writeTable(dataRoot.resolve("worker-0/above"), 30_000, i -> "c0\n" + i + "\n");
    writeTable(dataRoot.resolve("worker-0/below"), 10, i -> "c0\n" + i + "\n");
    try (ClusterFixture fixture = ManySmallFilesTest.startCluster(directory, dataRoot)) {
      fixture
          .runCommand("snapshot", "create", "above", "--path", "above", "--expect-shards=any")
          .assertSuccess();
      CommandResult refusal = fixture.runCommand("job", "submit", "above", "--wait");
      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.toString()).contains("would encode more than the limit");
      ManySmallFilesTest.assertKeyIsFound(fixture, "below");
    }
  }

  private static void writeTable(Path directory, int fileCount, IntFunction<String> formatFile)
      throws IOException {
    Files.createDirectories(directory);
    for (int i = 0; i < fileCount; i++) {
      Files.writeString(directory.resolve(i + ".csv"), formatFile.apply(i));
    }
  }
}
