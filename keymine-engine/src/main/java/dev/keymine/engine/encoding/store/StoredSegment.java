package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import java.util.List;

/** The copy of a segment, with all its columns, in one file. */
public record StoredSegment(
    CopiedEncoding encoding,
    int segmentId,
    long firstRow,
    int[] chunkRowCounts,
    List<BlockStore.Block[]> blocksByChunk,
    BlockStore store) {
  public static final String SUFFIX = ".segment";
  private static final FileTrailer<Metadata> TRAILER = new FileTrailer<>(Metadata.class);

  private record Metadata(
      CopiedEncoding encoding,
      int segmentId,
      long firstRow,
      int[] chunkRowCounts,
      List<long[]> blocks) {}

  /** Reads the trailer of the store's file, or throws {@code STATE_LOST}. */
  static StoredSegment readFrom(BlockStore store) {
    Metadata metadata = TRAILER.readFrom(store.getFile());
    List<BlockStore.Block[]> blocks =
        metadata.blocks.stream().map(BlockStore.Block::unpackBlocks).toList();
    return new StoredSegment(
        metadata.encoding,
        metadata.segmentId,
        metadata.firstRow,
        metadata.chunkRowCounts,
        blocks,
        store);
  }

  void completeFile() {
    List<long[]> blocks = blocksByChunk.stream().map(BlockStore.Block::packBlocks).toList();
    TRAILER.appendTo(
        store.getFile(), new Metadata(encoding, segmentId, firstRow, chunkRowCounts, blocks));
    // After a power loss, a file with an intact trailer and lost blocks would count as a copy.
    store.getFile().syncFile();
    store.getFile().publishFile(segmentId + SUFFIX);
  }
}
