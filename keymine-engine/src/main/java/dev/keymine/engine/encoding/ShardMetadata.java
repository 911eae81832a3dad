package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The identity and block index of an encoded shard. In a file it follows the blocks, and is
 * followed by its length, its checksum and the format version.
 *
 * @param blocks by chunk, and then by column
 */
record ShardMetadata(
    String snapshotId,
    String encodingId,
    int shardIndex,
    List<Encoding.Column> columns,
    int[] chunkRowCounts,
    BlockStore.Block[] blocks) {
  /** "KMC" and the version. */
  private static final int FORMAT_VERSION = 0x4b4d4301;

  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  void appendTo(CacheFile file) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeUTF(snapshotId);
      output.writeUTF(encodingId);
      output.writeInt(shardIndex);
      output.writeInt(columns.size());
      for (Encoding.Column column : columns) {
        output.writeInt(column.codeBits());
        output.writeLong(column.nullCount());
        output.writeLong(column.valueBytes());
      }
      output.writeInt(chunkRowCounts.length);
      for (int rowCount : chunkRowCounts) {
        output.writeInt(rowCount);
      }
      for (BlockStore.Block block : blocks) {
        output.writeLong(block.getPosition());
        output.writeInt(block.getLength());
        output.writeInt(block.getChecksum());
      }
      byte[] body = bytes.toByteArray();
      output.writeInt(body.length);
      output.writeInt(BlockStore.computeChecksum(body));
      output.writeInt(FORMAT_VERSION);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    file.append(bytes.toByteArray());
  }

  /** Reads the metadata, or throws {@code STATE_LOST} if it is corrupt or of another version. */
  static ShardMetadata readFrom(CacheFile file) {
    long trailerPosition = file.getSizeBytes() - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.wrap(file.read(trailerPosition, TRAILER_BYTES));
    int length = trailer.getInt();
    int checksum = trailer.getInt();
    int version = trailer.getInt();
    if (version == FORMAT_VERSION && length >= 0 && length <= trailerPosition) {
      byte[] body = file.read(trailerPosition - length, length);
      if (BlockStore.computeChecksum(body) == checksum) {
        return parse(body);
      }
    }
    throw new KeymineException(
        ErrorCode.STATE_LOST,
        "Encoded shard has invalid metadata: length=%d, version=%x".formatted(length, version));
  }

  private static ShardMetadata parse(byte[] body) {
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(body))) {
      String snapshotId = input.readUTF();
      String encodingId = input.readUTF();
      int shardIndex = input.readInt();
      List<Encoding.Column> columns = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        columns.add(new Encoding.Column(input.readInt(), input.readLong(), input.readLong()));
      }
      int[] chunkRowCounts = new int[input.readInt()];
      for (int i = 0; i < chunkRowCounts.length; i++) {
        chunkRowCounts[i] = input.readInt();
      }
      BlockStore.Block[] blocks = new BlockStore.Block[chunkRowCounts.length * columns.size()];
      for (int i = 0; i < blocks.length; i++) {
        blocks[i] = new BlockStore.Block(input.readLong(), input.readInt(), input.readInt());
      }
      return new ShardMetadata(snapshotId, encodingId, shardIndex, columns, chunkRowCounts, blocks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
