package dev.keymine.storage.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.parquet.codec.PlainDecoder;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one file's column to the representation of the snapshot's type. */
final class ColumnConverter {
  private static final long NANOS_PER_SECOND = 1_000_000_000L;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long INFINITY_BITS = 0x7ff0000000000000L;
  private static final int WIDE_TIMESTAMP_BYTES = Long.BYTES + Integer.BYTES;

  private final ColumnSchema column;
  private final DataType source;
  private final DataType target;
  private final BigInteger scaleFactor;
  private final long unitsPerSecond;
  private final long intMask;
  private final boolean padded;

  private final @Nullable LegacyCalendar calendar;
  private final ArrowField.@Nullable WideInteger wideInteger;

  /** Added to each floating-point value: 0.0 makes -0.0 positive, and -0.0 changes nothing. */
  private final float zero;

  ColumnConverter(ParquetFooter.Leaf leaf, DataType target, boolean padded) {
    this.padded = padded;
    zero = target.keepsSignedZero() ? -0.0f : 0.0f;
    column = leaf.column();
    this.target = new DataType(target.kind(), target.precision(), target.scale());
    calendar = leaf.calendar();
    source = getSourceType(leaf, target);
    wideInteger = isWideInteger(leaf, target) ? leaf.arrowField().wideInteger() : null;
    if (!canConvert(leaf, target)) {
      throw new IllegalArgumentException(
          "column '%s' is %s, expected %s".formatted(column.name(), source, target));
    }
    boolean widensDate = source.kind() == Kind.DATE && target.kind() != Kind.DATE;
    scaleFactor =
        BigInteger.TEN
            .pow(Math.max(0, target.scale() - source.scale()))
            .multiply(BigInteger.valueOf(widensDate ? SECONDS_PER_DAY : 1));
    unitsPerSecond =
        column.logicalType() instanceof LogicalType.TimestampType type
            ? Math.powExact(10L, ParquetTypes.getScale(type.unit()))
            : 1;
    intMask =
        column.logicalType() instanceof LogicalType.IntType type && !type.isSigned()
            ? 0xffffffffL
            : -1L;
  }

  static boolean canConvert(ParquetFooter.Leaf leaf, DataType target) {
    return ParquetTypes.canRead(
        new DataType(target.kind(), target.precision(), target.scale()),
        getSourceType(leaf, target));
  }

  /** A table format may declare a duration as an integer. */
  private static DataType getSourceType(ParquetFooter.Leaf leaf, DataType target) {
    return (target.kind() == Kind.DURATION
            || target.kind() == Kind.WIDE_TIMESTAMP
            || isWideInteger(leaf, target))
        ? leaf.type()
        : ParquetTypes.getType(leaf.column());
  }

  /** A table format may declare a 128-bit integer as binary. */
  private static boolean isWideInteger(ParquetFooter.Leaf leaf, DataType target) {
    return target.kind() != Kind.BINARY
        && leaf.type().kind() == Kind.DECIMAL
        && ParquetTypes.getType(leaf.column()).kind() == Kind.BINARY;
  }

  ColumnSchema getColumn() {
    return column;
  }

  DataType getTarget() {
    return target;
  }

  /**
   * Converts the {@code count} entries of a dictionary page. For a variable-width type, they follow
   * an entry for NULL.
   */
  ColumnValues readDictionary(byte[] page, int sizeBytes, int count) {
    PlainDecoder input = new PlainDecoder(column, page, 0, sizeBytes);
    if (target.isFixedWidth()) {
      long[] values = new long[count];
      readLongs(input, values, 0, count);
      return new ColumnValues.Longs(values, null);
    }
    int[] starts = new int[count + 1];
    int[] lengths = new int[count + 1];
    lengths[0] = -1;
    return new ColumnValues.Bytes(readBytes(input, starts, lengths, 1, count + 1), starts, lengths);
  }

  /** Converts the next values to a fixed-width type, in {@code output[outputStart..end)}. */
  void readLongs(PlainDecoder input, long[] output, int outputStart, int end) {
    if (source.kind() == Kind.WIDE_TIMESTAMP_UTC) {
      long targetUnitsPerSecond = scaleFactor.longValueExact();
      for (int i = outputStart; i < end; i++) {
        output[i] = readTimestamp(input).countUnits(targetUnitsPerSecond);
      }
      return;
    }
    if (target.kind() == Kind.DOUBLE
        && (source.kind() == Kind.UINT64 || source.kind() == Kind.DECIMAL)) {
      for (int i = outputStart; i < end; i++) {
        output[i] = convertToDouble(new BigInteger(readDecimal(input)));
      }
      return;
    }
    readUnscaled(input, output, outputStart, end);
    if (calendar != null) {
      for (int i = outputStart; i < end; i++) {
        output[i] +=
            source.kind() == Kind.DATE
                ? calendar.computeShiftSeconds(output[i] * SECONDS_PER_DAY) / SECONDS_PER_DAY
                : calendar.computeShiftSeconds(Math.floorDiv(output[i], unitsPerSecond))
                    * unitsPerSecond;
      }
    }
    if (target.kind() == Kind.INT64) {
      for (int i = outputStart; source.kind() == Kind.UINT64 && i < end; i++) {
        if (output[i] < 0) {
          throw new IllegalArgumentException(
              Long.toUnsignedString(output[i]) + " exceeds the table's type int64");
        }
      }
    } else if (target.scale() < source.scale()) {
      // The readers of a table drop the digits that its type lacks.
      long divisor = Math.powExact(10L, source.scale() - target.scale());
      for (int i = outputStart; i < end; i++) {
        output[i] = Math.floorDiv(output[i], divisor);
      }
    } else if (source.kind() == Kind.INT64 && target.kind() == Kind.DOUBLE) {
      for (int i = outputStart; i < end; i++) {
        output[i] = convertToDouble(output[i]);
      }
    } else if (target.scale() > source.scale() && source.kind() != Kind.NULL) {
      long factor = scaleFactor.longValueExact();
      for (int i = outputStart; i < end; i++) {
        output[i] = Math.multiplyExact(output[i], factor);
      }
    }
  }

  private record Timestamp(long seconds, long nanos) {
    /** Drops the digits that the unit lacks, as Spark does when it reads INT96. */
    long countUnits(long unitsPerSecond) {
      return Math.addExact(
          Math.multiplyExact(seconds, unitsPerSecond), nanos * unitsPerSecond / NANOS_PER_SECOND);
    }
  }

  private void readUnscaled(PlainDecoder input, long[] output, int from, int to) {
    PhysicalType type = column.type();
    if (type == PhysicalType.BYTE_ARRAY || type == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      for (int i = from; i < to; i++) {
        output[i] = convertToLong(input.getData(), input.readValue(), input.getPosition());
      }
      return;
    }
    input.readLongs(output, from, to);
    if (type == PhysicalType.DOUBLE) {
      normalizeDoubles(output, from, to);
    } else if (type == PhysicalType.FLOAT) {
      for (int i = from; i < to; i++) {
        output[i] = convertFloat(Float.intBitsToFloat((int) output[i]));
      }
    } else if (type == PhysicalType.INT32 && intMask != -1) {
      for (int i = from; i < to; i++) {
        output[i] &= intMask;
      }
    }
  }

  /** Adds {@link #zero}, and maps all NaNs to one. */
  private void normalizeDoubles(long[] bits, int from, int to) {
    for (int i = from; i < to; i++) {
      if (bits[i] == Long.MIN_VALUE || (bits[i] & Long.MAX_VALUE) > INFINITY_BITS) {
        bits[i] = Double.doubleToLongBits(Double.longBitsToDouble(bits[i]) + zero);
      }
    }
  }

  private long convertFloat(float value) {
    return target.kind() == Kind.FLOAT
        ? Float.floatToIntBits(value + zero)
        : Double.doubleToLongBits(value + zero);
  }

  private static long convertToDouble(long value) {
    double converted = (double) value;
    if ((long) converted != value || value == Long.MAX_VALUE) {
      throw new InexactIntegerException(value);
    }
    return Double.doubleToLongBits(converted);
  }

  private static long convertToDouble(BigInteger value) {
    double converted = value.doubleValue();
    if (Double.isInfinite(converted) || !new BigDecimal(converted).toBigInteger().equals(value)) {
      throw new InexactIntegerException(value);
    }
    return Double.doubleToLongBits(converted);
  }

  /** An integer that no double equals. */
  static final class InexactIntegerException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    InexactIntegerException(Number value) {
      super(
          "another shard stores it as floating point, which cannot hold the integer "
              + value
              + " exactly");
    }
  }

  private long convertToLong(byte[] bytes, int start, int end) {
    if (source.kind() == Kind.FLOAT) {
      return convertFloat(
          Float.float16ToFloat((short) ((bytes[start + 1] << 8) | (bytes[start] & 0xff))));
    }
    int first = skipSignBytes(bytes, start, end);
    if (end - first > Long.BYTES) {
      throw new IllegalArgumentException("a value exceeds the precision of " + source);
    }
    long value = bytes[first];
    for (int i = first + 1; i < end; i++) {
      value = (value << 8) | (bytes[i] & 0xff);
    }
    return value;
  }

  /** Converts the next values to a variable-width type, and returns the array that has them. */
  byte[] readBytes(PlainDecoder input, int[] starts, int[] lengths, int from, int to) {
    Kind kind = target.kind();
    if (kind == Kind.WIDE_TIMESTAMP || kind == Kind.WIDE_TIMESTAMP_UTC) {
      ByteBuffer output =
          ByteBuffer.allocate((to - from) * WIDE_TIMESTAMP_BYTES + ColumnValues.PADDING_BYTES);
      for (int i = from; i < to; i++) {
        starts[i] = output.position();
        lengths[i] = WIDE_TIMESTAMP_BYTES;
        Timestamp timestamp = readTimestamp(input);
        output.putLong(timestamp.seconds()).putInt((int) timestamp.nanos());
      }
      return output.array();
    }
    if (kind == Kind.DECIMAL
        && (storesIntegers() || wideInteger != null || source.scale() != target.scale())) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      for (int i = from; i < to; i++) {
        starts[i] = output.size();
        output.writeBytes(readDecimal(input));
        lengths[i] = output.size() - starts[i];
      }
      output.writeBytes(new byte[ColumnValues.PADDING_BYTES]);
      return output.toByteArray();
    }
    input.locateValues(starts, lengths, from, to);
    for (int i = from; padded && i < to; i++) {
      while (lengths[i] > 0 && input.getData()[starts[i] + lengths[i] - 1] == ' ') {
        lengths[i]--;
      }
    }
    for (int i = from; kind == Kind.DECIMAL && i < to; i++) {
      int end = starts[i] + lengths[i];
      starts[i] = skipSignBytes(input.getData(), starts[i], end);
      lengths[i] = end - starts[i];
    }
    return input.getData();
  }

  private boolean storesIntegers() {
    return column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64;
  }

  /** Returns the shortest big-endian two's complement of the unscaled value. */
  private byte[] readDecimal(PlainDecoder input) {
    byte[] data = input.getData();
    int start = input.readValue();
    BigInteger value;
    if (wideInteger != null) {
      byte[] bytes = Arrays.copyOfRange(data, start, input.getPosition());
      // A zero above the most significant byte keeps an unsigned value positive.
      value =
          parseLittleEndian(
              wideInteger == ArrowField.WideInteger.SIGNED
                  ? bytes
                  : Arrays.copyOf(bytes, bytes.length + 1));
    } else if (!storesIntegers()) {
      value = new BigInteger(data, start, input.getPosition() - start);
    } else {
      long bits =
          column.type() == PhysicalType.INT32
              ? PlainDecoder.getInt(data, start) & intMask
              : PlainDecoder.getLong(data, start);
      value = BigInteger.valueOf(bits);
      if (source.kind() == Kind.UINT64 && bits < 0) {
        value = value.add(BigInteger.ONE.shiftLeft(Long.SIZE));
      }
    }
    return value.multiply(scaleFactor).toByteArray();
  }

  private static int skipSignBytes(byte[] bytes, int start, int end) {
    int first = Objects.checkIndex(start, end);
    while (first + 1 < end && bytes[first] == bytes[first + 1] >> 7) {
      first++;
    }
    return first;
  }

  private static BigInteger parseLittleEndian(byte[] bytes) {
    byte[] reversed = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      reversed[i] = bytes[bytes.length - 1 - i];
    }
    return new BigInteger(reversed);
  }

  private Timestamp readTimestamp(PlainDecoder input) {
    byte[] data = input.getData();
    int start = input.readValue();
    long seconds;
    long nanos;
    if (column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      BigInteger value = parseLittleEndian(Arrays.copyOfRange(data, start, input.getPosition()));
      BigInteger divisor = BigInteger.valueOf(unitsPerSecond);
      BigInteger fraction = value.mod(divisor);
      seconds = value.subtract(fraction).divide(divisor).longValueExact();
      nanos = fraction.longValue() * (NANOS_PER_SECOND / unitsPerSecond);
    } else if (column.type() == PhysicalType.INT96) {
      long nanosOfDay = PlainDecoder.getLong(data, start);
      seconds =
          (PlainDecoder.getInt(data, start + Long.BYTES) - JULIAN_DAY_OF_EPOCH) * SECONDS_PER_DAY
              + Math.floorDiv(nanosOfDay, NANOS_PER_SECOND);
      nanos = Math.floorMod(nanosOfDay, NANOS_PER_SECOND);
    } else {
      long value = PlainDecoder.getLong(data, start);
      seconds = Math.floorDiv(value, unitsPerSecond);
      nanos = Math.floorMod(value, unitsPerSecond) * (NANOS_PER_SECOND / unitsPerSecond);
    }
    seconds += calendar == null ? 0 : calendar.computeShiftSeconds(seconds);
    return new Timestamp(seconds, nanos);
  }
}
