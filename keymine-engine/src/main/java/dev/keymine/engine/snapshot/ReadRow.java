package dev.keymine.engine.snapshot;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads some rows of a shard file. Fails with {@code SHARD_UNAVAILABLE} if the file does not have
 * {@code checksum}.
 *
 * @param rowIndexes from 0 in file order; ascending
 */
public record ReadRow(
    JobTag tag, ShardFile file, TableSchema schema, String checksum, long[] rowIndexes)
    implements Request<ReadRow.Result> {
  /**
   * For each row, the formatted values by schema index; null for NULL and for an unsupported
   * column.
   */
  public record Result(List<List<@Nullable String>> rows) {}
}
