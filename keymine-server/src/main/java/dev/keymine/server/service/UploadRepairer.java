package dev.keymine.server.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.ComputeChecksum;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.protocol.ListUploads;
import dev.keymine.server.protocol.ReadUploadChunk;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.server.scheduler.DriverUploads;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Replaces the copies of uploads that are missing, corrupt or on a dead worker. Only {@link
 * #changeCopies} may be called by another thread.
 */
final class UploadRepairer {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);

  /** A copy on a dead worker still counts for this long, so that a quick restart copies nothing. */
  private static final Duration ABSENCE_GRACE = Duration.ofSeconds(10);

  private static final Duration VERIFICATION_INTERVAL = Duration.ofDays(1);
  private static final System.Logger LOGGER = System.getLogger(UploadRepairer.class.getName());

  /** A file as one worker process lists it. Any change of these makes it a new copy to verify. */
  private record Copy(String incarnation, StoredUpload file) {}

  /** What a worker has of an upload. {@code UNKNOWN} if it is down, or cannot tell. */
  private enum CopyStatus {
    INTACT,
    DAMAGED,
    MISSING,
    UNKNOWN
  }

  private record Verification(boolean intact, long timeNanos) {}

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final UploadPlacement placement;
  private final DriverUploads driverUploads;

  /** The uploads whose copies a thread is changing. */
  @GuardedBy("this")
  private final Set<String> lockedIds = new HashSet<>();

  /** The uploads whose copies another thread has changed since the current round began. */
  private final Set<String> changedIds = ConcurrentHashMap.newKeySet();

  private final Map<Copy, Verification> verifications = new HashMap<>();
  private final Map<String, Long> absenceStartNanos = new HashMap<>();

  /** The replies of the current round, by worker id and upload id; empty without a reply. */
  private final Map<String, Optional<Map<String, StoredUpload>>> listings = new HashMap<>();

  UploadRepairer(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      UploadPlacement placement,
      DriverUploads driverUploads) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    this.placement = placement;
    this.driverUploads = driverUploads;
  }

  /** Runs until the thread is interrupted. */
  void runRounds() {
    try {
      while (true) {
        Thread.sleep(ROUND_INTERVAL);
        runRound();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs {@code change} while no repair of the upload does, since that may delete a copy. */
  void changeCopies(String uploadId, Runnable change) {
    lockUpload(uploadId);
    try {
      change.run();
    } finally {
      changedIds.add(uploadId);
      unlockUpload(uploadId);
    }
  }

  private synchronized void lockUpload(String uploadId) {
    try {
      while (!lockedIds.add(uploadId)) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }

  private synchronized void unlockUpload(String uploadId) {
    lockedIds.remove(uploadId);
    notifyAll();
  }

  private void repairUnlessChanged(Snapshot snapshot, Upload upload) {
    lockUpload(upload.id());
    try {
      if (!changedIds.contains(upload.id())) {
        repairUpload(snapshot, upload);
      }
    } finally {
      unlockUpload(upload.id());
    }
  }

  private void runRound() {
    changedIds.clear();
    listings.clear();
    verifications
        .values()
        .removeIf(each -> System.nanoTime() - each.timeNanos() > VERIFICATION_INTERVAL.toNanos());
    for (SnapshotView view : state.listSnapshots()) {
      try {
        if (view.upload() != null && !Thread.currentThread().isInterrupted()) {
          repairUnlessChanged(view.snapshot(), view.upload());
        }
      } catch (KeymineException e) {
        LOGGER.log(
            Level.WARNING,
            "snapshot=%s: cannot check or replace its copies: %s"
                .formatted(view.snapshot().name(), e.getMessage()));
      }
    }
  }

  private void repairUpload(Snapshot snapshot, Upload upload) {
    Shard shard = snapshot.shards().getFirst();
    List<String> listedIds = shard.locations().stream().map(ShardLocation::workerId).toList();
    // In the order of the manifest, so that the original copies outlast their substitutes.
    Map<String, CopyStatus> copies = new LinkedHashMap<>();
    listedIds.forEach(workerId -> copies.put(workerId, checkCopy(workerId, upload, shard)));
    if (!copies.containsValue(CopyStatus.INTACT) || !listMissingCopies(copies, upload).isEmpty()) {
      // The file may have moved since a restored backup was made, or by the hand of an operator.
      for (String workerId : placement.listLiveWorkers()) {
        copies.computeIfAbsent(workerId, _ -> checkCopy(workerId, upload, shard));
      }
    }
    List<String> sourceIds = listWorkers(copies, CopyStatus.INTACT);
    if (sourceIds.isEmpty()) {
      return;
    }
    // Before any copy is made, which may take minutes.
    listedIds = updateManifest(snapshot, listedIds, copies);
    driverUploads.restartDriversWithoutCopy(
        snapshot.id(),
        listedIds.stream().filter(id -> sourceIds.contains(id) || !isLost(id)).toList());
    for (String targetId : listMissingCopies(copies, upload)) {
      try {
        copyFile(upload, shard, sourceIds.getFirst(), targetId);
        // Last in the order of preference.
        copies.remove(targetId);
        copies.put(targetId, CopyStatus.INTACT);
        LOGGER.log(Level.INFO, "snapshot=%s copied to %s".formatted(snapshot.name(), targetId));
      } catch (KeymineException e) {
        LOGGER.log(
            Level.WARNING,
            "snapshot=%s: cannot copy it to %s: %s"
                .formatted(snapshot.name(), targetId, e.getMessage()));
      }
    }
    List<String> selectedIds = selectWorkers(copies, upload);
    List<String> surplusIds = new ArrayList<>();
    // A driver may read any copy that the manifest had when the driver started.
    if (listWorkers(copies, CopyStatus.INTACT).containsAll(selectedIds)
        && !isInUse(state, snapshot)) {
      surplusIds.addAll(listWorkers(copies, CopyStatus.INTACT));
      surplusIds.addAll(listWorkers(copies, CopyStatus.DAMAGED));
      surplusIds.removeAll(selectedIds);
    }
    copies.keySet().removeAll(surplusIds);
    var _ = updateManifest(snapshot, listedIds, copies);
    surplusIds.forEach(workerId -> transport.call(workerId, new DeleteUpload(upload.id())));
  }

  /** Returns whether an unfinished job reads {@code snapshot}. */
  static boolean isInUse(ClusterState state, Snapshot snapshot) {
    return state.getActiveJobs().jobs().stream()
        .flatMap(job -> job.submission().listSnapshots().stream())
        .anyMatch(binding -> binding.id().equals(snapshot.id()));
  }

  /** Returns the new locations. A listed worker that is down stays, since its copy may return. */
  private List<String> updateManifest(
      Snapshot snapshot, List<String> listedIds, Map<String, CopyStatus> copies) {
    List<String> keptIds =
        copies.keySet().stream()
            .filter(id ->
                copies.get(id) == CopyStatus.INTACT
                    || (copies.get(id) == CopyStatus.UNKNOWN && listedIds.contains(id)))
            .toList();
    if (!keptIds.equals(listedIds)) {
      log.submitCommand(new Command.SetUploadWorkers(snapshot.name(), snapshot.id(), keptIds));
    }
    return keptIds;
  }

  /** Returns the workers that should have a copy, and have no intact one. */
  private List<String> listMissingCopies(Map<String, CopyStatus> copies, Upload upload) {
    return selectWorkers(copies, upload).stream()
        .filter(id -> copies.get(id) != CopyStatus.INTACT && copies.get(id) != CopyStatus.UNKNOWN)
        .toList();
  }

  private List<String> selectWorkers(Map<String, CopyStatus> copies, Upload upload) {
    Set<String> lostIds =
        listWorkers(copies, CopyStatus.UNKNOWN).stream()
            .filter(this::isLost)
            .collect(Collectors.toSet());
    List<String> holderIds =
        copies.keySet().stream()
            .filter(
                id -> copies.get(id) == CopyStatus.INTACT || copies.get(id) == CopyStatus.UNKNOWN)
            .toList();
    return placement.selectWorkers(holderIds, upload.sizeBytes(), lostIds);
  }

  private static List<String> listWorkers(Map<String, CopyStatus> copies, CopyStatus status) {
    return copies.keySet().stream().filter(id -> copies.get(id) == status).toList();
  }

  private CopyStatus checkCopy(String workerId, Upload upload, Shard shard) {
    WorkerRegistration worker = state.findRegistration(workerId);
    Optional<Map<String, StoredUpload>> files =
        listings.computeIfAbsent(workerId, this::listUploads);
    if (worker == null || files.isEmpty()) {
      return CopyStatus.UNKNOWN;
    }
    StoredUpload file = files.get().get(upload.id());
    if (file == null) {
      return CopyStatus.MISSING;
    }
    try {
      return isIntact(worker, file, upload, shard) ? CopyStatus.INTACT : CopyStatus.DAMAGED;
    } catch (KeymineException e) {
      LOGGER.log(
          Level.WARNING,
          "upload=%s: cannot verify the copy on %s: %s"
              .formatted(upload.id(), workerId, e.getMessage()));
      return CopyStatus.UNKNOWN;
    }
  }

  private Optional<Map<String, StoredUpload>> listUploads(String workerId) {
    if (directory.isAlive(workerId)) {
      try {
        List<StoredUpload> files = transport.call(workerId, new ListUploads()).uploads();
        absenceStartNanos.remove(workerId);
        return Optional.of(
            files.stream().collect(Collectors.toMap(StoredUpload::id, file -> file)));
      } catch (KeymineException e) {
        LOGGER.log(
            Level.DEBUG, "worker=%s lists no uploads: %s".formatted(workerId, e.getMessage()));
      }
    }
    absenceStartNanos.putIfAbsent(workerId, System.nanoTime());
    return Optional.empty();
  }

  private boolean isLost(String workerId) {
    Long startNanos = absenceStartNanos.get(workerId);
    // Without a start of its absence, the worker answers, but cannot verify its copy.
    return state.findRegistration(workerId) == null
        || startNanos == null
        || System.nanoTime() - startNanos > ABSENCE_GRACE.toNanos();
  }

  private boolean isIntact(
      WorkerRegistration worker, StoredUpload file, Upload upload, Shard shard) {
    return file.sizeBytes() == upload.sizeBytes()
        && verifications
            .computeIfAbsent(
                new Copy(worker.incarnation(), file),
                _ ->
                    new Verification(
                        matchesChecksum(transport, worker.getWorkerId(), upload, shard),
                        System.nanoTime()))
            .intact();
  }

  static boolean matchesChecksum(Transport transport, String workerId, Upload upload, Shard shard) {
    try {
      // A shard's checksum may have a suffix that does not depend on the file's bytes.
      return shard
          .checksum()
          .startsWith(transport.call(workerId, new ComputeChecksum(upload.getPath())).checksum());
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }

  private void copyFile(Upload upload, Shard shard, String sourceId, String targetId) {
    transport.call(targetId, new DeleteUpload(upload.id()));
    long offset = 0;
    do {
      int length = (int) Math.min(UploadOperations.CHUNK_BYTES, upload.sizeBytes() - offset);
      byte[] data = transport.call(sourceId, new ReadUploadChunk(upload, offset, length)).data();
      transport.call(targetId, new WriteUploadChunk(upload, offset, data));
      offset += length;
    } while (offset < upload.sizeBytes());
    if (!matchesChecksum(transport, targetId, upload, shard)) {
      // The source may have been damaged since its verification.
      verifications.keySet().removeIf(copy -> copy.file().id().equals(upload.id()));
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The copy from %s to %s has a wrong checksum".formatted(sourceId, targetId));
    }
  }
}
