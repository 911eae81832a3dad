package dev.keymine.storage.parquet.codec;

import com.github.luben.zstd.Zstd;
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
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.brotli.dec.BrotliInputStream;

/**
 * Replaces Hardwood's decompressors, which choose their own output arrays. Several need native
 * code, which a {@code noexec} temporary directory prevents, and its LZ4 decodes Hadoop's frames
 * wrongly.
 */
public final class Decompressors extends DecompressorFactory {
  public static final Decompressors INSTANCE = new Decompressors();

  private Decompressors() {
    super(null);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return new Decompressor() {
      @Override
      public byte[] decompress(ByteBuffer compressed, int uncompressedSize) throws IOException {
        ByteBuffer output = ByteBuffer.allocate(uncompressedSize);
        decompressInto(codec, compressed, output);
        return output.array();
      }

      @Override
      public String getName() {
        return codec.name();
      }
    };
  }

  /** Fills the rest of {@code target} from the rest of {@code source}. Both are on the heap. */
  @SuppressWarnings("ByteBufferBackingArray")
  public static void decompressInto(CompressionCodec codec, ByteBuffer source, ByteBuffer target)
      throws IOException {
    byte[] input = source.array();
    int start = source.arrayOffset() + source.position();
    int length = source.remaining();
    byte[] output = target.array();
    int offset = target.arrayOffset() + target.position();
    int size = target.remaining();
    long actualSize =
        switch (codec) {
          case UNCOMPRESSED -> {
            System.arraycopy(input, start, output, offset, Math.min(length, size));
            yield length;
          }
          case SNAPPY ->
              new SnappyJavaDecompressor().decompress(input, start, length, output, offset, size);
          case ZSTD ->
              Zstandard.NATIVE_LOADED
                  ? Zstd.decompressByteArray(output, offset, size, input, start, length)
                  : new ZstdJavaDecompressor()
                      .decompress(input, start, length, output, offset, size);
          case LZ4_RAW ->
              new Lz4JavaDecompressor().decompress(input, start, length, output, offset, size);
          case LZ4 -> {
            target.put(new HadoopLz4Decompressor().decompress(source, size));
            yield size;
          }
          case GZIP, BROTLI -> {
            InputStream bytes = new ByteArrayInputStream(input, start, length);
            try (InputStream stream =
                codec == CompressionCodec.GZIP
                    ? new GZIPInputStream(bytes, length)
                    : Brotli.openStream(bytes)) {
              yield stream.readNBytes(output, offset, size) + (stream.read() < 0 ? 0L : 1L);
            }
          }
          default -> throw new IOException("the codec " + codec + " is not supported");
        };
    if (actualSize != size) {
      throw new IOException(
          "a %s page has %d bytes, expected %d".formatted(codec, actualSize, size));
    }
  }

  /**
   * The library's classes are too old for an AOT cache. Verifying a cached class that uses them
   * would search all jars at every start.
   */
  private static final class Brotli {
    static InputStream openStream(InputStream compressed) throws IOException {
      return new BrotliInputStream(compressed);
    }
  }
}
