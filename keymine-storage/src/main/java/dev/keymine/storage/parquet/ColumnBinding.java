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
    int[] fieldIndexes = ColumnNames.matchColumns(ParquetFooter.listNames(fields), columns);
    for (TableColumn column : columns) {
      ParquetFooter.Field field = fields.get(fieldIndexes[bindings.size()]);
      bindings.add(column.isReadable() ? bindStored(field, column, isValueless) : UNSUPPORTED);
    }
    return bindings;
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
