package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read any shard of a snapshot.
 *
 * @param csvDialect null for Parquet
 */
public record TableSchema(List<TableColumn> columns, @Nullable CsvDialect csvDialect) {
  public static final int MAX_COLUMN_COUNT = 1024;

  public List<String> listNames() {
    return columns.stream().map(TableColumn::name).toList();
  }
}
