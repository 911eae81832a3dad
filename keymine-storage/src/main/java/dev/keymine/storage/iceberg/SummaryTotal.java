package dev.keymine.storage.iceberg;

import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.InputErrors;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Compares a manifest list with the file count in its snapshot's summary, since a list that is cut
 * between two blocks is valid Avro. The summary may overstate that count: deleting a file that was
 * added twice subtracts it once, and later snapshots inherit the excess. A list with fewer files
 * therefore passes if it follows from the lists of the snapshot's ancestors.
 */
record SummaryTotal(
    TablePaths paths, IcebergFileIo fileIo, TableMetadata metadata, ManifestContent content) {
  /** The live files of a snapshot's manifest list, and those that it marks as just deleted. */
  private record FileCounts(long liveCount, long deletedCount) {}

  void checkSnapshot(Snapshot snapshot) {
    FileCounts counts = countFiles(snapshot);
    if (counts != null && !followsFromAncestors(snapshot, counts)) {
      throw InputErrors.createInvalidInput(
          paths.resolveLocation(
              Objects.requireNonNullElse(
                  snapshot.manifestListLocation(), paths.recordedDirectory() + "/metadata")),
          "the manifest list is truncated: the snapshot records %s=%d, but its manifests have %d, and no earlier snapshot explains the difference; restore the list or, if it is whole, pass a copy of the metadata file with %1$s=%3$d"
              .formatted(
                  getTotalProperty(), getCount(snapshot, getTotalProperty()), counts.liveCount()));
    }
  }

  private boolean followsFromAncestors(Snapshot snapshot, FileCounts snapshotCounts) {
    boolean isData = content == ManifestContent.DATA;
    Snapshot child = snapshot;
    FileCounts counts = snapshotCounts;
    // The bound ends a cycle of parent ids in corrupt metadata.
    for (int depth = 0; depth < metadata.snapshots().size(); depth++) {
      if (counts.liveCount() >= getCount(child, getTotalProperty())) {
        return true;
      }
      long addedCount =
          getCount(
              child,
              isData ? SnapshotSummary.ADDED_FILES_PROP : SnapshotSummary.ADDED_DELETE_FILES_PROP);
      Snapshot parent = child.parentId() == null ? null : metadata.snapshot(child.parentId());
      FileCounts parentCounts = parent != null && hasList(parent) ? countFiles(parent) : null;
      if (parent == null || parentCounts == null) {
        // The origin of the excess has expired. Two lists that agree show that neither is cut,
        // unless both have lost all their manifests.
        return depth > 0
            && counts.liveCount() >= addedCount
            && !child.allManifests(fileIo).isEmpty();
      }
      long deletedCount =
          getCount(
              child,
              isData
                  ? SnapshotSummary.DELETED_FILES_PROP
                  : SnapshotSummary.REMOVED_DELETE_FILES_PROP);
      if (counts.liveCount()
          < parentCounts.liveCount() + addedCount - Math.max(deletedCount, counts.deletedCount())) {
        return false;
      }
      child = parent;
      counts = parentCounts;
    }
    return false;
  }

  /** A copy of a table may have only the files of its current snapshot. */
  private boolean hasList(Snapshot snapshot) {
    String location = snapshot.manifestListLocation();
    return location != null && paths.store().findFile(paths.resolveLocation(location)) != null;
  }

  /** Returns null if the list has no counts. */
  private @Nullable FileCounts countFiles(Snapshot snapshot) {
    List<ManifestFile> manifests = snapshot.allManifests(fileIo);
    if (!manifests.stream().allMatch(ManifestValidation::hasCounts)) {
      return null;
    }
    long liveCount = 0;
    long deletedCount = 0;
    for (ManifestFile manifest : manifests) {
      if (manifest.content() == content) {
        liveCount += ManifestValidation.countLiveFiles(manifest);
        if (Objects.equals(manifest.snapshotId(), snapshot.snapshotId())) {
          deletedCount += manifest.deletedFilesCount();
        }
      }
    }
    return new FileCounts(liveCount, deletedCount);
  }

  private String getTotalProperty() {
    return content == ManifestContent.DATA
        ? SnapshotSummary.TOTAL_DATA_FILES_PROP
        : SnapshotSummary.TOTAL_DELETE_FILES_PROP;
  }

  /** Returns 0 if the summary lacks {@code property}. */
  private static long getCount(Snapshot snapshot, String property) {
    return snapshot.summary() == null
        ? 0
        : Long.parseLong(snapshot.summary().getOrDefault(property, "0"));
  }
}
