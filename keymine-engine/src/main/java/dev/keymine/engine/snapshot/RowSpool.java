package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.file.DiskUse;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a {@link ReadRow} that do not fit its reply to a scratch file, so that they
 * need no further pass over their shard. Not thread-safe.
 */
final class RowSpool implements AutoCloseable {
  private final WorkerContext context;
  private final ReadRow request;
  private final IntStream.Builder rowBytes = IntStream.builder();
  private @Nullable ScratchFile file;
  private long offeredBytes;

  private record Key(long spoolId) {}

  private record StoredRows(ScratchFile file, long sizeBytes) implements JobRegistry.Resource {
    @Override
    public void release() {
      file.closeInBackground();
    }
  }

  RowSpool(WorkerContext context, ReadRow request) {
    this.context = context;
    this.request = request;
  }

  /** Counts the next block, and returns whether it belongs in the spool. */
  boolean exceedsReply(ReadRow.Block block) {
    offeredBytes += block.data().length;
    return request.maxSpoolBytes() > 0 && offeredBytes > request.maxBytes();
  }

  /** Returns false if the disk refuses {@code block}, after which no other may be added. */
  boolean tryAddBlock(ReadRow.Block block) {
    try {
      if (file == null) {
        file = new ScratchFile(context.disk(), DiskUse.OPTIONAL_DATA);
      }
      file.write(block.data(), 0, Arrays.stream(block.rowBytes()).sum());
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      return false;
    }
    Arrays.stream(block.rowBytes()).forEach(rowBytes);
    return true;
  }

  /** Hands the file over to the job, or returns null if it has no rows. */
  ReadRow.@Nullable Spool publishRows() {
    int[] sizes = rowBytes.build().toArray();
    if (file == null || sizes.length == 0) {
      return null;
    }
    long id = ThreadLocalRandom.current().nextLong();
    StoredRows rows = new StoredRows(file, Arrays.stream(sizes).asLongStream().sum());
    var _ = context.jobs().getOrCreate(request.tag(), new Key(id), StoredRows.class, () -> rows);
    file = null;
    return new ReadRow.Spool(context.config().workerId(), id, sizes);
  }

  /** Deletes the file unless it was published. */
  @Override
  public void close() {
    if (file != null) {
      file.closeInBackground();
    }
  }

  static ReadSpooledRows.Result readRows(JobRegistry jobs, ReadSpooledRows request) {
    Key key = new Key(request.spoolId());
    StoredRows rows = jobs.get(request.tag(), key, StoredRows.class);
    byte[] data = rows.file.readBytes(request.offset(), request.length());
    if (request.offset() + request.length() == rows.sizeBytes) {
      jobs.releaseIf(request.tag(), key::equals);
    }
    return new ReadSpooledRows.Result(data);
  }
}
