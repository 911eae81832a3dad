package dev.keymine.engine.shuffle;

import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.EncodingOperators;
import java.util.ArrayList;
import java.util.List;

/** A chunk of an encoded shard. */
public record Chunk(int shardIndex, EncodedShard shard, int chunkIndex) {
  /** Lists the chunks of some shards of this worker, or throws {@code STATE_LOST}. */
  public static List<Chunk> listChunks(
      EncodingOperators encodings, String encodingId, int[] shardIndexes) {
    List<Chunk> chunks = new ArrayList<>();
    for (int shardIndex : shardIndexes) {
      EncodedShard shard = encodings.getShard(encodingId, shardIndex);
      for (int i = 0; i < shard.getChunkCount(); i++) {
        chunks.add(new Chunk(shardIndex, shard, i));
      }
    }
    return chunks;
  }

  public int getRowCount() {
    return shard.getRowCount(chunkIndex);
  }
}
