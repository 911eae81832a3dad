package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ItemCounterTest {
  @Test
  void countsEveryExpansion() {
    List<int[]> classes =
        List.of(new int[0], new int[] {0, 1}, new int[] {2, 3, 4}, new int[] {5, 6});
    // One item: classes 1 and 2 are a key and determine class 3.
    ItemBlock block = new ItemBlock(new long[][] {{0b0110}}, new long[][] {{0b1001}});
    assertThat(new ItemCounter(classes, false).countItems(block)).isEqualTo(new ItemCounts(6, 12));
    assertThat(new ItemCounter(classes, true).countItems(block)).isEqualTo(new ItemCounts(6, 0));
    ProfileResult result =
        new ProfileResult(
            List.of(),
            9,
            new int[0],
            false,
            false,
            new int[] {7},
            classes,
            List.of(block),
            8,
            List.of());
    assertThat(ItemCounter.countItems(result)).isEqualTo(new ItemCounts(6, 12 + 1 + 2 + 6 + 2));
  }

  @Test
  void saturatesInsteadOfOverflowing() {
    List<int[]> classes = new ArrayList<>(Collections.nCopies(128, new int[4]));
    classes.set(0, new int[0]);
    ItemBlock block = new ItemBlock(new long[][] {{-2, -4}, {0, 0}}, new long[][] {{1, 1}, {1, 1}});
    assertThat(new ItemCounter(classes, false).countItems(block))
        .isEqualTo(new ItemCounts(Long.MAX_VALUE, Long.MAX_VALUE));
  }
}
