package dev.keymine.server.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.ComputeChecksum;
import dev.keymine.raft.model.FileReference;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.CopyUpload;
import dev.keymine.server.protocol.DeleteUpload;
import dev.keymine.server.protocol.ListUploads;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.server.scheduler.DriverUploads;
import dev.keymine.server.service.UploadVerifications.CopyStatus;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.channels.Channels;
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
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the copies of uploads and spools that are missing, corrupt or on a dead worker. The
 * spools of a snapshot are repaired concurrently. Only {@link #changeCopies} may be called by
 * another thread.
 */
final class UploadRepairer {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);

  /** A copy on a dead worker still counts for this long, so that a quick restart copies nothing. */
  private static final Duration ABSENCE_GRACE = Duration.ofSeconds(10);

  /** Also limited to one for each live worker, so that no disk is shared by many. */
  private static final int MAX_CONCURRENT_REPAIR_COUNT = 16;

  private static final System.Logger LOGGER = System.getLogger(UploadRepairer.class.getName());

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

  final UploadVerifications verifications;
  private final Map<String, Long> absenceStartNanos = new ConcurrentHashMap<>();

  /** The replies of the current round, by worker id and upload id; empty without a reply. */
  private final Map<String, Optional<Map<String, StoredUpload>>> listings =
      new ConcurrentHashMap<>();

  /** Held while {@link #listings} has entries whose replies are pending. */
  private final Semaphore listingPermit = new Semaphore(1);

  /** The workers with a timeout in the current round, which waits for none of them again. */
  private final Set<String> timedOutIds = ConcurrentHashMap.newKeySet();

  /** The leaving workers for which the previous round has made the copies that they wait for. */
  private volatile Set<String> handedOverIds = Set.of();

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
    verifications = new UploadVerifications(state, transport);
  }

  /** Runs until the thread is interrupted. */
  void runRounds() {
    try {
      while (true) {
        Thread.sleep(ROUND_INTERVAL);
        Set<String> leavingIds = directory.listLeavingIds();
        if (!leavingIds.isEmpty()) {
          handedOverIds = Set.of();
          runRound();
        }
        handedOverIds = leavingIds;
        runRound();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (KeymineException e) {
      if (!Thread.currentThread().isInterrupted()) {
        throw e;
      }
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

  private synchronized boolean tryLockUpload(String uploadId) {
    return lockedIds.add(uploadId);
  }

  private synchronized void unlockUpload(String uploadId) {
    lockedIds.remove(uploadId);
    notifyAll();
  }

  private void repairUnlessChanged(SnapshotRecord stored, int shardIndex, Upload upload) {
    if (!tryLockUpload(upload.id())) {
      return;
    }
    try {
      if (!changedIds.contains(upload.id())) {
        repairUpload(stored.view().snapshot(), shardIndex, upload, stored.restoredFile());
      }
    } catch (KeymineException e) {
      LOGGER.log(
          Level.WARNING,
          "snapshot=%s: cannot check or replace its copies: %s"
              .formatted(stored.view().snapshot().name(), e.getMessage()));
    } finally {
      unlockUpload(upload.id());
    }
  }

  private void runRound() {
    changedIds.clear();
    listings.clear();
    timedOutIds.clear();
    verifications.discardExpired();
    int concurrency =
        Math.clamp(placement.listLiveWorkers().size(), 1, MAX_CONCURRENT_REPAIR_COUNT);
    for (SnapshotRecord stored : state.listSnapshotRecords()) {
      Futures.throwIfInterrupted();
      List<Upload> uploads = stored.view().listUploads();
      Futures.runForEach(
          IntStream.range(0, uploads.size()).boxed().toList(),
          concurrency,
          index -> repairUnlessChanged(stored, index, uploads.get(index)));
    }
  }

  private void repairUpload(
      Snapshot snapshot, int shardIndex, Upload upload, @Nullable FileReference restoredFile) {
    Shard shard = snapshot.shards().get(shardIndex);
    List<String> listedIds = shard.locations().stream().map(ShardLocation::workerId).toList();
    // In the order of the manifest, so that the original copies outlast their substitutes.
    Map<String, CopyStatus> copies = new LinkedHashMap<>();
    fetchListings(listedIds);
    listedIds.forEach(workerId -> copies.put(workerId, checkCopy(workerId, upload, shard)));
    Set<String> failedIds = new HashSet<>();
    if (!copies.containsValue(CopyStatus.INTACT)
        || findMissingCopy(copies, upload, failedIds).isPresent()) {
      // The file may have moved since a restored backup was made, or by the hand of an operator.
      List<String> liveIds = placement.listLiveWorkers();
      fetchListings(liveIds);
      for (String workerId : liveIds) {
        copies.computeIfAbsent(workerId, _ -> checkCopy(workerId, upload, shard));
      }
    }
    if (restoredFile != null && !copies.containsValue(CopyStatus.INTACT)) {
      findMissingCopy(copies, upload, failedIds)
          .ifPresent(targetId -> {
            writeRestoredFile(restoredFile, targetId, upload, shard);
            copies.put(targetId, CopyStatus.INTACT);
          });
    }
    List<String> sourceIds = listWorkers(copies, CopyStatus.INTACT);
    if (sourceIds.isEmpty()) {
      return;
    }
    // Before any copy is made, which may take minutes.
    listedIds = updateManifest(snapshot, shardIndex, listedIds, copies);
    driverUploads.restartDriversWithoutCopy(
        upload.id(),
        listedIds.stream().filter(id -> sourceIds.contains(id) || !isLost(id)).toList());
    // Each attempt adds a copy, or excludes its source or its target.
    for (Optional<String> targetId = findMissingCopy(copies, upload, failedIds);
        targetId.isPresent()
            && !listSources(copies, failedIds).isEmpty()
            && !yieldsToHandover(copies);
        targetId = findMissingCopy(copies, upload, failedIds)) {
      addCopy(snapshot, shard, upload, targetId.get(), copies, failedIds);
    }
    List<String> selectedIds = selectWorkers(copies, upload, failedIds);
    List<String> surplusIds = new ArrayList<>();
    // A driver may read any copy that the manifest had when the driver started.
    if (listWorkers(copies, CopyStatus.INTACT).containsAll(selectedIds)
        && failedIds.isEmpty()
        && !selectedIds.isEmpty()
        && copies.keySet().stream().noneMatch(directory::isLeaving)
        && !isInUse(state, snapshot)) {
      surplusIds.addAll(listWorkers(copies, CopyStatus.INTACT));
      surplusIds.addAll(listWorkers(copies, CopyStatus.DAMAGED));
      surplusIds.removeAll(selectedIds);
    }
    if (!surplusIds.isEmpty()
        && !selectedIds.stream().allMatch(id -> reverifyCopy(id, upload, shard))) {
      surplusIds.clear();
    }
    copies.keySet().removeAll(surplusIds);
    var _ = updateManifest(snapshot, shardIndex, listedIds, copies);
    if (restoredFile != null
        && listWorkers(copies, CopyStatus.INTACT).size() >= placement.getRestoredCopyCount()) {
      log.submitCommand(new Command.ReleaseRestoredFile(snapshot.name(), snapshot.id()));
    }
    for (String workerId : surplusIds) {
      // A successor of this leader may have selected other copies.
      log.awaitReadBarrier();
      callWorker(workerId, upload, new DeleteUpload(upload.id()));
    }
  }

  /** After a notice, every upload gets one copy on a staying worker before any gets a second. */
  private boolean yieldsToHandover(Map<String, CopyStatus> copies) {
    return !handedOverIds.containsAll(directory.listLeavingIds())
        && listWorkers(copies, CopyStatus.INTACT).stream().anyMatch(directory::isStaying);
  }

  /**
   * Makes the first copy of a restored upload. After a failure, the next round picks a worker
   * again.
   */
  private void writeRestoredFile(FileReference file, String targetId, Upload upload, Shard shard) {
    try (InputStream content =
        Channels.newInputStream(log.store().getFiles().getVerifiedContent(file).openChannel())) {
      for (long offset = 0; offset < upload.sizeBytes(); offset += UploadOperations.CHUNK_BYTES) {
        byte[] data = content.readNBytes(UploadOperations.CHUNK_BYTES);
        callWorker(targetId, upload, new WriteUploadChunk(upload, offset, data, shard.checksum()));
      }
      verifications.discardCopy(targetId, upload);
    } catch (IOException e) {
      throw KeymineException.from(e);
    }
  }

  /** Reads the copy again, since it may have been damaged after its cached verification. */
  private boolean reverifyCopy(String workerId, Upload upload, Shard shard) {
    try {
      if (!timedOutIds.contains(workerId) && matchesChecksum(transport, workerId, upload, shard)) {
        return true;
      }
    } catch (KeymineException e) {
      Futures.throwIfInterrupted();
      recordTimeout(workerId, e);
    }
    // The next round verifies it, and logs the cause.
    verifications.discardCopy(workerId, upload);
    return false;
  }

  /** Records the new copy in {@code copies}, or the worker that has failed in {@code failedIds}. */
  private void addCopy(
      Snapshot snapshot,
      Shard shard,
      Upload upload,
      String targetId,
      Map<String, CopyStatus> copies,
      Set<String> failedIds) {

    String sourceId = listSources(copies, failedIds).getFirst();
    String calledId = targetId;
    try {
      CopyUpload.Reply reply =
          callWorker(targetId, upload, new CopyUpload(upload, sourceId, shard.checksum()));
      if (reply.sourceFailure() != null) {
        calledId = sourceId;
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            reply.sourceFailure(),
            reply.isTimeout() ? new TimeoutException() : null);
      }
      verifications.discardCopy(targetId, upload);
      // Last in the order of preference.
      copies.remove(targetId);
      copies.put(targetId, CopyStatus.INTACT);
      LOGGER.log(Level.INFO, "snapshot=%s copied to %s".formatted(snapshot.name(), targetId));
    } catch (KeymineException e) {
      Futures.throwIfInterrupted();
      if (e.getCode() == ErrorCode.STATE_LOST && !reverifyCopy(sourceId, upload, shard)) {
        calledId = sourceId;
      }
      recordTimeout(calledId, e);
      failedIds.add(calledId);
      verifications.discardCopy(calledId, upload);
      LOGGER.log(
          Level.WARNING,
          "snapshot=%s: cannot copy it from %s to %s, because of %s: %s"
              .formatted(snapshot.name(), sourceId, targetId, calledId, e.getMessage()));
    }
  }

  private List<String> listSources(Map<String, CopyStatus> copies, Set<String> failedIds) {
    return listWorkers(copies, CopyStatus.INTACT).stream()
        .filter(id -> !failedIds.contains(id) && !timedOutIds.contains(id))
        .toList();
  }

  private <R> R callWorker(String workerId, Upload upload, Request<R> request) {
    return UploadTransport.createForFile(transport, upload).call(workerId, request);
  }

  private void recordTimeout(String workerId, KeymineException failure) {
    if (UploadTransport.isTimeout(failure)) {
      timedOutIds.add(workerId);
    }
  }

  /** Returns whether an unfinished job reads {@code snapshot}. */
  static boolean isInUse(ClusterState state, Snapshot snapshot) {
    return state.getActiveJobs().jobs().stream()
        .flatMap(job -> job.submission().listSnapshots().stream())
        .anyMatch(binding -> binding.id().equals(snapshot.id()));
  }

  /**
   * Returns the new locations. A listed copy that cannot be verified stays, since it may return.
   */
  private List<String> updateManifest(
      Snapshot snapshot, int shardIndex, List<String> listedIds, Map<String, CopyStatus> copies) {
    List<String> keptIds =
        copies.keySet().stream()
            .filter(id ->
                copies.get(id) == CopyStatus.INTACT
                    || (listedIds.contains(id)
                        && (copies.get(id) == CopyStatus.UNKNOWN
                            || copies.get(id) == CopyStatus.UNREADABLE)))
            .toList();
    if (!keptIds.equals(listedIds)) {
      log.submitCommand(
          new Command.SetUploadWorkers(snapshot.name(), snapshot.id(), keptIds, shardIndex));
    }
    return keptIds;
  }

  /** Returns a worker that should have a copy, and has no intact one. */
  private Optional<String> findMissingCopy(
      Map<String, CopyStatus> copies, Upload upload, Set<String> failedIds) {
    return selectWorkers(copies, upload, failedIds).stream()
        .filter(id -> copies.get(id) != CopyStatus.INTACT && copies.get(id) != CopyStatus.UNKNOWN)
        .findFirst();
  }

  private List<String> selectWorkers(
      Map<String, CopyStatus> copies, Upload upload, Set<String> failedIds) {
    Set<String> lostIds = new HashSet<>(failedIds);
    listWorkers(copies, CopyStatus.UNKNOWN).stream().filter(this::isLost).forEach(lostIds::add);
    timedOutIds.stream().filter(id -> copies.get(id) != CopyStatus.INTACT).forEach(lostIds::add);
    // A leaving worker may return, so it counts unless the upload depends on that.
    if (listWorkers(copies, CopyStatus.INTACT).stream().noneMatch(directory::isStaying)) {
      lostIds.addAll(directory.listLeavingIds());
    }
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
    Optional<Map<String, StoredUpload>> files = listings.getOrDefault(workerId, Optional.empty());
    if (worker == null || files.isEmpty()) {
      return CopyStatus.UNKNOWN;
    }
    StoredUpload file = files.get().get(upload.id());
    if (file == null) {
      return CopyStatus.MISSING;
    }
    try {
      return verifyCopy(worker, file, upload, shard);
    } catch (KeymineException e) {
      LOGGER.log(
          Level.WARNING,
          "upload=%s: cannot verify the copy on %s: %s"
              .formatted(upload.id(), workerId, e.getMessage()));
      return e.getCode() == ErrorCode.SHARD_UNAVAILABLE
          ? CopyStatus.UNREADABLE
          : CopyStatus.UNKNOWN;
    }
  }

  /** Asks the workers at once, so that their timeouts overlap. */
  private void fetchListings(List<String> workerIds) {
    Futures.runWithPermits(listingPermit, 1, () -> fetchMissingListings(workerIds));
  }

  private void fetchMissingListings(List<String> workerIds) {
    long startNanos = System.nanoTime();
    Map<String, Future<ListUploads.Reply>> replies = new HashMap<>();
    for (String workerId : workerIds) {
      if (listings.putIfAbsent(workerId, Optional.empty()) == null) {
        absenceStartNanos.putIfAbsent(workerId, startNanos);
        if (directory.isAlive(workerId)) {
          replies.put(
              workerId,
              UploadTransport.createForListing(transport).send(workerId, new ListUploads()));
        }
      }
    }
    replies.forEach((workerId, reply) -> {
      try {
        List<StoredUpload> files = Futures.await(reply).uploads();
        absenceStartNanos.remove(workerId);
        listings.put(
            workerId,
            Optional.of(files.stream().collect(Collectors.toMap(StoredUpload::id, file -> file))));
      } catch (KeymineException e) {
        recordTimeout(workerId, e);
        LOGGER.log(
            UploadTransport.isTimeout(e) || e.getCode() != ErrorCode.UNAVAILABLE
                ? Level.WARNING
                : Level.DEBUG,
            "worker=%s lists no uploads: %s".formatted(workerId, e.getMessage()));
      }
    });
  }

  private boolean isLost(String workerId) {
    Long startNanos = absenceStartNanos.get(workerId);
    // Without a start of its absence, the worker answers, but cannot verify its copy.
    return state.findRegistration(workerId) == null
        || startNanos == null
        || System.nanoTime() - startNanos > ABSENCE_GRACE.toNanos();
  }

  private CopyStatus verifyCopy(
      WorkerRegistration worker, StoredUpload file, Upload upload, Shard shard) {
    if (file.sizeBytes() != upload.sizeBytes() && file.sizeBytes() != StoredUpload.UNKNOWN_SIZE) {
      return CopyStatus.DAMAGED;
    }
    String workerId = worker.getWorkerId();
    CopyStatus known = verifications.findStatus(worker, file);
    if (known != null || timedOutIds.contains(workerId)) {
      return known == null ? CopyStatus.UNKNOWN : known;
    }
    try {
      return verifications.readCopy(worker, file, upload, shard);
    } catch (KeymineException e) {
      recordTimeout(workerId, e);
      throw e;
    }
  }

  /** Throws {@code SHARD_UNAVAILABLE} if the worker cannot read the file, or does not have it. */
  static boolean matchesChecksum(Transport transport, String workerId, Upload upload, Shard shard) {
    // A shard's checksum may have a suffix that does not depend on the file's bytes.
    return shard
        .checksum()
        .startsWith(
            UploadTransport.createForFile(transport, upload)
                .call(workerId, new ComputeChecksum(upload.getPath()))
                .checksum());
  }
}
