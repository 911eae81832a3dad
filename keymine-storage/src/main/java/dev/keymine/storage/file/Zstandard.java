package dev.keymine.storage.file;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdJavaInputStream;
import java.io.IOException;
import java.io.InputStream;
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
    return NATIVE_LOADED ? new ZstdInputStreamNoFinalizer(input) : new JavaStream(input);
  }

  /** Reports corrupt data as the native stream does. */
  private static final class JavaStream extends ProxyInputStream {
    JavaStream(InputStream input) {
      super(new ZstdJavaInputStream(input));
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        return super.read(buffer, offset, length);
      } catch (MalformedInputException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }
}
