package dev.keymine.storage.parquet;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import dev.keymine.storage.file.Zstandard;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.brotli.dec.BrotliInputStream;

/**
 * Replaces those of Hardwood's decompressors that need native code, which a {@code noexec}
 * temporary directory prevents, and its LZ4, which decodes Hadoop's frames wrongly.
 */
final class Decompressors extends DecompressorFactory {
  static final Decompressors INSTANCE = new Decompressors();

  private Decompressors() {
    super(null);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return switch (codec) {
      case LZ4 -> new HadoopLz4Decompressor();
      case LZ4_RAW -> new BlockDecompressor(codec, new Lz4JavaDecompressor());
      case SNAPPY -> new BlockDecompressor(codec, new SnappyJavaDecompressor());
      case ZSTD ->
          Zstandard.NATIVE_LOADED
              ? super.getDecompressor(codec)
              : new BlockDecompressor(codec, new ZstdJavaDecompressor());
      case BROTLI -> new BrotliDecompressor();
      default -> super.getDecompressor(codec);
    };
  }

  private static void checkSize(CompressionCodec codec, int actualSize, int expectedSize)
      throws IOException {
    if (actualSize != expectedSize) {
      throw new IOException(
          "a %s page has %d bytes, expected %d".formatted(codec, actualSize, expectedSize));
    }
  }

  private record BlockDecompressor(
      CompressionCodec codec, io.airlift.compress.v3.Decompressor blocks) implements Decompressor {
    @Override
    public byte[] decompress(ByteBuffer compressed, int uncompressedSize) throws IOException {
      byte[] output = new byte[uncompressedSize];
      checkSize(
          codec,
          blocks.decompress(MemorySegment.ofBuffer(compressed), MemorySegment.ofArray(output)),
          uncompressedSize);
      return output;
    }

    @Override
    public String getName() {
      return codec.name();
    }
  }

  private static final class BrotliDecompressor implements Decompressor {
    @Override
    public byte[] decompress(ByteBuffer compressed, int uncompressedSize) throws IOException {
      byte[] input = new byte[compressed.remaining()];
      compressed.duplicate().get(input);
      try (InputStream stream = new BrotliInputStream(new ByteArrayInputStream(input))) {
        byte[] output = stream.readNBytes(uncompressedSize + 1);
        checkSize(CompressionCodec.BROTLI, output.length, uncompressedSize);
        return output;
      }
    }

    @Override
    public String getName() {
      return CompressionCodec.BROTLI.name();
    }
  }
}
