package dev.keymine.lattice.enumeration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.RandomSets;
import dev.keymine.lattice.Region;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateEnumeratorTest {
  @AutoClose private final ComputePool pool = new ComputePool(4);
  private final Compute compute = pool.getShare("test", 1, false);

  /** Runs tasks on the waiting thread, oldest first, which queues the most. */
  private static final class QueueingCompute implements Compute, Compute.TaskGroup {
    private final Deque<Runnable> queuedTasks = new ArrayDeque<>();
    int maxQueuedCount;

    @Override
    public TaskGroup createGroup() {
      return this;
    }

    @Override
    public int getThreadCount() {
      return 1;
    }

    @Override
    public void submit(Runnable task) {
      queuedTasks.addLast(task);
      maxQueuedCount = Math.max(maxQueuedCount, queuedTasks.size());
    }

    @Override
    public void fork(Runnable task) {
      submit(task);
    }

    @Override
    public boolean hasFailed() {
      return false;
    }

    @Override
    public void await() {
      while (!queuedTasks.isEmpty()) {
        queuedTasks.removeFirst().run();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"500, 4, 8", "300, 9, 200", "12, 16, 1500"})
  void matchesTheDefinitionOfACandidate(int seedCount, int columnCount, int maxSetCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      RandomSets sets = new RandomSets(seed, columnCount);
      List<ColumnSet> agreeSets =
          sets.drawDistinctSets(sets.random.nextInt(maxSetCount), sets.random.nextDouble(0.2, 0.5));
      NegativeCover cover = new NegativeCover(sets.drawRhs());
      ColumnSet required = sets.drawSet(0.05).with(sets.columns[0]);
      Region region =
          new Region(
              required,
              sets.drawSet(0.95).minus(required),
              required.size() + sets.random.nextInt(2 * columnCount));
      // The second enumeration must not reuse what the first derived from the cover.
      int addedCount = 0;
      for (int count : new int[] {agreeSets.size() * 3 / 4, agreeSets.size()}) {
        cover.addAll(sets.toArrays(agreeSets.subList(addedCount, count)), compute);
        addedCount = count;

        Candidates actual =
            CandidateEnumerator.enumerateCandidates(cover, region, Long.MAX_VALUE, compute);

        assertThat(actual.overflowed()).isFalse();
        assertThat(toMap(actual.items()))
            .as("seed %d", seed)
            .isEqualTo(findByDefinition(agreeSets.subList(0, count), cover.getRhs(), region));
      }
    }
  }

  @Test
  void boundsQueuedTasksAndItemsWhenCandidatesAreTooMany() {
    RandomSets sets = new RandomSets(1, 60);
    NegativeCover cover = new NegativeCover(sets.drawSet(1).with(ItemBlock.KEY_BIT));
    cover.addAll(sets.toArrays(sets.drawDistinctSets(20_000, 0.5)), compute);
    ColumnSet required = sets.empty.with(sets.columns[0]);
    Region region = new Region(required, sets.drawSet(1).minus(required), Integer.MAX_VALUE);
    QueueingCompute queue = new QueueingCompute();
    int limit = 1_000_000;

    Candidates candidates = CandidateEnumerator.enumerateCandidates(cover, region, limit, queue);

    assertThat(candidates.overflowed()).isTrue();
    assertThat(candidates.items().size()).isBetween(1, limit * 11 / 10);
    assertThat(queue.maxQueuedCount).isBetween(2, 200);
  }

  static Map<ColumnSet, ColumnSet> findByDefinition(
      List<ColumnSet> agreeSets, ColumnSet rhs, Region region) {
    Map<ColumnSet, ColumnSet> closures = new HashMap<>();
    Function<ColumnSet, ColumnSet> computeClosure =
        lhs ->
            agreeSets.stream()
                .filter(set -> set.containsAll(lhs))
                .reduce(rhs, ColumnSet::intersect);
    Map<ColumnSet, ColumnSet> candidates = new HashMap<>();
    for (ColumnSet lhs : RandomSets.listExtensions(region.required(), region.allowed())) {
      ColumnSet minimal = closures.computeIfAbsent(lhs, computeClosure).minus(lhs);
      for (int bit : lhs.toArray()) {
        minimal = minimal.minus(closures.computeIfAbsent(lhs.without(bit), computeClosure));
      }
      if (!minimal.isEmpty() && lhs.size() <= region.maxSize()) {
        candidates.put(lhs, minimal);
      }
    }
    return candidates;
  }

  static Map<ColumnSet, ColumnSet> toMap(ItemBlock block) {
    Map<ColumnSet, ColumnSet> items = new HashMap<>();
    for (int i = 0; i < block.size(); i++) {
      items.put(Item.read(block, i).lhs(), Item.read(block, i).rhs());
    }
    assertThat(items).as("distinct left-hand sides").hasSize(block.size());
    return items;
  }
}
