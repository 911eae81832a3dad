package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.rule.protocol.SampleGroups;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.testing.FaultyCluster.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search does not wait for the real rules, but its interim results get them. */
@Timeout(120)
@ChecksThreadLeaks
class BackgroundRulesTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsLateRulesToTheInterimResults(boolean overlapsBoundedPass) throws IOException {
    RandomTable table = NearMissTable.create(new SplittableRandom(1), 17, "id-");
    try (FaultyCluster cluster = new FaultyCluster(root, 2, Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      PivotBlocker blocker = new PivotBlocker(cluster, () -> cluster.getInterimLevel() >= 4);
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof SampleGroups) {
          FaultyCluster.waitUntil("level 1 is reported", () -> cluster.getInterimLevel() >= 1);
          Futures.sleep(Duration.ofSeconds(2));
        }
        return overlapsBoundedPass
            ? blocker.interceptMessage(message)
            : cluster.network.deliverMessage(message);
      });
      SearchConfig config =
          SearchConfig.builder()
              .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
              .setShortJobWorkPerThread(1)
              .setOverlapsBoundedPass(overlapsBoundedPass)
              .build();
      ProfileResult result =
          cluster
              .runJob(
                  DRIVER_ID,
                  FaultyCluster.createTag("job", 1),
                  cluster.createSnapshot("table"),
                  JobOptions.DEFAULT,
                  config)
              .result();
      List<ProfileResult> interimResults =
          cluster.takeInterimOutcomes().stream().map(JobOutcome::result).toList();

      assertThat(EngineScenario.listItems(result))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertThat(result.rules()).isNotNull();
      assertThat(interimResults.subList(0, 2)).map(ProfileResult::checkedLevel).containsOnly(1);
      assertThat(interimResults.getFirst().rules()).isNull();
      assertThat(interimResults.subList(1, interimResults.size()))
          .allSatisfy(interim -> assertThat(interim.rules()).isSameAs(result.rules()));
      assertThat(interimResults).map(ProfileResult::checkedLevel).contains(4);
      assertThat(cluster.getCounter("background_passes")).isEqualTo(overlapsBoundedPass ? 1 : 0);
    }
  }
}
