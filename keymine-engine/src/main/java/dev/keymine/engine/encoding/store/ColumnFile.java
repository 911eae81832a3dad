package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The columns of a shard that one step of a run has written to {@code store}. */
public record ColumnFile(
    String snapshotId,
    int shardIndex,
    int[] chunkRowCounts,
    Map<ColumnVersion, StoredColumn> columns,
    BlockStore store) {
  public static final String SUFFIX = ".codes";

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
    output.writeUTF(snapshotId);
    output.writeInt(shardIndex);
    FileTrailer.writeInts(output, chunkRowCounts);
    output.writeInt(columns.size());
    for (StoredColumn stored : columns.values()) {
      ColumnHeader header = stored.column().header();
      output.writeInt(header.version().columnIndex());
      output.writeUTF(header.version().runId());
      output.writeLong(header.nullCount());
      output.writeLong(header.valueBytes());
      output.writeInt(header.maxValueBytes());
      output.writeBoolean(header.offsetCoded());
      output.writeLong(header.minimum());
      output.writeInt(stored.column().codeBits());
      FileTrailer.writeBlocks(output, stored.blocks());
    }
  }

  private static ColumnFile readMetadata(DataInputStream input, BlockStore store)
      throws IOException {
    String snapshotId = input.readUTF();
    int shardIndex = input.readInt();
    int[] chunkRowCounts = FileTrailer.readInts(input);
    Map<ColumnVersion, StoredColumn> columns = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      ColumnVersion version = new ColumnVersion(input.readInt(), input.readUTF().intern());
      ColumnHeader header =
          new ColumnHeader(
              version,
              input.readLong(),
              input.readLong(),
              input.readInt(),
              input.readBoolean(),
              input.readLong());
      EncodedColumn column = new EncodedColumn(header, input.readInt());
      columns.put(version, new StoredColumn(column, store, FileTrailer.readBlocks(input)));
    }
    return new ColumnFile(snapshotId, shardIndex, chunkRowCounts, columns, store);
  }
}
