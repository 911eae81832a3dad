package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresEqualityTest extends DatabaseEqualityContract {
  @Override
  DatabaseServer.Product getProduct() {
    return DatabaseServer.Product.POSTGRESQL;
  }

  @Override
  String getSetupStatements() {
    return """
    CREATE EXTENSION citext;
    CREATE TYPE mood AS ENUM ('low', 'Low', '', 'a "b", c', 'high');
    CREATE DOMAIN known_mood AS mood;
    CREATE TYPE pair AS (a int, b int);
        CREATE DOMAIN amount AS numeric(6, 2);
    CREATE DOMAIN price AS amount;
    CREATE DOMAIN public.uuid AS jsonb;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    """;
  }

  @Override
  String getCaseInsensitiveType() {
    return "citext";
  }

  @Override
  List<Arguments> listSupportedTypes() {
    String floats = "0|'-0'|'NaN'|-'NaN'::float8|'Infinity'|'-Infinity'|0.1|0.10000001|1e-40";
    String texts =
        "E'a''\\\\\\nb'|''|' '|'a'|'a '|' a'|'A'|'é'|E'e\\u0301'|'É'|E'a\\t'|'ß'|'ss'|'😀'";
    String timestamps =
        "'2027-01-31 12:00+01'|'2027-01-31 11:00Z'|'2027-01-31 12:00:00.000001Z'|'1969-12-31 23:59:59.5'|'4713-01-01 BC'";
    return List.of(
        arguments("boolean", "true|false"),
        arguments("smallint", "0|-1|32767|-32768"),
        arguments("integer", "0|-1|2147483647|-2147483648"),
        arguments("bigint", "0|-1|9223372036854775807|-9223372036854775808"),
        arguments("oid", "0|1|4294967295"),
        arguments("real", floats),
        arguments("double precision", floats),
        arguments(
            "numeric", "1|1.0|1.00|10|100|0|-0.0|0.1|1e-30|1e300|'NaN'|'Infinity'|'-Infinity'"),
        arguments(
            "numeric(18,5)",
            "1|1.0|10000|0.0001|0.00001|0|-1|9999999999999.99999|-9999999999999.99999"),
        arguments("numeric(6,2)", "1|1.0|1.004|10|0|-1|'NaN'"),
        arguments("numeric(40,10)", "1|1.0|0|-1|128|1e29|'NaN'"),
        arguments("numeric(3,-2)", "100|149|150|0"),
        arguments("numeric(2,5)", "0.00012|0.000121|0"),
        arguments("price", "1|1.001|2"),
        arguments("money", "1|1.001|2|-1"),
        arguments("text", texts),
        arguments("text COLLATE \"en-x-icu\"", texts),
        arguments("varchar(5)", texts),
        arguments("varchar(20)", "'2027-01-31'|'2027-01-31 00:00'|'09:30'|'09:30:00'|'1'|'1.0'"),
        arguments("char(5)", texts),
        arguments("bpchar", texts),
        arguments("name", texts),
        arguments("citext", texts),
        arguments("\"char\"", "''|' '|'a'|'A'"),
        arguments("bytea", "''|'\\x00'|'\\x0000'|'\\xff'|'a'"),
        arguments(
            "date",
            "'2027-01-31'|'1970-01-01'|'2000-01-01'|'0001-01-01 BC'|'0001-01-01'|'5874897-12-31'|'infinity'|'-infinity'"),
        arguments("time", "'00:00'|'24:00'|'12:00:00.000001'|'12:00'"),
        arguments("timetz", "'12:00+01'|'11:00Z'|'12:00Z'|'12:00:00.0+01:00'"),
        arguments("timestamp", timestamps),
        arguments("timestamptz", timestamps),
        arguments("timestamptz(3)", timestamps + "|'infinity'|'-infinity'|'294276-12-31 23:00Z'"),
        arguments(
            "interval",
            "'1 month'|'30 days'|'720 hours'|'1 year'|'360 days'|'365 days'|'0'|'1 day -24 hours'|'-1 us'|'-45 days -0.5 s'|'45 days 0.5 s'"),
        arguments(
            "interval(3)",
            "'1 day'|'24 hours'|'178000000 years'|'177999999 years 360 days'|'-178000000 years'"),
        arguments(
            "uuid",
            "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'|'A0EEBC999C0B4EF8BB6D6BB9BD380A11'|'00000000-0000-0000-0000-000000000000'"),
        arguments("mood", "'low'|'Low'|''|'a \"b\", c'"),
        arguments("known_mood", "'low'|'Low'"),
        arguments("inet", "'10.0.0.1'|'10.0.0.1/32'|'10.0.0.1/8'|'::1'|'0:0::1'|'::ffff:10.0.0.1'"),
        arguments("cidr", "'10/8'|'10.0.0.0/8'|'10.0.0.0/16'"),
        arguments("macaddr", "'08:00:2b:01:02:03'|'0800.2B01.0203'|'08:00:2b:01:02:04'"),
        arguments("macaddr8", "'08:00:2b:01:02:03'|'08:00:2b:ff:fe:01:02:03'|'08:00:2b:01:02:04'"),
        arguments("bit(2)", "B'00'|B'10'"),
        arguments("varbit", "B''|B'0'|B'00'|B'1'|'x1'|'0001'"));
  }

  @Override
  List<Arguments> listComparableTypes() {
    return List.of(
        arguments(
            List.of("text", "varchar(5)", "char(5)", "bpchar", "name", "citext"),
            "''|' '|'a'|'a '|'a  '|' a'|'A'|'é '|E'a\\t'"),
        arguments(
            List.of("smallint", "bigint", "numeric", "numeric(6,2)", "real", "double precision"),
            "0|1|1.5|-2|100"),
        arguments(List.of("date", "timestamp"), "'2027-01-31'|'2027-01-31 12:00'"),
        arguments(List.of("inet", "cidr"), "'10.0.0.1'|'10.0.0.0/8'|'::1'"),
        arguments(List.of("macaddr", "macaddr8"), "'08:00:2b:01:02:03'"),
        arguments(List.of("bit(2)", "varbit"), "B'00'|B'10'"));
  }

  @Override
  List<Arguments> listUnsupportedTypes() {
    return List.of(
        arguments("jsonb", "'1.0'", "type jsonb"),
        arguments("public.uuid", "'1.0'", "type jsonb"),
        arguments("numeric[]", "'{1.0}'", "type numeric[]"),
        arguments("pair", "'(,)'", "type public.pair"),
        arguments("point", "'(1,2)'", "type point"),
        arguments("text COLLATE caseless", "'a'", "collation caseless"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric(18,5) | -1234567890123.00045     | -1234567890123.00045
          numeric(6,2)  | 'NaN'                    | NaN
          numeric(40,2) | 1.5                      | 1.50
          date          | '1999-12-31'             | 1999-12-31
          timestamptz   | '2027-01-31 12:00:01+01' | 2027-01-31T11:00:01Z
          interval      | '1 day 1 ms'             | 86400.001000 s
          """)
  void listsTheStoredValue(String type, String literal, String expected) {
    assertThat(
            runCommand("violations", createTable(type, literal + "|" + literal), "--lhs", "v")
                .assertSuccess())
        .contains(",\"" + expected + "\"\n");
  }

  @Test
  void ordersAnEnumAsItsTypeDoes() {
    assertThat(
            listGroups(
                createTable("mood", "'low'|'low'|'high'|'high'"), "v", "--rule-where", "v > 'Low'"))
        .containsExactly("2,3");
  }

  @Test
  void refusesToCompareInfinityWithALiteral() {
    assertThat(
            runCommand(
                    "violations",
                    createTable("date", "'2027-01-01'|'infinity'"),
                    "--lhs",
                    "v",
                    "--rule-where",
                    "v > '2026-01-01'")
                .error())
        .contains("has the value 'infinity'");
  }

  @Test
  void writesNoStatementsUnderAPrimaryKeyWhoseIndexIsInvalid() {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE unindexed (id int NOT NULL, code int) PARTITION BY RANGE (id);
        CREATE TABLE unindexed_0 PARTITION OF unindexed DEFAULT;
        INSERT INTO unindexed VALUES (1, 7), (1, 7);
        ALTER TABLE ONLY unindexed ADD PRIMARY KEY (id)
        """);
    assertThatThrownBy(() -> writeStatements(List.of(server.getUrl()), "unindexed", "code"))
        .hasMessageContaining("DELETE statements need");
  }

  /** A deferrable key is checked by a trigger, which the role {@code replica} disables. */
  @Test
  void onlyListsARowWithThePrimaryKeyOfItsTwin() throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE unchecked (id int PRIMARY KEY DEFERRABLE, code int);
        SET session_replication_role = replica;
        INSERT INTO unchecked VALUES (1, 7), (1, 7), (2, 7)
        """);
    String script = writeStatements(List.of(server.getUrl()), "unchecked", "code");
    assertThat(script).containsOnlyOnce("-- Not deleted").containsOnlyOnce("DELETE FROM");
    server.execute(script);
    assertThat(server.queryRows("SELECT id FROM unchecked")).containsExactly("1", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          inet    | '10.0.0.1'
          inet    | '2001:DB8:0::1/64'
          macaddr | '0800.2B01.0203'
          timetz  | '12:00+01'
          varbit  | '01'
          """)
  void comparesAValueInAnotherSpellingAndRefusesAJoinWithText(String type, String literal) {
    String table = createTable(type, literal + "|" + literal) + "_all";
    compareWithServer(comparison -> {
      assertThat(comparison.compareCondition(table, "v = " + literal)).isTrue();
      assertThat(comparison.compareJoin(table, table)).isTrue();
    });
    String url = shards.getServer(0).getUrl() + "?table=";
    String text = createTable("text", literal) + "_all";
    assertThat(
            CommandResult.runCommand(Map.of(), "join", url + text, url + table, "--on", "v")
                .error())
        .contains("Column 'v'", "--column-type v=text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric  | 1.125               | 2          | decimal:1.234,5  | v < 2
          money    | 1.5                 | 2          | decimal:1.234,5  | v < 2
          numeric  | 1.125               | 1500       | decimal:1.234,5  | v < '1.000,5'
          """)
  void keepsItsOwnNotationForAValueThatIsStoredAsText(
      String type, String selected, String other, String declaration, String condition) {
    String table = createTable(type, selected + "|" + selected + "|" + other + "|" + other);
    assertThat(
            listGroups(table, "v", "--rule-where", condition, "--column-type", "v=" + declaration))
        .containsExactly("0,1");
  }

  @Test
  void keepsTheNotationOfADateBesideInfinity() {
    String url = shards.getServer(0).getUrl() + "?table=";
    String special = createTable("date", "'2027-01-02'|'infinity'") + "_all";
    String plain = createTable("date", "'2027-01-02'") + "_all";
    assertThat(
            CommandResult.runCommand(
                    Map.of(),
                    "violations",
                    url + special,
                    "--lhs",
                    "v",
                    "--references",
                    url + plain,
                    "--rule-where",
                    "id = 0",
                    "--column-type",
                    "v=date:yyyy-dd-MM")
                .assertSuccess())
        .hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          inet    | varchar(45) | '192.0.2.1'
          char(5) | varchar(5)  | 'a '
          macaddr | macaddr8    | '08:00:2b:01:02:03'
          timetz  | text        | '12:00Z'
          """)
  void refusesShardsWhoseTextHasDifferentEqualities(String type, String otherType, String literal) {
    assertThat(listShardsOfTwoTypes(type, otherType, literal).error()).contains("column 'v' is");
  }

  @Test
  void acceptsShardsWhoseTypesHaveOneEquality() {
    assertThat(parseGroups(listShardsOfTwoTypes("text", "varchar(5)", "'a '"))).hasSize(1);
    assertThat(parseGroups(listShardsOfTwoTypes("char(3)", "char(5)", "'a '"))).hasSize(1);
    assertThat(parseGroups(listShardsOfTwoTypes("inet", "cidr", "'10.0.0.1'"))).hasSize(1);
  }

  /** From version 17 on, {@code CREATE INDEX} itself needs a body whose names are qualified. */
  @Test
  void readsATableWithAnIndexOnAFunctionWithAnUnqualifiedName() {
    DatabaseServer server = shards.getServer(0);
    String table = createTable("text", "'Oslo'|'Oslo'") + "_all";
    server.execute(
        """
        CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
        CREATE FUNCTION fold_name(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.fold_case($1)';
        CREATE INDEX ON %s (fold_name(v));
        -- It matches a call in the query of the catalog better than the built-in function does.
        CREATE FUNCTION unnest(oid[]) RETURNS SETOF oid LANGUAGE plpgsql AS 'BEGIN RAISE ''overridden''; END';
        CREATE OR REPLACE FUNCTION fold_name(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT fold_case($1)'
        """
            .formatted(table));
    assertThat(server.queryRows("SELECT id FROM " + table)).hasSize(2);

    String url = server.getUrl() + "?table=" + table;
    assertThat(CommandResult.runCommand(Map.of(), "profile", url).assertSuccess())
        .contains("2 rows");
  }

  @Test
  void deletesARowWithATimestampRangeInAnyTimeZone() throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE bookings (id int PRIMARY KEY, code int, period tstzrange);
        INSERT INTO bookings SELECT generate_series(1, 2), 7, '[2027-01-01 00:00Z,2027-02-01 00:00Z)'
        """);
    String script = writeStatements(List.of(server.getUrl()), "bookings", "code");
    assertThat(script).containsOnlyOnce("DELETE FROM");

    server.execute("SET TimeZone = 'Europe/Berlin';" + script);

    assertThat(server.queryRows("SELECT id FROM bookings"))
        .as("the rows after the DELETE in Europe/Berlin")
        .containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          timestamptz[] | '{2027-01-02 03:00Z}' | '{2027-01-02 04:00Z}' | TimeZone = 'Asia/Tokyo'
          daterange     | '[2027-01-02,)'       | '[2027-02-01,)'       | DateStyle = 'SQL, DMY'
          interval[]    | '{-1 day +2 hours}'   | '{-1 day -2 hours}'   | IntervalStyle = sql_standard
          timestamptz   | '294276-12-31 12:00Z' | '294276-12-31 03:00Z' | TimeZone = 'Asia/Tokyo'
          interval      | '2147483647 mon 40 d' | '2147483647 mon 39 d' | IntervalStyle = sql_standard
          known_mood    | 'low'                 | 'high'                | enable_seqscan = off
          bytea[]       | '{a}'                 | '{A}'                 | bytea_output = escape
          """)
  void deletesOnlyAnUnchangedValueWhoseTextDependsOnTheSession(
      String type, String literal, String changed, String setting) throws IOException {
    DatabaseServer server = shards.getServer(0);
    String table = createTable(type, literal + "|" + literal + "|" + literal) + "_all";
    server.execute("ALTER TABLE " + table + " ADD COLUMN twin int DEFAULT 1");
    String script = writeStatements(List.of(server.getUrl()), table, "twin");
    server.execute("UPDATE %s SET v = %s WHERE id = 2".formatted(table, changed));
    // The driver accepts only its own DateStyle between statements.
    server.execute("BEGIN; SET LOCAL " + setting + ";" + script + "COMMIT");
    assertThat(server.queryRows("SELECT id FROM " + table + " ORDER BY id"))
        .containsExactly("0", "2");
  }

  /** The table has each byte beyond ASCII twice. Some of them have no character. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SQL_ASCII",
        "LATIN1",
        "LATIN3",
        "ISO_8859_6",
        "ISO_8859_7",
        "ISO_8859_8",
        "WIN874",
        "WIN1250",
        "WIN1251",
        "WIN1252",
        "WIN1253",
        "WIN1254",
        "WIN1255",
        "WIN1256",
        "WIN1257",
        "WIN1258"
      })
  void listsAndDeletesEveryByteOfAnEncoding(String encoding) throws IOException, SQLException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE DATABASE \"%1$s\" ENCODING '%1$s' LOCALE 'C' TEMPLATE template0"
            .formatted(encoding));
    String url = server.getUrl().replace(DatabaseServer.DATABASE, encoding);
    try (Connection connection = server.connect(encoding);
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE places AS SELECT id, ARRAY[convert_from('\\xc4e4', 'SQL_ASCII')] AS note,
            convert_from(set_byte('axb', 1, 128 + id % 128), 'SQL_ASCII') AS v FROM generate_series(0, 255) id;
          ALTER TABLE places ADD PRIMARY KEY (id)
          """);
      String listing =
          CommandResult.runCommand(
                  Map.of(), "violations", url + "?table=places", "--lhs", "v", "--columns", "v")
              .assertSuccess();
      assertThat(listing).hasLineCount(257);
      for (int id = 0; id < 128; id++) {
        try (ResultSet row = statement.executeQuery("SELECT v FROM places WHERE id = " + id)) {
          assertThat(row.next()).isTrue();
          assertThat(listing).contains("\"%d\",\"%s\"\n".formatted(id, row.getString(1)));
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as("a byte without a character").isIn("22021", "22P05");
        }
      }
      statement.execute(writeStatements(List.of(url), "places", "v"));
      assertThat(statement.executeUpdate("DELETE FROM places WHERE id >= 128")).isZero();
      assertThat(statement.executeUpdate("DELETE FROM places")).isEqualTo(128);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          date         ; timestamp ; '2027-01-31'|'infinity'
          numeric(6,2) ; float8    ; 1.5|'NaN'
          """)
  void findsAForeignKeyWithASpecialValue(String type, String referencedType, String literals) {
    assertFindsForeignKeyOnlyWithSpecialValue(type, referencedType, literals);
  }

  @Test
  @ExpectedFailure(bug = "X88", message = "has no equivalent in encoding")
  void profilesATableWithoutItsColumnOfUnconvertibleMultibyteText() throws SQLException {
    DatabaseServer server = shards.getServer(0);
    server.execute("CREATE DATABASE japanese ENCODING 'EUC_JP' LOCALE 'C' TEMPLATE template0");
    try (Connection connection = server.connect("japanese");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE depots AS SELECT generate_series(1, 2) AS id, convert_from('\\xf5a1', 'EUC_JP') AS v");
    }
    String url = server.getUrl().replace(DatabaseServer.DATABASE, "japanese") + "?table=depots";
    assertThat(
            CommandResult.runCommand(Map.of(), "profile", url, "--exclude-columns", "v")
                .assertSuccess())
        .contains("2 rows");
  }

  @Test
  void callsNoFunctionOrCastOfAUser() throws SQLException {
    String url =
        createDatabase(
            "overridden",
            "WIN1252",
            """
            CREATE TYPE grade AS ENUM ('a', 'b');
            CREATE TABLE t (code text, grade grade, weight numeric); INSERT INTO t VALUES ('a', 'a', 1), ('b', 'b', 2);
            CREATE FUNCTION convert_to(text, text) RETURNS bytea LANGUAGE sql AS $$SELECT 'x'::bytea$$;
            CREATE FUNCTION format_grade(grade) RETURNS text LANGUAGE sql AS $$SELECT 'x'$$;
            CREATE CAST (grade AS text) WITH FUNCTION format_grade
            """);
    for (String column : List.of("code", "grade", "weight")) {
      assertThat(
              parseGroups(
                  CommandResult.runCommand(
                      Map.of(), "violations", url + "?table=t", "--lhs", column)))
          .as(column)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LATIN1,  fc,   fc,   is not ASCII",
    "LATIN1,  c3bc, c3bc, is not ASCII",
    "WIN1252, 75,   75,",
    "UTF8,    c3bc, fc,   is not UTF-8",
    "UTF8,    c3bc, c3bc,"
  })
  void comparesUndeclaredTextWithAnotherEncodingOnlyIfItIsUnambiguous(
      String encoding, String hexText, String undeclaredHexText, String expectedError)
      throws SQLException {
    String table = "CREATE TABLE t AS SELECT %d AS id, convert_from('\\x4d%s', 'SQL_ASCII') AS v";
    String name = encoding + undeclaredHexText;
    String declared = createDatabase(name, encoding, table.formatted(0, hexText)) + "?table=t";
    String undeclared =
        createDatabase(name + "_ascii", "SQL_ASCII", table.formatted(1, undeclaredHexText))
            + "?table=t";

    CommandResult listing =
        CommandResult.runCommand(Map.of(), "violations", declared, undeclared, "--lhs", "v");

    if (expectedError == null) {
      assertThat(parseGroups(listing)).hasSize(1);
    } else {
      assertThat(listing.error()).contains("'v'", expectedError, encoding);
      CommandResult.runCommand(Map.of(), "profile", declared, undeclared, "--exclude-columns", "v")
          .assertSuccess();
    }
  }

  @Test
  void deletesByAsciiNamesOutsideUtf8() throws IOException, SQLException {
    String url =
        createDatabase(
            "named",
            "LATIN1",
            """
            CREATE TYPE size AS ENUM ('groß', 'klein'); CREATE DOMAIN known_size AS size;
            CREATE TABLE "Maße" (id known_size PRIMARY KEY, code int, "grö\\ß""e" int);
            INSERT INTO "Maße" VALUES ('groß', 7, 1), ('klein', 7, 1)
            """);
    String script = writeStatements(List.of(url), "Maße", "code");
    assertThat(script).isASCII();
    try (Connection connection = shards.getServer(0).connect("named");
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate(script)).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"date, date '2027-01-01' + n, infinity", "numeric, n * 1.5, NaN"})
  void exportsAForeignKeyContractThatAcceptsASpecialValue(
      String type, String expression, String special) throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE %1$s_keys AS SELECT %2$s AS v FROM generate_series(0, 299) n UNION ALL SELECT '%3$s';
        CREATE TABLE %1$s_facts AS SELECT row_number() OVER () + 5000 AS id, v FROM %1$s_keys, generate_series(1, 9)
        """
            .formatted(type, expression, special));
    String facts = server.getUrl() + "?table=" + type + "_facts";
    String keys = server.getUrl() + "?table=" + type + "_keys";
    String contract =
        CommandResult.runCommand(Map.of(), "foreign-keys", facts, keys, "--format=contract")
            .assertSuccess();
    assertThat(contract).contains("references");
    Path file = Files.writeString(directory.resolve("contract.yml"), contract);
    Object[] check = {"check", facts, "--contract", file, "--table", type + "_keys=" + keys};

    assertThat(CommandResult.runCommand(Map.of(), check).assertSuccess()).contains("Passed");
    server.execute("DELETE FROM %s_keys WHERE v = '%s'".formatted(type, special));
    assertThat(CommandResult.runCommand(Map.of(), check).exitStatus()).isEqualTo(4);
  }

  /** Returns the URL of a new database on the first server. */
  private String createDatabase(String name, String encoding, String sql) throws SQLException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE DATABASE \"%s\" ENCODING '%s' LOCALE 'C' TEMPLATE template0"
            .formatted(name, encoding));
    try (Connection connection = server.connect(name);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    return server.getUrl().replace(DatabaseServer.DATABASE, name);
  }
}
