package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.store.CacheFile;
import dev.keymine.engine.job.JobTag;
import dev.keymine.storage.file.DiskUse;
import dev.keymine.storage.file.SharedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The scans in progress for new snapshots. When the cache has nothing else to evict, the snapshot
 * whose scans use the most of it is refused, and not the writer that happens to be next.
 * Thread-safe.
 */
final class SnapshotScans {
  private final SharedDisk disk;

  @GuardedBy("this")
  private final Map<CacheFile, JobTag> tagsByFile = new HashMap<>();

  SnapshotScans(SharedDisk disk) {
    this.disk = disk;
    disk.addEvictor(DiskUse.Tier.SNAPSHOT_SCANS, this::evictLargestSnapshot);
  }

  /** Runs {@code scan}, which writes {@code file}. Throws {@code DISK_FULL} if that is evicted. */
  <T> T runScan(JobTag tag, CacheFile file, Supplier<T> scan) {
    synchronized (this) {
      tagsByFile.put(file, tag);
    }
    T result;
    try {
      result = scan.get();
    } catch (RuntimeException | Error e) {
      finishScan(file);
      throw e;
    }
    finishScan(file);
    return result;
  }

  private synchronized void finishScan(CacheFile file) {
    if (tagsByFile.remove(file) == null) {
      throw new KeymineException(
          ErrorCode.DISK_FULL,
          "The cache in %s is full, and this is the largest snapshot that is being scanned; raise --cache-size, or add workers"
              .formatted(disk.getDirectory()));
    }
  }

  private boolean evictLargestSnapshot() {
    Map<CacheFile, JobTag> scans;
    synchronized (this) {
      scans = Map.copyOf(tagsByFile);
    }
    Map<JobTag, Long> bytesByTag = new HashMap<>();
    scans.forEach((file, tag) -> bytesByTag.merge(tag, file.getSizeBytes(), Long::sum));
    Map.Entry<JobTag, Long> largest =
        bytesByTag.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
    if (largest == null || largest.getValue() == 0) {
      return false;
    }
    List<CacheFile> evictedFiles = new ArrayList<>();
    synchronized (this) {
      for (CacheFile file : scans.keySet()) {
        if (tagsByFile.remove(file, largest.getKey())) {
          evictedFiles.add(file);
        }
      }
    }
    evictedFiles.forEach(CacheFile::delete);
    return true;
  }
}
