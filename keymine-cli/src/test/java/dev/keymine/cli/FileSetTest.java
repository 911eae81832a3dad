package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which plain files form a table. Each layout is read from a local directory, from a worker's disk
 * and from S3. A layout lists paths: each has one row of its own, or the content after a colon.
 */
class FileSetTest {
  private static final String UUID = "5f0c1d2e-77aa-4b1c-9d3e-0a1b2c3d4e5f";
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  @TempDir static Path directory;
  private static ClusterFixture cluster;
  private static MinioServer minio;

  @BeforeAll
  static void startServers() throws Exception {
    minio = new MinioServer(directory.resolve("minio"));
    Files.writeString(directory.resolve("contract.yml"), "min_rows: 1\n");
    cluster = ClusterFixture.start(directory);
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (var _ = minio;
        var _ = cluster) {
      // Closes whichever have started.
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          part-00000.csv part-00002.csv _SUCCESS: .part-00000.csv.crc:x _metadata:x |             |2
          day=1/part-0.csv day=1/part-2.csv _SUCCESS:                               |day=1        |2
          day=1/h=0/part-0.csv day=1/h=0/part-2.csv _SUCCESS:                       |*/*/*.csv    |2
          day=1/part-00000-UUID.c000.csv day=1/part-00007-UUID.c000.csv             |             |2
          part-0.csv part-2.csv _spark_metadata/0:{'path':'file:///t/part-0.csv'}\\n{'path':'file:///t/part-2.csv'}||2
          part-0.csv part-1.csv part-2.csv                                          |part-[02].csv|2
          disk0/part-0.csv disk1/part-1.csv disk0/part-2.csv                        |             |3
          part-0-0.csv part-0-1.csv part-1-0.csv part-2-0.csv part-2-1.csv          |             |5
          part-20270108.csv part-20270111.csv 000000_0.csv 000000_0_copy_1.csv      |             |4
          a.csv b.csv ._a.csv:x _empty.csv: _notes.txt:x .ipynb_checkpoints/a.csv   |             |2
          a.csv _unknown.csv                                                        |[!_.]*       |1
          a.csv b.txt._COPYING_                                                     |*.csv        |1
          t/a.csv _temporary/0/b.csv                                                |t            |1
          p-tid-1-a.csv p-tid-2-a.csv _started_2: _committed_2:{'added':['p-tid-2-a.csv'],'removed':['p-tid-1-a.csv']}||1
          d=1/p-tid-1-a.csv d=1/p-tid-1-b.csv d=1/old.csv d=1/_committed_1:{'added':['p-tid-1-a.csv'],'removed':[]}|*/*.csv|2
          a.csv b.csv _committed_vacuum7:{'added':[],'removed':['b.csv']}           |             |1
          base_0000002/000000_0 delta_0000001_0000001_0000/000000_0                 |base_0000002 |1
          n/a.csv n/.cache/a.csv .ipynb_checkpoints/a.csv .snapshot/h/n/a.csv _c/offsets/0:v1||1
          n/a.csv _unknown/a.csv __MACOSX/n/._a.csv:x                               |[!_.]*/*.csv |1
          a.csv .history/b.csv a.csv.tmp old.csv.bak notes.txt.part                 |*.csv        |1
          a.csv b.tsv c.CSV d.csv.1 000000_0                                        |             |5
          store-03.csv store-07.csv store-12.csv day-1.csv day-2.csv day-4.csv      |             |6
          hour-00.csv hour-03.csv hour-06.csv chunk_0.csv chunk_1000.csv            |             |5
          d=1/part.0.csv d=1/part.2.csv d=2/part.1.csv                              |             |3
          a/x-0-of-1.csv b/x-0-of-2.csv b/x-1-of-2.csv b/y-0-of-1.csv               |             |4
          08/h-3.csv 08/h-4.csv 09/h-0.csv 09/h-1.csv                               |             |4
          d=1/part.0.csv d=1/part.2.csv d=2/part.1.csv                              |d=1          |2
          x-1-of-3.csv.gz: x-2-of-3.csv x-3-of-3.csv                                |             |2
          0.part 1.part                                                             |             |2
          000000_0 .000000_0.Xy12ab .env.sample _notes:x _SUCCESS:x _c/offsets/0:v1 |             |1
          a.csv _a.csv.bak _notes.txt:notes\\nid _old/a.csv.orig                    |             |1
          z=/a.csv z=none/a.csv z=__HIVE_DEFAULT_PARTITION__/a.csv                  |             |3
          code=01/a.csv code=1/a.csv code=A/a.csv code=NULL/a.csv                   |             |4
          """)
  void readsAWholeTable(String layout, @Nullable String pattern, long expectedRowCount)
      throws IOException {
    for (CommandResult result : readEverywhere(writeTable(layout), pattern)) {
      assertThat(result.parseOutput().getLong("row_count")).isEqualTo(expectedRowCount);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          part-00000.csv part-00002.csv                                   |        |part-00001*
          d=1/part-0.csv d=1/part-2.csv d=2/part-1.csv                    |*/*.csv |d=1/part-1*
          a/part-0.csv a/part-2.csv b/part-0.csv b/part-1.csv b/part-2.csv|        |gap in the numbers
          part-00000-UUID-c000.csv part-00002-UUID-c000.csv               |        |no _SUCCESS
          d=1/x-0-of-2.csv d=2/x-1-of-2.csv                               |        |x-1-of-2.csv
          a.csv _temporary/0/b.csv                                        |*.csv   |_temporary
          d=1/h=1/a.csv _temporary/0/d=1/b.csv _SUCCESS:                  |d=1/h=1 |_temporary
          d=1/a.csv d=2/_temporary/0/b.csv                                |**/*.csv|d=2/_temporary
          a.csv b.csv._COPYING_                                           |        |_COPYING_
          d=1/a.csv d=2/b.csv._COPYING_                                   |*/*.csv |_COPYING_
          a.csv _unknown.csv                                              |*.csv   |_unknown.csv
          d=1/a.csv d=2/.b.CSV                                            |        |.b.CSV
          east/a.csv _unknown/d=1/a.csv                                   |        |_unknown/d=1/a.csv
          north/2027/a.csv _unknown/2027/a.csv                            |        |_unknown/2027/a.csv
          east.org/a.csv _other.org/a.csv                                 |        |_other.org/a.csv
          east/a.csv _unknown/a.csv                                       |*/*.csv |_unknown/a.csv
          a.csv _x/_y/_b.csv                                              |        |_x/_y/_b.csv
          east/a.csv .net/a.csv                                           |        |.net/a.csv
          east/000000_0 _unknown/000001_0                                 |        |_unknown/000001_0
          x-0-of-2.csv x-1-of-2.csv x-0-of-1.csv                          |        |earlier run
          x-0-of-2.csv x-1-of-2.csv x-2-of-2.csv                          |        |earlier run
          x-0-of-2-a1.csv x-1-of-2-b2.csv x-0-of-2-c3.csv x-1-of-2-d4.csv |        |earlier run
          east.csv west.csv.part                                          |        |still being written
          west.csv.tmp                                                    |        |still being written
          east.csv west.csv.crdownload                                    |*.csv   |a copy is running
          east.csv .west.csv.Xy12ab                                       |        |a copy is running
          east.csv west.csv.3Fa9B2c1                                      |        |extension differs
          east.csv west.uploading                                         |        |extension differs
          east.log west.log.new                                           |        |extension differs
          shard-00.csv shard-01.csv shard-03.csv shard-04.csv             |        |shard-02*
          d=1/t_shard1.csv d=1/t_shard3.csv d=2/t_shard1.csv              |        |t_shard2*
          export-000000000000.csv export-000000000002.csv                 |        |export-000000000001*
          08/h-0.csv 08/h-2.csv 09/h-0.csv 09/h-1.csv 09/h-2.csv          |        |gap in the numbers
          d=1/data.csv d=2/data.csv._COPYING_                             |d=*/data.csv|_COPYING_
          d=1/data.csv d=2/data.csv.part                                  |d=*/data.csv|a copy is running
          east/data.csv west/.data.csv.Xy12ab                             |*/data.csv|a copy is running
          d=1/x/data.csv d=2/_temporary/0/x/data.csv                      |*/x/data.csv|d=2/_temporary
          d=1/x/data.csv d=2/x/data.csv.part                              |*/x/data.csv|a copy is running
          000000_0 000001_0.tmp                                           |        |still being written
          north south.filepart                                            |        |still being written
          log.1799000000001 log.1799000000002.tmp                         |        |still being written
          0000_part_00 0001_part_00.3Fa9B2c1                              |        |extension differs
          000000_0 .000001_0.Xy12ab                                       |        |a copy is running
          north/000000_0 _unknown/000000_0.gz:x                           |        |_unknown/000000_0.gz
          north/2027_12_abcde _unknown/2027_13_xkq7z:x                    |        |_unknown/2027_13
          north.csv _unknown.txt                                          |        |_unknown.txt
          a.csv _u/a.txt:id\\n _u/b.txt _u/c.txt:notes\\nmore               |        |_u/b.txt
          a.csv _u/b.txt:id\\n _u/a.txt:notes\\nmore _u/c.txt               |        |_u/c.txt
          000001_0_copy_1 _000003_0_copy_1:x                              |        |_000003_0
          20270101-north _20270103-south:x                                |        |_20270103
          a.csv .b.txt                                                    |        |.b.txt
          east/a.csv .net/a.txt                                           |        |.net/a.txt
          east/t.csv west/_temporary/0/t.csv                              |*/t.csv |west/_temporary
          eu/d=1/a.csv us/_temporary/0/d=1/a.csv                          |*/d=1/*.csv|us/_temporary
          eu/x/y/a.csv us/_temporary/0/x/y/a.csv                          |*/x/y/a.csv|us/_temporary
          east/r-0 west/_temporary/0/r-1                                  |*/r-0   |west/_temporary
          east/t.csv west/_temporary/0/t.csv.tmp                          |*/t.csv |west/_temporary
          east/t/a.csv _temporary/0/west/t/a.csv                          |*/t     |_temporary
          north _unknown                                                  |        |_unknown
          a.csv _unknown/000000_0                                         |        |_unknown/000000_0
          a.csv a_corrected.csv                                           |        |copy of
          d=1/a.csv:id\\n1 d=1/b.csv:id\\n1                               |        |equal content
          d=1/p-tid-1-a.csv d=1/_started_1:                               |*/*.csv |_started_1
          p-tid-1-a.csv _committed_1:{'added':['p-tid-1-a.csv','b.csv'],'removed':[]}||b.csv: the file is missing
          p-tid-1-a.csv _committed_1:                                     |        |_committed_1
          base_0000002_v0000031/000000_0 delta_0000001_0000001/000000_0   |        |transactional
          000000_0 base_0000002/000000_0                                  |000000_0 base_0000002|transactional
          d=1/delta_0000001_0000001_0000/000000_0                         |*/*/*   |transactional
          m=01/a.csv m=1/a.csv m=__HIVE_DEFAULT_PARTITION__/a.csv         |        |m=01
          y=1/m=1.50/a.csv y=2/m=1.5/a.csv                                |*/*/*   |--partition-columns y,m
          z=NULL/a.csv z=__HIVE_DEFAULT_PARTITION__/a.csv z=east/a.csv    |        |z=NULL
          b=True/a.csv b=true/a.csv                                       |        |b=True
          d=2027-1-8/a.csv d=2027-01-08/a.csv                             |        |d=2027-1-8
          t=2027-01-08T09%3A00/a.csv t=2027-01-08%2009%3A00%3A00.0/a.csv  |        |two spellings
          Day=1/a.csv day=2/a.csv                                         |        |only in case
          """)
  void refusesAnIncompleteOrDoubledTable(String layout, @Nullable String pattern, String message)
      throws IOException {
    readEverywhere(writeTable(layout), pattern).forEach(result -> result.assertFailure(2, message));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          part-0.csv part-2.csv             |           |--expect-shards=2                       |2
          a.csv b.csv _temporary/0/c.csv    |a.csv b.csv|--expect-shards=2                       |2
          a.csv b.csv c.csv._COPYING_       |a.csv b.csv|--expect-shards=2                       |2
          a.csv _b.csv                      |a* _b.csv  |--expect-shards=any                     |2
          a.csv a_old.csv                   |           |--expect-shards=2 --equal-files=distinct|2
          a.csv:id\\n1 b.csv:id\\n1         |           |--equal-files=distinct                  |2
          a.csv:id\\n1 b.csv:id\\n1         |           |--equal-files=replicas                  |1
          base_1/a base_2/a delta_3_3/a     |base_2 delta_3_3|--expect-shards=2                  |2
          d=1/a.csv:id\\n1 d=2/a.csv:id\\n1 |           |--equal-files=replicas --no-partition-columns --expect-shards=2|2
          x-0-of-1.csv x-0-of-2.csv x-1-of-2.csv|       |--expect-shards=3                       |3
          a.csv b.log                       |* b.log    |--expect-shards=any                     |2
          a.csv b.log                       |a.csv b.log|--expect-shards=2                       |2
          a.csv.tmp b.csv.tmp               |a.csv.tmp b.csv.tmp|--expect-shards=2               |2
          a.csv _x/d=1/y/a.csv              |* _x       |--no-partition-columns                  |2
          m=01/a.csv m=1/a.csv              |           |--partition-columns=m                   |2
          m=01/a.csv m=1/a.csv m=2/a.csv    |           |--where=m=2                             |1
          d=1/a.csv d=2/_temporary/b.csv    |           |--where=d=1                             |1
          """)
  void acceptsTheAdviceOfARefusal(
      String layout, @Nullable String patterns, String options, long expectedRowCount)
      throws IOException {
    for (CommandResult result :
        readEverywhere(writeTable(layout), patterns, options.split(" ", -1))) {
      assertThat(result.parseOutput().getLong("row_count")).isEqualTo(expectedRowCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "day=1/a.csv day=1_$folder$: day=2_$folder$: day=3: _temporary_$folder$:,",
    "day=1/h=1/a.csv day=1/h=1_$folder$: day=1/h=2:,day=*/*"
  })
  void countsNoDirectoryMarkerAsAShard(String layout, @Nullable String pattern) throws IOException {
    readEverywhere(writeTable(layout), pattern, "--expect-shards=1")
        .forEach(CommandResult::assertSuccess);
  }

  @ParameterizedTest
  @CsvSource({"v1.4.1,2", "v1.5.1,0"})
  void refusesANullPartitionOnlyOfAnEarlierDuckDb(String version, int expectedStatus)
      throws IOException {
    Path source = Path.of("src/test/resources/tables/struct-key.parquet");
    String table = "duckdb-" + version;
    Files.writeString(
        Files.createDirectories(getRoot().resolve(table + "/z=NULL")).resolve("a.parquet"),
        Files.readString(source, StandardCharsets.ISO_8859_1).replace("v1.5.1", version),
        StandardCharsets.ISO_8859_1);
    minio.putDirectory(table, getRoot().resolve(table));
    assertThat(readEverywhere(table, null))
        .map(CommandResult::exitStatus)
        .containsOnly(expectedStatus);
    readEverywhere(table, null, "--partition-columns=z").forEach(CommandResult::assertSuccess);
    readEverywhere(table, "z=NULL").forEach(CommandResult::assertSuccess);
  }

  @Test
  void ignoresAHiddenLinkThatThePatternCannotMatch() throws IOException {
    String table = writeTable("a.csv");
    Files.createSymbolicLink(getRoot().resolve(table + "/_previous"), Path.of("absent"));
    checkLocally(listPaths(table, "*.csv")).assertSuccess();
  }

  @Test
  void refusesAHiddenDanglingLinkOnlyWithTheExtensionOfAShard() throws IOException {
    String table = writeTable("a.csv");
    Files.createSymbolicLink(getRoot().resolve(table + "/.notes.txt"), Path.of("absent"));
    checkLocally(List.of(table)).assertSuccess();
    Files.createSymbolicLink(getRoot().resolve(table + "/_b.csv"), Path.of("absent"));
    checkLocally(List.of(table)).assertFailure(2, "_b.csv");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          part-0.csv part-1.csv part-2.csv                            |part-1.csv|3
          x-0-of-2.csv x-1-of-2.csv                                   |x-0-of-2.csv|2
          b.csv c.csv _committed_1:{'added':['c.csv'],'removed':['b.csv']}|b.csv|1
          b.csv c.csv _committed_1:{'added':['c.csv'],'removed':['b.csv']}|c.csv|1
          """)
  void judgesALinkedFileByItsOwnName(String layout, String target, long expectedRowCount)
      throws IOException {
    String table = writeTable(layout);
    Files.createSymbolicLink(getRoot().resolve(table + "/alias.csv"), Path.of(target));
    assertThat(checkLocally(List.of(table)).parseOutput().getLong("row_count"))
        .isEqualTo(expectedRowCount);
  }

  @Test
  void omitsTheParquetSummariesThatAShellExpanded() throws IOException {
    checkLocally(expandGlob(writeTable("a.csv _metadata:x _common_metadata:y"), "*"))
        .assertSuccess();
  }

  @Test
  void refusesAFilterThatSelectsOneOfTwoSpellings() throws IOException {
    String table = writeTable("z=NULL/a.csv z=__HIVE_DEFAULT_PARTITION__/a.csv");
    readEverywhere(table, null, "--where", "z IS NULL")
        .forEach(result -> result.assertFailure(2, "z=NULL"));
  }

  @Test
  void requiresAStatementOnlyForASnapshot() throws IOException {
    String table = writeTable("a.csv b.csv");
    createSnapshot(List.of(table)).assertFailure(2, "--expect-shards any");
    createSnapshot(List.of("s3://lake/" + table)).assertFailure(2, "--expect-shards any");
    createSnapshot(List.of("s3://lake/" + table + "/a.csv")).assertSuccess();
    readEverywhere(table, null, "--expect-shards=3")
        .forEach(result -> result.assertFailure(2, "Found 2 shards"));

    String countedTable = writeTable("x-1-of-2.csv x-2-of-2.csv");
    createSnapshot(List.of(countedTable)).assertSuccess();
    createSnapshot(List.of("s3://lake/" + countedTable)).assertSuccess();
    createSnapshot(List.of(countedTable, table)).assertFailure(2, "--expect-shards any");
  }

  @Test
  void inspectsTheDirectoryOfPathsThatAShellExpanded() throws IOException {
    String table =
        writeTable(
            "a.csv b.csv c.csv _SUCCESS: _committed_1:{'added':[],'removed':['c.csv']} _temporary/0/d.csv");
    checkLocally(listPaths(table, "a.csv b.csv")).assertFailure(2, "_temporary");
    Path root = getRoot().resolve(table);
    Files.move(root.resolve("_temporary"), directory.resolve("removed"));
    assertThat(
            checkLocally(listPaths(table, "_SUCCESS _committed_1 a.csv b.csv c.csv"))
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"part-0.csv part-2.csv,part-3.csv", "x-1-of-3.csv x-3-of-3.csv,x-2-of-3.csv"})
  void refusesAMissingNumberIfThePathsAreAllOfTheDirectory(String names, String otherName)
      throws IOException {
    checkLocally(listPaths(writeTable(names), names)).assertFailure(2, "the file is missing");
    checkLocally(listPaths(writeTable(names + " " + otherName), names)).assertSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv a.csv.bak b.csv                                  |*      |copy of
          a.csv a(1).csv notes.txt                               |*.csv  |copy of
          a.csv b.csv c.csv.part                                 |*.csv  |a copy is running
          a.csv b.csv c.csv.part                                 |*      |still being written
          a.csv b.csv .c.csv                                     |[!.]*  |.c.csv
          train-0-of-3.csv train-1-of-3.csv test-0-of-1.csv      |train-*|train-2-of-3.csv
          part-0.csv part-2.csv other.csv                        |part-* |part-1*
          p-tid-1-a.csv _started_1:                              |*      |uncommitted
          a.csv b.csv _committed_1:{'added':['c.csv'],'removed':[]}|*.csv|c.csv: the file is missing
          a.csv b.csv _committed_1:{'added':['c.csv'],'removed':[]}|*    |c.csv: the file is missing
          """)
  void refusesThePathsThatAShellExpanded(String layout, String glob, String message)
      throws IOException {
    List<String> paths = expandGlob(writeTable(layout), glob);
    checkLocally(paths).assertFailure(2, message);
    createSnapshot(paths, "--expect-shards=any").assertFailure(2, message);
  }

  @Test
  void ignoresAMissingFileThatTheShellWouldNotHaveMatched() throws IOException {
    String table =
        writeTable("a1.csv a2.csv b1.csv _committed_1:{'added':['b2.csv'],'removed':[]}");
    checkLocally(expandGlob(table, "a*")).assertSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          p-tid-2-a.csv p-tid-1-a.csv _committed_2:{'added':['p-tid-2-a.csv'],'removed':['p-tid-1-a.csv']}|_committed_2||1
          p-tid-1-a.csv p-tid-1-b.csv _committed_1:{'added':['p-tid-1-a.csv'],'removed':[]}|p-tid-1-b.csv||1
          p-tid-1-a.csv _started_1: _committed_1:{'added':['p-tid-1-a.csv'],'removed':[]}|_committed_1||1
          a.csv _committed_1:{'added':['b.csv'],'removed':[]} _committed_2:{'added':[],'removed':['b.csv']}|_committed_2||1
          a.csv b.csv _committed_1:{'added':[],'removed':['b.csv']}|_committed_1|a.csv b.csv|1
          d=1/part-0.csv d=1/part-2.csv _SUCCESS:|_SUCCESS|     |2
          d=1/part-0.csv d=1/part-2.csv _SUCCESS:|_SUCCESS|d=1  |2
          d=1/part-0.csv d=1/part-2.csv _SUCCESS:|_SUCCESS|*/*  |2
          a.csv _spark_metadata/0:{'path':'file:///t/a.csv','size':5}|_spark_metadata||1
          a.csv b.csv _spark_metadata/0:{'path':'/t/a.csv'}\\n{'path':'/t/b.csv'}|b.csv||2
          d=1/a.csv d=2/b.csv _spark_metadata/0:{'path':'/t/d=1/a.csv'}\\n{'path':'/t/d=2/b.csv'}|_spark_metadata|d=1|1
          part-0.csv part-1.csv part-2.csv       |part-1.csv|part-0.csv part-2.csv|2
          """)
  void readsATableWithAnEntryOnAnotherWorker(
      String layout, String movedName, @Nullable String patterns, long expectedRowCount)
      throws IOException {
    assertThat(createSpreadSnapshot(layout, movedName, patterns).parseOutput().getLong("row_count"))
        .isEqualTo(expectedRowCount);
  }

  @ParameterizedTest
  @CsvSource({
    "p-tid-1-a.csv _started_1:,_started_1,,uncommitted",
    "a.csv p-tid-1-a.csv _started_1:,_started_1,a.csv p-tid-1-a.csv,uncommitted",
    "a.csv _unknown.csv,_unknown.csv,,would be omitted",
    "d=1/a.csv _temporary/0/b.csv,_temporary,d=1,_temporary",
    "d=1/a.csv _temporary/0/b.csv,_temporary,*/*.csv,_temporary"
  })
  void refusesATableForAnEntryOnAnotherWorker(
      String layout, String movedName, @Nullable String patterns, String message)
      throws IOException {
    createSpreadSnapshot(layout, movedName, patterns).assertFailure(2, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv b.csv _spark_metadata/0:{'path':'/t/a.csv'}         |_spark_metadata|     |does not list
          d=1/a.csv d=1/b.csv _spark_metadata/0:{'path':'/t/d=1/a.csv'}|_spark_metadata|d=1|does not list
          a.csv _spark_metadata/0:{'path':'/t/a.csv','size':9}      |_spark_metadata|     |has 5 bytes
          a.csv _spark_metadata/0:{'path':'/t/a.csv'}\\n{'path':'/t/b.csv'}|_spark_metadata||b.csv: the file is missing
          a.csv b.csv _delta_log/0.json:x                           |_delta_log     |*.csv|a Delta table
          x/d=1/a.csv x/_delta_log/0.json:x                         |x/_delta_log   |*/d=1|a Delta table
          d=1/a.csv .hoodie/hoodie.properties:x                     |.hoodie        |     |a Hudi table
          data/a.csv metadata/v1.metadata.json:x                    |metadata       |data |an Iceberg table
          east/a.csv .net/2.csv                                     |.net           |     |would be omitted
          a.csv .b.csv.Xy12ab                                       |.b.csv.Xy12ab  |     |a copy is running
          a.csv .a.csv.Xy12ab                                       |.a.csv.Xy12ab  |     |a copy is running
          a.csv a.csv.part                                          |a.csv.part     |*.csv|a copy is running
          """)
  void appliesALogOrAHiddenEntryToTheFilesOfAnotherWorker(
      String layout, String movedName, @Nullable String patterns, String message)
      throws IOException {
    createSpreadSnapshot(layout, movedName, patterns).assertFailure(2, message);
  }

  @Test
  void inspectsAHiddenDirectoryWithACycleOfLinks() throws IOException {
    String table = writeTable("a.csv _x/notes.txt:x");
    Files.createSymbolicLink(getRoot().resolve(table + "/_x/self"), Path.of("."));
    Files.createSymbolicLink(getRoot().resolve(table + "/_x/parent"), Path.of(".."));
    checkLocally(List.of(table)).assertSuccess();
  }

  @ParameterizedTest
  @CsvSource({".venv/bin/python,0", "_build/x/latest,0", "_unknown/2028,2", "_unknown/000001_0,2"})
  void refusesADanglingLinkInAHiddenDirectoryOnlyWithTheNameOfData(String path, int expectedStatus)
      throws IOException {
    String table = writeTable("north/2027/01/000000_0");
    Path link = getRoot().resolve(table).resolve(path);
    Files.createDirectories(link.getParent());
    Files.createSymbolicLink(link, Path.of("absent"));
    assertThat(checkLocally(List.of(table)).exitStatus()).isEqualTo(expectedStatus);
    assertThat(createSnapshot(List.of(table), "--expect-shards=1").exitStatus())
        .isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv.part", ".a.csv.Xy12ab", "a.csv._COPYING_", "_temporary/0/a.csv"})
  void refusesAnUnfinishedPartitionThatAShellOmitted(String name) throws IOException {
    String names = "d=1/a.csv d=2/a.csv";
    List<String> paths = listPaths(writeTable(names + " d=3/" + name), names);
    checkLocally(paths).assertFailure(2, "d=3/");
    checkLocally(paths, "--expect-shards=2").assertSuccess();
    checkLocally(listPaths(writeTable(names + " d=0/a.csv d=3/" + name), names)).assertSuccess();
  }

  @Test
  @ExpectedFailure(bug = "W122", message = "exit status")
  void refusesAnUnfinishedPartitionBesideTheOnlyOneThatAShellExpanded() throws IOException {
    List<String> paths =
        listPaths(writeTable("d=1/a.csv d=1/b.csv d=2/a.csv.part"), "d=1/a.csv d=1/b.csv");
    assertThat(checkLocally(paths).exitStatus()).as("exit status").isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a.csv b.csv _header.txt:id\\n", "000000_0 000001_0 _20270110_log:loaded\\n"})
  void ignoresAHiddenFileWithoutRows(String layout) throws IOException {
    checkLocally(List.of(writeTable(layout))).assertSuccess();
  }

  @Test
  void refusesAHiddenFileOfAnotherTypeOnAWorkerWithoutShards() throws IOException {
    assertThat(createSpreadSnapshot("a.csv _b.txt", "_b.txt", null).exitStatus())
        .as("exit status")
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x-0-of-1-a1.csv x-0-of-1-b2.csv",
        "run1/x-0-of-1-a1.csv run2/x-0-of-1-b2.csv",
        "run1/x-0-of-1.csv run2/x-0-of-2.csv run2/x-1-of-2.csv"
      })
  void takesSeveralSetsOfOnePrefixForNoStatement(String layout) throws IOException {
    String table = writeTable(layout);
    createSnapshot(List.of(table)).assertFailure(2, "Nothing states");
    createSnapshot(List.of(table), "--expect-shards=any").assertSuccess();
  }

  @Test
  void refusesTheDeletionsOfAHiveTableAsRows() throws IOException {
    readEverywhere(
            writeTable("base_5/a delete_delta_6_6/a"),
            "base_5 delete_delta_6_6",
            "--expect-shards=2")
        .forEach(result -> result.assertFailure(2, "deletions"));
  }

  @Test
  void refusesAPartialCopyAmongCountedPaths() throws IOException {
    String names = "a.csv b.csv._COPYING_";
    readEverywhere(writeTable(names), names, "--expect-shards=2")
        .forEach(result -> result.assertFailure(2, "_COPYING_"));
  }

  @Test
  void appliesTheOptionsOnWorkerProcesses() throws IOException {
    Path table = getRoot().resolve(writeTable("a.csv:id\\n1\\n2 b.csv:id\\n1\\n2"));
    TableLayoutTest.run("profile", table, "--workers=1").assertFailure(2, "equal content");
    assertThat(
            TableLayoutTest.profile(
                table, "--workers=1", "--equal-files=replicas", "--expect-shards=1"))
        .isEqualTo("UCC 0");
  }

  /** Returns the directory of the table, under the data root of a worker and in the bucket. */
  private static String writeTable(String layout) throws IOException {
    String table = "t" + TABLE_COUNT.incrementAndGet();
    int rowId = 0;
    for (String entry : layout.replace("UUID", UUID).split(" ", -1)) {
      String[] fields = entry.split(":", 2);
      Path file = getRoot().resolve(table).resolve(fields[0]);
      Files.createDirectories(file.getParent());
      Files.writeString(
          file,
          fields.length == 1
              ? "id\n" + rowId++ + "\n"
              : fields[1].replace('\'', '"').replace("\\n", "\n"));
    }
    minio.putDirectory(table, getRoot().resolve(table));
    return table;
  }

  private static CommandResult createSpreadSnapshot(
      String layout, String movedName, @Nullable String patterns) throws IOException {
    String table = writeTable(layout);
    Path target = directory.resolve("data/worker-1").resolve(table).resolve(movedName);
    Files.createDirectories(target.getParent());
    Files.move(getRoot().resolve(table).resolve(movedName), target);
    return createSnapshot(listPaths(table, patterns), "--expect-shards=any");
  }

  private static List<String> expandGlob(String table, String glob) throws IOException {
    List<String> paths = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(getRoot().resolve(table), glob)) {
      files.forEach(file -> paths.add(table + "/" + file.getFileName()));
    }
    return paths.stream().sorted().toList();
  }

  private static Path getRoot() {
    return directory.resolve("data/worker-0");
  }

  private static List<String> listPaths(String table, @Nullable String patterns) {
    return patterns == null
        ? List.of(table)
        : Stream.of(patterns.split(" ", -1)).map(pattern -> table + "/" + pattern).toList();
  }

  private static List<CommandResult> readEverywhere(
      String table, @Nullable String patterns, String... options) {
    List<String> paths = listPaths(table, patterns);
    String[] statedOptions =
        String.join(" ", options).contains("--expect-shards")
            ? options
            : Stream.concat(Stream.of(options), Stream.of("--expect-shards=any"))
                .toArray(String[]::new);
    return List.of(
        checkLocally(paths, options),
        createSnapshot(paths, statedOptions),
        createSnapshot(paths.stream().map(path -> "s3://lake/" + path).toList(), statedOptions));
  }

  private static CommandResult checkLocally(List<String> paths, String... options) {
    List<Object> command =
        new ArrayList<>(
            List.of("check", "--json", "--contract", directory.resolve("contract.yml")));
    paths.forEach(path -> command.add(getRoot().resolve(path)));
    command.addAll(List.of(options));
    return CommandResult.runCommand(Map.of(), command.toArray());
  }

  private static CommandResult createSnapshot(List<String> paths, String... options) {
    List<Object> command =
        new ArrayList<>(
            List.of("snapshot", "create", "s" + TABLE_COUNT.incrementAndGet(), "--json"));
    paths.forEach(path -> command.add("--path=" + path));
    if (paths.getFirst().startsWith("s3:")) {
      command.add("--s3-endpoint=" + minio.getEndpoint());
    }
    command.addAll(List.of(options));
    return cluster.runCommand(command.toArray());
  }
}
