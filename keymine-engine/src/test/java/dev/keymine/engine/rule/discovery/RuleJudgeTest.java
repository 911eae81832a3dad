package dev.keymine.engine.rule.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ColumnStatistics;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Judges keys on a sample of a billion rows, whose anchors have far more pairs than its others. */
class RuleJudgeTest {
  private static final int UNIFORM_ROW_COUNT = 30_000;
  private static final int ANCHORED_ROW_COUNT = 2048;
  private static final int ROW_COUNT = UNIFORM_ROW_COUNT + 2 * ANCHORED_ROW_COUNT;
  private static final int GROUP_SIZE = 512;
  private static final int VALUE_COUNT = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rejectsTwoIndependentColumnsThatBothHaveAnchors() {
    assertThat(isRealKey(createAnchoredIds(0), createAnchoredIds(1))).isFalse();
  }

  @Test
  void acceptsAnAnchoredColumnWithItsLineNumber() {
    assertThat(isRealKey(createAnchoredIds(0), createIds(row -> row % GROUP_SIZE))).isTrue();
  }

  /** The uniform rows come last, after a range of groups for each anchored column. */
  private int[] createAnchoredIds(int rangeIndex) {
    return createIds(row ->
        row / ANCHORED_ROW_COUNT == rangeIndex ? row / GROUP_SIZE : random.nextInt(VALUE_COUNT));
  }

  private static int[] createIds(IntUnaryOperator getValue) {
    Map<Integer, Integer> ids = new HashMap<>();
    return IntStream.range(0, ROW_COUNT)
        .map(row -> ids.computeIfAbsent(getValue.applyAsInt(row), _ -> ids.size() + 1))
        .toArray();
  }

  private static boolean isRealKey(int[] firstIds, int[] secondIds) {
    GroupSample sample =
        new GroupSample(
            ROW_COUNT,
            IntStream.range(0, ROW_COUNT)
                .map(row -> row < 2 * ANCHORED_ROW_COUNT ? 0 : 1)
                .toArray(),
            List.of(
                new GroupSample.Column(0, firstIds, VALUE_COUNT),
                new GroupSample.Column(1, secondIds, VALUE_COUNT)));
    RuleJudge judge =
        new RuleJudge(
            sample, Collections.nCopies(2, new ColumnStatistics("c", 0, 4)), 1_000_000_000, false);
    return judge.isRealKey(
        RowGroups.of(IntStream.range(0, ROW_COUNT).toArray()),
        judge.emptySet.with(0).with(1),
        List.of(),
        new RuleSet(judge::isOptional));
  }
}
