package dev.keymine.storage.parquet;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Formats the representations that {@link ColumnConverter} produces. */
final class ValueFormatter {
  private ValueFormatter() {}

  static String formatLong(DataType type, long value) {
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.toString(value != 0);
      case UINT64 -> Long.toUnsignedString(value);
      case DECIMAL -> BigDecimal.valueOf(value, type.scale()).toPlainString();
      case FLOAT -> Float.toString(Float.intBitsToFloat((int) value));
      case DOUBLE -> Double.toString(Double.longBitsToDouble(value));
      case DURATION -> BigDecimal.valueOf(value, type.scale()).toPlainString() + " s";
      case DATE -> LocalDate.ofEpochDay(value).toString();
      case TIME, TIME_UTC, TIMESTAMP, TIMESTAMP_UTC -> {
        long unitsPerSecond = Math.powExact(10L, type.scale());
        long nanosPerUnit = Math.powExact(10L, DataType.NANOSECOND_SCALE - type.scale());
        yield formatInstant(
            type.kind(),
            Math.floorDiv(value, unitsPerSecond),
            (int) (Math.floorMod(value, unitsPerSecond) * nanosPerUnit));
      }
      default -> Long.toString(value);
    };
  }

  static String formatBytes(DataType type, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return switch (type.kind()) {
      case TEXT -> new String(value, StandardCharsets.UTF_8);
      case DECIMAL -> new BigDecimal(new BigInteger(value), type.scale()).toPlainString();
      case WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC ->
          formatInstant(type.kind(), buffer.getLong(), buffer.getInt());
      case UUID -> new UUID(buffer.getLong(), buffer.getLong()).toString();
      case INTERVAL ->
          "%d months %d days %d ms"
              .formatted(
                  buffer.order(ByteOrder.LITTLE_ENDIAN).getInt(), buffer.getInt(), buffer.getInt());
      default -> {
        // Older writers store text without a string annotation.
        String text = new String(value, StandardCharsets.UTF_8);
        boolean printable =
            text.chars().noneMatch(unit -> unit == 0xfffd || Character.isISOControl(unit));
        yield printable ? text : "0x" + HexFormat.of().formatHex(value);
      }
    };
  }

  private static String formatInstant(Kind kind, long seconds, int nanos) {
    boolean time = kind == Kind.TIME || kind == Kind.TIME_UTC;
    boolean utc =
        kind == Kind.TIME_UTC || kind == Kind.TIMESTAMP_UTC || kind == Kind.WIDE_TIMESTAMP_UTC;
    // DuckDB and PostgreSQL have the end of the day as a time of its own.
    if (time && seconds == TimeUnit.DAYS.toSeconds(1) && nanos == 0) {
      return utc ? "24:00:00Z" : "24:00:00";
    }
    return LocalDateTime.ofEpochSecond(seconds, nanos, ZoneOffset.UTC)
            .format(time ? DateTimeFormatter.ISO_LOCAL_TIME : DateTimeFormatter.ISO_LOCAL_DATE_TIME)
        + (utc ? "Z" : "");
  }
}
