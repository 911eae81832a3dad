package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the batches of one shard's splits into row ranges. One thread uses it at a time. */
final class BatchStager {
  private final TableSchema schema;
  private final BlockStore store;

  /** By column index; null for a column that is not staged. */
  private final @Nullable ColumnStager[] columns;

  /** The open row range. */
  private final SectionWriter[] sections;

  private final List<StagedRows> finishedRanges = new ArrayList<>();
  private StagingBuffers buffers = new StagingBuffers(0);
  private int openRowCount;

  BatchStager(TableSchema schema, Map<Integer, StagedColumn> stagedColumns, BlockStore store) {
    this.schema = schema;
    this.store = store;
    columns = new ColumnStager[schema.columns().size()];
    stagedColumns.forEach((index, column) -> columns[index] = new ColumnStager(column));
    sections = createSections();
  }

  private SectionWriter[] createSections() {
    SectionWriter[] writers = new SectionWriter[columns.length];
    Arrays.setAll(writers, _ -> new SectionWriter());
    return writers;
  }

  /** Returns the rows of {@code split}. Batches are joined up to {@code maxRangeRowCount} rows. */
  List<StagedRows> stageSplit(ShardReader.Split split, int maxRangeRowCount) {
    split.parse(batch -> {
      if (openRowCount + batch.getRowCount() > maxRangeRowCount) {
        finishRange();
      }
      stageBatch(batch);
    });
    finishRange();
    List<StagedRows> ranges = List.copyOf(finishedRanges);
    finishedRanges.clear();
    return ranges;
  }

  /** Adds the statistics of all splits to the columns. Call it once, after the last split. */
  void publishStatistics() {
    for (ColumnStager column : columns) {
      if (column != null) {
        column.publishStatistics();
      }
    }
  }

  private void finishRange() {
    if (openRowCount > 0) {
      finishedRanges.add(StagedRows.storeSections(openRowCount, sections, store));
      openRowCount = 0;
    }
  }

  private void stageBatch(RowBatch batch) {
    int rowCount = batch.getRowCount();
    int blockRowCount = Math.min(rowCount, ShardStager.MAX_BLOCK_ROW_COUNT);
    if (buffers.indexes.length < blockRowCount) {
      buffers = new StagingBuffers(Math.min(2 * blockRowCount, ShardStager.MAX_BLOCK_ROW_COUNT));
    }
    if (rowCount > blockRowCount) {
      stageLargeBatch(batch, blockRowCount);
      return;
    }
    for (int columnIndex = 0; rowCount > 0 && columnIndex < columns.length; columnIndex++) {
      ColumnStager column = columns[columnIndex];
      if (column != null) {
        column.stageBlock(readColumn(batch, columnIndex), rowCount, buffers, sections[columnIndex]);
      }
    }
    openRowCount += rowCount;
  }

  /** Stores a batch as several ranges. No range is open. */
  private void stageLargeBatch(RowBatch batch, int rangeRowCount) {
    int rowCount = batch.getRowCount();
    SectionWriter[][] ranges = new SectionWriter[Math.ceilDiv(rowCount, rangeRowCount)][];
    Arrays.setAll(ranges, _ -> createSections());
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      ColumnStager column = columns[columnIndex];
      if (column != null) {
        ColumnValues values = readColumn(batch, columnIndex);
        for (int i = 0; i < ranges.length; i++) {
          int from = i * rangeRowCount;
          int to = Math.min(rowCount, from + rangeRowCount);
          column.stageBlock(
              sliceValues(values, from, to), to - from, buffers, ranges[i][columnIndex]);
        }
      }
    }
    for (int i = 0; i < ranges.length; i++) {
      int count = Math.min(rangeRowCount, rowCount - i * rangeRowCount);
      finishedRanges.add(StagedRows.storeSections(count, ranges[i], store));
    }
  }

  private ColumnValues readColumn(RowBatch batch, int columnIndex) {
    if (schema.columns().get(columnIndex).unsupportedReason() == null) {
      return batch.getColumn(columnIndex);
    }
    int rowCount = batch.getRowCount();
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    return new ColumnValues.Longs(new long[rowCount], nulls);
  }

  private static ColumnValues sliceValues(ColumnValues values, int from, int to) {
    return switch (values) {
      case ColumnValues.Bytes(byte[] data, int[] starts, int[] lengths) ->
          new ColumnValues.Bytes(
              data, Arrays.copyOfRange(starts, from, to), Arrays.copyOfRange(lengths, from, to));
      case ColumnValues.Longs longs -> {
        boolean[] nulls = longs.nulls();
        yield new ColumnValues.Longs(
            Arrays.copyOfRange(longs.values(), from, to),
            nulls == null ? null : Arrays.copyOfRange(nulls, from, to));
      }
    };
  }
}
