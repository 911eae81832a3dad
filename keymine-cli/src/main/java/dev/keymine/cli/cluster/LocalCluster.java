package dev.keymine.cli.cluster;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of separate processes on this machine. All its state is in its directory, so any
 * process can open it.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final String DECLARED_SIZE_FILE = "declared-size";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path directory;
  private final ClusterFile file;
  private final Map<String, NodeProcess> nodes = new LinkedHashMap<>();
  private final List<String> extraArguments = new ArrayList<>();
  private final List<String> workerArguments = new ArrayList<>();
  private final List<String> coordinatorJavaOptions = NodeJavaOptions.forCoordinator();
  private final Map<String, String> workerVariables = new HashMap<>();

  /** One row of {@code cluster status}. {@code pid} is null for a node that is down. */
  public record Node(
      String id, String role, @Nullable Long pid, boolean leader, Path stateDirectory) {}

  private LocalCluster(Path directory, ClusterFile file) throws IOException {
    // Processes are recognized by their state directory, which must have one spelling.
    this.directory = directory.toRealPath();
    this.file = file;
    for (CoordinatorAddress coordinator : file.coordinators()) {
      nodes.put(
          coordinator.id(),
          new NodeProcess(this.directory, NodeProcess.COORDINATOR, coordinator.id()));
    }
    for (String workerId : getWorkerIds()) {
      nodes.put(workerId, new NodeProcess(this.directory, NodeProcess.WORKER, workerId));
    }
  }

  /** Creates the credentials, the configuration and the workers' data roots, but starts no node. */
  public static LocalCluster create(Path directory, ClusterSettings settings) throws IOException {
    OptionChecks.require(!ClusterFile.existsIn(directory), directory + " already holds a cluster");
    settings.computeWorkerHeapBytes();
    CredentialFiles.createPrivateDirectories(directory);
    ClusterFile file = ClusterFile.allocatePorts(settings);
    LocalCluster cluster = new LocalCluster(directory, file);
    cluster.createMissingCredentials();
    return cluster.updateSettings(settings);
  }

  public static LocalCluster open(Path directory) throws IOException {
    return new LocalCluster(directory, ClusterFile.readFrom(directory));
  }

  /** Saves {@code settings} for the nodes that start from now on. */
  public LocalCluster updateSettings(ClusterSettings settings) throws IOException {
    ClusterSettings previous = getSettings();
    OptionChecks.require(
        settings.coordinatorCount() == previous.coordinatorCount()
            && settings.workerCount() >= previous.workerCount()
            && settings.dataRoot().equals(previous.dataRoot())
            && settings.tlsOnLoopback() == previous.tlsOnLoopback(),
        "The cluster in %s has --coordinators %d --workers %d --data-root %s%s; only adding workers and resizing them is possible"
            .formatted(
                directory,
                previous.coordinatorCount(),
                previous.workerCount(),
                previous.dataRoot(),
                previous.tlsOnLoopback() ? " --tls-on-loopback" : ""));
    LocalCluster updated =
        new LocalCluster(directory, new ClusterFile(settings, file.coordinators()));
    for (String workerId : updated.getWorkerIds()) {
      Files.createDirectories(settings.getDataRoot(workerId));
    }
    updated.file.writeTo(directory);
    return updated;
  }

  public ClusterSettings getSettings() {
    return file.settings();
  }

  public Path getClientConfigFile() {
    return directory.resolve(CredentialsCommand.CLIENT_CONFIG_FILE);
  }

  public List<String> getWorkerIds() {
    return IntStream.range(0, getSettings().workerCount())
        .mapToObj(index -> "worker-" + index)
        .toList();
  }

  public Path getStateDirectory(String nodeId) {
    return getNode(nodeId).getStateDirectory();
  }

  public Optional<ProcessHandle> findProcess(String nodeId) {
    return getNode(nodeId).findProcess();
  }

  /** Makes the nodes that this object starts exit when the current process does. */
  public void bindToCurrentProcess() {
    extraArguments.addAll(
        List.of("--exit-with-process", Long.toString(ProcessHandle.current().pid())));
  }

  /** Sets an environment variable of the workers that this object starts. */
  public void setWorkerVariable(String name, String value) {
    workerVariables.put(name, value);
  }

  /** Sets a system property of the coordinators that this object starts. */
  void setCoordinatorProperty(String name, String value) {
    coordinatorJavaOptions.add("-D" + name + "=" + value);
  }

  /** Adds options to the command line of the workers that this object starts. */
  public void addWorkerArguments(String... arguments) {
    workerArguments.addAll(List.of(arguments));
  }

  /** Starts the nodes that are down, and waits until the leader sees all of them. */
  public void startNodes() throws IOException {
    try (FileChannel lock =
        FileChannel.open(
            directory.resolve("cluster.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lock.lock();
      createMissingCredentials();
      if (!hasNodeState()) {
        Files.deleteIfExists(directory.resolve(DECLARED_SIZE_FILE));
      }
      // A thousand JVMs starting at once would starve the nodes that are already up.
      int concurrency = file.coordinators().size() + 2 * Runtime.getRuntime().availableProcessors();
      Futures.mapConcurrently(List.copyOf(nodes.keySet()), concurrency, this::startNode);
    }
    waitUntilReady();
  }

  /** Starts one node unless it is up, and returns its process once it listens. */
  public ProcessHandle startNode(String nodeId) {
    NodeProcess node = getNode(nodeId);
    return node.findProcess().orElseGet(() -> launchNode(node));
  }

  /** Sends SIGTERM to every node, and SIGKILL to those that are still up 10 s later. */
  public void stopNodes() {
    stopNodes(STOP_TIMEOUT);
  }

  void stopNodes(Duration gracePeriod) {
    long deadlineNanos = System.nanoTime() + gracePeriod.toNanos();
    List<ProcessHandle> processes =
        nodes.values().stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroy);
    for (ProcessHandle process : processes) {
      while (NodeProcess.holdsResources(process)) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          process.destroyForcibly();
        }
        Futures.sleep(POLL_INTERVAL);
      }
    }
  }

  public List<Node> listNodes() {
    Set<String> leaders = new HashSet<>();
    for (CoordinatorAddress coordinator : file.coordinators()) {
      if (findHealth(coordinator).filter(health -> health.getBoolean("leader")).isPresent()) {
        leaders.add(coordinator.id());
      }
    }
    return nodes.values().stream()
        .map(node ->
            new Node(
                node.id(),
                node.role(),
                node.findProcess().map(ProcessHandle::pid).orElse(null),
                leaders.contains(node.id()),
                node.getStateDirectory()))
        .toList();
  }

  private NodeProcess getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId), nodeId);
  }

  private Path getCredentialsDirectory() {
    return directory.resolve("credentials");
  }

  /** A cluster directory of 0.1.0 lacks the loopback key, or the key of its CA. */
  private void createMissingCredentials() throws IOException {
    Path credentials = getCredentialsDirectory();
    CredentialFiles.createSecretIfMissing(credentials, CredentialFiles.ADMIN_TOKEN);
    if (!getSettings().tlsOnLoopback()) {
      CredentialFiles.createSecretIfMissing(credentials, CredentialFiles.LOOPBACK_KEY);
    } else if (Files.notExists(credentials.resolve(CredentialFiles.CA_KEY))) {
      Files.deleteIfExists(credentials.resolve(CredentialFiles.CA_CERTIFICATE));
      Files.deleteIfExists(getClientConfigFile());
      CertificateAuthority.create(credentials);
    }
    if (Files.notExists(getClientConfigFile())) {
      CredentialsCommand.writeClientConfig(
          getClientConfigFile(), file.coordinators(), credentials, getSettings().tlsOnLoopback());
    }
  }

  private ProcessHandle launchNode(NodeProcess node) {
    ClusterSettings settings = getSettings();
    List<String> arguments = new ArrayList<>(extraArguments);
    arguments.addAll(List.of("--coordinators", CoordinatorAddress.formatList(file.coordinators())));
    arguments.add("--silence-timeout=" + settings.computeSilenceTimeoutSeconds() + "s");
    boolean isWorker = node.role().equals(NodeProcess.WORKER);
    Path credentials = getCredentialsDirectory();
    if (settings.tlsOnLoopback()) {
      credentials =
          CertificateAuthority.open(credentials)
              .issueCredentials(new NodeIdentity(node.id(), !isWorker), List.of());
      if (!isWorker) {
        arguments.add("--https-on-loopback");
      }
    }
    arguments.addAll(List.of("--credentials", credentials.toString()));
    if (isWorker) {
      arguments.addAll(workerArguments);
      arguments.addAll(List.of("--data-root", settings.getDataRoot(node.id()).toString()));
      long poolBytes = settings.computeWorkerPoolBytes();
      if (poolBytes > 0) {
        arguments.addAll(List.of("--memory", (poolBytes >> 10) + "k"));
      }
    }
    try {
      ProcessHandle process =
          node.launchProcess(
              arguments,
              isWorker ? workerVariables : Map.of(),
              isWorker ? NodeJavaOptions.forWorker(settings) : coordinatorJavaOptions,
              isWorker && settings.countWorkersPerCore() > 1);
      long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
      while (node.readAddress().isEmpty()) {
        checkProgress(node, NodeProcess.holdsResources(process), deadlineNanos);
      }
      return process;
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Cannot start " + node.id() + ": " + KeymineException.describeCause(e),
          e);
    }
  }

  private boolean hasNodeState() {
    return nodes.values().stream()
        .map(node -> node.getStateDirectory().toFile().list())
        .anyMatch(names -> names != null && names.length > 0);
  }

  /** Declares each size once, so that a restart does not undo what has voided the declaration. */
  private void declareNewSize(ApiClient client) throws IOException {
    Path sizeFile = directory.resolve(DECLARED_SIZE_FILE);
    String workerCount = Integer.toString(getSettings().workerCount());
    if (Files.notExists(sizeFile) || !Files.readString(sizeFile).equals(workerCount)) {
      new RemoteSnapshots(client).setClusterSize(getSettings().workerCount());
      Files.writeString(sizeFile, workerCount);
    }
  }

  private void waitUntilReady() throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (CoordinatorAddress coordinator : file.coordinators()) {
      NodeProcess node = getNode(coordinator.id());
      while (findHealth(coordinator).filter(LocalCluster::isReady).isEmpty()) {
        checkProgress(node, node.findProcess().isPresent(), deadlineNanos);
      }
    }
    ApiClient client =
        new ApiClient(ClientConfig.load(getClientConfigFile(), null), START_TIMEOUT, _ -> {});
    declareNewSize(client);
    Map<String, String> liveAddresses = Map.of();
    for (String workerId : getWorkerIds()) {
      NodeProcess node = getNode(workerId);
      // The leader may still take a restarted worker's predecessor for alive, at another port.
      while (!node.readAddress().orElse("").equals(liveAddresses.get(workerId))) {
        checkProgress(node, node.findProcess().isPresent(), deadlineNanos);
        liveAddresses =
            client.send(ApiRequest.create("GET", "workers")).getObjects("workers").stream()
                .filter(worker -> worker.getBoolean("alive"))
                .collect(
                    Collectors.toMap(
                        worker -> worker.getString("id"), worker -> worker.getString("address")));
      }
    }
  }

  /** Waits for one poll interval, unless there is no point in waiting for {@code node}. */
  private static void checkProgress(NodeProcess node, boolean alive, long deadlineNanos) {
    if (!alive) {
      throw node.createStartFailure("exited");
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      throw node.createStartFailure("is not ready after " + START_TIMEOUT.toSeconds() + " s");
    }
    Futures.sleep(POLL_INTERVAL);
  }

  /** Throws {@code CONFLICT} if the coordinator waits for an operator, and for no other node. */
  private static boolean isReady(JsonObject health) {
    String waitReason = health.findString("wait_reason");
    if (waitReason != null && health.getStrings("waiting_for").isEmpty()) {
      throw new KeymineException(ErrorCode.CONFLICT, waitReason);
    }
    return health.getBoolean("ready");
  }

  /** Returns the coordinator's {@code /health}, or nothing if it does not answer. */
  private Optional<JsonObject> findHealth(CoordinatorAddress coordinator) {
    try {
      return Optional.of(
          new ApiClient(ClientConfig.load(getClientConfigFile(), null), Duration.ZERO, _ -> {})
              .fetchHealth(coordinator.getApiUrl(getSettings().tlsOnLoopback())));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
