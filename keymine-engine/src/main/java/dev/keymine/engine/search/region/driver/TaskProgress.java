package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.StagePriority;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is left of a running {@link RegionTask}. Any thread may read it. */
final class TaskProgress {
  final RegionTask task;

  private final LongConsumer rowListener;
  private final Consumer<TaskProgress> halfListener;

  /** The unfinished buckets of the light values, once one is finished. */
  private volatile @Nullable RegionTask lightRemainder;

  private volatile List<RegionTask> cells = List.of();
  private volatile boolean isHalfFinished;

  /**
   * Creates the progress of a task that has not begun.
   *
   * @param rowListener gets the row count of each finished task of a stage
   * @param halfListener is called once half of the light rows are finished. They have then given
   *     most of their agree sets, so the cells and further pivots can be planned.
   */
  TaskProgress(RegionTask task, LongConsumer rowListener, Consumer<TaskProgress> halfListener) {
    this.task = task;
    this.rowListener = rowListener;
    this.halfListener = halfListener;
  }

  /** Without {@code includesCells}, the result may omit {@link #listCells}. */
  List<RegionTask> listRemainder(boolean includesCells) {
    RegionTask light = lightRemainder;
    return light == null
        ? List.of(task)
        : Stream.concat(Stream.of(light), includesCells ? cells.stream() : Stream.empty()).toList();
  }

  /**
   * Cells are chains of short stages and long tasks. So the second halves of the pivots are kept
   * for the workers that those leave idle.
   */
  StagePriority getPriority() {
    if (task.isWithinCell()) {
      return StagePriority.CRITICAL;
    }
    if (isHalfFinished) {
      return StagePriority.DEFERRABLE;
    }
    return cells.isEmpty() ? StagePriority.NORMAL : StagePriority.PREPARATORY;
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
    double totalBytes = Arrays.stream(plan.bucketBytes()).sum();
    return rows -> {
      double openBytes = 0;
      for (int bucket = 0; bucket < isOpen.length; bucket++) {
        isOpen[bucket] &= !rows.hasBucket().test(bucket);
        openBytes += isOpen[bucket] ? plan.bucketBytes()[bucket] : 0;
      }
      lightRemainder =
          lightTask.addFilter(new BucketFilter(plan.streams().getFirst().key(), isOpen.clone()));
      rowListener.accept(rows.getRecordCount(0));
      if (!isHalfFinished && openBytes <= totalBytes / 2) {
        isHalfFinished = true;
        halfListener.accept(this);
      }
    };
  }
}
