package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost of a table whose small result depends on a few pairs of rows, by counters. */
class BasisSearchTest {
  private static final int ROW_COUNT = 60_000;
  private static final int COLUMN_COUNT = 30;

  // The other columns are independent, with 1,000 values each.
  private static final int ID = 0;
  private static final int POSTCODE = 1;
  private static final int CITY = 2;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void checksAFewItemsAndShufflesNoWholeTable(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    JobOutcome outcome = profileTable(createTable(random), random);

    List<String> expected = listExpectedItems();
    assertThat(EngineScenario.listItems(outcome.result()))
        .containsExactlyInAnyOrderElementsOf(expected);
    Map<String, Long> counters = outcome.statistics().counters();
    assertThat(counters).doesNotContainKey("wide_shuffles");
    assertThat(counters.get("narrow_checks") - counters.get("probes")).isLessThan(30);
    assertThat(counters.get("probes")).isBetween(2L, 10L);
    assertThat(counters.get("enumerated_candidates")).isLessThan(100L * expected.size());
  }

  /** The counts are below and above the most checks that the planner prunes. */
  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void plansEquivalentColumnsInTimeLinearInTheResult(int columnCount) throws IOException {
    List<List<String>> rows =
        IntStream.range(0, 100)
            .mapToObj(row ->
                IntStream.range(0, columnCount)
                    .mapToObj(column -> Integer.toString((row + column) % 17))
                    .toList())
            .toList();

    JobOutcome outcome = profileTable(new RandomTable(columnCount, rows), new SplittableRandom(1));

    int pairCount = columnCount * (columnCount - 1);
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(pairCount);
    Map<String, Long> counters = outcome.statistics().counters();
    assertThat(counters.get("narrow_checks") - counters.get("probes")).isEqualTo(columnCount);
    assertThat(counters.get("basis_item_visits")).isBetween(1L, 2L * pairCount);
  }

  /** Without the close pairs, showing that no LHS of 7 columns holds would take hours. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void prefersWitnessesToALongEnumerationUnderALevelLimit(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int columnCount = 80;
    List<List<String>> rows = new ArrayList<>();
    while (rows.size() < 10_000) {
      rows.add(random.ints(columnCount, 0, 2).mapToObj(Integer::toString).toList());
    }
    // The variants of one row have too many pairs for a probe.
    for (int column = 0; column < columnCount; column++) {
      rows.add(rows.getFirst());
      List<String> row = new ArrayList<>(rows.getFirst());
      row.set(column, row.get(column).equals("0") ? "1" : "0");
      rows.add(row);
    }

    JobOutcome outcome = profileTable(new RandomTable(columnCount, rows), random, 7);

    assertThat(outcome.result().checkedLevel()).isEqualTo(7);
    assertThat(EngineScenario.listItems(outcome.result())).isEmpty();
    assertThat(outcome.statistics().counters()).containsKey("abandoned_enumerations");
  }

  private JobOutcome profileTable(RandomTable table, SplittableRandom random) throws IOException {
    return profileTable(table, random, -1);
  }

  private JobOutcome profileTable(RandomTable table, SplittableRandom random, int maxLhs)
      throws IOException {
    EngineScenario scenario = new EngineScenario(3, 3, 3, Long.SIZE, false, SearchConfig.DEFAULT);
    try (LocalEngine engine = scenario.startEngine(directory)) {
      Snapshot snapshot = scenario.createSnapshot(engine, table, directory, random);
      JobOptions options =
          new JobOptions(
              maxLhs, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, 3);
      return engine.runJob(snapshot, options, _ -> {}, scenario.search());
    }
  }

  /** The id is unique but for one pair, and one row has another city than its postcode's. */
  private static RandomTable createTable(SplittableRandom random) {
    List<List<String>> rows = new ArrayList<>();
    while (rows.size() < ROW_COUNT) {
      rows.add(createRow(rows.size(), random));
    }
    // The only pair with one id differs in the last column, which with the id is then the only key.
    addPair(rows, random, COLUMN_COUNT - 1);
    addPair(rows, random, ID, POSTCODE, CITY);
    addPair(rows, random, ID, CITY);
    for (int column = CITY + 1; column < COLUMN_COUNT - 1; column++) {
      addPair(rows, random, ID, column);
    }
    addPair(rows, random, ID);
    addPair(rows, random, ID, POSTCODE);
    return new RandomTable(COLUMN_COUNT, rows);
  }

  private static List<String> createRow(int id, SplittableRandom random) {
    List<String> row =
        new ArrayList<>(random.ints(COLUMN_COUNT, 0, 1000).mapToObj(Integer::toString).toList());
    row.set(ID, Integer.toString(id));
    row.set(CITY, Integer.toString(Integer.parseInt(row.get(POSTCODE)) % 50));
    return row;
  }

  /** Adds two rows that differ in exactly {@code columns}, with a postcode that no others have. */
  private static void addPair(List<List<String>> rows, SplittableRandom random, int... columns) {
    List<String> first = createRow(rows.size(), random);
    first.set(POSTCODE, Integer.toString(rows.size()));
    List<String> second = new ArrayList<>(first);
    for (int column : columns) {
      second.set(column, Integer.toString(rows.size() + 1));
    }
    rows.add(random.nextInt(rows.size()), first);
    rows.add(random.nextInt(rows.size()), second);
  }

  private static List<String> listExpectedItems() {
    List<String> items = new ArrayList<>(List.of("UCC 0," + (COLUMN_COUNT - 1)));
    IntStream.range(1, COLUMN_COUNT - 1).forEach(column -> items.add("FD 0->" + column));
    return items;
  }
}
