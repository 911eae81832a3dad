package dev.keymine.storage.parquet;

import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a Parquet file.
 *
 * @param fields the top-level fields
 */
record ParquetFooter(List<Field> fields, List<RowGroup> rowGroups) {
  /** A top-level field; {@code leaf} is null if it is nested. */
  record Field(String name, @Nullable Leaf leaf) {}

  /** A column with at most one value in each row. */
  record Leaf(ColumnSchema column, ValueType type) {}

  static ParquetFooter readFooter(VerifiedFile file) throws IOException {
    FileMetaData metadata = ParquetMetadataReader.readMetadata(file);
    long rowCount = 0;
    for (RowGroup rowGroup : metadata.rowGroups()) {
      rowCount += rowGroup.numRows();
    }
    if (rowCount != metadata.numRows()) {
      throw new IOException(
          "the row groups have %d rows, expected %d".formatted(rowCount, metadata.numRows()));
    }
    if (metadata.rowGroups().isEmpty() && hasData(file)) {
      throw new IOException("the file has data, but no row groups");
    }
    FileSchema schema = FileSchema.fromSchemaElements(metadata.schema());
    String arrowSchema = metadata.keyValueMetadata().get(ArrowDurations.METADATA_KEY);
    Map<List<String>, Integer> durationScales =
        arrowSchema == null ? Map.of() : ArrowDurations.parseScales(arrowSchema);
    List<Field> fields = new ArrayList<>();
    for (SchemaNode node : schema.getRootNode().children()) {
      fields.add(
          new Field(
              node.name(),
              node instanceof SchemaNode.PrimitiveNode leaf && leaf.maxRepetitionLevel() == 0
                  ? createLeaf(schema.getColumn(leaf.columnIndex()), durationScales)
                  : null));
    }
    if (fields.isEmpty()) {
      throw new IOException("the schema has no columns");
    }
    return new ParquetFooter(fields, metadata.rowGroups());
  }

  private static Leaf createLeaf(ColumnSchema column, Map<List<String>, Integer> durationScales) {
    ValueType type = ValueType.ofColumn(column);
    Integer scale = durationScales.get(column.fieldPath().elements());
    return new Leaf(
        column,
        scale != null && type.kind() == ValueType.Kind.INT64
            ? new ValueType(ValueType.Kind.DURATION, 0, scale)
            : type);
  }

  /** Returns whether any bytes lie between the opening magic and the footer. */
  private static boolean hasData(VerifiedFile file) {
    int footerBytes =
        file.readRange(file.length() - 2 * Integer.BYTES, Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt();
    return file.length() > footerBytes + 3L * Integer.BYTES;
  }

  List<String> getNames() {
    return fields.stream().map(Field::name).toList();
  }
}
