package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.driver.SearchConfig.ShuffleMode;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cuts between workers that last for a whole search, on enough workers to spare the driver's. */
@ChecksThreadLeaks
class CutLinkTest {
  private static final int WORKER_COUNT = 26;
  private static final String HOLDER_ID = getWorkerId(WORKER_COUNT - 1);
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(2);
  private static final RandomTable TABLE = createTable();

  @TempDir Path directory;
  private FaultyCluster cluster;
  private Snapshot snapshot;

  @BeforeEach
  void encodeTable() throws IOException {
    cluster = new FaultyCluster(directory, WORKER_COUNT, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(TABLE, 1);
    snapshot = cluster.createSnapshot("snapshot");
    runJob("encoding", ShuffleMode.WIDE);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /**
   * The first failures show all cuts of the holder, so the retries do not grow with their number.
   */
  @ParameterizedTest
  @CsvSource({"WIDE, 24", "WIDE, 19", "NARROW, 24", "NARROW, 19"})
  void completesWhileManyWorkersCannotReadOneHolder(ShuffleMode mode, int cutCount)
      throws IOException {
    cutHolder(cutCount);

    JobOutcome outcome = runJob("job", mode);

    assertThat(outcome.statistics().counters().get("retries")).isLessThan(cutCount);
  }

  @Test
  void takesALinkWhoseProbeHangsForCut() throws IOException {
    cutHolder(1);
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ProbeLink probe
          && probe.holderId().equals(HOLDER_ID)
          && message.targetId().equals(getWorkerId(1))) {
        Futures.sleep(JOB_TIMEOUT.multipliedBy(2));
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runJob("job", ShuffleMode.NARROW).statistics().counters())
        .containsKey("partly_reachable_holders");
  }

  @Test
  void sendsTheRowsOfSuchAHolderFromCopies() throws IOException {
    cutHolder(WORKER_COUNT - 2);
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof LoadTask load
          && List.of(DRIVER_ID, HOLDER_ID).contains(message.targetId())
          && load.outputs().stream().anyMatch(output -> output.holderId().equals(HOLDER_ID))) {
        throw new KeymineException(ErrorCode.STATE_LOST, "Injected: only copies may be read");
      }
      return cluster.network.deliverMessage(message);
    });

    assertThat(runJob("job", ShuffleMode.WIDE).statistics().counters())
        .containsKey("copied_segments");
  }

  @ParameterizedTest
  @CsvSource({"WIDE", "NARROW"})
  void completesUnderRandomOneWayCuts(ShuffleMode mode) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 150; count++) {
      int[] ends = random.ints(1, WORKER_COUNT).distinct().limit(2).toArray();
      cluster.network.dropLink(getWorkerId(ends[0]), getWorkerId(ends[1]));
    }

    assertThat(runJob("job", mode).statistics().counters()).containsKey("retries");
  }

  /** On a real network, each retry costs a timeout. Here each finds one cut, as it does there. */
  @Test
  void findsTheCutsOfManyHoldersInFewRetries() throws IOException {
    Set<List<String>> cutLinks =
        IntStream.range(1, WORKER_COUNT - 1)
            .mapToObj(index -> List.of(getWorkerId(index), getWorkerId(index + 1)))
            .collect(Collectors.toSet());
    AtomicBoolean failsNextRead = new AtomicBoolean(true);
    Set<String> failedReaderIds = ConcurrentHashMap.newKeySet();
    cluster.network.setInterceptor(message -> {
      if (cutLinks.contains(List.of(message.sourceId(), message.targetId()))) {
        if (message.request() instanceof ProbeLink.Echo) {
          failsNextRead.set(true);
          throw FaultyNetwork.createFailure(message);
        }
        if (message.request() instanceof PullSlice && failsNextRead.getAndSet(false)) {
          failedReaderIds.add(message.sourceId());
          throw FaultyNetwork.createFailure(message);
        }
      }
      return cluster.network.deliverMessage(message);
    });

    runJob("job", ShuffleMode.NARROW);

    assertThat(failedReaderIds).hasSizeBetween(2, 11);
  }

  private void cutHolder(int cutCount) {
    for (int index = 1; index <= cutCount; index++) {
      cluster.network.dropLink(getWorkerId(index), HOLDER_ID);
      cluster.network.dropLink(HOLDER_ID, getWorkerId(index));
    }
  }

  private JobOutcome runJob(String jobId, ShuffleMode mode) throws IOException {
    SearchConfig config = SearchConfig.builder().setSampleRowCount(16).setShuffleMode(mode).build();
    JobOutcome outcome =
        cluster.runJob(
            DRIVER_ID, FaultyCluster.createTag(jobId, 1), snapshot, JOB_TIMEOUT.toMillis(), config);
    NextNightPropertyTest.assertMatchesReference(outcome, TABLE, JobOptions.DEFAULT, jobId);
    return outcome;
  }

  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        6,
        IntStream.range(0, 1500)
            .mapToObj(_ -> random.ints(6, 0, 40).mapToObj(value -> "v" + value).toList())
            .toList());
  }
}
