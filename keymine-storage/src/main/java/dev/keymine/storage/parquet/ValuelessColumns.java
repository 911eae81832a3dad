package dev.keymine.storage.parquet;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the columns that are NULL in every row of a file. Their stored type says nothing: pandas
 * writes such a column as double, and DuckDB as an integer, whatever the other files have.
 */
final class ValuelessColumns {
  /** A chunk of NULLs has only page headers and runs of levels, even with small pages. */
  private static final int MAX_CHUNK_OVERHEAD_BYTES = 256;

  private static final int MIN_ROWS_PER_BYTE = 4;

  /** What the footer says of a column. */
  private enum Evidence {
    NO_VALUES,
    /** A chunk has no count of NULLs, and is small enough to have only those. */
    UNKNOWN,
    VALUES
  }

  private ValuelessColumns() {}

  /** Trusts the statistics, since a reader that relies on the answer calls {@link #hasValues}. */
  static boolean isValueless(DataFile data, ParquetFooter footer, ParquetFooter.Leaf leaf) {
    return switch (findEvidence(footer, leaf)) {
      case NO_VALUES -> true;
      case UNKNOWN -> !hasValues(data, ShardFile.ofLocalPath(""), footer, leaf);
      case VALUES -> false;
    };
  }

  static boolean mayBeValueless(ParquetFooter footer, ParquetFooter.Leaf leaf) {
    return findEvidence(footer, leaf) != Evidence.VALUES;
  }

  private static Evidence findEvidence(ParquetFooter footer, ParquetFooter.Leaf leaf) {
    Evidence evidence = Evidence.NO_VALUES;
    if (leaf.type().kind() == DataType.Kind.NULL) {
      return evidence;
    }
    for (RowGroup rowGroup : footer.rowGroups()) {
      ColumnMetaData chunk = rowGroup.columns().get(leaf.column().columnIndex()).metaData();
      Long nullCount = chunk.statistics() == null ? null : chunk.statistics().nullCount();
      long rowCount = rowGroup.numRows();
      if (rowCount == 0 || (nullCount != null && nullCount == rowCount)) {
        continue;
      }
      if (nullCount != null
          || leaf.column().maxDefinitionLevel() == 0
          || chunk.totalUncompressedSize()
              > MAX_CHUNK_OVERHEAD_BYTES + rowCount / MIN_ROWS_PER_BYTE) {
        return Evidence.VALUES;
      }
      evidence = Evidence.UNKNOWN;
    }
    return evidence;
  }

  /** Decodes {@code leaf} in the range of {@code shard}, up to its first value. */
  static boolean hasValues(
      DataFile data, ShardFile shard, ParquetFooter footer, ParquetFooter.Leaf leaf) {
    List<TableColumn> columns = new ArrayList<>(ParquetSchemas.listColumns(footer.fields()));
    int columnIndex =
        footer.fields().stream().map(ParquetFooter.Field::leaf).toList().indexOf(leaf);
    TableColumn column = columns.get(columnIndex);
    columns.replaceAll(TableColumn::markUnscanned);
    columns.set(columnIndex, column);
    AtomicBoolean hasValue = new AtomicBoolean();
    try (ShardReader reader = new ParquetShardReader(data, shard, columns, SplitSizing.DEFAULT)) {
      for (ShardReader.Split split; !hasValue.get() && (split = reader.readSplit()) != null; ) {
        split.parse(batch -> {
          ColumnValues values = batch.getColumn(columnIndex);
          for (int i = 0; i < batch.getRowCount() && !hasValue.get(); i++) {
            hasValue.set(RawValues.copyValue(values, i) != null);
          }
        });
      }
    }
    return hasValue.get();
  }
}
