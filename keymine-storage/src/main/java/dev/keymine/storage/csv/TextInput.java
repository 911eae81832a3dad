package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.Checksum;
import dev.keymine.storage.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** The text of a file: decompressed, without a byte order mark, and with UTF-16 as UTF-8. */
final class TextInput implements AutoCloseable {
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final byte[] UTF_8_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final byte[] UTF_16_LE_MARK = {(byte) 0xff, (byte) 0xfe};
  private static final byte[] UTF_16_BE_MARK = {(byte) 0xfe, (byte) 0xff};
  private static final int ASSUMED_COMPRESSION_RATIO = 4;

  private final Path file;
  private final ChecksumInputStream source;
  private final InputStream text;
  private final long estimatedBytes;

  TextInput(Path file, int readAheadBytes) {
    this.file = file;
    source = new ChecksumInputStream(file, readAheadBytes);
    try {
      PushbackInputStream input = new PushbackInputStream(source, UTF_8_MARK.length);
      boolean compressed = startsWith(input, GZIP_MAGIC);
      estimatedBytes = file.toFile().length() * (compressed ? ASSUMED_COMPRESSION_RATIO : 1);
      if (compressed) {
        input = new PushbackInputStream(Decoders.decompress(input), UTF_8_MARK.length);
      }
      if (startsWith(input, UTF_8_MARK)) {
        input.skipNBytes(UTF_8_MARK.length);
      }
      boolean utf16 = startsWith(input, UTF_16_LE_MARK) || startsWith(input, UTF_16_BE_MARK);
      text = utf16 ? Decoders.transcodeUtf16(input) : input;
    } catch (IOException | KeymineException e) {
      source.close();
      throw e instanceof KeymineException known ? known : createDecodingError(e);
    }
  }

  /** A separate class, so that plain files do not load these libraries. */
  private static final class Decoders {
    static InputStream decompress(InputStream input) throws IOException {
      // The JDK's GZIPInputStream ignores a damaged header of a later member, and so drops rows.
      return GzipCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .get();
    }

    static InputStream transcodeUtf16(InputStream input) throws IOException {
      return ReaderInputStream.builder()
          .setReader(new InputStreamReader(input, StandardCharsets.UTF_16.newDecoder()))
          .setCharset(StandardCharsets.UTF_8)
          .get();
    }
  }

  /** Reads {@code length} bytes, or fewer at the end of the text, and returns the count. */
  int read(byte[] buffer, int offset, int length) {
    try {
      return text.readNBytes(buffer, offset, length);
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  long getEstimatedBytes() {
    return estimatedBytes;
  }

  Checksum getChecksum() {
    return source.getChecksum();
  }

  @Override
  public void close() {
    try {
      text.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  private static boolean startsWith(PushbackInputStream input, byte[] prefix) throws IOException {
    byte[] actual = input.readNBytes(prefix.length);
    input.unread(actual);
    return Arrays.equals(actual, prefix);
  }

  private KeymineException createDecodingError(Exception failure) {
    return InputErrors.createInvalidInput(
        file, "truncated or corrupt gzip or UTF-16 data (" + failure + ")");
  }
}
