package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.ColumnNames;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableColumn.Origin;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The schema that covers a set of files. Columns are matched by name, and keep the order of their
 * first appearance.
 *
 * @param firstPath the first file with content, which has decided the format and the CSV dialect
 */
public record SchemaUnion(TableSchema schema, String firstPath) {
  /**
   * Returns the union of {@code seed} and the files at {@code paths}, or null if {@code seed} is
   * null and no file has content.
   */
  public static @Nullable SchemaUnion inferSchema(
      @Nullable SchemaUnion seed, DataRoot root, List<String> paths, InputOptions options) {
    SchemaUnion union = seed;
    for (String path : paths) {
      Path file = root.resolveFile(path);
      TableSchema schema =
          union == null || union.schema.csvDialect() == null
              ? ShardReaders.inferSchema(file, options)
              : readCsvSchema(file, union.schema);
      if (schema != null) {
        SchemaUnion single = new SchemaUnion(schema, path);
        union = union == null ? single : union.merge(single, options.table().unionByName());
      }
    }
    return union;
  }

  private static @Nullable TableSchema readCsvSchema(Path file, TableSchema first) {
    List<TableColumn> columns = new ArrayList<>();
    for (String name : ShardReaders.readColumnNames(file, first)) {
      columns.add(new TableColumn(name, "text", null));
    }
    return columns.isEmpty() ? null : new TableSchema(columns, first.csvDialect());
  }

  /** {@code unionByName} is {@code TableOptions.unionByName}. */
  public SchemaUnion merge(SchemaUnion other, boolean unionByName) {
    if (schema.equals(other.schema)) {
      return this;
    }
    if (schema.csvDialect() == null && other.schema.csvDialect() != null) {
      throw other.createError("the format is not Parquet, but the first shard's is");
    }
    Map<String, TableColumn> remaining = new LinkedHashMap<>();
    for (TableColumn column : other.schema.columns()) {
      remaining.put(column.name(), column);
    }
    List<TableColumn> columns = new ArrayList<>();
    for (TableColumn column : schema.columns()) {
      TableColumn match = remaining.remove(column.name());
      columns.add(
          match == null
              ? column.markMissing(other.firstPath, unionByName)
              : ParquetSchemas.mergeColumns(column, match, other.firstPath));
    }
    for (TableColumn column : remaining.values()) {
      columns.add(column.markMissing(firstPath, unionByName));
    }
    if (columns.stream().noneMatch(column -> column.origin() == Origin.EVERY_FILE)) {
      throw other.createError(
          ColumnNames.describeMismatch(other.schema.listNames(), schema.listNames())
              + (schema.csvDialect() == null
                  ? ""
                  : "; all shards need the same format, delimiter and --encoding, and shards without a header need --no-header"));
    }
    InputErrors.checkColumnCount("The union of the files", columns.size());
    return new SchemaUnion(new TableSchema(columns, schema.csvDialect()), firstPath);
  }

  private KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_INPUT, firstPath + ": " + cause);
  }
}
