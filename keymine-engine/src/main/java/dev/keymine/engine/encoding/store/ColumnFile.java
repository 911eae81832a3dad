package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.ShardContent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The columns of a shard that one step of a run has written to {@code store}. */
public record ColumnFile(
    ShardContent content,
    int[] chunkRowCounts,
    Map<ColumnVersion, StoredColumn> columns,
    BlockStore store) {
  public static final String SUFFIX = ".codes";
  private static final FileTrailer<Metadata> TRAILER = new FileTrailer<>(Metadata.class);

  private record Metadata(ShardContent content, int[] chunkRowCounts, List<Column> columns) {}

  private record Column(ColumnHeader header, Encoding.Column statistics, long[] blocks) {
    Column(StoredColumn stored) {
      this(
          stored.column().header(),
          stored.column().statistics(),
          BlockStore.Block.packBlocks(stored.blocks()));
    }
  }

  public ColumnFile {
    // A HashMap would take about twice the heap.
    columns = Map.copyOf(columns);
  }

  /** Reads the trailer of the store's file, or throws {@code STATE_LOST}. */
  public static ColumnFile readFrom(BlockStore store) {
    Metadata metadata = TRAILER.readFrom(store.getFile());
    Map<ColumnVersion, StoredColumn> columns = new HashMap<>();
    for (Column column : metadata.columns) {
      ColumnHeader header = column.header;
      ColumnVersion version =
          new ColumnVersion(header.version().columnIndex(), header.version().lineage().intern());
      header = new ColumnHeader(version, header.snapshotId().intern(), header.offsetBounds());
      BlockStore.Block[] blocks = BlockStore.Block.unpackBlocks(column.blocks);
      columns.put(
          version, new StoredColumn(new EncodedColumn(header, column.statistics), store, blocks));
    }
    return new ColumnFile(metadata.content, metadata.chunkRowCounts, columns, store);
  }

  /** Writes the blocks that are not in the file yet, and the trailer. */
  void completeFile() {
    store.flushBlocks(
        columns.values().stream().flatMap(column -> Arrays.stream(column.blocks())).toList());
    List<Column> described = columns.values().stream().map(Column::new).toList();
    TRAILER.appendTo(store.getFile(), new Metadata(content, chunkRowCounts, described));
  }
}
