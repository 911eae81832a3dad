package dev.keymine.engine.snapshot;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one row of a shard file. Fails with {@code SHARD_UNAVAILABLE} if the file does not have
 * {@code checksum}.
 *
 * @param rowIndex from 0, in file order
 */
public record ReadRow(
    JobTag tag, ShardFile file, TableSchema schema, String checksum, long rowIndex)
    implements Request<ReadRow.Result> {
  /** The formatted values by schema index; null for NULL and for an unsupported column. */
  public record Result(List<@Nullable String> values) {}
}
