package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobType;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.storage.spi.Snapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares checks, listings and approximate searches with brute force, on skewed random tables. */
class RulePropertyTest {
  /** A listing then takes several parts and pages, and sorts through disk. */
  private static final long SMALL_DRIVER_MEMORY_BYTES = 12 << 10;

  @Test
  void returnsTheCountsRowsAndItemsOfBruteForce(@TempDir Path root) {
    Set<String> counterNames = ConcurrentHashMap.newKeySet();
    SeedRunner.checkSeeds(
        150,
        root,
        (random, directory) -> {
          RandomTable table = RandomTable.createNarrow(random, 600);
          EngineScenario scenario =
              EngineScenario.drawScenario(random, SearchConfig.ShuffleMode.CHEAPEST, 16);
          try (LocalEngine engine = scenario.startEngine(directory);
              LocalEngine smallEngine =
                  scenario.startEngine(directory.resolve("small"), SMALL_DRIVER_MEMORY_BYTES)) {
            Snapshot snapshot = scenario.createSnapshot(engine, table, directory, random);
            RuleOracle.Runner runner =
                (options, rowOutput) -> {
                  boolean isSmall = options.getType() == JobType.VIOLATIONS && random.nextBoolean();
                  if (options.task().listing().keepBy() != null) {
                    counterNames.add("keep_by");
                  }
                  RuleOutcome outcome =
                      (isSmall ? smallEngine : engine)
                          .runRuleJob(snapshot, options, _ -> {}, scenario.search(), rowOutput);
                  counterNames.addAll(outcome.statistics().counters().keySet());
                  return outcome;
                };
            new RuleOracle(random, snapshot, runner).checkAllKinds();
          }
        });
    assertThat(counterNames)
        .contains(
            "full_counts",
            "conflict_counts",
            "heavy_counts",
            "approximate_steps",
            "later_tasks",
            "later_group_parts",
            "later_row_pages",
            "keep_by");
  }

  @Test
  void countsCandidatesThatOnlySomeValuesOfTheirPivotViolate(@TempDir Path root) {
    assertThat(checkRandomRows(root, RulePropertyTest::drawNearlyDeterminedRow))
        .contains("confined_candidates");
  }

  @Test
  void countsCandidatesWithSparseColumns(@TempDir Path root) {
    assertThat(checkRandomRows(root, RulePropertyTest::drawSparseRow)).contains("local_steps");
  }

  /** Columns 2 to 4 are mostly NULL, and 5 and 6 mostly 0. Half of their other values coincide. */
  private static List<String> drawSparseRow(SplittableRandom random) {
    List<String> row = new ArrayList<>(List.of("" + random.nextInt(150), "" + random.nextInt(4)));
    boolean isDetailed = random.nextInt(20) == 0;
    for (int column = 2; column < 7; column++) {
      String dominantValue = column < 5 ? null : "0";
      String otherValue = column >= 5 && random.nextBoolean() ? null : "1" + random.nextInt(2);
      row.add(random.nextInt(isDetailed ? 2 : 10 * column) == 0 ? otherValue : dominantValue);
    }
    return row;
  }

  /** Returns the names of the jobs' counters. */
  private static Set<String> checkRandomRows(
      Path root, Function<SplittableRandom, List<String>> drawRow) {
    Set<String> counterNames = ConcurrentHashMap.newKeySet();
    SeedRunner.checkSeeds(
        60,
        root,
        (random, directory) -> {
          RandomTable table =
              new RandomTable(7, Stream.generate(() -> drawRow.apply(random)).limit(500).toList());
          EngineScenario scenario =
              EngineScenario.drawScenario(random, SearchConfig.ShuffleMode.CHEAPEST, 16);
          try (LocalEngine engine = scenario.startEngine(directory)) {
            Snapshot snapshot = scenario.createSnapshot(engine, table, directory, random);
            RuleOracle.Runner runner =
                (options, rowOutput) -> {
                  RuleOutcome outcome =
                      engine.runRuleJob(snapshot, options, _ -> {}, scenario.search(), rowOutput);
                  counterNames.addAll(outcome.statistics().counters().keySet());
                  return outcome;
                };
            new RuleOracle(random, snapshot, runner).checkAllKinds();
          }
        });

    return counterNames;
  }

  @Test
  void countsPairsOfColumnsWithLongCodes(@TempDir Path root) {
    Set<String> counterNames =
        checkRandomRows(
            root,
            random ->
                random.ints(7, 0, 300).mapToObj(value -> Integer.toString(value * 1001)).toList());
    assertThat(counterNames).contains("approximate_steps");
  }

  /** Column 0 determines column 1, except for its rare values, and now and then for the value 0. */
  private static List<String> drawNearlyDeterminedRow(SplittableRandom random) {
    int pivot = random.nextInt(50) == 0 ? random.nextInt(10, 14) : random.nextInt(10);
    int dependent =
        pivot >= 10 || (pivot == 0 && random.nextInt(60) == 0) ? random.nextInt(3) : pivot % 3;
    return IntStream.concat(IntStream.of(pivot, dependent), random.ints(5, 0, 7))
        .mapToObj(Integer::toString)
        .toList();
  }
}
