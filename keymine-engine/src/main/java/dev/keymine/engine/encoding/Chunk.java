package dev.keymine.engine.encoding;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A chunk of an encoded shard, or of a segment of one; see {@link SplitIds}. */
public record Chunk(int splitId, EncodedShard shard, int chunkIndex) {
  public int shardIndex() {
    return SplitIds.getShardIndex(splitId);
  }

  public static List<Chunk> listChunks(int[] shardIndexes, IntFunction<EncodedShard> getShard) {
    List<Chunk> chunks = new ArrayList<>();
    for (int shardIndex : shardIndexes) {
      EncodedShard shard = getShard.apply(shardIndex);
      for (int i = 0; i < shard.getChunkCount(); i++) {
        chunks.add(new Chunk(shardIndex, shard, i));
      }
    }
    return chunks;
  }

  public static long countRows(List<Chunk> chunks) {
    long rowCount = 0;
    for (Chunk chunk : chunks) {
      rowCount += chunk.getRowCount();
    }
    return rowCount;
  }

  /**
   * Returns the index in its shard of the first row of each of the {@code chunks} of whole parts.
   */
  public static long[] listFirstRows(List<Chunk> chunks) {
    long[] firstRows = new long[chunks.size()];
    for (int i = 0; i < firstRows.length; i++) {
      firstRows[i] =
          chunks.get(i).chunkIndex == 0
              ? chunks.get(i).shard.getFirstRow()
              : firstRows[i - 1] + chunks.get(i - 1).getRowCount();
    }
    return firstRows;
  }

  public int getRowCount() {
    return shard.getRowCount(chunkIndex);
  }
}
