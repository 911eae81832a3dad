package dev.keymine.engine.search.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleProposerTest {
  private static final int ROW_COUNT = 8000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void proposesDependencyWithBadRows() {
    long[] postcode = drawColumn(400);
    long[] city = createColumn(row -> row % 100 == 0 ? 99 : 1 + postcode[row] / 20);
    assertThat(proposeRules(postcode, city, drawColumn(5))).containsExactly("[1] -> 2");
  }

  @Test
  void ignoresRowsWithNullOnTheLeft() {
    long[] postcode = drawColumn(400);
    long[] city = createColumn(row -> 1 + postcode[row] / 20);
    long[] sparse = createColumn(row -> row % 2 == 0 ? CodeSource.NULL_CODE : postcode[row]);
    assertThat(proposeRules(sparse, city)).containsExactly("[1] -> 2");
  }

  @Test
  void proposesOnlyMinimalCompositeDependencies() {
    long[] first = drawColumn(6);
    long[] second = drawColumn(7);
    long[] third = drawColumn(8);
    long[] ofTwo = createColumn(row -> 1 + (first[row] + second[row]) / 2 % 3);
    long[] ofThree = createColumn(row -> 1 + (first[row] + second[row] + third[row]) / 2 % 3);
    assertThat(proposeRules(first, second, third, ofTwo, drawColumn(9)))
        .containsExactly("[1, 2] -> 4");
    assertThat(proposeRules(first, second, third, ofThree)).containsExactly("[1, 2, 3] -> 4");
  }

  @Test
  void proposesKeysWithDuplicates() {
    long[] id = createColumn(row -> 1 + Math.max(row, 5));
    long[] order = createColumn(row -> 1 + Math.max(row, 5) / 4);
    long[] line = createColumn(row -> 1 + Math.max(row, 5) % 4);
    assertThat(proposeRules(id, order, line, drawColumn(3)))
        .filteredOn(rule -> rule.endsWith("-> 0"))
        .containsExactly("[1] -> 0", "[2, 3] -> 0");
  }

  @Test
  void proposesNothingForColumnsThatOnlyFollowTheRowOrder() {
    assertThat(proposeRules(drawColumn(5), createColumn(row -> 1 + row / 1000))).isEmpty();
  }

  private long[] drawColumn(int valueCount) {
    return createColumn(_ -> 1 + random.nextInt(valueCount));
  }

  private static long[] createColumn(IntToLongFunction code) {
    return IntStream.range(0, ROW_COUNT).mapToLong(code).toArray();
  }

  private static List<String> proposeRules(long[]... columns) {
    return RuleProposer.proposeRules(
            CodeSource.of(ROW_COUNT, column -> columns[column]),
            IntStream.range(0, columns.length).toArray(),
            List.<ColumnSet>of(),
            3,
            new SequentialCompute())
        .stream()
        .map(rule -> Arrays.toString(rule.lhs().toArray()) + " -> " + rule.rhsBit())
        .toList();
  }
}
