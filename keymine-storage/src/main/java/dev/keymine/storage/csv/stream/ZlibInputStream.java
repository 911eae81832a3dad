package dev.keymine.storage.csv.stream;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** Reads concatenated zlib streams, as Hadoop does. The JDK's class ignores all but the first. */
final class ZlibInputStream extends InflaterInputStream {
  /** The second byte of the header, by compression level. The first is {@code x}. */
  private static final String LEVEL_BYTES = "\001^\234\332";

  private static final String DEFAULT_HEADER = "x\234";

  ZlibInputStream(InputStream input, int bufferBytes) {
    super(input, new Inflater(), bufferBytes);
  }

  /**
   * Returns whether a file that starts with {@code start}, in ISO-8859-1, is zlib. The headers of
   * the other levels than the default also start text, such as {@code x^2}.
   */
  static boolean isZlib(String start) {
    if (start.length() < 2 || start.charAt(0) != 'x' || LEVEL_BYTES.indexOf(start.charAt(1)) < 0) {
      return false;
    }
    if (start.startsWith(DEFAULT_HEADER)) {
      return true;
    }
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(start.getBytes(StandardCharsets.ISO_8859_1));
      byte[] discarded = new byte[4096];
      while (!inflater.finished() && !inflater.needsInput()) {
        var _ = inflater.inflate(discarded);
      }
      return inflater.finished() || start.chars().skip(2).anyMatch(value -> value >= 0x80);
    } catch (DataFormatException e) {
      return false;
    }
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count;
    while ((count = super.read(buffer, offset, length)) < 0) {
      if (!inf.finished()) {
        throw new IOException("a stream needs a preset dictionary");
      }
      int remainingBytes = inf.getRemaining();
      if (remainingBytes == 0) {
        len = in.read(buf, 0, buf.length);
        if (len < 0) {
          return -1;
        }
        remainingBytes = len;
      }
      inf.reset();
      inf.setInput(buf, len - remainingBytes, remainingBytes);
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    inf.end();
    super.close();
  }
}
