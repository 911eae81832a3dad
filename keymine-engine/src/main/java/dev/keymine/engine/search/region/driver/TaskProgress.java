package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** What is left of a running {@link RegionTask}. Any thread may read it. */
final class TaskProgress {
  final RegionTask task;

  private final LongConsumer listener;
  private volatile List<RegionTask> remainder;
  private volatile List<RegionTask> cells = List.of();

  /** {@code listener} gets the row count of each finished task of a stage. */
  TaskProgress(RegionTask task, LongConsumer listener) {
    this.task = task;
    this.listener = listener;
    remainder = List.of(task);
  }

  List<RegionTask> listRemainder() {
    return remainder;
  }

  /** Until the task has ended, its remainder must still have {@code leftCells}. */
  void setCells(List<RegionTask> leftCells) {
    cells = leftCells;
  }

  /** Returns the cells that are left when the task has ended. */
  List<RegionTask> listCells() {
    return cells;
  }

  /**
   * Returns the consumer, for one thread, of each task of {@code plan} whose sets the cover has.
   *
   * @param lightTask the rows of each of its pairs must share a bucket of {@code plan}
   * @param heavyCells must have all other work that is left
   */
  Consumer<LoadedTask> trackBuckets(
      RegionTask lightTask, List<RegionTask> heavyCells, ShufflePlan plan) {
    cells = heavyCells;
    boolean[] isOpen = new boolean[plan.bucketBytes().length];
    Arrays.fill(isOpen, true);
    return rows -> {
      for (int bucket = 0; bucket < isOpen.length; bucket++) {
        isOpen[bucket] &= !rows.hasBucket().test(bucket);
      }
      BucketFilter open = new BucketFilter(plan.streams().getFirst().key(), isOpen.clone());
      remainder = Stream.concat(Stream.of(lightTask.addFilter(open)), cells.stream()).toList();
      listener.accept(rows.getRecordCount(0));
    };
  }
}
