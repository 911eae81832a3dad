package dev.keymine.storage.iceberg;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Translates the fields and values of one Iceberg table. */
final class IcebergColumns {
  private final TableMetadata metadata;

  /** By field id, its paths in imported files, which have no ids. */
  private final Map<Integer, List<List<String>>> mappedPaths = new HashMap<>();

  IcebergColumns(TableMetadata metadata) {
    this.metadata = metadata;
    String mapping = metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "[]");
    collectPaths(NameMappingParser.fromJson(mapping).asMappedFields(), List.of());
  }

  private void collectPaths(MappedFields fields, List<String> parentPath) {
    for (MappedField field : fields.fields()) {
      for (String name : new TreeSet<>(field.names())) {
        List<String> path = new ArrayList<>(parentPath);
        path.add(name);
        mappedPaths.computeIfAbsent(field.id(), _ -> new ArrayList<>()).add(path);
        if (field.nestedMapping() != null) {
          collectPaths(field.nestedMapping(), path);
        }
      }
    }
  }

  /** Returns the columns of {@code schema}, with each struct replaced by its fields. */
  private List<TableColumn> listColumns(Schema schema) {
    List<TableColumn> columns = new ArrayList<>();
    collectColumns(schema.asStruct(), List.of(), columns, new ArrayList<>());
    return columns;
  }

  TableSchema createSchema(Schema schema) {
    List<TableColumn> columns = new ArrayList<>();
    List<List<String>> paths = new ArrayList<>();
    collectColumns(schema.asStruct(), List.of(), columns, paths);
    return TableSchema.ofFields(columns).withPaths(paths);
  }

  private void collectColumns(
      Types.StructType struct,
      List<String> parentPath,
      List<TableColumn> columns,
      List<List<String>> paths) {
    for (Types.NestedField field : struct.fields()) {
      List<String> path = new ArrayList<>(parentPath);
      path.add(field.name());
      if (field.type().isStructType()) {
        collectColumns(field.type().asStructType(), path, columns, paths);
        continue;
      }
      paths.add(path);
      String name = String.join(".", path);
      DataType type = findType(field.type());
      String defaultText = type == null ? null : formatValue(field.type(), field.initialDefault());
      StoredField stored =
          new StoredField(
              field.fieldId(), mappedPaths.getOrDefault(field.fieldId(), List.of()), defaultText);
      if (type == null) {
        columns.add(
            TableColumn.ofUnsupportedField(name, "it is a list, map, variant or geometry", stored));
      } else if (defaultText != null && !parentPath.isEmpty()) {
        // The default would also have to be NULL wherever the struct is.
        columns.add(
            TableColumn.ofUnsupportedField(
                name, "it is a struct field with an initial default", stored));
      } else {
        columns.add(TableColumn.ofField(name, type, stored));
      }
    }
  }

  /** Returns a key column of an equality delete, in its latest type, even if it was dropped. */
  TableColumn getKeyColumn(int fieldId) {
    return metadata.schemas().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
        .flatMap(schema -> listColumns(schema).stream())
        .filter(column ->
            Objects.requireNonNull(column.field()).id() == fieldId
                && column.unsupportedReason() == null)
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "an equality delete has the unsupported field id " + fieldId));
  }

  static @Nullable DataType findType(Type type) {
    return switch (type) {
      case Types.BooleanType _ -> DataType.of(Kind.BOOLEAN);
      case Types.IntegerType _, Types.LongType _ -> DataType.INT64;
      case Types.FloatType _ -> DataType.of(Kind.FLOAT);
      case Types.DoubleType _ -> DataType.DOUBLE;
      case Types.DecimalType decimal ->
          new DataType(Kind.DECIMAL, decimal.precision(), decimal.scale());
      case Types.StringType _ -> DataType.TEXT;
      case Types.BinaryType _, Types.FixedType _ -> DataType.of(Kind.BINARY);
      case Types.UUIDType _ -> DataType.of(Kind.UUID);
      case Types.DateType _ -> DataType.of(Kind.DATE);
      case Types.TimeType _ -> new DataType(Kind.TIME, 0, 6);
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC()
              ? new DataType(Kind.TIMESTAMP_UTC, 0, 6)
              : new DataType(Kind.TIMESTAMP, 0, 6);
      case Types.TimestampNanoType timestamp ->
          timestamp.shouldAdjustToUTC()
              ? new DataType(Kind.TIMESTAMP_UTC, 0, 9)
              : new DataType(Kind.TIMESTAMP, 0, 9);
      case Types.UnknownType _ -> DataType.of(Kind.NULL);
      default -> null;
    };
  }

  /** Returns Iceberg's internal {@code value} as {@code ColumnConstant} parses it. */
  static @Nullable String formatValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case ByteBuffer bytes -> HexFormat.of().formatHex(ByteBuffers.toByteArray(bytes));
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      // The text of the double is also right after the column is promoted to double.
      case Float number -> Double.toString(number.doubleValue());
      default -> Transforms.identity().toHumanString(type, value);
    };
  }
}
