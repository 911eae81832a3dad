package dev.keymine.engine.join.worker;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.storage.file.SharedDisk;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The combined records of one scan on one worker, in a scratch file for each attempt. Retries read
 * them instead of the shard files. Thread-safe.
 */
final class ScanStore implements JobRegistry.Resource {
  /** By shard index, the shards that were read to their end and had the snapshot's checksum. */
  final Map<Integer, ShardRuns> shards = new ConcurrentHashMap<>();

  private final SharedDisk disk;
  private final Set<RunFile> files = ConcurrentHashMap.newKeySet();
  private volatile boolean isReleased;

  record Run(RunFile file, long offset, int sizeBytes) {
    /** Returns the records, without padding, or throws {@code STATE_LOST}. */
    ByteSlice readRecords() {
      return file.readRun(this);
    }
  }

  /** The file of one attempt, which the first record creates. */
  final class RunFile {
    /** Held while {@link #file} is created, which the job registry's lock must not wait for. */
    private final Object fileLock = new Object();

    private volatile @Nullable ScratchFile file;
    private volatile boolean isDeleted;

    private ScratchFile openFile() {
      ScratchFile open;
      synchronized (fileLock) {
        open = file == null ? new ScratchFile(disk) : file;
        file = open;
      }
      if (isDeleted || isReleased) {
        open.closeInBackground();
      }
      return open;
    }

    private ByteSlice readRun(Run run) {
      try {
        byte[] records = openFile().readBytes(run.offset, run.sizeBytes);
        return new ByteSlice(records, 0, records.length);
      } catch (KeymineException e) {
        shards.values().removeIf(shard -> shard.file == this);
        deleteFile();
        throw new KeymineException(
            ErrorCode.STATE_LOST, "Cannot read the values of a join: " + e.getMessage(), e);
      }
    }

    /** Ends the attempt, and deletes the file unless it has one of {@link #shards}. */
    void finishAttempt() {
      if (shards.values().stream().noneMatch(shard -> shard.file == this)) {
        deleteFile();
      }
    }

    private void deleteFile() {
      isDeleted = true;
      files.remove(this);
      ScratchFile open = file;
      if (open != null) {
        open.closeInBackground();
      }
    }
  }

  /** The records of one shard. */
  static final class ShardRuns {
    final RunFile file;
    final Queue<Run> runs = new ConcurrentLinkedQueue<>();
    final Map<Integer, Long> selectedRowCounts = new ConcurrentHashMap<>();
    final Map<Integer, Long> valueRowCounts = new ConcurrentHashMap<>();
    final Map<Integer, Long> nullRowCounts = new ConcurrentHashMap<>();

    ShardRuns(RunFile file) {
      this.file = file;
    }

    /** Returns the offset of {@code records} in the file, unless they are empty. */
    long addRun(int keyIndex, long rowCount, long nullCount, byte[] records) {
      long offset = 0;
      if (records.length > 0) {
        offset = file.openFile().appendBytes(records);
        runs.add(new Run(file, offset, records.length));
      }
      valueRowCounts.merge(keyIndex, rowCount, Long::sum);
      nullRowCounts.merge(keyIndex, nullCount, Long::sum);
      return offset;
    }

    /** Throws {@code STATE_LOST} unless the runs of each key account for {@code rowCount} rows. */
    void checkRowCount(long rowCount) {
      for (int key : selectedRowCounts.keySet()) {
        long storedCount =
            valueRowCounts.getOrDefault(key, 0L) + nullRowCounts.getOrDefault(key, 0L);
        if (storedCount != rowCount) {
          throw new KeymineException(
              ErrorCode.STATE_LOST,
              "The runs of key %d have %d rows, but the shard has rowCount=%d"
                  .formatted(key, storedCount, rowCount));
        }
      }
    }
  }

  ScanStore(SharedDisk disk) {
    this.disk = disk;
  }

  RunFile startAttempt() {
    RunFile file = new RunFile();
    files.add(file);
    return file;
  }

  @Override
  public void release() {
    isReleased = true;
    files.forEach(RunFile::deleteFile);
  }
}
