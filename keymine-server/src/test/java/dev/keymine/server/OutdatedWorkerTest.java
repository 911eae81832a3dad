package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.common.Version;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.WorkerRegistration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker of another version counts as down, although it answers. */
class OutdatedWorkerTest {
  @Test
  void createsASnapshotOnlyIfTheOtherWorkersHaveAllShards(@TempDir Path directory)
      throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1));
        SocketTransport outdated =
            api.getCluster().startTransport("worker-1", new RequestRouter())) {
      Heartbeat heartbeat =
          new Heartbeat(
              new WorkerRegistration(
                  new WorkerCapacity("worker-1", 1, 1),
                  "incarnation",
                  "127.0.0.1",
                  outdated.getLocalAddress().getPort(),
                  1),
              true,
              null,
              0,
              List.of(),
              List.of(),
              List.of(),
              new WorkerReport(Version.CURRENT + "0", 1, 1, 0, 0),
              null);
      assertThatThrownBy(() -> outdated.call("coordinator-0", heartbeat))
          .hasMessageContaining("one version");
      Files.writeString(api.getCluster().getDataRoot("worker-0").resolve("table.csv"), "id\n1\n");
      String request = "{'name': 'table', 'path': 'table.csv', 'expect_shards': %d}";
      String token = api.getCluster().getAdminToken();

      assertThat(api.sendJson("POST", "/snapshots", request.formatted(2), token).body())
          .contains("unavailable", "worker-1", Version.CURRENT + "0");
      TestApi.requireBody(api.sendJson("POST", "/snapshots", request.formatted(1), token));
    }
  }

  @Test
  void ignoresTheVersionOfAnEarlierProcessAtTheSameAddress(@TempDir Path directory)
      throws Exception {
    // Without handlers, this node refuses every request, as an old release refuses some.
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1));
        SocketTransport outdated =
            api.getCluster().startTransport("worker-1", new RequestRouter())) {
      outdated.call(
          "coordinator-0",
          new Heartbeat(
              new WorkerRegistration(
                  new WorkerCapacity("worker-1", 1, 1),
                  "earlier",
                  "127.0.0.1",
                  outdated.getLocalAddress().getPort(),
                  1),
              true,
              null,
              0,
              List.of(),
              List.of(),
              List.of(),
              new WorkerReport(Version.CURRENT, 1, 1, 0, 0),
              null));
      api.getCluster().waitForLiveWorkers(1);
      Files.writeString(api.getCluster().getDataRoot("worker-0").resolve("table.csv"), "id\n1\n");

      TestApi.requireBody(
          api.sendJson(
              "POST",
              "/snapshots",
              "{'name': 'table', 'path': 'table.csv', 'expect_shards': 1}",
              api.getCluster().getAdminToken()));
    }
  }
}
