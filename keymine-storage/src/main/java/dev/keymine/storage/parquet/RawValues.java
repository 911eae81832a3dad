package dev.keymine.storage.parquet;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Single values outside their batch. A raw value is the representation of {@link ColumnValues},
 * with a fixed-width value as 8 big-endian bytes.
 */
public final class RawValues {
  private RawValues() {}

  /** Returns the raw value of one row, or null for NULL. */
  public static byte @Nullable [] copyValue(ColumnValues column, int rowIndex) {
    return switch (column) {
      case ColumnValues.Longs longs ->
          longs.nulls() != null && longs.nulls()[rowIndex]
              ? null
              : ByteBuffer.allocate(Long.BYTES).putLong(longs.values()[rowIndex]).array();
      case ColumnValues.Bytes bytes -> {
        int start = bytes.starts()[rowIndex];
        int length = bytes.lengths()[rowIndex];
        yield length < 0 ? null : Arrays.copyOfRange(bytes.data(), start, start + length);
      }
    };
  }

  /**
   * Returns a raw value as users read it. In text, a byte that is not UTF-8 becomes {@code \xFC}.
   */
  public static String formatValue(DataType type, byte[] value) {
    if (type.isFixedWidth()) {
      return ValueFormatter.formatLong(type, ByteBuffer.wrap(value).getLong());
    }
    String text = ValueFormatter.formatBytes(type, value);
    return text.indexOf(0xfffd) < 0 ? text : escapeMalformedBytes(value);
  }

  public static boolean isUtf8(byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8);
    return text.indexOf(0xfffd) < 0 || Arrays.equals(text.getBytes(StandardCharsets.UTF_8), value);
  }

  private static String escapeMalformedBytes(byte[] value) {
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(value);
    CharBuffer output = CharBuffer.allocate(4 * value.length);
    while (decoder.decode(input, output, true).isError()) {
      output.put("\\x").put(HexFormat.of().withUpperCase().toHexDigits(input.get()));
    }
    return output.flip().toString();
  }
}
