package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.PartialReason;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.fingerprint.protocol.SortFingerprints;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that has its items but not its counts is cut short, and must not answer later jobs. */
@Timeout(300)
class InterruptedRankingTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"TIMEOUT, -1", "TIMEOUT, 9", "DISK_FULL, -1"})
  void endsPartialWithAllItems(PartialReason reason, int maxLhs) throws IOException {
    RandomTable table = NearMissTable.create(new SplittableRandom(1), 1, "id-");
    try (FaultyCluster cluster = new FaultyCluster(root, 2, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      AtomicBoolean interrupted = new AtomicBoolean();
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof SortFingerprints && cluster.getPhase().equals("rank")) {
          interrupted.set(true);
          if (reason == PartialReason.DISK_FULL) {
            throw new KeymineException(ErrorCode.DISK_FULL, "Injected full disk");
          }
          Futures.sleep(Duration.ofHours(1));
        }
        return cluster.network.deliverMessage(message);
      });

      // The timeout doubles until the search ends within it.
      long timeoutMillis = reason == PartialReason.TIMEOUT ? 500 : 0;
      JobOutcome outcome;
      do {
        timeoutMillis *= 2;
        outcome =
            cluster.runJob(
                DRIVER_ID,
                FaultyCluster.createTag("job-" + timeoutMillis, 1),
                snapshot,
                timeoutMillis,
                maxLhs,
                SearchConfig.DEFAULT);
      } while (!interrupted.get() && outcome.partialReason() == PartialReason.TIMEOUT);

      assertThat(interrupted).isTrue();
      assertThat(outcome.partialReason()).isEqualTo(reason);
      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
    }
  }
}
