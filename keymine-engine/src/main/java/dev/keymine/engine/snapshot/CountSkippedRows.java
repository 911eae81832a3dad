package dev.keymine.engine.snapshot;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;

/**
 * Counts the layout rows that a CSV shard omits. Fails with {@code SHARD_UNAVAILABLE} if the file
 * does not have {@code checksum}.
 */
public record CountSkippedRows(JobTag tag, ShardFile file, TableSchema schema, String checksum)
    implements Request<CountSkippedRows.Result> {
  /** The count for the whole shard. */
  public record Result(long skippedRowCount) {}
}
