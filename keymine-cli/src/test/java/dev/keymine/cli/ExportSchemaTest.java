package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table names and column types that the exports assume of the target database. */
class ExportSchemaTest {
  private static final String CUSTOMERS = "SELECT range * 3 AS customer_id FROM range(1000)";
  private static final String ORDERS =
      "SELECT 'O' || range AS order_id, (range %% 1000 * 3)::%s AS customer_id FROM range(5000)";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dbo.customers.csv",
        "customers.europe.parquet",
        "dbo.2024_orders.csv",
        "dbo.metadata.csv",
        "dbo.zip.csv"
      })
  void refusesAnExportWithAnAmbiguousTableName(String fileName) throws SQLException {
    Path customers = writeTable(fileName, CUSTOMERS);
    Path orders = writeTable("orders.csv", ORDERS.formatted("int4"));
    CommandResult.runCommand(Map.of(), "profile", customers, "--format=sql")
        .assertFailure(2, "pass --table NAME");
    CommandResult.runCommand(Map.of(), "foreign-keys", orders, customers, "--format=sql")
        .assertFailure(2, "pass NAME=" + customers);
    assertThat(runExport("profile", customers, "--format=sql", "--table=dbo.customers"))
        .contains("ALTER TABLE \"dbo\".\"customers\" ADD PRIMARY KEY");
    assertThat(runExport("profile", customers)).contains("customer_id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "customers.2027-01-08.csv.gz",
        "customers.snappy.parquet",
        "customers.20270108T0900Z.csv"
      })
  void omitsDatesAndExtensionsFromTheTableName(String fileName) throws SQLException {
    assertThat(runExport("profile", writeTable(fileName, CUSTOMERS), "--format=sql"))
        .contains("ALTER TABLE \"customers\" ADD PRIMARY KEY");
  }

  @Test
  void omitsADbtTestWhoseModelNameIsAmbiguous() throws SQLException {
    Path customers = writeTable("customers.csv", CUSTOMERS);
    Path orders = writeTable("orders.csv", ORDERS.formatted("int4"));
    assertThat(
            runExport(
                "foreign-keys",
                "eu.orders=" + orders,
                "us.orders=" + writeTable("other.csv", "SELECT 'K' || range AS k FROM range(50)"),
                customers,
                "--format=dbt"))
        .doesNotContain("relationships")
        .contains("two tables have the same model name: eu.orders (customer_id) -> customers");
  }

  @Test
  @ExpectedFailure(bug = "X83", message = "not to contain")
  void omitsAForeignKeyFromADoubleToAnInteger() throws SQLException {
    assertThat(
            runExport(
                "foreign-keys",
                writeTable("orders.parquet", ORDERS.formatted("float8")),
                writeTable("customers.parquet", CUSTOMERS),
                "--format=sql"))
        .doesNotContain("ADD FOREIGN KEY");
  }

  /** PostgreSQL rounds a timestamp to microseconds. */
  @Test
  @ExpectedFailure(bug = "X85", message = "not to contain")
  void omitsAKeyWhoseValuesDifferOnlyInNanoseconds() throws SQLException {
    Path events =
        writeTable(
            "events.parquet",
            "SELECT make_timestamp_ns(1800000000000000000 + range) AS event_time FROM range(500)");
    assertThat(runExport("profile", events, "--format=sql")).doesNotContain("ADD PRIMARY KEY");
  }

  @Test
  void exportsAForeignKeyContractThatItsOwnTablesPass() throws SQLException, IOException {
    Path customers = writeTable("customers.parquet", CUSTOMERS);
    Path orders =
        writeTable("orders.csv", ORDERS.formatted("text") + " UNION ALL SELECT 'O5000', '17a'");
    String contract = runExport("foreign-keys", orders, customers, "--format=contract");
    assertThat(contract).contains("references");
    Path file = Files.writeString(directory.resolve("orders.yml"), contract);

    assertThat(runExport("check", orders, "--contract", file, "--table", "customers=" + customers))
        .contains("1 orphan row", "Passed: 1 rule");
  }

  @Test
  @ExpectedFailure(bug = "X93", message = "only one side has a time zone")
  void exportsAContractThatAcceptsOneTimeWithAZone() throws SQLException, IOException {
    String time = "TIMESTAMP '2027-01-01' + INTERVAL (range % 300) HOUR";
    Path shifts =
        writeTable("shifts.parquet", "SELECT " + time + " AS shift_start FROM range(300)");
    Path scans =
        writeTable(
            "scans.csv",
            "SELECT ("
                + time
                + ")::text AS shift_start FROM range(3000) UNION ALL SELECT '2027-01-01T00:00:00Z'");
    String contract = runExport("foreign-keys", scans, shifts, "--format=contract");
    assertThat(contract).contains("references");
    Path file = Files.writeString(directory.resolve("scans.yml"), contract);

    assertThat(runExport("check", scans, "--contract", file, "--table", "shifts=" + shifts))
        .contains("Passed: 1 rule");
  }

  @Test
  void exportsAContractThatAcceptsUnreadableTextInAReferencedTuple()
      throws SQLException, IOException {
    String query = "SELECT range // 4 AS order_id, range % 4 AS line_number FROM range(2000)";
    Path returns = writeTable("returns.parquet", query);
    Path lines =
        writeTable(
            "lines.csv",
            query + " UNION ALL BY NAME SELECT '17a' AS order_id, '2b' AS line_number");
    String contract =
        runExport(
            "foreign-keys",
            returns,
            lines,
            "--key=lines=order_id,line_number",
            "--format=contract");
    assertThat(contract).contains("\n  - {columns: [\"order_id\", \"line_number\"]");
    Path file = Files.writeString(directory.resolve("returns.yml"), contract);

    assertThat(runExport("check", returns, "--contract", file, "--table", "lines=" + lines))
        .startsWith("Passed");
  }

  private Path writeTable(String fileName, String query) throws SQLException {
    Path file = directory.resolve(fileName);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  private static String runExport(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments).assertSuccess();
  }
}
