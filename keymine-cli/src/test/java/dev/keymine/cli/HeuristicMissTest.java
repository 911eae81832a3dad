package dev.keymine.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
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

  /** The first 256 rows have one store. */
  @Test
  void takesTheSortedColumnOfATableForAnId() throws IOException {
    assertThat(runCommand("profile", writeSales(1000), "--format", "contract"))
        .contains("{lhs: [\"store_id\"], rhs: [\"store_name\"]");
  }

  @Test
  void takesASortedColumnWithVeryLongRunsForAnId() throws IOException {
    assertThat(runCommand("profile", writeSales(360_000), "--format", "contract"))
        .as("the role of a column with one value in the first rows")
        .contains("{lhs: [\"store_id\"], rhs: [\"store_name\"]");
  }

  @Test
  void takesAnIdWithOneValueInEachFileForAnIdButNotABudget() throws IOException {
    Path table = Files.createDirectory(directory.resolve("sales"));
    SplittableRandom random = new SplittableRandom(1);
    for (int store = 0; store < 40; store++) {
      String prefix =
          "%d,S%d,%d,"
              .formatted(5001 + store, store * store * store, random.nextInt(1000, 900_000));
      writeTable(
          "sales/part-" + store,
          "store_id,store_name,budget,quantity",
          100,
          row -> prefix + row % 7);
    }
    assertThat(runCommand("profile", table, "--format", "contract"))
        .contains("{lhs: [\"store_id\"], rhs: [\"store_name\", \"budget\"]")
        .doesNotContain("lhs: [\"budget\"]");
  }

  /** The other columns are as selective, and so are many of their pairs. */
  @Test
  void findsAKeyOfTwoSelectiveColumnsInAWideTable() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int[] items =
        IntStream.range(0, 20_000)
            .flatMap(_ -> random.ints(0, 20_000).distinct().limit(12))
            .toArray();
    Path ratings =
        writeTable(
            "ratings",
            "id,user,item" + IntStream.range(0, 24).mapToObj(i -> ",x" + i).collect(joining()),
            items.length,
            row ->
                "%d,%d,%d,".formatted(row, row / 12, items[row])
                    + IntStream.range(0, 24)
                        .mapToObj(i -> Integer.toString(random.nextInt(20_000 * (1 + i))))
                        .collect(joining(",")));
    assertThat(runCommand("profile", ratings, "--max-lhs=2", "--format", "contract"))
        .contains("{columns: [\"id\"]", "{columns: [\"user\", \"item\"]")
        .doesNotContainPattern("\\{columns: .*\"x\\d+\"");
  }

  /** By chance, 70 pairs of the table would collide, and one or two of the sample. */
  @Test
  void findsAKeyOfTwoSelectiveColumnsBesideAnId() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int[] items =
        IntStream.range(0, 20_000)
            .flatMap(_ -> random.ints(0, 20_000).distinct().limit(12))
            .toArray();
    Path ratings =
        writeTable(
            "ratings",
            "id,user,item",
            items.length,
            row -> row + "," + row / 12 + "," + items[row]);
    assertThat(runCommand("profile", ratings, "--format", "contract"))
        .as("a selective key beside an id")
        .contains("{columns: [\"user\", \"item\"]");
  }

  /** 30 orders are inserted again. */
  @Test
  void statesTheCountOfRowsThatDifferInARandomId() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Path orders =
        writeTable(
            "orders",
            "order_id,customer,row_id",
            5030,
            row -> row % 5000 + ",C" + row % 5000 % 300 + "," + random.nextInt(Integer.MAX_VALUE));
    assertThat(runCommand("profile", orders))
        .as("rows that differ in a random id")
        .contains("WARNING: 30 rows repeat a value of the key (order_id)");
  }

  @Test
  void callsNoRowsDuplicatesThatDifferInAnIdInTheRangeOfEpochTimes() throws IOException {
    assertThat(profileAttendees(1_400_000_001L)).contains("30 rows repeat a value of the key");
  }

  @Test
  @ExpectedFailure(bug = "W157", message = "an id that starts with a date")
  void callsNoRowsDuplicatesThatDifferInAnIdThatStartsWithADate() throws IOException {
    assertThat(profileAttendees(202_701_310_001L))
        .as("an id that starts with a date")
        .doesNotContain("are duplicates");
  }

  /** 30 bookings have a second attendee. */
  private String profileAttendees(long firstId) throws IOException {
    Path attendees =
        writeTable(
            "attendees",
            "booking,customer,attendee_id",
            5030,
            row -> row % 5000 + ",C" + row % 5000 % 300 + "," + (firstId + row));
    return runCommand("profile", attendees);
  }

  /** One product in 10 has another price for one channel in one region. */
  @Test
  void listsARuleWithTwoMoreColumnsThanABrokenOne() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Path sales =
        writeTable(
            "sales",
            "sku,channel,region,price",
            20_000,
            _ -> {
              int sku = random.nextInt(300);
              int channel = random.nextInt(3);
              int region = random.nextInt(3);
              int price = sku % 10 == 0 && channel + region == 0 ? 100 + sku : sku % 37;
              return "S%03d,%d,%d,%d.99".formatted(sku, channel, region, price);
            });
    assertThat(runCommand("profile", sales, "--format", "contract"))
        .as("a rule beside a broken one with one column")
        .contains("{lhs: [\"sku\", \"channel\", \"region\"], rhs: [\"price\"]");
  }

  /** As in TPC-DS, {@code moy} is the month of the year. */
  @Test
  void doesNotTakeTwelveMonthsForTwelveStores() throws IOException {
    Path days = writeTable("days", "day_id,moy", 360, row -> (1000 + row) + "," + (1 + row / 30));
    Path stores = writeTable("stores", "store_id,name", 12, row -> (1 + row) + ",Store " + row);
    assertThat(runCommand("foreign-keys", days, stores, "--format", "sql"))
        .as("the foreign key of moy")
        .doesNotContain("FOREIGN KEY (\"moy\")");
  }

  @Test
  @ExpectedFailure(bug = "K16", message = "the foreign key of aisle")
  void doesNotTakeTwentyAislesForTwentyStores() throws IOException {
    Path bins = writeTable("bins", "bin_id,aisle", 600, row -> (1000 + row) + "," + (1 + row / 30));
    Path stores = writeTable("stores", "store_id,name", 20, row -> (1 + row) + ",Store " + row);
    assertThat(runCommand("foreign-keys", bins, stores, "--format", "sql"))
        .as("the foreign key of aisle")
        .doesNotContain("FOREIGN KEY (\"aisle\")");
  }

  /** Returns the sales of 40 stores in their order. Each but the first has 1,000 rows. */
  private Path writeSales(int firstRowCount) throws IOException {
    return writeTable(
        "sales",
        "store_id,store_name,quantity",
        firstRowCount + 39_000,
        row -> {
          int store = Math.max(0, Math.floorDiv(row - firstRowCount, 1000) + 1);
          return (5001 + store) + ",S" + store * store * store + "," + row % 7;
        });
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
