package dev.keymine.storage.parquet;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A value that all rows of a file have in one column, in the representation of the column's type.
 */
public final class ColumnConstant {
  private final DataType type;

  // Both are null for NULL.
  private final @Nullable Long number;
  private final byte @Nullable [] bytes;

  private ColumnConstant(DataType type, @Nullable Long number, byte @Nullable [] bytes) {
    this.type = type;
    this.number = number;
    this.bytes = bytes;
  }

  /** Returns a constant of a text or binary column; null is NULL. */
  public static ColumnConstant ofBytes(byte @Nullable [] value) {
    return new ColumnConstant(DataType.TEXT, null, value);
  }

  /**
   * Parses a value of {@code type}; null is NULL. Binary values are hexadecimal, and dates and
   * times are ISO 8601, with a space or a {@code T}.
   */
  public static ColumnConstant parseText(DataType type, @Nullable String text) {
    if (text == null) {
      return new ColumnConstant(type, null, null);
    }
    return type.isFixedWidth()
        ? new ColumnConstant(type, parseLong(type, text), null)
        : new ColumnConstant(type, null, parseBytes(type, text));
  }

  private static long parseLong(DataType type, String text) {
    return switch (type.kind()) {
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> 1;
            case "false" -> 0;
            default -> throw new IllegalArgumentException("'" + text + "' is not a boolean");
          };
      case FLOAT -> Float.floatToIntBits(Float.parseFloat(normalizeFloat(text)) + 0.0f);
      case DOUBLE -> Double.doubleToLongBits(Double.parseDouble(normalizeFloat(text)) + 0.0);
      case DATE -> LocalDate.parse(text).toEpochDay();
      case TIME -> scaleSeconds(type, 0, LocalTime.parse(text).toNanoOfDay());
      case TIMESTAMP, TIMESTAMP_UTC -> {
        Instant instant = parseInstant(text);
        yield scaleSeconds(type, instant.getEpochSecond(), instant.getNano());
      }
      default -> parseUnscaled(type, text).longValueExact();
    };
  }

  /** Rust and Python write {@code inf} and {@code nan}. */
  private static String normalizeFloat(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      case "nan" -> "NaN";
      default -> text;
    };
  }

  private static long scaleSeconds(DataType type, long seconds, long nanos) {
    return BigDecimal.valueOf(nanos, DataType.NANOSECOND_SCALE)
        .add(BigDecimal.valueOf(seconds))
        .movePointRight(type.scale())
        .longValueExact();
  }

  /** A time without an offset counts as UTC, and a date as its midnight. */
  private static Instant parseInstant(String text) {
    String timestamp = text.contains(":") ? text.replace(' ', 'T') : text + "T00:00";
    TemporalAccessor fields = DateTimeFormatter.ISO_DATE_TIME.parse(timestamp);
    return LocalDateTime.from(fields)
        .toInstant(
            Objects.requireNonNullElse(fields.query(TemporalQueries.offset()), ZoneOffset.UTC));
  }

  private static BigInteger parseUnscaled(DataType type, String text) {
    BigDecimal value = new BigDecimal(text);
    // An exponent could otherwise ask for a number of any size.
    Objects.checkIndex(Math.abs(value.scale()), DataType.MAX_PRECISION);
    return value.movePointRight(type.scale()).toBigIntegerExact();
  }

  private static byte[] parseBytes(DataType type, String text) {
    return switch (type.kind()) {
      case DECIMAL -> parseUnscaled(type, text).toByteArray();
      case BINARY, UUID -> HexFormat.of().parseHex(text.replace("-", ""));
      default -> text.getBytes(StandardCharsets.UTF_8);
    };
  }

  public ColumnValues repeatValue(int rowCount) {
    if (type.isFixedWidth()) {
      long[] values = new long[rowCount];
      if (number != null) {
        Arrays.fill(values, number);
        return new ColumnValues.Longs(values, null);
      }
      boolean[] nulls = new boolean[rowCount];
      Arrays.fill(nulls, true);
      return new ColumnValues.Longs(values, nulls);
    }
    int[] lengths = new int[rowCount];
    Arrays.fill(lengths, bytes == null ? -1 : bytes.length);
    byte[] data = bytes == null ? new byte[0] : bytes;
    return new ColumnValues.Bytes(
        Arrays.copyOf(data, data.length + ColumnValues.PADDING_BYTES), new int[rowCount], lengths);
  }

  /** Returns the value as users read it, or null for NULL. */
  public @Nullable String formatValue() {
    if (number != null) {
      return ValueFormatter.formatLong(type, number);
    }
    return bytes == null ? null : ValueFormatter.formatBytes(type, bytes);
  }
}
