package dev.keymine.server.service;

import dev.keymine.api.cluster.User;
import dev.keymine.api.cluster.WorkerReport;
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
import dev.keymine.server.protocol.WriteUploadChunk;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateCodec;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Copies uploaded files to workers, makes snapshots of them, and deletes them when they expire. */
final class UploadOperations {
  static final int REPLICA_COUNT = 2;
  static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_FILE_NAME_LENGTH = 255;
  private static final int MAX_UPLOAD_COUNT_PER_USER = 1_000;
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
  private static final System.Logger LOGGER = System.getLogger(UploadOperations.class.getName());

  private record Reservation(String owner, long sizeBytes) {}

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final SnapshotOperations snapshots;
  private final Thread expiryThread = Thread.ofVirtual().unstarted(this::runExpiry);
  private final Thread repairThread;

  /** The uploads that are not in the state, but may get there, by id. */
  private final Map<String, Reservation> pendingUploads = new ConcurrentHashMap<>();

  private UploadOperations(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      SnapshotOperations snapshots) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    this.snapshots = snapshots;
    repairThread =
        Thread.ofVirtual()
            .unstarted(
                new UploadRepairer(state, log, transport, directory, this::listTargets)::runRounds);
  }

  static UploadOperations start(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      SnapshotOperations snapshots) {
    UploadOperations uploads = new UploadOperations(state, log, transport, directory, snapshots);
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

  /** Throws if {@code request} is invalid, its name is in use, or it exceeds {@code quotaBytes}. */
  synchronized void checkUpload(User caller, UploadRequest request, long quotaBytes) {
    Identifiers.checkName("snapshot", request.snapshotName());
    Identifiers.checkRequestId(request.requestId());
    Permissions.checkReaderNames(request.readers());
    Permissions.checkReadersExist(request.readers(), state.listUsers());
    if (request.fileName().isEmpty() || request.fileName().length() > MAX_FILE_NAME_LENGTH) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A file name has 1 to " + MAX_FILE_NAME_LENGTH + " characters");
    }
    // No snapshot has the empty digest, so this throws if the name is in use.
    var _ = state.findCreatedSnapshot(request.snapshotName(), "");
    Map<String, Reservation> uploads = new HashMap<>(pendingUploads);
    for (SnapshotView view : state.listSnapshots()) {
      if (view.upload() != null) {
        uploads.put(view.upload().id(), new Reservation(view.owner(), view.upload().sizeBytes()));
      }
    }
    uploads.values().removeIf(upload -> !upload.owner().equals(caller.name()));
    long usedBytes = uploads.values().stream().mapToLong(Reservation::sizeBytes).sum();
    if (request.sizeBytes() > quotaBytes - usedBytes
        || uploads.size() >= MAX_UPLOAD_COUNT_PER_USER) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A file of %,d bytes exceeds the upload quota: user '%s' has %,d of %,d bytes in %d of %d files; delete an uploaded snapshot"
              .formatted(
                  request.sizeBytes(),
                  caller.name(),
                  usedBytes,
                  quotaBytes,
                  uploads.size(),
                  MAX_UPLOAD_COUNT_PER_USER));
    }
  }

  SnapshotView uploadFile(
      User caller,
      UploadRequest request,
      long quotaBytes,
      InputStream content,
      BooleanSupplier isAbandoned) {
    Upload upload =
        new Upload(
            Identifiers.generateId(),
            request.fileName(),
            request.sizeBytes(),
            System.currentTimeMillis() + request.lifetimeMillis());
    if (request.requestId() != null && hasUpload(caller, request.snapshotName())) {
      // A retry, if the content is the same too.
      String digest = copyContent(caller, request, upload, content, List.of());
      SnapshotView existing = state.findCreatedSnapshot(request.snapshotName(), digest);
      if (existing == null) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, "The snapshot was deleted meanwhile; retry");
      }
      return existing;
    }
    List<String> workerIds = selectWorkers(request.sizeBytes());
    synchronized (this) {
      checkUpload(caller, request, quotaBytes);
      pendingUploads.put(upload.id(), new Reservation(caller.name(), request.sizeBytes()));
    }
    SnapshotRecord snapshot;
    try {
      log.submitCommand(new Command.BeginUpload(upload.id()));
      String digest = copyContent(caller, request, upload, content, workerIds);
      snapshot = new SnapshotRecord(scanUpload(caller, request, upload, workerIds), digest);
      if (isAbandoned.getAsBoolean()) {
        throw new KeymineException(
            ErrorCode.CANCELLED, "The client disconnected while its file was scanned");
      }
    } catch (RuntimeException failure) {
      pendingUploads.remove(upload.id());
      workerIds.forEach(workerId -> snapshots.deleteUpload(workerId, upload));
      throw failure;
    }
    try {
      log.submitCommand(new Command.AddSnapshot(snapshot));
    } catch (KeymineException failure) {
      // After any other failure the command may still be committed, so the files must stay.
      if (failure.getCode() == ErrorCode.CONFLICT) {
        pendingUploads.remove(upload.id());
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

  private boolean hasUpload(User caller, String snapshotName) {
    return state.listSnapshots().stream()
        .anyMatch(view ->
            view.snapshot().name().equals(snapshotName)
                && view.owner().equals(caller.name())
                && view.upload() != null);
  }

  /** Returns the live workers that have the space, in random order, the draining ones last. */
  private List<String> listTargets(long sizeBytes) {
    List<WorkerRecord> workers = new ArrayList<>(state.listWorkers());
    Collections.shuffle(workers);
    return workers.stream()
        .sorted(Comparator.comparing(WorkerRecord::draining))
        .map(worker -> worker.registration().getWorkerId())
        .filter(directory::isAlive)
        .filter(workerId -> {
          WorkerReport report = directory.findReport(workerId);
          return report != null && report.diskFreeBytes() > sizeBytes;
        })
        .toList();
  }

  private List<String> selectWorkers(long sizeBytes) {
    int liveCount = directory.countLiveWorkers();
    // A new leader would otherwise store a single copy on the first worker that it hears.
    boolean awaitsWorkers =
        state.listWorkers().stream()
            .anyMatch(worker ->
                directory.getLiveness(worker.registration().getWorkerId())
                    == WorkerDirectory.Liveness.UNKNOWN);
    if (liveCount == 0 || (liveCount < REPLICA_COUNT && awaitsWorkers)) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "Too few workers are up to store the upload");
    }
    List<String> selectedIds = listTargets(sizeBytes).stream().limit(REPLICA_COUNT).toList();
    if (selectedIds.isEmpty()) {
      throw new KeymineException(
          ErrorCode.DISK_FULL, "No worker has %,d bytes of free disk space".formatted(sizeBytes));
    }
    return selectedIds;
  }

  /** Returns a digest of the request and the content, by which a retry is recognized. */
  private String copyContent(
      User caller,
      UploadRequest request,
      Upload upload,
      InputStream content,
      List<String> workerIds) {
    MessageDigest digest = Identifiers.createDigest();
    String requestId = Objects.requireNonNullElse(request.requestId(), upload.id());
    digest.update(StateCodec.encodeValue(List.of(caller.name(), requestId, request)));
    List<CompletableFuture<Acknowledgement>> writes = List.of();
    long offset = 0;
    try {
      do {
        byte[] data = new byte[(int) Math.min(CHUNK_BYTES, request.sizeBytes() - offset)];
        if (content.readNBytes(data, 0, data.length) < data.length) {
          throw new EOFException("it is shorter");
        }
        digest.update(data);
        // The previous chunk was written while this one was received.
        writes.forEach(Futures::await);
        WriteUploadChunk chunk = new WriteUploadChunk(upload, offset, data);
        writes = workerIds.stream().map(workerId -> transport.send(workerId, chunk)).toList();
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
      writes.forEach(write -> write.exceptionally(_ -> Acknowledgement.INSTANCE).join());
    }
    writes.forEach(Futures::await);
    return HexFormat.of().formatHex(digest.digest());
  }

  private SnapshotView scanUpload(
      User caller, UploadRequest request, Upload upload, List<String> workerIds) {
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
        snapshot, caller.name(), request.readers(), System.currentTimeMillis(), upload);
  }

  /** A disk may fail during the scan, and a new leader deletes the uploads that this one began. */
  private boolean hasEqualCopies(Upload upload, List<String> workerIds) {
    try {
      return workerIds.stream()
              .map(workerId ->
                  transport.call(workerId, new ComputeChecksum(upload.getPath())).checksum())
              .distinct()
              .count()
          == 1;
    } catch (KeymineException unreadable) {
      return false;
    }
  }

  private void runExpiry() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Futures.sleep(EXPIRY_INTERVAL);
        for (SnapshotView view : state.listSnapshots()) {
          if (view.upload() != null
              && view.upload().expireTimeMillis() <= System.currentTimeMillis()
              && state.getActiveJobs().jobs().stream()
                  .noneMatch(job -> job.submission().snapshotId().equals(view.snapshot().id()))) {
            snapshots.deleteSnapshot(User.ADMIN, view.snapshot().name(), view.snapshot().id());
          }
        }
      } catch (KeymineException failure) {
        LOGGER.log(Level.DEBUG, "Cannot delete an expired upload yet: " + failure.getMessage());
      }
    }
  }
}
