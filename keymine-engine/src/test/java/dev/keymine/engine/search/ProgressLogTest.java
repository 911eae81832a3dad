package dev.keymine.engine.search;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.StateFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressLogTest {
  private static final int COLUMN_COUNT = 32;
  private static final long MEMORY_BYTES = 64 << 20;

  /** Whenever a checkpoint reads the pivots, one more task has just ended and added its set. */
  @Test
  void savesTheSetsOfEveryTaskThatItSavesAsFinished(@TempDir Path directory) {
    StateFixture.runOnTwoWorkers(
        directory,
        COLUMN_COUNT,
        SearchConfig.builder().setCheckpointInterval(Duration.ZERO).build(),
        (session, state) -> {
          var _ = session.workers.refreshMembers();
          AtomicInteger taskCount = new AtomicInteger();
          state.setOpenPivots(() -> {
            // A set of half of the columns is no subset of another one.
            long index = taskCount.incrementAndGet();
            long set = ((index << 16) | (~index & 0xffff)) << 1;
            state.cover.addAll(new long[][] {{set}}, session.compute);
            return new OpenPivots(0, "", List.of(), index);
          });
          List<Checkpoint> saved = new ArrayList<>();
          try (ProgressLog log = new ProgressLog(session, MEMORY_BYTES)) {
            log.recordState(state, FinishedSteps.NONE);
            waitUntil(() -> {
              log.restoreCheckpoint(checkpoint -> !saved.add(checkpoint));
              return !saved.isEmpty();
            });
          }

          assertThat(saved.getFirst().concatenateSets().countSets())
              .isPositive()
              .isEqualTo(saved.getFirst().openPivots().finishedTaskCount());
        });
  }
}
