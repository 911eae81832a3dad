package dev.keymine.testing.history.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeededTableTest {
  @TempDir Path directory;

  @Test
  void twoBlocksGiveTheResultOfAllBlocks() throws IOException {
    for (int seed = 0; seed < 4; seed++) {
      SeededTable firstNight = new SeededTable(seed, 3 + seed, 5);
      SeededTable table = seed % 2 == 0 ? firstNight : firstNight.createNextNight();
      List<List<@Nullable String>> rows = readRows(table, -1);
      assertThat(rows).hasSize((int) table.getRowCount());
      for (boolean nullsDistinct : List.of(false, true)) {
        assertThat(table.computeResult(nullsDistinct))
            .as("seed=%d", seed)
            .isEqualTo(profileRows(rows, nullsDistinct));
      }
    }
  }

  @Test
  void leavingOutAnyShardGivesAFalseItem() throws IOException {
    SeededTable table = new SeededTable(7, 6, 4);
    for (int shardIndex = 0; shardIndex < table.getShardCount(); shardIndex++) {
      List<List<@Nullable String>> rows = readRows(table, shardIndex);
      assertThat(profileRows(rows, false))
          .as("without the last row of shard %d", shardIndex)
          .anyMatch(item -> !table.computeResult(false).contains(item));
    }
  }

  private static List<Item> profileRows(List<List<@Nullable String>> rows, boolean nullsDistinct) {
    return ReferenceProfiler.profileTable(
        rows, IntStream.range(0, rows.getFirst().size()).boxed().toList(), nullsDistinct);
  }

  /** Reads the written files, without the last row of shard {@code truncatedShardIndex}. */
  private List<List<@Nullable String>> readRows(SeededTable table, int truncatedShardIndex)
      throws IOException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < table.getShardCount(); shardIndex++) {
      Path file = directory.resolve("shard.csv");
      table.writeShard(shardIndex, file);
      List<String> lines = Files.readAllLines(file);
      for (String line :
          lines.subList(1, lines.size() - (shardIndex == truncatedShardIndex ? 1 : 0))) {
        rows.add(
            Stream.of(line.split(",", -1))
                .<@Nullable String>map(value -> value.isEmpty() ? null : value)
                .toList());
      }
    }
    return rows;
  }
}
