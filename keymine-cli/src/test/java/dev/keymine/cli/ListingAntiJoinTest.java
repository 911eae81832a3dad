package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the anti-joins of docs/rules.md on the listings of CSV and Parquet files. */
class ListingAntiJoinTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {",", "id,city", "--,----", ""})
  void countsSkippedLayoutRows(String layoutRow) throws Exception {
    String content = "id,city\n#\n1,Oslo\n#\n#\n2,Rome\n1,Oslo\n3,Bern\n#\n";
    assertThat(listRemainingIds(content.replace("#", layoutRow))).containsExactly(1, 2, 3);
  }

  @Test
  void countsSkippedBlankLinesOfASingleColumn() throws Exception {
    assertThat(listRemainingIds("id\n1\n\n2\n1\n3\n")).containsExactly(1, 2, 3);
  }

  /** Unless the query sets them, DuckDB detects the quote {@code '} or the comment {@code #}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,city\n1,'s-Hertogenbosch\n2,Forli'\n1,Oslo\n3,Bern\n",
        "id,city\n1,Oslo\n#,\n2,Rome\n1,Oslo\n3,Bern\n",
        "id,city\n1,Oslo\n#4,Bonn\n2,Rome\n1,Oslo\n3,Bern\n"
      })
  void readsTheRowsInTheDialectOfTheListing(String content) throws Exception {
    assertThat(listRemainingIds(content)).containsExactly(1, 2, 3);
  }

  @Test
  void countsSplitsThatHaveOnlyLayoutRows() throws Exception {
    StringBuilder content = new StringBuilder("id,city\n");
    for (int id = 0; id < 10_000; id++) {
      content.append(
          "%d,Oslo\n%s%d,Rome\n".formatted(id, "id,city\n".repeat(id == 7000 ? 600_000 : 1), id));
    }
    assertThat(listRemainingIds(content.toString()))
        .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"_row,city", "_shard,city", "_row,__row", "_ROW,__Row"})
  void joinsOnThePositionDespiteTableColumnsOfItsName(String columnNames) throws Exception {
    assertThat(listRemainingIds("id," + columnNames + "\n1,2,2\n2,3,3\n1,4,4\n3,5,5\n"))
        .containsExactly(1, 2, 3);
  }

  @Test
  void renamesOnlyTheTableColumnsWithReservedNames() throws Exception {
    Path table =
        Files.writeString(
            directory.resolve("a.csv"), "id,_row,__row,_KEEP,_keep\n1,a,a,a,a\n1,b,b,b,b\n");
    assertThat(
            CommandResult.runCommand(Map.of(), "violations", table, "--header", "--lhs=id")
                .assertSuccess())
        .startsWith("_group,_shard,_row,_keep,id,___row,__row,__KEEP,___keep\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"file_row,city", "ordinality,city"})
  void numbersTheRowsDespiteColumnsWithCommonNames(String columnNames) throws Exception {
    assertThat(listRemainingIds("id," + columnNames + "\n1,9,a\n2,3,b\n1,1,c\n3,2,d\n"))
        .containsExactly(1, 2, 3);
  }

  @Test
  void readsTheHeadersAfterAnEmptyFile() throws Exception {
    Files.writeString(createPartition().resolve("0.csv"), "");
    assertThat(listRemainingIds("id,city\n1,Oslo\n2,Rome\n1,Oslo\n3,Bern\n"))
        .containsExactly(1, 2, 3);
  }

  @Test
  void keepsEmptyStrings() throws Exception {
    Files.writeString(createPartition().resolve("a.csv"), "id,city\n1,\"\"\n2,\n1,Oslo\n");
    assertThat(listRemainingValues("-- For CSV files", "city", "--header"))
        .containsExactlyInAnyOrder("", null);
  }

  @Test
  void keepsTheValuesOfParquetFilesWithWiderTypes() throws Exception {
    assertThat(listRemainingWeights("7", "0.4::DOUBLE")).containsExactlyInAnyOrder("7", "0.4");
  }

  /** No type of DuckDB has the values of both files. */
  @Test
  void keepsALargeIntegerBesideAFileOfDoubles() throws Exception {
    assertThat(listRemainingWeights("9007199254740993", "0.4::DOUBLE"))
        .contains("9007199254740993");
  }

  /** Each weight is an SQL expression, and is in its own file. */
  private List<@Nullable String> listRemainingWeights(String firstWeight, String secondWeight)
      throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT 1 AS id, %2$s AS weight) TO '%1$s/a.parquet';
          COPY (SELECT unnest([1, 2]) AS id, %3$s AS weight) TO '%1$s/b.parquet'
          """
              .formatted(createPartition(), firstWeight, secondWeight));
    }
    return listRemainingValues("-- DuckDB, for Parquet files", "weight");
  }

  /** The files are in a partition directory, so that their batches are projected. */
  private Path createPartition() throws Exception {
    return Files.createDirectories(directory.resolve("shipments/day=1"));
  }

  private List<Integer> listRemainingIds(String content) throws Exception {
    Files.writeString(createPartition().resolve("a.csv"), content);
    return listRemainingValues(
            "-- For CSV files", "id", "--header", "--skip-lines=0", "--layout-rows=skip")
        .stream()
        .filter(id -> id != null && id.matches("\\d+"))
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  /** Runs the query of the manual that starts with {@code comment}. */
  private List<@Nullable String> listRemainingValues(
      String comment, String columnName, String... options) throws Exception {
    Path listing = directory.resolve("stale.parquet");
    List<Object> arguments =
        new ArrayList<>(List.of("violations", directory.resolve("shipments"), "--lhs=id"));
    arguments.addAll(List.of("--minority-only", "--output", listing));
    arguments.addAll(List.of(options));
    CommandResult.runCommand(Map.of(), arguments.toArray()).assertSuccess();
    String manual = Files.readString(Path.of(System.getProperty("keymine.root"), "docs/rules.md"));
    int queryOffset = manual.indexOf(comment);
    String query =
        manual
            .substring(queryOffset, manual.indexOf(';', queryOffset))
            .replace("shipment_id", "id")
            .replace("shipments/", createPartition() + "/")
            .replace("stale.parquet", listing.toString());
    List<String> queries = List.of(query);
    if (query.contains("$file")) {
      try (Stream<Path> files = Files.list(createPartition())) {
        queries = files.map(file -> query.replace("$file", "'" + file + "'")).toList();
      }
    }
    List<@Nullable String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (String fileQuery : queries) {
        try (ResultSet rows = statement.executeQuery(fileQuery)) {
          while (rows.next()) {
            values.add(rows.getString(columnName));
          }
        }
      }
    }
    return values;
  }
}
