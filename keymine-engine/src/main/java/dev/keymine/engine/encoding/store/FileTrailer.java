package dev.keymine.engine.encoding.store;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The end of a cache file: the metadata of its blocks, followed by the metadata's length and
 * checksum and the format version.
 */
public final class FileTrailer {
  /**
   * "KMC" and the version. It also covers {@code ValueHasher}, {@code HuffmanCode} and {@code
   * DigitTemplates}, on which the saved dictionaries depend, and the rules by which shards are read
   * and identified.
   */
  private static final int FORMAT_VERSION = 0x4b4d4307;

  private static final int SUFFIX_BYTES = 3 * Integer.BYTES;

  public interface MetadataWriter {
    void writeMetadata(DataOutputStream output) throws IOException;
  }

  public interface MetadataReader<T> {
    T readMetadata(DataInputStream input) throws IOException;
  }

  private FileTrailer() {}

  public static void appendTo(CacheFile file, MetadataWriter writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      writer.writeMetadata(output);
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
  public static <T> T readFrom(CacheFile file, MetadataReader<T> reader) {
    long suffixPosition = file.loadSizeBytes() - SUFFIX_BYTES;
    if (suffixPosition < 0) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "Cache file has no trailer: sizeBytes=" + file.getSizeBytes());
    }
    ByteBuffer suffix = ByteBuffer.wrap(file.read(suffixPosition, SUFFIX_BYTES));
    int length = suffix.getInt();
    int checksum = suffix.getInt();
    int version = suffix.getInt();
    if (version == FORMAT_VERSION && length >= 0 && length <= suffixPosition) {
      byte[] body = file.read(suffixPosition - length, length);
      if (BlockStore.computeChecksum(body) == checksum) {
        try {
          return reader.readMetadata(new DataInputStream(new ByteArrayInputStream(body)));
        } catch (IOException e) {
          throw new KeymineException(ErrorCode.STATE_LOST, "Cache file has truncated metadata", e);
        }
      }
    }
    throw new KeymineException(
        ErrorCode.STATE_LOST,
        "Cache file has invalid metadata: length=%d, version=%x".formatted(length, version));
  }

  public static void writeBlocks(DataOutputStream output, BlockStore.Block[] blocks)
      throws IOException {
    output.writeInt(blocks.length);
    for (BlockStore.Block block : blocks) {
      output.writeLong(block.getPosition());
      output.writeInt(block.getLength());
      output.writeInt(block.getChecksum());
    }
  }

  public static BlockStore.Block[] readBlocks(DataInputStream input) throws IOException {
    BlockStore.Block[] blocks = new BlockStore.Block[input.readInt()];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = new BlockStore.Block(input.readLong(), input.readInt(), input.readInt());
    }
    return blocks;
  }

  static void writeStatistics(DataOutputStream output, Encoding.Column column) throws IOException {
    output.writeInt(column.codeBits());
    output.writeLong(column.nullCount());
    output.writeLong(column.valueBytes());
    output.writeInt(column.maxValueBytes());
  }

  static Encoding.Column readStatistics(DataInputStream input) throws IOException {
    return new Encoding.Column(
        input.readInt(), input.readLong(), input.readLong(), input.readInt());
  }

  public static void writeInts(DataOutputStream output, int[] values) throws IOException {
    output.writeInt(values.length);
    for (int value : values) {
      output.writeInt(value);
    }
  }

  public static int[] readInts(DataInputStream input) throws IOException {
    int[] values = new int[input.readInt()];
    for (int i = 0; i < values.length; i++) {
      values[i] = input.readInt();
    }
    return values;
  }
}
