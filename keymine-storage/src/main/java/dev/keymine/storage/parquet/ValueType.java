package dev.keymine.storage.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The type under which Parquet values are compared. {@link #formatName} is its stored form.
 *
 * @param precision the decimal digits of a number, or 0
 * @param scale the decimal digits after the point, of a number or of seconds
 */
public record ValueType(Kind kind, int precision, int scale) {
  static final int NANOSECOND_SCALE = 9;
  private static final int MAX_LONG_PRECISION = 18;
  static final int MAX_PRECISION = 1000;
  private static final String SIGNED_ZERO_SUFFIX = " with signed zero";

  /** The families of types. */
  public enum Kind {
    NULL,
    BOOLEAN,
    INT64,
    UINT64,
    DECIMAL,
    FLOAT,
    DOUBLE,
    DATE,
    TIME,
    TIME_UTC,
    DURATION,
    TIMESTAMP,
    TIMESTAMP_UTC,
    /** Seconds and nanoseconds: 12-byte values, or shards with different units. */
    WIDE_TIMESTAMP,
    WIDE_TIMESTAMP_UTC,
    TEXT,
    BINARY,
    UUID,
    INTERVAL
  }

  private static ValueType of(Kind kind) {
    return new ValueType(kind, kind == Kind.INT64 ? 19 : kind == Kind.UINT64 ? 20 : 0, 0);
  }

  static ValueType ofColumn(ColumnSchema column) {
    return switch (column.logicalType()) {
      case LogicalType.NullType _ -> of(Kind.NULL);
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          of(Kind.TEXT);
      case LogicalType.UuidType _ -> of(Kind.UUID);
      case LogicalType.IntervalType _ -> of(Kind.INTERVAL);
      case LogicalType.Float16Type _ -> of(Kind.FLOAT);
      case LogicalType.DateType _ -> of(Kind.DATE);
      case LogicalType.IntType type when type.bitWidth() == Long.SIZE && !type.isSigned() ->
          of(Kind.UINT64);
      case LogicalType.DecimalType type ->
          new ValueType(
              Kind.DECIMAL,
              Objects.checkIndex(type.precision(), MAX_PRECISION + 1),
              Objects.checkIndex(type.scale(), MAX_PRECISION + 1));
      case LogicalType.TimeType type ->
          new ValueType(
              type.isAdjustedToUTC() ? Kind.TIME_UTC : Kind.TIME, 0, getScale(type.unit()));
      case LogicalType.TimestampType type when column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ->
          of(type.isAdjustedToUTC() ? Kind.WIDE_TIMESTAMP_UTC : Kind.WIDE_TIMESTAMP);
      case LogicalType.TimestampType type ->
          new ValueType(
              type.isAdjustedToUTC() ? Kind.TIMESTAMP_UTC : Kind.TIMESTAMP,
              0,
              getScale(type.unit()));
      case null, default ->
          of(
              switch (column.type()) {
                case BOOLEAN -> Kind.BOOLEAN;
                case INT32, INT64 -> Kind.INT64;
                case INT96 -> Kind.WIDE_TIMESTAMP_UTC;
                case FLOAT -> Kind.FLOAT;
                case DOUBLE -> Kind.DOUBLE;
                case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.BINARY;
              });
    };
  }

  static int getScale(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> 3;
      case MICROS -> 6;
      case NANOS -> NANOSECOND_SCALE;
    };
  }

  /**
   * Returns the name under which a reader returns the values of the type {@code name} for display:
   * it keeps -0.0, which is otherwise read as 0.0 so that the two are equal.
   */
  public static String markSignedZero(String name) {
    return name.equals("float") || name.equals("double") ? name + SIGNED_ZERO_SUFFIX : name;
  }

  static boolean hasSignedZero(String name) {
    return name.endsWith(SIGNED_ZERO_SUFFIX);
  }

  public static ValueType parseName(String name) {
    String[] parts = name.replace(SIGNED_ZERO_SUFFIX, "").split("[(,)]", -1);
    Kind kind = Kind.valueOf(parts[0].toUpperCase(Locale.ROOT));
    if (parts.length == 1) {
      return of(kind);
    }
    int precision = kind == Kind.DECIMAL ? Integer.parseInt(parts[1]) : 0;
    return new ValueType(kind, precision, Integer.parseInt(parts[parts.length - 2]));
  }

  String formatName() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    if (kind == Kind.DECIMAL) {
      return name + "(" + precision + "," + scale + ")";
    }
    return scale == 0 ? name : name + "(" + scale + ")";
  }

  public boolean isFixedWidth() {
    return switch (kind) {
      case DECIMAL -> precision <= MAX_LONG_PRECISION;
      case WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC, TEXT, BINARY, UUID, INTERVAL -> false;
      default -> true;
    };
  }

  /** Returns the type that compares the values of both exactly, or null if there is none. */
  @Nullable ValueType merge(ValueType other) {
    if (equals(other) || other.kind == Kind.NULL) {
      return this;
    }
    if (kind == Kind.NULL) {
      return other;
    }
    if (areBothIn(other, Kind.INT64, Kind.UINT64, Kind.DECIMAL)) {
      int mergedScale = Math.max(scale, other.scale);
      int integerDigits = Math.max(precision - scale, other.precision - other.scale);
      return new ValueType(Kind.DECIMAL, integerDigits + mergedScale, mergedScale);
    }
    // The reader refuses an integer that no double equals. Signed and unsigned shards have merged
    // to a decimal.
    if (areBothIn(other, Kind.INT64, Kind.UINT64, Kind.DECIMAL, Kind.FLOAT, Kind.DOUBLE)
        && scale == 0
        && other.scale == 0) {
      return of(Kind.DOUBLE);
    }
    if (areBothIn(other, Kind.TIME)
        || areBothIn(other, Kind.TIME_UTC)
        || areBothIn(other, Kind.DURATION)) {
      return scale > other.scale ? this : other;
    }
    if (areBothIn(other, Kind.TIMESTAMP, Kind.WIDE_TIMESTAMP)) {
      return of(Kind.WIDE_TIMESTAMP);
    }
    if (areBothIn(other, Kind.TIMESTAMP_UTC, Kind.WIDE_TIMESTAMP_UTC)) {
      return of(Kind.WIDE_TIMESTAMP_UTC);
    }
    return areBothIn(other, Kind.TEXT, Kind.BINARY) ? of(Kind.BINARY) : null;
  }

  /**
   * Returns whether values of {@code source} can be read as this type. Beyond {@link #merge}, that
   * covers what a Delta or Iceberg schema may declare for an older or imported file.
   */
  boolean canRead(ValueType source) {
    return equals(merge(source))
        || switch (kind) {
          case DECIMAL -> source.kind == Kind.INT64;
          // Spark declares nanosecond timestamps as integers.
          case INT64 ->
              source.kind == Kind.UINT64
                  || (source.scale == NANOSECOND_SCALE
                      && (source.kind == Kind.TIMESTAMP || source.kind == Kind.TIMESTAMP_UTC));
          case TEXT, UUID -> source.kind == Kind.BINARY;
          case BINARY -> source.kind == Kind.UUID;
          case TIME -> areBothIn(source, Kind.TIME, Kind.TIME_UTC);
          case TIMESTAMP, TIMESTAMP_UTC ->
              areBothIn(
                  source, Kind.TIMESTAMP, Kind.TIMESTAMP_UTC, Kind.WIDE_TIMESTAMP_UTC, Kind.DATE);
          default -> false;
        };
  }

  private boolean areBothIn(ValueType other, Kind... kinds) {
    return Arrays.asList(kinds).containsAll(List.of(kind, other.kind));
  }
}
