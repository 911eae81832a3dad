package dev.keymine.server.service;

import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.FreeDiskSpace;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Decides how many copies an upload needs, and which workers store them. */
record UploadPlacement(ClusterState state, WorkerDirectory directory) {
  private static final int TARGET_COPY_COUNT = 3;
  private static final int MIN_COPY_COUNT = 2;

  /** Returns how many copies must be synced before an upload is acknowledged. */
  int getRequiredCopyCount() {
    return Math.clamp(
        Math.max(state.listWorkers().size(), state.getDeclaredWorkerCount()), 1, MIN_COPY_COUNT);
  }

  /**
   * Returns how many copies replace the coordinators' file of a restored upload. The workers
   * register one by one after a restore, so only a confirmed size shows that no second will come.
   */
  int getRestoredCopyCount() {
    return state.getConfirmedWorkerCount() == 0 ? MIN_COPY_COUNT : getRequiredCopyCount();
  }

  /** Returns the workers for a new file, or throws if there are too few. */
  List<String> selectNewWorkers(long sizeBytes) {
    int requiredCount = getRequiredCopyCount();
    Set<String> leavingIds = directory.listLeavingIds();
    long liveCount = listLiveWorkers().stream().filter(id -> !leavingIds.contains(id)).count();
    // A new leader would otherwise use only the first workers that it hears.
    if (liveCount < TARGET_COPY_COUNT
        && state.listWorkers().stream()
            .anyMatch(worker ->
                directory.getLiveness(worker.registration().getWorkerId())
                    == WorkerDirectory.Liveness.UNKNOWN)) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "The workers have not reached the leader yet");
    }
    if (liveCount < requiredCount) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Too few workers are up to store the upload: it needs %d workers, and has %d"
              .formatted(requiredCount, liveCount));
    }
    List<String> selectedIds = selectWorkers(List.of(), sizeBytes, leavingIds);
    if (selectedIds.size() < requiredCount) {
      for (String workerId : listLiveWorkers()) {
        WorkerReport report = directory.findReport(workerId);
        if (report != null && report.diskTotalBytes() == 0) {
          throw new KeymineException(
              ErrorCode.UNAVAILABLE,
              "Worker '" + workerId + "' cannot measure its free disk space");
        }
      }
      throw createFullFailure(sizeBytes, selectedIds);
    }
    return selectedIds;
  }

  /**
   * As {@link #selectNewWorkers}, but makes those that lack the free space evict, and replaces
   * those whose cache is in use.
   */
  List<String> prepareNewWorkers(long sizeBytes, Transport transport) {
    Set<String> excludedIds = new HashSet<>(directory.listLeavingIds());
    List<String> selectedIds = selectNewWorkers(sizeBytes);
    while (true) {
      List<String> fullIds =
          selectedIds.stream().filter(id -> !tryFreeSpace(id, sizeBytes, transport)).toList();
      if (fullIds.isEmpty()) {
        return selectedIds;
      }
      excludedIds.addAll(fullIds);
      selectedIds = selectWorkers(selectedIds, sizeBytes, excludedIds);
      if (selectedIds.size() < getRequiredCopyCount()) {
        throw createFullFailure(sizeBytes, selectedIds);
      }
    }
  }

  /** A worker that does not answer stays selected, so that its write names the failure. */
  private boolean tryFreeSpace(String workerId, long sizeBytes, Transport transport) {
    WorkerReport report = directory.findReport(workerId);
    try {
      return (report != null && report.diskFreeBytes() > sizeBytes)
          || transport.call(workerId, new FreeDiskSpace(sizeBytes)).hasRoom();
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      return true;
    }
  }

  private KeymineException createFullFailure(long sizeBytes, List<String> selectedIds) {
    return new KeymineException(
        ErrorCode.DISK_FULL,
        "The upload needs %d workers with %,d bytes of free disk space, and has %d"
            .formatted(getRequiredCopyCount(), sizeBytes, selectedIds.size()));
  }

  /**
   * Returns the workers that should have a file, on as many hosts as possible. Prefers {@code
   * holderIds}, in their order, to the live workers that have {@code sizeBytes} of free space.
   */
  List<String> selectWorkers(List<String> holderIds, long sizeBytes) {
    return selectWorkers(holderIds, sizeBytes, Set.of());
  }

  /** The same, without {@code excludedIds}. */
  List<String> selectWorkers(List<String> holderIds, long sizeBytes, Set<String> excludedIds) {
    Set<String> candidateIds = new LinkedHashSet<>(holderIds);
    candidateIds.addAll(listTargets(sizeBytes));
    candidateIds.removeAll(excludedIds);
    List<String> selectedIds = new ArrayList<>();
    List<String> hosts = new ArrayList<>();
    while (selectedIds.size() < TARGET_COPY_COUNT && !candidateIds.isEmpty()) {
      String workerId =
          candidateIds.stream()
              .filter(id -> !hosts.contains(getHost(id)))
              .findFirst()
              .orElseGet(candidateIds.iterator()::next);
      candidateIds.remove(workerId);
      selectedIds.add(workerId);
      hosts.add(getHost(workerId));
    }
    return selectedIds;
  }

  /**
   * Returns the workers of {@code shard} whose copies count towards its acknowledgement. One that
   * begins to leave afterwards waits while {@code upload} is pending, and then hands it over.
   */
  List<String> listStayingHolders(UploadListings listings, Upload upload, Shard shard) {
    return shard.locations().stream()
        .map(ShardLocation::workerId)
        .filter(id -> directory.isStaying(id) && listings.findFile(id, upload.id()) != null)
        .toList();
  }

  /** Returns the live workers in random order, the draining ones last. */
  List<String> listLiveWorkers() {
    List<WorkerRecord> workers = new ArrayList<>(state.listWorkers());
    Set<String> leavingIds = directory.listLeavingIds();
    Collections.shuffle(workers);
    return workers.stream()
        .sorted(
            Comparator.comparing(worker ->
                worker.draining() || leavingIds.contains(worker.registration().getWorkerId())))
        .map(worker -> worker.registration().getWorkerId())
        .filter(directory::isAlive)
        .toList();
  }

  /** A worker that must evict from its cache comes last, since a job may be using that. */
  private List<String> listTargets(long sizeBytes) {
    List<String> freeIds = new ArrayList<>();
    List<String> evictingIds = new ArrayList<>();
    for (String workerId : listLiveWorkers()) {
      WorkerReport report = directory.findReport(workerId);
      if (report != null
          && report.diskTotalBytes() > 0
          && report.diskFreeBytes() + report.cachedBytes() > sizeBytes) {
        (report.diskFreeBytes() > sizeBytes ? freeIds : evictingIds).add(workerId);
      }
    }
    freeIds.addAll(evictingIds);
    return freeIds;
  }

  private String getHost(String workerId) {
    WorkerRegistration registration = state.findRegistration(workerId);
    return registration == null ? "" : registration.host();
  }
}
