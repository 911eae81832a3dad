package dev.keymine.cli;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.cli.process.ExitStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForceRejoinTest {
  @Test
  void resumesOnEmptiedCoordinators(@TempDir Path directory) throws IOException {
    try (ClusterFixture fixture = ClusterFixture.start(directory)) {
      for (int i = 0; i < 3; i++) {
        fixture.killNode("coordinator-" + i);
        FileUtils.deleteDirectory(directory.resolve("cluster/nodes/coordinator-" + i).toFile());
      }
      for (int i = 0; i < 3; i++) {
        fixture.cluster().startNode("coordinator-" + i);
      }
      waitUntil(() -> fixture.runCommand("user", "list").error().contains("state is lost"));
      assertThatThrownBy(fixture.cluster()::startNodes).hasMessageContaining("state is lost");

      CommandResult result = fixture.runCommand("cluster", "force-rejoin", "--accept-data-loss");

      result.assertSuccess();
      assertThat(result.error()).contains("may be missing", "revoked users");
      fixture.runCommand("user", "list").assertSuccess();
    }
  }

  @Test
  void namesTheMissingCoordinatorAndResumesWithoutIt(@TempDir Path directory) throws IOException {
    try (ClusterFixture fixture = ClusterFixture.start(directory);
        DescribedApi api =
            new DescribedApi(fixture.listCoordinators(true).getFirst().getString("url"))) {
      fixture.runCommand("user", "add", "ana").assertSuccess();
      fixture
          .runCommand("cluster", "force-rejoin", "--accept-data-loss")
          .assertFailure(ExitStatus.BAD_USAGE, "No reachable coordinator waits");
      try (CoordinatorOutage outage = new CoordinatorOutage(fixture)) {
        outage.waitUntilReported(api);
        String pausedId = outage.getPausedId();
        assertThat(
                api.sendUnchecked(
                        outage.getRestartedUrl(),
                        fixture.config().token(),
                        "GET",
                        "/api/v1/jobs",
                        "")
                    .body())
            .contains("not_leader", "force-rejoin --without " + pausedId);
        fixture
            .runCommand("cluster", "force-rejoin", "--without", pausedId)
            .assertFailure(ExitStatus.BAD_USAGE, "--accept-data-loss");

        CommandResult result =
            fixture.runCommand(
                "cluster", "force-rejoin", "--without", pausedId, "--accept-data-loss");
        result.assertSuccess();
        assertThat(result.error())
            .contains(
                "Empty the state directory of " + pausedId, "except for its subdirectory 'files'");
        assertThat(fixture.runCommand("user", "list").assertSuccess()).contains("ana");
        // The client repeats the request if the first answer is late.
        fixture
            .runCommand("cluster", "force-rejoin", "--without", pausedId, "--accept-data-loss")
            .assertSuccess();
      }
    }
  }
}
