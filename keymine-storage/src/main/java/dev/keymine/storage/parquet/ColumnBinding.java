package dev.keymine.storage.parquet;

import dev.keymine.storage.file.ColumnNames;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one file has the values of a table's column. Both components are null for an unsupported
 * column, and otherwise exactly one is.
 */
record ColumnBinding(@Nullable ColumnConverter converter, @Nullable ColumnConstant constant) {
  private static final ColumnBinding UNSUPPORTED = new ColumnBinding(null, null);

  /**
   * Binds the columns of plain files by name, and those of a table format by their fields.
   *
   * @param isValueless tells whether a leaf is NULL in every row, so that its type does not matter
   */
  static List<ColumnBinding> bindColumns(
      ParquetFooter footer,
      List<TableColumn> columns,
      List<ShardFile.Constant> constants,
      Predicate<ParquetFooter.Leaf> isValueless) {
    List<ColumnBinding> bindings = new ArrayList<>();
    if (columns.getFirst().field() != null) {
      boolean byPosition =
          !footer.hasFieldIds()
              && columns.stream()
                  .allMatch(column -> Objects.requireNonNull(column.field()).paths().isEmpty());
      for (TableColumn column : columns) {
        if (!column.isReadable() && !column.hasNestedValues()) {
          // A witness reads unscanned columns too, and would report an ambiguous one as damage.
          var _ = footer.findField(Objects.requireNonNull(column.field()));
        }
        bindings.add(
            column.isReadable()
                ? bindField(footer, column, constants, byPosition, isValueless)
                : UNSUPPORTED);
      }
      return bindings;
    }
    List<ParquetFooter.Field> fields = footer.listFields(columns);
    checkNoVariantFields(fields, columns);
    int[] fieldIndexes = ColumnNames.matchColumns(ParquetFooter.listNames(fields), columns);
    for (TableColumn column : columns) {
      ParquetFooter.Field field = fields.get(fieldIndexes[bindings.size()]);
      checkCollation(field, column);
      bindings.add(column.isReadable() ? bindStored(field, column, isValueless) : UNSUPPORTED);
    }
    return bindings;
  }

  /** A snapshot of release 0.4.0 has the two fields of a variant of Spark 4.0 as columns. */
  private static void checkNoVariantFields(
      List<ParquetFooter.Field> fields, List<TableColumn> columns) {
    for (ParquetFooter.Field field : fields) {
      String name = field.leaf() == null ? String.join(".", field.path()) : null;
      if (name != null
          && columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))
          && columns.stream().anyMatch(column -> column.name().equals(name + ".metadata"))) {
        throw createOutdatedError(name, "is a variant");
      }
    }
  }

  private static void checkCollation(ParquetFooter.Field field, TableColumn column) {
    String collation = field.leaf() == null ? null : field.leaf().collation();
    if (collation != null && column.unsupportedReason() == null) {
      throw createOutdatedError(column.name(), "has the collation " + collation);
    }
  }

  private static IllegalArgumentException createOutdatedError(String name, String property) {
    return new IllegalArgumentException(
        "column '%s' %s, which the snapshot does not record".formatted(name, property));
  }

  private static ColumnBinding bindField(
      ParquetFooter footer,
      TableColumn column,
      List<ShardFile.Constant> constants,
      boolean byPosition,
      Predicate<ParquetFooter.Leaf> isValueless) {
    StoredField field = Objects.requireNonNull(column.field());
    // Delta's partition columns are flat, and one named a.b has the key of the field b of a.
    boolean mayBePartition = field.id() >= 0 || field.paths().getFirst().size() == 1;
    for (ShardFile.Constant constant : constants) {
      if (mayBePartition && constant.fieldKey().equals(field.formatKey())) {
        return new ColumnBinding(null, ColumnConstant.parseText(column.type(), constant.text()));
      }
    }
    ParquetFooter.Field stored =
        byPosition ? footer.findFieldByPosition(column, field.id()) : footer.findField(field);
    if (stored != null && !field.honorsFeatures()) {
      checkCollation(stored, column);
    }
    return stored == null
        ? new ColumnBinding(null, ColumnConstant.parseText(column.type(), field.defaultText()))
        : bindStored(stored, column, isValueless);
  }

  private static ColumnBinding bindStored(
      ParquetFooter.Field field, TableColumn column, Predicate<ParquetFooter.Leaf> isValueless) {
    if (field.leaf() == null) {
      throw new IllegalArgumentException(
          "column '%s' is nested, expected %s".formatted(column.name(), column.type()));
    }
    if (!ColumnConverter.canConvert(field.leaf(), column.type())
        && isValueless.test(field.leaf())) {
      return new ColumnBinding(null, ColumnConstant.parseText(column.type(), null));
    }
    return new ColumnBinding(
        new ColumnConverter(
            field.leaf(), column.type(), column.field() != null && column.field().padded()),
        null);
  }
}
