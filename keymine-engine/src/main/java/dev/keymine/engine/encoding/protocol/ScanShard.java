package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TextEvidence;
import org.jspecify.annotations.Nullable;

/**
 * Parses one shard file, and keeps its staged columns on the worker for the first job. Malformed
 * content fails with {@code INVALID_INPUT}, and an unreadable file with {@code SHARD_UNAVAILABLE}.
 *
 * @param scope the files that links may lead to; null for all
 */
public record ScanShard(
    JobTag tag, ShardFile file, TableSchema schema, DonorFilter donors, @Nullable ReadScope scope)
    implements Request<ScanShard.Result> {
  public ScanShard(JobTag tag, ShardFile file, TableSchema schema) {
    this(tag, file, schema, DonorFilter.ALL, null);
  }

  /** The manifest entry of the file, and the evidence of its character set. */
  public record Result(long sizeBytes, String checksum, long rowCount, TextEvidence textEvidence) {
    public Result(long sizeBytes, String checksum, long rowCount) {
      this(sizeBytes, checksum, rowCount, TextEvidence.NONE);
    }
  }
}
