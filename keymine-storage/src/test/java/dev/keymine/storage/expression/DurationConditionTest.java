package dev.keymine.storage.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conditions on CSV values that have the fields of a clock, in known and unknown notations. */
class DurationConditionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "10000:00:00|> '9000:00:00'",
        "9000:00:00|< '10000:00:00'",
        "10000:00:00|> '2 days'",
        "10000:00:00|> '2 hours'",
        "1-02:00:00|> '12:00:00'",
        "12:00:00|< '1-00:00:00'",
        "10-02:00:00|> '2 days'",
        "0-12:00:00|>= '12:00:00'",
        "10 02:00:00|> '2 00:00:00'",
        "10.02:00:00|> '2.00:00:00'",
        "10d 02:00:00|> '2d 00:00:00'",
        "10:02:00:00|> '2:00:00:00'",
        "3 hours|< '1-00:00:00'",
        "-02:00|< '-01:00'",
        "-05:00|< '+01:00'",
        "-00:00|>= '00:00'",
        "-02:00:00|< '-01:00'",
        "+02:00:00|> '01:00:00'",
        "9:58.5-10:02.0|< '10:00'",
        "9:58.50+|< '10:00.00'",
        "10:30.00|> '9:58.50+'"
      })
  void refusesFieldsThatCompareDifferentlyAsText(String value, String comparison) {
    assertThatThrownBy(() -> selectRows(value, comparison))
        .hasMessageContaining("durations")
        .hasMessageNotContaining(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "-00:05;00:20|> '00:15'",
        "00:05;-00:05|< '00:00'",
        "+00:30;+02:00;+01:00|> '+01:00'",
        "00:10:00;1-02:00:00;UNLIMITED|between '00:30:00' and '9-00:00:00'",
        "1 02:00:00;3 00:00:00|> '2 00:00:00'",
        "1d 02:00:00;1d 10:00:00|> '1d 09:00:00'",
        "10000:00:00;30000:00:00|> '20000:00:00'",
        "-02:00;-01:00|= '-01:00'",
        "270107 08:59:59;270107 09:00:00|>= '270107 09:00'",
        "00:59:59:29;01:00:00:00|>= '01:00:00:00'",
        "00:11:22:33:44:55;00:11:23:00:00:00|> '00:11:23'",
        "1:14.2.9;1:14.3.1|> '1:14.3'",
        "1:10.1-2;1:10.10-2|> '1:10.1-2'",
        "1:10.11-1;1:10.1ubuntu1|> '1:10.12-1'",
        "10:123456;2:600|> '2:500'",
        "10.0.0.10:22;10.0.0.9:22|> '10.0.0.2:22'"
      })
  void comparesSortableFieldsAndIdentifiersAsText(String values, String comparison)
      throws IOException {
    assertThat(selectRows(values, comparison).stream()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "0 days 12:00:00;10 days 01:00:00;-1 days +23:00:00|> '0 days 12:00'",
        "0 days 11:30:00;10 days 01:00:00|> '1 days 02:00'",
        "2 days 9:30;10 days 01:00|> '2 days 10:00'"
      })
  void comparesDaysWithHoursAndMinutesByValue(String values, String comparison) throws IOException {
    assertThat(selectRows(values, comparison).stream()).containsExactly(1);
  }

  @Test
  @ExpectedFailure(bug = "W109", message = "to raise a throwable")
  void refusesToOrderMonthsWithClockFieldsAsText() {
    assertThatThrownBy(() -> selectRows("10 mons 03:00:00", "> '2 mons 03:00:00'"))
        .hasMessageContaining("durations");
  }

  private BitSet selectRows(String values, String comparison) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("column.csv"), "id,value\n1," + values.replace(";", "\n1,") + "\n");
    TableSchema schema = ShardReaders.inferSchema(file, InputOptions.DEFAULT);
    RowCondition condition = new RowCondition("value " + comparison, schema);
    BitSet rows = new BitSet();
    try (ShardReader reader = ShardReaders.open(file, schema)) {
      reader.readSplit().parse(batch -> rows.or(condition.selectRows(batch)));
    }
    return rows;
  }
}
