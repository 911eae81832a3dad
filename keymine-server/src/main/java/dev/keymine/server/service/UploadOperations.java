package dev.keymine.server.service;

import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.ComputeChecksum;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Transport;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.RestoreUploadFile;
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.server.scheduler.DriverUploads;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.ExpiryDispute;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateCodec;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies uploaded files to workers, makes snapshots of them, and deletes them when they expire. */
final class UploadOperations {
  static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_FILE_NAME_LENGTH = 255;
  private static final int MAX_UPLOAD_COUNT_PER_USER = 1_000;
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
  private static final System.Logger LOGGER = System.getLogger(UploadOperations.class.getName());

  private record Reservation(String owner, String snapshotName, long sizeBytes) {}

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final UploadPlacement placement;
  private final SnapshotOperations snapshots;
  private final Thread expiryThread = Thread.ofVirtual().unstarted(this::runExpiry);
  private final UploadRepairer repairer;
  private final Thread repairThread;

  /** The uploads that are not in the state, but may get there, by id. */
  private final Map<String, Reservation> pendingUploads = new ConcurrentHashMap<>();

  private UploadOperations(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      SnapshotOperations snapshots,
      DriverUploads driverUploads) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    this.snapshots = snapshots;
    placement = new UploadPlacement(state, directory);
    repairer = new UploadRepairer(state, log, transport, directory, placement, driverUploads);
    repairThread = Thread.ofVirtual().unstarted(repairer::runRounds);
  }

  static UploadOperations start(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      SnapshotOperations snapshots,
      DriverUploads driverUploads) {
    UploadOperations uploads =
        new UploadOperations(state, log, transport, directory, snapshots, driverUploads);
    uploads.expiryThread.start();
    uploads.repairThread.start();
    return uploads;
  }

  void stopMaintenance() {
    repairThread.interrupt();
    expiryThread.interrupt();
  }

  boolean isPending(String uploadId) {
    return pendingUploads.containsKey(uploadId);
  }

  WorkerDepartures createDepartures() {
    return new WorkerDepartures(
        state, directory, transport, repairer.verifications, this::listPendingGroupIds);
  }

  private Set<String> listPendingGroupIds() {
    Set<String> groupIds = new HashSet<>(pendingUploads.keySet());
    groupIds.addAll(snapshots.listPendingSpoolIds());
    return groupIds;
  }

  /** Throws if {@link #uploadFile} would refuse a new {@code request} before it reads the file. */
  void checkUpload(User caller, UploadRequest request, long quotaBytes) {
    var _ = checkRequest(caller, request, quotaBytes);
    var _ = placement.selectNewWorkers(request.sizeBytes());
  }

  /**
   * Returns the ids of the readers. Throws if {@code request} is invalid, its name is in use, or it
   * exceeds {@code quotaBytes}.
   */
  private synchronized List<String> checkRequest(
      User caller, UploadRequest request, long quotaBytes) {
    Identifiers.checkName("snapshot", request.snapshotName());
    Identifiers.checkRequestId(request.requestId());
    Permissions.checkReaderNames(request.readers());

    if (request.fileName().isEmpty() || request.fileName().length() > MAX_FILE_NAME_LENGTH) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A file name has 1 to " + MAX_FILE_NAME_LENGTH + " characters");
    }
    // No snapshot has the empty digest, so this throws if the name is in use.
    var _ = state.findCreatedSnapshot(request.snapshotName(), "");
    Map<String, Reservation> uploads = new HashMap<>(pendingUploads);
    // At most one upload gets the name, and the others may be abandoned attempts of this one.
    uploads.values().removeIf(upload -> upload.snapshotName().equals(request.snapshotName()));
    boolean hasPendingUpload =
        uploads.values().stream().anyMatch(upload -> upload.owner().equals(caller.id()));
    for (SnapshotView view : state.listSnapshots()) {
      if (view.upload() != null) {
        uploads.put(
            view.upload().id(),
            new Reservation(view.owner(), view.snapshot().name(), view.upload().sizeBytes()));
      }
    }
    uploads.values().removeIf(upload -> !upload.owner().equals(caller.id()));
    long usedBytes = uploads.values().stream().mapToLong(Reservation::sizeBytes).sum();
    if (request.sizeBytes() > quotaBytes - usedBytes
        || uploads.size() >= MAX_UPLOAD_COUNT_PER_USER) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A file of %,d bytes exceeds the upload quota: user '%s' has %,d of %,d bytes in %d of %d files; %sdelete an uploaded snapshot"
              .formatted(
                  request.sizeBytes(),
                  caller.name(),
                  usedBytes,
                  quotaBytes,
                  uploads.size(),
                  MAX_UPLOAD_COUNT_PER_USER,
                  hasPendingUpload ? "wait for the uploads in progress, or " : ""));
    }
    return state.readUsers(users -> users.resolveReaders(request.readers()));
  }

  SnapshotView uploadFile(
      User caller,
      UploadRequest request,
      long quotaBytes,
      InputStream content,
      BooleanSupplier isAbandoned) {
    long earliestMillis = log.clock().getEarliestMillis();
    long latestMillis = log.clock().getLatestMillis();
    Upload upload =
        new Upload(
            Identifiers.generateId(),
            request.fileName(),
            request.sizeBytes(),
            latestMillis + request.lifetimeMillis());
    SnapshotView existing = findUpload(caller, request.snapshotName());
    if (request.requestId() != null && existing != null) {
      return repeatUpload(caller, request, upload, content, existing);
    }
    List<String> readerIds;
    synchronized (this) {
      readerIds = checkRequest(caller, request, quotaBytes);
      pendingUploads.put(
          upload.id(), new Reservation(caller.id(), request.snapshotName(), request.sizeBytes()));
    }
    List<String> selectedIds = List.of();
    List<String> workerIds = new ArrayList<>();
    SnapshotRecord snapshot;
    try {
      selectedIds =
          placement.prepareNewWorkers(
              request.sizeBytes(), UploadTransport.createForListing(transport));
      workerIds.addAll(selectedIds);
      log.submitCommand(new Command.BeginUpload(upload.id()));
      int requiredCount = Math.min(placement.getRequiredCopyCount(), selectedIds.size());
      String digest = copyContent(caller, request, upload, content, workerIds, requiredCount);
      excludeUnreadableCopies(upload, workerIds, requiredCount);
      snapshot =
          new SnapshotRecord(scanUpload(caller, request, upload, workerIds, readerIds), digest)
              .withExpiryDispute(
                  ExpiryDispute.findDispute(
                      earliestMillis, latestMillis, request.lifetimeMillis()));
      Shard shard = snapshot.view().snapshot().shards().getFirst();
      checkCopyCount(
          placement.listStayingHolders(new UploadListings(transport), upload, shard).size());
      if (isAbandoned.getAsBoolean()) {
        throw new KeymineException(
            ErrorCode.CANCELLED, "The client disconnected while its file was scanned");
      }
    } catch (RuntimeException failure) {
      pendingUploads.remove(upload.id());
      workerIds.clear();
      throw failure;
    } finally {
      selectedIds.stream()
          .filter(workerId -> !workerIds.contains(workerId))
          .forEach(workerId -> snapshots.deleteUpload(workerId, upload));
    }
    try {
      log.addSnapshot(snapshot);
    } catch (KeymineException failure) {
      // After any other failure the command may still be committed, so the files must stay.
      if (failure.getCode() == ErrorCode.CONFLICT
          || failure.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        pendingUploads.remove(upload.id());
        workerIds.forEach(workerId -> snapshots.deleteUpload(workerId, upload));
      }
      throw failure;
    }
    pendingUploads.remove(upload.id());
    LOGGER.log(
        Level.INFO,
        "snapshot=%s uploaded by %s to %s"
            .formatted(request.snapshotName(), caller.name(), workerIds));
    return Objects.requireNonNullElse(
        state.findCreatedSnapshot(request.snapshotName(), snapshot.requestDigest()),
        snapshot.view());
  }

  private @Nullable SnapshotView findUpload(User caller, String snapshotName) {
    return state.listSnapshots().stream()
        .filter(view ->
            view.snapshot().name().equals(snapshotName)
                && view.owner().equals(caller.id())
                && view.upload() != null)
        .findAny()
        .orElse(null);
  }

  /**
   * Answers a retry, and replaces the lost copies of {@code existing} with its content. That is
   * written as {@code staged} first, since only its digest tells whether it is the same.
   */
  private SnapshotView repeatUpload(
      User caller,
      UploadRequest request,
      Upload staged,
      InputStream content,
      SnapshotView existing) {
    Upload upload = Objects.requireNonNull(existing.upload());
    Snapshot snapshot = existing.snapshot();
    List<String> liveIds = listLocations(snapshot).stream().filter(directory::isAlive).toList();
    List<String> selectedIds =
        request.sizeBytes() == upload.sizeBytes()
            ? placement.selectWorkers(liveIds, upload.sizeBytes())
            : List.of();
    // The file already counts against the quota.
    pendingUploads.put(staged.id(), new Reservation(caller.id(), request.snapshotName(), 0));
    try {
      log.submitCommand(new Command.BeginUpload(staged.id()));
      List<String> writtenIds = new ArrayList<>(selectedIds);
      String digest = copyContent(caller, request, staged, content, writtenIds, 0);
      SnapshotView current = state.findCreatedSnapshot(request.snapshotName(), digest);
      if (current == null || !current.snapshot().id().equals(snapshot.id())) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, "The snapshot was deleted meanwhile; retry");
      }
      repairer.changeCopies(
          upload.id(), () -> restoreCopies(snapshot, staged, selectedIds, writtenIds));
      return state.getSnapshot(snapshot.name(), snapshot.id());
    } finally {
      pendingUploads.remove(staged.id());
      selectedIds.forEach(workerId -> snapshots.deleteUpload(workerId, staged));
    }
  }

  /** Throws unless enough of {@code selectedIds} have an intact copy afterwards. */
  private void restoreCopies(
      Snapshot snapshot, Upload staged, List<String> selectedIds, List<String> writtenIds) {
    SnapshotView current = state.getSnapshot(snapshot.name(), snapshot.id());
    Upload upload = Objects.requireNonNull(current.upload());
    Shard shard = snapshot.shards().getFirst();
    List<String> intactIds = new ArrayList<>();
    for (String workerId : selectedIds) {
      if (restoreCopy(workerId, writtenIds.contains(workerId) ? staged : null, upload, shard)) {
        intactIds.add(workerId);
      }
    }
    List<String> listedIds = listLocations(current.snapshot());
    if (!listedIds.containsAll(intactIds)) {
      log.submitCommand(
          new Command.SetUploadWorkers(
              snapshot.name(),
              snapshot.id(),
              Stream.concat(listedIds.stream(), intactIds.stream()).distinct().toList(),
              0));
    }
    checkCopyCount(intactIds.size());
  }

  private static List<String> listLocations(Snapshot snapshot) {
    return snapshot.shards().getFirst().locations().stream().map(ShardLocation::workerId).toList();
  }

  /** Returns whether the worker has an intact copy of {@code upload} afterwards. */
  private boolean restoreCopy(
      String workerId, @Nullable Upload staged, Upload upload, Shard shard) {
    try {
      if (isVerifiedIntact(workerId, upload, shard)) {
        return true;
      }
      if (staged == null) {
        return false;
      }
      UploadTransport.createForFile(transport, upload)
          .call(workerId, new RestoreUploadFile(staged, upload, shard.checksum()));
      return UploadRepairer.matchesChecksum(transport, workerId, upload, shard);
    } catch (KeymineException failure) {
      LOGGER.log(
          Level.WARNING,
          "upload=%s: cannot restore the copy on %s: %s"
              .formatted(upload.id(), workerId, failure.getMessage()));
      return false;
    }
  }

  private boolean isVerifiedIntact(String workerId, Upload upload, Shard shard) {
    try {
      return UploadRepairer.matchesChecksum(transport, workerId, upload, shard);
    } catch (KeymineException failure) {
      if (failure.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
        throw failure;
      }
      return false;
    }
  }

  private void checkCopyCount(int copyCount) {
    int requiredCount = placement.getRequiredCopyCount();
    if (copyCount < requiredCount) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "The upload needs %d workers, and %d stored it; retry"
              .formatted(requiredCount, copyCount));
    }
  }

  /**
   * Returns a digest of the request and the content, by which a retry is recognized. Removes each
   * worker whose write fails from {@code workerIds}, and fails once fewer than {@code
   * requiredCount} remain.
   */
  private String copyContent(
      User caller,
      UploadRequest request,
      Upload upload,
      InputStream content,
      List<String> workerIds,
      int requiredCount) {
    MessageDigest digest = Identifiers.createDigest();
    String requestId = Objects.requireNonNullElse(request.requestId(), upload.id());
    digest.update(StateCodec.encodeValue(List.of(caller.id(), requestId, request)));
    Transport fileTransport = UploadTransport.createForFile(transport, upload);
    Map<String, CompletableFuture<Acknowledgement>> writes = new HashMap<>();
    Checksum checksum = new Checksum();
    long offset = 0;
    try {
      do {
        byte[] data = new byte[(int) Math.min(CHUNK_BYTES, request.sizeBytes() - offset)];
        if (content.readNBytes(data, 0, data.length) < data.length) {
          throw new EOFException("it is shorter");
        }
        digest.update(data);
        checksum.addBytes(data, 0, data.length);
        // The previous chunk was written while this one was received.
        awaitWrites(writes, workerIds, requiredCount);
        boolean isLast = checksum.getSizeBytes() == request.sizeBytes();
        WriteUploadChunk chunk =
            new WriteUploadChunk(upload, offset, data, isLast ? checksum.formatValue() : null);
        workerIds.forEach(workerId -> writes.put(workerId, fileTransport.send(workerId, chunk)));
        offset += data.length;
      } while (offset < request.sizeBytes());
      if (content.read() >= 0) {
        throw new IOException("it is longer");
      }
    } catch (IOException failure) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The file does not have size_bytes=%d: %s"
              .formatted(request.sizeBytes(), failure.getMessage()),
          failure);
    } finally {
      // A write that overtook the deletion of a failed upload would create its file again.
      writes.values().forEach(write -> write.exceptionally(_ -> Acknowledgement.INSTANCE).join());
    }
    awaitWrites(writes, workerIds, requiredCount);
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Removes from {@code workerIds} each worker that cannot read its copy in time. The scan
   * tolerates no unreadable copy, and has no timeout.
   */
  private void excludeUnreadableCopies(Upload upload, List<String> workerIds, int requiredCount) {
    Transport fileTransport = UploadTransport.createForFile(transport, upload);
    Map<String, CompletableFuture<ComputeChecksum.Result>> reads = new HashMap<>();
    for (String workerId : workerIds) {
      reads.put(workerId, fileTransport.send(workerId, new ComputeChecksum(upload.getPath())));
    }
    try {
      awaitWrites(reads, workerIds, requiredCount);
    } catch (KeymineException failure) {
      if (failure.getCode() == ErrorCode.CANCELLED) {
        throw failure;
      }
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Fewer than %d workers can read their copy of the file; retry: %s"
              .formatted(requiredCount, failure.getMessage()),
          failure);
    }
  }

  private static <R> void awaitWrites(
      Map<String, CompletableFuture<R>> writes, List<String> workerIds, int requiredCount) {
    for (Map.Entry<String, CompletableFuture<R>> write : Map.copyOf(writes).entrySet()) {
      String workerId = write.getKey();
      try {
        Futures.await(write.getValue());
      } catch (KeymineException failure) {
        workerIds.remove(workerId);
        if (workerIds.size() < requiredCount) {
          throw failure.getCode() == ErrorCode.STATE_LOST
              ? new KeymineException(
                  ErrorCode.UNAVAILABLE, workerId + ": " + failure.getMessage(), failure)
              : failure;
        }
        LOGGER.log(
            Level.WARNING,
            "worker=%s cannot store an upload: %s".formatted(workerId, failure.getMessage()));
      }
      writes.remove(workerId);
    }
  }

  private SnapshotView scanUpload(
      User caller,
      UploadRequest request,
      Upload upload,
      List<String> workerIds,
      List<String> readerIds) {
    List<ShardLocation> locations =
        workerIds.stream().map(workerId -> new ShardLocation(workerId, upload.getPath())).toList();
    Snapshot snapshot;
    try {
      snapshot =
          snapshots.scanShards(
              caller,
              SnapshotDefinition.ofManifest(
                  request.snapshotName(),
                  List.of(new SnapshotDefinition.ManifestShard(upload.fileName(), locations)),
                  request.inputOptions()));
    } catch (KeymineException failure) {
      if (failure.getCode() == ErrorCode.INVALID_INPUT && !hasEqualCopies(upload, workerIds)) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, "A worker lost its copy of the file; retry", failure);
      }
      // Where a copy is stored means nothing to the user.
      String location = "(^\\S+: )?" + Pattern.quote(upload.getPath());
      throw new KeymineException(
          failure.getCode(),
          String.valueOf(failure.getMessage())
              .replaceAll(location, Matcher.quoteReplacement(upload.fileName())),
          failure);
    }
    return new SnapshotView(
        snapshot,
        caller.id(),
        readerIds,
        SnapshotOperations.selectCreateTimeMillis(state, log.clock().getTimeMillis()),
        upload);
  }

  /** A disk may fail during the scan, and a new leader deletes the uploads that this one began. */
  private boolean hasEqualCopies(Upload upload, List<String> workerIds) {
    try {
      return workerIds.stream()
              .map(workerId ->
                  UploadTransport.createForFile(transport, upload)
                      .call(workerId, new ComputeChecksum(upload.getPath()))
                      .checksum())
              .distinct()
              .count()
          == 1;
    } catch (KeymineException unreadable) {
      return false;
    }
  }

  void checkRemoval(String workerId) {
    LastUploadCopies.checkRemoval(transport, state.listSnapshots(), workerId);
  }

  private void runExpiry() {
    try {
      while (true) {
        Thread.sleep(EXPIRY_INTERVAL);
        state.listSnapshotRecords().forEach(this::correctExpiry);
        state.listSnapshotRecords().forEach(this::deleteIfExpired);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void correctExpiry(SnapshotRecord stored) {
    ExpiryDispute dispute = stored.expiryDispute();
    if (dispute != null && dispute.isStartRefuted(log.clock()) && !state.isRestoring()) {
      try {
        log.submitCommand(dispute.createCorrection(stored.view().snapshot(), log.clock()));
      } catch (KeymineException failure) {
        LOGGER.log(Level.DEBUG, "Cannot correct an expiry yet: " + failure.getMessage());
      }
    }
  }

  private void deleteIfExpired(SnapshotRecord stored) {
    SnapshotView view = stored.view();
    if (view.upload() != null
        && view.upload().expireTimeMillis() <= log.clock().getEarliestMillis()
        && (stored.expiryDispute() == null || !stored.expiryDispute().isStartRefuted(log.clock()))
        && !UploadRepairer.isInUse(state, view.snapshot())
        && !Thread.currentThread().isInterrupted()) {
      try {
        // The end of a restore records the earlier deletions, which this one must follow.
        state.checkRestoreFinished("no upload expires");
        snapshots.deleteSnapshot(
            User.ADMIN, view.snapshot().name(), view.snapshot().id(), /* onlyIfUnused= */ false);
      } catch (KeymineException failure) {
        LOGGER.log(Level.DEBUG, "Cannot delete an expired upload yet: " + failure.getMessage());
      }
    }
  }
}
