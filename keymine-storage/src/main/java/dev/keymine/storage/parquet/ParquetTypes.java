package dev.keymine.storage.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import java.util.Objects;

/** Maps Parquet's types to {@link DataType}. */
final class ParquetTypes {
  private ParquetTypes() {}

  /** The format tells readers to ignore a logical type that cannot annotate the physical one. */
  static ColumnSchema dropInvalidAnnotation(ColumnSchema column) {
    return hasValidAnnotation(column)
        ? column
        : new ColumnSchema(
            column.fieldPath(),
            column.type(),
            column.repetitionType(),
            column.typeLength(),
            column.columnIndex(),
            column.maxDefinitionLevel(),
            column.maxRepetitionLevel(),
            null);
  }

  private static boolean hasValidAnnotation(ColumnSchema column) {
    boolean isInt32 = column.type() == PhysicalType.INT32;
    boolean isInt64 = column.type() == PhysicalType.INT64;
    boolean isFixed = column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
    boolean isBytes = isFixed || column.type() == PhysicalType.BYTE_ARRAY;
    int fixedBytes = isFixed ? Objects.requireNonNullElse(column.typeLength(), 0) : 0;
    return switch (column.logicalType()) {
      // Text of a fixed length is compared as the same bytes with or without its annotation.
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ -> isBytes;
      case LogicalType.UuidType _ -> fixedBytes == 16;
      case LogicalType.IntervalType _ -> fixedBytes == 12;
      case LogicalType.Float16Type _ -> fixedBytes == 2;
      case LogicalType.DateType _ -> isInt32;
      case LogicalType.IntType type -> type.bitWidth() == Long.SIZE ? isInt64 : isInt32;
      case LogicalType.DecimalType _ -> isInt32 || isInt64 || isBytes;
      case LogicalType.TimeType type ->
          type.unit() == LogicalType.TimeUnit.MILLIS ? isInt32 : isInt64;
      case LogicalType.TimestampType _ -> isInt64 || fixedBytes == 12;
      case null, default -> true;
    };
  }

  static DataType getType(ColumnSchema column) {
    return switch (column.logicalType()) {
      case LogicalType.NullType _ -> DataType.of(Kind.NULL);
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          DataType.of(Kind.TEXT);
      case LogicalType.UuidType _ -> DataType.of(Kind.UUID);
      case LogicalType.IntervalType _ -> DataType.of(Kind.INTERVAL);
      case LogicalType.Float16Type _ -> DataType.FLOAT16;
      case LogicalType.DateType _ -> DataType.of(Kind.DATE);
      case LogicalType.IntType type when type.bitWidth() == Long.SIZE && !type.isSigned() ->
          DataType.of(Kind.UINT64);
      case LogicalType.DecimalType type ->
          new DataType(
              Kind.DECIMAL,
              Objects.checkIndex(type.precision(), DataType.MAX_PRECISION + 1),
              Objects.checkIndex(type.scale(), DataType.MAX_PRECISION + 1));
      case LogicalType.TimeType type ->
          new DataType(
              type.isAdjustedToUTC() ? Kind.TIME_UTC : Kind.TIME, 0, getScale(type.unit()));
      case LogicalType.TimestampType type when column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ->
          DataType.of(type.isAdjustedToUTC() ? Kind.WIDE_TIMESTAMP_UTC : Kind.WIDE_TIMESTAMP);
      case LogicalType.TimestampType type ->
          new DataType(
              type.isAdjustedToUTC() ? Kind.TIMESTAMP_UTC : Kind.TIMESTAMP,
              0,
              getScale(type.unit()));
      case null, default ->
          DataType.of(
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
      case NANOS -> DataType.NANOSECOND_SCALE;
    };
  }

  /**
   * Returns whether values of {@code source} can be read as {@code target}. Beyond {@link
   * DataType#merge}, that covers what a Delta or Iceberg schema may declare for an older or
   * imported file.
   */
  static boolean canRead(DataType target, DataType source) {
    return target.equals(target.merge(source))
        || switch (target.kind()) {
          case DECIMAL -> source.kind() == Kind.INT64;
          // Spark declares nanosecond timestamps as integers.
          case INT64 ->
              source.kind() == Kind.UINT64
                  || (source.scale() == DataType.NANOSECOND_SCALE
                      && (source.kind() == Kind.TIMESTAMP || source.kind() == Kind.TIMESTAMP_UTC));
          case TEXT, UUID -> source.kind() == Kind.BINARY;
          case BINARY -> source.kind() == Kind.UUID;
          case TIME -> target.areBothIn(source, Kind.TIME, Kind.TIME_UTC);
          case TIMESTAMP, TIMESTAMP_UTC ->
              target.areBothIn(
                  source, Kind.TIMESTAMP, Kind.TIMESTAMP_UTC, Kind.WIDE_TIMESTAMP_UTC, Kind.DATE);
          default -> false;
        };
  }
}
