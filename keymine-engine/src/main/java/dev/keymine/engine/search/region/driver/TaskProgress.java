package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What is left of a running {@link RegionTask}. Any thread may read it. */
final class TaskProgress {
  private final LongConsumer listener;
  private volatile RegionTask remainder;

  /** {@code listener} gets the row count of each finished task of a stage. */
  TaskProgress(RegionTask task, LongConsumer listener) {
    this.listener = listener;
    remainder = task;
  }

  RegionTask getRemainder() {
    return remainder;
  }

  /**
   * Returns the consumer, for one thread, of each task of {@code plan} whose sets the cover has.
   *
   * @param task must have all the work that is left, and the rows of each of its pairs must share a
   *     bucket of {@code plan}
   */
  Consumer<LoadedTask> trackBuckets(RegionTask task, ShufflePlan plan) {
    boolean[] isOpen = new boolean[plan.bucketBytes().length];
    Arrays.fill(isOpen, true);
    return rows -> {
      for (int bucket = 0; bucket < isOpen.length; bucket++) {
        isOpen[bucket] &= !rows.hasBucket().test(bucket);
      }
      remainder = task.addFilter(new BucketFilter(plan.streams().getFirst().key(), isOpen.clone()));
      listener.accept(rows.getRecordCount(0));
    };
  }
}
