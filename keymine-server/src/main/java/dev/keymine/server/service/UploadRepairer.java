package dev.keymine.server.service;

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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the copies of uploads that are missing, corrupt or on a dead worker. Not thread-safe.
 */
final class UploadRepairer {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);

  /** A copy on a dead worker still counts for this long, so that a quick restart copies nothing. */
  private static final Duration ABSENCE_GRACE = Duration.ofSeconds(10);

  private static final Duration VERIFICATION_INTERVAL = Duration.ofDays(1);
  private static final System.Logger LOGGER = System.getLogger(UploadRepairer.class.getName());

  /** A file as one worker process lists it. Any change of these makes it a new copy to verify. */
  private record Copy(String incarnation, StoredUpload file) {}

  private record Verification(boolean intact, long timeNanos) {}

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final WorkerDirectory directory;
  private final LongFunction<List<String>> listTargets;
  private final Map<Copy, Verification> verifications = new HashMap<>();
  private final Map<String, Long> absenceStartNanos = new HashMap<>();

  /** The replies of the current round, by worker id and upload id; empty without a reply. */
  private final Map<String, Optional<Map<String, StoredUpload>>> listings = new HashMap<>();

  /** {@code listTargets} returns the workers that can store a file of that size, best first. */
  UploadRepairer(
      ClusterState state,
      TermLog log,
      Transport transport,
      WorkerDirectory directory,
      LongFunction<List<String>> listTargets) {
    this.state = state;
    this.log = log;
    this.transport = transport;
    this.directory = directory;
    this.listTargets = listTargets;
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

  private void runRound() {
    listings.clear();
    verifications
        .values()
        .removeIf(each -> System.nanoTime() - each.timeNanos() > VERIFICATION_INTERVAL.toNanos());
    for (SnapshotView view : state.listSnapshots()) {
      try {
        if (view.upload() != null && !Thread.currentThread().isInterrupted()) {
          repairUpload(view.snapshot(), view.upload());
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
    List<String> intactIds = new ArrayList<>();
    // These stay in the manifest, since their copies may return.
    List<String> absentIds = new ArrayList<>();
    for (String workerId : listedIds) {
      WorkerRegistration worker = state.findRegistration(workerId);
      Optional<Map<String, StoredUpload>> files =
          listings.computeIfAbsent(workerId, this::listUploads);
      if (worker == null || files.isEmpty()) {
        absentIds.add(workerId);
      } else if (isIntact(worker, files.get().get(upload.id()), upload, shard)) {
        intactIds.add(workerId);
      }
    }
    if (intactIds.isEmpty()) {
      return;
    }
    if (intactIds.size() < UploadOperations.REPLICA_COUNT
        && absentIds.stream().allMatch(this::isLost)) {
      String sourceId = intactIds.getFirst();
      Optional<String> targetId =
          listTargets.apply(upload.sizeBytes()).stream()
              .filter(id -> !id.equals(sourceId) && !absentIds.contains(id))
              .findFirst();
      if (targetId.isEmpty()) {
        return;
      }
      copyFile(upload, shard, sourceId, targetId.get());
      intactIds.add(targetId.get());
      LOGGER.log(Level.INFO, "snapshot=%s copied to %s".formatted(snapshot.name(), targetId.get()));
    }
    List<String> keptIds =
        Stream.concat(intactIds.stream().limit(UploadOperations.REPLICA_COUNT), absentIds.stream())
            .toList();
    if (!Set.copyOf(keptIds).equals(Set.copyOf(listedIds))) {
      log.submitCommand(new Command.SetUploadWorkers(snapshot.name(), snapshot.id(), keptIds));
      listedIds.stream()
          .filter(id -> !keptIds.contains(id))
          .forEach(id -> transport.call(id, new DeleteUpload(upload.id())));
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
    long nowNanos = System.nanoTime();
    return state.findRegistration(workerId) == null
        || nowNanos - absenceStartNanos.getOrDefault(workerId, nowNanos) > ABSENCE_GRACE.toNanos();
  }

  private boolean isIntact(
      WorkerRegistration worker, @Nullable StoredUpload file, Upload upload, Shard shard) {
    return file != null
        && file.sizeBytes() == upload.sizeBytes()
        && verifications
            .computeIfAbsent(
                new Copy(worker.incarnation(), file),
                _ ->
                    new Verification(
                        matchesChecksum(worker.getWorkerId(), upload, shard), System.nanoTime()))
            .intact();
  }

  private boolean matchesChecksum(String workerId, Upload upload, Shard shard) {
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
    if (!matchesChecksum(targetId, upload, shard)) {
      // The source may have been damaged since its verification.
      verifications.keySet().removeIf(copy -> copy.file().id().equals(upload.id()));
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The copy from %s to %s has a wrong checksum".formatted(sourceId, targetId));
    }
  }
}
