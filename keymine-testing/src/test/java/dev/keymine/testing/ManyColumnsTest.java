package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.testing.reference.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches whose sets of columns have two to four words, with items that span those words. */
@Timeout(300)
class ManyColumnsTest {
  private static final int BLOCK_ROW_COUNT = 12;
  private static final int MIN_BLOCK_WIDTH = 7;

  /** The sample is small, so the reducers find most agree sets. */
  private static final SearchConfig CONFIG = SearchConfig.builder().setSampleRowCount(16).build();

  @TempDir Path directory;

  /** A set also has a bit for the keys, so 127 columns fill two words. */
  @ParameterizedTest
  @ValueSource(ints = {127, 128, 192})
  void matchesTheReferenceOnAllLevels(int columnCount) throws IOException {
    RandomTable table = createTableOfBlocks(new SplittableRandom(columnCount), columnCount);

    JobOutcome outcome = runJob(table, /* maxLhs= */ -1);

    assertThat(outcome.partialReason()).isNull();
    assertThat(outcome.statistics().counters()).containsKey("tasks");
    assertThat(EngineScenario.listItems(outcome.result()))
        .hasSizeGreaterThan(columnCount)
        .isEqualTo(NearMissTable.listExpectedItems(table));
  }

  /** The reference would list all levels of this table, which have too many items. */
  @ParameterizedTest
  @ValueSource(ints = {128, 200})
  void matchesTheDefinitionUpToLevelTwoOnRandomColumns(int columnCount) throws IOException {
    RandomTable table =
        RandomTable.createUniform(new SplittableRandom(columnCount), columnCount, 40, 12);

    JobOutcome outcome = runJob(table, /* maxLhs= */ 2);

    assertThat(outcome.result().checkedLevel()).isEqualTo(2);
    assertThat(EngineScenario.listItems(outcome.result()))
        .hasSizeGreaterThan(columnCount)
        .isEqualTo(listItemsOfLevelTwo(table));
  }

  private JobOutcome runJob(RandomTable table, int maxLhs) throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      JobOutcome outcome =
          cluster.runJob(
              DRIVER_ID,
              createTag("job", 1),
              cluster.createSnapshot("snapshot"),
              0,
              maxLhs,
              CONFIG);
      assertThat(outcome.result().columnClasses())
          .as("the bits of a set, which no merged column may spare")
          .hasSize(table.columnCount() + 1);
      return outcome;
    }
  }

  /**
   * Each block of columns is random on its own rows, and 0 on all others, so its dependencies are
   * few. The first row occurs twice, since a key would combine one from each block.
   */
  private static RandomTable createTableOfBlocks(SplittableRandom random, int columnCount) {
    List<Integer> columns = IntStream.range(0, columnCount).boxed().collect(Collectors.toList());
    Collections.shuffle(columns, random);
    List<String> zeros = Collections.nCopies(columnCount, "0");
    List<List<String>> rows = new ArrayList<>(List.of(zeros, zeros));
    int blockCount = columnCount / MIN_BLOCK_WIDTH;
    for (int block = 0; block < blockCount; block++) {
      for (int i = 0; i < BLOCK_ROW_COUNT; i++) {
        List<String> row = new ArrayList<>(zeros);
        for (int index = block; index < columnCount; index += blockCount) {
          // The engine orders its bits by selectivity, which thus differs within a block.
          row.set(columns.get(index), Integer.toString(random.nextInt(2 + index / blockCount)));
        }
        rows.add(row);
      }
    }
    return new RandomTable(columnCount, rows);
  }

  /** Applies the definition to each two columns of a table that has no item of a lower level. */
  private static List<String> listItemsOfLevelTwo(RandomTable table) {
    // Bit p of a column tells whether the rows of pair p agree on it.
    List<BitSet> agreeingPairs =
        table.listColumns().stream().map(column -> findAgreeingPairs(table, column)).toList();
    List<Item> items = new ArrayList<>();
    for (int second = 0; second < table.columnCount(); second++) {
      for (int first = 0; first < second; first++) {
        List<Integer> lhs = List.of(first, second);
        BitSet pairs = (BitSet) agreeingPairs.get(first).clone();
        pairs.and(agreeingPairs.get(second));
        if (pairs.isEmpty()) {
          items.add(new Item(lhs, Item.ROW_IDENTITY));
        }
        table.listColumns().stream()
            .filter(
                rhs -> !lhs.contains(rhs) && pairs.stream().allMatch(agreeingPairs.get(rhs)::get))
            .forEach(rhs -> items.add(new Item(lhs, rhs)));
      }
    }
    return items.stream().map(Item::toString).sorted().toList();
  }

  private static BitSet findAgreeingPairs(RandomTable table, int column) {
    List<String> values = table.rows().stream().map(row -> row.get(column)).toList();
    BitSet pairs = new BitSet();
    for (int second = 0; second < values.size(); second++) {
      for (int first = 0; first < second; first++) {
        pairs.set(second * values.size() + first, values.get(first).equals(values.get(second)));
      }
    }
    return pairs;
  }
}
