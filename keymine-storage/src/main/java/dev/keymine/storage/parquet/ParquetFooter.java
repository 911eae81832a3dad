package dev.keymine.storage.parquet;

import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a Parquet file.
 *
 * @param fields in file order, with each struct replaced by its fields
 * @param footerOffset where the metadata starts
 */
record ParquetFooter(List<Field> fields, List<RowGroup> rowGroups, long footerOffset) {
  /**
   * A field that is not a struct.
   *
   * @param id null if the file gives it none
   * @param leaf null for a list, a map or a variant
   */
  record Field(List<String> path, @Nullable Integer id, @Nullable Leaf leaf) {}

  /**
   * A column with at most one value in each row.
   *
   * @param calendar null for the proleptic Gregorian calendar
   * @param collation null if text is compared as bytes
   */
  record Leaf(
      ColumnSchema column,
      DataType type,
      @Nullable LegacyCalendar calendar,
      @Nullable String collation,
      ArrowField arrowField) {}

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
    long lengthOffset = file.length() - 2 * Integer.BYTES;
    long footerOffset =
        lengthOffset
            - file.readRange(lengthOffset, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (metadata.rowGroups().isEmpty() && footerOffset > Integer.BYTES) {
      throw new IOException("the file has data, but no row groups");
    }
    List<Field> fields = new FieldCollector(metadata).collectFields();
    if (fields.isEmpty()) {
      throw new IOException("the schema has no columns");
    }
    return new ParquetFooter(fields, metadata.rowGroups(), footerOffset);
  }

  /** Walks the schema tree together with its serialized elements, which alone have the ids. */
  private static final class FieldCollector {
    private final FileSchema schema;
    private final Iterator<SchemaElement> elements;
    private final Map<String, String> keyValues;
    private final Map<List<String>, ArrowField> arrowFields;
    private final SparkSchema sparkSchema;
    private final List<Field> fields = new ArrayList<>();

    FieldCollector(FileMetaData metadata) throws IOException {
      schema =
          FileSchema.fromSchemaElements(
              metadata.schema().stream().map(FieldCollector::removeVariantType).toList());
      elements = metadata.schema().listIterator(1);
      keyValues = metadata.keyValueMetadata();
      sparkSchema = SparkSchema.parseMetadata(keyValues);
      String arrowSchema = keyValues.get(ArrowField.METADATA_KEY);
      arrowFields = arrowSchema == null ? Map.of() : ArrowField.parseSchema(arrowSchema);
    }

    /** The library requires an order of a variant's fields that Spark 4.1 does not write. */
    private static SchemaElement removeVariantType(SchemaElement element) {
      return isVariant(element)
          ? new SchemaElement(
              element.name(),
              element.type(),
              element.typeLength(),
              element.repetitionType(),
              element.numChildren(),
              element.convertedType(),
              element.scale(),
              element.precision(),
              element.fieldId(),
              /* logicalType= */ null)
          : element;
    }

    private static boolean isVariant(SchemaElement element) {
      return element.isGroup() && element.logicalType() instanceof LogicalType.VariantType;
    }

    List<Field> collectFields() {
      collectChildren(schema.getRootNode(), List.of());
      return fields;
    }

    private void collectChildren(SchemaNode.GroupNode parent, List<String> parentPath) {
      for (SchemaNode node : parent.children()) {
        List<String> path = new ArrayList<>(parentPath);
        path.add(node.name());
        SchemaElement element = elements.next();
        Integer id = element.fieldId();
        boolean repeated = node.maxRepetitionLevel() > 0;
        if (!repeated && node instanceof SchemaNode.PrimitiveNode leaf) {
          fields.add(new Field(path, id, createLeaf(schema.getColumn(leaf.columnIndex()), path)));
        } else if (!repeated
            && node instanceof SchemaNode.GroupNode group
            && group.isStruct()
            && !isVariant(element)
            && !sparkSchema.variantPaths().contains(path)) {
          collectChildren(group, path);
        } else {
          fields.add(new Field(path, id, null));
          skipDescendants(node);
        }
      }
    }

    private void skipDescendants(SchemaNode node) {
      if (node instanceof SchemaNode.GroupNode group) {
        for (SchemaNode child : group.children()) {
          elements.next();
          skipDescendants(child);
        }
      }
    }

    private Leaf createLeaf(ColumnSchema stored, List<String> path) {
      ColumnSchema column = ParquetTypes.dropInvalidAnnotation(stored);
      DataType type = ParquetTypes.getType(column);
      ArrowField arrowField = arrowFields.getOrDefault(path, ArrowField.PLAIN);
      return new Leaf(
          column,
          arrowField.refineType(column, type),
          LegacyCalendar.findCalendar(keyValues, column, type),
          type.equals(DataType.TEXT) ? sparkSchema.collations().get(path) : null,
          arrowField);
    }
  }

  static List<String> listNames(List<Field> fields) {
    List<String> names = new ArrayList<>();
    for (Field field : fields) {
      names.add(String.join(".", field.path()));
    }
    return names;
  }

  /**
   * Returns the fields to match with {@code columns}. A struct stays one field if they have it as
   * one unsupported column, as the snapshots of release 0.1.0 do.
   */
  List<Field> listFields(List<TableColumn> columns) {
    Set<String> unsupportedNames = new HashSet<>();
    for (TableColumn column : columns) {
      if (column.unsupportedReason() != null) {
        unsupportedNames.add(column.name());
      }
    }
    List<Field> listed = new ArrayList<>();
    Set<String> listedStructs = new HashSet<>();
    for (Field field : fields) {
      String rootName = field.path().getFirst();
      if (field.path().size() == 1 || !unsupportedNames.contains(rootName)) {
        listed.add(field);
      } else if (listedStructs.add(rootName)) {
        listed.add(new Field(List.of(rootName), null, null));
      }
    }
    return listed;
  }

  boolean hasFieldIds() {
    return fields.stream().anyMatch(field -> field.id() != null);
  }

  /**
   * Finds the field of an Iceberg {@code column} in a file without ids, if the table has no name
   * mapping. Iceberg's library then numbers the top-level fields from 1, whereas other engines
   * match names, so a file in which the name belongs to another field is refused.
   */
  @Nullable Field findFieldByPosition(TableColumn column, int fieldId) {
    List<String> rootNames =
        fields.stream().map(field -> field.path().getFirst()).distinct().toList();
    List<String> path =
        fieldId > 0 && fieldId <= rootNames.size()
            ? List.of(rootNames.get(fieldId - 1))
            : List.of();
    Field found = null;
    for (Field field : fields) {
      if (field.path().equals(path)) {
        found = field;
      } else if (String.join(".", field.path()).equalsIgnoreCase(column.name())) {
        throw new IllegalArgumentException(
            "the file has no field ids, and column '%s' is not at position %d; set the table property schema.name-mapping.default"
                .formatted(column.name(), fieldId));
      }
    }
    return found;
  }

  /**
   * Finds a field by its id if both it and the file have ids, and otherwise by its paths. As in
   * Spark, a name may differ in case if none is equal.
   *
   * @throws IllegalArgumentException if several fields match
   */
  @Nullable Field findField(StoredField stored) {
    if (stored.id() >= 0 && hasFieldIds()) {
      return findUniqueField(field -> Objects.equals(field.id(), stored.id()));
    }
    if (stored.paths().size() > 1) {
      checkMappedNames(stored.paths());
    }
    Field found = findUniqueField(field -> stored.paths().contains(field.path()));
    if (found != null || stored.id() >= 0) {
      return found;
    }
    String joinedPath = String.join("\0", stored.paths().getFirst());
    return findUniqueField(field -> joinedPath.equalsIgnoreCase(String.join("\0", field.path())));
  }

  private @Nullable Field findUniqueField(Predicate<Field> predicate) {
    List<Field> matches = fields.stream().filter(predicate).toList();
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          "the fields '%s' match the same column of the table; rewrite the file with only one of them"
              .formatted(String.join("' and '", listNames(matches))));
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  /**
   * Throws if the file has two of the names that {@code paths} give a field, or a struct above it.
   * A rename to the name of a dropped column maps both names to the renamed one, in no order.
   */
  private void checkMappedNames(List<List<String>> paths) {
    Map<Integer, List<String>> prefixesByDepth = new HashMap<>();
    for (Field field : fields) {
      for (List<String> path : paths) {
        int maxDepth = Math.min(path.size(), field.path().size());
        for (int i = 0; i < maxDepth && path.get(i).equals(field.path().get(i)); i++) {
          List<String> prefix = path.subList(0, i + 1);
          List<String> previous = prefixesByDepth.put(i, prefix);
          if (previous != null && !previous.equals(prefix)) {
            throw new IllegalArgumentException(
                "the file has no field ids, and the table property schema.name-mapping.default maps both '%s' and '%s' to one field; keep only the name that this file has for the field, or rewrite the file"
                    .formatted(String.join(".", previous), String.join(".", prefix)));
          }
        }
      }
    }
  }
}
