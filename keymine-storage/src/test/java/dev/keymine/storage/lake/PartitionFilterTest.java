package dev.keymine.storage.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFilterTest {
  private static final Map<String, PartitionFilter.Value> VALUES =
      Map.of(
          "month",
          PartitionFilter.Value.ofColumn(DataType.parseName("text"), "09"),
          "city name",
          PartitionFilter.Value.ofColumn(DataType.parseName("text"), "l'Aquila"),
          "day",
          PartitionFilter.Value.ofColumn(DataType.parseName("date"), "2026-03-01"),
          "part",
          PartitionFilter.Value.ofDirectory("10"),
          "dt",
          PartitionFilter.Value.ofDirectory("2026-03-02"),
          "flag",
          PartitionFilter.Value.ofDirectory("True"),
          "t_year",
          createPeriod("2026"),
          "t_month",
          createPeriod("2026-03"),
          "t_hour",
          createPeriod("2026-03-01-11"),
          "gap",
          PartitionFilter.Value.ofColumn(DataType.parseName("int64"), null));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "month = 9|true",
        "month = '9'|false",
        "month<10|true",
        "\"city name\" = 'l''Aquila'|true",
        "day between 2026-02-01 and 2026-03-01|true",
        "day > '2026-03-01'|false",
        "month NOT IN (8, 10)|true",
        "month <> 9|false",
        "part > 9 AND part = '10' AND part = 1e1|true",
        "flag = true|true",
        "dt >= '2026-03-02 00:00:00'|true",
        "dt < '2026-3-1'|false",
        "dt != 'unknown' AND dt >= '2026-03'|true",
        "part >= '9'|true",
        "t_year = 2026 AND t_year >= '2026-01-01'|true",
        "t_month >= '2026-03-01'|true",
        "t_month < '2026-03-01'|false",
        "t_month = '2026-03' AND t_month IN ('2026-3')|true",
        "t_month BETWEEN '2026-03-01' AND '2026-03-31'|true",
        "t_hour >= '2026-03-01 12:00:00'|false",
        "t_hour >= '2026-03-01T11:00'|true",
        "t_hour > '2026-03-01-5'|true",
        "t_hour = '2026-03-01 12:00+01:00'|true",
        "gap != 1|false",
        "gap NOT IN (1)|false",
        "gap IS NULL AND day IS NOT NULL|true",
        "month = 9 OR month = 1 AND gap = 1|true",
        "(month = 9 OR month = 1) AND gap = 1|false"
      })
  void evaluatesAsSqlDoes(String where, boolean expected) {
    assertThat(createFilter(where).acceptsFile("f", VALUES::get)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "``|expected a column, found the end",
        "month = 'open|cannot read 'open",
        "month = 1 month = 2|expected AND or OR",
        "(month = 1|expected )",
        "month LIKE '1%'|expected a comparison",
        "month = NULL|IS NULL",
        "dt <= current_date|current_date is not a literal",
        "part != \"flag\"|is not a literal",
        "part != flag|flag is not a literal",
        "part < 12-1|12-1 is not a literal",
        "'part' = '10'|expected a column, found the string 'part'",
        "part = '010'|as a number and not as text",
        "dt <= 'today'|--column-type dt=TYPE",
        "dt <= '2026-03'|one lies within the other",
        "t_month >= '2026-03-15'|one lies within the other",
        "t_month = 2026|one lies within the other",
        "t_month > 674|expected a time",
        "t_hour < '2026-03-01 11:30'|one lies within the other",
        "month = 9 OR mnth = 1|'mnth' is not a partition column of f",
        "day = 'yesterday'|cannot be compared with 'yesterday'"
      })
  void namesTheFault(String where, String message) {
    assertThatThrownBy(() -> createFilter(where).acceptsFile("f", VALUES::get))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "float,0.1,true",
    "float,0.10000000149011612,true",
    "double,0.10000000149011612,false"
  })
  void roundsALiteralToThePrecisionOfItsColumn(String type, String text, boolean expected) {
    PartitionFilter.Partition partition =
        _ -> PartitionFilter.Value.ofColumn(DataType.parseName(type), text);
    assertThat(createFilter("rate = 0.1").acceptsFile("f", partition)).isEqualTo(expected);
    assertThat(createFilter("rate <= 0.1").acceptsFile("f", partition)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "20270105|dt >= 2027-01-07",
        "20270107|dt != '2027-01-07'",
        "2027-01-07|dt != '20270107'",
        "2027-01-07|dt NOT IN ('2027/01/07')",
        "2027_01_05|dt >= '2027_01_07'",
        "06.12.27|dt >= '07.01.27'",
        "9:30|dt < '10:00'",
        "10:00-08:00|dt > '11:00-05:00'",
        "10 days|dt > '2 days'",
        "2027-01-07 10:00:00|dt < '2027-01-07T09:30:00Z'",
        "2027-01-07 10:00:00Z|dt >= '2027-01-07'"
      })
  void refusesTextThatNeedsAType(String text, String where) {
    for (PartitionFilter.Value value :
        List.of(
            PartitionFilter.Value.ofDirectory(text),
            PartitionFilter.Value.ofColumn(DataType.TEXT, text))) {
      assertThatThrownBy(() -> createFilter(where).acceptsFile("f", _ -> value))
          .hasMessageContainingAll("'" + text + "'", "--column-type", "dt=");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "20270108|dt >= 20270107 AND dt >= '20270107'",
        "31-12-2026|dt = '31-12-2026' AND dt != '7-1-2027'",
        "unknown|dt != '2027-01-07'",
        "2026-03|dt > '2026-02' AND dt >= '2026-03-01'",
        "4000-01|dt != '4000' AND dt != '4000-1' AND dt = '4000-01'",
        "2027-01-07 11:00:00 UTC|dt = '2027-01-07 13:00:00 +02:00'"
      })
  void comparesPlainValuesAndEqualText(String text, String where) {
    assertThat(createFilter(where).acceptsFile("f", _ -> PartitionFilter.Value.ofDirectory(text)))
        .isTrue();
  }

  @Test
  void comparesDirectoriesInTheirDeclaredType() {
    PartitionFilter filter = createFilter("dt >= '07.01.27'", "dt=date:dd.MM.yy");
    assertThat(filter.acceptsFile("f", _ -> PartitionFilter.Value.ofDirectory("06.12.27")))
        .isTrue();
    assertThat(filter.acceptsFile("f", _ -> PartitionFilter.Value.ofDirectory("31.12.26")))
        .isFalse();
    assertThatThrownBy(
            () -> filter.acceptsFile("f", _ -> PartitionFilter.Value.ofDirectory("latest")))
        .hasMessageContainingAll("'latest'", "date:dd.MM.yy");
  }

  @Test
  void refusesAZoneOnOneSide() {
    PartitionFilter filter = createFilter("t < '2026-03-01T00:00Z'");
    DataType local = DataType.parseName("timestamp(6)");
    for (PartitionFilter.Value value :
        List.of(
            PartitionFilter.Value.ofColumn(local, "2026-03-01 10:00:00"),
            new PartitionFilter.Value(PartitionFilter.Source.PERIOD, local, "2026-03"))) {
      assertThatThrownBy(() -> filter.acceptsFile("f", _ -> value))
          .hasMessageContaining("time zone");
    }
  }

  private static PartitionFilter.Value createPeriod(String text) {
    return new PartitionFilter.Value(
        PartitionFilter.Source.PERIOD, DataType.parseName("timestamp_utc(6)"), text);
  }

  private static PartitionFilter createFilter(String where, String... types) {
    return new PartitionFilter(
        new TableOptions(
            null, false, null, where, null, null, ColumnTypes.parseArguments(List.of(types))));
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> createFilter("(".repeat(5000)))
        .hasMessageContaining("nested more than 32");
  }
}
