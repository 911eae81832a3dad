package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableColumn;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code check}, {@code violations} and {@code --max-error}, on files and on a cluster. */
class RuleCommandsTest {
  private static final String CONTRACT =
      """
      min_rows: 5
      not_null: [id]
      keys:
        - columns: [id]
        - {columns: [weight], max_violations: 70%}
      dependencies:
        - {lhs: [postcode], rhs: ["city, state"]}
      """;

  private static final Path TABLES = Path.of("src/test/resources/rule-tables").toAbsolutePath();

  @TempDir static Path directory;
  private static ClusterFixture fixture;
  private static DescribedApi api;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = ClusterFixture.start(directory);
    api = new DescribedApi(fixture.listCoordinators(true).getFirst().getString("url"));
    for (String name : List.of("before", "after")) {
      fixture
          .runCommand("snapshot", "create", name, "--path", name, "--expect-shards", 2)
          .assertSuccess();
    }
  }

  @AfterAll
  static void stopCluster() {
    api.close();
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksAContractAndNamesTheRow(boolean onCluster) throws IOException {
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"), "\uFEFF" + CONTRACT.replace("\n", "\r\n"));
    Path junit = directory.resolve("check.xml");
    assertThat(runOnTable("check", onCluster, "before", "--contract", contract).assertSuccess())
        .contains(
            "passed  key (weight): 3 rows to remove from 1 group; max_violations is 3",
            "Passed: 5 rules on 5 rows");

    CommandResult failed =
        runOnTable("check", onCluster, "after", "--contract", contract, "--junit", junit);
    assertThat(failed.exitStatus()).isEqualTo(4);
    assertThat(failed.output())
        .contains(
            "FAILED  (postcode) -> \"city, state\": 1 row to remove",
            "Failed: 1 of 5 rules on 6 rows")
        .containsPattern("row 3 of .*1.csv: postcode=\"100\", \"city, state\"=\"Bergen\"");
    assertThat(junit)
        .content()
        .contains("tests=\"5\" failures=\"1\"", "row 3 of")
        .doesNotContain("Bergen");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsEveryRowOfTheViolatingGroups(boolean onCluster) {
    String csv =
        runOnTable("violations", onCluster, "after", "--lhs", "postcode", "--rhs", "city, state")
            .assertSuccess();
    assertThat(csv.replaceAll("\"[^\",]*(\\d)\\.csv\"", "shard$1").lines())
        .containsExactly(
            "_group,_shard,_row,_keep,id,postcode,\"city, state\",weight",
            "1,shard0,1,true,\"1\",\"100\",\"Oslo\",\"5\"",
            "1,shard0,2,true,\"2\",\"100\",\"Oslo\",\"6\"",
            "1,shard1,3,false,\"6\",\"100\",\"Bergen\",\"5\"");

    Path parquet = directory.resolve("rows.parquet");
    runOnTable("violations", onCluster, "after", "--lhs", "postcode", "--output", parquet)
        .assertSuccess();
    JsonObject explanation =
        fixture.runCommand("explain", parquet, "--lhs", "_group,_keep", "--json").parseOutput();
    assertThat(explanation.getLong("row_count")).isEqualTo(5);
    assertThat(explanation.getObjects("witness").getLast().getObject("values"))
        .containsEntry("_keep", "false")
        .containsEntry("city, state", "Bergen");
  }

  @Test
  void deliversAListingOfSeveralChunks() throws IOException {
    int rowCount = 20_000;
    IntFunction<String> formatNote = row -> "note " + row + "x".repeat(100);
    Shipments.writeShard(
        directory.resolve("data/worker-1/large/0.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(row -> row / 2 + "," + formatNote.apply(row) + "\n")
            .collect(Collectors.joining("", "id,note\n", "")));
    fixture
        .runCommand("snapshot", "create", "large", "--path", "large", "--expect-shards", 1)
        .assertSuccess();
    List<String> lines =
        runOnTable("violations", true, "large", "--lhs", "id")
            .assertSuccess()
            .lines()
            .skip(1)
            .toList();
    assertThat(lines).hasSize(rowCount);
    for (int row = 0; row < rowCount; row++) {
      assertThat(lines.get(row))
          .startsWith(row / 2 + 1 + ",")
          .endsWith(
              ",%d,%b,\"%d\",\"%s\""
                  .formatted(row + 1, row % 2 == 0, row / 2, formatNote.apply(row)));
    }
  }

  @Test
  void storesRuleJobsAndAnswersRepeatedOnes() throws IOException {
    String id =
        fixture
            .runCommand("job", "submit", "after", "--max-error", 1, "--max-lhs", 1, "--wait")
            .assertSuccess()
            .strip();
    String items = fixture.runCommand("job", "result", id, "--format", "csv").assertSuccess();
    assertThat(items)
        .contains(
            "fd,\"\",0,\"weight\",1\n",
            "key,\"id\",1,,0\n",
            "fd,\"postcode\",1,\"\"\"city, state\"\"\",1\n")
        .isEqualTo(
            runOnTable(
                    "profile", false, "after", "--max-error", 1, "--max-lhs", 1, "--format", "csv")
                .assertSuccess());
    assertThat(fixture.runCommand("job", "status", id, "--json").parseOutput())
        .containsEntry("kind", "approximate")
        .containsEntry("state", "partial")
        .containsEntry("reason", "max_lhs");
    assertThat(
            fixture
                .runCommand("job", "submit", "after", "--max-error", 1, "--max-lhs", 1, "--wait")
                .error())
        .contains(id);
    fixture.runCommand("job", "diff", id, id).assertFailure(2, "is of kind 'approximate'");

    String exactId =
        fixture
            .runCommand("job", "submit", "after", "--max-lhs", 1, "--wait")
            .assertSuccess()
            .strip();
    assertThat(fixture.runCommand("job", "result", exactId, "--format", "canonical").output())
        .doesNotContain("FD 1->2");

    Path contract = Files.writeString(directory.resolve("strict.yml"), "min_rows: 7");
    String checkId =
        runOnTable("check", true, "after", "--contract", contract)
            .error()
            .replaceAll("(?s).*Job (\\w+).*", "$1");
    CommandResult stored = fixture.runCommand("job", "result", checkId);
    assertThat(stored.output()).contains("FAILED  min_rows 7: the table has 6 rows");
    assertThat(stored.exitStatus()).isEqualTo(4);
    fixture.runCommand("job", "wait", checkId).assertFailure(4, "The contract failed");
    assertThat(fixture.runCommand("job", "list").assertSuccess())
        .containsPattern(checkId + ".* check +failed");
    assertThat(fixture.runCommand("job", "status", checkId, "--json").parseOutput())
        .containsEntry("verdict", "failed")
        .containsEntry("message", "1 of 1 rules failed");

    Path partial = directory.resolve("partial.kmr");
    fixture.runCommand("job", "result", exactId, "--output", partial).assertSuccess();
    assertThat(fixture.runCommand("result", "show", partial).exitStatus()).isEqualTo(3);
  }

  @Test
  void reportsNoSuccessOnASnapshotThatFailedItsCheck() throws IOException {
    fixture
        .runCommand("snapshot", "create", "alert", "--path", "after", "--expect-shards", 2)
        .assertSuccess();
    Supplier<List<String>> readSuccesses =
        () ->
            sendRequest("GET", "/metrics", "")
                .lines()
                .filter(line -> line.startsWith("keymine_last_success_timestamp"))
                .toList();
    Path contract = Files.writeString(directory.resolve("alert.yml"), "min_rows: 6");
    runOnTable("check", true, "alert", "--contract", contract).assertSuccess();
    List<String> successes = readSuccesses.get();
    assertThat(successes).hasSize(1);

    Files.writeString(contract, "min_rows: 7");
    assertThat(runOnTable("check", true, "alert", "--contract", contract).exitStatus())
        .isEqualTo(4);
    fixture.runCommand("job", "submit", "alert", "--wait").assertSuccess();
    assertThat(readSuccesses.get()).isEqualTo(successes);
  }

  @Test
  void comparesAStructAsOneValue() throws IOException {
    Path table = TABLES.resolve("struct.parquet");
    assertThat(
            fixture.runCommand("explain", table, "--lhs", "sku", "--rhs", "price").assertSuccess())
        .containsPattern("rhs +price.amount")
        .doesNotContain("NULL");
    // Either field alone needs one row fewer removed from the group of 'a'.
    assertThat(
            fixture
                .runCommand("explain", table, "--lhs", "sku", "--rhs", "price", "--json")
                .parseOutput())
        .containsEntry("holds", false)
        .containsEntry("violating_group_count", 2)
        .containsEntry("removal_row_count", 3);
    assertThat(listRows(table, "--lhs", "sku", "--rhs", "price"))
        .containsExactly(
            "1,1,true,a,EUR,5",
            "1,2,false,a,EUR,6",
            "1,3,false,a,USD,6",
            "2,6,false,d,EUR,1",
            "2,7,true,d,EUR,2",
            "2,8,true,d,EUR,2");
    Path contract =
        Files.writeString(
            directory.resolve("struct.yml"),
            "{not_null: [price], dependencies: [{lhs: [sku], rhs: [price, price.currency]}]}");
    CommandResult result = fixture.runCommand("check", table, "--contract", contract);
    assertThat(result.exitStatus()).isEqualTo(4);
    assertThat(result.output())
        .contains(
            "not_null price.currency: 1 NULL",
            "not_null price.amount: 2 NULLs",
            "(sku) -> price: 3 rows",
            ", price.currency=\"EUR\", price.amount=\"",
            "(sku) -> price.currency: 1 row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheContractOfAnEmptiedDeltaTable(boolean onCluster) throws IOException {
    Path table = directory.resolve("data/worker-0/emptied");
    Path commit = Path.of("_delta_log/00000000000000000000.json");
    Files.createDirectories(table.resolve("_delta_log"));
    Files.write(
        table.resolve(commit),
        Files.readAllLines(TABLES.resolve("../tables/delta-overwrite").resolve(commit)).stream()
            .filter(line -> !line.startsWith("{\"add\"") && !line.startsWith("{\"commitInfo\""))
            .toList());
    Path contract =
        Files.writeString(
            directory.resolve("emptied.yml"),
            "{min_rows: 1, not_null: [sku], keys: [{columns: [order_id]}]}");
    if (onCluster) {
      fixture
          .runCommand("snapshot", "create", "emptied", "--path", "emptied", "--expect-shards=any")
          .assertSuccess();
      fixture.runCommand("job", "submit", "emptied", "--wait").assertSuccess();
    } else {
      fixture.runCommand("profile", table).assertSuccess();
      fixture.runCommand("profile", table, "--max-error", 1).assertSuccess();
    }
    Object target = onCluster ? "--snapshot=emptied" : table;
    CommandResult result = fixture.runCommand("check", target, "--contract", contract);
    assertThat(result.exitStatus()).as(result.error()).isEqualTo(4);
    assertThat(result.output()).contains("Failed: 1 of 3 rules on 0 rows");
    assertThat(listRows(target, "--lhs", "order_id")).isEmpty();
  }

  @Test
  void neverListsAValueAsAnother() throws IOException {
    CommandResult lists =
        fixture.runCommand("violations", TABLES.resolve("list-column.parquet"), "--lhs", "id");
    assertThat(lists.assertSuccess()).startsWith("_group,_shard,_row,_keep,id\n");
    assertThat(lists.error()).contains("are omitted: tags");
    assertThat(listRows(TABLES.resolve("uneven"), "--lhs", "id"))
        .containsExactly("1,1,true,1,5,", "1,1,false,1,x5,2027-01-02");

    Path uneven = Files.createDirectory(directory.resolve("uneven"));
    Files.writeString(uneven.resolve("0.csv"), "id,name\n1,Müller\n", StandardCharsets.ISO_8859_1);
    Files.writeString(
        uneven.resolve("1.csv"), "id,city,name\n1,Oslo,Möller\n", StandardCharsets.ISO_8859_1);
    assertThat(listRows(uneven, "--header", "--lhs", "id", "--rhs", "name"))
        .containsExactly("1,1,true,1,M\\xFCller,", "1,1,false,1,M\\xF6ller,Oslo");
    Path listing = directory.resolve("malformed.parquet");
    fixture
        .runCommand("violations", uneven, "--header", "--lhs", "id", "--output", listing)
        .assertSuccess();
    assertThat(ShardReaders.inferSchema(listing, InputOptions.DEFAULT).columns())
        .extracting(column -> column.type().toString())
        .endsWith("text", "binary", "text");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheSameRowWhicheverWorkerHoldsIt(int firstWorker) throws IOException {
    String name = "placement-" + firstWorker;
    Shipments.writeShard(
        directory.resolve("data/worker-%d/%s/day-1.csv".formatted(firstWorker, name)),
        "id,amount\n7,100\n");
    Shipments.writeShard(
        directory.resolve("data/worker-%d/%s/day-2.csv".formatted(1 - firstWorker, name)),
        "id,amount\n7,200\n");
    fixture
        .runCommand("snapshot", "create", name, "--path", name, "--expect-shards", 2)
        .assertSuccess();
    assertThat(listRows("--snapshot", name, "--lhs", "id"))
        .containsExactly("1,1,true,7,100", "1,1,false,7,200");
  }

  @Test
  void asksForNullsBeforeListingANullKey() throws IOException {
    Path table = directory.resolve("data/worker-0/customers/0.csv");
    Shipments.writeShard(table, "id,vat\n1,DE1\n2,DE1\n3,\n4,\n");
    fixture
        .runCommand("snapshot", "create", "customers", "--path", "customers", "--expect-shards", 1)
        .assertSuccess();
    for (Object target : List.of(table, "--snapshot=customers")) {
      assertThat(listRows(target, "--lhs", "vat", "--nulls", "equal")).hasSize(4);
      assertThat(listRows(target, "--lhs", "vat", "--nulls", "distinct")).hasSize(2);
      CommandResult refused = fixture.runCommand("violations", target, "--lhs", "vat");
      assertThat(refused.error()).contains("2 rows with a NULL in 'vat'", "--nulls");
      assertThat(refused.exitStatus()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesTheSettingsOfEachRuleAndPrintsItsListingCommand(boolean onCluster) throws Exception {
    Path table = directory.resolve("data/worker-0/orders/0.csv");
    Shipments.writeShard(
        table,
        "order;invoice;customer's id;status\n1;10;a;sent\n1;10;a;sent\n2;-;a;sent\n2;-;a;open\n3;-;b;open\n1;10;c;open\n");
    Path contract =
        Files.writeString(
            directory.resolve("orders.yml"),
            """
            nulls: skip
            not_null:
              - order
              - {columns: [invoice], where: "status = 'sent'", name: invoiced, severity: warn}
            keys:
              - {columns: [order], where: "status = 'open'"}
            dependencies:
              - {lhs: [order], rhs: [invoice]}
              - {lhs: [invoice], rhs: ["customer's id"], severity: warn}
              - {lhs: [invoice], rhs: [order], nulls: equal, severity: warn}
            """);
    if (onCluster) {
      fixture
          .runCommand(
              "snapshot",
              "create",
              "orders",
              "--path",
              "orders",
              "--null-value=-",
              "--expect-shards",
              1)
          .assertSuccess();
    }
    String report =
        (onCluster
                ? runOnTable("check", true, "orders", "--contract", contract)
                : fixture.runCommand(
                    "check", table, "--header", "--null-value=-", "--contract", contract))
            .assertSuccess();
    assertThat(report)
        .contains(
            "WARNING invoiced: not_null invoice where status = 'sent': 1 NULL",
            "Passed: 6 rules on 6 rows, with 3 warnings");
    List<String> listedRows = new ArrayList<>();
    for (String command :
        report.lines().filter(line -> line.contains("keymine violations")).toList()) {
      Process shell =
          new ProcessBuilder("bash", "-c", command.replace("keymine violations", "printf '%s\\n'"))
              .start();
      listedRows.addAll(listRows(shell.inputReader().readAllLines().toArray()));
    }
    assertThat(listedRows)
        .containsExactly("1,3,false,2,,a,sent", "1,6,false,1,10,c,open", "1,5,false,3,,b,open");
  }

  @Test
  void comparesTheRowCountWithTheBaselineOfASeries() throws IOException {
    Path contract = Files.writeString(directory.resolve("growth.yml"), "row_count_change: 10%");
    fixture.runCommand("series", "set", "growth", "--rows", 19).assertSuccess();
    List<String> reports = new ArrayList<>();
    for (int rowCount : List.of(20, 22, 12, 12, 23, 26)) {
      String name = "growth-2027-01-0" + (reports.size() + 1);
      Shipments.writeShard(
          directory.resolve("data/worker-0/" + name + "/0.csv"),
          "id,weight\n" + "1,5\n".repeat(rowCount));
      fixture
          .runCommand("snapshot", "create", name, "--path", name, "--expect-shards", 1)
          .assertSuccess();
      CommandResult result =
          runOnTable("check", true, name, "--contract", contract, "--series", "growth");
      reports.add(
          result.exitStatus() + " " + result.output().replaceAll("(?s) +row_count_change|;.*", ""));
    }
    assertThat(reports)
        .containsExactly(
            "0 passed: 20 rows after 19",
            "0 passed: 22 rows after 20 in growth-2027-01-01",
            "4 FAILED: 12 rows after 22 in growth-2027-01-02",
            "4 FAILED: 12 rows after 22 in growth-2027-01-02",
            "0 passed: 23 rows after 22 in growth-2027-01-02",
            "4 FAILED: 26 rows after 23 in growth-2027-01-05");
    String labels =
        "{name=\"\",owner=\"admin\",rule=\"row_count_change\",severity=\"fail\",table=\"growth\"} ";
    assertThat(sendRequest("GET", "/metrics", ""))
        .contains(
            "keymine_rule_passed" + labels + "0.0", "keymine_rule_violations" + labels + "3.0");
    String otherToken = fixture.runCommand("user", "add", "other").assertSuccess().strip();
    assertThat(api.send(otherToken, "GET", "/metrics", "").body())
        .contains("keymine_leader")
        .doesNotContain("growth");

    runOnTable(
            "check",
            true,
            "growth-2027-01-06",
            "--contract",
            contract,
            "--previous-snapshot",
            "growth-2027-01-06")
        .assertSuccess();
    assertThat(sendRequest("GET", "/metrics", "")).contains("keymine_rule_passed" + labels + "1.0");
    assertThat(
            runOnTable("check", false, "after", "--contract", contract, "--previous-rows", 11)
                .exitStatus())
        .isEqualTo(4);
  }

  @Test
  void listsOnlyTheRequestedRowsAndColumns() {
    assertThat(
            listRows(
                "--snapshot=after",
                "--lhs=postcode",
                "--keep-by=weight desc, id desc",
                "--columns=id,weight",
                "--exclude-columns=weight",
                "--limit=3"))
        .containsExactly("1,1,false,1", "1,2,true,2", "1,3,false,6");
    // The stored result of the same rule with other columns must not answer this job.
    assertThat(
            listRows(
                "--snapshot=after",
                "--lhs=postcode",
                "--keep-by=weight desc, id desc",
                "--columns=weight",
                "--limit=3"))
        .containsExactly("1,1,false,5", "1,2,true,6", "1,3,false,5");
    String body =
        "{\"snapshot\": \"after\", \"options\": {\"columns\": [\"id\"], \"violations\": {\"lhs\": [\"postcode\"], \"rhs\": \"city, state\", \"keep_by\": \"id desc\"}}}";
    String job =
        "/api/v1/jobs/"
            + JsonObject.parse(
                    sendRequest("POST", "/api/v1/jobs", body).getBytes(StandardCharsets.UTF_8))
                .getString("id");
    assertThat(sendRequest("GET", job + "?wait_millis=20000", "")).contains("\"complete\"");
    assertThat(sendRequest("GET", job + "/violations?keep=true&format=json", ""))
        .contains("\"removal_row_count\":2", "[\"6\"]")
        .doesNotContain("[\"1\"]");
    assertThat(sendRequest("GET", job + "/violations?format=parquet", ""))
        .startsWith("PAR1")
        .endsWith("PAR1");
  }

  @Test
  void writesParquetInTheTypesOfTheTable() {
    Path table = TABLES.resolve("types.parquet");
    Path listing = directory.resolve("types.parquet");
    fixture.runCommand("violations", table, "--lhs", "id", "--output", listing).assertSuccess();
    assertThat(
            ShardReaders.inferSchema(listing, InputOptions.DEFAULT).columns().stream()
                .skip(4)
                .map(column -> column.type().toString()))
        .containsExactlyElementsOf(
            ShardReaders.inferSchema(table, InputOptions.DEFAULT).columns().stream()
                .map(column -> column.type().toString().replace("interval", "text"))
                .toList());
    assertThat(
            ParquetSchemas.readIntegerWidths(
                new LocalFile(listing), List.of(new TableColumn("id", DataType.INT64, null))))
        .containsExactly(Integer.SIZE);
    assertThat(listRows(listing, "--lhs", "id", "--exclude-columns", "_group,_shard,_row,_keep"))
        .isEqualTo(listRows(table, "--lhs", "id"))
        .first()
        .asString()
        .contains("18446744073709551615,-12.50,-1234567890123456789012.345,1.5,-2.25,1969-12-31");
  }

  @Test
  void treatsNamesAndValuesAsText() throws IOException {
    Path table =
        Files.writeString(directory.resolve("text.csv"), "no,_row\n1,=1+1\n1,-5\n1,\n1,\"\"\n");
    Path contract =
        Files.writeString(
            directory.resolve("text.yml"), "keys:\n  - columns: [no]\ndependencies:\n");
    assertThat(fixture.runCommand("check", table, "--header", "--contract", contract).exitStatus())
        .isEqualTo(4);
    assertThat(fixture.runCommand("violations", table, "--header", "--lhs", "no").assertSuccess())
        .startsWith("_group,_shard,_row,_keep,no,__row\n")
        .contains("\"'=1+1\"\n", ",\"-5\"\n", "false,\"1\",\n", "false,\"1\",\"\"\n");
    fixture
        .runCommand("violations", table, "--lhs", "no", "--output", table)
        .assertFailure(2, "--output");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "key: [{columns: [id]}]|Unknown field 'key'",
        "keys: [{columns: [absent]}]|Unknown column 'absent'",
        "keys: [{columns: [id], max_violations: -1}]|neither a row count",
        "dependencies: [{lhs: [id]}]|lacks the field 'rhs'",
        "dependencies: [{lhs: [id], rhs: [id]}]|trivial",
        "{not_null: [id], not_null: [weight]}|duplicate key",
        "keys: []|has no rule",
        "keys: [{columns: [id], severity: high}]|must be one of [warn, fail]",
        "keys: [{columns: [id], where: absent = 1}]|unknown column 'absent'",
        "keys: [{columns: [id], where: id = weight}]|weight is not a literal",
        "not_null: [{columns: [id], nulls: skip}]|Unknown field 'nulls'",
        "row_count_change: {name: growth}|needs 'max_decrease' or 'max_increase'",
        "row_count_change: {max_decrease: 0, previous_snapshot: absent}|absent",
        "keys: [|not valid YAML",
      })
  void refusesAMalformedContract(String text, String expectedMessage) throws IOException {
    Path contract = Files.writeString(directory.resolve("malformed.yml"), text);
    CommandResult result = runOnTable("check", true, "after", "--contract", contract);
    assertThat(result.error()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(2);
  }

  /** Returns the body of a response that has status 200 and matches the OpenAPI description. */
  private static String sendRequest(String method, String target, String body) {
    var response = api.send(fixture.config().token(), method, target, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  /** Returns the CSV lines of a listing without the header, the shard and the quotes. */
  private static List<String> listRows(Object... options) {
    return fixture
        .runCommand(Stream.concat(Stream.of("violations"), Stream.of(options)).toArray())
        .assertSuccess()
        .lines()
        .skip(1)
        .map(line -> line.replaceFirst(",\"[^\"]*\"", "").replace("\"", ""))
        .toList();
  }

  private static CommandResult runOnTable(
      String command, boolean onCluster, String table, Object... options) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        onCluster
            ? List.of("--snapshot", table)
            : List.of(directory + "/data/*/" + table + "/*.csv"));
    arguments.addAll(List.of(options));
    return fixture.runCommand(arguments.toArray());
  }
}
