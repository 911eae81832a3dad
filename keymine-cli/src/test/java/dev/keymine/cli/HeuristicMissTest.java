package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables on which a judgment from the data alone contradicts the schema that generated them. */
class HeuristicMissTest {
  @TempDir Path directory;

  /** In each aisle of a depot, a bin has its own position, label and scanner address. */
  @Test
  @ExpectedFailure(bug = "K15", message = "a preference as a rule")
  void doesNotTakeAVeryStrongPreferenceForARule() throws IOException {
    Path orders =
        writeTable(
            "orders",
            "customer,method",
            10_000,
            row -> row % 200 + "," + (row % 53 == 0 ? row % 7 : row % 200 % 7));
    assertThat(runCommand("profile", orders, "--format", "contract"))
        .as("a preference as a rule")
        .doesNotContain("rhs: [\"method\"]");
  }

  @Test
  void enforcesThreeKeysThatShareAllButOneColumn() throws IOException {
    Path bins =
        writeTable(
            "bins",
            "depot,aisle,position,label,scanner",
            20 * 20 * 23,
            row -> {
              int depot = row / 23 / 20;
              int aisle = row / 23 % 20;
              return "%d,%d,%d,%d,%d"
                  .formatted(
                      depot,
                      aisle,
                      row % 23,
                      (row + depot * aisle) % 23,
                      (row + depot * depot + aisle * aisle * aisle) % 23);
            });
    String contract = runCommand("profile", bins, "--format", "contract");
    assertThat(contract).contains("position");
    assertThat(contract)
        .as("enforced keys")
        .contains("{columns: [\"depot\", \"aisle\", \"position\"], violation_count: 0}");
  }

  /** As in TPC-DS, {@code moy} is the month of the year. */
  @Test
  @ExpectedFailure(bug = "K16", message = "the foreign key of moy")
  void doesNotTakeTwelveMonthsForTwelveStores() throws IOException {
    Path days = writeTable("days", "day_id,moy", 360, row -> (1000 + row) + "," + (1 + row / 30));
    Path stores = writeTable("stores", "store_id,name", 12, row -> (1 + row) + ",Store " + row);
    assertThat(runCommand("foreign-keys", days, stores, "--format", "sql"))
        .as("the foreign key of moy")
        .doesNotContain("FOREIGN KEY (\"moy\")");
  }

  private Path writeTable(String name, String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    return Files.write(
        directory.resolve(name + ".csv"),
        Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(formatRow))
            .toList());
  }

  private static String runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments).assertSuccess();
  }
}
