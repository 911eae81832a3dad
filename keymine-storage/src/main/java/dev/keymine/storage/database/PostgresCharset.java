package dev.keymine.storage.database;

import dev.keymine.storage.spi.DatabaseSource.Position;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts text to UTF-8 for a server encoding that can store bytes which the server refuses to
 * convert. Different bytes give different text.
 */
final class PostgresCharset {
  /** The single-byte encodings with unassigned bytes. */
  private static final Pattern INCOMPLETE_ENCODINGS =
      Pattern.compile("WIN(874|125\\d)|ISO_8859_[678]|LATIN3");

  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  /** By unsigned byte; null if the bytes are kept. */
  private final byte @Nullable [][] sequences;

  private PostgresCharset(byte @Nullable [][] sequences) {
    this.sequences = sequences;
  }

  /** Returns null if the server converts the text of {@code encoding}. */
  static @Nullable PostgresCharset findCharset(String encoding) {
    if (encoding.equals(Position.UNDECLARED_ENCODING)) {
      return new PostgresCharset(null);
    } else if (!INCOMPLETE_ENCODINGS.matcher(encoding).matches()) {
      return null;
    }
    Charset charset = Charset.forName(encoding.replace("WIN", "windows-").replace('_', '-'));
    return new PostgresCharset(
        IntStream.range(0, 1 << Byte.SIZE)
            .map(code -> {
              int point = new String(new byte[] {(byte) code}, charset).charAt(0);
              return point == REPLACEMENT_CHARACTER
                  ? Position.UNASSIGNED_BYTE_OFFSET + code
                  : point;
            })
            .mapToObj(point -> Character.toString(point).getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new));
  }

  /** Returns whether the stored bytes are kept, since their encoding is unknown. */
  boolean isUndeclared() {
    return sequences == null;
  }

  /** Returns a view of {@code source} if the text needs no conversion. */
  ByteBuffer convertText(byte[] source, int start, int length) {
    int end = start + length;
    int position = start;
    while (position < end && source[position] >= 0) {
      position++;
    }
    if (sequences == null || position == end) {
      return ByteBuffer.wrap(source, start, length);
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream(2 * length);
    text.write(source, start, position - start);
    for (; position < end; position++) {
      text.writeBytes(sequences[Byte.toUnsignedInt(source[position])]);
    }
    return ByteBuffer.wrap(text.toByteArray());
  }
}
