package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.service.ClusterService;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades the state directories of clusters that had no identity. */
class ReplicatedFormatTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/format-3-replicated");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"3, ", "3, coordinator-0", "3, coordinator-2", "5, ", "5, coordinator-1"})
  void keepsStateAndGivesAllCoordinatorsOneIdentity(int coordinatorCount, String replacedId)
      throws Exception {
    Path state = directory.resolve("state");
    ReleaseFixture.copyTree(FIXTURE.resolve(coordinatorCount + "-coordinators"), state);
    if (replacedId != null) {
      FileUtils.deleteDirectory(state.resolve(replacedId).toFile());
    }
    Set<String> clusterIds = new HashSet<>();
    for (int start = 0; start < 2; start++) {
      try (TestApi api = new TestApi(new TestCluster(directory, coordinatorCount, 0))) {
        for (ClusterService service : api.getCluster().listServices()) {
          waitUntil(() -> service.getNodeStatus().ready());
          String member = Files.readString(state.resolve(service.getNodeStatus().id() + "/member"));
          assertThat(member).contains(" cluster=");
          clusterIds.add(member.replaceAll("(?s).* cluster=(\\S+).*", "$1"));
        }
        assertThat(api.getJson("/users").findValuesAsText("name")).contains("ana", "ben");
        assertThat(api.readResult(api.listJobPaths().getFirst()))
            .isEqualTo(
                "FD 0->1\nFD 0->2\nFD 0->3\nFD 1->2\nFD 3->0\nFD 3->1\nFD 3->2\nUCC 0\nUCC 3\n");
      }
    }
    assertThat(clusterIds).hasSize(1);
  }
}
