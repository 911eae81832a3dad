package dev.keymine.cli.cluster;

import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.Routing;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.server.config.WorkerConfig;
import dev.keymine.server.node.WorkerNode;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine worker}. */
@Command(
    name = "worker",
    description =
        "Run one worker in the foreground. Its heap is 75%% of the machine's memory, unless KEYMINE_JAVA_OPTIONS sets -Xmx.",
    footerHeading = "%nExample:%n",
    footer = {
      "  keymine worker --id worker-7 --coordinators a,b,c --bind 0.0.0.0 \\",
      "    --credentials /etc/keymine/credentials --state-directory /var/lib/keymine \\",
      "    --data-root /data"
    })
public final class WorkerCommand extends NodeCommand {
  private static final String MONITORING_URL_FILE = "monitoring.url";

  /** What an idle worker and its messages need of the heap. */
  private static final long BASE_HEAP_BYTES = 16L << 20;

  private static final int POOL_PERCENT = 65;
  private static final long MIN_POOL_BYTES = 4L << 20;
  private static final int CACHE_PERCENT = 80;

  /**
   * The warm-up's memory is outside the pool, and its compiled code would enlarge a small worker.
   */
  private static final long MIN_WARM_UP_POOL_BYTES = 512L << 20;

  @Option(
      names = "--data-root",
      required = true,
      paramLabel = "DIR",
      description = "The only directory from which shards are read.")
  Path dataRoot = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port for other nodes. Default: any free port.")
  int port;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "The name or address under which other nodes reach this one. Default: --bind, or with 0.0.0.0 the interface that leads to the coordinators.")
  @Nullable String advertisedHost;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Compute threads. Default: one per core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "The part of the heap for rows and dictionaries; drivers get half of the rest. Default: 65%%.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Disk space for encoded shards and spill files. Default: 80%% of what is free.")
  @Nullable Long cacheBytes;

  @Option(
      names = "--copy-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "How long after its start a job that this worker drives copies its encoded shards to other workers. Default: 10s.")
  Duration copyDelay = EngineConfig.DEFAULT_COPY_DELAY;

  @Option(
      names = "--grace-period",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "How long this worker may take after SIGTERM to hand over its drivers and its only copies of rows. Default: 30s.")
  Duration gracePeriod = Duration.ofSeconds(30);

  @Option(
      names = "--monitoring-bind",
      paramLabel = "ADDRESS",
      description =
          "The interface for /health, /ready and /metrics, which use plain HTTP and no token. Default: loopback.")
  InetAddress monitoringAddress = InetAddress.getLoopbackAddress();

  @Option(
      names = "--monitoring-port",
      paramLabel = "PORT",
      description =
          "Their port. Default: any free port. The URL is written to "
              + MONITORING_URL_FILE
              + " in the state directory.")
  int monitoringPort;

  @Option(
      names = "--no-warm-up",
      description =
          "Do not run small jobs on generated rows at startup, or connect to other workers in advance. Both make the first real jobs faster.")
  boolean skipWarmUp;

  @Override
  boolean isCoordinator() {
    return false;
  }

  @Override
  RunningNode startNode(List<CoordinatorAddress> coordinators, NodeCredentials credentials)
      throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long poolBytes = memoryBytes != null ? memoryBytes : computePoolBytes(heapBytes);
    OptionChecks.require(
        poolBytes >= MIN_POOL_BYTES && poolBytes <= heapBytes - BASE_HEAP_BYTES,
        "--memory is %d MiB, but must be at least %d MiB and %d MiB below the heap of %d MiB"
            .formatted(
                poolBytes >> 20, MIN_POOL_BYTES >> 20, BASE_HEAP_BYTES >> 20, heapBytes >> 20));
    OptionChecks.require(threadCount > 0, "--threads must be positive: " + threadCount);
    checkPort("--port", port);
    checkPort("--monitoring-port", monitoringPort);
    OptionChecks.require(
        Files.isDirectory(dataRoot), "--data-root " + dataRoot + " is not a directory");
    Path cacheDirectory = Files.createDirectories(stateDirectory.resolve("cache"));
    Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();
    coordinators.forEach(
        coordinator -> addresses.put(coordinator.id(), coordinator.getNodeAddress()));
    EngineConfig engine =
        new EngineConfig(
            nodeId,
            threadCount,
            poolBytes,
            cacheDirectory,
            cacheBytes != null
                ? cacheBytes
                : measureCacheSpace(cacheDirectory) / 100 * CACHE_PERCENT,
            true,
            Long.SIZE,
            Routing.DEFAULT,
            copyDelay);
    WorkerNode node =
        WorkerNode.start(
            new WorkerConfig(
                engine,
                dataRoot,
                createTransportConfig(port),
                advertisedHost != null ? advertisedHost : findOwnHost(coordinators),
                addresses,
                WorkerConfig.computeDriverMemoryBytes(heapBytes, poolBytes)),
            credentials);
    // The workers of a cluster that ends with its owner share one disk, and nobody watches them.
    if (ownerPid == null) {
      node.monitorDisk(WorkerNode.DISK_TIMEOUT);
      serveMonitoring(node);
    }
    TerminationSignal.runBeforeExit(() -> node.handOver(gracePeriod));
    // A cluster that ends with its owner runs one job at once, so it has no idle time to use.
    if (poolBytes >= MIN_WARM_UP_POOL_BYTES && ownerPid == null && !skipWarmUp) {
      node.keepPeersConnected();
      Thread.startVirtualThread(
          new EngineWarmUp(
                  stateDirectory.resolve("warm-up"), credentials.usesTls(), node::getIdleTime)
              ::runJobs);
    }
    return new RunningNode(node.getAddress(), node::close, node::awaitTermination);
  }

  private static void checkPort(String optionName, int number) {
    OptionChecks.require(
        number >= 0 && number <= Character.MAX_VALUE,
        optionName + " must be 0 to 65535: " + number);
  }

  private void serveMonitoring(WorkerNode node) {
    try {
      int boundPort =
          node.serveMonitoring(new InetSocketAddress(monitoringAddress, monitoringPort));
      String url =
          new URI("http", null, monitoringAddress.getHostAddress(), boundPort, null, null, null)
              .toString();
      Files.writeString(stateDirectory.resolve(MONITORING_URL_FILE), url + "\n");
      getEnvironment().printMessage(nodeId + " serves /health, /ready and /metrics at " + url);
    } catch (IOException | URISyntaxException | RuntimeException e) {
      node.close();
      throw KeymineException.from(e);
    }
  }

  /** Returns the default of {@code --memory}. */
  static long computePoolBytes(long heapBytes) {
    return (heapBytes - BASE_HEAP_BYTES) * POOL_PERCENT / 100;
  }

  /** Returns the free space plus what the cache holds, so that a restart keeps its budget. */
  private static long measureCacheSpace(Path cacheDirectory) throws IOException {
    return SharedDisk.measureFreeBytes(cacheDirectory) + measureCachedBytes(cacheDirectory);
  }

  /** Counts each file once, although it has a hard link for each snapshot that uses it. */
  static long measureCachedBytes(Path cacheDirectory) throws IOException {
    Map<Object, Long> sizesByFile = new HashMap<>();
    Files.walkFileTree(
        cacheDirectory.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizesByFile.put(
                Objects.requireNonNullElse(attributes.fileKey(), file), attributes.size());
            return FileVisitResult.CONTINUE;
          }
        });
    return sizesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  private String findOwnHost(List<CoordinatorAddress> coordinators) throws IOException {
    if (!bindAddress.isAnyLocalAddress()) {
      return bindAddress.getHostAddress();
    }
    for (CoordinatorAddress coordinator : coordinators) {
      InetSocketAddress target = new InetSocketAddress(coordinator.host(), coordinator.nodePort());
      if (!target.isUnresolved()) {
        // Connecting a datagram socket selects a route, and sends nothing.
        try (DatagramSocket socket = new DatagramSocket()) {
          socket.connect(target);
          InetAddress source = socket.getLocalAddress();
          if (!source.isLoopbackAddress()) {
            return source.getHostAddress();
          }
        }
      }
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "No host in --coordinators resolves to an address off loopback; pass --advertise HOST");
  }
}
