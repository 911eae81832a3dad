package dev.keymine.storage.spi;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The type under which the values of a column are compared, for every source. {@link #toString} is
 * its stored form.
 *
 * @param precision the decimal digits of a number, or 0
 * @param scale the decimal digits after the point, of a number or of seconds
 * @param keepsSignedZero whether a reader returns -0.0, for display; otherwise it returns 0.0, so
 *     that the two are equal. It is not stored.
 */
public record DataType(Kind kind, int precision, int scale, boolean keepsSignedZero) {
  public static final int MICROSECOND_SCALE = 6;
  public static final int NANOSECOND_SCALE = 9;
  public static final int MAX_PRECISION = 1000;
  private static final int MAX_LONG_PRECISION = 18;

  public static final DataType TEXT = of(Kind.TEXT);
  public static final DataType INT64 = of(Kind.INT64);
  public static final DataType DOUBLE = of(Kind.DOUBLE);

  /** Is read as the equal 32-bit value. A condition rounds its literal to 16 bits. */
  public static final DataType FLOAT16 = new DataType(Kind.FLOAT, 3, 0);

  /** The smallest decimal that holds every signed or unsigned 128-bit integer. */
  public static final DataType WIDE_INTEGER = new DataType(Kind.DECIMAL, 39, 0);

  public static final DataType NESTED = of(Kind.NESTED);
  public static final DataType MIXED = of(Kind.MIXED);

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
    INTERVAL,
    /** A list, a map or a variant, whose values are never read. */
    NESTED,
    /** The shards have types that cannot be compared exactly. */
    MIXED
  }

  public DataType(Kind kind, int precision, int scale) {
    this(kind, precision, scale, false);
  }

  public static DataType of(Kind kind) {
    return new DataType(kind, kind == Kind.INT64 ? 19 : kind == Kind.UINT64 ? 20 : 0, 0);
  }

  public static DataType ofMicroseconds(Kind kind) {
    return new DataType(kind, 0, MICROSECOND_SCALE);
  }

  public static DataType parseName(String name) {
    if (name.equals(FLOAT16.toString())) {
      return FLOAT16;
    }
    String[] parts = name.split("[(,)]", -1);
    Kind kind = Kind.valueOf(parts[0].toUpperCase(Locale.ROOT));
    if (parts.length == 1) {
      return of(kind);
    }
    int precision = kind == Kind.DECIMAL ? Integer.parseInt(parts[1]) : 0;
    return new DataType(kind, precision, Integer.parseInt(parts[parts.length - 2]));
  }

  public DataType withSignedZero() {
    return new DataType(kind, precision, scale, kind == Kind.FLOAT || kind == Kind.DOUBLE);
  }

  @Override
  public String toString() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    if (kind == Kind.DECIMAL) {
      return name + "(" + precision + "," + scale + ")";
    } else if (isFloat16()) {
      return name + Short.SIZE;
    }
    return scale == 0 ? name : name + "(" + scale + ")";
  }

  public boolean isFloat16() {
    return kind == Kind.FLOAT && precision == FLOAT16.precision;
  }

  public boolean isFixedWidth() {
    return switch (kind) {
      case DECIMAL -> precision <= MAX_LONG_PRECISION;
      case WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC, TEXT, BINARY, UUID, INTERVAL -> false;
      default -> true;
    };
  }

  /** Returns the type that compares the values of both exactly, or null if there is none. */
  public @Nullable DataType merge(DataType other) {
    if (equals(other) || other.kind == Kind.NULL) {
      return this;
    }
    if (kind == Kind.NULL) {
      return other;
    }
    if (areBothIn(other, Kind.INT64, Kind.UINT64, Kind.DECIMAL)) {
      int mergedScale = Math.max(scale, other.scale);
      int integerDigits = Math.max(precision - scale, other.precision - other.scale);
      return new DataType(Kind.DECIMAL, integerDigits + mergedScale, mergedScale);
    }
    if (areBothIn(other, Kind.FLOAT)) {
      return isFloat16() ? other : this;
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

  public boolean areBothIn(DataType other, Kind... kinds) {
    return Arrays.asList(kinds).containsAll(List.of(kind, other.kind));
  }
}
