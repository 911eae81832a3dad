package dev.keymine.storage.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFilterTest {
  private static final Map<String, PartitionFilter.Value> VALUES =
      Map.of(
          "month", new PartitionFilter.Value("text", "09"),
          "city name", new PartitionFilter.Value("text", "l'Aquila"),
          "day", new PartitionFilter.Value("date", "2026-03-01"),
          "gap", new PartitionFilter.Value("int64", null));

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
        "month = 9 OR mnth = 1|'mnth' is not a partition column of f",
        "day = 'yesterday'|cannot compare 'yesterday'"
      })
  void namesTheFault(String where, String message) {
    assertThatThrownBy(() -> new PartitionFilter(where).acceptsFile("f", VALUES::get))
        .hasMessageContaining(message);
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> new PartitionFilter("(".repeat(5000)))
        .hasMessageContaining("nested more than 32");
  }
}
