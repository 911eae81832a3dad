package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.service.ClusterService;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator without a leader cannot know whether a token has been revoked. */
class StaleMetricsTest {
  private static final String METRICS_PATH = "/../../metrics";

  @Test
  void omitsTheSeriesOfUsersWithoutALeader(@TempDir Path directory) throws Exception {
    TestCluster cluster = new TestCluster(directory, 3, 0);
    try (TestApi api = new TestApi(cluster)) {
      Path backup = new ReleaseFixture("format-4").directory().resolve("backup.zip");
      api.restoreAndConfirm(Files.readAllBytes(backup));
      String token = api.addUser("{'name': 'prometheus', 'monitor': true}");
      assertThat(api.getText(METRICS_PATH, token))
          .contains("keymine_rule_passed{", "keymine_last_success_timestamp_seconds{");

      ClusterService leader = cluster.getLeader();
      cluster.listServices().stream()
          .map(service -> service.getNodeStatus().id())
          .filter(id -> !id.equals(leader.getNodeStatus().id()))
          .forEach(cluster::stopCoordinator);
      waitUntil(() -> !leader.getNodeStatus().ready());

      assertThat(api.getText(METRICS_PATH, token))
          .contains("keymine_leader 0")
          .doesNotContain("owner=");
    }
  }
}
