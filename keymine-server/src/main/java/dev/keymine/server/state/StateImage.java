package dev.keymine.server.state;

import dev.keymine.api.RowAccess;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of a Raft snapshot of {@link ClusterState}. */
record StateImage(
    long version,
    @Nullable TermHistory termHistory,
    List<WorkerRecord> workers,
    List<UserRecord> users,
    List<SnapshotRecord> snapshots,
    List<JobRecord> jobs,
    int declaredWorkerCount,
    @Nullable Map<String, SnapshotAccess> deletedSnapshots,
    @Nullable List<RowAccess> auditLog,
    @Nullable RestoreStatus restore,
    @Nullable List<String> knownUploadIds,
    @Nullable List<String> unfinishedUploadIds,
    @Nullable LegacySeriesHistory seriesHistory,
    @Nullable List<SeriesRecord> series,
    @Nullable Boolean sizeUnconfirmed,
    @Nullable List<String> revokedUserNames,
    @Nullable List<ClockDispute> clockDisputes,
    @Nullable Map<String, String> executedRequests) {
  /** For the image of a running state, whose components are all present. */
  Backup createBackup(String backupId, Map<String, SnapshotAccess> accessBySnapshotId) {
    return new Backup(
        backupId,
        snapshots,
        jobs.stream().filter(job -> job.state().isFinal()).toList(),
        new Backup.Settings(
            users,
            accessBySnapshotId,
            declaredWorkerCount,
            Objects.requireNonNull(auditLog),
            seriesHistory,
            series,
            revokedUserNames,
            clockDisputes),
        /* hasUploadFiles= */ false,
        Objects.requireNonNull(termHistory).listEpochs());
  }
}
