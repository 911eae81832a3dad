package dev.keymine.testing.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keymine.testing.GeneratedTables;
import dev.keymine.testing.RandomTable;
import dev.keymine.testing.SharedDatasets;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

class ReferenceProfilerTest {
  @TestFactory
  Stream<DynamicTest> matchesPublishedResults() throws IOException {
    return SharedDatasets.listDatasets().stream()
        .filter(dataset -> dataset.rowCount() < 15_000 && dataset.dependencyCount() < 20_000)
        .map(dataset ->
            dynamicTest(
                dataset.name(),
                () -> {
                  String listing =
                      profileFiles(List.of(dataset.getFile())).stream()
                          .map(line -> line + "\n")
                          .collect(Collectors.joining());
                  assertThat(SharedDatasets.computeSha256(listing.getBytes(StandardCharsets.UTF_8)))
                      .isEqualTo(dataset.sha256());
                }));
  }

  @Test
  void matchesThePlantedResult(@TempDir Path directory) throws IOException {
    List<Path> files =
        GeneratedTables.generateTable(directory, "planted --rows 20000 --shards 3 --seed 5");
    assertThat(profileFiles(files)).isEqualTo(GeneratedTables.readExpectedResult(directory));
  }

  @Test
  void treatsEveryColumnOfOneRowAsConstant() {
    assertThat(
            ReferenceProfiler.profileTable(List.of(Arrays.asList("a", null)), List.of(0, 1), true))
        .map(Item::toString)
        .containsExactly("FD ->0", "FD ->1", "UCC ");
  }

  @Test
  void matchesTheDefinitionOnEveryColumnSubset() {
    for (int seed = 0; seed < 300; seed++) {
      RandomTable table = RandomTable.createNarrow(new SplittableRandom(seed), 24);
      boolean nullsDistinct = seed % 2 == 0;
      List<Item> expected = new ArrayList<>();
      for (long subset = 0; subset < 1L << table.columnCount(); subset++) {
        List<Integer> lhs = BitSet.valueOf(new long[] {subset}).stream().boxed().toList();
        for (int rhs = Item.ROW_IDENTITY; rhs < table.columnCount(); rhs++) {
          Item item = new Item(lhs, rhs);
          if (!lhs.contains(rhs)
              && expected.stream()
                  .noneMatch(other -> other.rhs() == item.rhs() && lhs.containsAll(other.lhs()))
              && holdsOnAllRows(item, table.rows(), nullsDistinct)) {
            expected.add(item);
          }
        }
      }
      assertThat(ReferenceProfiler.profileTable(table.rows(), table.listColumns(), nullsDistinct))
          .as("seed=%d", seed)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static boolean holdsOnAllRows(Item item, List<List<String>> rows, boolean nullsDistinct) {
    for (int i = 0; i < rows.size(); i++) {
      List<String> first = rows.get(i);
      for (List<String> second : rows.subList(0, i)) {
        Predicate<Integer> agrees =
            column ->
                Objects.equals(first.get(column), second.get(column))
                    && !(nullsDistinct && first.get(column) == null);
        if (item.lhs().stream().allMatch(agrees) && (item.isKey() || !agrees.test(item.rhs()))) {
          return false;
        }
      }
    }
    return true;
  }

  private static List<String> profileFiles(List<Path> files) throws IOException {
    List<List<String>> rows = ReferenceCsv.readAllRows(files);
    List<Integer> columns = IntStream.range(0, rows.getFirst().size()).boxed().toList();
    return ReferenceProfiler.profileTable(rows, columns, false).stream()
        .map(Item::toString)
        .toList();
  }
}
