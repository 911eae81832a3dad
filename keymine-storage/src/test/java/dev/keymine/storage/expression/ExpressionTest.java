package dev.keymine.storage.expression;

import static dev.keymine.storage.expression.TestExpressions.selectRows;
import static dev.keymine.storage.expression.TestExpressions.sortRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.TestTables;
import dev.keymine.storage.spi.DataType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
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

  private static final String LABEL_TYPE = "label=text";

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
      assertThat(selectRows(directory.resolve(name), where, LABEL_TYPE))
          .as(name)
          .isEqualTo(expected);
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
      assertThat(sortRows(directory.resolve(name), ordering, LABEL_TYPE))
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

  /** PyArrow has written the values 0.1, 0.2, 0.5 and 65504. */
  @ParameterizedTest
  @CsvSource({"h = 0.1,0", "h = 0.099975586,0", "h > 0.1 and h <= 0.2,1", "h > 0.5 and h < 1e9,3"})
  void roundsALiteralToTheFloat16OfItsColumn(String where, int expectedIndex) {
    assertThat(selectRows(Path.of("src/test/resources/float16.parquet"), where))
        .containsExactly(expectedIndex);
  }

  @Test
  void readsFloat16AsTheTypeOfAWiderShardOrAnEarlierSnapshot() {
    DataType single = DataType.parseName("float");
    assertThat(DataType.parseName(DataType.FLOAT16.toString())).isEqualTo(DataType.FLOAT16);
    assertThat(List.of(single.merge(DataType.FLOAT16), DataType.FLOAT16.merge(single)))
        .containsOnly(single);
  }

  @Test
  void comparesBinaryValuesWithAnEmptyHexadecimalLiteral() throws Exception {
    Path file = directory.resolve("empty-binary.parquet");
    TestTables.writeParquet(file, "SELECT unnest([''::blob, unhex('01'), '0x'::blob]) b", "");
    assertThat(selectRows(file, "b = '0x'")).containsExactly(0, 2);
    assertThat(selectRows(file, "b > '0x01'")).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "id,", "id descending", "last change", "absent"})
  void refusesAMalformedOrdering(String ordering) {
    assertThatThrownBy(() -> sortRows(directory.resolve("table.csv"), ordering))
        .hasMessageStartingWith("keep_by: ");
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
}
