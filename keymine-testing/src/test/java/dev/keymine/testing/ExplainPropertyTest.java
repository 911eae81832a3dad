package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.result.Explanation;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig.ShuffleMode;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceCsv;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares {@code explain} with a direct grouping of seeded random tables. */
class ExplainPropertyTest {
  @Test
  void countsViolationsAndShowsRealRows(@TempDir Path root) {
    SeedRunner.checkSeeds(
        200,
        root,
        (random, directory) -> {
          RandomTable table = RandomTable.createNarrow(random, 200);
          EngineScenario scenario = EngineScenario.drawScenario(random, ShuffleMode.CHEAPEST, 1);
          try (LocalEngine engine = scenario.startEngine(directory)) {
            Snapshot snapshot = scenario.createSnapshot(engine, table, directory, random);
            for (int i = 0; i < 4; i++) {
              int rhs = random.nextInt(Item.ROW_IDENTITY, table.columnCount());
              Item item =
                  new Item(
                      table.listColumns().stream()
                          .filter(column -> column != rhs && random.nextInt(3) == 0)
                          .toList(),
                      rhs);
              // A key of no columns is refused as bad usage.
              if (!item.isKey() || !item.lhs().isEmpty()) {
                checkExplanation(engine, snapshot, table, item, random.nextBoolean());
              }
            }
          }
        });
  }

  private static void checkExplanation(
      LocalEngine engine, Snapshot snapshot, RandomTable table, Item item, boolean nullsDistinct)
      throws IOException {
    List<String> lhs = item.lhs().stream().map(RandomTable::getColumnName).toList();
    Explanation explanation =
        engine.explain(
            snapshot,
            lhs,
            item.isKey() ? null : RandomTable.getColumnName(item.rhs()),
            nullsDistinct);
    String description = "%s, nullsDistinct=%b%n%s".formatted(item, nullsDistinct, table);
    int[] removalCounts = listRemovalCounts(table.rows(), item, nullsDistinct);
    assertThat(explanation.holds()).as(description).isEqualTo(removalCounts.length == 0);
    assertThat(explanation.rowCount()).as(description).isEqualTo(table.rows().size());
    assertThat(explanation.violatingGroupCount()).as(description).isEqualTo(removalCounts.length);
    assertThat(explanation.removalRowCount())
        .as(description)
        .isEqualTo(Arrays.stream(removalCounts).sum());
    assertThat(explanation.witness())
        .as(description)
        .hasSize(explanation.holds() ? 0 : 2)
        .doesNotHaveDuplicates();
    List<List<String>> witnessRows = new ArrayList<>();
    for (Explanation.Row row : explanation.witness()) {
      List<String> values = new ArrayList<>(row.values().values());
      List<String> fileBytes =
          ReferenceCsv.readAllRows(List.of(findFile(snapshot, row.shard())))
              .get((int) row.row() - 1);
      assertThat(values.stream().map(ExplainPropertyTest::toByteCharacters).toList())
          .as(description)
          .isEqualTo(fileBytes);
      witnessRows.add(values);
    }
    assertThat(listRemovalCounts(witnessRows, item, nullsDistinct))
        .as(description)
        .hasSize(explanation.holds() ? 0 : 1);
  }

  /** Returns the fewest rows to remove from each group that violates {@code item}. */
  private static int[] listRemovalCounts(
      List<List<String>> rows, Item item, boolean nullsDistinct) {
    return RandomTable.groupRows(rows, item.lhs(), nullsDistinct).stream()
        .mapToInt(group ->
            group.size()
                - (item.isKey()
                    ? 1
                    : RandomTable.groupRows(group, List.of(item.rhs()), nullsDistinct).stream()
                        .mapToInt(List::size)
                        .max()
                        .orElseThrow()))
        .filter(count -> count > 0)
        .toArray();
  }

  private static Path findFile(Snapshot snapshot, String shardId) {
    Shard shard =
        snapshot.shards().stream()
            .filter(candidate -> candidate.id().equals(shardId))
            .findAny()
            .orElseThrow();
    return Path.of(shard.locations().getFirst().path());
  }

  static String toByteCharacters(String value) {
    return value == null
        ? null
        : new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }
}
