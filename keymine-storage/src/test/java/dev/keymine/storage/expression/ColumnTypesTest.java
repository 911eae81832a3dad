package dev.keymine.storage.expression;

import static dev.keymine.storage.expression.TestExpressions.selectRows;
import static dev.keymine.storage.expression.TestExpressions.sortRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.TestTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares text with and without a declared type, as CSV and as Parquet. A semicolon separates
 * values.
 */
class ColumnTypesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-3.5;9;10;1e2",
        "false;TRUE",
        "2026-12;2027-01",
        "2026-12-31;2027-1-1 00:00:01;2027-01-01T09:00",
        "2027-01-07 09:00-03:00;2027-01-07 08:00-05:00",
        "2027-10-31 03:30:00.000 +0300;2027-10-31 03:10:00,5 +02;2027-10-31 01:20:00 UTC",
        "09:30;10:00:00;10:00:00.5;24:00:00",
        "11:00+02:00;10:00Z;06:00:00-05:00"
      })
  void ordersPlainValues(String ascendingValues) throws Exception {
    for (Path file : writeColumn(ascendingValues)) {
      assertThat(sortRows(file, "value desc").reversed()).isSorted();
      assertThat(selectRows(file, "value <= '" + ascendingValues.split(";", -1)[0] + "'"))
          .containsExactly(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "draft9;draft10",
        "v9;v10",
        "31.12.26;08.01.27",
        "9/30/2027;10/1/2027",
        "9,5;10,5",
        "9 GB;10 GB",
        "9:30;9:45",
        "10:00-08:00;11:00-05:00",
        "2 mons 03:00:00;10 mons 03:00:00",
        "shipped;delivered",
        "2027-02-30;2027-02-31"
      })
  void refusesToOrderOtherText(String values) throws Exception {
    String[] texts = values.split(";", -1);
    for (Path file : writeColumn(values)) {
      String[] parts = {
        "Column 'value'",
        "'" + texts[0] + "'",
        "--column-type value=TYPE",
        "\"column_types\": {\"value\": \"TYPE\"}"
      };
      assertThatThrownBy(() -> sortRows(file, "value")).hasMessageContainingAll(parts);
      for (String literal : List.of("'" + texts[1] + "'", "5", "'2027-01-01'")) {
        assertThatThrownBy(() -> selectRows(file, "value < " + literal))
            .hasMessageContainingAll(parts);
      }
      assertThat(selectRows(file, "value = '" + texts[1] + "'")).containsExactly(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "9;2027-01-01|--column-type value=TYPE",
        "2027-01;2027-01-15|--column-type value=TYPE",
        "2027-01-07T10:00:00;2027-01-07T10:30:00+01:00|value=timestamptz(ZONE)",
        "2027-01-07T10:00Z;2027-01-08|value=timestamptz(ZONE)",
        "10:00;11:00Z|time zone"
      })
  void refusesToOrderAMixture(String values, String message) throws Exception {
    String[] texts = values.split(";", -1);
    for (Path file : writeColumn(values)) {
      assertThatThrownBy(() -> sortRows(file, "value")).hasMessageContainingAll(texts[1], message);
      assertThatThrownBy(() -> selectRows(file, "value > '" + texts[0] + "'"))
          .hasMessageContainingAll(texts[1], message);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "text|10;9;B;a",
        "integer|-1;09;10",
        "integer:draft1234|draft9;draft10",
        "integer:1,234|999;1,000;1001",
        "decimal|9.5;10",
        "decimal:1.234,5|-1.000,5;9,5;10,25;1.000",
        "decimal:$1,234.5|-$10;$-9;$9.50;$1,000",
        "decimal:1234.5 GB|9 GB;10 GB",
        "enum:ordered, shipped,\"a, \"\"b\"\"\"|ordered;shipped;a, \"b\"",
        "date|2026-12-31;2027-01-01",
        "date:dd.MM.yy|01.01.69;31.12.99;01.01.00;06.12.27;31.12.68",
        "date:yyMMdd|991231;000101",
        "date:M/d/y|1/1/1927;12/31/99;1/6/2027;1/7/27",
        "date:uMMdd|991231;20270106;270107",
        "date:yyyy-DDD|2026-365;2027-032",
        "date:d [MMMM][MMM] yyyy|1 April 2027;1 Aug 2027",
        "date:M/d/yyyy|9/30/2027;10/1/2027",
        "date:ddMMMuuuu|30SEP2027;01Oct2027",
        "date:MM/yyyy|12/2026;01/2027",
        "time:h:mm a|12:30 AM;9:30 am;1:00 PM",
        "timetz:HH:mmXXX|11:00-05:00;10:00-08:00",
        "timestamp:yyyyMMddHH|2026123123;2027010100",
        "timestamp:dd.MM.yyyy[ HH:mm]|31.12.2026 23:59;01.01.2027",
        "timestamp:dd.MM.yyyy HH:mm XXX|07.01.2027 09:00 -03:00;07.01.2027 08:00 -05:00",
        "timestamp:yyyy-MM-dd HH:mm VV|2027-01-07 10:00 Europe/Oslo;2027-01-07 05:00 America/New_York",
        "timestamptz(Europe/Berlin)|2027-07-07 10:30;2027-07-07T09:00Z;2027-07-08",
        "duration|-1 days +23:00:00;-00:30:00;9:5:3;PT10H;1 day -02:00:00;2 days;10 days, 0:00:00.5",
        "duration:H:mm|9:59;100:05",
        "duration:m:ss|1:10.09;1:10.1;10:00"
      })
  void ordersByTheDeclaredType(String type, String ascendingValues) throws Exception {
    String[] texts = ascendingValues.split(";", -1);
    for (Path file : writeColumn(ascendingValues)) {
      assertThat(sortRows(file, "value desc", "value=" + type).reversed()).isSorted();
      assertThat(selectRows(file, "value < '" + texts[1] + "'", "value=" + type))
          .containsExactly(0);
      assertThat(selectRows(file, "value = '" + texts[1] + "'", "value=" + type))
          .containsExactly(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "date:dd.MM.yy|31.12.26;07.01.27|= '2027-01-07'",
        "date:yyyyMMdd|20261231;20270107|>= 20270101",
        "decimal:1.234,5|1.500;1,5|= 1.500",
        "decimal:1.234,5|1,5;1.500|= '1.500'",
        "duration|1 day;2 days|= 172800",
        "timestamptz(Europe/Berlin)|2026-03-01 09:00;2026-03-01 10:00|= '2026-03-01T09:00Z'",
        "text|10;9|> 10"
      })
  void acceptsPlainLiteralsForADeclaredType(String type, String values, String comparison)
      throws Exception {
    for (Path file : writeColumn(values)) {
      assertThat(selectRows(file, "value " + comparison, "value=" + type)).containsExactly(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "date:dd.MM.yy|28.02.27|30.02.27",
        "date:dd.MM.yy|28.02.27|n/a",
        "date:dd.MM.yy|28.02.27|28.02.2027",
        "integer:1,234|1,000|1,00",
        "decimal:1234,5|9,5|9 5",
        "enum:a,b|a|c",
        "duration|2 days|2 mons",
        "timestamp|2027-01-07 10:00|2027-01-07 10:00Z",
        "timestamptz|2027-01-07 10:00Z|2027-01-07 10:00",
        "timestamptz(Europe/Berlin)|2027-10-31 01:30|2027-10-31 02:30",
        "timestamptz(Europe/Berlin)|2027-03-28 01:30|2027-03-28 02:30"
      })
  void refusesAValueOrLiteralOfAnotherType(String type, String valid, String invalid)
      throws Exception {
    String declaration = "value=" + type;
    for (Path file : writeColumn(valid + ";" + invalid)) {
      String[] parts = {"'value'", "'" + invalid + "'", type};
      assertThatThrownBy(() -> sortRows(file, "value", declaration)).hasMessageContainingAll(parts);
      assertThatThrownBy(() -> selectRows(file, "value = '" + valid + "'", declaration))
          .hasMessageContainingAll(parts);
    }
    Path file = writeColumn(valid).getFirst();
    assertThatThrownBy(() -> selectRows(file, "value in ('" + invalid + "')", declaration))
        .hasMessageContaining("'" + invalid + "'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2027-01-10|'2027/01/10'",
        "2027-01-10|'10-JAN-27'",
        "2027-01-10|20270110",
        "07.01.2027|'2027-01-07'",
        "20270110|'2027/01/10'",
        "9.5|'9,5'",
        "9,5|9.5",
        "false|0",
        "f|0",
        "n/a|42",
        "09:30:00|'9:30'",
        "2027-01-10 10:00|'2027-01-10 10:00Z'"
      })
  void refusesEqualityAcrossNotations(String value, String literal) throws Exception {
    for (Path file : writeColumn(value)) {
      for (String comparison : List.of("= " + literal, "<> " + literal, "in (" + literal + ")")) {
        assertThatThrownBy(() -> selectRows(file, "value " + comparison))
            .hasMessageContainingAll(value, "--column-type");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1234;01234|'01234'",
        "7;042|42",
        "n/a;42|'42'",
        "unknown;2027-01-10 00:00|'2027-01-10'",
        "1.2;1.2.3|'1.2.3'",
        "10;v10|'v10'",
        "2027-01-10;urgent|'urgent'",
        "2027-01-10;v203|'v203'",
        "08:00-11:00;09:00-10:00|'09:00-10:00'"
      })
  void testsEqualityWithoutAType(String values, String literal) throws Exception {
    for (Path file : writeColumn(values)) {
      assertThat(selectRows(file, "value = " + literal)).containsExactly(1);
      assertThat(selectRows(file, "value <> " + literal)).containsExactly(0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1|'abc'|does not have this type",
        "1.5::double|'1.5d'|does not have this type",
        "uuid()|'ab'|does not have this type",
        "date '2027-01-07'|'07.01.2027'|does not have this type",
        "timestamp '2027-01-07'|'2027-01-07T00:00Z'|time zone",
        "timestamptz '2027-01-07 00:00:00Z'|'2027-01-07'|time zone",
        "time '10:00'|'10:00Z'|time zone"
      })
  void refusesALiteralThatATypedColumnCannotHave(String sql, String literal, String message)
      throws Exception {
    Path file = writeParquet("SELECT " + sql + " AS value");
    assertThatThrownBy(() -> selectRows(file, "value = " + literal))
        .hasMessageContainingAll(literal, message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"float", "double", "bigint", "decimal(9, 2)"})
  void readsALiteralOfATypedColumnInTheDeclaredNotation(String type) throws Exception {
    Path file = writeParquet("SELECT unnest([2, 2000])::" + type + " AS value");
    for (String literal : List.of("'1.500'", "'1.234,5'", "2.500")) {
      assertThat(selectRows(file, "value > " + literal, "value=decimal:1.234,5"))
          .containsExactly(1);
    }
  }

  @Test
  void takesTheZoneOfInt96FromTheArrowSchema() {
    Path file = Path.of("src/test/resources/int96/local-and-zoned.parquet");
    assertThat(selectRows(file, "local = '2027-01-01 12:00' and zoned = '2027-01-01 12:00Z'"))
        .containsExactly(1);
    assertThat(
            selectRows(
                file,
                "local = '2027-01-01 11:00Z' and zoned = '2027-01-01 12:00Z'",
                "local=timestamptz(Europe/Berlin)",
                "zoned=timestamptz(Europe/Berlin)"))
        .containsExactly(1);
    assertThatThrownBy(() -> selectRows(file, "local = '2027-01-01 12:00Z'"))
        .hasMessageContaining("time zone");
  }

  @Test
  void convertsATypedColumnOfAnotherKind() throws Exception {
    Path file =
        writeParquet(
            "SELECT unnest([31122026, 10012027]) AS day, date '2027-01-10' AS shipped, timestamp '2027-01-10 10:00' AS loaded");
    assertThat(
            selectRows(
                file,
                "day > '2027-01-01' and shipped = '10.01.27' and loaded = '2027-01-10 09:00Z'",
                "day=date:ddMMyyyy",
                "shipped=date:dd.MM.yy",
                "loaded=timestamptz(Europe/Berlin)"))
        .containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({
    "1022027, date:ddMMyyyy, 2027-02-01",
    "70201, date:yyMMdd, 2007-02-01",
    "5, time:HHmmss, 00:00:05",
    "20270201::double, date:yyyyMMdd, 2027-02-01",
    "1022027.00, date:ddMMyyyy, 2027-02-01"
  })
  void readsANumberAsTheDigitsOfATime(String number, String type, String expected)
      throws Exception {
    Path file = writeParquet("SELECT " + number + " AS day");
    assertThat(selectRows(file, "day = '" + expected + "'", "day=" + type)).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"270201", "20270201.5::double", "20270203::float", "-20270201"})
  void refusesANumberThatLacksDigitsOfItsDate(String number) throws Exception {
    Path file = writeParquet("SELECT " + number + " AS day");
    assertThatThrownBy(() -> selectRows(file, "day > '2027-01-01'", "day=date:yyyyMMdd"))
        .hasMessageContaining("does not have its declared type");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "value",
        "value=",
        "value=number",
        "value=text:x",
        "value=date:yyyy-mm-dd",
        "value=date:dd.MM.YYYY",
        "value=date:dd.MM",
        "value=date:yyyy-MM-DD",
        "value=date:YYYY-'W'ww-e",
        "value=date:yyyy-MM-W",
        "value=time:HH:MM",
        "value=time:HH:mm:ss.n",
        "value=timestamp:yyyy-MM-dd HH:MM",
        "value=timestamp:yyyy-MM-dd[ HH:MM]",
        "value=date:dd.MM.yy HH:mm",
        "value=timestamp:dd.MM.yy hh:mm",
        "value=timestamptz:dd.MM.yy HH:mm",
        "value=timestamp:dd.MM.yy HH:mm z",
        "value=date:'dd",
        "value=date:%d.%m.%Y",
        "value=time:dd HH:mm",
        "value=date(UTC)",
        "value=timestamptz(Mars)",
        "value=decimal:1,234",
        "value=decimal:1,234,5",
        "value=enum:a,a",
        "value=enum:a,",
        "value=duration:s"
      })
  void refusesAMalformedDeclaration(String argument) {
    assertThatThrownBy(() -> ColumnTypes.parseArguments(List.of(argument)))
        .hasMessageContaining("value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-31 14:05", "1969-12-31T23:59:59", "2027-01-31 00:00:00.5"})
  void refusesATimeOfDayInADate(String timestamp) throws Exception {
    for (Path file : writeColumn("2027-01-30;" + timestamp)) {
      assertThatThrownBy(() -> selectRows(file, "value = '2027-01-31'", "value=date"))
          .hasMessageContainingAll(timestamp, "does not have its declared type date");
    }
    Path file = writeParquet("SELECT timestamp '%s' AS value".formatted(timestamp));
    for (String declaration : List.of("value=date", "value=date:dd.MM.yy")) {
      assertThatThrownBy(() -> selectRows(file, "value = '2027-01-31'", declaration))
          .hasMessageContaining("does not have its declared type date");
    }
  }

  @Test
  void readsMidnightAsADate() throws Exception {
    for (Path file : writeColumn("2027-01-30;2027-01-31 00:00:00")) {
      assertThat(selectRows(file, "value = '2027-01-31'", "value=date")).containsExactly(1);
      assertThat(selectRows(file, "value < '2027-01-30 12:00'", "value=date")).containsExactly(0);
    }
    Path file = writeParquet("SELECT unnest(['1960-01-30', '2027-01-31'])::timestamp AS value");
    assertThat(selectRows(file, "value = '31.01.27'", "value=date:dd.MM.yy")).containsExactly(1);
  }

  @Test
  void refusesAnUnknownColumn() throws Exception {
    Path file = writeColumn("1").getFirst();
    assertThatThrownBy(() -> sortRows(file, "value", "valu=text"))
        .hasMessageContaining("unknown column 'valu'");
  }

  private List<Path> writeColumn(String values) throws Exception {
    return List.of(
        Files.writeString(
            directory.resolve("column.csv"),
            "id,value\n1,\"" + values.replace("\"", "\"\"").replace(";", "\"\n1,\"") + "\"\n"),
        writeParquet("SELECT unnest(['" + values.replace(";", "','") + "']) AS value"));
  }

  private Path writeParquet(String query) throws Exception {
    Path file = directory.resolve("column.parquet");
    TestTables.writeParquet(file, query, "");
    return file;
  }
}
