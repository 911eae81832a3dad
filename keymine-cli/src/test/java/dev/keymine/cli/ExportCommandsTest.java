package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The summary and the exports of real profiles, which must tell real items from accidental ones.
 */
class ExportCommandsTest {
  private static final int ROW_COUNT = 20_000;

  @TempDir static Path directory;
  private static Path result;

  /** Orders of 4 lines. One row has a wrong city, and 50 repeat a tracking number. */
  @BeforeAll
  static void profileShipments() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv =
        new StringBuilder("order,line,customer,postcode,city,tracking,weight,note\n");
    for (int row = 0; row < ROW_COUNT; row++) {
      int customer = new SplittableRandom(row / 4).nextInt(900);
      csv.append(
          "%d,%d,%d,P%d,C%d,T%07d,%d,%s\n"
              .formatted(
                  row / 4,
                  row % 4,
                  customer,
                  customer % 120,
                  row == 12_345 ? 99 : customer % 12,
                  row % (ROW_COUNT - 50),
                  random.nextInt(100_000),
                  row % 10 == 0 ? "n" + row % 70 : ""));
    }
    result = directory.resolve("shipments.kmr");
    runCommand(
            "profile",
            Files.writeString(directory.resolve("shipments.csv"), csv),
            "--output",
            result)
        .assertSuccess();
  }

  @Test
  void namesWhatAFewRowsBreak() {
    assertThat(showResult("summary"))
        .contains(
            "  tracking  BROKEN by 50 rows with different content\n",
            "  postcode -> city (1)\n",
            "Keys that chance explains")
        .doesNotContain("duplicates");
  }

  @Test
  void enforcesOnlyTheRealKey() {
    assertThat(showResult("sql"))
        .contains("-- Not enforced, because chance explains it: tracking, weight");
    assertThat(listStatements("sql"))
        .containsExactly("ALTER TABLE \"shipments\" ADD PRIMARY KEY (\"order\", \"line\");");
    assertThat(showResult("dbt")).containsOnlyOnce("combination_of_columns: [");
    assertThat(listStatements("snowflake"))
        .endsWith("ALTER TABLE \"SHIPMENTS\" ADD PRIMARY KEY (\"ORDER\", \"LINE\") RELY;");
    assertThat(listStatements("databricks"))
        .containsExactly(
            "ALTER TABLE `shipments` ALTER COLUMN `order` SET NOT NULL;",
            "ALTER TABLE `shipments` ALTER COLUMN `line` SET NOT NULL;",
            "ALTER TABLE `shipments` ADD PRIMARY KEY (`order`, `line`) RELY;");
  }

  @Test
  void writesAContractThatToleratesTheBrokenRules() throws IOException {
    String contract = showResult("contract");
    assertThat(contract)
        .contains(
            "{columns: [\"tracking\"], violation_count: 50, max_violations: 0.39%}",
            "{lhs: [\"postcode\"], rhs: [\"city\"], violation_count: 1, max_violations: 0.021%}");
    Path file = Files.writeString(directory.resolve("shipments.yml"), contract);
    assertThat(
            runCommand("check", directory.resolve("shipments.csv"), "--contract", file)
                .assertSuccess())
        .contains("Passed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contract",
        "sql",
        "dbt",
        "decomposition",
        "pg-statistics",
        "snowflake",
        "databricks"
      })
  void exportsTheSameRulesFromAnApproximateSearch(String format) {
    String export =
        runCommand(
                "profile",
                directory.resolve("shipments.csv"),
                "--max-error",
                50,
                "--format",
                format)
            .assertSuccess();
    Predicate<String> isStatement = line -> !line.startsWith("--") && !line.startsWith("#");
    assertThat(export.lines().filter(isStatement))
        .isNotEmpty()
        .containsExactlyElementsOf(showResult(format).lines().filter(isStatement).toList());
  }

  @Test
  void omitsTheRulesBeyondTheLimitOfAnApproximateSearch() {
    assertThat(
            runCommand(
                    "profile",
                    directory.resolve("shipments.csv"),
                    "--max-error",
                    49,
                    "--format",
                    "contract")
                .assertSuccess())
        .contains("violation_count: 1,")
        .doesNotContain("violation_count: 50");
  }

  @Test
  void countsDistinctValuesAndNullsExactly() {
    assertThat(showResult("columns").lines())
        .contains(
            "\"order\",20000,5000,0",
            "\"city\",20000,13,0",
            "\"tracking\",20000,19950,0",
            "\"note\",20000,7,18000");
  }

  @Test
  void letsTheUserSteerTheDecomposition() {
    assertThat(showResult("decomposition"))
        .containsSubsequence(
            "SELECT DISTINCT ON (\"postcode\") \"postcode\", \"city\"",
            "SELECT DISTINCT \"customer\", \"postcode\"",
            "SELECT DISTINCT \"order\", \"customer\"",
            "CREATE TABLE \"shipments_exceptions\"");
    assertThat(showResult("decomposition", "--keep", "postcode"))
        .doesNotContain("shipments_customer");
    assertThat(showResult("decomposition", "--extract", "order"))
        .containsOnlyOnce("SELECT DISTINCT")
        .contains("ON (\"order\") \"order\", \"customer\", \"postcode\", \"city\"");
    runCommand("result", "show", result, "--format", "decomposition", "--extract", "line")
        .assertFailure(2, "determines no column");
  }

  @Test
  void writesAContractThatHoldsOnFiveTimesTheRows() throws IOException {
    for (int rowCount : List.of(20_000, 100_000)) {
      runCommand(
              "generate",
              "dense",
              "--rows",
              rowCount,
              "--output-directory",
              directory.resolve("dense" + rowCount))
          .assertSuccess();
    }
    String contract =
        runCommand(
                "profile", directory.resolve("dense20000"), "--max-lhs", 3, "--format", "contract")
            .assertSuccess();
    assertThat(contract)
        .contains(
            "{columns: [\"l_orderkey\", \"l_linenumber\"], violation_count: 0}",
            "{lhs: [\"p_brand\"], rhs: [\"p_mfgr\"], violation_count: 0}");
    Path file = Files.writeString(directory.resolve("dense.yml"), contract);
    assertThat(runCommand("check", directory.resolve("dense100000"), "--contract", file).output())
        .startsWith("Passed");
  }

  @Test
  void doesNotDenyTheAccidentalKeysOfAnApproximateSearch() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv = new StringBuilder("length,width,height\n");
    for (int row = 0; row < 300; row++) {
      csv.append(
          "%d,%d,%d\n".formatted(random.nextInt(100), random.nextInt(100), random.nextInt(100)));
    }
    Path table = Files.writeString(directory.resolve("parcels.csv"), csv);
    assertThat(runCommand("profile", table, "--max-error", 1, "--format", "csv").assertSuccess())
        .contains("\nkey,");

    assertThat(runCommand("profile", table, "--max-error", 1, "--format", "sql").assertSuccess())
        .doesNotContain("No key was found", "PARTIAL RESULT");
  }

  private static List<String> listStatements(String format) {
    return showResult(format).lines().filter(line -> !line.startsWith("--")).toList();
  }

  private static String showResult(String format, Object... options) {
    return runCommand(
            Stream.concat(
                    Stream.of("result", "show", result, "--format", format), Stream.of(options))
                .toArray())
        .assertSuccess();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }
}
