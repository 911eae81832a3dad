package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker that stays reachable, but never finishes some of its requests. */
@ChecksThreadLeaks
@Timeout(60)
class StragglerTest {
  private static final int VICTIM_INDEX = 2;
  private static final String VICTIM_ID = FaultyCluster.getWorkerId(VICTIM_INDEX);

  @TempDir Path directory;

  private final RandomTable table =
      NearMissTable.create(new SplittableRandom(1), VICTIM_INDEX, "id-");

  @Test
  void movesAReducerThatIsLostInALongRoundWithoutRepeatingTheWave() throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.WIDE, 1 << 20)
              .setStragglerMargin(Duration.ofMillis(200))
              .build();
      AtomicLong slowExchangeId = new AtomicLong();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof ValidateRows request
            && cluster.getPhase().equals("search")
            && request.recordCount() > 50) {
          long exchangeId = request.input().exchangeId();
          if (slowExchangeId.updateAndGet(id -> id == 0 ? exchangeId : id) == exchangeId) {
            // The others are slower, so that the victim is not raced as a straggler.
            boolean isVictim = message.targetId().equals(VICTIM_ID);
            Futures.sleep(Duration.ofMillis(isVictim ? 300 : 1500));
            cluster.network.disconnect(VICTIM_ID);
          }
        }
        return cluster.network.deliverMessage(message);
      });

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(outcome.statistics().counters()).containsKey("reducer_failovers");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NARROW_CHECK", "VALIDATION", "NARROW_SEND", "SUSPECT_SEND", "WIDE_SEND"})
  void aBackupReplacesTheRequestWithoutRepeatingTheWave(FaultPoint point) throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 2);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          NearMissTable.createSearchConfig(
              point.needsWideShuffles()
                  ? SearchConfig.ShuffleMode.WIDE
                  : SearchConfig.ShuffleMode.CHEAPEST);
      FaultTrigger trigger =
          FaultTrigger.installTrigger(
              cluster, point, VICTIM_ID, 0, _ -> Futures.await(new CompletableFuture<>()));

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(trigger.hasFired()).isTrue();
      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(outcome.statistics().counters())
          .containsEntry("backups_won", 1L)
          .doesNotContainKey("retries");
      cluster.assertNothingLeaked(snapshot);
    }
  }
}
