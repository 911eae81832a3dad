package dev.keymine.engine.encoding.dictionary;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.FileTrailer;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.rpc.codec.StoredCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one generation has added to the partitions of a pass on one owner.
 *
 * @param snapshotId the snapshot, of {@code rowCount} rows, whose run wrote it
 * @param blocks two for each partition: the bounds and lengths, and the bytes
 */
record DictionaryFile(
    String snapshotId,
    long rowCount,
    SavedDictionary dictionary,
    BlockStore.Block[] blocks,
    BlockStore store) {
  private static final FileTrailer<Metadata> TRAILER = new FileTrailer<>(Metadata.class);

  private static final StoredCodec<Head> HEADS = new StoredCodec<>(Head.class, 1);

  private record Head(int valueCount, long[] bounds, byte[] lengths) {}

  private record Metadata(
      String snapshotId, long rowCount, SavedDictionary dictionary, long[] blocks) {}

  /** Appends the partitions to {@code store}. The file is complete after {@link #completeFile}. */
  static DictionaryFile appendPartitions(
      BlockStore store,
      OpenRun run,
      ColumnVersion version,
      @Nullable DictionaryPass pass,
      int[] partitionIndexes,
      IntFunction<SavedDictionaries.Partition> getPartition) {
    BlockStore.Block[] blocks = new BlockStore.Block[2 * partitionIndexes.length];
    long entryCount = 0;
    long valueBytes = 0;
    for (int i = 0; i < partitionIndexes.length; i++) {
      SavedDictionaries.Partition partition = getPartition.apply(partitionIndexes[i]);
      Head head =
          new Head(partition.values().count(), partition.bounds(), partition.values().lengths());
      blocks[2 * i] = store.appendUncached(HEADS.encodeRecord(head));
      blocks[2 * i + 1] = store.appendUncached(partition.values().data());
      entryCount += partition.values().count();
      valueBytes += partition.values().data().length;
    }
    return new DictionaryFile(
        run.snapshotId(),
        run.rowCount(),
        new SavedDictionary(version, pass, partitionIndexes, entryCount, valueBytes),
        blocks,
        store);
  }

  /** Reads the trailer of the store's file, or throws {@code STATE_LOST}. */
  static DictionaryFile readFrom(BlockStore store) {
    Metadata metadata = TRAILER.readFrom(store.getFile());
    BlockStore.Block[] blocks = BlockStore.Block.unpackBlocks(metadata.blocks);
    return new DictionaryFile(
        metadata.snapshotId, metadata.rowCount, metadata.dictionary, blocks, store);
  }

  /** Writes the blocks that are not in the file yet, and the trailer. */
  void completeFile() {
    store.flushBlocks(List.of(blocks));
    long[] packed = BlockStore.Block.packBlocks(blocks);
    TRAILER.appendTo(store.getFile(), new Metadata(snapshotId, rowCount, dictionary, packed));
  }

  int getPassIndex() {
    DictionaryPass pass = dictionary.pass();
    return pass == null ? 0 : pass.passIndex();
  }

  /** Reads a partition, or throws {@code STATE_LOST}. */
  SavedDictionaries.Partition readPartition(int partitionIndex) {
    int index = Arrays.binarySearch(dictionary.partitionIndexes(), partitionIndex);
    if (index < 0) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "This worker has not saved partitionIndex=%d of %s"
              .formatted(partitionIndex, dictionary.version()));
    }
    try {
      Head head = Objects.requireNonNull(HEADS.decodeRecord(store.readOnce(blocks[2 * index])));
      byte[] data = store.readOnce(blocks[2 * index + 1]);
      return new SavedDictionaries.Partition(
          new PackedValues(head.valueCount, head.lengths, data), head.bounds);
    } finally {
      store.getFile().releaseHandle();
    }
  }
}
