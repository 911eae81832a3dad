package dev.keymine.storage.parquet;

import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.ColumnNames;
import dev.keymine.storage.InputErrors;
import dev.keymine.storage.TableColumn;
import dev.keymine.storage.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and merges the schemas of Parquet files. */
public final class ParquetSchemas {
  private ParquetSchemas() {}

  public static TableSchema readSchema(Path path) {
    try (VerifiedFile file = new VerifiedFile(path)) {
      List<TableColumn> columns =
          file.decodePart("footer", () -> listColumns(ParquetFooter.readFooter(file)));
      InputErrors.checkColumnCount(path, columns.size());
      return new TableSchema(columns, null);
    }
  }

  private static List<TableColumn> listColumns(ParquetFooter footer) {
    List<TableColumn> columns = new ArrayList<>();
    for (String name : ColumnNames.makeUnique(footer.getNames())) {
      ColumnSchema leaf = footer.fields().get(columns.size()).leaf();
      columns.add(
          leaf == null
              ? new TableColumn(name, "nested", "it is a list, map or struct")
              : new TableColumn(name, ValueType.ofColumn(leaf).formatName(), null));
    }
    return columns;
  }

  /**
   * Matches columns by name, and gives each a type that covers both of its types.
   *
   * @throws IllegalArgumentException if the column names differ
   */
  public static TableSchema mergeSchemas(TableSchema first, TableSchema second, String source) {
    if (first.equals(second)) {
      return first;
    }
    int[] indexes =
        ColumnNames.matchColumns(
            second.columns().stream().map(TableColumn::name).toList(), first.columns());
    List<TableColumn> columns = new ArrayList<>();
    for (int i = 0; i < indexes.length; i++) {
      columns.add(mergeColumns(first.columns().get(i), second.columns().get(indexes[i]), source));
    }
    return new TableSchema(columns, null);
  }

  private static TableColumn mergeColumns(TableColumn first, TableColumn second, String source) {
    if (first.unsupportedReason() != null || second.unsupportedReason() != null) {
      return first.unsupportedReason() != null ? first : second;
    }
    ValueType type = ValueType.parseName(first.type()).merge(ValueType.parseName(second.type()));
    return type != null
        ? new TableColumn(first.name(), type.formatName(), null)
        : new TableColumn(
            first.name(),
            "mixed",
            "it is %s in %s and %s in another shard, and these types cannot be compared exactly"
                .formatted(second.type(), source, first.type()));
  }
}
