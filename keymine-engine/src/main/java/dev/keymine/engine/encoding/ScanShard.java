package dev.keymine.engine.encoding;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Request;
import dev.keymine.storage.TableSchema;

/**
 * Parses one shard file, and keeps its staged columns on the worker for the first job. Malformed
 * content fails with {@code INVALID_INPUT}, and an unreadable file with {@code SHARD_UNAVAILABLE}.
 *
 * @param path relative to the worker's data root
 */
public record ScanShard(JobTag tag, String path, TableSchema schema)
    implements Request<ScanShard.Result> {
  /** The manifest entry of the file. */
  public record Result(long sizeBytes, String checksum, long rowCount) {}
}
