package dev.keymine.storage;

import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableColumn.Origin;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TextEvidence;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds to the rows of a file the columns that it does not store: partition values, and NULLs. */
public final class ProjectedShardReader implements ShardReader {
  private final ShardReader fileReader;
  private final String path;
  private final TableSchema schema;
  private final List<TableColumn> columns;

  // By schema index. A column with file index -1 has a constant, or is NULL.
  private final int[] fileIndexes;
  private final byte[] @Nullable [] constants;

  private ProjectedShardReader(
      Path file, String path, TableSchema schema, Function<TableSchema, ShardReader> opener) {
    this.path = path;
    this.schema = schema;
    columns = schema.columns();
    fileIndexes = new int[columns.size()];
    constants = new byte[columns.size()][];
    List<TableColumn> fileColumns = new ArrayList<>();
    List<String> fileNames = null;
    for (int i = 0; i < fileIndexes.length; i++) {
      TableColumn column = columns.get(i);
      if (column.origin() == Origin.SOME_FILES && fileNames == null) {
        fileNames = ShardReaders.readColumnNames(file, schema);
      }
      fileIndexes[i] = -1;
      if (column.origin() == Origin.DIRECTORY) {
        constants[i] = PartitionDirectories.findValue(path, column.name());
      } else if (column.origin() == Origin.EVERY_FILE
          || (fileNames != null && fileNames.contains(column.name()))) {
        fileIndexes[i] = fileColumns.size();
        fileColumns.add(column);
      }
    }
    fileReader = opener.apply(new TableSchema(fileColumns, schema.csvDialect()));
  }

  /**
   * Opens a file as a shard of {@code schema}.
   *
   * @param path the name of {@code file} in the snapshot, whose directories hold partition values
   * @param opener opens {@code file} with the columns that it stores
   */
  public static ShardReader open(
      Path file, String path, TableSchema schema, Function<TableSchema, ShardReader> opener) {
    for (TableColumn column : schema.columns()) {
      if (column.origin() != Origin.EVERY_FILE) {
        return new ProjectedShardReader(file, path, schema, opener);
      }
    }
    return opener.apply(schema);
  }

  @Override
  public @Nullable Split readSplit() {
    Split split = fileReader.readSplit();
    if (split == null) {
      return null;
    }
    return new Split() {
      @Override
      public int getIndex() {
        return split.getIndex();
      }

      @Override
      public void parse(Consumer<RowBatch> consumer) {
        split.parse(batch -> consumer.accept(new ProjectedBatch(batch)));
      }
    };
  }

  private final class ProjectedBatch implements RowBatch {
    private final RowBatch fileBatch;

    ProjectedBatch(RowBatch fileBatch) {
      this.fileBatch = fileBatch;
    }

    @Override
    public int getRowCount() {
      return fileBatch.getRowCount();
    }

    @Override
    public ColumnValues getColumn(int columnIndex) {
      if (fileIndexes[columnIndex] >= 0) {
        return fileBatch.getColumn(fileIndexes[columnIndex]);
      }
      int rowCount = getRowCount();
      if (ParquetSchemas.isFixedWidth(columns.get(columnIndex).type())) {
        boolean[] nulls = new boolean[rowCount];
        Arrays.fill(nulls, true);
        return new ColumnValues.Longs(new long[rowCount], nulls);
      }
      byte[] value = constants[columnIndex];
      int[] lengths = new int[rowCount];
      Arrays.fill(lengths, value == null ? -1 : value.length);
      byte[] data = value == null ? new byte[0] : value;
      return new ColumnValues.Bytes(
          Arrays.copyOf(data, data.length + ColumnValues.PADDING_BYTES),
          new int[rowCount],
          lengths);
    }

    @Override
    public @Nullable String formatValue(int columnIndex, int rowIndex) {
      if (fileIndexes[columnIndex] >= 0) {
        return fileBatch.formatValue(fileIndexes[columnIndex], rowIndex);
      }
      byte[] value = constants[columnIndex];
      return value == null ? null : new String(value, StandardCharsets.UTF_8);
    }
  }

  @Override
  public TextEvidence getTextEvidence() {
    return fileReader.getTextEvidence();
  }

  @Override
  public long getSizeBytes() {
    return fileReader.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return PartitionDirectories.qualifyChecksum(fileReader.getChecksum(), path, schema);
  }

  @Override
  public void close() {
    fileReader.close();
  }
}
