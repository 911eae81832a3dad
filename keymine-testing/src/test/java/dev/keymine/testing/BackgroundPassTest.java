package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A bounded pass that cannot finish beside the pivots is repeated alone. {@link FaultPropertyTest}
 * has the passes that finish.
 */
@ChecksThreadLeaks
class BackgroundPassTest {
  private static final int COLUMN_COUNT = 14;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** The counter {@code bands} while the first main pass and its background pass run. */
  private static final int OVERLAPPING_PASS_COUNT = 2;

  @TempDir Path directory;

  private final RandomTable table = createTable();
  private final SearchConfig.Builder config =
      SearchConfig.builder()
          .setSampleRowCount(64)
          .setShortJobWorkPerThread(0)
          .setMaxWaveBytes(2048)
          .setShuffleMode(SearchConfig.ShuffleMode.WIDE);
  private FaultyCluster cluster;
  private Snapshot snapshot;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void repeatsThePassAloneWhenATimeoutEndsThePivots() throws IOException {
    AtomicLong clockNanos = new AtomicLong();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CheckCandidates) {
        clockNanos.set(TIMEOUT.toNanos() / 10 * 8);
      }
      if (message.request() instanceof CheckCandidates
          || message.request() instanceof ValidateRows) {
        FaultyCluster.waitUntil(
            "no passes overlap", () -> cluster.getCounter("bands") != OVERLAPPING_PASS_COUNT);
      }
      return cluster.network.deliverMessage(message);
    });

    checkJob(TIMEOUT, config.setNanoClock(clockNanos::get).build());
  }

  @Test
  void endsThePivotsEarlyWhenTheCandidatesOfThePassDoNotFit() throws IOException {
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ValidateRows) {
        FaultyCluster.waitUntil(
            "the background pass has failed",
            () ->
                cluster.getCounter("bands") != OVERLAPPING_PASS_COUNT
                    || cluster.getCounter("unfinished_background_passes") > 0);
      }
      return cluster.network.deliverMessage(message);
    });

    checkJob(Duration.ZERO, config.setMaxBatchSize(4).build());
  }

  private void checkJob(Duration timeout, SearchConfig searchConfig) throws IOException {
    JobOutcome outcome =
        cluster.runJob(
            DRIVER_ID,
            FaultyCluster.createTag("job", 1),
            snapshot,
            timeout.toMillis(),
            searchConfig);

    List<Item> expected = ReferenceProfiler.profileTable(table.rows(), table.listColumns(), false);
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(EngineScenario.listLevels(expected, COLUMN_COUNT));
    assertThat(outcome.statistics().counters())
        .containsEntry("bands", OVERLAPPING_PASS_COUNT + 2L)
        .containsEntry("unfinished_background_passes", 1L);
    JobOutcome interim =
        cluster.takeInterimOutcomes().stream()
            .filter(candidate -> candidate.result().checkedLevel() > 1)
            .findFirst()
            .orElseThrow();
    assertThat(interim.result().checkedLevel()).isEqualTo(4);
    assertThat(EngineScenario.listItems(interim.result()))
        .isEqualTo(EngineScenario.listLevels(expected, 4));
    cluster.assertNothingLeaked(snapshot);
  }

  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        COLUMN_COUNT,
        Stream.generate(() -> random.ints(COLUMN_COUNT, 0, 16).mapToObj(Integer::toString).toList())
            .limit(300)
            .toList());
  }
}
