package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;

import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.rpc.socket.TransportConfig;
import dev.keymine.server.config.CoordinatorConfig;
import dev.keymine.server.config.WorkerConfig;
import dev.keymine.server.node.CoordinatorNode;
import dev.keymine.server.node.WorkerNode;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.worker.JobRunner;
import dev.keymine.testsupport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Coordinators and workers in this process, over loopback sockets. */
public final class TestCluster implements AutoCloseable {

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Path directory;
  private final long heapBytes;
  private final Path credentialsDirectory;
  private final List<CoordinatorConfig.Member> members = new ArrayList<>();
  private final Map<String, CoordinatorNode> coordinators = new TreeMap<>();
  private final Map<String, WorkerNode> workers = new TreeMap<>();
  private volatile JobRunner runner = DiscoveryJob::runJob;
  private long uploadQuotaBytes = CoordinatorConfig.DEFAULT_UPLOAD_QUOTA_BYTES;

  public TestCluster(Path directory, int coordinatorCount, int workerCount) throws IOException {
    this(directory, coordinatorCount, workerCount, Runtime.getRuntime().maxMemory());
  }

  /** The coordinators limit their state as if they had a heap of {@code heapBytes}. */
  public TestCluster(Path directory, int coordinatorCount, int workerCount, long heapBytes)
      throws IOException {
    this.heapBytes = heapBytes;
    this.directory = directory;
    credentialsDirectory = directory.resolve("credentials");
    CredentialFiles.createSecretIfMissing(credentialsDirectory, CredentialFiles.LOOPBACK_KEY);
    CredentialFiles.createSecretIfMissing(credentialsDirectory, CredentialFiles.ADMIN_TOKEN);
    for (int i = 0; i < coordinatorCount; i++) {
      InetSocketAddress address = new InetSocketAddress(LOOPBACK, Ports.reservePort());
      members.add(new CoordinatorConfig.Member("coordinator-" + i, address, "http://api-" + i));
    }
    members.forEach(member -> startCoordinator(member.id()));
    for (int i = 0; i < workerCount; i++) {
      Files.createDirectories(getDataRoot("worker-" + i));
      startWorker("worker-" + i);
    }
    waitForLiveWorkers(workerCount);
  }

  /** Replaces the work of the drivers that start from now on. */
  public void setRunner(JobRunner next) {
    runner = next;
  }

  /** Takes effect at the next start of each coordinator. */
  void setUploadQuota(long quotaBytes) {
    uploadQuotaBytes = quotaBytes;
  }

  public String getAdminToken() {
    return CredentialFiles.readAdminToken(credentialsDirectory);
  }

  public Path getDataRoot(String workerId) {
    return directory.resolve("data").resolve(workerId);
  }

  public List<ClusterService> listServices() {
    return coordinators.values().stream().map(CoordinatorNode::getService).toList();
  }

  /** Waits for a leader. */
  public ClusterService getLeader() {
    List<ClusterService> leaders = new ArrayList<>();
    waitUntil(() ->
        leaders.addAll(
            listServices().stream().filter(service -> service.getNodeStatus().leader()).toList()));
    return leaders.getFirst();
  }

  public void waitForLiveWorkers(int expectedCount) {
    waitUntil(() -> getLeader().getMetrics().liveWorkerCount() == expectedCount);
  }

  public void startCoordinator(String id) {
    InetSocketAddress address =
        members.stream()
            .filter(member -> member.id().equals(id))
            .findAny()
            .orElseThrow()
            .nodeAddress();
    CoordinatorConfig config =
        new CoordinatorConfig(
            new TransportConfig(id, address),
            directory.resolve("state").resolve(id),
            new InetSocketAddress(LOOPBACK, 0),
            members,
            uploadQuotaBytes,
            heapBytes);
    coordinators.put(
        id,
        CoordinatorNode.start(
            config, NodeCredentials.load(credentialsDirectory, new NodeIdentity(id, true))));
  }

  CoordinatorNode getCoordinator(String id) {
    return coordinators.get(id);
  }

  public void stopCoordinator(String id) {
    coordinators.remove(id).close();
  }

  public void startWorker(String id) {
    workers.put(id, createWorker(id, id));
  }

  /** Starts a worker that listens at {@code address}, a loopback address of this machine. */
  public void startWorker(String id, InetAddress address) {
    workers.put(id, createWorker(id, id, address));
  }

  /** Starts a worker, on a new port, that the caller must close. */
  public WorkerNode createWorker(String id, String cacheName) {
    return createWorker(id, cacheName, LOOPBACK);
  }

  private WorkerNode createWorker(String id, String cacheName, InetAddress address) {
    Path cacheDirectory = directory.resolve("state").resolve(cacheName);
    WorkerConfig config =
        new WorkerConfig(
            new EngineConfig(id, 2, 64 << 20, cacheDirectory, 64 << 20, true, 64),
            getDataRoot(id),
            new TransportConfig(id, new InetSocketAddress(address, 0)),
            address.getHostAddress(),
            members.stream()
                .collect(
                    Collectors.toMap(
                        CoordinatorConfig.Member::id, CoordinatorConfig.Member::nodeAddress)),
            64 << 20);
    return WorkerNode.start(
        config,
        NodeCredentials.load(credentialsDirectory, new NodeIdentity(id, false)),
        (context, specification, listener) -> runner.runJob(context, specification, listener));
  }

  /** Starts a node with the credentials of worker {@code id}, which the caller must close. */
  public SocketTransport startTransport(String id, RequestRouter router) {
    return SocketTransport.start(
        new TransportConfig(id, new InetSocketAddress(LOOPBACK, 0)),
        NodeCredentials.load(credentialsDirectory, new NodeIdentity(id, false)),
        router,
        nodeId ->
            members.stream()
                .filter(member -> member.id().equals(nodeId))
                .findAny()
                .orElseThrow()
                .nodeAddress());
  }

  public WorkerNode getWorker(String id) {
    return workers.get(id);
  }

  public void stopWorker(String id) {
    workers.remove(id).close();
  }

  @Override
  public void close() {
    workers.values().forEach(WorkerNode::close);
    coordinators.values().forEach(CoordinatorNode::close);
  }
}
