package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.checkpoint.LogProtocol;
import dev.keymine.engine.cover.CompactSets;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.CheckpointEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A cover that is packed, compacted by workers, and checkpointed run by run. */
@Timeout(120)
class LargeCoverTest extends SnapshotTestBase {
  private static final SearchConfig CONFIG =
      SearchConfig.builder()
          .setSampleRowCount(16)
          .setWitnessRowCount(8)
          .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
          .setCheckpointInterval(Duration.ZERO)
          .setMaxUnpackedSetCount(16)
          .build();

  LargeCoverTest() {
    super(RandomTable.createUniform(new SplittableRandom(1), 12, 150, 6));
  }

  @Test
  void compactsOnOtherWorkersAndSendsEachRunOnce() throws IOException {
    Queue<String> compactorIds = new ConcurrentLinkedQueue<>();
    Queue<String> savedRuns = new ConcurrentLinkedQueue<>();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CompactSets) {
        compactorIds.add(message.targetId());
      } else if (message.request() instanceof LogProtocol.Append append) {
        append.entries().stream()
            .filter(entry ->
                CheckpointEntry.decodeEntry(entry.content()) instanceof CheckpointEntry.Sets sets
                    && sets.compacted())
            .forEach(entry -> savedRuns.add(message.targetId() + " " + entry.entryId()));
      }
      return cluster.network.deliverMessage(message);
    });

    var _ = runCheckedJob();

    assertThat(compactorIds).containsOnly(getWorkerId(1), getWorkerId(2));
    assertThat(List.copyOf(savedRuns)).isNotEmpty().doesNotHaveDuplicates();
    cluster.assertNothingLeaked(snapshot);
  }

  @Test
  void finishesWhenEveryCompactionFails() throws IOException {
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CompactSets) {
        throw new KeymineException(ErrorCode.MEMORY_EXHAUSTED, "Injected fault");
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runCheckedJob()).containsKey("compaction_faults");
  }

  /** Returns the counters of a job whose result equals the reference. */
  private Map<String, Long> runCheckedJob() throws IOException {
    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, CONFIG);
    NextNightPropertyTest.assertMatchesReference(outcome, table, JobOptions.DEFAULT, "job");
    return outcome.statistics().counters();
  }
}
