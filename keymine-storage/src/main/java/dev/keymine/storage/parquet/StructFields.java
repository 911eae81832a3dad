package dev.keymine.storage.parquet;

import dev.keymine.storage.file.ColumnNames;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Tells the field {@code b} of a struct {@code a} from a column that is named {@code a.b}. */
public final class StructFields {
  private StructFields() {}

  /** Returns the path of each struct field by column name. {@code openFile} opens any shard. */
  public static Map<String, List<String>> readPaths(
      Supplier<DataFile> openFile, TableSchema schema) {
    List<TableColumn> dottedColumns =
        schema.columns().stream().filter(column -> column.name().contains(".")).toList();
    Map<String, List<String>> paths = new HashMap<>();
    if (schema.format() == TableSchema.Format.PARQUET && !dottedColumns.isEmpty()) {
      try (VerifiedFile file = new VerifiedFile(openFile.get())) {
        ParquetFooter footer = file.decodePart("footer", () -> ParquetFooter.readFooter(file));
        for (TableColumn column : dottedColumns) {
          List<String> path = file.decodePart("footer", () -> findPath(footer, column));
          if (path.size() > 1) {
            paths.put(column.name(), path);
          }
        }
      }
    }
    return paths;
  }

  private static List<String> findPath(ParquetFooter footer, TableColumn column) {
    StoredField stored = column.field();
    if (stored == null) {
      int index =
          ColumnNames.findIndex(
              TableColumn.makeNamesUnique(ParquetFooter.listNames(footer.fields())), column.name());
      return index < 0
          ? List.of()
          : TableSchema.respellPath(footer.fields().get(index).path(), column.name());
    }
    // The files of a Delta or Iceberg table may have other names, but have the same depth.
    ParquetFooter.Field field = footer.findField(stored);
    int depth =
        field != null
            ? field.path().size()
            : stored.paths().stream().mapToInt(List::size).findFirst().orElse(Integer.MAX_VALUE);
    return List.of(column.name().split("\\.", depth));
  }
}
