package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.protocol.ShardContent;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The columns of a shard that one step of a run has written to {@code store}. */
public record ColumnFile(
    ShardContent content,
    int[] chunkRowCounts,
    Map<ColumnVersion, StoredColumn> columns,
    BlockStore store) {
  public static final String SUFFIX = ".codes";

  public ColumnFile {
    // A HashMap would take about twice the heap.
    columns = Map.copyOf(columns);
  }

  /** Reads the trailer of the store's file, or throws {@code STATE_LOST}. */
  public static ColumnFile readFrom(BlockStore store) {
    return FileTrailer.readFrom(store.getFile(), input -> readMetadata(input, store));
  }

  /** Writes the blocks that are not in the file yet, and the trailer. */
  void completeFile() {
    store.flushBlocks(
        columns.values().stream().flatMap(column -> Arrays.stream(column.blocks())).toList());
    FileTrailer.appendTo(store.getFile(), this::writeMetadata);
  }

  private void writeMetadata(DataOutputStream output) throws IOException {
    content.writeTo(output);
    FileTrailer.writeInts(output, chunkRowCounts);
    output.writeInt(columns.size());
    for (StoredColumn stored : columns.values()) {
      ColumnHeader header = stored.column().header();
      output.writeInt(header.version().columnIndex());
      output.writeUTF(header.version().lineage());
      output.writeUTF(header.snapshotId());
      output.writeInt(header.offsetBounds().length);
      for (long bound : header.offsetBounds()) {
        output.writeLong(bound);
      }
      FileTrailer.writeStatistics(output, stored.column().statistics());
      FileTrailer.writeBlocks(output, stored.blocks());
    }
  }

  private static ColumnFile readMetadata(DataInputStream input, BlockStore store)
      throws IOException {
    ShardContent content = ShardContent.readFrom(input);
    int[] chunkRowCounts = FileTrailer.readInts(input);
    Map<ColumnVersion, StoredColumn> columns = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      ColumnVersion version = new ColumnVersion(input.readInt(), input.readUTF().intern());
      String snapshotId = input.readUTF().intern();
      long[] offsetBounds = new long[input.readInt()];
      for (int i = 0; i < offsetBounds.length; i++) {
        offsetBounds[i] = input.readLong();
      }
      EncodedColumn column =
          new EncodedColumn(
              new ColumnHeader(version, snapshotId, offsetBounds),
              FileTrailer.readStatistics(input));
      columns.put(version, new StoredColumn(column, store, FileTrailer.readBlocks(input)));
    }
    return new ColumnFile(content, chunkRowCounts, columns, store);
  }
}
