package dev.keymine.cli.cluster;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.DeferredTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.rpc.socket.TransportConfig;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;

/**
 * Runs small jobs while a new worker is idle, so that the JIT has compiled the engine, the codec
 * and the handshake before the first real job. They run on private engines that are connected over
 * loopback, and share no state with the worker. The measurements are in journal/small-jobs.md.
 *
 * @param directory for the generated table; deleted afterwards
 * @param idleTime how long the worker has had no work
 */
record EngineWarmUp(Path directory, boolean usesTls, Supplier<Duration> idleTime) {
  static final int JOB_COUNT = 24;

  private static final String ID_PREFIX = "warm-up-";
  private static final int ENGINE_COUNT = 3;
  private static final int THREADS_PER_ENGINE = 2;
  private static final long ENGINE_MEMORY_BYTES = 32L << 20;
  private static final int CSV_JOB_COUNT = 16;
  private static final Duration MIN_IDLE_TIME = Duration.ofMillis(250);
  private static final System.Logger LOGGER = System.getLogger(EngineWarmUp.class.getName());

  /** Returns the number of jobs that completed. A failure is logged, since it costs only time. */
  int runJobs() {
    int completedCount = 0;
    try {
      Map<String, NodeCredentials> credentials = createCredentials();
      for (; completedCount < JOB_COUNT; completedCount++) {
        while (idleTime.get().compareTo(MIN_IDLE_TIME) < 0) {
          Futures.sleep(MIN_IDLE_TIME);
        }
        FileUtils.deleteDirectory(directory.toFile());
        writeTable(completedCount);
        // A reducer count keeps the table from being gathered on the driver, as a large one is not.
        runJob(completedCount % 3 == 0 ? ENGINE_COUNT : 0, credentials);
      }
      LOGGER.log(Level.INFO, "The warm-up has finished");
    } catch (IOException | RuntimeException e) {
      LOGGER.log(Level.WARNING, "The warm-up failed: " + e);
    } finally {
      FileUtils.deleteQuietly(directory.toFile());
    }
    return completedCount;
  }

  /** Returns credentials of the worker's own kind, from a CA or key that no other node trusts. */
  private Map<String, NodeCredentials> createCredentials() throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
    CertificateAuthority authority = usesTls ? CertificateAuthority.create(directory) : null;
    CredentialFiles.createSecretIfMissing(directory, CredentialFiles.LOOPBACK_KEY);
    Map<String, NodeCredentials> credentials = new HashMap<>();
    for (int i = 0; i < ENGINE_COUNT; i++) {
      NodeIdentity node = new NodeIdentity(ID_PREFIX + i, false);
      Path nodeDirectory =
          authority == null ? directory : authority.issueCredentials(node, List.of());
      credentials.put(node.id(), NodeCredentials.load(nodeDirectory, node));
    }
    return credentials;
  }

  /** Starts new engines, so that every job repeats the handshakes. */
  private void runJob(int reducerCount, Map<String, NodeCredentials> credentials) {
    List<EngineConfig> configs = new ArrayList<>();
    for (int i = 0; i < ENGINE_COUNT; i++) {
      String id = ID_PREFIX + i;
      configs.add(
          new EngineConfig(
              id,
              THREADS_PER_ENGINE,
              ENGINE_MEMORY_BYTES,
              directory.resolve(id),
              Long.MAX_VALUE,
              true,
              Long.SIZE));
    }
    Map<String, DeferredTransport> transports = new HashMap<>();
    Map<String, SocketTransport> sockets = new ConcurrentHashMap<>();
    try (LocalEngine engines =
        new LocalEngine(
            configs,
            ENGINE_MEMORY_BYTES,
            DirectoryDataRoot.createConfined(directory),
            (id, _) -> transports.computeIfAbsent(id, _ -> new DeferredTransport()))) {
      for (WorkerEngine engine : engines.getWorkers()) {
        String id = engine.getCapacity().workerId();
        SocketTransport transport =
            startTransport(engine, Objects.requireNonNull(credentials.get(id)), sockets);
        sockets.put(id, transport);
        Objects.requireNonNull(transports.get(id)).connect(transport);
      }
      Snapshot snapshot =
          engines.createSnapshot("warm-up", List.of("shard-*"), InputOptions.DEFAULT);
      JobOptions options =
          new JobOptions(
              -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, reducerCount);
      ResultSummary.writeResult(
          engines.runJob(snapshot, options, _ -> {}), OutputStream.nullOutputStream());
    } finally {
      sockets.values().forEach(SocketTransport::close);
    }
  }

  private SocketTransport startTransport(
      WorkerEngine engine, NodeCredentials credentials, Map<String, SocketTransport> peers) {
    RequestRouter router = new RequestRouter();
    engine.registerHandlers(router);
    return SocketTransport.start(
        new TransportConfig(
            engine.getCapacity().workerId(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
        credentials,
        router,
        id -> Objects.requireNonNull(peers.get(id)).getLocalAddress());
  }

  private void writeTable(int jobIndex) throws IOException {
    Files.createDirectories(directory);
    WarmUpTable table = new WarmUpTable(jobIndex);
    for (int shardIndex = 0; shardIndex < ENGINE_COUNT; shardIndex++) {
      if (jobIndex < CSV_JOB_COUNT) {
        table.writeCsv(directory.resolve("shard-" + shardIndex + ".csv"));
      } else {
        table.writeParquet(directory.resolve("shard-" + shardIndex + ".parquet"));
      }
    }
  }
}
