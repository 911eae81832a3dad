package dev.keymine.server.node;

import dev.keymine.api.JobProgress;
import dev.keymine.api.PartialReason;
import dev.keymine.api.result.Explanation;
import dev.keymine.common.ActivityTrace;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.snapshot.DatabaseOperators;
import dev.keymine.rpc.DeferredTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.server.config.WorkerConfig;
import dev.keymine.server.http.WorkerMonitoringServer;
import dev.keymine.server.http.WorkerStatus;
import dev.keymine.server.protocol.CopyUpload;
import dev.keymine.server.protocol.ExplainItem;
import dev.keymine.server.protocol.FetchWatermark;
import dev.keymine.server.protocol.IdentifyWorker;
import dev.keymine.server.protocol.ReadClock;
import dev.keymine.server.protocol.ReadResultChunk;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.worker.ActivityLog;
import dev.keymine.server.worker.CacheReconciler;
import dev.keymine.server.worker.ComputedResult;
import dev.keymine.server.worker.Departure;
import dev.keymine.server.worker.DriverHost;
import dev.keymine.server.worker.ExplainRunner;
import dev.keymine.server.worker.JobRunner;
import dev.keymine.server.worker.LeaderClient;
import dev.keymine.server.worker.MembershipCache;
import dev.keymine.server.worker.PeerConnector;
import dev.keymine.server.worker.PeerResolver;
import dev.keymine.server.worker.StealMeter;
import dev.keymine.server.worker.UploadFetcher;
import dev.keymine.server.worker.UploadStore;
import dev.keymine.server.worker.WatermarkFile;
import dev.keymine.server.worker.WorkerAgent;
import dev.keymine.storage.database.DatabaseAccess;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker: the engine's operators, the drivers that it hosts, and its link to the leader. */
public final class WorkerNode implements AutoCloseable {
  /** Twice the time after which Linux gives up on a command to a SCSI or NVMe disk. */
  public static final Duration DISK_TIMEOUT = Duration.ofSeconds(60);

  /** How long after a disk fault a request's failure may still be its consequence. */
  private static final Duration DISK_FAULT_WINDOW = Duration.ofSeconds(30);

  private final NodeLifetime lifetime = new NodeLifetime();
  private final CompletableFuture<WorkerRegistration> registration = new CompletableFuture<>();

  private final CompletableFuture<ComputePool> computePool = new CompletableFuture<>();
  private final CompletableFuture<PeerConnector> peerConnector = new CompletableFuture<>();

  private final CompletableFuture<SocketTransport> socketTransport = new CompletableFuture<>();
  private final CompletableFuture<Departure> departure = new CompletableFuture<>();
  private final CompletableFuture<Supplier<WorkerStatus>> statusReader = new CompletableFuture<>();
  private final CompletableFuture<SharedDisk> sharedDisk = new CompletableFuture<>();
  private final DriverIoErrors driverIoErrors = new DriverIoErrors(System::nanoTime);
  private final Path probeFile;
  private volatile boolean leaving;
  private volatile boolean hasDiskFault;
  private volatile @Nullable DiskMonitor diskMonitor;

  /** The {@link System#nanoTime} of the last probe that found a fault. */
  private volatile @Nullable Long lastDiskFaultNanos;

  private WorkerNode(Path cacheDirectory) {
    probeFile =
        cacheDirectory.toAbsolutePath().resolveSibling(cacheDirectory.getFileName() + ".probe");
  }

  /** Returns once the port is open. The worker registers as soon as the cluster has a leader. */
  public static WorkerNode start(WorkerConfig config, NodeCredentials credentials) {
    return start(config, credentials, DiscoveryJob::runJob);
  }

  /** Starts a worker whose drivers run {@code runner} instead of the search. */
  public static WorkerNode start(
      WorkerConfig config, NodeCredentials credentials, JobRunner runner) {
    WorkerNode node = new WorkerNode(config.engine().cacheDirectory());
    try {
      node.startServices(config, credentials, runner);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns the advertised host and the bound port, as {@code host:port}. */
  public String getAddress() {
    return registration.join().getAddress();
  }

  /** Returns how long no job has used the compute threads. */
  public Duration getIdleTime() {
    return computePool.join().getIdleTime();
  }

  /** Connects to the other workers before a job needs them, until the node is closed. */
  public void keepPeersConnected() {
    Thread thread = Thread.startVirtualThread(peerConnector.join()::maintainConnections);
    lifetime.addResource(thread::interrupt);
  }

  /**
   * Cuts this worker off while its disk fails, or has blocked a read or write for {@code timeout},
   * so that the leader and the drivers treat it as down.
   */
  public void monitorDisk(Duration timeout) {
    SocketTransport sockets = socketTransport.join();
    DiskSpeedMonitor speedMonitor = DiskSpeedMonitor.start(sharedDisk.join(), timeout, lifetime);
    diskMonitor =
        lifetime.addResource(
            DiskMonitor.start(
                probeFile,
                () -> {},
                timeout,
                health -> {
                  boolean isFaulty =
                      health != DiskMonitor.Health.HEALTHY
                          || speedMonitor.hasHungOperation()
                          || speedMonitor.hasPersistentReadErrors()
                          || driverIoErrors.hasFault();
                  if (isFaulty) {
                    lastDiskFaultNanos = System.nanoTime();
                  }
                  hasDiskFault = isFaulty;
                  sockets.setSuspended(isFaulty);
                }));
  }

  /** Serves {@code /health}, {@code /ready} and {@code /metrics}, and returns the bound port. */
  public int serveMonitoring(InetSocketAddress address) {
    return lifetime.addResource(new WorkerMonitoringServer(address, statusReader.join())).getPort();
  }

  /**
   * Stops taking work, and returns once its drivers and the rows that only it has are on other
   * workers, or else after {@code gracePeriod}.
   */
  public void handOver(Duration gracePeriod) {
    leaving = true;
    departure.join().awaitRelease(gracePeriod);
  }

  /** Returns when the node is closed, or throws if another process has its id. */
  public void awaitTermination() {
    lifetime.awaitTermination();
  }

  @Override
  public void close() {
    lifetime.close();
  }

  private void startServices(WorkerConfig config, NodeCredentials credentials, JobRunner runner) {
    CacheLock cacheLock =
        CacheLock.lockDirectory(
            config.engine().cacheDirectory(), config.engine().workerId(), lifetime);
    DeferredTransport transport = new DeferredTransport();
    LeaderClient leader = new LeaderClient(transport, config.coordinators().keySet());
    MembershipCache membership = new MembershipCache(leader::call);
    UploadStore uploads =
        new UploadStore(
            config.getUploadDirectory(),
            DirectoryDataRoot.createConfined(config.dataRoot()),
            cacheLock::checkOwnership);
    WorkerEngine engine =
        lifetime.addResource(
            new WorkerEngine(config.engine(), transport, uploads, this::checkDisk));
    WorkerContext context = engine.getContext();
    computePool.complete(context.computePool());
    sharedDisk.complete(context.disk());
    DriverHost driverHost =
        new DriverHost(
            (specification, listener) ->
                runDriver(() -> ComputedResult.runJob(context, specification, listener, runner)),
            leader,
            membership);
    WatermarkFile watermarkFile =
        lifetime.addResource(new WatermarkFile(config.getWatermarkFile()));
    RequestRouter router = new RequestRouter();
    router.setFailureListener(
        failure -> checkDiskAfterFailure(failure, System.nanoTime() - DISK_FAULT_WINDOW.toNanos()));
    engine.registerHandlers(router);
    uploads.registerHandlers(router, context.disk());
    router.register(CopyUpload.class, new UploadFetcher(transport, uploads)::fetchCopy);
    startDatabaseOperators(context, uploads, router);
    router.register(ReadClock.class, _ -> new ReadClock.Reply(System.currentTimeMillis()));
    router.register(IdentifyWorker.class, _ -> registration.join());
    router.register(
        FetchWatermark.class, _ -> new FetchWatermark.Reply(watermarkFile.findWatermark()));
    router.register(ReadResultChunk.class, driverHost::readResultChunk);
    router.register(
        ExplainItem.class,
        new ExplainRunner(context.memory(), request -> explainItem(context, membership, request))
            ::runRequest);
    SocketTransport sockets =
        lifetime.addResource(
            SocketTransport.start(
                config.transport(),
                credentials,
                router,
                new PeerResolver(config, leader, membership)));
    transport.connect(sockets);
    socketTransport.complete(sockets);
    if (ActivityTrace.ENABLED) {
      lifetime.addResource(new ActivityLog(sockets));
    }
    registration.complete(
        new WorkerRegistration(
            engine.getCapacity(),
            UUID.randomUUID().toString(),
            config.advertisedHost(),
            sockets.getLocalAddress().getPort(),
            config.driverMemoryBytes()));
    peerConnector.complete(
        new PeerConnector(
            sockets,
            () -> {
              membership.subscribe();
              return membership.listLiveWorkers();
            },
            config.transport().idleTimeout()));
    departure.complete(new Departure(registration.join(), leader, engine, uploads));
    statusReader.complete(() -> readStatus(config, engine, driverHost, leader));
    // Closed before the sockets, so that no driver reports the shutdown as its own failure.
    lifetime.addResource(driverHost);
    CacheReconciler reconciler =
        new CacheReconciler(
            config.engine().workerId(),
            watermarkFile,
            leader,
            engine::listCachedSnapshotIds,
            uploads,
            id -> sockets.call(config.transport().nodeId(), new DropSnapshot(id)));
    lifetime.addResource(Thread.startVirtualThread(reconciler::runRounds)::interrupt);
    startAgent(
        new WorkerAgent(
            registration.join(),
            leader,
            membership,
            driverHost,
            watermarkFile,
            reconciler,
            engine.getCheckpoints(),
            engine::listSegments,
            engine::pinCodes,
            context.memory()::getReservedBytes,
            new StealMeter(),
            context.disk()));
  }

  private void startDatabaseOperators(
      WorkerContext context, UploadStore uploads, RequestRouter router) {
    lifetime
        .addResource(
            new DatabaseOperators(
                DatabaseAccess.ofWorker(System.getenv()),
                uploads::storeSpool,
                context.config().threadCount(),
                context.memory()))
        .registerHandlers(router);
  }

  private WorkerStatus readStatus(
      WorkerConfig config, WorkerEngine engine, DriverHost driverHost, LeaderClient leader) {
    String waitReason = null;
    if (leaving) {
      waitReason = "The worker is leaving";
    } else if (hasDiskFault) {
      waitReason = "The disk of its state directory has a fault";
    } else if (!leader.hasAcceptedHeartbeatWithin(config.transport().silenceTimeout())) {
      waitReason = "No leader accepts its heartbeats";
    }
    SocketTransport sockets = socketTransport.join();
    return new WorkerStatus(
        config.engine().workerId(),
        waitReason,
        leaving,
        engine.countActiveJobs(),
        driverHost.listDrivers().size(),
        config.engine().threadCount(),
        config.engine().memoryBytes(),
        engine.getContext().memory().getReservedBytes(),
        config.engine().cacheBytes(),
        engine.getContext().disk().getCachedBytes(),
        engine.listSegments().stream().mapToInt(splits -> splits.splitIds().size()).sum(),
        sockets.countSentBytes(),
        sockets.countReceivedBytes());
  }

  private ComputedResult runDriver(Supplier<ComputedResult> job) {
    long startNanos = System.nanoTime();
    ComputedResult result;
    try {
      result = job.get();
    } catch (RuntimeException e) {
      if (DiskMonitor.isDiskFailure(e) && hasLocalDiskCode(e) && driverIoErrors.recordFailure()) {
        System.getLogger(WorkerNode.class.getName())
            .log(
                Level.ERROR, "The disk of " + probeFile + " fails every driver: " + e.getMessage());
        // The leader then counts a lost worker, of which a job may have many more.
        checkDisk();
      }
      checkDiskAfterFailure(e, startNanos);
      throw e;
    }
    driverIoErrors.recordSuccess();
    KeymineException failure =
        result.summary().partialReason() == PartialReason.DISK_FULL
            ? findDiskFailure(startNanos, ErrorCode.DISK_FULL, null)
            : null;
    if (failure != null) {
      try {
        result.close();
      } catch (IOException | UncheckedIOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
    return result;
  }

  /** The errors of a shard's file, which may be on any worker, have other codes. */
  private static boolean hasLocalDiskCode(RuntimeException failure) {
    ErrorCode code = KeymineException.from(failure).getCode();
    return code == ErrorCode.STATE_LOST || code == ErrorCode.DISK_FULL;
  }

  /**
   * An I/O error has one of these codes, which end a job. After a disk fault since {@code
   * startNanos}, throws a failure that repeats the work instead.
   */
  private void checkDiskAfterFailure(RuntimeException failure, long startNanos) {
    ErrorCode code = KeymineException.from(failure).getCode();
    KeymineException diskFailure =
        code == ErrorCode.DISK_FULL || code == ErrorCode.INTERNAL
            ? findDiskFailure(startNanos, code, failure)
            : null;
    if (diskFailure != null) {
      throw diskFailure;
    }
  }

  /**
   * Waits for a new probe. Returns null if the disk does not explain a failure with {@code code}.
   */
  private @Nullable KeymineException findDiskFailure(
      long startNanos, ErrorCode code, @Nullable Throwable cause) {
    checkDisk();
    Long faultNanos = lastDiskFaultNanos;
    if (faultNanos != null && faultNanos - startNanos >= 0) {
      return new KeymineException(
          ErrorCode.UNAVAILABLE, "The disk of " + probeFile + " had a fault", cause);
    }
    // The probe may miss the fault, or follow its end. This worker stays up for its only copies.
    return code == ErrorCode.DISK_FULL
            && sharedDisk.join().getHealth().hasRetriedWriteError(startNanos)
        ? new KeymineException(
            ErrorCode.STATE_LOST,
            "A write to the disk of %s has failed although it has room%s"
                .formatted(probeFile, cause == null ? "" : ": " + cause.getMessage()),
            cause)
        : null;
  }

  /** If the disk has failed, this worker is cut off before it can report the consequences. */
  private void checkDisk() {
    DiskMonitor monitor = diskMonitor;
    if (monitor != null) {
      monitor.awaitProbe();
    }
  }

  /** A platform thread, so that busy virtual threads cannot delay the heartbeats. */
  private void startAgent(WorkerAgent agent) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("heartbeat")
            .uncaughtExceptionHandler((_, failure) -> lifetime.reportFailure(failure))
            .start(agent::sendHeartbeats);
    lifetime.addResource(() -> {
      thread.interrupt();
      thread.join();
    });
  }

  private static Explanation explainItem(
      WorkerContext context, MembershipCache membership, ExplainItem request) {
    membership.refreshMembership();
    JobListener listener =
        new JobListener() {
          @Override
          public List<WorkerCapacity> listLiveWorkers() {
            return membership.listLiveWorkers();
          }

          @Override
          public long countLostWorkers() {
            return membership.countLostWorkers();
          }

          @Override
          public void reportProgress(JobProgress progress) {}
        };
    return RuleJob.explain(
        context,
        request.tag(),
        request.snapshot(),
        request.lhs(),
        request.rhs(),
        request.nullsDistinct(),
        listener);
  }
}
