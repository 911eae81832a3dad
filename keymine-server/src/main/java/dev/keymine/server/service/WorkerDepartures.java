package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Transport;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.AnnounceDeparture;
import dev.keymine.server.protocol.ListUploads;
import dev.keymine.server.protocol.StoredUpload;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leaving worker whether a job or an upload still needs it. The scheduler moves its
 * drivers, each driver copies its rows, and the {@link UploadRepairer} its uploads.
 */
record WorkerDepartures(ClusterState state, WorkerDirectory directory, Transport transport) {
  AnnounceDeparture.Reply handleAnnouncement(AnnounceDeparture request) {
    directory.recordDeparture(request.registration());
    String workerId = request.registration().getWorkerId();
    for (JobRecord job : state.getActiveJobs().jobs()) {
      if (needsWorker(job, workerId)) {
        return new AnnounceDeparture.Reply("job " + job.getId() + " needs it");
      }
    }
    return new AnnounceDeparture.Reply(findOnlyUploadCopy(workerId));
  }

  private boolean needsWorker(JobRecord job, String workerId) {
    if (job.state() == JobState.RUNNING) {
      if (job.getPlacement().workerId().equals(workerId)) {
        return true;
      }
      if (directory.listReleasedIds(job).contains(workerId)) {
        return false;
      }
    }
    JobSnapshots snapshots = state.findSnapshots(job.submission());
    boolean readsFiles = job.submission().options().readsRowValues();
    return snapshots != null
        && snapshots.listSnapshots().stream()
            .anyMatch(snapshot -> mayHoldRows(workerId, snapshot, readsFiles));
  }

  /** Any worker can read a shared file, but only some have its codes. */
  private boolean mayHoldRows(String workerId, Snapshot snapshot, boolean readsFiles) {
    if (snapshot.hasSharedFiles()) {
      return !readsFiles;
    }
    return listHolderIds(snapshot).anyMatch(workerId::equals)
        || (!readsFiles
            && directory.listSegments(snapshot.id()).stream()
                .anyMatch(splitsByWorker -> splitsByWorker.containsKey(workerId)));
  }

  /** Returns null if no upload depends on the worker, or no other worker could take one. */
  private @Nullable String findOnlyUploadCopy(String workerId) {
    if (!directory.hasStayingWorker()) {
      return null;
    }
    Map<String, List<String>> listings = new HashMap<>();
    for (SnapshotView view : state.listSnapshots()) {
      List<Upload> uploads = view.listUploads();
      for (int i = 0; i < uploads.size(); i++) {
        String uploadId = uploads.get(i).id();
        List<String> holderIds =
            view.snapshot().shards().get(i).locations().stream()
                .map(ShardLocation::workerId)
                .toList();
        // The manifest still lists a worker that has just returned with an empty disk.
        if (holderIds.contains(workerId)
            && holderIds.stream()
                .filter(directory::isStaying)
                .noneMatch(
                    id -> listings.computeIfAbsent(id, this::listUploadIds).contains(uploadId))) {
          return "it has the only copy of upload " + uploadId;
        }
      }
    }
    return null;
  }

  private List<String> listUploadIds(String workerId) {
    try {
      return UploadTransport.createForListing(transport)
          .call(workerId, new ListUploads())
          .uploads()
          .stream()
          .map(StoredUpload::id)
          .toList();
    } catch (KeymineException e) {
      return List.of();
    }
  }

  private static Stream<String> listHolderIds(Snapshot snapshot) {
    return snapshot.shards().stream()
        .flatMap(shard -> shard.locations().stream())
        .map(ShardLocation::workerId);
  }
}
