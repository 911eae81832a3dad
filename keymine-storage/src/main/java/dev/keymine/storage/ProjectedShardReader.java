package dev.keymine.storage;

import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.ColumnNames;
import dev.keymine.storage.parquet.ColumnConstant;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TextEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds to the rows of a file the columns that it does not store: partition values, and NULLs. */
final class ProjectedShardReader implements ShardReader {
  private final ShardReader fileReader;
  private final List<byte @Nullable []> partitionValues = new ArrayList<>();

  // By schema index. A supported column without a constant has an index in the file's batches.
  private final int[] fileIndexes;
  private final @Nullable ColumnConstant[] constants;

  /**
   * Opens a file as a shard of {@code schema}.
   *
   * @param path the name of {@code file} in the snapshot, whose directories hold partition values
   * @param opener opens {@code file} with the columns that it stores
   */
  ProjectedShardReader(
      DataFile file, String path, TableSchema schema, Function<TableSchema, ShardReader> opener) {
    List<TableColumn> columns = schema.columns();
    fileIndexes = new int[columns.size()];
    constants = new ColumnConstant[columns.size()];
    List<TableColumn> fileColumns = new ArrayList<>();
    List<String> fileNames =
        columns.stream().anyMatch(column -> column.origin() == TableColumn.Origin.SOME_FILES)
            ? readColumnNames(file, schema)
            : List.of();
    for (int i = 0; i < fileIndexes.length; i++) {
      TableColumn column = columns.get(i);
      if (column.origin() == TableColumn.Origin.DIRECTORY) {
        byte[] value = PartitionDirectories.findValue(path, column.name());
        partitionValues.add(value);
        constants[i] = ColumnConstant.ofBytes(value);
      } else if (column.origin() == TableColumn.Origin.EVERY_FILE
          || fileNames.contains(column.name())) {
        fileIndexes[i] = fileColumns.size();
        fileColumns.add(column);
      } else if (column.isReadable()) {
        constants[i] = ColumnConstant.parseText(column.type(), null);
      }
    }
    fileReader = opener.apply(schema.withColumns(fileColumns));
  }

  /** Returns the names of the file's columns, as {@code schema} spells them. */
  private static List<String> readColumnNames(DataFile file, TableSchema schema) {
    List<String> names = ShardReaders.readColumnNames(file, schema);
    try {
      ColumnNames.checkSpellings(names, schema.columns());
    } catch (IllegalArgumentException e) {
      throw InputErrors.createInvalidInput(file, String.valueOf(e.getMessage()));
    }
    return ColumnNames.respellNames(
        names,
        schema.columns().stream()
            .filter(column -> column.origin() != TableColumn.Origin.DIRECTORY)
            .map(TableColumn::name)
            .toList());
  }

  @Override
  public @Nullable Split readSplit() {
    Split split = fileReader.readSplit();
    return split == null ? null : split.mapBatches(ProjectedBatch::new);
  }

  @Override
  public boolean skipBytes() {
    return fileReader.skipBytes();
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
    public long findFileRowIndex(int rowIndex) {
      return fileBatch.findFileRowIndex(rowIndex);
    }

    @Override
    public int countSkippedRowsBefore(int rowIndex) {
      return fileBatch.countSkippedRowsBefore(rowIndex);
    }

    @Override
    public ColumnValues getColumn(int columnIndex) {
      ColumnConstant constant = constants[columnIndex];
      return constant == null
          ? fileBatch.getColumn(fileIndexes[columnIndex])
          : constant.repeatValue(getRowCount());
    }

    @Override
    public void readBlocks(int columnIndex, int blockRowCount, BlockConsumer consumer) {
      if (constants[columnIndex] == null) {
        fileBatch.readBlocks(fileIndexes[columnIndex], blockRowCount, consumer);
      } else {
        RowBatch.super.readBlocks(columnIndex, blockRowCount, consumer);
      }
    }

    @Override
    public @Nullable String formatValue(int columnIndex, int rowIndex) {
      ColumnConstant constant = constants[columnIndex];
      return constant == null
          ? fileBatch.formatValue(fileIndexes[columnIndex], rowIndex)
          : constant.formatValue();
    }
  }

  @Override
  public TextEvidence getTextEvidence() {
    return fileReader.getTextEvidence();
  }

  @Override
  public void expectChecksum(String checksum) {
    fileReader.expectChecksum(checksum);
  }

  @Override
  public long getSizeBytes() {
    return fileReader.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    String checksum = fileReader.getChecksum();
    for (byte[] value : partitionValues) {
      checksum = Checksum.appendValue(checksum, value);
    }
    return checksum;
  }

  @Override
  public void close() {
    fileReader.close();
  }
}
