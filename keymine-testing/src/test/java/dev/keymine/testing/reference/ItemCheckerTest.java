package dev.keymine.testing.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testing.RandomTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ItemCheckerTest {
  @TempDir Path directory;

  @Test
  void acceptsExactlyTheItemsOfTheReference() throws IOException {
    int acceptedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomTable table = RandomTable.create(random, 4, random.nextInt(30));
      boolean nullsDistinct = random.nextBoolean();
      List<Item> items = new ArrayList<>();
      for (long subset = 0; subset < 16; subset++) {
        List<Integer> lhs = BitSet.valueOf(new long[] {subset}).stream().boxed().toList();
        IntStream.range(Item.ROW_IDENTITY, 4)
            .filter(rhs -> !lhs.contains(rhs))
            .forEach(rhs -> items.add(new Item(lhs, rhs)));
      }
      // 4,000 bytes force several hash ranges.
      List<String> faults =
          new ItemChecker(nullsDistinct, 4000, 2)
              .checkItems(items, table.writeShards(directory, 2, random), directory);
      items.removeIf(item -> faults.stream().anyMatch(fault -> fault.startsWith(item + " ")));
      assertThat(items)
          .as("seed=%d", seed)
          .containsExactlyInAnyOrderElementsOf(
              ReferenceProfiler.profileTable(table.rows(), table.listColumns(), nullsDistinct));
      acceptedCount += items.size();
    }
    assertThat(acceptedCount).isGreaterThan(100);
  }

  @Test
  void samplesKeysAndDependencies() throws IOException {
    Path file =
        Files.writeString(directory.resolve("result"), "FD ->2\nFD 0->1\nFD 1,3->0\nUCC 0,3\n");
    assertThat(CheckItemsCommand.sampleItems(file, 2, 1))
        .hasSize(3)
        .contains(new Item(List.of(0, 3), Item.ROW_IDENTITY));
  }
}
