package dev.keymine.engine.encoding.store;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.codec.StoredCodec;
import java.nio.ByteBuffer;

/** The end of a cache file: a record with the metadata of its blocks, and that record's length. */
public final class FileTrailer<T extends Record> {
  /**
   * It also covers {@code ValueHasher}, {@code HuffmanCode} and {@code DigitTemplates}, on which
   * the saved dictionaries depend, and the rules by which shards are read and identified.
   */
  private static final int FORMAT_VERSION = 8;

  private final StoredCodec<T> codec;

  public FileTrailer(Class<T> metadataType) {
    codec = new StoredCodec<>(metadataType, FORMAT_VERSION);
  }

  public void appendTo(CacheFile file, T metadata) {
    byte[] body = codec.encodeRecord(metadata);
    file.append(
        ByteBuffer.allocate(body.length + Integer.BYTES).put(body).putInt(body.length).array());
  }

  /** Reads the metadata, or throws {@code STATE_LOST} if it is corrupt or of another version. */
  public T readFrom(CacheFile file) {
    long endPosition = file.loadSizeBytes() - Integer.BYTES;
    int length =
        endPosition < 0 ? 0 : ByteBuffer.wrap(file.read(endPosition, Integer.BYTES)).getInt();
    T metadata =
        length <= 0 || length > endPosition
            ? null
            : codec.decodeRecord(file.read(endPosition - length, length));
    if (metadata == null) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Cache file has invalid metadata: length=%d, sizeBytes=%d"
              .formatted(length, file.getSizeBytes()));
    }
    return metadata;
  }
}
