package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.parquet.StoredForm;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one {@link DataType} are written to Parquet.
 *
 * @param converter maps a raw value to one that {@link PageEncoder} accepts, or null if it is one
 */
record ParquetColumn(
    Types.PrimitiveBuilder<PrimitiveType> type, @Nullable UnaryOperator<byte[]> converter) {
  private static final int MILLISECOND_SCALE = 3;
  private static final int MICROSECOND_SCALE = 6;
  private static final int MAX_INTEGER_PRECISION = 9;
  private static final int UUID_BYTES = 16;
  private static final int INT96_BYTES = 12;

  static ParquetColumn ofType(DataType type, ViolationFile.Traits traits) {
    int forms = traits.storedForms();
    return switch (type.kind()) {
      case NESTED, MIXED ->
          throw new IllegalArgumentException("Values of type " + type + " are not listed");
      case BOOLEAN -> ofPrimitive(PrimitiveTypeName.BOOLEAN, null);
      case INT64 -> ofIntegerWidth(traits.integerWidth(), forms);
      case DURATION -> ofLong(null);
      case UINT64 -> ofLong(LogicalTypeAnnotation.intType(Long.SIZE, false));
      case FLOAT -> ofPrimitive(PrimitiveTypeName.FLOAT, null);
      case DOUBLE -> ofPrimitive(PrimitiveTypeName.DOUBLE, null);
      // DuckDB misreads a decimal of over 38 digits.
      case DECIMAL ->
          type.equals(DataType.WIDE_INTEGER) ? ofFormattedText(type, traits) : ofDecimal(type);
      case DATE -> ofInteger(LogicalTypeAnnotation.dateType());
      case TIME, TIME_UTC -> {
        LogicalTypeAnnotation time =
            LogicalTypeAnnotation.timeType(type.kind() == DataType.Kind.TIME_UTC, getUnit(type));
        yield type.scale() == MILLISECOND_SCALE ? ofInteger(time) : ofLong(time);
      }
      case TIMESTAMP, TIMESTAMP_UTC ->
          ofLong(
              LogicalTypeAnnotation.timestampType(
                  type.kind() == DataType.Kind.TIMESTAMP_UTC, getUnit(type)));
      case WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC ->
          ofWideTimestamp(type.kind() == DataType.Kind.WIDE_TIMESTAMP_UTC, forms);
      // Readers of Parquet refuse a string that is not UTF-8.
      case NULL, TEXT ->
          ofPrimitive(
              PrimitiveTypeName.BINARY,
              traits.hasMalformedText() ? null : getTextAnnotation(forms));
      case BINARY -> ofPrimitive(PrimitiveTypeName.BINARY, null);
      case UUID ->
          new ParquetColumn(createFixedType(UUID_BYTES, LogicalTypeAnnotation.uuidType()), null);
      // The writer would label an interval with the logical type of a column of NULLs.
      case INTERVAL -> ofFormattedText(type, traits);
    };
  }

  /** Returns raw {@code values} in the form that {@link PageEncoder} accepts. */
  ColumnValues.Bytes convertValues(ColumnValues.Bytes values) {
    if (converter == null) {
      return values;
    }
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    int[] starts = new int[values.lengths().length];
    int[] lengths = values.lengths().clone();
    for (int i = 0; i < lengths.length; i++) {
      byte[] value = RawValues.copyValue(values, i);
      if (value != null) {
        starts[i] = data.size();
        data.writeBytes(converter.apply(value));
        lengths[i] = data.size() - starts[i];
      }
    }
    return new ColumnValues.Bytes(data.toByteArray(), starts, lengths);
  }

  private static ParquetColumn ofFormattedText(DataType type, ViolationFile.Traits traits) {
    return new ParquetColumn(
        ofType(DataType.TEXT, traits).type,
        value -> RawValues.formatValue(type, value).getBytes(StandardCharsets.UTF_8));
  }

  /** {@code signedWidth} is twice the width of an unsigned integer. */
  private static ParquetColumn ofIntegerWidth(int signedWidth, int forms) {
    if (StoredForm.UNSIGNED_INTEGER.isIn(forms) && !StoredForm.SIGNED_INTEGER.isIn(forms)) {
      return ofInteger(LogicalTypeAnnotation.intType(signedWidth / 2, false));
    }
    return signedWidth == 0 || signedWidth >= Long.SIZE
        ? ofLong(null)
        : ofInteger(LogicalTypeAnnotation.intType(signedWidth, true));
  }

  private static LogicalTypeAnnotation getTextAnnotation(int forms) {
    return StoredForm.JSON.isIn(forms) && !StoredForm.PLAIN_TEXT.isIn(forms)
        ? LogicalTypeAnnotation.jsonType()
        : LogicalTypeAnnotation.stringType();
  }

  /**
   * Uses INT96, which has no zone and which readers overflow, only where the table or its values
   * need it.
   */
  private static ParquetColumn ofWideTimestamp(boolean isUtc, int forms) {
    boolean needsNanos = StoredForm.NEEDS_NANOSECONDS.isIn(forms);
    StoredForm overflow =
        needsNanos ? StoredForm.EXCEEDS_NANOSECONDS : StoredForm.EXCEEDS_MICROSECONDS;
    if ((isUtc && !StoredForm.INT64_TIMESTAMP.isIn(forms)) || overflow.isIn(forms)) {
      return new ParquetColumn(
          Types.optional(PrimitiveTypeName.INT96), ParquetColumn::convertToInt96);
    }
    TimeUnit unit = needsNanos ? TimeUnit.NANOSECONDS : TimeUnit.MICROSECONDS;
    return new ParquetColumn(
        Types.optional(PrimitiveTypeName.INT64)
            .as(
                LogicalTypeAnnotation.timestampType(
                    isUtc,
                    needsNanos
                        ? LogicalTypeAnnotation.TimeUnit.NANOS
                        : LogicalTypeAnnotation.TimeUnit.MICROS)),
        value -> {
          ByteBuffer fields = ByteBuffer.wrap(value);
          long time =
              unit.convert(fields.getLong(), TimeUnit.SECONDS)
                  + unit.convert(fields.getInt(), TimeUnit.NANOSECONDS);
          return ByteBuffer.allocate(Long.BYTES).putLong(time).array();
        });
  }

  private static ParquetColumn ofDecimal(DataType type) {
    LogicalTypeAnnotation decimal =
        LogicalTypeAnnotation.decimalType(type.scale(), type.precision());
    if (type.isFixedWidth()) {
      return type.precision() <= MAX_INTEGER_PRECISION ? ofInteger(decimal) : ofLong(decimal);
    }
    int length = BigInteger.TEN.pow(type.precision()).toByteArray().length;
    return new ParquetColumn(
        createFixedType(length, decimal),
        value -> {
          byte[] extended = new byte[length];
          Arrays.fill(extended, (byte) (value[0] >> 7));
          System.arraycopy(value, 0, extended, length - value.length, value.length);
          return extended;
        });
  }

  private static ParquetColumn ofLong(@Nullable LogicalTypeAnnotation annotation) {
    return ofPrimitive(PrimitiveTypeName.INT64, annotation);
  }

  private static ParquetColumn ofInteger(LogicalTypeAnnotation annotation) {
    return ofPrimitive(PrimitiveTypeName.INT32, annotation);
  }

  private static ParquetColumn ofPrimitive(
      PrimitiveTypeName name, @Nullable LogicalTypeAnnotation annotation) {
    return new ParquetColumn(Types.optional(name).as(annotation), null);
  }

  private static Types.PrimitiveBuilder<PrimitiveType> createFixedType(
      int length, LogicalTypeAnnotation annotation) {
    return Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY).length(length).as(annotation);
  }

  private static LogicalTypeAnnotation.TimeUnit getUnit(DataType type) {
    return switch (type.scale()) {
      case MILLISECOND_SCALE -> LogicalTypeAnnotation.TimeUnit.MILLIS;
      case MICROSECOND_SCALE -> LogicalTypeAnnotation.TimeUnit.MICROS;
      default -> LogicalTypeAnnotation.TimeUnit.NANOS;
    };
  }

  /** No other type has both the range and the precision. */
  private static byte[] convertToInt96(byte[] value) {
    ByteBuffer fields = ByteBuffer.wrap(value);
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(fields.getLong(), fields.getInt(), ZoneOffset.UTC);
    return ByteBuffer.allocate(INT96_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(time.toLocalTime().toNanoOfDay())
        .putInt(Math.toIntExact(time.getLong(JulianFields.JULIAN_DAY)))
        .array();
  }
}
