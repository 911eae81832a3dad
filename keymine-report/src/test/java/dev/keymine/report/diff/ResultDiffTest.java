package dev.keymine.report.diff;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.TestResults;
import dev.keymine.report.TestTable;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultDiffTest {
  private record Side(TestTable table, ProfileResult result) {}

  @Test
  void agreesWithTheRowsForAnyOptions() {
    Set<Verdict> seenVerdicts = new HashSet<>();
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      TestTable table =
          TestTable.generateTable(
              random, List.of("a", "b", "c", "d", "e", "f"), 2 + random.nextInt(10));
      Side before = deriveSide(random, table);
      Side after = deriveSide(random, table);
      ResultDiff diff =
          compareResults(ResultReader.of(before.result()), ResultReader.of(after.result()), 1000);
      Map<Verdict, List<ResultItem>> forward = classifyItems(before, after);
      Map<Verdict, List<ResultItem>> backward = classifyItems(after, before);
      assertThat(diff.unchangedCount())
          .as("seed=%d", seed)
          .isEqualTo(forward.getOrDefault(Verdict.MINIMAL, List.of()).size());
      assertChange(
          seed, diff.noLongerMinimal(), diff.lost(), diff.undecidedBefore(), forward, after);
      assertChange(
          seed, diff.newlyMinimal(), diff.gained(), diff.undecidedAfter(), backward, before);
      seenVerdicts.addAll(forward.keySet());
    }
    assertThat(seenVerdicts)
        .containsExactlyInAnyOrder(
            Verdict.MINIMAL, Verdict.IMPLIED, Verdict.VIOLATED, Verdict.UNDECIDED);
  }

  @Test
  void describesLostKey() {
    ResultReader before =
        ResultReader.of(TestTable.parse("id kind", "1 x", "2 x", "3 y").computeResult());
    ResultReader after =
        ResultReader.of(TestTable.parse("kind id", "x 1", "x 2", "y 3", "y 3").computeResult());
    ResultDiff diff = compareResults(before, after, 10);
    assertThat(diff.hasLostItems()).isTrue();
    assertThat(diff.formatText())
        .isEqualTo(
            "1 item is minimal in both results.\n\nLost (held before, violated now): 1 key, 0 dependencies\n  key (id)\n");
    assertThat(compareResults(before, before, 10).hasChanges()).isFalse();
  }

  @Test
  void claimsNoChangeOnlyForWhatWasChecked() {
    TestTable table = TestTable.parse("id kind", "1 x", "2 x", "3 y");
    ResultReader complete = ResultReader.of(table.computeResult());
    ResultReader constantsOnly = ResultReader.of(table.computeResult(0, false, true));
    ResultReader oneRow = ResultReader.of(TestTable.parse("id kind", "1 x").computeResult());
    assertThat(compareResults(complete, complete, 0).formatText())
        .startsWith("No change was found. ");
    assertThat(compareResults(constantsOnly, constantsOnly, 0).formatText())
        .startsWith("No change was found up to level 0;");
    assertThat(compareResults(complete, constantsOnly, 0).formatText()).startsWith("Inconclusive");
    assertThat(compareResults(complete, oneRow, 0).inconclusiveReason())
        .startsWith("the later table has 1 row");
  }

  @Test
  void findsNoChangeInWideResultOfSeveralBlocks() {
    ResultReader reader = ResultReader.of(TestResults.generateResult(new Random(3), 200, 30_000));
    ResultDiff diff = compareResults(reader, reader, 0);
    assertThat(diff.hasChanges()).isFalse();
    assertThat(diff.unchangedCount())
        .isEqualTo(reader.getCounts().keyCount() + reader.getCounts().dependencyCount());
  }

  @Test
  void comparesTheLowLevelsOfResultsThatExceedTheBudget() {
    List<String> names = List.of("a", "b", "c", "d", "e", "f");
    int limitedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      TestTable first = TestTable.generateTable(new Random(seed), names, 12);
      TestTable second = TestTable.generateTable(new Random(-1 - seed), names, 12);
      ResultReader before = ResultReader.of(first.computeResult());
      ResultReader after = ResultReader.of(second.computeResult());
      long itemCount =
          Math.max(before.getBlocks().getItemCount(), after.getBlocks().getItemCount()) - 1;
      int level = Math.min(before.findLevelWithin(itemCount), after.findLevelWithin(itemCount));
      if (level >= 1) {
        limitedCount++;
        long budgetBytes = itemCount * ResultOracle.getBytesPerItem(before);
        ResultDiff diff = ResultDiff.compare(before, after, 1000, true, budgetBytes);
        assertThat(diff.levelLimit()).isEqualTo(level);
        assertThat(diff)
            .as("seed=%d", seed)
            .isEqualTo(
                ResultDiff.compare(
                    ResultReader.of(first.computeResult(level, false, true)),
                    ResultReader.of(second.computeResult(level, false, true)),
                    1000,
                    true));
      }
    }
    assertThat(limitedCount).isGreaterThan(10);
  }

  @Test
  void comparesTheLowLevelsOfAVersion1FileThatExceedsTheBudget() throws URISyntaxException {
    TestTable table = TestTable.createOrderLines();
    TestTable duplicated =
        new TestTable(
            table.names(), List.of(table.rows().getLast(), table.rows().getLast()), false);
    ResultReader after = ResultReader.of(duplicated.computeResult());
    try (ResultReader before =
        ResultFile.open(Path.of(getClass().getResource("/version-1.result").toURI()))) {
      long budgetBytes =
          (before.getBlocks().getItemCount() - 1) * ResultOracle.getBytesPerItem(before);

      ResultDiff diff = ResultDiff.compare(before, after, 1000, true, budgetBytes);

      assertThat(diff.levelLimit()).isEqualTo(1);
      assertThat(diff.lost().items()).containsExactly(new ResultItem("key", List.of("note"), null));
      assertThat(diff)
          .isEqualTo(
              ResultDiff.compare(
                  ResultReader.of(table.computeResult()), after, 1000, true, budgetBytes));
    }
  }

  /** Profiles some rows and columns of {@code table}, in another column order. */
  private static Side deriveSide(Random random, TestTable table) {
    List<Integer> columns =
        new ArrayList<>(IntStream.range(random.nextInt(5) == 0 ? 1 : 0, 6).boxed().toList());
    Collections.shuffle(columns, random);
    TestTable derived =
        new TestTable(
            columns.stream().map(table.names()::get).toList(),
            table.rows().stream()
                .filter(_ -> random.nextInt(4) > 0)
                .map(row -> columns.stream().map(row::get).toList())
                .toList(),
            random.nextInt(4) == 0);
    int maxLevel = random.nextInt(3) == 0 ? random.nextInt(3) : columns.size();
    return new Side(
        derived, derived.computeResult(maxLevel, random.nextInt(8) == 0, random.nextInt(4) > 0));
  }

  /** Judges by the rows of {@code other}; an item is undecided only if its columns differ. */
  private static Map<Verdict, List<ResultItem>> classifyItems(Side source, Side other) {
    TestTable table = other.table().withNullsDistinct(source.table().nullsDistinct());
    Set<String> listed =
        TestResults.expandResult(other.result()).stream()
            .map(item -> normalizeItem(item.toItem(table.names())))
            .collect(Collectors.toSet());
    Map<Verdict, List<ResultItem>> verdicts = new EnumMap<>(Verdict.class);
    for (TestResults.Expanded expanded : TestResults.expandResult(source.result())) {
      ResultItem item = expanded.toItem(source.table().names());
      boolean comparable =
          Stream.concat(item.lhs().stream(), Stream.ofNullable(item.rhs()))
              .map(table.names()::indexOf)
              .allMatch(column ->
                  column >= 0
                      && (table.nullsDistinct() == other.table().nullsDistinct()
                          || other.result().columns().get(column).nullCount() == 0));
      Verdict verdict = Verdict.UNDECIDED;
      if (comparable && listed.contains(normalizeItem(item))) {
        verdict = Verdict.MINIMAL;
      } else if (comparable) {
        boolean holds =
            table.holdsOnAllRows(
                item.lhs().stream().map(table.names()::indexOf).toList(),
                item.rhs() == null ? -1 : table.names().indexOf(item.rhs()));
        verdict = holds ? Verdict.IMPLIED : Verdict.VIOLATED;
      }
      verdicts.computeIfAbsent(verdict, _ -> new ArrayList<>()).add(item);
    }
    return verdicts;
  }

  private static String normalizeItem(ResultItem item) {
    return new TreeSet<>(item.lhs()) + "->" + item.rhs();
  }

  private static void assertChange(
      int seed,
      ResultDiff.Change implied,
      ResultDiff.Change violated,
      ResultDiff.Change undecided,
      Map<Verdict, List<ResultItem>> expected,
      Side other) {
    Predicate<ResultItem> mayBeUndecided =
        item ->
            item.lhs().size() > other.result().checkedLevel()
                || (item.rhs() != null && other.result().keysOnly());
    List<ResultItem> expectedUndecided =
        new ArrayList<>(expected.getOrDefault(Verdict.UNDECIDED, List.of()));
    Map.of(Verdict.IMPLIED, implied, Verdict.VIOLATED, violated)
        .forEach((verdict, change) -> {
          List<ResultItem> truth = expected.getOrDefault(verdict, List.of());
          assertThat(change.items())
              .as("seed=%d", seed)
              .isSubsetOf(truth)
              .hasSize((int) (change.keyCount() + change.dependencyCount()));
          List<ResultItem> omitted =
              truth.stream().filter(item -> !change.items().contains(item)).toList();
          assertThat(omitted).as("seed=%d", seed).allMatch(mayBeUndecided);
          expectedUndecided.addAll(omitted);
        });
    assertThat(undecided.items())
        .as("seed=%d", seed)
        .containsExactlyInAnyOrderElementsOf(expectedUndecided);
  }

  private static ResultDiff compareResults(ResultReader before, ResultReader after, int limit) {
    return ResultDiff.compare(before, after, limit, /* includesAccidental= */ true);
  }
}
