package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/** Reads some chunks of an encoded shard, from {@code firstChunkIndex} on. */
public record FetchCodes(
    JobTag tag, String encodingId, int shardIndex, int firstChunkIndex, int[] columnIndexes)
    implements Request<FetchCodes.Reply> {

  /** At least one chunk, unless the shard has no further one. */
  public record Reply(List<PackedChunk> chunks) {}

  /** For each requested column, a block of {@code BitPacking}. */
  public record PackedChunk(int rowCount, List<byte[]> blocks) {}
}
