package dev.keymine.storage.parquet;

import dev.keymine.storage.parquet.PageCursor.PageSlice;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one split. A column is decoded when it is requested, into shared arrays. */
final class ParquetBatch implements RowBatch {
  private final VerifiedFile file;
  private final List<ColumnBinding> bindings;
  private final ColumnDecoder decoder;
  private final List<List<PageSlice>> slicesByColumn;
  private final long firstRowIndex;
  private final int rowCount;
  private int loadedColumnIndex;
  private @Nullable ColumnValues loadedValues;

  /** {@code slicesByColumn} is by schema index, and empty for a column that the file lacks. */
  ParquetBatch(
      VerifiedFile file,
      List<ColumnBinding> bindings,
      ColumnDecoder decoder,
      List<List<PageSlice>> slicesByColumn,
      long firstRowIndex,
      int rowCount) {
    this.file = file;
    this.bindings = bindings;
    this.decoder = decoder;
    this.slicesByColumn = slicesByColumn;
    this.firstRowIndex = firstRowIndex;
    this.rowCount = rowCount;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long findFileRowIndex(int rowIndex) {
    return firstRowIndex + rowIndex;
  }

  @Override
  public ColumnValues getColumn(int columnIndex) {
    ColumnBinding binding = bindings.get(columnIndex);
    if (binding.constant() != null) {
      return binding.constant().repeatValue(rowCount);
    }
    if (loadedValues == null || loadedColumnIndex != columnIndex) {
      loadedValues =
          file.decodePart(
              describeColumn(columnIndex),
              () -> openColumn(columnIndex, rowCount).readValues(rowCount));
      loadedColumnIndex = columnIndex;
    }
    return loadedValues;
  }

  @Override
  public void readBlocks(int columnIndex, int blockRowCount, BlockConsumer consumer) {
    if (bindings.get(columnIndex).constant() != null) {
      RowBatch.super.readBlocks(columnIndex, blockRowCount, consumer);
      return;
    }
    String part = describeColumn(columnIndex);
    ColumnDecoder.Cursor cursor =
        file.decodePart(part, () -> openColumn(columnIndex, blockRowCount));
    for (int from = 0; from < rowCount; from += blockRowCount) {
      int count = Math.min(blockRowCount, rowCount - from);
      IndexedValues indexed = file.decodePart(part, () -> cursor.tryReadIndexed(count));
      if (indexed != null) {
        consumer.acceptIndexed(indexed, count);
      } else {
        consumer.acceptValues(file.decodePart(part, () -> cursor.readValues(count)), count);
      }
    }
  }

  private ColumnConverter getConverter(int columnIndex) {
    return Objects.requireNonNull(bindings.get(columnIndex).converter());
  }

  private String describeColumn(int columnIndex) {
    return "column '" + getConverter(columnIndex).getColumn().name() + "'";
  }

  private ColumnDecoder.Cursor openColumn(int columnIndex, int blockRowCount) {
    loadedValues = null;
    List<PageSlice> slices = slicesByColumn.get(columnIndex);
    // While another split decompresses the page that this one shares, later columns are prepared.
    for (int i = columnIndex + 1;
        i < slicesByColumn.size() && slices.getFirst().page().isBeingLoaded();
        i++) {
      if (!slicesByColumn.get(i).isEmpty()) {
        slicesByColumn.get(i).getFirst().preloadIfShared();
      }
    }
    return decoder.openColumn(getConverter(columnIndex), slices, blockRowCount);
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    ColumnBinding binding = bindings.get(columnIndex);
    if (binding.constant() != null) {
      return binding.constant().formatValue();
    }
    DataType type = getConverter(columnIndex).getTarget();
    return switch (getColumn(columnIndex)) {
      case ColumnValues.Longs longs ->
          longs.nulls() != null && longs.nulls()[rowIndex]
              ? null
              : ValueFormatter.formatLong(type, longs.values()[rowIndex]);
      case ColumnValues.Bytes(byte[] data, int[] starts, int[] lengths) ->
          lengths[rowIndex] < 0
              ? null
              : ValueFormatter.formatBytes(
                  type,
                  Arrays.copyOfRange(data, starts[rowIndex], starts[rowIndex] + lengths[rowIndex]));
    };
  }
}
