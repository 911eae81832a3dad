package dev.keymine.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.common.Version;
import dev.keymine.server.Fixtures;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.StateCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerRequestsTest {
  @Test
  void listsButDoesNotUseAWorkerWithOtherSources() {
    ClusterState state = new ClusterState(() -> {});
    state.applyCommand(
        StateCodec.encodeValue(new Command.RegisterWorker(Fixtures.createWorker(0))));
    WorkerDirectory directory = new WorkerDirectory(state.listWorkers(), _ -> true, () -> {});
    WorkerRequests requests = new WorkerRequests(state, null, null, directory);

    String otherSources = Version.CURRENT + "0";
    assertThatThrownBy(() -> requests.handleHeartbeat(createHeartbeat(otherSources)))
        .hasMessageContaining("has version " + otherSources);
    assertThat(directory.getLiveness("worker-0")).isEqualTo(WorkerDirectory.Liveness.DEAD);
    assertThat(directory.findReport("worker-0").version()).isEqualTo(otherSources);

    String withoutCommit = Version.CURRENT.replaceFirst("\\+\\w+\\.", "+");
    requests.handleHeartbeat(createHeartbeat(withoutCommit));
    assertThat(directory.isAlive("worker-0")).isTrue();
  }

  private static Heartbeat createHeartbeat(String version) {
    return new Heartbeat(
        Fixtures.createWorker(0),
        true,
        null,
        0,
        List.of(),
        List.of(),
        List.of(),
        new WorkerReport(version, 1, 1, 0, 0),
        null);
  }
}
