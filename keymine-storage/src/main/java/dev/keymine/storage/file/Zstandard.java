package dev.keymine.storage.file;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import io.airlift.compress.v3.zstd.ZstdJavaInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the Zstandard codec. The native one is faster and accepts windows above 8 MiB, but it is
 * loaded from the temporary directory, which may be mounted {@code noexec}.
 */
public final class Zstandard {
  public static final boolean NATIVE_LOADED = loadNativeLibrary();

  private static final int COMPRESSION_LEVEL = 1;

  private Zstandard() {}

  private static boolean loadNativeLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      return false;
    }
  }

  public static InputStream decompress(InputStream input) throws IOException {
    return NATIVE_LOADED
        ? new ZstdInputStreamNoFinalizer(input)
        : new JavaStream(new Source(input));
  }

  /** Compresses one array after the other, with the same context and buffer. */
  public static final class Compressor implements AutoCloseable {
    private final ZstdJavaCompressor fallback = new ZstdJavaCompressor();
    private final @Nullable ZstdCompressCtx context =
        NATIVE_LOADED ? new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL) : null;
    private byte[] output = {};

    /** Returns a frame of the first {@code length} bytes of {@code data}. */
    public byte[] compressBytes(byte[] data, int length) {
      if (output.length < fallback.maxCompressedLength(length)) {
        output = new byte[fallback.maxCompressedLength(length)];
      }
      int sizeBytes =
          context == null
              ? fallback.compress(data, 0, length, output, 0, output.length)
              : context.compressByteArray(output, 0, output.length, data, 0, length);
      return Arrays.copyOf(output, sizeBytes);
    }

    @Override
    public void close() {
      if (context != null) {
        context.close();
      }
    }
  }

  /** The compressed bytes, which can be continued after their end. */
  private static final class Source extends ProxyInputStream {
    private final InputStream input;

    Source(InputStream input) {
      super(input);
      this.input = input;
    }

    void appendEmptyFrame() {
      in = new ByteArrayInputStream(HexFormat.of().parseHex("28b52ffd2000010000"));
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }

  /** Reports corrupt and truncated data as the native stream does. */
  private static final class JavaStream extends ProxyInputStream {
    private final Source source;
    private boolean ended;

    JavaStream(Source source) {
      super(new ZstdJavaInputStream(source));
      this.source = source;
    }

    @Override
    public int read() throws IOException {
      byte[] buffer = new byte[1];
      return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        int count = in.read(buffer, offset, length);
        if (count < 0 && !ended) {
          // The decoder ignores up to three bytes of a further frame, but not before another frame.
          ended = true;
          source.appendEmptyFrame();
          return in.read(buffer, offset, length);
        }
        return count;
      } catch (MalformedInputException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }
}
