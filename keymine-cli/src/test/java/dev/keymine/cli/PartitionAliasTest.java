package dev.keymine.cli;

import static dev.keymine.cli.TableLayoutTest.profile;
import static dev.keymine.cli.TableLayoutTest.run;
import static org.assertj.core.api.Assertions.assertThat;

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
    "current>day=B latest>day=A,",
    "current>day=B,day=B",
    "current>day=B,day=B/hour=0/a.csv",
    "current>day=B/hour=0 a.csv>day=A/hour=0/a.csv,",
    "day=A/hour=0/latest.csv>a.csv,day=A/hour=0"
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
  @CsvSource({
    "day=1/a.csv,day=2/a.csv>../day=1/a.csv,day=1/a.csv,day=2/a.csv",
    "day=2/a.csv,day=1/a.csv>../day=2/a.csv,day=1/a.csv,day=2/a.csv",
    "day=1/a.csv,day=2>day=1,day=1/a.csv,day=2/a.csv",
    "day=eu/a.csv,day=west>day=eu,day=eu/a.csv,day=west/a.csv",
    "day=2/a.csv,day=1/next>../day=2,day=1/next/a.csv,day=2/a.csv",
    "day=1/k=x/a.csv,day=2/k=x>../day=1/k=x,day=1/k=x/a.csv,day=2/k=x/a.csv",
    ".disk/a.csv,day=1>.disk day=latest>.disk,day=1/a.csv,day=latest/a.csv",
    ".blob,day=abc1/a.csv>../.blob day=prod/a.csv>../.blob,day=abc1/a.csv,day=prod/a.csv",
    ".blob,day=1/a.csv>../.blob day=2/a.csv>../day=1/a.csv,day=1/a.csv,day=2/a.csv",
    ".blob,day=1/j=x/a.csv>../../.blob day=1/k=x/a.csv>../../.blob,j=x/a.csv,k=x/a.csv"
  })
  void refusesAFileInTwoPartitions(String file, String links, String firstPath, String secondPath)
      throws IOException {
    writeFile(file, "id\n1\n2\n");
    writeFile("day=3/a.csv", "id\n1\n3\n");
    createLinks(directory, links);
    for (String path : List.of(firstPath, secondPath)) {
      run("profile", directory).assertFailure(2, path);
      run("profile", directory, "--no-partition-columns").assertFailure(2, path);
      run("profile", directory, "--equal-files=distinct").assertFailure(2, path);
      run("profile", directory, "--where", "day != '3'").assertFailure(2, path);
    }
    assertThat(profile(directory, "--where", "day = '3'")).isEqualTo("FD ->1;UCC 0");
  }

  @Test
  void refusesAHardLinkInTwoPartitions() throws IOException {
    writeFile("day=1/a.csv", "id\nk\n");
    Files.createLink(
        Files.createDirectory(directory.resolve("day=2")).resolve("a.csv"),
        directory.resolve("day=1/a.csv"));
    run("profile", directory).assertFailure(2, "the same file as");
    assertRows(List.of(directory, "--expect-shards=2", "--equal-files=distinct"), "k,1", "k,2");
  }

  @Test
  void readsASharedLinkTargetInEachPartitionOnRequest() throws IOException {
    writeFile("blobs/1", "id\nk\n");
    createLinks(
        directory,
        "day=1/a.csv>../blobs/1 day=2/a.csv>../blobs/1 day=2/latest.csv>a.csv current>day=2 day=3>day=1");
    assertRows(
        List.of(directory, "--expect-shards=3", "--equal-files=distinct"), "k,1", "k,2", "k,3");
  }

  @Test
  void acceptsOneFileInAManifestOnceForEachPartition() throws IOException {
    writeFile("data/worker-0/t/.blob", "id\n1\n");
    createLinks(
        directory.resolve("data/worker-0/t"),
        "day=1/a.csv>../.blob day=2/a.csv>../.blob day=2/b.csv>a.csv");
    String template =
        """
        {"shards": [
          {"id": "a", "locations": [{"worker": "worker-0", "path": "t/day=2/a.csv"}]},
          {"id": "b", "locations": [{"worker": "worker-0", "path": "t/PATH"}]}]}
        """;
    Path manifest = directory.resolve("manifest.json");
    try (ClusterFixture cluster = ClusterFixture.start(directory)) {
      cluster
          .runCommand("snapshot", "create", "a", "--path", "t", "--expect-shards", 2)
          .assertFailure(2, "the same file as");
      Files.writeString(manifest, template.replace("PATH", "day=1/a.csv"));
      cluster.runCommand("snapshot", "create", "b", "--manifest", manifest).assertSuccess();
      Files.writeString(manifest, template.replace("PATH", "day=2/b.csv"));
      cluster
          .runCommand("snapshot", "create", "c", "--manifest", manifest)
          .assertFailure(2, "twice");
    }
  }

  /** The traversal first reaches the last day through 45 links. Linux resolves at most 40. */
  @Test
  void readsALongChainOfLinksThroughAPatternThatOmitsThem() throws IOException {
    for (int day = 10; day < 55; day++) {
      writeFile("day=" + day + "/a.csv", "id\nk\n");
      createLinks(directory, "day=%d/next>../day=%d".formatted(day, day + 1));
    }
    writeFile("day=55/a.csv", "id\nk\n");
    run("profile", directory).assertFailure(2, "link");
    assertThat(profile(directory.resolve("*/*.csv"))).isEqualTo("FD ->0;UCC 1");
  }

  @Test
  void refusesATableToWhichLinksAddOverAMillionPaths() throws IOException {
    for (int index = 0; index <= 1000; index++) {
      writeFile("data/" + index + ".csv", "id\n" + index + "\n");
      createLinks(directory, "view" + index + ">data");
    }
    run("profile", directory).assertFailure(2, "more than the limit of 1000000 paths");
    assertThat(profile(directory.resolve("data"))).isEqualTo("UCC 0");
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
