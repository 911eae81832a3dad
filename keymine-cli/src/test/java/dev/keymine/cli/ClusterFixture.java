package dev.keymine.cli;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Three coordinator and two worker processes, with the two versions of {@link Shipments}. */
record ClusterFixture(LocalCluster cluster, ClientConfig config) implements AutoCloseable {
  static ClusterFixture start(Path directory) throws IOException {
    return start(directory, /* coordinatorCount= */ 3);
  }

  static ClusterFixture start(Path directory, int coordinatorCount) throws IOException {
    Path dataRoot = directory.resolve("data");
    Shipments.writeShard(dataRoot.resolve("worker-0/before/0.csv"), Shipments.FIRST_SHARD);
    Shipments.writeShard(dataRoot.resolve("worker-1/before/1.csv"), Shipments.SECOND_SHARD);
    Shipments.writeShard(dataRoot.resolve("worker-0/after/0.csv"), Shipments.FIRST_SHARD);
    Shipments.writeShard(dataRoot.resolve("worker-1/after/1.csv"), Shipments.VIOLATING_SHARD);
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"), ClusterSettings.of(2, coordinatorCount, dataRoot));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    return new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null));
  }

  CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Map.of("KEYMINE_CONFIG", cluster.getClientConfigFile().toString()), arguments);
  }

  List<JsonObject> listCoordinators(boolean leader) {
    return new ApiClient(config, Duration.ofSeconds(30), _ -> {})
        .send(ApiRequest.create("GET", "coordinators")).getObjects("coordinators").stream()
            .filter(coordinator -> coordinator.getBoolean("leader") == leader)
            .toList();
  }

  void killNode(String nodeId) {
    ProcessHandle process = cluster.findProcess(nodeId).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  @Override
  public void close() {
    cluster.stopNodes();
  }
}
