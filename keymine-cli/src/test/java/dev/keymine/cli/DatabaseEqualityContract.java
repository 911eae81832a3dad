package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import dev.keymine.testsupport.DatabaseShards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the local commands on four servers of one product with Parquet, and with GROUP BY. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DatabaseEqualityContract {
  private static final int SHARD_COUNT = 4;

  DatabaseShards shards;
  private final Product product = getProduct();
  private int tableCount;
  Path directory;

  abstract Product getProduct();

  /** Returns each supported type with SQL literals that bars separate. */
  abstract List<Arguments> listSupportedTypes();

  /** Returns each unsupported type with one literal, and what the refusal must name. */
  abstract List<Arguments> listUnsupportedTypes();

  /** Returns groups of types that the server compares with each other, each with its literals. */
  abstract List<Arguments> listComparableTypes();

  /** Returns statements that precede the tests. */
  abstract String getSetupStatements();

  /** Returns a text type in which letter case is insignificant. */
  abstract String getCaseInsensitiveType();

  @BeforeAll
  void startServers(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    shards = DatabaseShards.start(product, SHARD_COUNT);
    shards.execute(getSetupStatements());
  }

  @AfterAll
  void stopServers() {
    if (shards != null) {
      shards.close();
    }
  }

  @Test
  void profilesAsTheSameRowsInParquet() throws SQLException {
    Random random = new Random(45);
    List<String> rows = new ArrayList<>();
    for (int id = 0; id < 2_000; id++) {
      int postcode = random.nextInt(300);
      int day = 1 + random.nextInt(28);
      rows.add(
          "(%d, '%05d', %s, %d.%02d, %d.5, '2027-02-%02d', '2027-02-%02d 10:%02d:00', %d)"
              .formatted(
                  id,
                  postcode,
                  postcode < 9 ? "NULL" : "'Köln " + postcode / 7 + "'",
                  random.nextInt(40) - 20,
                  random.nextInt(100),
                  postcode % 11,
                  day,
                  day,
                  random.nextInt(60),
                  id / 3));
    }
    String columns =
        "(id int PRIMARY KEY, postcode char(5), city varchar(20), price decimal(8,2), weight double precision, shipped date, scanned %s, orders bigint)";
    for (int i = 0; i < SHARD_COUNT; i++) {
      shards
          .getServer(i)
          .execute(
              "CREATE TABLE shipments "
                  + columns.formatted(product == Product.POSTGRESQL ? "timestamp" : "datetime")
                  + "; INSERT INTO shipments VALUES "
                  + String.join(",", rows.subList(500 * i, 500 * (i + 1))));
    }
    Path file = directory.resolve("shipments.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE t "
              + columns.formatted("timestamp")
              + "; INSERT INTO t VALUES "
              + String.join(",", rows));
      statement.execute("COPY t TO '" + file + "'");
    }
    String expected =
        CommandResult.runCommand(Map.of(), "profile", file, "--format", "csv").assertSuccess();
    CommandResult result = runCommand("profile", "shipments", "--format", "csv");
    assertThat(result.assertSuccess()).isEqualTo(expected).contains("fd,\"postcode\",1,\"city\"");
    assertThat(result.error())
        .contains(
            "Read at one point in time",
            shards.getServer(3).getAddress() + "/freight?table=shipments at ");
    assertThat(runCommand("profile", "shipments", "--format", "sql").assertSuccess())
        .contains("ALTER TABLE \"shipments\"");
    assertThat(
            listGroups(
                "shipments", "orders", "--rule-where", "shipped < '2027-02-03' AND price > 1.5"))
        .isEqualTo(
            parseGroups(
                CommandResult.runCommand(
                    Map.of(),
                    "violations",
                    file,
                    "--lhs",
                    "orders",
                    "--columns",
                    "id",
                    "--rule-where",
                    "shipped < '2027-02-03' AND price > 1.5")));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listSupportedTypes")
  void groupsAndDeletesAsTheDatabaseCompares(String type, String literals) throws IOException {
    String table = createTable(type, literals + "|" + literals + "|NULL|NULL");
    // The sort for GROUP_CONCAT in MySQL separates values that its GROUP BY, = and unique indexes
    // do not.
    assertThat(listGroups(table, "v"))
        .map(group ->
            Arrays.stream(group.split(",", -1)).mapToInt(Integer::parseInt).summaryStatistics())
        .map(ids -> ids.getMin() + "|" + ids.getCount() + "|" + ids.getSum())
        .containsExactlyInAnyOrderElementsOf(
            shards
                .getServer(0)
                .queryRows(
                    "SELECT min(id), count(*), sum(id) FROM "
                        + table
                        + "_all GROUP BY v HAVING count(*) > 1"));

    // Each statement must find its row by the literal of its value.
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE TABLE %1$s_expected (id int); INSERT INTO %1$s_expected SELECT min(id) FROM %1$s_all GROUP BY v"
            .formatted(table));
    server.execute(
        (product == Product.POSTGRESQL ? "" : "SET sql_mode = 'TRADITIONAL';")
            + writeStatements(List.of(server.getUrl()), table + "_all", "v"));
    assertThat(server.queryRows("SELECT id FROM " + table + "_all"))
        .containsExactlyInAnyOrderElementsOf(
            server.queryRows("SELECT id FROM " + table + "_expected"));
  }

  /** Adds values that read as numbers, and columns without the special values that are refused. */
  Stream<Arguments> listConditionTypes() {
    return product == Product.POSTGRESQL
        ? Stream.of(
            Arguments.of("varchar(2)", "'9'|'10'"),
            Arguments.of("varbit(3)", "'1'|'10'|'011'"),
            Arguments.of(
                "timetz(6)",
                "'12:00+01'|'11:00Z'|'05:30-05:30'|'00:30+15:59'|'24:00-15:59'|'23:30Z'|'11:00:00.5Z'|'11:00:09Z'"),
            Arguments.of("decimal", "1|1.00|10|-0.5|1e-30"),
            Arguments.of("decimal(40,10)", "1|-1|1e29"),
            Arguments.of("date NULL", "'2027-01-31'|'0001-01-01'"))
        : Stream.of(
            Arguments.of("varchar(9) COLLATE utf8mb4_bin", "'9'|'10'|'1.0'|1"),
            Arguments.of("enum('0', '1')", "'0'|'1'|1|2"),
            Arguments.of("enum('z', 'a')", "'z'|'a'"),
            Arguments.of("year NULL", "1999|2000|99|99.0|'99.0'"));
  }

  /** The literals are those that were inserted, and the values as the server prints them. */
  @ParameterizedTest(name = "{0}")
  @MethodSource({"listSupportedTypes", "listConditionTypes"})
  void selectsAndJoinsAsTheDatabaseCompares(String type, String literals) {
    String table = createTable(type, literals + "|" + literals + "|NULL") + "_all";
    Stream<String> inserted =
        Arrays.stream(literals.split("\\|", -1)).filter(text -> text.matches("'.*'|[-\\d.e]+"));
    Stream<String> printed =
        shards.getServer(0).queryRows("SELECT concat(v) FROM " + table + " WHERE id < 3").stream()
            .filter(text -> text.matches("[ -~]{0,80}"))
            .map(text -> "'" + text.replace("'", "''") + "'");
    compareWithServer(comparison -> {
      Stream.concat(inserted, printed)
          .distinct()
          .forEach(literal -> {
            for (String operator : List.of("=", "<")) {
              comparison.checkCondition(
                  type,
                  table,
                  "v " + operator + " " + literal,
                  formatServerCondition(type, table, operator, literal));
            }
          });
      comparison.checkJoin(type, table, type, table);
    });
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listComparableTypes")
  void joinsDifferentTypesAsTheDatabaseCompares(List<String> types, String literals) {
    List<String> tables = types.stream().map(type -> createTable(type, literals) + "_all").toList();
    compareWithServer(comparison -> {
      for (int i = 0; i < tables.size(); i++) {
        for (int j = 0; j < i; j++) {
          comparison.checkJoin(types.get(i), tables.get(i), types.get(j), tables.get(j));
        }
      }
    });
  }

  /** States the two differences from the servers that the manual documents. */
  private static String formatServerCondition(
      String type, String table, String operator, String literal) {
    if (type.matches("real|float")) {
      return "v %s CAST(%s AS %s)".formatted(operator, literal, type);
    } else if (type.startsWith("enum(") && operator.equals("<")) {
      return "v + 0 < (SELECT min(v + 0) FROM %s WHERE v = %s)".formatted(table, literal);
    }
    return "v " + operator + " " + literal;
  }

  /** Passes a comparison with the first server to {@code checks}, and reports all differences. */
  void compareWithServer(Consumer<ServerComparison> checks) {
    assertSoftly(
        softly -> checks.accept(new ServerComparison(product, shards.getServer(0), softly)));
  }

  @Test
  void ignoresPaddingInConditionsAndJoins() throws IOException {
    String type = product == Product.POSTGRESQL ? "char(6)" : "varchar(6) COLLATE utf8mb4_bin";
    String padded = createTable(type, "'Ås'|'Ås  '|'OSL'|'OSL '|' OSL'|'osl'") + "_all";
    String varying =
        createTable(type.replaceFirst("^char", "varchar"), "'OSL   '|'Ås '|'x'") + "_all";
    compareWithServer(comparison -> {
      for (String condition : List.of("v = 'OSL   '", "v <> 'Ås '", "v IN ('Ås', 'osl ')")) {
        assertThat(comparison.compareCondition(padded, condition)).isTrue();
      }
      assertThat(comparison.compareJoin(varying, padded)).isTrue();
    });
    String url = shards.getServer(0).getUrl() + "?table=" + padded;
    Path export = Files.writeString(directory.resolve("export.csv"), "id,v\n1,OSL   \n2,Ås    \n");
    assertThat(CommandResult.runCommand(Map.of(), "join", export, url, "--on", "v").assertSuccess())
        .contains("Inner join: 4 rows");

    // The padded values repeat, so only the other column can be referenced.
    String other = shards.getServer(0).getUrl() + "?table=" + varying;
    assertThat(
            CommandResult.runCommand(Map.of(), "foreign-keys", url, other, "--max-error", "50%")
                .assertSuccess())
        .containsPattern(padded + " ?\\(v\\).*" + varying + " ?\\(v\\)")
        .doesNotContainPattern(varying + " ?\\(v\\).*" + padded + " ?\\(v\\)");
  }

  @Test
  void takesAHexadecimalLiteralOnlyForBytes() {
    String table =
        product == Product.POSTGRESQL
            ? createTable("bytea", "'\\x00ff'|'0x00ff'|'\\x00ff'|'0x00ff'")
            : createTable("blob", "X'00ff'|'0x00ff'|X'00ff'|'0x00ff'");
    assertThat(listGroups(table, "v", "--rule-where", "v = '0x00ff'")).containsExactly("0,2");
    assertThat(listGroups(table, "v", "--rule-where", "v > '0x00ff'")).containsExactly("1,3");
  }

  @Test
  void keepsTheCollationInAJoinUnderADeclaredOrder() {
    String url = shards.getServer(0).getUrl() + "?table=";
    String left = url + createTable(getCaseInsensitiveType(), "'low'") + "_all";
    String right = url + createTable(getCaseInsensitiveType(), "'LOW'") + "_all";
    assertThat(
            CommandResult.runCommand(
                    Map.of(), "join", left, right, "--on", "v", "--column-type", "v=enum:low,high")
                .assertSuccess())
        .contains("Inner join: 1 row");
  }

  /** The last of two {@code literals} is special. It is an orphan unless both tables have it. */
  void assertFindsForeignKeyOnlyWithSpecialValue(String type, String otherType, String literals) {
    String url = shards.getServer(0).getUrl() + "?table=";
    String left = url + createTable(type, literals + "|" + literals) + "_all";
    for (String values : List.of(literals, literals.replaceFirst("\\|.*", ""))) {
      String right = createTable(otherType, values) + "_all";
      String report =
          CommandResult.runCommand(Map.of(), "foreign-keys", left, url + right).assertSuccess();
      assertThat(report.contains("(v) -> " + right + " (v)"))
          .as(report)
          .isEqualTo(values.equals(literals));
    }
  }

  /** Lists the duplicates of {@code literal} in two tables of the first server. */
  CommandResult listShardsOfTwoTypes(String type, String otherType, String literal) {
    String url = shards.getServer(0).getUrl() + "?table=";
    return CommandResult.runCommand(
        Map.of(),
        "violations",
        url + createTable(type, literal) + "_all",
        url + createTable(otherType, "NULL|" + literal) + "_all",
        "--lhs",
        "v");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listUnsupportedTypes")
  void refusesAnInexactTypeByName(String type, String literal, String expectedName)
      throws IOException {
    String table = createTable(type, literal + "|" + literal);
    assertThat(runCommand("profile", table).error())
        .contains("'v'", expectedName, "--exclude-columns");
    assertThat(runCommand("profile", table, "--exclude-columns", "v").exitStatus()).isZero();

    DatabaseServer server = shards.getServer(0);
    server.execute("ALTER TABLE " + table + "_all ADD COLUMN twin int DEFAULT 1");
    server.execute(writeStatements(List.of(server.getUrl()), table + "_all", "twin"));
    assertThat(server.queryRows("SELECT id FROM " + table + "_all")).containsExactly("0");
  }

  @Test
  void listsCollatedTextAsItIsStored() {
    String table = createTable(getCaseInsensitiveType(), "'Bonn'|'BONN'|'Ulm'");
    assertThat(runCommand("violations", table, "--lhs", "v").assertSuccess())
        .contains("\"Bonn\"", "\"BONN\"")
        .doesNotContain("Ulm");
  }

  @Test
  void selectsCollatedTextAsTheDatabaseDoes() {
    String table =
        createTable(
            getCaseInsensitiveType(), "'Bonn'|'BONN'|'Bonn'|'Bönn'|'bonn '|'Ulm'|'ULM'|NULL");
    for (String condition :
        List.of("v = 'bOnn'", "v <> 'Bonn'", "v IN ('ulm', 'Bonn  ')", "v IS NOT NULL")) {
      List<String> expectedIds =
          shards
              .getServer(0)
              .queryRows("SELECT id FROM %s_all WHERE %s ORDER BY id".formatted(table, condition));
      assertThat(listGroups(table, "", "--rhs", "id", "--rule-where", condition))
          .as(condition)
          .containsExactly(String.join(",", expectedIds));
    }
    for (String condition : List.of("v = 'Bönn'", "v < 'C'", "v = 1")) {
      assertThat(runCommand("violations", table, "--lhs", "v", "--rule-where", condition).error())
          .contains("has the collation", "--column-type v=text");
    }
    assertThat(runCommand("violations", table, "--lhs", "v", "--keep-by", "v").error())
        .contains("has the collation");
    assertThat(listGroups(table, "v", "--rule-where", "v = 'Bonn'", "--column-type", "v=text"))
        .containsExactly("0,2");
  }

  @Test
  void joinsCollatedTextAsTheDatabaseDoes() {
    String type = getCaseInsensitiveType();
    String left =
        createTable(type, "'Bonn'|'BONN'|'Bönn'|'bonn '|'Ulm'|'Омск'|'中'|'丮'|NULL") + "_all";
    String right = createTable(type, "'bonn'|'ОМСК'|'中'|'Kiel'") + "_all";
    DatabaseServer server = shards.getServer(0);
    String url = server.getUrl() + "?table=";
    long joinedCount =
        server.queryNumber(
            "SELECT count(*) FROM %s a, %s b WHERE a.v = b.v".formatted(left, right));
    assertThat(
            CommandResult.runCommand(Map.of(), "join", url + left, url + right, "--on", "v")
                .assertSuccess())
        .contains("Inner join: " + joinedCount + " rows", "bonn", "омск", "kiel");
    List<String> orphanIds =
        server.queryRows(
            "SELECT id FROM %s WHERE v NOT IN (SELECT v FROM %s) ORDER BY id"
                .formatted(left, right));
    assertThat(
            parseGroups(
                CommandResult.runCommand(
                    Map.of(), "violations", url + left, "--lhs", "v", "--references", url + right)))
        .containsExactly(String.join(",", orphanIds));
    assertThat(
            CommandResult.runCommand(
                    Map.of(), "foreign-keys", url + left, url + right, "--max-error", "90%")
                .assertSuccess())
        .contains("(v)");
    assertThat(
            CommandResult.runCommand(Map.of(), "join", url + left, url + right, "--on", "v=id")
                .error())
        .contains("has the collation", "the other side");
  }

  @Test
  void deletesOnlyAnUnchangedRowWhoseTwinRemainsOnItsShard() throws IOException {
    shards.execute(
        "CREATE TABLE twins (id int PRIMARY KEY, code int, city " + getCaseInsensitiveType() + ")");
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "INSERT INTO twins VALUES (11, 1, 'a'), (10, 1, 'b'), (20, 2, 'a'), (21, 2, 'a'), (30, 3, 'a'), (31, 3, 'a'), (40, 4, 'a'), (41, 4, 'a'), (51, 5, 'a')");
    shards.getServer(1).execute("INSERT INTO twins VALUES (50, 5, 'a')");
    String script = writeStatements(shards.listUrls(), "twins", "code");
    assertThat(script.lines().filter(line -> line.startsWith("-- ")))
        .singleElement()
        .asString()
        .contains("51", server.getAddress(), "50", shards.getServer(1).getAddress());

    server.execute(
        "UPDATE twins SET city = 'A' WHERE id = 21; DELETE FROM twins WHERE id = 30; UPDATE twins SET code = 9 WHERE id = 40");
    shards.execute(script);
    assertThat(server.queryRows("SELECT id FROM twins ORDER BY id"))
        .containsExactly("10", "20", "21", "31", "40", "41", "51");
    assertThat(shards.getServer(1).queryRows("SELECT id FROM twins")).containsExactly("50");
  }

  @Test
  void keepsARowThatMatchesBothSidesOfAStatement() throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE TABLE retyped (id decimal(30, 20) PRIMARY KEY, code int); INSERT INTO retyped VALUES (1, 7), (1.00000000000000000001, 7)");
    String script = writeStatements(List.of(server.getUrl()), "retyped", "code");
    server.execute(
        "DROP TABLE retyped; CREATE TABLE retyped (id double precision PRIMARY KEY, code int); INSERT INTO retyped VALUES (1, 7)");
    server.execute(script);
    assertThat(server.queryRows("SELECT id FROM retyped")).containsExactly("1");
  }

  @Test
  void locksTheKeptTwinUntilTheDeletionCommits() throws IOException, SQLException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE TABLE locked (id int PRIMARY KEY, code int); INSERT INTO locked VALUES (1, 7), (2, 7)");
    String script = writeStatements(List.of(server.getUrl()), "locked", "code");
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setAutoCommit(false);
      assertThat(statement.executeUpdate(script)).isOne();
      assertThatThrownBy(
              () -> server.execute("SELECT * FROM locked WHERE id = 1 FOR UPDATE NOWAIT"))
          .message()
          .containsIgnoringCase("lock");
    }
  }

  @Test
  void writesStatementsOnlyForWholeGroupsOfAKey() {
    String table = createTable("int", "1|1");
    String file = directory.resolve("refused.sql").toString();
    for (List<String> options :
        List.of(List.of("--rhs", "id"), List.of("--minority-only"), List.of("--columns", "id"))) {
      assertThat(
              runCommand(
                      "violations",
                      table,
                      Stream.concat(Stream.of("--lhs", "v", "--output", file), options.stream())
                          .toArray(String[]::new))
                  .error())
          .contains("DELETE statements need");
    }
  }

  @Test
  void alwaysListsThePrimaryKey() {
    assertThat(
            runCommand("violations", createTable("int", "1|1"), "--lhs", "v", "--columns", "v")
                .assertSuccess())
        .startsWith("_group,_shard,_row,_keep,id,v\n");
  }

  @Test
  void quotesIdentifiers() {
    String quote = product == Product.POSTGRESQL ? "\"" : "`";
    UnaryOperator<String> quoteName = name -> quote + name.replace(quote, quote + quote) + quote;
    String table = "Odd\"`; DROP {d} ?%s.x";
    String column = "a\"`.b ?%s --";
    for (int i = 0; i < SHARD_COUNT; i++) {
      shards
          .getServer(i)
          .execute(
              "CREATE TABLE %1$s (%2$s int); INSERT INTO %1$s VALUES (%3$d)"
                  .formatted(quoteName.apply(table), quoteName.apply(column), i));
    }
    assertThat(
            runCommand("profile", '"' + table.replace("\"", "\"\"") + '"', "--format", "csv")
                .assertSuccess())
        .contains(".b ?%s --");
  }

  /**
   * Deals the values out to the shards. The first also has them all, in a table with the suffix
   * {@code _all}.
   */
  String createTable(String type, String literals) {
    String table = "t" + tableCount++;
    String definition = "CREATE TABLE %s (id int PRIMARY KEY, v " + type + ");";
    String prefix = product == Product.POSTGRESQL ? "" : "SET sql_mode = 'ALLOW_INVALID_DATES';";
    List<StringBuilder> scripts =
        Stream.generate(() -> new StringBuilder(prefix + definition.formatted(table)))
            .limit(SHARD_COUNT)
            .toList();
    scripts.getFirst().append(definition.formatted(table + "_all"));
    String[] values = literals.split("\\|", -1);
    for (int id = 0; id < values.length; id++) {
      scripts
          .get(id % SHARD_COUNT)
          .append("INSERT INTO %s VALUES (%d, %s);".formatted(table, id, values[id]));
      scripts
          .getFirst()
          .append("INSERT INTO %s_all VALUES (%d, %s);".formatted(table, id, values[id]));
    }
    IntStream.range(0, SHARD_COUNT)
        .forEach(i -> shards.getServer(i).execute(scripts.get(i).toString()));
    return table;
  }

  /**
   * Returns the DELETE statements for the duplicates in {@code column}, which keep the least id.
   */
  String writeStatements(List<String> urls, String table, String column) throws IOException {
    Path file = directory.resolve("duplicates.sql");
    CommandResult.runCommand(
            Map.of(),
            Stream.concat(
                    Stream.of(
                        "violations",
                        "--source-table",
                        table,
                        "--lhs",
                        column,
                        "--keep-by",
                        "id",
                        "--nulls",
                        "equal",
                        "--output",
                        file),
                    urls.stream())
                .toArray())
        .assertSuccess();
    return Files.readString(file);
  }

  /** Returns the ids of each group, with commas. */
  List<String> listGroups(String table, String column, String... options) {
    return parseGroups(
        runCommand(
            "violations",
            table,
            Stream.concat(
                    Stream.of("--lhs", column, "--columns", "id", "--nulls", "equal"),
                    Stream.of(options))
                .toArray(String[]::new)));
  }

  static List<String> parseGroups(CommandResult listing) {
    Map<String, SortedSet<Integer>> idsByGroup = new HashMap<>();
    listing
        .assertSuccess()
        .lines()
        .skip(1)
        .map(line -> line.replace("\"", "").split(",", -1))
        .forEach(fields ->
            idsByGroup
                .computeIfAbsent(fields[0], _ -> new TreeSet<>())
                .add(Integer.valueOf(fields[4])));
    return idsByGroup.values().stream()
        .map(ids -> ids.stream().map(String::valueOf).collect(Collectors.joining(",")))
        .sorted()
        .toList();
  }

  CommandResult runCommand(String command, String table, String... options) {
    List<String> arguments = new ArrayList<>(List.of(command, "--source-table", table));
    arguments.addAll(shards.listUrls());
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(Map.of(), arguments.toArray());
  }
}
