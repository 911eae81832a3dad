package dev.keymine.storage.csv.stream;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/** The text of a file: decompressed, as UTF-8, and without a byte order mark and a footer. */
public final class TextInput implements AutoCloseable {
  /** The limit on a record with its line break, and so on a field and on a chunk. */
  public static final int MAX_RECORD_BYTES = 16 << 20;

  private static final String UTF_8_MARK = "\357\273\277";
  private static final String UTF_16_LE_MARK = "\377\376";
  private static final String UTF_16_BE_MARK = "\376\377";
  private static final String UTF_32_LE_MARK = "\377\376\0\0";
  private static final int ASSUMED_COMPRESSION_RATIO = 4;
  private static final int SKIP_BUFFER_BYTES = 64 << 10;

  private final DataFile file;
  private final ChecksumInputStream source;
  private final long estimatedBytes;
  private InputStream text;
  private byte[] skipBuffer = new byte[0];
  private @Nullable Compression compression;
  private @Nullable Charset charset;

  /**
   * Opens {@code file}. A byte order mark overrides {@code encoding}.
   *
   * @param carriageReturnIsText see {@code CsvDialect}
   */
  public TextInput(
      DataFile file,
      @Nullable String encoding,
      boolean carriageReturnIsText,
      int footerLineCount,
      int readAheadBytes) {
    this(file, encoding, carriageReturnIsText, footerLineCount, readAheadBytes, null);
  }

  /** Opens {@code file} for its rows, which refuses a carriage return that has two readings. */
  public TextInput(DataFile file, CsvDialect dialect, int readAheadBytes) {
    this(
        file,
        dialect.encoding(),
        dialect.carriageReturnIsText(),
        dialect.skipFooterLineCount(),
        readAheadBytes,
        dialect.escape() == CsvDialect.Escape.MYSQL ? null : dialect);
  }

  private TextInput(
      DataFile file,
      @Nullable String encoding,
      boolean carriageReturnIsText,
      int footerLineCount,
      int readAheadBytes,
      @Nullable CsvDialect checkedDialect) {
    this.file = file;
    charset = encoding == null ? null : parseEncoding(encoding);
    source = new ChecksumInputStream(file, readAheadBytes);
    text = source;
    try {
      openDecoders(carriageReturnIsText, footerLineCount);
      if (carriageReturnIsText) {
        text = new CarriageReturnEscaper(text, file, checkedDialect);
      }
    } catch (IOException | KeymineException e) {
      close();
      throw e instanceof KeymineException known ? known : createDecodingError(e);
    }
    estimatedBytes = file.getSizeBytes() * (compression != null ? ASSUMED_COMPRESSION_RATIO : 1);
  }

  public static Charset parseEncoding(String name) {
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--encoding must name a character set, such as windows-1252: '" + name + "'",
          e);
    }
  }

  private void openDecoders(boolean carriageReturnIsText, int footerLineCount) throws IOException {
    String start = peekStart();
    compression = Compression.findFormat(start);
    if (compression != null) {
      text = compression.decompress(text, file);
      start = peekStart();
    }
    if (start.startsWith(UTF_8_MARK)) {
      text.skipNBytes(UTF_8_MARK.length());
      charset = charset == null ? null : StandardCharsets.UTF_8;
    } else if (start.startsWith(UTF_32_LE_MARK)) {
      charset = StandardCharsets.UTF_32;
    } else if (start.startsWith(UTF_16_LE_MARK) || start.startsWith(UTF_16_BE_MARK)) {
      charset = StandardCharsets.UTF_16;
    }
    if (charset != null) {
      text = Transcoder.transcodeToUtf8(text, charset);
    }
    if (footerLineCount > 0) {
      text = new FooterInputStream(text, file, footerLineCount, carriageReturnIsText);
    }
  }

  /** A separate class, so that plain files do not load the library. */
  private static final class Transcoder {
    static InputStream transcodeToUtf8(InputStream input, Charset charset) throws IOException {
      return ReaderInputStream.builder()
          .setReader(new InputStreamReader(input, charset.newDecoder()))
          .setCharset(StandardCharsets.UTF_8)
          .get();
    }
  }

  /** Reads {@code length} bytes, or fewer at the end of the text, and returns the count. */
  public int read(byte[] buffer, int offset, int length) {
    try {
      int count = text.readNBytes(buffer, offset, length);
      if (count < length) {
        // The checksum also covers what a decoder leaves unread, such as a zip directory.
        source.transferTo(OutputStream.nullOutputStream());
      }
      return count;
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  /** Reads bytes of the file for the checksum alone, and returns false at its end. */
  public boolean skipBytes() {
    if (skipBuffer.length == 0) {
      skipBuffer = new byte[SKIP_BUFFER_BYTES];
    }
    return source.read(skipBuffer, 0, skipBuffer.length) >= 0;
  }

  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  public Checksum getChecksum() {
    return source.getChecksum();
  }

  /** See {@link ChecksumInputStream#checkUnchanged}. */
  public void checkUnchanged() {
    source.checkUnchanged();
  }

  @Override
  public void close() {
    try {
      text.close();
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  /** Returns the next bytes of {@code text} as ISO-8859-1, without consuming them. */
  private String peekStart() throws IOException {
    PushbackInputStream input = new PushbackInputStream(text, Compression.MAGIC_BYTES);
    text = input;
    byte[] start = input.readNBytes(Compression.MAGIC_BYTES);
    input.unread(start);
    return new String(start, StandardCharsets.ISO_8859_1);
  }

  private KeymineException createDecodingError(Exception failure) {
    checkUnchanged();
    String cause;
    if (failure instanceof CharacterCodingException) {
      cause = "the text is not valid %s; pass --encoding with its character set".formatted(charset);
    } else if (compression != null) {
      cause =
          "the %s data is truncated or corrupt%s; copy or export the file again"
              .formatted(
                  compression.name().toLowerCase(Locale.ROOT),
                  failure instanceof EOFException || failure.getMessage() == null
                      ? " (the file ends early)"
                      : " (" + failure.getMessage() + ")");
    } else {
      cause = String.valueOf(failure.getMessage());
    }
    return InputErrors.createInvalidInput(file, cause);
  }
}
