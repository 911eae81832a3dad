package dev.keymine.storage.expression;

import dev.keymine.storage.spi.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Converts {@linkplain RawValues raw values} to the numbers by which they are ordered. */
final class ValueOrder {
  private ValueOrder() {}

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

  static BigDecimal addNanos(long seconds, int nanos) {
    return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, 9));
  }
}
