package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The match counts of 1,000 columns with common values take 16 MB. */
class WideForeignKeySearchTest {
  private static final int COLUMN_COUNT = 1000;
  private static final int ROW_COUNT = 400;
  private static final int THREAD_COUNT = 16;

  @TempDir Path directory;

  @Test
  void completesWithoutRetriesIfTheCountsFitOnceButNotForEachThread() throws IOException {
    RuleOutcome outcome = findInclusions(64 << 20, COLUMN_COUNT);

    assertFindsTheEqualColumns(outcome);
    assertThat(outcome.statistics().counters()).doesNotContainKey("retries");
  }

  @Test
  void completesOnASmallWorkerIfFewColumnsHaveCommonValues() throws IOException {
    assertFindsTheEqualColumns(findInclusions(12 << 20, 10));
  }

  @Test
  @ExpectedFailure(bug = "H50", message = "pairs of columns with common values")
  void completesIfTheCountsTakeMostOfThePool() throws IOException {
    assertFindsTheEqualColumns(findInclusions(List.of(24L << 20), COLUMN_COUNT, 20));
  }

  @Test
  @ExpectedFailure(bug = "H50", message = "pairs of columns with common values")
  void completesIfTheCountsExceedThePoolOfAnotherWorker() throws IOException {
    assertFindsTheEqualColumns(
        findInclusions(List.of(64L << 20, 12L << 20), COLUMN_COUNT, ROW_COUNT));
  }

  @Test
  void refusesCountsThatDoNotFit() {
    assertThatThrownBy(() -> findInclusions(12 << 20, COLUMN_COUNT))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContainingAll("pairs of columns with common values", "fewer tables");
  }

  private static void assertFindsTheEqualColumns(RuleOutcome outcome) {
    assertThat(((ForeignKeyReport) outcome.report()).items())
        .map(item -> item.columns() + " in " + item.referencedColumns())
        .containsExactlyInAnyOrder("[c0] in [c1]", "[c1] in [c0]");
  }

  private RuleOutcome findInclusions(long memoryBytes, int overlappingCount) throws IOException {
    return findInclusions(List.of(memoryBytes), overlappingCount, ROW_COUNT);
  }

  /** Columns 0 and 1 are equal. The first {@code overlappingCount} share all values but one. */
  private RuleOutcome findInclusions(List<Long> poolSizes, int overlappingCount, int rowCount)
      throws IOException {
    StringBuilder text = new StringBuilder(formatRow(column -> "c" + column));
    for (int row = 0; row < rowCount; row++) {
      int rowIndex = row;
      text.append(
          formatRow(column ->
              rowIndex > 0 && column < overlappingCount
                  ? "v" + rowIndex
                  : "v" + rowIndex + "_" + Math.max(1, column)));
    }
    Path file = Files.writeString(directory.resolve("wide.csv"), text);
    List<EngineConfig> configs =
        IntStream.range(0, poolSizes.size())
            .mapToObj(i ->
                new EngineConfig(
                    "worker-" + i,
                    THREAD_COUNT,
                    poolSizes.get(i),
                    directory.resolve("cache-" + i),
                    1L << 30,
                    false,
                    64))
            .toList();
    ForeignKeySearch search =
        new ForeignKeySearch(List.of(new ForeignKeySearch.Table("wide", "wide")), List.of(), false);
    try (LocalEngine engine = new LocalEngine(configs, poolSizes.getFirst(), (_, own) -> own)) {
      return engine.runRuleJob(
          engine.createSnapshot("wide", List.of(file.toString()), EngineScenario.CSV_OPTIONS),
          JobOptions.DEFAULT.withTask(RuleTask.ofInclusions(search, new ErrorLimit("0"))),
          _ -> {},
          SearchConfig.DEFAULT,
          OutputStream.nullOutputStream());
    }
  }

  private static String formatRow(IntFunction<String> getField) {
    return IntStream.range(0, COLUMN_COUNT)
        .mapToObj(getField)
        .collect(Collectors.joining(",", "", "\n"));
  }
}
