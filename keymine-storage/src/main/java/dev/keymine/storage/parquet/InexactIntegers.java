package dev.keymine.storage.parquet;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether a column is comparable that is an integer in some files, and floating point in
 * others. Such a column often holds hashes, which no double equals. A job can omit an incomparable
 * column, whereas an error in the first rows refuses the whole snapshot.
 */
public final class InexactIntegers {
  private InexactIntegers() {}

  /** Returns the columns that are integers in {@code source}, and double in {@code merged}. */
  public static List<String> listConvertedNames(TableSchema source, TableSchema merged) {
    Set<String> doubleNames =
        merged.columns().stream()
            .filter(column -> column.type().equals(DataType.DOUBLE))
            .map(TableColumn::name)
            .collect(Collectors.toSet());
    return source.columns().stream()
        .filter(column -> isInteger(column) && doubleNames.contains(column.name()))
        .map(TableColumn::name)
        .toList();
  }

  /**
   * Returns the {@code schema} of {@code file}, in which each column of {@code convertedNames} is
   * unsupported if it has an integer that no double equals.
   */
  public static TableSchema markColumns(
      DataFile file, ShardFile shard, TableSchema schema, List<String> convertedNames) {
    List<TableColumn> columns = new ArrayList<>(schema.columns());
    columns.replaceAll(column ->
        convertedNames.contains(column.name())
                && isInteger(column)
                && hasInexactInteger(file, shard, schema, column)
            ? new TableColumn(
                column.name(),
                DataType.MIXED,
                "it is floating point in another shard, and has an integer in %s that no double equals"
                    .formatted(shard.getPath()))
            : column);
    return schema.withColumns(columns);
  }

  private static boolean isInteger(TableColumn column) {
    return switch (column.type().kind()) {
      case INT64, UINT64, DECIMAL -> column.type().scale() == 0;
      default -> false;
    };
  }

  private static boolean hasInexactInteger(
      DataFile file, ShardFile shard, TableSchema schema, TableColumn column) {
    int columnIndex = schema.columns().indexOf(column);
    List<TableColumn> columns = new ArrayList<>(schema.columns());
    columns.replaceAll(TableColumn::markUnscanned);
    columns.set(columnIndex, new TableColumn(column.name(), DataType.DOUBLE, null));
    try (ShardReader reader = new ParquetShardReader(file, shard, columns, SplitSizing.DEFAULT)) {
      for (ShardReader.Split split; (split = reader.readSplit()) != null; ) {
        split.parse(batch -> {
          var _ = batch.getColumn(columnIndex);
        });
      }
      return false;
    } catch (KeymineException e) {
      if (e.getCause() instanceof ColumnConverter.InexactIntegerException) {
        return true;
      }
      throw e;
    }
  }
}
