package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Summary;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the summary says about broken rules, for tables beyond the sample's size on a cluster. */
@Timeout(300)
class BrokenRulesTest {
  private static final int ROW_COUNT = 60_000;

  @TempDir Path root;

  private final SplittableRandom random = new SplittableRandom(1);

  /** 3% of the orders are too many for a broken key, and too few for the composite search. */
  @ParameterizedTest
  @CsvSource({"1000, 0", "80, 0", "80, 3", "33, 3"})
  void findsTheKeyOfOrdersThatRarelyHaveTwoLines(int period, int copyCount) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int order = 0; order < ROW_COUNT; order++) {
      int customer = random.nextInt(2000);
      for (int line = 1; line <= (order % period == 0 ? 2 : 1); line++) {
        rows.add(createRow(formatId(order), line, customer, "S" + random.nextInt(500)));
      }
    }
    rows.addAll(List.copyOf(rows.subList(0, copyCount)));

    String summary = formatSummary(profileTable(rows));
    assertThat(summary).contains("that hold\n  c0 -> c2\n");
    if (copyCount == 0) {
      assertThat(summary).contains("Real keys\n  c0, c1\n\n").doesNotContain("WARNING");
    } else {
      assertThat(summary)
          .contains(
              "WARNING: 3 rows are duplicates of the key (c0, c1).",
              "Real keys\n  c0, c1  BROKEN by 3 rows\n\n");
    }
  }

  @Test
  void findsTheKeyOfAHistoryTable() throws IOException {
    List<List<String>> rows = createEntities(_ -> "2026-03-" + (10 + random.nextInt(19)));
    appendRows(rows, 900, 1, _ -> "City " + (60 + random.nextInt(9)));
    rows.subList(ROW_COUNT, rows.size()).forEach(row -> row.set(3, "2026-04-01"));

    assertThat(formatSummary(profileTable(rows)))
        .contains("Real keys\n  c0, c3\n\n")
        .doesNotContain("WARNING");
  }

  /** 600 groups are more than the driver fetches. */
  @ParameterizedTest
  @CsvSource({
    "2, 2027-01-10 08:00:00, 2027-01-11 09:30:00",
    "600, 2027-01-10 08:00:00, 2027-01-11 09:30:00",
    "600, 20270110, 20270111",
    "2, 1.79900000025E9, 1.79990000025E9",
    "2, 2027-01-10 08:00:00 +0000 UTC, 2027-01-11 09:30:00 +0000 UTC"
  })
  void callsRowsDuplicatesThatDifferOnlyInATime(int count, String time, String laterTime)
      throws IOException {
    List<List<String>> rows = createEntities(_ -> time);
    appendRows(rows, count, 3, _ -> laterTime);

    ProfileResult result = profileTable(rows);
    assertThat(formatSummary(result))
        .contains("WARNING: " + count + " rows are duplicates of the key (c0).");
    assertThat(Summary.create(ResultReader.of(result), 100).dependencies())
        .filteredOn(group -> group.lhs().equals(List.of("c0")))
        .isNotEmpty()
        .noneMatch(Summary.DependencyGroup::accidental);
  }

  /** An id can have the same values. */
  @Test
  void statesTheCountOfRowsThatDifferOnlyInAnIntegerEpochTime() throws IOException {
    List<List<String>> rows = createEntities(_ -> "1799568000000");
    appendRows(rows, 600, 3, _ -> "1799659800000");

    assertThat(formatSummary(profileTable(rows)))
        .contains("WARNING: 600 rows repeat a value of the key (c0)")
        .doesNotContain("are duplicates");
  }

  /** The count of one key's content decides the other too, unless it finds a different row. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void judgesTwoKeysWithEquallyManyViolations(boolean hasOtherCollision) throws IOException {
    List<List<String>> rows = createEntities(row -> row);
    rows.addAll(List.copyOf(rows.subList(0, 1000)));
    if (hasOtherCollision) {
      rows.set(rows.size() - 1, createRow(formatId(5000), "City 99", 1, 6000));
    }

    String summary = formatSummary(profileTable(rows));
    String suffix = hasOtherCollision ? ", some with different content\n" : "\n";
    assertThat(summary)
        .contains("  c0  BROKEN by 1,000 rows" + suffix, "  c3  BROKEN by 1,000 rows" + suffix);
  }

  /** The NULL group of the key is the largest by far. */
  @Test
  void statesTheCountOfRowsThatDifferOnlyInAGeneratedId() throws IOException {
    List<List<String>> rows = createEntities(row -> row);
    appendRows(rows, 400, 3, index -> ROW_COUNT + index);
    rows.subList(ROW_COUNT / 2, ROW_COUNT).forEach(row -> row.set(0, null));

    assertThat(formatSummary(profileTable(rows)))
        .contains("WARNING: 400 rows repeat a value of the key (c0). Such rows may differ");
  }

  /** Each attendee has the next number. A second one registers with the first, or at any time. */
  @ParameterizedTest
  @CsvSource({"20000, false", "100, false", "1000, true", "60, true"})
  void statesOnlyTheCountOfRowsThatNameTwoNumberedPeople(int period, boolean isScattered)
      throws IOException {
    List<List<String>> rows = createEntities(_ -> 0);
    for (int row = ROW_COUNT - 1; row > 0; row -= period) {
      rows.add(isScattered ? random.nextInt(ROW_COUNT) : row, new ArrayList<>(rows.get(row)));
    }
    IntStream.range(0, rows.size()).forEach(row -> rows.get(row).set(3, Integer.toString(row)));

    assertThat(formatSummary(profileTable(rows)))
        .contains(" rows repeat a value of the key (c0). Such rows may differ")
        .doesNotContain("duplicate");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void statesTheCountOfABatchThatWasInsertedAgainUnderNewIds(int count) throws IOException {
    List<List<String>> rows = createEntities(row -> row);
    for (int i = 0; i < count; i++) {
      rows.add(new ArrayList<>(rows.get(i * (ROW_COUNT / count))));
      rows.getLast().set(3, Integer.toString(ROW_COUNT + i));
    }

    assertThat(formatSummary(profileTable(rows)))
        .contains("WARNING: %,d rows repeat a value of the key (c0). Such rows".formatted(count));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1000})
  void recommendsNoRemovalIfOneRowAmongTheCopiesDiffers(int count) throws IOException {
    List<List<String>> rows = createEntities(_ -> "2027-01-10");
    appendRows(rows, count, 3, _ -> "2027-01-11");
    rows.getLast().set(1, "City 99");

    assertThat(formatSummary(profileTable(rows)))
        .contains(" rows repeat a value of the key (c0). Some are copies, and others are different")
        .doesNotContain("duplicate", "keymine violations");
  }

  /** As the flights of one aircraft in one hour, they break a key that stays real. */
  @ParameterizedTest
  @ValueSource(ints = {3, 400})
  void callsNoRowsDuplicatesThatOnlyShareAKey(int count) throws IOException {
    List<List<String>> rows = createEntities(row -> row);
    for (int i = 1; i <= count; i++) {
      rows.get(ROW_COUNT - i).set(0, formatId(i));
    }

    assertThat(formatSummary(profileTable(rows)))
        .contains("Real keys\n  c3\n  c0  BROKEN by " + count + " rows with different content\n")
        .doesNotContain("WARNING");
  }

  /** A few customers move, so their city is no rule for their orders. */
  @ParameterizedTest
  @CsvSource({"0, 'that hold\n  c0 -> c2, c3\n'", "5, '  c0 -> c3 (5)\n'"})
  void listsARuleThatOnlyAFarMoreBrokenOneImplies(int errorCount, String expected)
      throws IOException {
    int[] cities = random.ints(1500, 0, 60).toArray();
    List<List<String>> rows = new ArrayList<>();
    for (int order = 0; order < ROW_COUNT / 3; order++) {
      int customer = random.nextInt(cities.length);
      cities[customer] = order % 300 == 0 ? random.nextInt(60) : cities[customer];
      for (int line = 0; line < 3; line++) {
        int city = line == 0 && order < errorCount ? 99 : cities[customer];
        rows.add(createRow(formatId(order), line, customer, "City " + city));
      }
    }

    assertThat(formatSummary(profileTable(rows))).contains("  c2 -> c3 (", expected);
  }

  /**
   * Of 40 distances, one has two routes. The smaller has 1.1% of the rows, which is within the
   * sample's variation of the limit, and beyond that of the table.
   */
  @Test
  void rejectsADependencyWhoseLargeMinoritiesOnlyTheTableShows() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 4 * ROW_COUNT; row++) {
      int route = row % 1000 < 11 ? 40 : random.nextInt(40);
      rows.add(createRow(100 + 37 * (route % 40), "D" + route % 7, random.nextInt(30)));
    }

    assertThat(formatSummary(profileTable(rows))).contains("No real rule was found");
  }

  /** By chance, 70 pairs of the table would collide, and one or two of the sample. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700})
  void findsAKeyOfTwoSelectiveColumns(int resentCount) throws IOException {
    List<List<String>> rows = createRatings();
    appendRows(rows, resentCount, 3, _ -> "2027-01-11");

    assertThat(formatSummary(profileTable(rows)))
        .contains(
            resentCount == 0
                ? "Real keys\n  c0, c1\n\n"
                : "WARNING: 700 rows are duplicates of the key (c0, c1).");
  }

  @Test
  void findsNoKeyInTwoIndependentSelectiveColumns() throws IOException {
    List<List<String>> rows = createRatings();
    rows.forEach(row -> row.set(1, formatId(random.nextInt(20_000))));

    assertThat(formatSummary(profileTable(rows))).doesNotContain("Real keys");
  }

  /** 1% of the rows equal another one but for their id, as chance predicts. */
  @Test
  void callsNoRowsOfANarrowTableDuplicatesThatAreEqualByChance() throws IOException {
    List<List<String>> rows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> createRow(row, random.nextInt(2000), random.nextInt(500)))
            .toList();

    assertThat(formatSummary(profileTable(rows)))
        .contains("Real keys\n  c0\n\n")
        .doesNotContain("WARNING");
  }

  /** Chance predicts 65 pairs of sales with one customer and one product. */
  @Test
  void callsNoRepeatPurchasesDuplicates() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      int customer = random.nextInt(3000);
      int product = random.nextInt(1000);
      rows.add(
          createRow(
              row,
              formatTime(random.nextInt(30_000_000)),
              formatId(customer),
              formatId(product),
              "City " + customer % 83,
              product % 211 + ".99"));
    }

    assertThat(formatSummary(profileTable(rows)))
        .contains("Real keys\n  c0\n\n")
        .doesNotContain("WARNING");
  }

  /** The first argument of each format is from 1 to 12, and the second from 1 to 28. */
  @ParameterizedTest
  @ValueSource(strings = {"%d.%d.2", "%02d-%02d-04", "14000%02d%03d"})
  void callsNoRowsDuplicatesThatDifferInACodeInTheFormOfATime(String format) throws IOException {
    List<List<String>> rows =
        createEntities(_ -> format.formatted(1 + random.nextInt(11), 1 + random.nextInt(28)));
    appendRows(rows, 80, 3, index -> format.formatted(12, 1 + index % 28));

    assertThat(formatSummary(profileTable(rows))).doesNotContain("duplicate");
  }

  @Test
  void findsOneNullBesideATimeAmongAllRepeatedRows() throws IOException {
    List<List<String>> rows =
        createEntities(row -> row < ROW_COUNT / 2 ? formatTime(row / 100) : null);
    appendRows(rows, 1100, 3, _ -> formatTime(ROW_COUNT));
    assertThat(formatSummary(profileTable(rows))).contains("1,100 rows are duplicates");

    rows.getLast().set(3, null);
    assertThat(formatSummary(profileTable(rows)))
        .contains("Some are copies")
        .doesNotContain("duplicate");
  }

  /** The fetched groups have the one resent row in about a quarter of the runs. */
  @Test
  void keepsTheKeyOfOneResentRowAmongManyVersions() throws IOException {
    List<List<String>> rows = createEntities(_ -> "2026-03-" + (10 + random.nextInt(19)));
    appendRows(rows, 1100, 3, _ -> "2026-04-01");
    rows.subList(ROW_COUNT + 1, rows.size()).forEach(row -> row.set(1, "City 99"));

    assertThat(formatSummary(profileTable(rows)))
        .contains("1,100 rows repeat a value of the key (c0). Some are copies");
  }

  /** An email address and a random id look alike. */
  @ParameterizedTest
  @ValueSource(strings = {"user%d@example.com", "%d", "P%010d"})
  void statesOnlyTheCountOfRowsThatDifferInAnotherUniqueColumn(String format) throws IOException {
    IntFunction<Object> createValue = _ -> format.formatted(random.nextInt(Integer.MAX_VALUE));
    List<List<String>> rows = createEntities(createValue);
    appendRows(rows, 400, 3, createValue);

    assertThat(formatSummary(profileTable(rows)))
        .contains("WARNING: 400 rows repeat a value of the key (c0). Such rows may differ")
        .doesNotContain("duplicate");
  }

  /** In one of four countries, 40 of the 800 postcodes name another city. */
  @Test
  void listsAWiderDependencyThatHoldsBesideABrokenOne() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      int country = random.nextInt(4);
      int postcode = random.nextInt(800);
      int city = postcode < 40 && country == 3 ? 200 + postcode : postcode % 200;
      rows.add(createRow(row, country, formatId(postcode), "City " + city));
    }

    assertThat(formatSummary(profileTable(rows)))
        .contains("  c2 -> c3 (", "that hold\n  c1, c2 -> c3\n");
  }

  /** One product in 10 has another price for one channel in one region. */
  @Test
  void listsARuleWithTwoMoreColumnsThanABrokenOne() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      int sku = random.nextInt(300);
      int channel = random.nextInt(3);
      int region = random.nextInt(3);
      int price = sku % 10 == 0 && channel + region == 0 ? 100 + sku : sku % 37;
      rows.add(createRow(formatId(sku), channel, region, price + ".99", random.nextInt(4)));
    }

    assertThat(formatSummary(profileTable(rows))).contains("that hold\n  c0, c1, c2 -> c3\n");
  }

  /** The cities have typos, or the country is often unknown, or it changes for some customers. */
  @ParameterizedTest
  @CsvSource({
    "typo, 'c1, c2 -> c3 (10)'",
    "null, 'c1, c2 [unless NULL] -> c3'",
    "moved, 'c1, c2 -> c3'"
  })
  void listsAWiderDependencyInADirtyTable(String fault, String expected) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 30_000; row++) {
      int customer = random.nextInt(1000);
      int country = fault.equals("moved") && row % 500 != 0 ? customer % 4 : random.nextInt(4);
      int postcode = random.nextInt(400);
      int city = postcode < 20 && country == 3 ? 200 + postcode : postcode % 200;
      rows.add(
          createRow(
              formatId(customer),
              fault.equals("null") && row % 5 == 0 ? null : "Country " + country,
              formatId(postcode),
              (fault.equals("typo") && row % 3000 == 0 ? "Cty " : "City ") + city));
    }

    assertThat(formatSummary(profileTable(rows))).contains("  c2 -> c3 (", "  " + expected);
  }

  /** With 4% of further lines, the order is no broken key. */
  @ParameterizedTest
  @ValueSource(ints = {100, 25})
  void listsTheDependenciesOfOrdersWithoutALineNumber(int period) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int order = 0; order < ROW_COUNT; order++) {
      int customer = random.nextInt(2000);
      for (int line = 0; line < (order % period == 0 ? 2 : 1); line++) {
        rows.add(createRow(rows.size(), formatId(order), customer, "S" + random.nextInt(500)));
      }
    }

    assertThat(formatSummary(profileTable(rows))).contains("that hold\n  c1 -> c2\n");
  }

  private static String formatTime(int seconds) {
    return Instant.ofEpochSecond(1_799_000_000L + seconds).toString();
  }

  /** Returns rows with a user, an item, a score and a time. No user rates an item twice. */
  private List<List<String>> createRatings() {
    List<List<String>> rows = new ArrayList<>();
    for (int user = 0; user < 20_000; user++) {
      for (int item : random.ints(0, 20_000).distinct().limit(12).toArray()) {
        rows.add(createRow(formatId(user), formatId(item), random.nextInt(1000), "2027-01-10"));
      }
    }
    return rows;
  }

  /** Returns rows with an id, a city, an amount that may be NULL, and one more value. */
  private List<List<String>> createEntities(IntFunction<Object> getLastValue) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(row ->
            createRow(
                formatId(row),
                "City " + random.nextInt(60),
                row % 9 == 0 ? null : random.nextInt(3000),
                getLastValue.apply(row)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Appends the first {@code count} rows again, with another value in {@code column}. */
  private static void appendRows(
      List<List<String>> rows, int count, int column, IntFunction<Object> getValue) {
    for (int i = 0; i < count; i++) {
      rows.add(new ArrayList<>(rows.get(i)));
      rows.getLast().set(column, getValue.apply(i).toString());
    }
  }

  private static List<String> createRow(@Nullable Object... values) {
    return Arrays.stream(values)
        .map(value -> Objects.toString(value, null))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static String formatId(int index) {
    return "K" + (1_000_000 + index);
  }

  private ProfileResult profileTable(List<List<String>> rows) throws IOException {
    RandomTable table = new RandomTable(rows.getFirst().size(), rows);
    ProfileResult result =
        RuleAssertions.profileTable(Files.createTempDirectory(root, "cluster"), table, 3, 3);
    RuleAssertions.assertExactCounts(Objects.requireNonNull(result.rules()).rules(), table);
    return result;
  }

  private static String formatSummary(ProfileResult result) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultFormat.SUMMARY.write(ResultReader.of(result), FormatOptions.DEFAULT, output);
    return output.toString(StandardCharsets.UTF_8);
  }
}
