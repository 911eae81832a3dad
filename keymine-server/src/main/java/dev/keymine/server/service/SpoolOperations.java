package dev.keymine.server.service;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.CopyUpload;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Confirms the snapshot of a database table once each of its spools is synced on enough workers.
 * From then on {@link UploadRepairer} keeps them, as it does uploaded files.
 */
final class SpoolOperations {
  private static final int MAX_CONCURRENT_COPIES_PER_WORKER = 2;
  private static final System.Logger LOGGER = System.getLogger(SpoolOperations.class.getName());

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final UploadPlacement placement;

  /** The ids of the spools that are not in the state, but may get there. */
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();

  SpoolOperations(ClusterState state, TermLog log, Transport transport, WorkerDirectory directory) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    placement = new UploadPlacement(state, directory);
  }

  boolean isPending(String uploadId) {
    return pendingIds.contains(Upload.getGroupId(uploadId));
  }

  /** Stores the snapshot that {@code readShards} spools under {@code spoolId}. */
  void addSnapshot(String spoolId, String requestDigest, Supplier<SnapshotView> readShards) {
    int requiredCount = placement.getRequiredCopyCount();
    int liveCount = placement.listLiveWorkers().size();
    if (liveCount < requiredCount) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "The rows of a database need %d workers to store them, and %d are up"
              .formatted(requiredCount, liveCount));
    }
    pendingIds.add(spoolId);
    SnapshotView view;
    try {
      log.submitCommand(new Command.BeginUpload(spoolId));
      view = copySpools(readShards.get());
    } catch (RuntimeException failure) {
      discardSpools(spoolId);
      throw failure;
    }
    try {
      log.addSnapshot(new SnapshotRecord(view, requestDigest));
    } catch (KeymineException failure) {
      // After any other failure the command may still be committed, so the files must stay.
      if (failure.getCode() == ErrorCode.CONFLICT
          || failure.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        discardSpools(spoolId);
      }
      throw failure;
    }
    pendingIds.remove(spoolId);
  }

  /** A worker that misses the request deletes the files when it reconciles. */
  private void discardSpools(String spoolId) {
    pendingIds.remove(spoolId);
    for (WorkerRecord worker : state.listWorkers()) {
      var _ = transport.send(worker.registration().getWorkerId(), new DeleteUpload(spoolId));
    }
  }

  private SnapshotView copySpools(SnapshotView view) {
    List<Upload> spools = view.listUploads();
    List<Shard> shards = view.snapshot().shards();
    return view.withSnapshot(
        view.snapshot()
            .withShards(
                Futures.mapConcurrently(
                    IntStream.range(0, shards.size()).boxed().toList(),
                    MAX_CONCURRENT_COPIES_PER_WORKER * state.listWorkers().size(),
                    index -> copySpool(spools.get(index), shards.get(index)))));
  }

  /** Returns {@code shard} with the locations of all its synced copies. */
  private Shard copySpool(Upload spool, Shard shard) {
    String sourceId = shard.locations().getFirst().workerId();
    List<String> holderIds = new ArrayList<>(List.of(sourceId));
    Set<String> failedIds = new HashSet<>();
    while (true) {
      List<String> targetIds =
          new ArrayList<>(placement.selectWorkers(holderIds, spool.sizeBytes(), failedIds));
      targetIds.removeAll(holderIds);
      if (targetIds.isEmpty()) {
        break;
      }
      String targetId = targetIds.getFirst();
      if (tryCopySpool(spool, shard, sourceId, targetId)) {
        holderIds.add(targetId);
      } else {
        failedIds.add(targetId);
      }
    }
    if (holderIds.size() < placement.getRequiredCopyCount()) {
      throw new KeymineException(
          failedIds.isEmpty() && placement.listLiveWorkers().size() > 1
              ? ErrorCode.DISK_FULL
              : ErrorCode.UNAVAILABLE,
          "No second worker could store the %,d bytes of %s; retry when one is up and has the space"
              .formatted(spool.sizeBytes(), shard.id()));
    }
    return shard.withLocations(
        holderIds.stream().map(id -> new ShardLocation(id, spool.getPath())).toList());
  }

  /** Returns false if the target has failed, and throws if the source has. */
  private boolean tryCopySpool(Upload spool, Shard shard, String sourceId, String targetId) {
    String sourceFailure;
    try {
      sourceFailure =
          UploadTransport.createForFile(transport, spool)
              .call(targetId, new CopyUpload(spool, sourceId, shard.checksum()))
              .sourceFailure();
    } catch (KeymineException failure) {
      Futures.throwIfInterrupted();
      LOGGER.log(
          Level.WARNING,
          "worker=%s cannot store a spool: %s".formatted(targetId, failure.getMessage()));
      return false;
    }
    if (sourceFailure != null) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "The spool of %s cannot be copied from %s; retry: %s"
              .formatted(shard.id(), sourceId, sourceFailure));
    }
    return true;
  }
}
