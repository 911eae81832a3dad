package dev.keymine.storage.file;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdJavaInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Chooses the Zstandard decoder. The native one is faster and accepts windows above 8 MiB, but it
 * is loaded from the temporary directory, which may be mounted {@code noexec}.
 */
public final class Zstandard {
  public static final boolean NATIVE_LOADED = loadNativeLibrary();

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
