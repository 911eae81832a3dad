package dev.keymine.storage.spi;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read any shard of a snapshot.
 *
 * @param csvDialect present exactly if the format is CSV
 */
public record TableSchema(
    List<TableColumn> columns, Format format, @Nullable CsvDialect csvDialect) {
  public static final int MAX_COLUMN_COUNT = 1024;

  /** The format of every file of a table. */
  public enum Format {
    CSV,
    PARQUET
  }

  public TableSchema {
    // Absent from the snapshots that release 0.1.0 stored.
    format = Objects.requireNonNullElse(format, csvDialect == null ? Format.PARQUET : Format.CSV);
  }

  public TableSchema(List<TableColumn> columns, CsvDialect csvDialect) {
    this(columns, Format.CSV, csvDialect);
  }

  public static TableSchema ofParquet(List<TableColumn> columns) {
    return new TableSchema(columns, Format.PARQUET, null);
  }

  /** Returns the schema of a table format, where a struct's field may repeat a column's name. */
  public static TableSchema ofFields(List<TableColumn> fields) {
    InputErrors.checkColumnCount("The table", fields.size());
    List<TableColumn> columns = new ArrayList<>();
    for (String name : TableColumn.makeNamesUnique(ofParquet(fields).listNames())) {
      TableColumn field = fields.get(columns.size());
      columns.add(
          new TableColumn(
              name, field.type(), field.unsupportedReason(), field.origin(), field.field()));
    }
    return ofParquet(columns);
  }

  public TableSchema withColumns(List<TableColumn> newColumns) {
    return new TableSchema(newColumns, format, csvDialect);
  }

  /** Returns whether some columns are fields of a struct {@code name}. CSV has no structs. */
  public boolean hasStructFields(String name) {
    String prefix = name + ".";
    return format != Format.CSV
        && columns.stream().anyMatch(column -> column.name().startsWith(prefix));
  }

  /**
   * Returns whether {@code column} only stands for a struct, in files where that is always NULL.
   */
  public boolean isStructPlaceholder(TableColumn column) {
    return column.origin() == TableColumn.Origin.SOME_FILES
        && column.type().equals("null")
        && hasStructFields(column.name());
  }

  /** Returns whether {@code name} is a struct, and not a column. */
  public boolean isStruct(String name) {
    return hasStructFields(name)
        && columns.stream()
            .noneMatch(column -> column.name().equals(name) && !isStructPlaceholder(column));
  }

  public List<String> listNames() {
    return columns.stream().map(TableColumn::name).toList();
  }
}
