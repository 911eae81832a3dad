package dev.keymine.storage.expression;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts {@linkplain RawValues raw values} and text to the numbers by which they are ordered. */
final class ValueOrder {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d{1,1000}(\\.\\d{0,1000})?|\\.\\d{1,1000})([eE][+-]?\\d{1,3})?");

  private ValueOrder() {}

  /**
   * Returns whether the text of {@code column} may stand for numbers or times, because its source
   * has no types.
   */
  static boolean isUntyped(TableSchema schema, TableColumn column) {
    return schema.format() == TableSchema.Format.CSV
        || column.origin() == TableColumn.Origin.DIRECTORY;
  }

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  /**
   * Parses an ISO 8601 date or timestamp, by default in UTC. A space may precede the offset, or
   * {@code UTC}. Returns null for any other text.
   */
  static @Nullable BigDecimal parseEpochSeconds(String text) {
    TimeRange range = TimeRange.parseText(text);
    return range == null || !range.hasDay()
        ? null
        : addNanos(range.start().toEpochSecond(), range.start().getNano());
  }

  static double convertToDouble(DataType type, byte[] value) {
    long bits = ByteBuffer.wrap(value).getLong();
    return type.kind() == DataType.Kind.FLOAT
        ? Float.intBitsToFloat((int) bits)
        : Double.longBitsToDouble(bits);
  }

  /** Converts a boolean or an exact number, or a date, a time or a duration to seconds. */
  static BigDecimal convertToNumber(DataType type, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return switch (type.kind()) {
      case UINT64 -> new BigDecimal(new BigInteger(1, value));
      case DATE -> BigDecimal.valueOf(TimeUnit.DAYS.toSeconds(buffer.getLong()));
      case WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC -> addNanos(buffer.getLong(), buffer.getInt());
      default ->
          type.isFixedWidth()
              ? BigDecimal.valueOf(buffer.getLong(), type.scale())
              : new BigDecimal(new BigInteger(value), type.scale());
    };
  }

  private static BigDecimal addNanos(long seconds, int nanos) {
    return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, 9));
  }
}
