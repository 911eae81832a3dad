package dev.keymine.testing.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RefiningProfilerTest {
  @Test
  void matchesBruteForceOnRandomTables() {
    for (long seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int rowCount = random.nextInt(120);
      int[][] columns = new int[random.nextInt(1, 9)][];
      Arrays.setAll(columns, _ -> random.ints(rowCount, 0, 1 << random.nextInt(9)).toArray());
      List<List<@Nullable String>> rows =
          IntStream.range(0, rowCount)
              .mapToObj(row ->
                  Stream.of(columns)
                      .<@Nullable String>map(column -> String.valueOf(column[row]))
                      .toList())
              .toList();
      assertThat(RefiningProfiler.profileTable(columns))
          .as("seed=%d", seed)
          .isEqualTo(
              ReferenceProfiler.profileTable(
                  rows, IntStream.range(0, columns.length).boxed().toList(), false));
    }
  }
}
