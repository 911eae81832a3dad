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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the anti-join of docs/rules.md on the listings of CSV files. */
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

  /** The file is in a partition directory, so that its batches are projected. */
  private List<Integer> listRemainingIds(String content) throws Exception {
    Path table = directory.resolve("shipments");
    Path partition = Files.createDirectories(table.resolve("day=1"));
    Files.writeString(partition.resolve("a.csv"), content);
    Path listing = directory.resolve("stale.parquet");
    CommandResult.runCommand(
            Map.of(),
            "violations",
            table,
            "--header",
            "--skip-lines=0",
            "--layout-rows=skip",
            "--lhs=id",
            "--minority-only",
            "--output",
            listing)
        .assertSuccess();
    String manual = Files.readString(Path.of(System.getProperty("keymine.root"), "docs/rules.md"));
    int queryOffset = manual.indexOf("-- For CSV files");
    String query =
        manual
            .substring(queryOffset, manual.indexOf(';', queryOffset))
            .replace("shipments/", partition + "/")
            .replace("stale.parquet", listing.toString());
    List<Integer> ids = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        if (rows.getString("id") instanceof String id && id.matches("\\d+")) {
          ids.add(Integer.valueOf(id));
        }
      }
    }
    return ids.stream().sorted().toList();
  }
}
