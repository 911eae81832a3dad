package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables on which a summary or an export could give false or harmful advice. */
class AdviceTest {
  private static final int ROW_COUNT = 12_000;
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Path STRUCT_TABLE = Path.of("src/test/resources/tables/struct-key.parquet");

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void claimsNoBrokenDependencyOnASortedTable() throws IOException {
    Path table =
        writeTable(
            "a,b,c,d,e",
            row ->
                joinFields(row / 4000, row / 800 % 5, row / 200 % 4, row / 50 % 4, row / 10 % 5));
    assertThat(profileTable(table, "summary")).doesNotContain("BROKEN");
  }

  @Test
  void doesNotReportASharedNameAsABrokenRule() throws IOException {
    assertThat(profileTable(writeShipments(), "summary"))
        .doesNotContain("customer_name -> customer_id");
  }

  @Test
  void countsTheRowsThatBreakADependency() throws IOException {
    Path table =
        writeTable(
            "postcode,city,zone",
            row ->
                joinFields(
                    row % 120, row % 1001 == 0 ? "typo" : row % 12, row % 67 == 0 ? 9 : row % 5));
    assertThat(profileTable(table, "summary"))
        .contains("BROKEN (by how many rows)\n  postcode -> city (12), zone (180)\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"double", "fixed", "comma", "integer", "epoch", "timestamp", "sentence"})
  void doesNotEnforceAColumnThatIsUniqueByChance(String kind) throws IOException {
    Path table = writeOrderLines(kind);
    assertThat(listKeys(profileTable(table, "snowflake")))
        .containsExactly("PRIMARY KEY (\"ORDER_ID\", \"LINE\") RELY;");
    assertThat(listKeys(profileTable(table, "databricks")))
        .containsExactly("PRIMARY KEY (`order_id`, `line`) RELY;");
    assertThat(profileTable(table, "contract")).contains("chance explains it: value\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "shuffled", "hourly", "uuid", "email"})
  void enforcesAnIdentifierWithoutATellingName(String kind) throws IOException {
    assertThat(listKeys(profileTable(writeOrderLines(kind), "sql")))
        .containsExactly("PRIMARY KEY (\"value\");", "UNIQUE (\"order_id\", \"line\");");
  }

  @Test
  void writesAContractOfDirectDependenciesAndForwardProducts() throws IOException {
    assertThat(
            profileTable(writeShipments(), "contract")
                .lines()
                .filter(line -> line.contains("{lhs"))
                .map(line ->
                    line.replaceAll("[\"{}\\[\\]]|  - .lhs: ", "")
                        .replace(", rhs:", " ->")
                        .replace(", violation_count: 0", "")))
        .containsExactlyInAnyOrder(
            "order_id -> order_date, sla_days, promised_date, customer_id, carrier_id, invoice_id",
            "customer_id -> customer_name, vat_rate",
            "carrier_id -> carrier_scac",
            "carrier_scac -> carrier_id",
            "vehicle -> carrier_id",
            "freight_amount -> surcharge",
            "invoice_id -> order_id, nulls: skip",
            "order_date, sla_days -> promised_date",
            "order_date, promised_date -> sla_days",
            "sla_days, promised_date -> order_date",
            "length, width -> area");
  }

  @Test
  void decomposesIntoEntitiesThatAreKeyedByTheirIds() throws IOException {
    Path table = writeShipments();
    String script = profileTable(table, "decomposition").replace("\"", "");
    assertThat(script.lines().filter(line -> line.contains("DISTINCT")))
        .containsExactly(
            "  SELECT DISTINCT carrier_scac, carrier_id",
            "  SELECT DISTINCT customer_id, customer_name, vat_rate",
            "  SELECT DISTINCT order_id, order_date, sla_days, promised_date, customer_id, carrier_id, invoice_id");
    assertThat(script)
        .contains("table_carrier ADD PRIMARY KEY (carrier_id)", "ALTER order_date SET NOT NULL")
        .doesNotContain("ALTER invoice_id");
    assertThat(listKeys(profileTable(table, "decomposition", "--top", 1)))
        .containsExactly(
            "PRIMARY KEY (\"order_id\");",
            "UNIQUE (\"invoice_id\");",
            "PRIMARY KEY (\"order_id\", \"line\");");
  }

  @Test
  void enforcesEveryRealKeyInADecomposition() throws IOException {
    Path table =
        writeTable(
            "row_id,order_id,order_number,line,store_id",
            row -> joinFields(row, row / 4, "N" + row / 4, row % 4, row / 4 % 50));
    String script = profileTable(table, "decomposition").replace("\"", "");
    assertThat(profileTable(table, "sql").replace("\"", ""))
        .contains("UNIQUE (order_id, line)", "UNIQUE (order_number, line)");
    assertThat(script)
        .contains(
            "table_main ADD PRIMARY KEY (row_id)",
            "table_main ADD UNIQUE (order_id, line)",
            "table_order ADD UNIQUE (order_number)");
  }

  @Test
  void keepsTheColumnsOfARealKeyInOneTable() throws IOException {
    Path table =
        writeTable(
            "row_id,order_id,order_date,depot_id,sequence_number",
            row ->
                joinFields(row, row / 8, "d" + row / 80, row / 8 % 100, row / 800 * 8 + row % 8));
    assertThat(profileTable(table, "decomposition").replace("\"", ""))
        .contains("table_main ADD UNIQUE (depot_id, sequence_number)", "SELECT DISTINCT order_id");
  }

  @Test
  void enforcesWhatAnIdDeterminesBesideANameWithTypos() throws IOException {
    Path table =
        writeTable(
            "product_id,product_name,subcategory",
            row ->
                joinFields(
                    row % 300,
                    "Product " + row % 300 + (row % 4001 == 0 ? " typo" : ""),
                    "s" + row % 300 % 40));
    assertThat(profileTable(table, "contract"))
        .contains("{lhs: [\"product_id\"], rhs: [\"subcategory\"], violation_count: 0}");
  }

  @Test
  void omitsAColumnThatOnlyCorrelatesWithAnExactDeterminant() throws IOException {
    Path table =
        writeTable(
            "shipped,received,status",
            _ -> {
              int shipped = random.nextInt(1000);
              return joinFields(shipped, shipped + random.nextInt(20), shipped < 500);
            });
    assertThat(profileTable(table, "summary"))
        .contains("  shipped -> status\n")
        .doesNotContain("BROKEN");
  }

  @Test
  void omitsTheInverseOfALookupThatHoldsByChance() throws IOException {
    Path table =
        writeTable(
            "store,day,item,temperature",
            row ->
                joinFields(
                    row % 12,
                    row / 12 % 100,
                    row / 1200,
                    new SplittableRandom(row % 1200).nextInt(900)));
    assertThat(profileTable(table, "contract").lines().filter(line -> line.startsWith("  - ")))
        .containsExactly(
            "  - {columns: [\"store\", \"day\", \"item\"], violation_count: 0}",
            "  - {lhs: [\"store\", \"day\"], rhs: [\"temperature\"], violation_count: 0}");
  }

  @Test
  void judgesColumnsWithoutTheirNames() throws IOException {
    Path table = writeTable("price,customer_id", row -> joinFields(row, random.nextLong(1L << 40)));
    assertThat(listKeys(profileTable(table, "sql"))).containsExactly("PRIMARY KEY (\"price\");");
  }

  @Test
  void saysThatALineOfBrokenRulesIsCut() throws IOException {
    Path table =
        writeTable(
            IntStream.rangeClosed(0, 20).mapToObj(i -> "c" + i).collect(Collectors.joining(",")),
            row ->
                row % 200
                    + IntStream.rangeClosed(1, 20)
                        .mapToObj(i ->
                            ","
                                + (row == 0
                                    ? 9
                                    : new SplittableRandom(row % 200 * 100 + i).nextInt(9)))
                        .collect(Collectors.joining()));
    assertThat(profileTable(table, "summary")).containsPattern("c1 \\(1\\), .* \\(\\+\\d+ more\\)");
    assertThat(profileTable(table, "summary", "--top", 100)).contains("c20 (1)");
    assertThat(profileTable(table, "contract", "--max-error", 1, "--max-lhs", 1))
        .contains("\"c20\"], violation_count: 1,", "INCOMPLETE");
  }

  @Test
  void statesTheDefaultLimitOfAnApproximateSearch() throws IOException {
    Path table =
        writeTable(
            "a,b,c,d", row -> joinFields(row % 10, row / 10 % 10, row / 100 % 10, row / 1000));
    CommandResult result = runCommand("profile", table, "--max-error", 1, "--format", "csv");
    assertThat(result.assertSuccess()).doesNotContain("key,");
    assertThat(result.error()).contains("limited by --max-lhs", "0-3");
    assertThat(profileTable(table, "summary", "--max-error", 1)).contains("PARTIAL RESULT");
    assertThat(profileTable(table, "summary", "--max-error", 1, "--max-lhs", 4))
        .contains("1 minimal key")
        .doesNotContain("PARTIAL RESULT");
  }

  @Test
  void comparesOnlyRealItemsByDefault() throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(writeShipments()));
    Path before = saveProfile("before", lines.subList(0, ROW_COUNT - 600));
    Path grown = saveProfile("grown", lines);
    assertThat(runCommand("result", "diff", before, grown).assertSuccess())
        .startsWith("No real item has changed.")
        .contains("--all includes them");
    assertThat(runCommand("result", "diff", before, grown, "--all").exitStatus()).isEqualTo(4);

    lines.add(lines.getLast().replace("Customer ", "Client "));
    CommandResult diff = runCommand("result", "diff", before, saveProfile("broken", lines));
    assertThat(diff.exitStatus()).isEqualTo(4);
    assertThat(diff.output().lines().filter(line -> line.startsWith("  ")))
        .containsExactly(
            "  key (order_id, line): broken by 1 row, before by 0",
            "  (customer_id) -> customer_name: broken by 1 row, before by 0",
            "  (order_id) -> customer_name",
            "  (customer_id) -> customer_name",
            "  key (order_id, line)");
  }

  @Test
  void reportsRulesThatAreGainedLostOrBrokenMoreOften() throws IOException {
    String header = "postcode,city,zone,depot,region";
    IntFunction<String> first =
        row ->
            joinFields(
                row % 300,
                row < 10 ? 99 : row % 300 % 47,
                row < 50 ? 99 : row % 300 % 43,
                row < 5 ? 99 : row % 300 % 41,
                random.nextInt(37));
    IntFunction<String> second =
        row ->
            joinFields(
                row % 300,
                row < 100 ? 99 : row % 300 % 47,
                row < 55 ? 99 : row % 300 % 43,
                random.nextInt(41),
                row < 7 ? 99 : row % 300 % 37);
    Path before = saveProfile("before", Files.readAllLines(writeTable(header, first)));
    Path after = saveProfile("after", Files.readAllLines(writeTable(header, second)));
    CommandResult diff = runCommand("result", "diff", before, after, "--fail-on", "lost");
    assertThat(diff.exitStatus()).isEqualTo(4);
    assertThat(diff.output())
        .contains(
            "broken more often: 1\n  (postcode) -> city: broken by 100 rows, before by 10\n",
            "no longer real: 1\n  (postcode) -> depot\n",
            "New real rules: 1\n  (postcode) -> region: broken by 7 rows\n");
  }

  @Test
  void leavesOnlyTheRealItemsOfARemovedColumnUndecided() throws IOException {
    List<String> lines = Files.readAllLines(writeShipments());
    Path before = saveProfile("before", lines);
    Path after =
        saveProfile(
            "after", lines.stream().map(line -> line.substring(0, line.lastIndexOf(','))).toList());
    assertThat(runCommand("result", "diff", before, after).output())
        .contains(
            "Removed columns: surcharge\n",
            "not checked now): 0 keys, 1 dependency\n  (freight_amount) -> surcharge\n")
        .doesNotContain("no longer real");
  }

  @Test
  void addressesStructFieldsAndQualifiedTablesByTheirParts() {
    assertThat(profileTable(STRUCT_TABLE, "databricks", "--table", "main.sales.`v1.2`"))
        .contains(
            "ALTER TABLE `main`.`sales`.`v1.2` ADD PRIMARY KEY (`source.id`) RELY;",
            "Omitted, because a constraint cannot name a struct field: order.id, line");
    assertThat(profileTable(STRUCT_TABLE, "snowflake", "--table", "sales.lines"))
        .contains("ALTER TABLE \"SALES\".\"LINES\" ADD")
        .doesNotContain("\"order.id\"");
    assertThat(profileTable(STRUCT_TABLE, "sql", "--table", "sales.lines"))
        .contains("UNIQUE INDEX ON \"sales\".\"lines\" (((\"order\").\"id\"), \"line\");");
    assertThat(profileTable(STRUCT_TABLE, "dbt", "--table", "sales.lines"))
        .contains(
            "- name: \"lines\"",
            "name: \"source.id\"\n        quote: true",
            " }}.id\", \"line\"]\n            quote_columns: false");
    runCommand("profile", STRUCT_TABLE, "--table", "sales.").assertFailure(2, "empty part");
  }

  /** Writes orders of 4 lines, with a unique column of values of the given kind. */
  private Path writeOrderLines(String kind) throws IOException {
    Set<Object> values = new HashSet<>();
    return writeTable(
        "order_id,line,value",
        row ->
            joinFields(
                row / 4,
                row % 4,
                Stream.generate(() -> drawValue(kind, row))
                    .filter(values::add)
                    .findFirst()
                    .orElseThrow()));
  }

  private Object drawValue(String kind, int row) {
    return switch (kind) {
      case "double" -> random.nextDouble(1000);
      case "fixed" -> String.format(Locale.ROOT, "%.8f", random.nextDouble());
      case "comma" -> String.format(Locale.GERMANY, "\"%,.4f\"", random.nextDouble(1e5));
      case "integer" -> random.nextInt(100_000_000, 1_000_000_000);
      case "epoch" -> START.toEpochMilli() + row * 60_000L + random.nextInt(60_000);
      case "timestamp" -> START.plusMillis(random.nextLong(30_000_000_000L));
      case "sentence" -> "call " + Integer.toString(random.nextInt(), 36) + " first";
      case "sequence" -> 5000 + 10 * row;
      case "shuffled" -> random.nextInt(100 * ROW_COUNT);
      case "hourly" -> START.plusSeconds(3600L * row);
      case "uuid" -> new UUID(random.nextLong(), random.nextLong());
      case "email" -> "u" + row + "@example.com";
      default -> throw new IllegalArgumentException("kind=" + kind);
    };
  }

  /**
   * Writes orders of 3 lines. A few customers share a name, and happen never both to lack an
   * invoice, so {@code customer_name, invoice_id} determines the customer.
   */
  private Path writeShipments() throws IOException {
    return writeTable(
        "order_id,line,order_date,sla_days,promised_date,customer_id,customer_name,vat_rate,"
            + "carrier_scac,carrier_id,invoice_id,vehicle,length,width,area,freight_amount,surcharge",
        row -> {
          SplittableRandom order = new SplittableRandom(row / 3);
          LocalDate date = LocalDate.of(2026, 1, 1).plusDays(row / 120);
          int slaDays = 1 + order.nextInt(6);
          int customer = order.nextInt(200);
          int carrier = order.nextInt(30);
          int length = 10 + random.nextInt(20);
          int width = 10 + random.nextInt(15);
          int cents = 500 + random.nextInt(900);
          return joinFields(
              row / 3,
              row % 3,
              date,
              slaDays,
              date.plusDays(slaDays),
              100_000 + customer,
              "Customer " + Math.max(1, customer),
              customer % 7 + 0.5,
              "S" + Integer.toString(carrier, 36),
              1000 + carrier,
              customer > 0 && order.nextInt(3) == 0 ? "" : row / 3,
              "V" + carrier + "-" + random.nextInt(9),
              length,
              width,
              length * width,
              cents / 100.0,
              Math.round(cents * 0.12) / 100.0);
        });
  }

  private Path writeTable(String header, IntFunction<String> formatRow) throws IOException {
    List<String> lines = new ArrayList<>(List.of(header));
    IntStream.range(0, ROW_COUNT).mapToObj(formatRow).forEach(lines::add);
    return Files.write(directory.resolve("table.csv"), lines);
  }

  private Path saveProfile(String name, List<String> lines) throws IOException {
    Path result = directory.resolve(name + ".kmr");
    profileTable(
        Files.write(directory.resolve(name + ".csv"), lines), "summary", "--output", result);
    return result;
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }

  private static String joinFields(Object... values) {
    return String.join(",", Stream.of(values).map(Object::toString).toList());
  }

  private static List<String> listKeys(String script) {
    return script
        .lines()
        .filter(line -> line.matches("ALTER TABLE .* ADD (PRIMARY|UNIQUE) .*"))
        .map(line -> line.split(" ADD ", 2)[1])
        .toList();
  }

  private static String profileTable(Path table, String format, Object... options) {
    return runCommand(
            Stream.concat(Stream.of("profile", table, "--format", format), Stream.of(options))
                .toArray())
        .assertSuccess();
  }
}
