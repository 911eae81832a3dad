package dev.keymine.storage.parquet.codec;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Decompresses one data page, and transcodes its definition levels from the deprecated {@code
 * BIT_PACKED} encoding to {@code RLE}, which Hardwood assumes whatever the page header says.
 */
public final class BitPackedLevels extends DecompressorFactory implements Decompressor {
  /** The header of an RLE run of one value. */
  private static final byte SINGLE_VALUE_RUN = 1 << 1;

  private final CompressionCodec codec;
  private final int valueCount;
  private final int bitWidth;

  public BitPackedLevels(CompressionCodec codec, int valueCount, int maxDefinitionLevel) {
    super(null);
    this.codec = codec;
    this.valueCount = valueCount;
    bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maxDefinitionLevel);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec pageCodec) {
    return this;
  }

  @Override
  public byte[] decompress(ByteBuffer compressed, int uncompressedSize) throws IOException {
    byte[] page =
        Decompressors.INSTANCE.getDecompressor(codec).decompress(compressed, uncompressedSize);
    int packedBytes = Math.toIntExact(Math.ceilDiv((long) valueCount * bitWidth, Byte.SIZE));
    if (packedBytes > uncompressedSize || bitWidth > Byte.SIZE) {
      throw new IOException(
          "a page of %d bytes cannot hold %d levels".formatted(uncompressedSize, valueCount));
    }
    int runBytes = Math.multiplyExact(2, valueCount);
    ByteBuffer output =
        ByteBuffer.allocate(Integer.BYTES + runBytes + uncompressedSize - packedBytes)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(runBytes);
    long bitIndex = 0;
    for (int i = 0; i < valueCount; i++) {
      int level = 0;
      // BIT_PACKED starts at the most significant bit.
      for (int bit = 0; bit < bitWidth; bit++, bitIndex++) {
        level = (level << 1) | ((page[(int) (bitIndex >> 3)] >> (7 - (bitIndex & 7))) & 1);
      }
      output.put(SINGLE_VALUE_RUN).put((byte) level);
    }
    return output.put(page, packedBytes, uncompressedSize - packedBytes).array();
  }

  @Override
  public String getName() {
    return codec.name();
  }
}
