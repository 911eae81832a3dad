package dev.keymine.rpc.codec;

import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record for a cache file, as a message does, after a CRC-32C and the fingerprint of its
 * type. There is no migration, so it suits only data that can be computed again.
 */
public final class StoredCodec<T extends Record> {
  private final Class<T> type;
  private final ValueCodec codec;
  private final int fingerprint;

  /** {@code formatVersion} must change with the meaning of a component. */
  public StoredCodec(Class<T> type, int formatVersion) {
    this.type = type;
    CodecBuilder builder = new CodecBuilder();
    codec = builder.buildCodec(type);
    fingerprint = builder.getFingerprint() + formatVersion;
  }

  public byte[] encodeRecord(T value) {
    MessageWriter writer = new MessageWriter(/* minAttachmentBytes= */ Integer.MAX_VALUE);
    writer.writeInt(0);
    writer.writeInt(fingerprint);
    codec.writeValue(writer, value);
    byte[] bytes =
        writer.buildMessage().segments().getFirst().memory().toArray(ValueLayout.JAVA_BYTE);
    return ByteBuffer.wrap(bytes).putInt(computeChecksum(bytes)).array();
  }

  /** Returns null if {@code bytes} are damaged, or have another type or format version. */
  public @Nullable T decodeRecord(byte[] bytes) {
    MessageReader reader =
        new MessageReader(
            new EncodedMessage(List.of(ArrayType.BYTES.createSegment(bytes, 0, bytes.length))),
            /* minAttachmentBytes= */ Integer.MAX_VALUE);
    boolean isIntact =
        bytes.length >= 2 * Integer.BYTES
            && reader.getBody().getInt() == computeChecksum(bytes)
            && reader.getBody().getInt() == fingerprint;
    return isIntact ? type.cast(codec.readValue(reader)) : null;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
