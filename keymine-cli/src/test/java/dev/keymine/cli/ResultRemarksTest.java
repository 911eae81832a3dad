package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The remarks of summaries and exports state only what the job has searched and found. */
class ResultRemarksTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "--keys-only, dependencies were not searched",
    "--max-lhs=0, the job ended before level 1",
    "--keys-only --max-error=1, dependencies were not searched",
    "--max-lhs=0 --max-error=1, the job ended before level 1"
  })
  void statesThatRulesWereNotSearched(String options, String reason) throws IOException {
    Path table = writeAddresses();
    for (String format : new String[] {"summary", "contract", "pg-statistics"}) {
      assertThat(runCommand("profile", table, (options + " --format=" + format).split(" ")))
          .contains("rules may be missing, because " + reason)
          .doesNotContain("No real rule was found", "stopped early");
    }
  }

  @Test
  void doesNotCallTheExportedKeysOfAKeysOnlyJobIncomplete() throws IOException {
    assertThat(runCommand("profile", writeAddresses(), "--keys-only", "--format=sql"))
        .doesNotContain("INCOMPLETE");
  }

  /** Ten rows break the rule. */
  @Test
  void doesNotAttributeARuleBeyondMaxErrorToChance() throws IOException {
    Path table =
        writeTable(
            "postcode,city", row -> "P%03d,C%d".formatted(row % 90, row < 10 ? 40 : row % 90 % 31));
    assertThat(runCommand("profile", table)).contains("postcode -> city (10)");
    assertThat(runCommand("profile", table, "--max-error=1"))
        .contains("No real rule was found within --max-error.");
  }

  @Test
  void namesABrokenKeyAsAReasonForNoPrimaryKey() throws IOException {
    Path table =
        writeTable(
            "id,tracking",
            row ->
                "S%05d,%s".formatted(row == 5 ? 4 : row, row % 3 == 0 ? "" : "T" + (10_000 + row)));
    assertThat(runCommand("profile", table, "--format=sql"))
        .contains("No PRIMARY KEY: every real key is broken, or contains a NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--exclude-columns=row_id", "--columns=-sign,depot"})
  void suggestsACommandThatComparesTheProfiledColumns(String option) throws IOException {
    Path table = writeTable("row_id,-sign,depot", row -> row + "," + row / 2 + "," + row / 2 % 7);
    String prefix = "To see two equal rows: keymine explain ";
    String arguments =
        runCommand("profile", table, option)
            .lines()
            .filter(line -> line.startsWith(prefix))
            .findFirst()
            .orElseThrow()
            .substring(prefix.length());
    assertThat(runCommand("explain", table, arguments.split(" "))).contains("Witness 1");
  }

  private Path writeAddresses() throws IOException {
    return writeTable(
        "postcode,city,depot", row -> "P%03d,C%d,%d".formatted(row % 90, row % 90 % 31, row % 7));
  }

  private Path writeTable(String header, IntFunction<String> formatRow) throws IOException {
    return Files.write(
        directory.resolve("table.csv"),
        Stream.concat(Stream.of(header), IntStream.range(0, 3000).mapToObj(formatRow)).toList());
  }

  private static String runCommand(String command, Path table, String... options) {
    return CommandResult.runCommand(
            Map.of(), Stream.concat(Stream.of(command, table), Stream.of(options)).toArray())
        .assertSuccess();
  }
}
