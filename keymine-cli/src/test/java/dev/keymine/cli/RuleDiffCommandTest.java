package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code diff} passes only the rules that the later job has proven to be no worse. */
class RuleDiffCommandTest {
  private static final String HEADER = "shipment_id,customer_id,city,quantity,carrier";
  private static final int ROW_COUNT = 6000;

  @TempDir Path directory;

  @Test
  void failsOnADoubledLoadOfATableWithTooManyCandidates() throws IOException {
    List<String> rows = addCopies(widenRows(createRows(1), 100), 5);
    String header = HEADER + widenHeader(100);
    Path before = saveProfile("before", header, rows, "--max-lhs=3");
    Path after = saveProfile("after", header, addCopies(rows, rows.size()), "--max-lhs=3");

    assertThat(runCommand("result", "show", after).output()).contains("too many candidates");
    assertDiff(before, after, 4, "key (shipment_id): broken by 6,010 rows, before by 5");
    assertDiff(before, before, 0, "No change was found");
  }

  @Test
  void isInconclusiveIfAKeyThatTheEarlierJobHasNotJudgedIsLost() throws IOException {
    List<String> rows =
        widenRows(
            IntStream.range(0, 2000)
                .mapToObj(row -> row % 10 + "," + row / 10 % 10 + "," + row / 100)
                .toList(),
            100);
    String header = "store,sku,day" + widenHeader(100);
    Path before = saveProfile("before", header, rows, "--max-lhs=3");

    assertDiff(
        before,
        saveProfile("after", header, addCopies(rows, rows.size()), "--max-lhs=3"),
        3,
        "Inconclusive: the later table has no key as small as (store, sku, day)");
    assertDiff(before, before, 0, "No change was found", "may lack real rules");
  }

  @Test
  void isInconclusiveIfNeitherJobHasFoundTheBrokenKeyOfAWideTable() throws IOException {
    List<String> keys =
        IntStream.range(0, 2000)
            .mapToObj(row -> row % 10 + "," + row / 10 % 10 + "," + row / 100)
            .toList();
    List<String> rows = addCopies(widenRows(keys, 100), 5);
    String header = "store,sku,day" + widenHeader(100);
    Path before = saveProfile("before", header, rows, "--max-lhs=3");

    assertDiff(
        before,
        saveProfile("doubled", header, addCopies(rows, rows.size()), "--max-lhs=3"),
        3,
        "their duplicates were not compared");
    assertDiff(before, before, 0, "No change was found");
  }

  /** With 9 values, few triples can be keys, and those are searched. With 12, too many can. */
  @ParameterizedTest
  @CsvSource({"9, 4, 0, '(store, sku, day)'", "12, 3, 3, has not searched all keys"})
  void doesNotPassMoreDuplicatesBesideAnIdInAWideTable(
      int valueCount, int doubledStatus, int repairedStatus, String expectedText)
      throws IOException {
    List<String> keys =
        IntStream.range(0, 2000)
            .mapToObj(row -> row % 10 + "," + row / 10 % 10 + "," + row / 100)
            .toList();
    List<String> rows = widenRows(keys, 100, valueCount);
    String header = "id,store,sku,day" + widenHeader(100);
    Path before = saveProfile("before", header, addIds(addCopies(rows, 5)), "--max-lhs=3");

    assertDiff(
        before,
        saveProfile("doubled", header, addIds(addCopies(rows, 2000)), "--max-lhs=3"),
        doubledStatus,
        expectedText);
    assertDiff(before, before, 0, "No change was found");
    assertDiff(
        before, saveProfile("repaired", header, addIds(rows), "--max-lhs=3"), repairedStatus, "");
  }

  private static List<String> addIds(List<String> rows) {
    return IntStream.range(0, rows.size()).mapToObj(row -> row + "," + rows.get(row)).toList();
  }

  @Test
  void takesNoUpperBoundOfARulesRowsAsProof() throws IOException {
    String header = "plan,zone,rate";
    Path before = saveProfile("before", header, createRates(50, 50, 250));

    assertDiff(before, before, 0, "No change was found");
    assertDiff(
        before,
        saveProfile("after", header, createRates(8400, 8400, 60)),
        3,
        "(plan, zone) -> rate");
    Path sparse = saveProfile("sparse", header, createRates(8400, 8400, 250));
    assertDiff(sparse, sparse, 0, "No change was found");
  }

  @Test
  void passesAGrownTableWhoseRuleSkipsNullsInTwoColumns() throws IOException {
    String header = "plan,zone,rate";
    List<String> rows = clearField(createRates(2000, 0, 50), 1, 0, 2000);
    Path before = saveProfile("before", header, rows);
    Path contract =
        Files.writeString(
            directory.resolve("rules.yml"),
            runCommand("result", "show", before, "--format=contract").assertSuccess());

    assertThat(contract).content().contains("[\"plan\", \"zone\"], rhs: [\"rate\"], nulls: skip");
    assertDiff(before, saveProfile("after", header, addCopies(rows, rows.size())), 0, "No ");
    runCommand("check", directory.resolve("after.csv"), "--contract", contract).assertSuccess();
  }

  /** One of {@code errorInterval} rows without a NULL has a wrong rate. */
  private static List<String> createRates(int nullPlanCount, int nullZoneCount, int errorInterval) {
    SplittableRandom random = new SplittableRandom(1);
    return IntStream.range(0, 20_000)
        .mapToObj(row -> {
          int plan = random.nextInt(12);
          int zone = random.nextInt(10);
          return "%s,%s,r%d"
              .formatted(
                  row < nullPlanCount ? "" : "p" + plan,
                  row >= nullPlanCount && row < nullPlanCount + nullZoneCount ? "" : "z" + zone,
                  row % errorInterval == 0
                      ? 99
                      : new SplittableRandom(10 * plan + zone).nextInt(9));
        })
        .toList();
  }

  @Test
  void countsTheNullsOfAKeyThatHadNone() throws IOException {
    List<String> rows = addCopies(createRows(1), 5);
    assertDiff(
        saveProfile("before", HEADER, rows),
        saveProfile("after", HEADER, clearField(rows, 0, 100, 1900)),
        4,
        "key (shipment_id): broken by 1,804 rows, before by 5");
  }

  @Test
  void isInconclusiveIfTheNullsOfADependencyAreNotCounted() throws IOException {
    List<String> rows = breakCities(createRows(1), 5);
    assertDiff(
        saveProfile("before", HEADER, rows),
        saveProfile("after", HEADER, clearField(rows, 1, 100, 1900)),
        3,
        "Inconclusive: the later job has not counted the violations of 1 real rule",
        "Undecided real rules (not counted now): 1\n  (customer_id) -> city\n");
  }

  @Test
  void comparesJobsWithDifferentNullModes() throws IOException {
    List<String> rows = createRows(1);
    Path before = saveProfile("before", HEADER, addCopies(rows, 5));
    assertDiff(
        before,
        saveProfile("worse", HEADER, addCopies(rows, 100), "--nulls=distinct"),
        4,
        "key (shipment_id): broken by 100 rows, before by 5");
    assertDiff(
        before, saveProfile("equal", HEADER, addCopies(rows, 5), "--nulls=distinct"), 0, "No ");
  }

  @Test
  void isInconclusiveIfTheLaterJobHasNotSearchedABrokenRule() throws IOException {
    List<String> rows = createRows(1).stream().map(row -> row.replaceFirst("S\\d+", "S")).toList();
    assertDiff(
        saveProfile("before", HEADER, breakCities(rows, 5), "--max-lhs=1"),
        saveProfile("after", HEADER, breakCities(rows, 500), "--max-lhs=0"),
        3,
        "Undecided real rules (not counted now): 1\n  (customer_id) -> city\n");
  }

  @Test
  void passesAnotherLoadWithTheSameRulesAndABrokenRuleThatWasRepaired() throws IOException {
    Path before = saveProfile("before", HEADER, addCopies(breakCities(createRows(1), 20), 5));
    assertDiff(
        before, saveProfile("next", HEADER, addCopies(breakCities(createRows(2), 22), 6)), 0, "");
    assertDiff(before, saveProfile("repaired", HEADER, createRows(3)), 0, "");
  }

  private static List<String> createRows(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(row -> {
          int customer = random.nextInt(300);
          return "S%06d,C%04d,City %d,%d,%d"
              .formatted(row, customer, customer % 47, random.nextInt(20), random.nextInt(5));
        })
        .toList();
  }

  private static String widenHeader(int columnCount) {
    return String.join("", IntStream.range(0, columnCount).mapToObj(i -> ",x" + i).toList());
  }

  /** Any three of the columns have enough values to be a key of 2,000 rows. */
  private static List<String> widenRows(List<String> rows, int columnCount) {
    return widenRows(rows, columnCount, 12);
  }

  private static List<String> widenRows(List<String> rows, int columnCount, int valueCount) {
    SplittableRandom random = new SplittableRandom(1);
    return rows.stream()
        .map(row ->
            row
                + String.join(
                    "", random.ints(columnCount, 0, valueCount).mapToObj(i -> "," + i).toList()))
        .toList();
  }

  private static List<String> addCopies(List<String> rows, int count) {
    return Stream.concat(rows.stream(), rows.stream().limit(count)).toList();
  }

  private static List<String> breakCities(List<String> rows, int count) {
    return replaceField(rows, 2, 10, 10 + count, "City 99");
  }

  private static List<String> clearField(List<String> rows, int index, int start, int end) {
    return replaceField(rows, index, start, end, "");
  }

  private static List<String> replaceField(
      List<String> rows, int index, int start, int end, String value) {
    List<String> changed = new ArrayList<>(rows);
    for (int row = start; row < end; row++) {
      String[] fields = rows.get(row).split(",", -1);
      fields[index] = value;
      changed.set(row, String.join(",", fields));
    }
    return changed;
  }

  private Path saveProfile(String name, String header, List<String> rows, String... options)
      throws IOException {
    Path table =
        Files.write(
            directory.resolve(name + ".csv"),
            Stream.concat(Stream.of(header), rows.stream()).toList());
    Path result = directory.resolve(name + ".kmr");
    runCommand(
            Stream.concat(Stream.of("profile", table, "--output", result), Stream.of(options))
                .toArray())
        .assertSuccess();
    return result;
  }

  private static void assertDiff(Path before, Path after, int exitStatus, String... parts) {
    CommandResult diff = runCommand("result", "diff", before, after, "--fail-on=lost");
    assertThat(diff.output()).contains(parts);
    assertThat(diff.exitStatus()).as(diff.output()).isEqualTo(exitStatus);
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }
}
