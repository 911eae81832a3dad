package dev.keymine.engine.scope;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/**
 * Makes a worker serve {@code scopes} as columns that follow the table's, to each of the job's
 * requests whose encoding id has {@link #ID_SUFFIX}.
 *
 * @param encodingId without the suffix
 */
public record AddScopes(
    JobTag tag, String encodingId, TableSchema schema, List<Source> shards, List<RowScope> scopes)
    implements Request<AddScopes.Reply> {
  public static final String ID_SUFFIX = ":scoped";

  /**
   * A shard of the worker. Its excluded rows have the codes from {@code firstCode} on.
   *
   * @param masks from {@link EvaluateConditions} on another copy; empty to read {@code file}
   */
  public record Source(
      int shardIndex,
      ShardFile file,
      String checksum,
      long rowCount,
      long firstCode,
      List<long[]> masks) {
    public Source withFile(ShardFile other) {
      return new Source(shardIndex, other, checksum, rowCount, firstCode, masks);
    }

    public Source withMasks(List<long[]> evaluated) {
      return new Source(shardIndex, file, checksum, rowCount, firstCode, evaluated);
    }
  }

  /**
   * The outcome.
   *
   * @param rowCounts of each scope in {@code shards}; empty if a file is unreadable
   * @param unreadableShardIndexes the shards whose file is missing or has changed
   */
  public record Reply(long[] rowCounts, List<Integer> unreadableShardIndexes) {}
}
