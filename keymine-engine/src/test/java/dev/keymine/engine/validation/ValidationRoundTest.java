package dev.keymine.engine.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.engine.validation.trie.RandomStream;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every method of validation with a comparison of all pairs of rows. */
class ValidationRoundTest {
  private static final int PARTITION_COUNT = 3;

  @AutoClose private final ComputePool pool = new ComputePool(4);
  private final Compute compute = pool.getShare("test", 1, false);

  @ParameterizedTest
  @CsvSource({
    "150, 6, 60, 3",
    "40, 14, 1200, 7",
    "40, 36, 1200, 6",
    "20, 62, 400, 5",
    "15, 140, 400, 5"
  })
  void reportsEveryViolationOfAFinishedPartition(
      int seedCount, int columnCount, int maxRowCount, int lhsSize) {
    int checkedRoundCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      RandomStream stream = new RandomStream(seed, columnCount, maxRowCount, 56);
      ColumnSet route =
          stream.sentColumns.minus(stream.sentColumns.retainBelow(columnCount - seed % 2));
      List<Item> candidates = drawCandidates(stream, route, lhsSize);
      List<List<long[]>> partitions = partitionRows(stream, route);
      List<Set<ColumnSet>> violations =
          partitions.stream().map(rows -> findViolations(stream, rows, candidates)).toList();
      long[][] records = partitions.stream().map(stream::packRecords).toArray(long[][]::new);
      for (ValidationLimits.Method method : ValidationLimits.Method.values()) {
        ValidationLimits limits =
            new ValidationLimits(8 << 3 * stream.random.nextInt(4), Integer.MAX_VALUE, method);
        ValidateRows.Task task = stream.createTask(route, candidates, limits);
        MemoryPool memory = new MemoryPool(1L << stream.random.nextInt(24, 30));

        ValidateRows.Reply reply =
            RoundRunner.validatePartitions(
                task, records, new boolean[PARTITION_COUNT], memory, compute);

        assertThat(memory.getReservedBytes()).isZero();
        checkedRoundCount +=
            checkReply(reply, violations, task, "seed " + seed + ", " + limits) ? 1 : 0;
      }
    }
    assertThat(checkedRoundCount)
        .as("rounds that finished a partition with violations")
        .isGreaterThan(2 * seedCount);
  }

  /** Returns whether a finished partition has violations. */
  private boolean checkReply(
      ValidateRows.Reply reply,
      List<Set<ColumnSet>> violations,
      ValidateRows.Task task,
      String description) {
    Set<ColumnSet> reported = toSet(reply.agreeSets());
    Set<ColumnSet> required = new HashSet<>();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      if (reply.finished()[i]) {
        required.addAll(violations.get(i));
      } else {
        assertThat(violations.get(i)).as(description).isNotEmpty();
        assertThat(reported).as(description).isNotEmpty();
      }
    }
    assertThat(reported)
        .as(description)
        .allMatch(set -> violations.stream().anyMatch(sets -> sets.contains(set)));
    SetList union = new SetList(task.candidates().wordCount());
    reported.forEach(set -> union.add(set.words()));
    required.stream().filter(set -> !reported.contains(set)).forEach(set -> union.add(set.words()));
    assertThat(toSet(MaximalSetFilter.retainMaximal(union.toArrays(), task.coverRhs(), compute)))
        .as(description)
        .isEqualTo(reported);
    return !required.isEmpty();
  }

  private static List<Item> drawCandidates(RandomStream stream, ColumnSet route, int lhsSize) {
    List<Item> candidates = new ArrayList<>();
    Set<ColumnSet> drawn = new HashSet<>();
    for (int count = stream.random.nextInt(1, 40); count > 0; count--) {
      int size =
          stream.random.nextInt(30) == 0 ? stream.random.nextInt(lhsSize / 2, lhsSize) : lhsSize;
      ColumnSet lhs = stream.drawSet(size).union(route);
      ColumnSet rhs = stream.drawSet(stream.random.nextInt(1, 4)).minus(lhs);
      if (drawn.add(lhs)) {
        candidates.add(new Item(lhs, rhs.isEmpty() ? rhs.with(ItemBlock.KEY_BIT) : rhs));
      }
    }
    return candidates;
  }

  private static List<List<long[]>> partitionRows(RandomStream stream, ColumnSet route) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(i ->
            stream.rows.stream()
                .filter(row ->
                    Arrays.stream(route.toArray()).mapToLong(column -> row[column]).sum()
                            % PARTITION_COUNT
                        == i)
                .toList())
        .toList();
  }

  private static Set<ColumnSet> findViolations(
      RandomStream stream, List<long[]> rows, List<Item> candidates) {
    Set<ColumnSet> violations = new HashSet<>();
    for (int i = 0; i < rows.size(); i++) {
      for (int j = 0; j < i; j++) {
        ColumnSet agreeSet = stream.computeAgreeSet(rows.get(i), rows.get(j));
        for (Item candidate : candidates) {
          if (agreeSet.containsAll(candidate.lhs()) && !agreeSet.containsAll(candidate.rhs())) {
            violations.add(agreeSet);
          }
        }
      }
    }
    return violations;
  }

  private static Set<ColumnSet> toSet(long[][] sets) {
    return IntStream.range(0, sets[0].length)
        .mapToObj(i -> ColumnSet.read(sets, i))
        .collect(Collectors.toSet());
  }
}
