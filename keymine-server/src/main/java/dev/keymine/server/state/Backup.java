package dev.keymine.server.state;

import dev.keymine.api.RowAccess;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that a backup holds. Its field names are the backup's format.
 *
 * @param jobs final jobs only
 */
public record Backup(
    String id, List<SnapshotRecord> snapshots, List<JobRecord> jobs, Settings settings) {
  /** What a restore applies last, so that no user has access to an incomplete state. */
  public record Settings(
      List<UserRecord> users,
      Map<String, SnapshotAccess> deletedSnapshots,
      int declaredWorkerCount,
      List<RowAccess> auditLog,
      @Nullable LegacySeriesHistory seriesHistory,
      @Nullable List<SeriesRecord> series) {
    /**
     * Omits {@code storedEntries}, which a cluster keeps when its snapshots and jobs are deleted.
     */
    public Settings omitAuditEntries(Set<RowAccess> storedEntries) {
      return new Settings(
          users,
          deletedSnapshots,
          declaredWorkerCount,
          auditLog.stream().filter(entry -> !storedEntries.contains(entry)).toList(),
          seriesHistory,
          series);
    }
  }

  /**
   * The restore that a cluster has begun or finished.
   *
   * @param exclusive whether the cluster refuses backups and changes until it has finished. Null if
   *     release 0.3.0 began it, which refused nothing, so that the cluster may have been used since
   */
  record Restore(String backupId, boolean finished, @Nullable Boolean exclusive) {
    /**
     * Returns whether a {@code BeginRestore} starts a new restore. One of release 0.3.0, whose
     * {@code nextExclusive} is null, never restarts a finished one.
     */
    boolean isReplacedBy(String nextBackupId, @Nullable Boolean nextExclusive, boolean stateEmpty) {
      return !backupId.equals(nextBackupId) || (nextExclusive != null && finished && stateEmpty);
    }
  }
}
