package dev.keymine.testing.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.RefiningProfiler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryFairnessTest {
  private static final AnalystTable TABLE = AnalystTable.create("table", 1, 5_000, 12);
  private static final String WORKER_ID = "worker-0";

  @Test
  void aJobCompletesWhileAnotherUsersShufflesFillThePool(@TempDir Path directory) {
    TABLE.writeShard(directory, 0, 1);
    EngineConfig config =
        new EngineConfig(
            WORKER_ID, 2, 64 << 20, directory.resolve("cache"), Long.MAX_VALUE, false, Long.SIZE);
    try (LocalEngine engine =
        new LocalEngine(
            List.of(config),
            64 << 20,
            DirectoryDataRoot.createConfined(directory),
            (_, network) -> network)) {
      Snapshot snapshot =
          engine.createSnapshot("table", List.of(TABLE.getPattern()), InputOptions.DEFAULT);
      WorkerContext context = engine.getWorkers().getFirst().getContext();
      List<JobTag> otherJobs = fillPool(context);

      JobOutcome outcome = engine.runJob(snapshot, JobOptions.DEFAULT, _ -> {});

      assertThat(outcome.partialReason()).isNull();
      ItemCounts counts = ItemCounter.countItems(outcome.result());
      assertThat(counts.keyCount() + counts.dependencyCount())
          .isEqualTo(RefiningProfiler.profileTable(TABLE.computeValueNumbers()).size());
      // The end of their leases would have released the oldest too.
      assertThat(hasTask(context, otherJobs.getFirst())).isTrue();
      assertThat(hasTask(context, otherJobs.getLast())).isFalse();
    }
  }

  /** Loads tasks of decreasing size until the pool is full, and returns their jobs. */
  private static List<JobTag> fillPool(WorkerContext context) {
    List<JobTag> tags = new ArrayList<>();
    for (long recordBytes = 2 << 20; recordBytes > 0; ) {
      JobTag tag = new JobTag("other-" + tags.size(), 1, "ben", JobOptions.Priority.NORMAL);
      try {
        context
            .transport()
            .call(
                WORKER_ID,
                new LoadTask(
                    tag,
                    1,
                    new long[0],
                    0,
                    List.of(),
                    new int[0],
                    recordBytes,
                    List.of(),
                    null,
                    0));
        tags.add(tag);
      } catch (KeymineException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.MEMORY_EXHAUSTED);
        recordBytes /= 2;
      }
    }
    return tags;
  }

  private static boolean hasTask(WorkerContext context, JobTag tag) {
    try {
      var _ = ShuffleOperators.getTaskRecords(context, tag, 1);
      return true;
    } catch (KeymineException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.STATE_LOST);
      return false;
    }
  }
}
