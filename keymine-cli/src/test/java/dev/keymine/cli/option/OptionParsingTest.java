package dev.keymine.cli.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.client.format.ColumnLists;
import dev.keymine.storage.spi.InputOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class OptionParsingTest {
  @Test
  void parsesColumnListsQuotedAsInCsv() {
    assertThat(ColumnLists.parseLists(List.of("a, b c,\"d,e\",\"f\"\"g\"", "", "5\" disk")))
        .containsExactly("a", " b c", "d,e", "f\"g", "5\" disk");
    for (String malformed : List.of("\"a", "\"a\"b", "\"")) {
      assertThatThrownBy(() -> ColumnLists.parseLists(List.of(malformed)))
          .hasMessageContaining("Unbalanced");
    }
  }

  @Test
  void parsesDurationsWithUnits() {
    DurationConverter converter = new DurationConverter();
    assertThat(
            Stream.of("90s", "1h30m", "0.5s", "250ms", "0.1ms")
                .map(converter::convert)
                .map(Duration::toMillis))
        .containsExactly(90_000L, 5_400_000L, 500L, 250L, 1L);
    for (String malformed : List.of("", "90", "0s", "-1s", "1w", "s", "1s2")) {
      assertThatThrownBy(() -> converter.convert(malformed))
          .hasMessageContaining("positive duration");
    }
  }

  @Test
  void limitsADurationToWhatNanosecondsCanExpress() {
    for (String text : List.of("999999d", "999999999d".repeat(200))) {
      assertThat(new DurationConverter().convert(text).toNanos())
          .isEqualTo(Duration.ofDays(36_500).toNanos());
    }
  }

  @Test
  void leavesTheHeaderUndecidedUnlessAFlagIsGiven() {
    assertThat(parseInputOptions()).isEqualTo(InputOptions.DEFAULT);
    assertThat(parseInputOptions("--header").header()).isTrue();
    assertThat(parseInputOptions("--no-header").header()).isFalse();
  }

  @Test
  void refusesAnEmptyColumnSelection() {
    JobOptionsMixin options = CommandLine.populateCommand(new JobOptionsMixin(), "--columns", "");
    assertThatThrownBy(options::toJobOptions).hasMessageContaining("--columns names no column");
  }

  private static InputOptions parseInputOptions(String... arguments) {
    return CommandLine.populateCommand(new InputOptionsMixin(), arguments).toInputOptions();
  }
}
