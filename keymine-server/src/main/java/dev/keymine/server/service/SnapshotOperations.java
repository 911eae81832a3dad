package dev.keymine.server.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.Connector;
import dev.keymine.rpc.Transport;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.auth.PathGrants;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.UserConcurrencyLimit;
import dev.keymine.server.membership.HostLimitedTransport;
import dev.keymine.server.membership.VersionCheckedTransport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.protocol.ExplainItem;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.RequestKey;
import dev.keymine.server.state.SeriesRecord;
import dev.keymine.server.state.SeriesTable;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateCodec;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.server.state.migration.SnapshotMigration;
import dev.keymine.storage.spi.Snapshot;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's operations on snapshots that involve workers: create, delete and explain. */
final class SnapshotOperations {
  private static final System.Logger LOGGER = System.getLogger(SnapshotOperations.class.getName());

  private record Creation(
      String requestDigest, @Nullable String requestKey, Future<SnapshotView> outcome) {}

  /** {@code joinedScan} if an earlier request, and no attempt of this one, started the scan. */
  private record Attempt(Future<SnapshotView> outcome, boolean joinedScan) {}

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final SpoolOperations spools;
  private final UserConcurrencyLimit creationLimit =
      new UserConcurrencyLimit("snapshot creations", 64);
  private final UserConcurrencyLimit explainLimit =
      new UserConcurrencyLimit("explain requests", 16);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  // Scans are keyed by name, and verifications by name and snapshot id.
  @GuardedBy("this")
  private final Map<String, Creation> creationsByKey = new HashMap<>();

  SnapshotOperations(
      ClusterState state, TermLog log, Transport transport, WorkerDirectory directory) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    spools = new SpoolOperations(state, log, transport, directory);
  }

  boolean isSpoolPending(String uploadId) {
    return spools.isPending(uploadId);
  }

  Set<String> listPendingSpoolIds() {
    return spools.listPendingIds();
  }

  /** The scan runs on its own thread, so that a client that reconnects can join it again. */
  SnapshotView createSnapshot(
      User caller,
      SnapshotDefinition definition,
      List<String> readers,
      @Nullable String requestId) {
    Identifiers.checkRequestId(requestId);
    Permissions.checkReaderNames(readers);
    PathGrants.checkAccess(caller, definition);
    List<Object> request =
        List.of(
            caller.id(),
            requestId == null ? Identifiers.generateToken() : requestId,
            definition,
            readers);
    String requestDigest =
        state.selectRequestDigest(
            definition.name(),
            StateCodec.listRequestEncodings(request).stream()
                .map(Identifiers::computeDigest)
                .toList());
    try {
      Attempt attempt = joinCreation(caller, definition, readers, requestDigest);
      SnapshotView view = attempt.outcome().get();
      // A file may have been replaced between its scan and this request.
      return attempt.joinedScan()
          ? joinCreation(caller, definition, readers, requestDigest).outcome().get()
          : view;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    } catch (ExecutionException e) {
      throw executor.isShutdown() ? createLeadershipLoss() : KeymineException.from(e);
    }
  }

  /** A worker that misses the request deletes its files when it reconciles its cache. */
  void deleteSnapshot(User caller, String name, @Nullable String expectedId, boolean onlyIfUnused) {
    log.awaitReadBarrier();
    SnapshotView view = state.getSnapshot(name, expectedId);
    String snapshotId =
        log.submitOnce(
            new Command.DeleteSnapshot(
                caller, name, view.snapshot().id(), /* keepsRowCount= */ null, onlyIfUnused));
    deleteUploadCopies(List.of(view));
    for (WorkerRecord worker : state.listWorkers()) {
      var _ = transport.send(worker.registration().getWorkerId(), new DropSnapshot(snapshotId));
    }
    LOGGER.log(Level.INFO, "snapshot=%s deleted by %s".formatted(name, caller.name()));
  }

  Explanation explain(
      User caller, SnapshotView view, List<String> lhs, @Nullable String rhs, boolean distinct) {
    JobTag tag =
        new JobTag(
            "explain-" + Identifiers.generateId(), 1, caller.id(), JobOptions.Priority.NORMAL);
    SnapshotMigration.checkStructNames(
        view.snapshot(), Stream.concat(lhs.stream(), Stream.ofNullable(rhs)));
    SnapshotMigration migration =
        new SnapshotMigration(
            state,
            log,
            transport,
            workerId -> directory.getLiveness(workerId) != WorkerDirectory.Liveness.DEAD);
    return explainLimit.runLimited(
        caller,
        () -> {
          String workerId = selectWorker(view);
          Snapshot snapshot =
              migration.migrateSnapshot(tag, view.snapshot().name(), view.snapshot().id());
          return transport.call(workerId, new ExplainItem(tag, snapshot, lhs, rhs, distinct));
        });
  }

  /** Interrupts the scans. Their clients repeat the request at the next leader. */
  synchronized void cancelCreations() {
    executor.shutdownNow();
  }

  /** Joins or starts the scan of a new snapshot, or the verification of the stored one. */
  private synchronized Attempt joinCreation(
      User caller, SnapshotDefinition definition, List<String> readers, String requestDigest) {
    String name = definition.name();
    SnapshotView existing = state.findCreatedSnapshot(name, requestDigest);
    if (executor.isShutdown()) {
      throw createLeadershipLoss();
    }
    String key = existing == null ? name : name + "/" + existing.snapshot().id();
    String requestKey = RequestKey.findCurrent();
    Creation creation = creationsByKey.get(key);
    if (creation != null) {
      if (!creation.requestDigest().equals(requestDigest)) {
        throw new KeymineException(
            ErrorCode.CONFLICT, "Another request is creating snapshot '" + name + "'");
      }
      boolean isRetry = requestKey != null && requestKey.equals(creation.requestKey());
      return new Attempt(creation.outcome(), /* joinedScan= */ existing == null && !isRetry);
    }
    Callable<SnapshotView> task =
        () -> {
          try {
            return creationLimit.runLimited(
                caller,
                () ->
                    existing == null
                        ? buildSnapshot(caller, definition, readers, requestDigest)
                        : verifySnapshot(caller, definition, existing));
          } finally {
            removeCreation(key);
          }
        };
    creation =
        new Creation(
            requestDigest,
            requestKey,
            executor.submit(() -> RequestKey.callWithKey(requestKey, task::call)));
    creationsByKey.put(key, creation);
    return new Attempt(creation.outcome(), /* joinedScan= */ false);
  }

  private synchronized void removeCreation(String key) {
    creationsByKey.remove(key);
  }

  private SnapshotView verifySnapshot(
      User caller, SnapshotDefinition definition, SnapshotView view) {
    openTable(caller, definition).verifySnapshot(view.snapshot());
    return view;
  }

  private Connector openTable(User caller, SnapshotDefinition definition) {
    List<WorkerRegistration> workers = listRegistrations();
    List<String> workerIds = workers.stream().map(WorkerRegistration::getWorkerId).toList();
    return Connector.openOnCluster(
        createTransport(caller, workers),
        workerIds,
        workerIds.stream()
            .filter(workerId -> directory.getLiveness(workerId) != WorkerDirectory.Liveness.DEAD)
            .toList(),
        state.getConfirmedWorkerCount(),
        definition);
  }

  private Transport createTransport(User caller, List<WorkerRegistration> workers) {
    return new UserScopedTransport(
        new VersionCheckedTransport(new HostLimitedTransport(transport, workers), directory),
        caller,
        state.listSnapshots());
  }

  private List<WorkerRegistration> listRegistrations() {
    return state.listWorkers().stream().map(WorkerRecord::registration).toList();
  }

  /** Reads the files of {@code definition}, whose paths the caller is known to be allowed. */
  Snapshot scanShards(User caller, SnapshotDefinition definition) {
    return scanShards(caller, definition, createTag(caller));
  }

  private Snapshot scanShards(User caller, SnapshotDefinition definition, JobTag tag) {
    Connector table = openTable(caller, definition);
    PathGrants.checkPaths(caller, table.listPaths());
    return table.createSnapshot(tag);
  }

  /** The scan is the first part of the nightly job, so it has the highest priority of its user. */
  private static JobTag createTag(User caller) {
    return new JobTag(
        "snapshot-" + Identifiers.generateId(),
        1,
        caller.id(),
        Permissions.allowsHighPriority(caller)
            ? JobOptions.Priority.HIGH
            : JobOptions.Priority.NORMAL);
  }

  /**
   * Deletes the uploaded files and spools of those {@code views} that no snapshot or open backup
   * retains. It asks every worker, since a damaged or unfinished copy is in no manifest.
   */
  void deleteUploadCopies(List<SnapshotView> views) {
    Set<String> unusedIds =
        views.stream()
            .map(SnapshotView::findUploadGroupId)
            .filter(Objects::nonNull)
            .collect(Collectors.toCollection(HashSet::new));
    state
        .listRetainedSnapshots()
        .forEach(retained -> unusedIds.remove(retained.view().findUploadGroupId()));
    for (WorkerRegistration worker : listRegistrations()) {
      for (String id : unusedIds) {
        var _ = transport.send(worker.getWorkerId(), new DeleteUpload(id));
      }
    }
  }

  /** Does not wait. A worker that misses the request deletes the file when it reconciles. */
  void deleteUpload(String workerId, Upload upload) {
    var _ = transport.send(workerId, new DeleteUpload(upload.id()));
  }

  private SnapshotView buildSnapshot(
      User caller, SnapshotDefinition definition, List<String> readers, String requestDigest) {
    // Not for a repeated request, whose readers may have been revoked since.
    List<String> readerIds = state.readUsers(users -> users.resolveReaders(readers));
    JobTag tag = createTag(caller);
    Supplier<SnapshotView> scan =
        () ->
            new SnapshotView(
                scanShards(caller, definition, tag),
                caller.id(),
                readerIds,
                selectCreateTimeMillis(state, log.clock().getTimeMillis()));
    if (definition.namesDatabase()) {
      spools.addSnapshot(tag.jobId(), requestDigest, scan);
    } else {
      log.addSnapshot(new SnapshotRecord(scan.get(), requestDigest));
    }
    SnapshotView view = state.getSnapshot(definition.name());
    Snapshot snapshot = view.snapshot();
    LOGGER.log(
        Level.INFO,
        "snapshot=%s created by %s with %d shards"
            .formatted(snapshot.name(), caller.name(), snapshot.shards().size()));
    return view;
  }

  /**
   * Returns {@code nowMillis}, or a time after every stored snapshot and load if that is later.
   * Series and {@code prune} order by it, and the clock of an earlier leader may have been ahead.
   */
  static long selectCreateTimeMillis(ClusterState state, long nowMillis) {
    return LongStream.concat(
            state.listSnapshots().stream().mapToLong(SnapshotView::createTimeMillis),
            state.readSeries(SeriesTable::listSeries).stream()
                .flatMap(SeriesRecord::listLoads)
                .mapToLong(SeriesRecord.Load::createTimeMillis))
        .map(timeMillis -> timeMillis + 1)
        .reduce(nowMillis, Math::max);
  }

  private String selectWorker(SnapshotView view) {
    List<String> workerIds = List.copyOf(directory.findShardWorkers(view.snapshot()));
    if (!workerIds.isEmpty()) {
      return workerIds.get(ThreadLocalRandom.current().nextInt(workerIds.size()));
    }
    List<String> shardIds = directory.listUnreachableShards(view.snapshot());
    throw shardIds.isEmpty()
        ? new KeymineException(ErrorCode.UNAVAILABLE, "The workers have not reached the leader yet")
        : new KeymineException(
            ErrorCode.SHARD_UNAVAILABLE, "No live worker has shards " + shardIds);
  }

  private static KeymineException createLeadershipLoss() {
    return new KeymineException(
        ErrorCode.UNAVAILABLE, "The leader changed while the snapshot was created; retry");
  }
}
