package dev.keymine.report.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.TestResults;
import dev.keymine.report.TestTable;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresExportTest {
  private static final String LIST_CONSTRAINTS =
      "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype <> 'n' ORDER BY 1;";

  private static final String COMPARE_ROWS =
      "SELECT viewname AS joined FROM pg_views WHERE schemaname = 'public' \\gset\n"
          + "SELECT count(*) FROM ((TABLE :\"joined\" EXCEPT ALL TABLE %1$s) UNION ALL (TABLE %1$s EXCEPT ALL TABLE :\"joined\")) AS d;";
  private static PostgresServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    server = PostgresServer.start(directory);
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void makesPrimaryKeyOfBestKeyWithoutNulls() throws IOException {
    assertThat(
            runExport(TestTable.createOrderLines(), ResultFormat.SQL, "t", LIST_CONSTRAINTS)
                .lines())
        .containsExactly("PRIMARY KEY (\"order\", line)", "UNIQUE NULLS NOT DISTINCT (note)");
  }

  @Test
  void omitsConstraintsWhoseIndexRowCouldExceedTheLimit() throws IOException {
    byte[] noise = new byte[1600];
    new Random(1).nextBytes(noise);
    String longValue = HexFormat.of().formatHex(noise);
    TestTable table = TestTable.parse("id body", "1 short", "2 " + longValue, "3 other");
    assertThat(runExport(table, ResultFormat.SQL, "t", LIST_CONSTRAINTS).lines())
        .containsExactly("PRIMARY KEY (id)");
    assertThat(TestResults.format(ResultFormat.SQL, table.computeJudgedResult()))
        .contains(
            "-- Omitted, because its values could exceed the 2704 bytes of an index row: body");

    // Each value fits alone, and the pair does not.
    String first = longValue.substring(0, 1600);
    String second = longValue.substring(1600);
    TestTable pairs = TestTable.parse("a b", first + " " + second, first + " x", "y x");
    assertThat(runExport(pairs, ResultFormat.SQL, "t", LIST_CONSTRAINTS)).isEmpty();
  }

  @Test
  void enforcesNullModeOfJob() throws IOException {
    TestTable table = TestTable.parse("a", "1", "-");
    String insertNull = "INSERT INTO t VALUES (NULL); SELECT count(*) FROM t;";
    assertThatThrownBy(() -> runExport(table, ResultFormat.SQL, "t", insertNull))
        .hasMessageContaining("duplicate key");
    assertThat(runExport(table.withNullsDistinct(true), ResultFormat.SQL, "t", insertNull))
        .isEqualTo("3\n");
  }

  @Test
  void correctsTheRowEstimateOfDependentColumns() throws IOException {
    TestTable table =
        TestTable.parse(
            Stream.concat(
                    Stream.of("id postcode city"),
                    IntStream.range(0, 600)
                        .mapToObj(row -> row + " p" + row % 30 + " c" + row % 10))
                .toArray(String[]::new));
    String explain = "EXPLAIN SELECT * FROM t WHERE postcode = 'p7' AND city = 'c7';";
    assertThat(runExport(table, ResultFormat.SQL, "t", "ANALYZE t;" + explain))
        .contains(" rows=2 ");
    assertThat(runExport(table, ResultFormat.PG_STATISTICS, "t", explain)).contains(" rows=20 ");
  }

  @Test
  void decomposesIntoEntities() throws IOException {
    TestTable table = TestTable.createOrderLines();
    String query =
        "SELECT table_name, string_agg(column_name, ' ' ORDER BY ordinal_position) FROM information_schema.columns"
            + " WHERE table_schema = 'public' AND table_name NOT IN ('t', 't_joined') GROUP BY 1 ORDER BY 1;";
    assertThat(
            runExport(table, judgeOrderLines(table), ResultFormat.DECOMPOSITION, "t", query)
                .lines())
        .containsExactly(
            "t_customer|customer_name customer nation",
            "t_main|order line note",
            "t_nation|nation region",
            "t_order|order customer");
  }

  @Test
  void appliesExportsOfRandomTablesWithUnusualNamesLosslessly() throws IOException {
    int decomposedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      TestTable table = TestTable.generateTable(new Random(seed), TestTable.UNUSUAL_NAMES, 30);
      String tableName = seed % 2 == 0 ? "my \"table\"\n" : "é".repeat(40);
      String source = quoteIdentifier(tableName);
      assertThat(
              runExport(table, ResultFormat.SQL, tableName, "SELECT count(*) FROM " + source + ";"))
          .isEqualTo("30\n");
      if (TestResults.format(ResultFormat.DECOMPOSITION, table.computeJudgedResult())
          .contains("CREATE VIEW")) {
        decomposedCount++;
        assertThat(
                runExport(
                    table, ResultFormat.DECOMPOSITION, tableName, COMPARE_ROWS.formatted(source)))
            .as("seed=%d", seed)
            .isEqualTo("0\n");
      }
    }
    assertThat(decomposedCount).isGreaterThan(20);
  }

  @Test
  void appliesExportsToTheFieldsOfACompositeColumnInAnotherSchema() throws IOException {
    ProfileResult flat =
        TestTable.parse(
                Stream.concat(
                        Stream.of("o.id o.city line"),
                        IntStream.range(0, 60)
                            .mapToObj(row -> row / 3 + " " + row / 3 % 4 + " " + row % 3))
                    .toArray(String[]::new))
            .computeJudgedResult();
    List<ColumnStatistics> columns = new ArrayList<>(flat.columns());
    for (int i = 0; i < 2; i++) {
      List<String> path = List.of("o", columns.get(i).name().substring(2));
      columns.set(
          i, columns.get(i).withShape(new ColumnShape(ColumnShape.Kind.INTEGER, 0, path, 0)));
    }
    ResultReader reader =
        ResultReader.of(
            new ProfileResult(
                columns,
                flat.rowCount(),
                flat.selectedColumns(),
                false,
                false,
                flat.constantColumns(),
                flat.columnClasses(),
                flat.items(),
                flat.checkedLevel(),
                flat.lhsStatistics(),
                flat.rules()));
    StringBuilder script =
        new StringBuilder(
            "CREATE SCHEMA sales; CREATE TYPE sales.o AS (id int, city int); CREATE TABLE sales.t AS"
                + " SELECT (i / 3, i / 3 % 4)::sales.o AS o, i % 3 AS line FROM generate_series(0, 59) i;\n");
    for (ResultFormat format :
        List.of(ResultFormat.SQL, ResultFormat.PG_STATISTICS, ResultFormat.DECOMPOSITION)) {
      script.append(
          TestResults.format(format, reader, new FormatOptions("sales.t", ItemFilter.ALL, 0)));
    }
    script.append(
        "INSERT INTO sales.t VALUES ((0, 3), 0) ON CONFLICT DO NOTHING; SELECT count(*) FROM sales.t;"
            + " SELECT count(*) FROM sales.t_joined; SELECT count(*) FROM pg_statistic_ext"
            + " WHERE stxnamespace = 'sales'::regnamespace;");
    assertThat(server.runScript(script.toString()).lines()).containsExactly("60", "60", "1");
  }

  @Test
  void movesOnlyTheRowsThatBreakADimensionToTheExceptions() throws IOException {
    TestTable table =
        damageOrderLines(Map.of(List.of(4, 2), "typo", List.of(10, 3), "-", List.of(20, 0), "-"));
    String query =
        "SELECT note FROM t_exceptions ORDER BY 1; SELECT count(*) FROM t_customer; SELECT count(*) FROM t_nation;";
    assertThat(
            runExport(
                    table,
                    judgeOrderLines(table),
                    ResultFormat.DECOMPOSITION,
                    "t",
                    query + COMPARE_ROWS.formatted("t"))
                .lines())
        .containsExactly("note-10", "note-20", "note-4", "8", "4", "0");
  }

  @Test
  void decomposesDamagedTablesWithUnusualNamesLosslessly() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Map<List<Integer>, String> damage = new HashMap<>();
      for (int i = 0; i < seed + 1; i++) {
        damage.put(
            List.of(random.nextInt(384), random.nextInt(6)),
            i % 8 == 0 ? "-" : "" + random.nextInt(9));
      }
      TestTable table = damageOrderLines(damage).withNames(TestTable.UNUSUAL_NAMES);
      assertThat(
              runExport(
                  table,
                  judgeOrderLines(table),
                  ResultFormat.DECOMPOSITION,
                  "source",
                  COMPARE_ROWS.formatted("source")))
          .as("seed=%d", seed)
          .isEqualTo("0\n");
    }
  }

  /** Returns 384 order lines. {@code damage} maps a row and a column to a value, or - for NULL. */
  private static TestTable damageOrderLines(Map<List<Integer>, String> damage) {
    TestTable clean = TestTable.createOrderLines(384);
    List<List<String>> rows = clean.rows().stream().<List<String>>map(ArrayList::new).toList();
    damage.forEach((cell, value) ->
        rows.get(cell.getFirst()).set(cell.getLast(), value.equals("-") ? null : value));
    return new TestTable(clean.names(), rows, false);
  }

  private static ProfileResult judgeOrderLines(TestTable table) {
    List<RealRule> rules =
        List.of(
            table.createRule(List.of(0, 1), RealRule.KEY),
            table.createRule(List.of(0), 3),
            table.createRule(List.of(3), 2),
            table.createRule(List.of(3), 4),
            table.createRule(List.of(4), 5));
    return table.computeResult().withRules(new RealRules(rules, RealRules.MAX_LEVEL, false));
  }

  @Test
  void refusesNamesThatTruncationMakesAmbiguous() {
    TestTable table =
        TestTable.parse("a b", "1 1", "1 2")
            .withNames(List.of("x".repeat(63) + "a", "x".repeat(63) + "b"));
    assertThatThrownBy(() -> TestResults.format(ResultFormat.SQL, table.computeJudgedResult()))
        .hasMessageContaining("same first 63 bytes");
  }

  /** Loads {@code table}, applies its export, and returns the output of {@code query}. */
  private static String runExport(
      TestTable table, ResultFormat format, String tableName, String query) throws IOException {
    return runExport(table, table.computeJudgedResult(), format, tableName, query);
  }

  private static String runExport(
      TestTable table, ProfileResult result, ResultFormat format, String tableName, String query)
      throws IOException {
    String columns =
        table.names().stream()
            .map(name -> quoteIdentifier(name) + " text")
            .collect(Collectors.joining(", "));
    String rows =
        table.rows().stream()
            .map(row ->
                row.stream()
                    .map(value -> value == null ? "NULL" : "'" + value + "'")
                    .collect(Collectors.joining(", ", "(", ")")))
            .collect(Collectors.joining(", "));
    return server.runScript(
        "CREATE TABLE %1$s (%2$s); INSERT INTO %1$s VALUES %3$s;\n"
                .formatted(quoteIdentifier(tableName), columns, rows)
            + TestResults.format(
                format, ResultReader.of(result), new FormatOptions(tableName, ItemFilter.ALL, 0))
            + query);
  }

  private static String quoteIdentifier(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }
}
