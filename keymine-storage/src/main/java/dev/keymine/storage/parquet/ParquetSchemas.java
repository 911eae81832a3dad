package dev.keymine.storage.parquet;

import dev.keymine.storage.spi.ColumnNames;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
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
      ParquetFooter.Leaf leaf = footer.fields().get(columns.size()).leaf();
      columns.add(
          leaf == null
              ? new TableColumn(name, "nested", "it is a list, map or struct")
              : new TableColumn(name, leaf.type().formatName(), null));
    }
    return columns;
  }

  /**
   * Returns whether values of {@code type} are {@link dev.keymine.storage.spi.ColumnValues.Longs}.
   */
  public static boolean isFixedWidth(String type) {
    return ValueType.parseName(type).isFixedWidth();
  }

  /** Returns the column whose type covers both. {@code source} names the file of {@code second}. */
  public static TableColumn mergeColumns(TableColumn first, TableColumn second, String source) {
    TableColumn.Origin origin =
        first.origin() == TableColumn.Origin.EVERY_FILE ? second.origin() : first.origin();
    if (first.unsupportedReason() != null || second.unsupportedReason() != null) {
      TableColumn column = first.unsupportedReason() != null ? first : second;
      return new TableColumn(column.name(), column.type(), column.unsupportedReason(), origin);
    }
    ValueType type = ValueType.parseName(first.type()).merge(ValueType.parseName(second.type()));
    return type != null
        ? new TableColumn(first.name(), type.formatName(), null, origin)
        : new TableColumn(
            first.name(),
            "mixed",
            "it is %s in %s and %s in another shard, and these types cannot be compared exactly"
                .formatted(second.type(), source, first.type()),
            origin);
  }
}
