package dev.keymine.testing.history.fault;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.client.ApiEndpoints;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.TableCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of real processes on this machine, started with the commands for separate machines.
 * Each node has its own address and uses TLS.
 */
public final class NamespaceCluster implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path directory;
  private final Path launcher;
  private final VirtualNetwork network;
  private final HistoryFile history;
  private final String coordinatorList;
  private final ApiEndpoints endpoints;
  private final List<ClusterNode> coordinators = new ArrayList<>();
  private final List<ClusterNode> workers = new ArrayList<>();

  /**
   * Writes the credentials and the shards below the absolute path {@code directory}, and starts no
   * node.
   */
  public NamespaceCluster(
      Path directory,
      Path launcher,
      int coordinatorCount,
      boolean smallThresholds,
      TableCatalog catalog,
      HistoryFile history)
      throws IOException, InterruptedException, GeneralSecurityException {
    this.directory = directory;
    this.launcher = launcher;
    this.history = history;
    List<String> coordinatorIds =
        IntStream.range(0, coordinatorCount).mapToObj(index -> "coordinator-" + index).toList();
    network =
        new VirtualNetwork(
            Stream.concat(coordinatorIds.stream(), catalog.getWorkerIds().stream()).toList());
    coordinatorList =
        coordinatorIds.stream()
            .map(id -> network.getAddress(id) + ":" + VirtualNetwork.NODE_PORT)
            .collect(Collectors.joining(","));
    Commands.runCommand(
        launcher.toString(),
        "credentials",
        "create",
        "--directory",
        directory + "/credentials",
        "--coordinators",
        coordinatorList,
        "--workers",
        String.join(",", catalog.getWorkerIds()));
    endpoints = new ApiEndpoints(directory.resolve("credentials/client.properties"));
    Files.createDirectories(directory.resolve("logs"));
    Path library =
        SimulatedDisk.compileLibrary(Path.of(System.getProperty("keymine.root")), directory);
    for (String id : coordinatorIds) {
      coordinators.add(
          createNode("coordinator", id, library, List.of(), /* smallThresholds= */ false));
    }
    for (String id : catalog.getWorkerIds()) {
      Path dataRoot = getDataRoot(id);
      catalog.writeShards(id, dataRoot);
      workers.add(
          createNode(
              "worker",
              id,
              library,
              List.of(
                  "--data-root",
                  dataRoot.toString(),
                  "--port",
                  Integer.toString(VirtualNetwork.NODE_PORT),
                  "--cache-size",
                  "1g"),
              smallThresholds && workers.size() % 2 == 0));
    }
  }

  public ApiEndpoints getEndpoints() {
    return endpoints;
  }

  public void startNodes() throws IOException {
    for (ClusterNode node : listNodes()) {
      node.startProcess();
    }
  }

  /**
   * Waits until every coordinator has caught up and the leader sees every worker. Records a failure
   * and returns false if a node has exited or {@code timeout} passes.
   */
  public boolean waitUntilRecovered(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (listNodes().stream().allMatch(ClusterNode::checkRunning)) {
      Optional<String> problem = findUnreadyNode();
      if (problem.isEmpty()) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        history.appendMarker(
            Operation.REPORT_FAILURE, "After " + timeout + " without a fault, " + problem.get());
        break;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return false;
  }

  /** Writes a thread dump of each running node beside its log. */
  public void dumpThreads() throws IOException, InterruptedException {
    for (ClusterNode node : listNodes()) {
      node.dumpThreads(directory.resolve("logs"));
    }
  }

  @Override
  public void close() {
    endpoints.close();
    listNodes().forEach(ClusterNode::sendKill);
    try {
      for (ClusterNode node : listNodes()) {
        node.waitForExit();
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  Path getDataRoot(String workerId) {
    return directory.resolve("nodes").resolve(workerId).resolve("data");
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  List<ClusterNode> getCoordinators() {
    return coordinators;
  }

  List<ClusterNode> getWorkers() {
    return workers;
  }

  List<ClusterNode> listNodes() {
    return Stream.concat(coordinators.stream(), workers.stream()).toList();
  }

  /** Returns the leader, or the first coordinator during an election. */
  ClusterNode findLeader() throws InterruptedException {
    for (ClusterNode node : coordinators) {
      if (fetchPath(node, "/health").body().getBoolean("leader")) {
        return node;
      }
    }
    return coordinators.getFirst();
  }

  /** Returns early if the process exits. {@link #waitUntilRecovered} reports that, and a hang. */
  void waitUntilListening(ClusterNode coordinator, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (coordinator.checkRunning()
        && fetchPath(coordinator, "/health").status() != Event.OK
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Optional<String> findUnreadyNode() throws InterruptedException {
    for (ClusterNode node : coordinators) {
      if (fetchPath(node, "/ready").status() != Event.OK) {
        return Optional.of(node.getId() + " is not ready");
      }
    }
    JsonObject list = fetchPath(findLeader(), "/api/v1/workers").body();
    return list.hasValue("workers")
            && list.getObjects("workers").stream()
                    .filter(worker -> worker.getBoolean("alive"))
                    .count()
                == workers.size()
        ? Optional.empty()
        : Optional.of("the leader does not see all workers: " + list.format());
  }

  private ApiEndpoints.Response fetchPath(ClusterNode coordinator, String path)
      throws InterruptedException {
    return endpoints.sendRequest(
        "GET",
        endpoints.getUrls().get(coordinators.indexOf(coordinator)) + path,
        new JsonObject(),
        PROBE_TIMEOUT);
  }

  private ClusterNode createNode(
      String role, String id, Path library, List<String> arguments, boolean smallThresholds)
      throws IOException {
    SimulatedDisk disk = new SimulatedDisk(directory.resolve("nodes").resolve(id), library);
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                role,
                "--id",
                id,
                "--coordinators",
                coordinatorList,
                "--bind",
                network.getAddress(id),
                "--credentials",
                directory + "/credentials/nodes/" + id,
                "--state-directory",
                disk.getStateDirectory().toString()));
    command.addAll(arguments);
    if (smallThresholds) {
      command.add("--copy-after=300ms");
    }
    ProcessBuilder builder =
        disk.recordSyncs(network.createProcess(id, command))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve("logs").resolve(id + ".log").toFile()));
    builder
        .environment()
        .merge(
            "KEYMINE_JAVA_OPTIONS",
            "-Xms64m -XX:ActiveProcessorCount=2 -Xmx"
                + (role.equals("worker") ? "640m" : "384m")
                + " -Dkeymine.smallThresholds="
                + smallThresholds,
            (inherited, own) -> inherited + " " + own);
    return new ClusterNode(id, disk, builder, history);
  }
}
