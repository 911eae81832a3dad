package dev.keymine.storage.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFilterTest {
  private static final Map<String, PartitionFilter.Value> VALUES =
      Map.of(
          "month",
          new PartitionFilter.Value("text", "09"),
          "city name",
          new PartitionFilter.Value("text", "l'Aquila"),
          "day",
          new PartitionFilter.Value("date", "2026-03-01"),
          "part",
          new PartitionFilter.Value(PartitionFilter.Value.UNTYPED, "10"),
          "dt",
          new PartitionFilter.Value(PartitionFilter.Value.UNTYPED, "2026-03-02"),
          "flag",
          new PartitionFilter.Value(PartitionFilter.Value.UNTYPED, "True"),
          "t_year",
          new PartitionFilter.Value(PartitionFilter.Value.PERIOD, "2026"),
          "t_month",
          new PartitionFilter.Value(PartitionFilter.Value.PERIOD, "2026-03"),
          "t_hour",
          new PartitionFilter.Value(PartitionFilter.Value.PERIOD, "2026-03-01-11"),
          "gap",
          new PartitionFilter.Value("int64", null));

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
    assertThat(new PartitionFilter(where).acceptsFile("f", VALUES::get)).isEqualTo(expected);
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
        "part >= '9'|differently as text and as numbers",
        "dt <= 'today'|expected a time",
        "dt <= '2026-03'|one lies within the other",
        "t_month >= '2026-03-15'|one lies within the other",
        "t_month = 2026|one lies within the other",
        "t_month > 674|expected a time",
        "t_hour < '2026-03-01 11:30'|one lies within the other",
        "month = 9 OR mnth = 1|'mnth' is not a partition column of f",
        "day = 'yesterday'|cannot compare 'yesterday'"
      })
  void namesTheFault(String where, String message) {
    assertThatThrownBy(() -> new PartitionFilter(where).acceptsFile("f", VALUES::get))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "float,0.1,true",
    "float,0.10000000149011612,true",
    "double,0.10000000149011612,false"
  })
  void roundsALiteralToThePrecisionOfItsColumn(String type, String text, boolean expected) {
    PartitionFilter.Partition partition = _ -> new PartitionFilter.Value(type, text);
    assertThat(new PartitionFilter("rate = 0.1").acceptsFile("f", partition)).isEqualTo(expected);
    assertThat(new PartitionFilter("rate <= 0.1").acceptsFile("f", partition)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "20270105|dt >= 2027-01-07",
        "20270107|dt != '2027-01-07'",
        "20270105T1000|dt >= '2027-01-07 10:00'",
        "202701|dt >= '2027-02'",
        "270105|dt >= '2027-01-07'",
        "1799107200|dt != '2027-01-05'",
        "2027_01_05|dt >= '2027-01-07'",
        "05Jan2027|dt < '2027-01-01'",
        "2027-W01|dt >= '2027-02-01'",
        "2027-01-07|dt != '20270107'",
        "2027-01-07|dt NOT IN ('2027/01/07')",
        "2027-03|dt < '2027/02'",
        "2027Q1|dt != '2027-Q1'",
        "2027-01|dt >= '2027-Q1'",
        "2027010510|dt >= 20270107",
        "2027010710|dt != 20270107",
        "20261231|dt >= 202701",
        "202702|dt >= 20270107",
        "2027-01-05T10-00-00|dt >= '2027-01-05 11:00'",
        "2027-01-05T10-00-00|dt != '2027-01-05 10:00'",
        "2027-01-05 01:00 PM|dt >= '2027-01-05 11:00 AM'",
        "20270107_10|dt >= '20270107_1000'",
        "2027-01-07T10-00-00|dt <= '2027-01-07T10-00'",
        "2027/01/07 01:00:00.000 PM|dt >= '2027/01/07 11:00:00.000 AM'",
        "2027/01/07|dt >= '2027/01/07 00:00:00'",
        "20270107_9|dt >= '20270107_10'",
        "20270107_930|dt >= '20270107_1000'",
        "20270105|dt >= '2027/01/07'",
        "31.12.26|dt >= '07.01.27'",
        "01.02.27|dt >= '07.01.27'",
        "12-31-26|dt < '01-07-27'",
        "31.12.26 10:00|dt >= '07.01.27'",
        "27.1.10|dt >= '27.1.7'",
        "99-12-31|dt < '00-01-07'",
        "07.01.27|dt != '7.1.27'",
        "31.12.2026|dt >= '07.01.27'",
        "20261231|dt >= 2027",
        "202612|dt < 2027",
        "20270105|dt != 2027",
        "2028|dt >= 202701",
        "1798000000|dt >= 20270107",
        "1798000000|dt >= 2027",
        "1798000000.5|dt >= 20270107",
        "1798000000000|dt >= 20270107",
        "1799400000|dt >= 2027010710",
        "1798000000000|dt >= 1799280000",
        "20270108|dt >= 1799280000",
        "9:30|dt < '10:00'",
        "2027/01/07 01:00\u202fPM|dt > '2027/01/07 10:00 AM'",
        "10:00:00|dt <= '10:00'",
        "10:00:00|dt = '10:00'",
        "10 days|dt > '2 days'",
        "9:5:3|dt < '10:00:00'",
        "01:00 PM|dt > '10:00 AM'",
        "10 PM|dt >= '5 PM'",
        "5pm|dt = '17:00'",
        "10:00-05:00|dt = '15:00Z'",
        "13:00Z|dt > '10:00-05:00'",
        "10:00 EST|dt > '11:00 CET'",
        "10 hours|dt > '2 hours'",
        "10 mons|dt > '2 mons'",
        "01:30:00|dt != '1h30m'",
        "01:30:00|dt = 'PT1H30M'",
        "2027/01/07, 1:00 p.m.|dt >= '2027/01/07, 9:00 a.m.'",
        "2027/01/06 22:00:00 -0500|dt >= '2027/01/07 01:00:00 UTC'",
        "20270107T080000-0500|dt >= '20270107T100000Z'",
        "2027-10-31 02:10 CET|dt > '2027-10-31 02:30 CEST'",
        "31-12-2026|dt >= '07-01-2027'"
      })
  void refusesToCompareDateNotationsAsText(String text, String where) {
    for (String type : List.of(PartitionFilter.Value.UNTYPED, "text")) {
      PartitionFilter.Partition partition = _ -> new PartitionFilter.Value(type, text);
      assertThatThrownBy(() -> new PartitionFilter(where).acceptsFile("f", partition))
          .hasMessageContaining("with the value '" + text + "' of 'dt'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "20270108|dt >= 20270107 AND dt >= '20270107'",
        "2027_01_08|dt >= '2027_01_07' AND dt > '2027_01'",
        "2027-01-08_9f3c|dt >= '2027-01-07' AND dt != '2027-01-08_ab12'",
        "31-12-2026|dt = '31-12-2026' AND dt != '7-1-2027'",
        "10:00:00|dt >= '10:00' AND dt < '10:01' AND dt = '10:00:00'",
        "9:30|dt = '9:30' AND dt != '10:00'",
        "unknown|dt != '2027-01-07'",
        "0|dt != '2027-01-07' AND dt < '2027-01-07'",
        "-1|dt != '2027-01-07' AND dt < '2027-01-07'",
        "99999999|dt != '2027-01-07' AND dt > '2027-01-07'",
        "1|dt != '2027-01-07'",
        "2027-01|dt != '2027-Q1' AND dt != '2027-W01'",
        "2027-Q1|dt = '2027-Q1' AND dt != '2027-01' AND dt != '2027-W01'",
        "2027010810|dt >= 20270107 AND dt != 20270107 AND dt > 5",
        "20270108_9|dt >= '20270107_10' AND dt != '20270108_10' AND dt > '20270108_8'",
        "2027-01-05T10-00-00|dt >= '2027-01-05T10' AND dt < '2027-01-05T11-00-00'",
        "2027/01/07T00:00:00|dt >= '2027/01/07 00:00:00'",
        "2027/01/07 10:00:00.5|dt > '2027/01/07 10:00:00' AND dt > '2027/01/07 10:00:00.25'",
        "20270107_10_b|dt > '20270107_10_a'",
        "26.12.31|dt < '27.01.07'",
        "08.01.27|dt >= '07.01.27' AND dt != '31.12.26' AND dt = '08.01.27'",
        "27-01-07 10:00|dt >= '27-01-07' AND dt > '26-12-31' AND dt < '27-02-01'",
        "20270105|dt >= 2027 AND dt != 2026",
        "20261231|dt >= 2027.0",
        "2026|dt < 2027 AND dt < 20270107",
        "1799400000|dt >= 20270107 AND dt >= 1799280000 AND dt < 1901011200",
        "1901011200|dt >= 1799280000",
        "2001011200|dt >= 1799280000",
        "1899123123|dt < 2000010100",
        "1999123123|dt < 2000010100",
        "0000-00-00|dt < '2027-01-07'",
        "2 days|dt != '2 hours' AND dt != '48 hours'",
        "03:00:00|dt != '2 hours' AND dt != '5 PM'",
        "5PM|dt > '1AA' AND dt = '5PM'",
        "10D|dt < '2D'",
        "4000-01|dt != '4000' AND dt > '4000' AND dt != '4000-1' AND dt = '4000-01'",
        "4000-02|dt != '4000'",
        "2570-10|dt >= '2570-9'",
        "4000|dt != '4000-01' AND dt < '4000-01'",
        "1234-567|dt != '1234-05'",
        "1.10.12|dt != '1.2.10'"
      })
  void comparesOneNotationAsText(String text, String where) {
    PartitionFilter.Partition partition =
        _ -> new PartitionFilter.Value(PartitionFilter.Value.UNTYPED, text);
    assertThat(new PartitionFilter(where).acceptsFile("f", partition)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2027-01-07T08:00:00-05:00|dt >= '2027-01-07T10:00:00Z'",
        "2027-01-07T08:00-05:00|dt >= '2027-01-07T10:00+01:00'",
        "2027-01-01T00:30:00+01:00|dt >= '2026-12-31T23:45:00+00:00'",
        "2027-01-07T08:00:00-05:00|dt = '2027-01-07T13:00:00Z'",
        "2027-01-07T10:00:00.000Z|dt >= '2027-01-07T10:00:00Z'",
        "2027-01-07T10:00:00+00:00|dt >= '2027-01-07T10:00:00Z'"
      })
  void refusesToIgnoreZonesInATextPartition(String text, String where) {
    assertThatThrownBy(() -> acceptsText(text, where)).hasMessageContaining("zone");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "2027-01-07T00:30:00+01:00|dt >= '2027-01-07' AND dt < '2027-01-07T01:00:00+01:00'",
        "2027-01-07T11:00:00-05:00|dt >= '2027-01-07T10:00:00Z' AND dt != '2027-01-07T11:00:00Z'",
        "2027-01-07T10:00:00Z|dt >= '2027-01-07T10:00' AND dt <= '2027-01-07T10:00:00Z'",
        "2027-01-07 09:00-10:00|dt < '2027-01-07 10:00' AND dt < '2027-01-07 10:00-11:00'",
        "2027-01-07 09:00 CET|dt < '2027-01-07 10:00' AND dt < '2027-06-01 00:00 CEST'",
        "2027-01-07T10:00:00Z|dt != '2027-01-07T10:00:00Z_retry' AND dt != '2027-01-07T10:00:00-0'",
        "20270107_0900-05|dt < '20270107_1000-01'"
      })
  void comparesZonedTimesAsTextIfTheResultIsEqual(String text, String where) {
    assertThat(acceptsText(text, where)).isTrue();
  }

  /** The values may also be night shifts. */
  @Test
  @ExpectedFailure(bug = "W102", message = "to raise a throwable")
  void refusesToIgnoreNegativeOffsetsThatResembleRanges() {
    assertThatThrownBy(() -> acceptsText("10:00-08:00", "dt > '11:00-05:00'"))
        .hasMessageContaining("zone");
  }

  private static boolean acceptsText(String text, String where) {
    return new PartitionFilter(where)
        .acceptsFile("f", _ -> new PartitionFilter.Value("text", text));
  }

  @Test
  void parsesAZoneAfterASpace() {
    assertThat(acceptsDirectory("2027-01-07 11:00:00", "dt = '2027-01-07 13:00:00 +02:00'"))
        .isTrue();
    assertThat(acceptsDirectory("2027-01-07 11:00:00 UTC", "dt = '2027-01-07 11:00'")).isTrue();
  }

  @Test
  void refusesCodesThatResembleAYearAndItsFirstMonth() {
    assertThatThrownBy(() -> acceptsDirectory("2000-01", "account != '2000'"))
        .hasMessageContaining("as text and as times");
    assertThat(acceptsDirectory("2000-01", "account >= '2000'")).isTrue();
    assertThat(acceptsDirectory("2000", "year >= '2000-01' AND y >= '2000-01-01'")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"id", "candidate", "update_id"})
  void comparesIdsThatResembleDatesAsNumbers(String columnName) {
    assertThat(acceptsDirectory("20100101", columnName + " >= 202701")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"DATE", "event_date", "eventDate", "date_key", "yyyymmdd"})
  void detectsADateColumnByItsName(String columnName) {
    assertThatThrownBy(() -> acceptsDirectory("20100101", columnName + " >= 202701"))
        .hasMessageContaining("notation");
  }

  /** The values may also be ids. */
  @Test
  @ExpectedFailure(bug = "W87", message = "to raise a throwable")
  void refusesCompactDatesOfDifferentLengthsInAnyColumn() {
    assertThatThrownBy(() -> acceptsDirectory("20261231", "batch >= 202701"))
        .hasMessageContaining("notation");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"11.01.26|time >= '10.01.27'", "2.1.10|version >= '1.1.11'", "195001|id > 2000"})
  void doesNotParseDatesInOtherColumns(String text, String where) {
    assertThat(acceptsDirectory(text, where)).isTrue();
  }

  /** The dates are closer to each other as 27 December 2006 and 27 January 2007. */
  @Test
  @ExpectedFailure(bug = "W87", message = "to raise a throwable")
  void refusesToOrderDayFirstDatesThatResembleYearFirstDates() {
    assertThatThrownBy(() -> acceptsDirectory("06.12.27", "dt >= '07.01.27'"))
        .hasMessageContaining("notation");
  }

  @Test
  void refusesToOrderDottedDatesWithTwoDigitYears() {
    assertThatThrownBy(() -> acceptsDirectory("31.12.26", "dt >= '07.01.27'"))
        .hasMessageContaining("notation");
  }

  private static boolean acceptsDirectory(String text, String where) {
    return new PartitionFilter(where)
        .acceptsFile("f", _ -> new PartitionFilter.Value(PartitionFilter.Value.UNTYPED, text));
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> new PartitionFilter("(".repeat(5000)))
        .hasMessageContaining("nested more than 32");
  }
}
