package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the work on tables whose results are small, but whose lattices are not. */
class TableShapesTest {
  private static final int ROW_COUNT = 10_000;
  private static final long TIMEOUT_MILLIS = 120_000;

  @TempDir Path root;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void enumeratesOnlyTheKeyOfAnIdWithSparseFlags(int workerCount) throws IOException {
    RandomTable table =
        createTable(
            ROW_COUNT,
            row -> createRow(100, c -> c == 0 ? "" + row : random.nextInt(50) == 0 ? "1" : "0"));
    List<String> expected = new ArrayList<>(List.of("UCC 0"));
    IntStream.range(1, 100).forEach(column -> expected.add("FD 0->" + column));

    JobOutcome outcome = runJob(table, workerCount, /* nullsDistinct= */ false);

    assertThat(EngineScenario.listItems(outcome.result()))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(getCount(outcome, "enumerated_candidates")).isLessThan(10);
    assertThat(getCount(outcome, "witness_queries")).isLessThan(200);
    assertThat(getCount(outcome, "wide_shuffles")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void enumeratesOnlyTheItemsOfOneHotVariables(int workerCount) throws IOException {
    JobOutcome outcome = runJob(createOneHotTable(4, 10), workerCount, /* nullsDistinct= */ false);

    assertThat(EngineScenario.listItems(outcome.result()))
        .containsExactlyInAnyOrderElementsOf(listOneHotItems(4, 10));
    assertThat(getCount(outcome, "enumerated_candidates")).isLessThan(200);
    assertThat(getCount(outcome, "witness_queries")).isLessThan(400);
  }

  @ParameterizedTest
  @CsvSource({"0, 10000", "1, 100000"})
  void searchesTheWitnessesOfRareFlagsOnlyUpToMaxLhs(int maxLhs, long maxWork) throws IOException {
    RandomTable table = createRareFlagTable(800);

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false, maxLhs);

    // Level 1 has the key, which determines each flag.
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(800 * maxLhs);
    assertThat(getCount(outcome, "suspect_checks")).isPositive();
    assertThat(outcome.result().checkedLevel()).isEqualTo(maxLhs);
    assertThat(getCount(outcome, "search_work")).isLessThan(maxWork);
  }

  @Test
  void boundsTheWitnessSearchOfRareFlagsWithoutMaxLhs() throws IOException {
    List<List<String>> rows = new ArrayList<>(createRareFlagTable(300).rows());
    // Rows without a flag would give the maximal agree sets at once, so they come last.
    rows.sort(Comparator.comparing(row -> !row.subList(1, row.size()).contains("1")));
    List<String> expected = new ArrayList<>(List.of("UCC 0"));
    IntStream.range(1, 300).forEach(column -> expected.add("FD 0->" + column));

    JobOutcome outcome = runJob(new RandomTable(300, rows), 1, /* nullsDistinct= */ false);

    assertThat(EngineScenario.listItems(outcome.result()))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(getCount(outcome, "capped_rounds")).isPositive();
    assertThat(getCount(outcome, "search_work")).isLessThan(5_000_000);
  }

  @Test
  void findsThePairsOfAWideOneHotVariableWithFewQueries() throws IOException {
    RandomTable table = createTable(60, row -> createRow(60, c -> c == row ? "1" : "0"));

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false);

    // Any 59 columns are a key, and determine the other column.
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(120);
    assertThat(getCount(outcome, "witness_queries")).isLessThan(200);
  }

  @Test
  void refutesTheDeterminantsOfARareFlagOnTheSample() throws IOException {
    RandomTable table =
        createTable(
            2000, row -> createRow(120, c -> c > 0 && row == c ? "1" : c == 0 ? "" + row : "0"));

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false);

    assertThat(EngineScenario.listItems(outcome.result())).hasSize(120);
    assertThat(getCount(outcome, "narrow_checks")).isOne();
  }

  @Test
  void enumeratesNothingOnColumnsThatAreNearlyAllNull() throws IOException {
    RandomTable table =
        createTable(
            ROW_COUNT,
            _ -> createRow(200, _ -> random.nextInt(100) == 0 ? "" + random.nextInt(1000) : null));

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false);

    assertThat(EngineScenario.listItems(outcome.result())).isEmpty();
    assertThat(getCount(outcome, "enumerated_candidates")).isZero();
    assertThat(getCount(outcome, "witness_queries")).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesReferenceOnColumnsOfFewValuesWithNulls(boolean nullsDistinct) throws IOException {
    RandomTable table =
        createTable(
            400,
            _ ->
                createRow(
                    18, _ -> random.nextInt(40) == 0 ? null : random.nextInt(5) == 0 ? "1" : "0"));

    JobOutcome outcome = runJob(table, 2, nullsDistinct);

    assertMatchesReference(outcome, table, nullsDistinct);
    assertThat(getCount(outcome, "close_witnesses")).isPositive();
  }

  @Test
  void limitsTheWitnessesAndProbesOnRareFieldsWithMaxLhs() throws IOException {
    RandomTable table = createRareFieldTable();

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false, /* maxLhs= */ 2);

    assertThat(outcome.result().checkedLevel()).isEqualTo(2);
    assertThat(getCount(outcome, "witness_queries")).isLessThan(40);
    assertThat(getCount(outcome, "probes")).isLessThan(5);
  }

  @Test
  void resumesTheWitnessesIfTheRegionsStall() throws IOException {
    RandomTable table = createRareFieldTable();
    List<String> expected =
        EngineScenario.listItems(runJob(table, 1, /* nullsDistinct= */ false).result());

    JobOutcome outcome = runStallingJob(table);

    assertThat(getCount(outcome, "witness_resumptions")).isPositive();
    assertThat(EngineScenario.listItems(outcome.result())).isEqualTo(expected);
  }

  @Test
  void finishesWithSingleChecksOnceTheResumedWitnessesHaveEnded() throws IOException {
    RandomTable table = createOneHotTable(3, 20);

    JobOutcome outcome = runStallingJob(table);

    assertThat(getCount(outcome, "finishing_resumptions")).isOne();
    assertThat(EngineScenario.listItems(outcome.result()))
        .containsExactlyInAnyOrderElementsOf(listOneHotItems(3, 20));
  }

  @Test
  void boundsTheWitnessSearchOfNearKeysWithALargeMaxLhs() throws IOException {
    IntFunction<String> createValue =
        c -> "" + (c < 4 ? random.nextInt(400_000) : random.nextInt(50) / 49);
    RandomTable table = createTable(ROW_COUNT, _ -> createRow(84, createValue));

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false, /* maxLhs= */ 6);

    assertThat(outcome.result().checkedLevel()).isEqualTo(6);
    assertThat(getCount(outcome, "capped_rounds")).isPositive();
  }

  private RandomTable createOneHotTable(int variableCount, int levelCount) {
    return createTable(
        ROW_COUNT,
        _ -> {
          int[] levels = random.ints(variableCount, 0, levelCount).toArray();
          return createRow(
              variableCount * levelCount,
              c -> levels[c / levelCount] == c % levelCount ? "1" : "0");
        });
  }

  /** The other columns of its variable determine each column. */
  private static List<String> listOneHotItems(int variableCount, int levelCount) {
    return IntStream.range(0, variableCount * levelCount)
        .mapToObj(rhs ->
            IntStream.range(0, levelCount)
                .map(level -> rhs / levelCount * levelCount + level)
                .filter(column -> column != rhs)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",", "FD ", "->" + rhs)))
        .toList();
  }

  /** The witnesses are suspended after their pilot, and each reading of the clock adds a minute. */
  private JobOutcome runStallingJob(RandomTable table) throws IOException {
    AtomicLong clockNanos = new AtomicLong();
    SearchConfig fastClock =
        SearchConfig.builder()
            .setMaxInitialWitnessRoundCount(0)
            .setNanoClock(() -> clockNanos.addAndGet(Duration.ofMinutes(1).toNanos()))
            .build();
    Path directory = Files.createDirectory(root.resolve("stalled"));
    EngineScenario scenario = new EngineScenario(1, 1, 0, Long.SIZE, false, fastClock);

    try (LocalEngine engine = scenario.startEngine(directory)) {
      return engine.runJob(
          scenario.createSnapshot(engine, table, directory, random),
          new JobOptions(-1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, 0),
          _ -> {},
          fastClock);
    }
  }

  @Test
  void abandonsTheChecksIfMostAreRefuted() throws IOException {
    RandomTable table = createTable(30_000, row -> createRow(22, c -> "" + row % (c + 2)));

    JobOutcome outcome = runJob(table, 1, /* nullsDistinct= */ false);

    assertThat(getCount(outcome, "suspect_checks")).isLessThan(40);
  }

  private static void assertMatchesReference(
      JobOutcome outcome, RandomTable table, boolean nullsDistinct) throws IOException {
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(
            ReferenceProfiler.profileTable(table.rows(), table.listColumns(), nullsDistinct)
                .stream()
                .map(Object::toString)
                .toList());
  }

  /** Six dense columns, and 64 that have a value on about 20 rows. */
  private RandomTable createRareFieldTable() {
    IntFunction<String> createValue =
        c ->
            c < 6
                ? "" + random.nextInt(4 << c)
                : random.nextInt(2000) == 0 ? "" + random.nextInt(5) : null;
    return createTable(40_000, _ -> createRow(70, createValue));
  }

  /** Each flag is set on three rows, so the sampled pairs leave many flags possibly constant. */
  private RandomTable createRareFlagTable(int columnCount) {
    RandomTable table =
        createTable(
            60_000, row -> new ArrayList<>(createRow(columnCount, c -> c == 0 ? "" + row : "0")));
    for (int column = 1; column < columnCount; column++) {
      for (int row : random.ints(3, 0, table.rows().size()).toArray()) {
        table.rows().get(row).set(column, "1");
      }
    }
    return table;
  }

  private static List<String> createRow(int columnCount, IntFunction<String> createValue) {
    return IntStream.range(0, columnCount).mapToObj(createValue).toList();
  }

  private static RandomTable createTable(int rowCount, IntFunction<List<String>> createRow) {
    List<List<String>> rows = IntStream.range(0, rowCount).mapToObj(createRow).toList();
    return new RandomTable(rows.getFirst().size(), rows);
  }

  private static long getCount(JobOutcome outcome, String counter) {
    return outcome.statistics().counters().getOrDefault(counter, 0L);
  }

  private JobOutcome runJob(RandomTable table, int workerCount, boolean nullsDistinct)
      throws IOException {
    return runJob(table, workerCount, nullsDistinct, /* maxLhs= */ -1);
  }

  private JobOutcome runJob(RandomTable table, int workerCount, boolean nullsDistinct, int maxLhs)
      throws IOException {
    EngineScenario scenario =
        new EngineScenario(workerCount, workerCount, 0, Long.SIZE, false, SearchConfig.DEFAULT);
    try (LocalEngine engine = scenario.startEngine(root)) {
      JobOutcome outcome =
          engine.runJob(
              scenario.createSnapshot(engine, table, root, random),
              new JobOptions(
                  maxLhs,
                  TIMEOUT_MILLIS,
                  List.of(),
                  List.of(),
                  false,
                  nullsDistinct,
                  JobOptions.Priority.NORMAL,
                  0),
              _ -> {});
      assertThat(outcome.formatPartialReason()).isEqualTo(maxLhs < 0 ? null : "max_lhs");
      return outcome;
    }
  }
}
