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
 * @param hasUploadFiles whether the archive has the file of each upload
 * @param epochs those that led to this state, and which a restore ends; null before release 0.5.0
 */
public record Backup(
    String id,
    List<SnapshotRecord> snapshots,
    List<JobRecord> jobs,
    Settings settings,
    boolean hasUploadFiles,
    @Nullable List<String> epochs) {
  /** What a restore applies last, so that no user has access to an incomplete state. */
  public record Settings(
      List<UserRecord> users,
      Map<String, SnapshotAccess> deletedSnapshots,
      int declaredWorkerCount,
      List<RowAccess> auditLog,
      @Nullable LegacySeriesHistory seriesHistory,
      @Nullable List<SeriesRecord> series,
      @Nullable List<String> revokedUserNames) {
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
          series,
          revokedUserNames);
    }
  }
}
