package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --column-type} and {@code column_types}, on files and on a cluster. */
class ColumnTypeCommandsTest {
  private static final String DAY_FIRST = "--column-type=day=date:dd.MM.yy";
  private static final String ORDERS = "id,day\n1,31.12.26\n1,08.01.27\n";

  @TempDir static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = ClusterFixture.start(directory);
    createTable("orders", ORDERS);
    createTable("calendar", "day,name\n1/8/2027,Friday\n1/9/2027,Saturday\n");
    createTable("visits", "id,day\n1,31.12.26\n2,01.01.27\n3,01.01.27\n");
    createTable("days", "day,name\n12/31/2026,a\n1/1/2027,b\n");
    createTable("departures", "id,loaded\n1,2026-03-01 10:00:00\n2,n/a\n");
    createTable("scans", "code,scanned\n7,2026-03-01T09:00:00Z\n");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheRowOfEachDeclaration(boolean onCluster) {
    String table = getTableArgument("orders", onCluster);
    assertRefusal(listStaleRows(table), "Column 'day'", "'31.12.26'", "--column-type day=TYPE");
    assertThat(listStaleRows(table, DAY_FIRST).assertSuccess()).endsWith("\"31.12.26\"\n");
    assertThat(listStaleRows(table, "--column-type=day=text").assertSuccess())
        .endsWith("\"08.01.27\"\n");
    assertRefusal(
        listStaleRows(table, "--column-type=day=date:MM.dd.yy"), "'31.12.26'", "MM.dd.yy");
    assertRefusal(listStaleRows(table, "--column-type=dya=text"), "unknown column 'dya'");
  }

  @Test
  void usesTheTypesOfASnapshot() {
    fixture
        .runCommand("snapshot", "create", "typed", "--path=orders", "--expect-shards=1", DAY_FIRST)
        .assertSuccess();
    assertThat(listStaleRows("--snapshot=typed").assertSuccess()).endsWith("\"31.12.26\"\n");
    assertThat(listStaleRows("--snapshot=typed", "--column-type=day=text").assertSuccess())
        .endsWith("\"08.01.27\"\n");
    assertRefusal(
        fixture.runCommand(
            "snapshot",
            "create",
            "misspelled",
            "--path=orders",
            "--expect-shards=1",
            "--column-type=dya=text"),
        "unknown column 'dya'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsTheTypesOfAContractInItsListing(boolean onCluster) throws IOException {
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"),
            """
            column_types: {day: "date:dd.MM.yy", days.day: "date:M/d/yyyy", name: text}
            keys: [{columns: [id], where: "day > '2027-01-01'"}]
            foreign_keys: [{columns: [day], references: days}]
            """);
    CommandResult check =
        fixture.runCommand(
            "check",
            getTableArgument("orders", onCluster),
            "--contract",
            contract,
            "--table",
            "days=" + getTable("calendar", onCluster));
    assertThat(check.output()).as(check.error()).contains("1 orphan row", "Failed: 1 of 2 rules");

    String command = check.output().replaceAll("(?s).*keymine (violations [^\n]*).*", "$1");
    assertThat(fixture.runCommand((Object[]) command.split(" ")).assertSuccess())
        .hasLineCount(2)
        .endsWith("\"31.12.26\"\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsTwoNotations(boolean onCluster) {
    List<String> join =
        List.of(
            "join",
            getTable("orders", onCluster),
            getTable("calendar", onCluster),
            "--on=day",
            "--json");
    assertThat(countResultRows(join)).isZero();
    assertRefusal(runCommand(join, DAY_FIRST), "Column 'day' has the value '1/");
    assertRefusal(
        runCommand(join, "--column-type=left.day=date:dd.MM.yy"), "--column-type day=TYPE");
    assertThat(countResultRows(join, DAY_FIRST, "--column-type=right.day=date:M/d/yyyy")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsZonedTimesOnlyWithZonedTimes(boolean onCluster) {
    List<String> join =
        List.of(
            "join",
            getTable("departures", onCluster),
            getTable("scans", onCluster),
            "--on=loaded=scanned",
            "--json");
    String zoned = "--column-type=scanned=timestamptz";
    assertRefusal(runCommand(join, zoned), "'2026-03-01 10:00:00'", "loaded=timestamptz(ZONE)");
    assertRefusal(runCommand(join, zoned, "--column-type=loaded=timestamp"), "time zone");
    String local = "--column-type=loaded=timestamptz(Europe/Berlin)";
    assertRefusal(runCommand(join, zoned, local), "'n/a'");
    assertThat(
            runCommand(
                    List.of(
                        "violations",
                        getTableArgument("departures", onCluster),
                        "--lhs=loaded",
                        "--references=" + getTable("scans", onCluster),
                        "--referenced-columns=scanned",
                        "--rule-where=id = 1"),
                    zoned,
                    local)
                .assertSuccess())
        .hasLineCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAForeignKeyAcrossNotations(boolean onCluster) {
    List<String> search =
        List.of(
            "foreign-keys",
            getTable("orders", onCluster),
            getTable("calendar", onCluster),
            "--max-error=1",
            "--json");
    assertThat(runCommand(search).parseOutput().getObjects("items")).isEmpty();
    assertThat(
            runCommand(search, DAY_FIRST, "--column-type=calendar.day=date:M/d/yyyy")
                .parseOutput()
                .getObjects("items"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsTheTypesOfAForeignKey(boolean onCluster) throws IOException {
    String days = "days=" + getTable("days", onCluster);
    String exported =
        runCommand(
                List.of("foreign-keys", getTable("visits", onCluster), days, "--format=contract"),
                DAY_FIRST,
                "--column-type=days.day=date:M/d/yyyy")
            .assertSuccess();
    Path contract = Files.writeString(directory.resolve("exported.yml"), exported);
    assertThat(exported).contains("\n  - {columns: [\"day\"]");
    fixture
        .runCommand(
            "check", getTableArgument("visits", onCluster), "--contract", contract, "--table", days)
        .assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"double", "decimal(9, 2)", "bigint"})
  void countsOnlyUnreadableTextAsOrphans(String type) throws Exception {
    Path codes = Files.writeString(directory.resolve("codes.csv"), "v,x\n5,a\n6,b\nA7,c\n");
    Path numbers = directory.resolve("numbers.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT unnest([5, 6])::%s AS v) TO '%s'".formatted(type, numbers));
    }
    List<String> join = List.of("join", codes.toString(), numbers.toString(), "--on=v", "--json");
    assertRefusal(runCommand(join), "'A7'");
    assertThat(countResultRows(join, "--column-type=left.v=text")).isEqualTo(2);
    assertThat(countResultRows(join, "--column-type=v=text")).isEqualTo(2);
  }

  @Test
  void refusesToJoinBooleansWithNumbers() throws IOException {
    Path flags = Files.writeString(directory.resolve("flags.csv"), "id,x\ntrue,a\nfalse,b\n");
    assertRefusal(
        runCommand(
            List.of("join", flags.toString(), getTable("orders", false), "--on=id"),
            "--column-type=right.id=integer"),
        "'true'");
  }

  @Test
  void overridesAQualifiedTypeOfAContract() throws IOException {
    Path contract =
        Files.writeString(
            directory.resolve("overridden.yml"),
            """
            column_types: {left.day: text}
            keys: [{columns: [id], where: "day > '01.01.27'"}]
            """);
    List<String> check = List.of("check", getTable("orders", false), "--contract=" + contract);
    assertThat(runCommand(check).exitStatus()).isEqualTo(4);
    runCommand(check, DAY_FIRST).assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"left.day", "day"})
  void refusesTwoTypesForAColumnOfASelfJoin(String leftName) {
    String table = getTable("orders", false);
    assertRefusal(
        runCommand(
            List.of("join", table, table, "--on=day"),
            "--column-type=" + leftName + "=date:dd.MM.yy",
            "--column-type=right.day=date:yy.MM.dd"),
        "two types");
  }

  @Test
  void repeatsTheTypeOfAFilterInAListing() throws IOException {
    Path table = directory.resolve("loads");
    Shipments.writeShard(table.resolve("day=31122026/0.csv"), "id,z\n1,\n");
    Shipments.writeShard(table.resolve("day=01022027/0.csv"), "id,z\n2,\n");
    Path contract = Files.writeString(directory.resolve("loads.yml"), "not_null: [z]");
    String output =
        runCommand(
                List.of("check", table.toString(), "--contract=" + contract),
                "--where=day>=15012027",
                "--column-type=day=date:ddMMyyyy")
            .output();
    String command = output.replaceAll("(?s).*keymine (violations [^\n]*).*", "$1");
    assertThat(fixture.runCommand((Object[]) command.replace("'", "").split(" ")).assertSuccess())
        .contains("01022027")
        .doesNotContain("31122026");
  }

  @Test
  void selectsPartitionsByTheirType() throws IOException {
    Shipments.writeShard(directory.resolve("data/worker-0/daily/day=31.12.26/0.csv"), "id\n1\n2\n");
    Shipments.writeShard(directory.resolve("data/worker-0/daily/day=08.01.27/0.csv"), "id\n3\n");
    Path contract =
        Files.writeString(
            directory.resolve("daily.yml"), "min_rows: 1\ncolumn_types: {day: 'date:dd.MM.yy'}");
    String where = "--where=day >= '07.01.27'";
    String path = directory.resolve("data/worker-0/daily").toString();
    assertRefusal(fixture.runCommand("profile", path, where), "--column-type day=TYPE");
    assertThat(fixture.runCommand("profile", path, where, DAY_FIRST).assertSuccess())
        .contains("1 row");
    assertThat(fixture.runCommand("check", path, where, "--contract", contract).assertSuccess())
        .contains("on 1 row");
    assertThat(
            fixture
                .runCommand(
                    "snapshot",
                    "create",
                    "daily",
                    "--path=daily",
                    "--expect-shards=1",
                    where,
                    DAY_FIRST,
                    "--json")
                .parseOutput()
                .getLong("row_count"))
        .isOne();
  }

  @Test
  void describesTheFieldsOfTheApi() throws IOException {
    String token = fixture.config().token();
    try (DescribedApi api =
        new DescribedApi(fixture.listCoordinators(true).getFirst().getString("url"))) {
      String types = "'column_types': {'day': 'date:dd.MM.yy'}";
      assertThat(
              api.send(
                      token,
                      "POST",
                      "/api/v1/snapshots",
                      "{'name': 'posted', 'paths': ['orders'], 'expect_shards': 1, " + types + "}")
                  .body())
          .contains("\"declared_type\":\"date:dd.MM.yy\"");
      String job =
          api.send(
                  token,
                  "POST",
                  "/api/v1/jobs",
                  "{'snapshot': 'orders', 'options': {'contract': {'keys': [{'columns': ['id']}], "
                      + types
                      + "}}}")
              .body();
      assertThat(
              JsonObject.parse(job.getBytes(StandardCharsets.UTF_8))
                  .getObject("options")
                  .getObject("column_types"))
          .containsEntry("day", "date:dd.MM.yy");
    }
  }

  @Test
  void hidesARefusedValueFromAFormerReader() {
    Path config = directory.resolve("ana.properties");
    fixture.runCommand("user", "add", "ana", "--output", config).assertSuccess();
    fixture.runCommand("snapshot", "grant", "orders", "ana").assertSuccess();
    Map<String, String> variables = Map.of("KEYMINE_CONFIG", config.toString());
    CommandResult refusal =
        CommandResult.runCommand(
            variables, "violations", "--snapshot=orders", "--lhs=id", "--keep-by=day");
    assertRefusal(refusal, "31.12.26");
    fixture.runCommand("snapshot", "revoke", "orders", "ana").assertSuccess();

    String jobId = refusal.error().lines().findFirst().orElseThrow().replace("keymine: Job ", "");
    assertThat(CommandResult.runCommand(variables, "job", "status", jobId, "--json").output())
        .contains("invalid_argument")
        .doesNotContain("31.12.26");
  }

  private static CommandResult listStaleRows(String table, String... options) {
    return runCommand(
        List.of("violations", table, "--lhs=id", "--keep-by=day desc", "--minority-only"), options);
  }

  private static long countResultRows(List<String> join, String... options) {
    return runCommand(join, options).parseOutput().getLong("result_row_count");
  }

  private static CommandResult runCommand(List<String> command, String... options) {
    return fixture.runCommand(Stream.concat(command.stream(), Stream.of(options)).toArray());
  }

  private static void assertRefusal(CommandResult result, String... messageParts) {
    assertThat(result.error()).contains(messageParts);
    assertThat(result.exitStatus()).as(result.error()).isEqualTo(2);
  }

  private static String getTableArgument(String name, boolean onCluster) {
    return (onCluster ? "--snapshot=" : "") + getTable(name, onCluster);
  }

  private static String getTable(String name, boolean onCluster) {
    return onCluster ? name : directory.resolve(name + ".csv").toString();
  }

  private static void createTable(String name, String text) throws IOException {
    Shipments.writeShard(directory.resolve("data/worker-0/" + name + "/0.csv"), text);
    Files.writeString(Path.of(getTable(name, false)), text);
    fixture
        .runCommand("snapshot", "create", name, "--path", name, "--expect-shards", 1)
        .assertSuccess();
  }
}
