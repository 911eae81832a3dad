package dev.keymine.engine.encoding;

import dev.keymine.common.KeymineException;
import java.util.Objects;
import java.util.function.Consumer;

/** An encoded shard in a block store. A failed read reports the shard to {@code onFailure}. */
record StoredShard(ShardMetadata metadata, BlockStore store, Consumer<StoredShard> onFailure)
    implements EncodedShard {
  @Override
  public int getChunkCount() {
    return metadata.chunkRowCounts().length;
  }

  @Override
  public int getRowCount(int chunkIndex) {
    return metadata.chunkRowCounts()[chunkIndex];
  }

  @Override
  public void readCodes(int chunkIndex, int columnIndex, long[] codes) {
    BitPacking.unpack(readBlock(chunkIndex, columnIndex), getRowCount(chunkIndex), codes, 0);
  }

  @Override
  public void gatherCodes(
      int chunkIndex, int columnIndex, int[] rowIndexes, int count, long[] codes) {
    if (count > 0) {
      BitPacking.gatherValues(readBlock(chunkIndex, columnIndex), rowIndexes, count, codes);
    }
  }

  private byte[] readBlock(int chunkIndex, int columnIndex) {
    int columnCount = metadata.columns().size();
    int blockIndex = chunkIndex * columnCount + Objects.checkIndex(columnIndex, columnCount);
    try {
      return store.read(metadata.blocks()[blockIndex]);
    } catch (KeymineException e) {
      onFailure.accept(this);
      throw e;
    }
  }
}
