package dev.keymine.engine.search.region.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StateFixture;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.testsupport.Conditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each pivot is half finished at once, and ends when it gets a permit. */
@Timeout(120)
class RegionSchedulerTest {
  private static final int COLUMN_COUNT = 12;
  private static final int PIVOT_SLOT_COUNT = 2;
  private static final int CELL_SLOT_COUNT = 8;

  /** An idle slot has this long to start a pivot beyond the limit. */
  private static final Duration START_TIMEOUT = Duration.ofMillis(300);

  private final Semaphore endPermits = new Semaphore(0);
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger reportedCount = new AtomicInteger();

  @Test
  void limitsTheHalfFinishedPivots(@TempDir Path directory) {
    CompletableFuture<Void> finished =
        CompletableFuture.runAsync(
            () ->
                StateFixture.runOnState(directory, COLUMN_COUNT, (_, state) -> searchPivots(state)),
            Thread::startVirtualThread);
    try {
      assertStartedCount(2 * PIVOT_SLOT_COUNT);
      endPermits.release();
      assertStartedCount(2 * PIVOT_SLOT_COUNT + 1);
    } finally {
      endPermits.release(COLUMN_COUNT);
      finished.join();
    }
    assertThat(reportedCount).hasValue(startedCount.get()).hasValueGreaterThan(CELL_SLOT_COUNT);
  }

  private void assertStartedCount(int expectedCount) {
    Conditions.waitUntil(() -> startedCount.get() >= expectedCount);
    var _ = Conditions.pollCondition(() -> startedCount.get() > expectedCount, START_TIMEOUT);
    assertThat(startedCount).hasValue(expectedCount);
  }

  private List<RegionSplit> searchTask(TaskProgress progress, int unusedPivotCount) {
    startedCount.incrementAndGet();
    ShufflePlan plan = new ShufflePlan(List.of(StreamPlan.BYTES), new double[] {1, 1}, 1);
    progress
        .trackBuckets(progress.task, List.of(), plan)
        .accept(
            new LoadedTask(
                "worker",
                0,
                plan.streams(),
                bucket -> bucket == 0,
                new long[] {1},
                new boolean[1],
                null,
                false,
                0));
    endPermits.acquireUninterruptibly();
    return List.of();
  }

  /**
   * The cover refutes only the left-hand sides of one column, so nearly every column is a pivot.
   */
  private void searchPivots(SearchState state) {
    state.addAgreeSets(
        new long[][] {
          state.space.closures().stream().mapToLong(closure -> closure.words()[0]).toArray()
        });
    RegionScheduler scheduler =
        new RegionScheduler(
            state,
            state.getOpenRegion(PairRegion.UNLIMITED),
            /* encodingId= */ "",
            this::searchTask,
            new PivotCounter());
    assertThat(scheduler.searchPivots(PIVOT_SLOT_COUNT, CELL_SLOT_COUNT)).isTrue();
  }

  private final class PivotCounter implements RegionScheduler.Listener {
    @Override
    public void reportProgress(int unstartedCount) {}

    @Override
    public boolean acceptsNewPivot() {
      return true;
    }

    @Override
    public void reportPivot(ColumnSet pivot) {
      reportedCount.incrementAndGet();
    }
  }
}
