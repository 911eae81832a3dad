package dev.keymine.cli;

import static dev.keymine.cli.TableLayoutTest.profile;
import static dev.keymine.cli.TableLayoutTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The partitions of a file that symbolic links give several paths. */
class PartitionAliasTest {
  @TempDir Path directory;

  /** Each layout is also tested with the days exchanged, which reverses the order of its paths. */
  @ParameterizedTest
  @CsvSource({
    "day=A/next>../day=B,",
    "day=A/adjacent>../day=B day=B/adjacent>../day=A,",
    "day=A/next>../day=B,day=B",
    "day=A/next>../day=B,day=B/hour=0",
    "day=A/next>../day=B,day=B/hour=0/a.csv",
    "day=A/hour=0/next>../../day=B/hour=0,",
    "day=A/table>..,",
    "current>day=B latest>day=A,",
    "current>day=B/hour=0 a.csv>day=A/hour=0/a.csv,",
    "current>day=A day=A/next>../day=B,",
    "day=-latest>day=B day=latest>day=A,day=B",
    "alias=latest>day=B,"
  })
  void ignoresTheAliasesOfAPartition(String links, @Nullable String movedPath) throws IOException {
    for (String days : List.of("12", "21")) {
      UnaryOperator<String> substituteDays =
          text -> text.replace('A', days.charAt(0)).replace('B', days.charAt(1));
      Path table = directory.resolve(days);
      writeFile(days + "/day=1/hour=0/a.csv", "id,n\nk,1\n");
      writeFile(days + "/day=2/hour=0/a.csv", "id,n\nk,2\n");
      createLinks(table, substituteDays.apply(links));
      if (movedPath != null) {
        Path path = table.resolve(substituteDays.apply(movedPath));
        Files.createSymbolicLink(path, Files.move(path, directory.resolve("archive" + days)));
      }
      String[] expectedRows = {"k,1,1,0", "k,2,2,0"};
      assertRows(List.of(table), expectedRows);
      assertRows(List.of(table.resolve("*")), expectedRows);
      assertRows(List.of(table, "--where", "day != '0'"), expectedRows);
      assertRows(List.of(table, "--where", "hour = 0"), expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource({"day=latest>../disk/day=2", "day=1/next>../../disk/day=2"})
  void ignoresAnAliasToTheTargetOfALinkedPartition(String link) throws IOException {
    writeFile("t/day=1/a.csv", "id,n\nk,1\n");
    writeFile("disk/day=2/a.csv", "id,n\nk,2\n");
    Path table = directory.resolve("t");
    createLinks(table, "day=2>../disk/day=2 " + link);
    assertRows(List.of(table), "k,1,1", "k,2,2");
    assertRows(List.of(table, "--where", "day != '0'"), "k,1,1", "k,2,2");
  }

  @ParameterizedTest
  @CsvSource({
    "day=3>day=2",
    "day=0>day=2 current>day=0",
    "day=3/a.csv>../day=2/a.csv day=0/a.csv>../day=3/a.csv current>day=0"
  })
  void readsALinkedPartitionOnceWithoutPartitionColumns(String links) throws IOException {
    writeFile("day=1/a.csv", "id,n\nk,1\n");
    writeFile("day=2/a.csv", "id,n\nk,2\n");
    createLinks(directory, links);
    assertRows(List.of(directory, "--no-partition-columns"), "k,1", "k,2");
    assertRows(List.of(directory, "--no-partition-columns", "--where", "day < 9"), "k,1", "k,2");
    run("profile", directory, "--no-partition-columns", "--where", "day != 2")
        .assertFailure(2, "which is the same file");
  }

  @Test
  void readsASharedLinkTargetInEachPartition() throws IOException {
    writeFile("blobs/1", "id\nk\n");
    createLinks(
        directory,
        "day=1/a.csv>../blobs/1 day=2/a.csv>../blobs/1 day=3/b.csv>../blobs/1"
            + " day=3/latest.csv>b.csv current>day=2 day=latest>day=3");
    assertRows(List.of(directory), "k,1", "k,2", "k,3");
    assertRows(List.of(directory, "--where", "day != '1'"), "k,2", "k,3");
    assertThat(profile(directory)).isEqualTo("FD ->0;UCC 1");
    run("profile", directory, "--where", "day != '3'").assertFailure(2, "which is the same file");
  }

  @ParameterizedTest
  @CsvSource({
    "day=1/a.csv,day=2/a.csv>../day=1/a.csv,day=1/a.csv,day=2/a.csv",
    "day=2/a.csv,day=1/a.csv>../day=2/a.csv,day=1/a.csv,day=2/a.csv",
    "day=1/a.csv,day=2>day=1,day=1/a.csv,day=2/a.csv",
    "day=1/k=x/a.csv,day=2/k=x>../day=1/k=x,day=1/k=x/a.csv,day=2/k=x/a.csv",
    ".disk/a.csv,day=1>.disk day=latest>.disk,day=1/a.csv,day=latest/a.csv",
    ".blob,day=1/a.csv>../.blob day=2/a.csv>../day=1/a.csv,day=1/a.csv,day=2/a.csv",
    ".blob,day=1/j=x/a.csv>../../.blob day=1/k=x/a.csv>../../.blob,j=x/a.csv,k=x/a.csv"
  })
  void refusesAFileWithAmbiguousPartitionValues(
      String file, String links, String firstPath, String secondPath) throws IOException {
    writeFile(file, "id\n1\n2\n");
    writeFile("day=3/a.csv", "id\n1\n3\n");
    createLinks(directory, links);
    for (String path : List.of(firstPath, secondPath)) {
      run("profile", directory).assertFailure(2, path);
      run("profile", directory, "--where", "day != '3'").assertFailure(2, path);
    }
    assertThat(profile(directory, "--where", "day = '3'")).isEqualTo("FD ->1;UCC 0");
  }

  @Test
  void acceptsOneFileInAManifestOnlyThroughTheLinksOfDifferentPartitions() throws IOException {
    writeFile("data/worker-0/t/.blob", "id\n1\n");
    createLinks(
        directory.resolve("data/worker-0/t"),
        "day=1/a.csv>../.blob day=2/a.csv>../.blob day=latest>day=2");
    String template =
        """
        {"shards": [
          {"id": "a", "locations": [{"worker": "worker-0", "path": "t/day=2/a.csv"}]},
          {"id": "b", "locations": [{"worker": "worker-0", "path": "t/day=DAY/a.csv"}]}]}
        """;
    Path manifest = directory.resolve("manifest.json");
    try (ClusterFixture cluster = ClusterFixture.start(directory)) {
      cluster
          .runCommand("snapshot", "create", "a", "--path", "t", "--expect-shards", 2)
          .assertSuccess();
      Files.writeString(manifest, template.replace("DAY", "1"));
      cluster.runCommand("snapshot", "create", "b", "--manifest", manifest).assertSuccess();
      Files.writeString(manifest, template.replace("DAY", "latest"));
      cluster
          .runCommand("snapshot", "create", "c", "--manifest", manifest)
          .assertFailure(2, "twice");
    }
  }

  @ParameterizedTest
  @CsvSource({"2", "v2"})
  void refusesADirectoryOfFileLinksThatMayBeAnAlias(String day) throws IOException {
    writeFile(".blob", "id\n1\n2\n");
    createLinks(directory, "day=" + day + "/a.csv>../.blob day=latest/a.csv>../.blob");
    run("profile", directory).assertFailure(2, "which is the same file");
    run("profile", directory, "--no-partition-columns").assertFailure(2, "which is the same file");
    assertThat(profile(directory, "--where", "day != 'latest'")).isEqualTo("FD ->1;UCC 0");
    assertThat(profile(directory, "--where", "day = 'latest'")).isEqualTo("FD ->1;UCC 0");
  }

  @ParameterizedTest
  @CsvSource({
    "eu,us",
    "eu,us-east-1",
    "ubuntu-latest,macos-latest",
    "1,__HIVE_DEFAULT_PARTITION__"
  })
  void readsASharedLinkTargetInTextAndNullPartitions(String first, String second)
      throws IOException {
    writeFile(".blob", "id\nk\n");
    createLinks(directory, "k=%s/a.csv>../.blob k=%s/a.csv>../.blob".formatted(first, second));
    assertThat(profile(directory)).isEqualTo("FD ->0;UCC 1");
  }

  @ParameterizedTest
  @CsvSource({"abc1,latest", "main,CURRENT", "previous,latest"})
  void refusesADirectoryOfFileLinksBesideATextPartition(String build, String alias)
      throws IOException {
    writeFile(".blob", "id\n1\n2\n");
    createLinks(
        directory, "build=%s/a.csv>../.blob build=%s/a.csv>../.blob".formatted(build, alias));
    run("profile", directory).assertFailure(2, "which is the same file");
    run("profile", directory, "--no-partition-columns").assertFailure(2, "which is the same file");
    assertThat(profile(directory, "--where", "build != '" + alias + "'")).isEqualTo("FD ->1;UCC 0");
    assertThat(profile(directory, "--where", "build = '" + alias + "'")).isEqualTo("FD ->1;UCC 0");
  }

  @Test
  void readsASharedLinkTargetInThePartitionsBelowAnAlias() throws IOException {
    writeFile(".blob", "id\nk\n");
    createLinks(
        directory.resolve("build=latest"), "day=1/a.csv>../../.blob day=2/a.csv>../../.blob");
    assertRows(List.of(directory), "k,latest,1", "k,latest,2");
  }

  /** The layout is that of {@code env=test1} and {@code env=prod} with equal files. */
  @Test
  @ExpectedFailure(bug = "W85", message = "exit status for build=prod")
  void refusesADirectoryOfFileLinksWithAnUnconventionalAlias() throws IOException {
    writeFile(".blob", "id\n1\n2\n");
    createLinks(directory, "build=abc1/a.csv>../.blob build=prod/a.csv>../.blob");
    assertThat(run("profile", directory).exitStatus())
        .as("exit status for build=prod")
        .isEqualTo(2);
  }

  /** The layout is that of the alias {@code region=default}, whose rows must count only once. */
  @Test
  @ExpectedFailure(
      bug = "W85",
      message = "but could not find the following elements:\n  [\"k,west\"]")
  void readsATextPartitionThatLinksToAnother() throws IOException {
    writeFile("region=eu/a.csv", "id\nk\n");
    writeFile("region=us/a.csv", "id\nk\n");
    createLinks(directory, "region=west>region=eu");
    assertRows(List.of(directory), "k,eu", "k,us", "k,west");
  }

  /** The traversal first reaches the last day through 45 links. Linux resolves at most 40. */
  @Test
  @ExpectedFailure(bug = "W65", message = "Too many levels of symbolic links")
  void readsALongChainOfLinksToTheNextPartition() throws IOException {
    for (int day = 10; day < 55; day++) {
      writeFile("day=" + day + "/a.csv", "id\nk\n");
      createLinks(directory, "day=%d/next>../day=%d".formatted(day, day + 1));
    }
    writeFile("day=55/a.csv", "id\nk\n");
    assertThat(profile(directory)).isEqualTo("FD ->0;UCC 1");
  }

  @Test
  @ExpectedFailure(bug = "W65", message = "more than the limit of 1000000 paths")
  void readsATableToWhichLinksAddOverAMillionPaths() throws IOException {
    for (int index = 0; index <= 1000; index++) {
      writeFile("data/" + index + ".csv", "id\n" + index + "\n");
      createLinks(directory, "view" + index + ">data");
    }
    assertThat(profile(directory)).isEqualTo("UCC 0");
  }

  @Test
  void treatsLinksEquallyInAManifestAndAPatternWithoutPartitionColumns() throws IOException {
    Path root = directory.resolve("data/worker-0");
    writeFile("data/worker-0/.blob", "id\nk\n");
    createLinks(root.resolve("days"), "day=1/a.csv>../../.blob day=2/hour=0/a.csv>../../../.blob");
    createLinks(root.resolve("views"), "day=1/a.csv>../../.blob region=eu/a.csv>../../.blob");
    String option = "--no-partition-columns";
    Path manifest = directory.resolve("manifest.json");
    Files.writeString(
        manifest,
        """
        {"shards": [
          {"id": "a", "locations": [{"worker": "worker-0", "path": "days/day=1/a.csv"}]},
          {"id": "b", "locations": [{"worker": "worker-0", "path": "days/day=2/hour=0/a.csv"}]}]}
        """);
    try (ClusterFixture cluster = ClusterFixture.start(directory)) {
      cluster.runCommand("snapshot", "create", "m", "--manifest", manifest, option).assertSuccess();
      cluster
          .runCommand(
              "snapshot",
              "create",
              "a",
              "--path",
              "days",
              option,
              "--expect-shards",
              2,
              "--equal-files",
              "distinct")
          .assertSuccess();
      cluster
          .runCommand(
              "snapshot",
              "create",
              "b",
              "--path",
              "views",
              option,
              "--expect-shards",
              2,
              "--equal-files",
              "distinct")
          .assertFailure(2, "which is the same file");
    }
    assertRows(List.of(root.resolve("days"), option), "k", "k");
    run("profile", root.resolve("views"), option).assertFailure(2, "which is the same file");
  }

  /** {@code links} has space-separated {@code PATH>TARGET} pairs. */
  private static void createLinks(Path table, String links) throws IOException {
    for (String link : links.split(" ", -1)) {
      String[] fields = link.split(">", -1);
      Path path = table.resolve(fields[0]);
      Files.createDirectories(path.getParent());
      Files.createSymbolicLink(path, Path.of(fields[1]));
    }
  }

  /** Compares the rows of a table whose first column, {@code id}, is always {@code k}. */
  private static void assertRows(List<Object> arguments, String... expectedRows) {
    Stream<Object> command = Stream.of("violations", "--lhs", "id");
    String listing = run(Stream.concat(command, arguments.stream()).toArray()).assertSuccess();
    assertThat(listing.lines().skip(1))
        .as("%s", arguments)
        .map(line -> line.substring(line.indexOf("\"k\"")).replace("\"", ""))
        .containsExactlyInAnyOrder(expectedRows);
  }

  private void writeFile(String path, String content) throws IOException {
    Path file = directory.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }
}
