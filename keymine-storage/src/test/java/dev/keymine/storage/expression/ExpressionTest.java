package dev.keymine.storage.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.Pattern;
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

/** Compares conditions and orderings with DuckDB, on one table as Parquet and as CSV. */
class ExpressionTest {
  private static final List<String> FILE_NAMES = List.of("table.parquet", "table.csv");

  @TempDir static Path directory;
  private static Connection database;

  @BeforeAll
  static void createTable() throws SQLException {
    database = DriverManager.getConnection("jdbc:duckdb:");
    try (Statement statement = database.createStatement()) {
      statement.execute(
          """
          create table t as select i as id, n as quantity, (n * 1.25)::decimal(9, 2) as amount,
            (n * 1e20)::decimal(30, 2) as total, n / 7 as score, (n / 4)::float as ratio, n > 0 as flag,
            date '1970-01-01' + 9 * n as shipped, timestamp '2027-01-01' + to_milliseconds(n * 9000500) as "last change",
            repeat('a', abs(n) % 3) || ['x', 'é', 'B''s'][1 + i % 3] as label
          from (select i, case when i % 11 > 0 then (i * 37 % 101 - 50)::int end as n from range(300) r(i))
          """);
      for (String name : FILE_NAMES) {
        statement.execute("copy t to '" + directory.resolve(name) + "'");
      }
    }
  }

  @AfterAll
  static void closeDatabase() throws SQLException {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "quantity > 9",
        "quantity > '9'",
        "quantity between -10 and 2.5",
        "quantity not in (1, 2)",
        "amount = 2.5 or total < -3.05e21",
        "score <= 0 and ratio <> -0.25",
        "flag = false",
        "shipped < '1969-12-14'",
        "\"last change\" >= '2027-01-02'",
        "\"last change\" = '2027-01-01T02:30:00.5'",
        "label in ('aé', 'B''s') and (flag = true or quantity is null)",
        "label > 'ax'",
        "label is not null"
      })
  void selectsTheRowsOfDuckDb(String where) throws SQLException {
    List<Integer> expected = queryIds("where " + where + " order by id");
    assertThat(expected).hasSizeBetween(1, 299);
    for (String name : FILE_NAMES) {
      assertThat(selectRows(directory.resolve(name), where)).as(name).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "quantity",
        "amount desc",
        "total nulls first",
        "score desc nulls first",
        "ratio ASC",
        "flag, shipped desc",
        "\"last change\" desc",
        "label, quantity",
        "label desc, amount"
      })
  void ordersTheRowsAsDuckDb(String ordering) throws SQLException {
    for (String name : FILE_NAMES) {
      assertThat(sortRows(directory.resolve(name), ordering))
          .as(name)
          .isEqualTo(queryIds("order by " + ordering + ", id"));
    }
  }

  @ParameterizedTest
  @CsvSource({"0x01ff,0", "0x01FF,0", "0x4142,1", "AB,1", "0xabcd,2"})
  void comparesBinaryValuesWithTextAndHexadecimalLiterals(String literal, int expectedIndex)
      throws Exception {
    Path file = directory.resolve("binary.parquet");
    TestTables.writeParquet(
        file, "SELECT unnest([unhex('01ff'), 'AB'::blob, '0xabcd'::blob]) b", "");
    assertThat(selectRows(file, "b = '" + literal + "'")).containsExactly(expectedIndex);
  }

  @Test
  void comparesBinaryValuesWithAnEmptyHexadecimalLiteral() throws Exception {
    Path file = directory.resolve("empty-binary.parquet");
    TestTables.writeParquet(file, "SELECT unnest([''::blob, unhex('01'), '0x'::blob]) b", "");
    assertThat(selectRows(file, "b = '0x'")).containsExactly(0, 2);
    assertThat(selectRows(file, "b > '0x01'")).containsExactly(2);
  }

  @Test
  void ordersTextTimestampsByTheirInstant() throws IOException {
    assertThat(sortRows(writeColumn("2027-01-01 09:00Z;2027-01-01T10:00+02:00;2027-1-1"), "value"))
        .containsExactly(2, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "02/01/2027;01/03/2027",
        "9,5;10,5",
        "9;n/a",
        "$9;$10",
        "9:30;10:00",
        "2 Jan 2027;1 Feb 2027",
        "Jan 2, 2027;Feb 1, 2027"
      })
  void refusesTextWhoseOrderIsAmbiguous(String values) throws IOException {
    Path file = writeColumn(values);
    assertThatThrownBy(() -> sortRows(file, "value desc"))
        .hasMessageStartingWith("keep_by: 'value' has");
    for (String where : List.of("value > 5", "value > '2027-01-01'")) {
      assertThatThrownBy(() -> selectRows(file, where))
          .hasMessageContaining("one of its values is not");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9/30/2027 3:04:05 PM +02:00",
        "30/09/2027 10:00:00 UTC",
        "2027-10-31 03:30:00 CEST",
        "2027-10-31T03:30:00+02:00[Europe/Oslo]",
        "20271031T033000+0200",
        "Do., 30.09.2027",
        "Thu Sep 30 10:00:00 CEST 2027",
        "30SEP2027",
        "30okt27",
        "30SEP2027T100000",
        "30SEP2027T1000CEST",
        "30SEP2027UTC0100",
        "30SEP2027T1000CEST0200",
        "30DEC2027100000123456",
        "2027DEC30100000",
        "01SEP2027T100000123456789Z",
        "Thursday30September2027",
        "September302027",
        "30Sep2027at10h00",
        "Okt302027T10:00",
        "Donnerstagabend 2027",
        "FY2027Quarter4",
        "P1Y2M3DT4H5M6S",
        "30-okt-2027",
        "30_09_2027",
        "1. Oktober 2027",
        "okt. 5, 2027",
        "März 2027",
        "Sep.30",
        "30DEC27",
        "Thu Sep 30 2027",
        "September",
        "2027年9月30日",
        "Q4-2027",
        "FY27 Q4",
        "4Q27",
        "3pm",
        "9h30",
        "PT9M",
        "3 days ago",
        "/Date(999999999000)/",
        "10:00:00+02",
        "9 kg",
        "EUR 9.50"
      })
  void refusesToOrderAnUnknownNotationAsBytes(String value) throws IOException {
    Path file = writeColumn(value);
    assertThatThrownBy(() -> sortRows(file, "value desc"))
        .hasMessageStartingWith("keep_by: 'value' has numbers or dates");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-10-31 03:30:00.000 +0300;2027-10-31 03:10:00.000 +0200;2027-10-31 01:20:00 UTC",
        "09:30:00;10:00:00;10:00:00.5",
        "ORD-2027-000123;ORD-2027-000124;SHP-0001;batch_2027_01_07",
        "1Z999AA10123456784;3fa85f6;3fa85f64-5717-4562-b3fc-2c963f66afa6",
        "007bond@example.com;Marta;ann9@example.com;part-00001.csv",
        "2027-Q1;2027-Q2;2027-W05",
        "C10;C9;build 123;rev09;rev10;v1;v1.10;v2.11.3"
      })
  void ordersZonedTimesAndIdentifiers(String ascendingValues) throws IOException {
    assertThat(sortRows(writeColumn(ascendingValues), "value desc").reversed()).isSorted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rev9;rev10", "v1.9;v1.10", "Version 10;draft;Version 9", "v2;v10.0.1"})
  void refusesToOrderUnpaddedVersionsAsBytes(String values) throws IOException {
    Path file = writeColumn(values);
    assertThatThrownBy(() -> sortRows(file, "value desc"))
        .hasMessageStartingWith("keep_by: 'value' has version numbers");
  }

  /** Identifiers have the same form, and are ordered as bytes. */
  @Test
  @ExpectedFailure(bug = "W11", message = "to raise a throwable")
  void refusesToOrderUnpaddedCountersAfterAnyWord() throws IOException {
    Path file = writeColumn("draft9;draft10");
    assertThatThrownBy(() -> sortRows(file, "value desc")).hasMessageStartingWith("keep_by: ");
  }

  /** Each {@code ?} is a random character of {@code alphabet}. */
  @ParameterizedTest
  @CsvSource({
    "????????????????????????????????, 0123456789abcdef",
    "sha1:????????????????????????????????????????, 0123456789abcdef",
    "{????????-????-4???-8???-????????????}, 0123456789ABCDEF",
    "01MFG7Q2ZK????????????????, 0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    "01MAR?????????????????????, 0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    "evt_01K???????????????????????, 0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    "??????????????????????==, 0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+/"
  })
  void ordersRandomCodesAsBytes(String template, String alphabet) throws IOException {
    Random random = new Random(1);
    Pattern placeholder = Pattern.compile("\\?");
    String values =
        Stream.generate(() ->
                placeholder
                    .matcher(template)
                    .replaceAll(_ ->
                        Character.toString(alphabet.charAt(random.nextInt(alphabet.length())))))
            .limit(20_000)
            .sorted()
            .collect(Collectors.joining(";"));
    assertThat(sortRows(writeColumn(values), "value desc").reversed()).isSorted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"= '2027-01-07'", "<> '2027-01-07'", "in ('2027-01-07', '2027-01-08')"})
  void refusesAnUnreadableTimeUnderEveryOperator(String comparison) throws IOException {
    Path file = writeColumn("2027-01-07;07.01.2027");
    assertThatThrownBy(() -> selectRows(file, "value " + comparison))
        .hasMessageContaining("one of its values is not an ISO 8601 date or time");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2027-01-11|>= '2027/01/10'",
        "2027-01-10|= '20270110'",
        "2027-01-10|<> '10.01.2027'",
        "2027-01-10|in ('1/10/27')",
        "2027-01-10 09:00:00|>= 'Jan 9, 2027'",
        "2027-01-10|= '10-JAN-27'",
        "20270110|>= '2027-02'",
        "2027/1/5|>= '2027/1/10'",
        "1/7/2027|= '01/07/2027'",
        "31.12.2026|>= '10.01.2027'"
      })
  void refusesToCompareDateNotationsAsText(String value, String comparison) throws IOException {
    Path file = writeColumn(value);
    assertThatThrownBy(() -> selectRows(file, "value " + comparison))
        .hasMessageContaining("notation")
        .hasMessageNotContaining(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2027/01/09;2027/01/10 09:00|>= '2027/01/10'",
        "2027-01-31;2027-02-01|>= '2027-02'",
        "12/10/2026;1/7/2027;n/a;0|= '1/7/2027'",
        "May 10, 2027;January 9, 2027|= 'January 9, 2027'",
        "00/00/0000;2027-01-10|<> '00/00/0000'",
        "5;20270110;2027.5|= '20270110'"
      })
  void comparesOneNotationAsText(String values, String comparison) throws IOException {
    assertThat(selectRows(writeColumn(values), "value " + comparison)).containsExactly(1);
  }

  @Test
  void refusesToCompareCompactDatesOfDifferentLengthsAsNumbers() throws IOException {
    Path file = Files.writeString(directory.resolve("compact.csv"), "id,day\n20261231,20261231\n");
    assertThat(selectRows(file, "id >= 202701")).containsExactly(0);
    assertThatThrownBy(() -> selectRows(file, "day >= 202701"))
        .hasMessageContaining("notation")
        .hasMessageNotContaining("20261231");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "order_date,31.12.26,'07.01.27'",
        "day,20261231,2027",
        "dateKey,20261231,2027",
        "created_at,1798000000,2027",
        "created_at,1798000000,20270107",
        "event_time,1798000000,20270107",
        "ts,1798000000000,1799280000"
      })
  void refusesTwoDigitYearsBareYearsAndUnixTimes(String columnName, String value, String literal)
      throws IOException {
    Path file = writeValue(columnName, value);
    assertThatThrownBy(() -> selectRows(file, columnName + " >= " + literal))
        .hasMessageContaining("notation")
        .hasMessageNotContaining(value);
  }

  @ParameterizedTest
  @CsvSource({
    "response_time,195001,2000",
    "bytes_per_day,19500101,2000",
    "timestamp,195001,2000",
    "time_ns,1200000000000,1500000000"
  })
  void comparesMeasuresThatResembleDatesAsNumbers(String columnName, String value, String literal)
      throws IOException {
    assertThat(selectRows(writeValue(columnName, value), columnName + " >= " + literal))
        .containsExactly(0);
  }

  @Test
  void refusesNumericDateNotationsInAnIntegerColumn() throws Exception {
    Path file = directory.resolve("integer-dates.parquet");
    TestTables.writeParquet(file, "SELECT 20261231 id, 20261231 date_key", "");
    assertThat(selectRows(file, "id >= 202701 AND date_key >= 20261201")).containsExactly(0);
    assertThatThrownBy(() -> selectRows(file, "date_key >= 202701"))
        .hasMessageContaining("notation");
  }

  /** The value is a time in July 1976, and also 7 January 2070 as {@code yyyyMMddHHmm}. */
  @Test
  @ExpectedFailure(bug = "W87", message = "dates are compared as numbers only in one notation")
  void comparesEarlyUnixMillisecondsAsNumbers() throws IOException {
    assertThat(selectRows(writeValue("created_at", "207001071000"), "created_at < 1104537600000"))
        .containsExactly(0);
  }

  private static Path writeValue(String columnName, String value) throws IOException {
    return Files.writeString(
        directory.resolve("value.csv"), "id,%s\n1,%s\n".formatted(columnName, value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "id,", "id descending", "last change", "absent"})
  void refusesAMalformedOrdering(String ordering) {
    assertThatThrownBy(() -> sortRows(directory.resolve("table.csv"), ordering))
        .hasMessageStartingWith("keep_by: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "10:00:01;10:00:00|between '08:00' and '10:00'",
        "14:00:00;9:30|< '10:00'",
        "10:00:00.000;10:00:00.001|> '10:00'",
        "10:01;10:00:00Z;n/a;10|in ('10:00')",
        "09:59;10:00|>= '10:00:00'",
        "9:30;9:31|<> '09:30'",
        "9:29:59;10:00:00|> '9:30:00'",
        "12:30 AM;1:00 PM|> '10:00'",
        "09:00;14:00|> '1:00 pm'",
        "09:00:00-05;11:00:00+02:00|< '10:00Z'",
        "7:00\u202fAM;1:00\u202fPM|>= '8:00 AM'",
        "9:59;100:05|> '45:10'",
        "1:23.45;1:23.5|> '1:23.456'",
        "1:10.2;1:10.10|= '1:10.1'",
        "10:15:30;9:5:3|< '10:00:00'",
        "9:5:3;9:30:0|> '9:5:10'",
        "2 days 00:00:00;10 days 01:00:00|> '2 days'",
        "10 days;9 days|< '10 days'",
        "10 days 01:00:00;0 days 11:30:00|< '12:00:00'",
        "-3 days +00:00:00;-1 days +23:00:00|> '-2 days +00:00:00'",
        "-1 day, 23:00:00;2 days, 0:00:00.500000|> '11:30:00'",
        "1 day;1 day -02:00:00|= '22:00:00'",
        "-02:00:00;-00:30:00|> '-1 days +23:00:00'",
        "2 days 00:00:01;2 days 00:00:00;2 days ago;3-5 days|= '2 days'"
      })
  void comparesCsvTimesOfDayByValue(String values, String comparison) throws IOException {
    assertThat(selectRows(writeColumn(values), "value " + comparison)).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2:1;12:30;101:99;12:3;n/a|= '12:30'",
        "12:29;45:10;0|> '12:30'",
        "10:00-11:00;10:00-12:00|> '10:00-11:00'",
        "09:00-10:00;10:00-11:00|>= '10:00'",
        "10:00-11:00;10:00|= '10:00'",
        "00:11:22:33:44:55;00:11:23:00:00:00|>= '00:11:23'",
        "1:02:03;3:45|= '3:45'",
        "unknown;09:00|< '10:00'",
        "1:14.30.1;1:14.3.1|= '1:14.3.1'",
        "1:10.10-2;1:10.1-2|= '1:10.1-2'",
        "0000:00:02.0;0000:00:1f.2|> '0000:00:02.0'"
      })
  void comparesOtherValuesWithColonsAsText(String values, String comparison) throws IOException {
    assertThat(selectRows(writeColumn(values), "value " + comparison)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1:02:03",
        "9:30 CEST",
        "1015",
        "9h30",
        "2027-01-07 09:00",
        "09:00:30-05:00",
        "9:5:3",
        "0 days 11:30:00",
        "1 mon 2 days 03:00:00"
      })
  void refusesToOrderAmbiguousTimesOfDay(String value) throws IOException {
    Path file = writeColumn(value);
    assertThatThrownBy(() -> selectRows(file, "value < '10:00'"))
        .hasMessageContaining("times of day")
        .hasMessageNotContaining(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2 hours", "1.5h", "1 days 02h00"})
  void refusesToOrderDurationsByALiteralInOtherUnits(String literal) throws IOException {
    String where = "value > '" + literal + "'";
    assertThat(selectRows(writeColumn("0 kg;3 hours"), where)).containsExactly(1);
    Path file = writeColumn("0 days 11:30:00");
    assertThatThrownBy(() -> selectRows(file, where)).hasMessageContaining("durations");
  }

  @Test
  void refusesToMisorderTimesOfDayInParquetText() throws SQLException {
    Path file = directory.resolve("times.parquet");
    try (Statement statement = database.createStatement()) {
      statement.execute(
          "copy (select unnest(['09:30:00', '10:00:00']) as pickup) to '" + file + "'");
    }
    assertThat(selectRows(file, "pickup < '10:00'")).containsExactly(0);
    assertThat(selectRows(file, "pickup = '10:00'")).isEmpty();
    assertThatThrownBy(() -> selectRows(file, "pickup <= '10:00'"))
        .hasMessageContaining("times of day");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "10:00-05:00|> '12:00:00Z'",
        "0 days 02:00:00|= '2 hours'",
        "5:00 PM|<> '5 PM'",
        "2027-01-07 01:00 p.m.|>= '2027-01-07 10:00 a.m.'",
        "2027-01-07 08:00:00-05|>= '2027-01-07 10:00 AM'"
      })
  void refusesCsvTimesThatCompareDifferentlyAsText(String value, String comparison)
      throws IOException {
    Path file = writeColumn(value);
    assertThatThrownBy(() -> selectRows(file, "value " + comparison))
        .hasMessageContaining("times of day")
        .hasMessageNotContaining(value);
  }

  @Test
  void refusesToIgnoreOffsetsInParquetText() throws Exception {
    Path file = directory.resolve("offsets.parquet");
    TestTables.writeParquet(file, "SELECT '2027-01-07T08:00:00-05:00' loaded", "");
    assertThat(selectRows(file, "loaded >= '2027-01-07T07:00:00-05:00'")).containsExactly(0);
    assertThatThrownBy(() -> selectRows(file, "loaded >= '2027-01-07T10:00:00Z'"))
        .hasMessageContaining("zone");
  }

  private static Path writeColumn(String values) throws IOException {
    return Files.writeString(
        directory.resolve("column.csv"),
        "id,value\n1,\"" + values.replace(";", "\"\n1,\"") + "\"\n");
  }

  private static List<Integer> queryIds(String clauses) throws SQLException {
    List<Integer> ids = new ArrayList<>();
    try (Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery("select id from t " + clauses)) {
      while (rows.next()) {
        ids.add(rows.getInt(1));
      }
    }
    return ids;
  }

  private static List<Integer> selectRows(Path file, String where) {
    RowCondition condition = new RowCondition(where, readSchema(file));
    List<Boolean> selected = new ArrayList<>();
    readBatches(
        file,
        batch ->
            IntStream.range(0, batch.getRowCount())
                .mapToObj(condition.selectRows(batch)::get)
                .forEach(selected::add));
    return IntStream.range(0, selected.size()).filter(selected::get).boxed().toList();
  }

  private static List<Integer> sortRows(Path file, String text) {
    RowOrdering ordering = new RowOrdering(text, readSchema(file));
    List<byte[]> keys = new ArrayList<>();
    readBatches(
        file,
        batch -> {
          for (int row = 0; row < batch.getRowCount(); row++) {
            List<byte[]> values = new ArrayList<>();
            for (int column : ordering.listColumnIndexes()) {
              values.add(RawValues.copyValue(batch.getColumn(column), row));
            }
            keys.add(ordering.createSortKey(values));
          }
        });
    return IntStream.range(0, keys.size())
        .boxed()
        .sorted(Comparator.comparing(keys::get, Arrays::compareUnsigned))
        .toList();
  }

  private static TableSchema readSchema(Path file) {
    return ShardReaders.inferSchema(file, InputOptions.DEFAULT);
  }

  private static void readBatches(Path file, Consumer<RowBatch> consumer) {
    try (ShardReader reader = ShardReaders.open(file, readSchema(file))) {
      for (ShardReader.Split split = reader.readSplit();
          split != null;
          split = reader.readSplit()) {
        split.parse(consumer);
      }
    }
  }
}
