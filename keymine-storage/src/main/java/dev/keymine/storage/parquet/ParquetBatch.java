package dev.keymine.storage.parquet;

import dev.hardwood.internal.reader.Page;
import dev.keymine.storage.parquet.PageCursor.PageSlice;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one split. A column is decoded when it is requested, into shared arrays. */
final class ParquetBatch implements RowBatch {
  /** Longer values are stored once per batch, because a dictionary can repeat them on every row. */
  private static final int MAX_REPEATED_VALUE_BYTES = 256;

  private static final int INITIAL_DATA_BYTES = 4096;
  private static final int MAX_DATA_BYTES = 1 << 30;

  private final VerifiedFile file;
  private final long[] longs;
  private final boolean[] nulls;
  private final int[] starts;
  private final int[] lengths;
  private byte[] data = new byte[INITIAL_DATA_BYTES];
  private final List<ColumnBinding> bindings;
  private List<List<PageSlice>> slicesByColumn = List.of();
  private int rowCount;
  private int loadedColumnIndex;
  private @Nullable ColumnValues loadedValues;

  private record Column(ColumnConverter converter, List<PageSlice> slices) {}

  ParquetBatch(VerifiedFile file, List<ColumnBinding> bindings, int maxRowCount) {
    this.bindings = bindings;
    this.file = file;
    longs = new long[maxRowCount];
    nulls = new boolean[maxRowCount];
    starts = new int[maxRowCount];
    lengths = new int[maxRowCount];
  }

  /** {@code slicesByColumn} is by schema index, and empty for a column that the file lacks. */
  void setRows(List<List<PageSlice>> slicesByColumn, int rowCount) {
    this.slicesByColumn = slicesByColumn;
    this.rowCount = rowCount;
    loadedValues = null;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public ColumnValues getColumn(int columnIndex) {
    ColumnBinding binding = bindings.get(columnIndex);
    if (binding.constant() != null) {
      return binding.constant().repeatValue(rowCount);
    }
    if (loadedValues == null || loadedColumnIndex != columnIndex) {
      Column column =
          new Column(Objects.requireNonNull(binding.converter()), slicesByColumn.get(columnIndex));
      decodeOtherColumns(columnIndex, column.slices().getFirst().page());
      ColumnConverter converter = column.converter();
      loadedValues =
          file.decodePart(
              "column '" + converter.getColumn().name() + "'",
              () -> converter.getTarget().isFixedWidth() ? loadLongs(column) : loadBytes(column));
      loadedColumnIndex = columnIndex;
    }
    return loadedValues;
  }

  /** Uses the time during which another split decodes {@code awaited}, which this one shares. */
  private void decodeOtherColumns(int columnIndex, LazyValue<Page> awaited) {
    for (int i = columnIndex + 1; i < slicesByColumn.size() && awaited.isBeingDecoded(); i++) {
      List<PageSlice> slices = slicesByColumn.get(i);
      if (!slices.isEmpty() && !slices.getFirst().page().isBeingDecoded()) {
        var _ = slices.getFirst().page().getValue();
      }
    }
  }

  private ColumnValues loadLongs(Column column) {
    int definedLevel = column.converter().getColumn().maxDefinitionLevel();
    boolean hasNull = false;
    int rowIndex = 0;
    for (PageSlice slice : column.slices()) {
      Page page = slice.page().getValue();
      column.converter().convertLongs(page, slice.start(), slice.rowCount(), longs, rowIndex);
      int[] levels = page.definitionLevels();
      if (levels == null) {
        Arrays.fill(nulls, rowIndex, rowIndex + slice.rowCount(), false);
      } else {
        for (int i = 0; i < slice.rowCount(); i++) {
          boolean isNull = levels[slice.start() + i] < definedLevel;
          nulls[rowIndex + i] = isNull;
          hasNull |= isNull;
        }
      }
      rowIndex += slice.rowCount();
      slice.markConsumed();
    }
    return new ColumnValues.Longs(longs, hasNull ? nulls : null);
  }

  private ColumnValues loadBytes(Column column) {
    IdentityHashMap<byte[], Integer> longValueStarts = new IdentityHashMap<>();
    int definedLevel = column.converter().getColumn().maxDefinitionLevel();
    int size = 0;
    int rowIndex = 0;
    for (PageSlice slice : column.slices()) {
      Page page = slice.page().getValue();
      int[] levels = page.definitionLevels();
      for (int i = slice.start(); i < slice.start() + slice.rowCount(); i++, rowIndex++) {
        starts[rowIndex] = size;
        if (levels != null && levels[i] < definedLevel) {
          lengths[rowIndex] = -1;
          continue;
        }
        byte[] value = column.converter().convertBytes(page, i);
        lengths[rowIndex] = value.length;
        Integer previousStart =
            value.length > MAX_REPEATED_VALUE_BYTES
                ? longValueStarts.putIfAbsent(value, size)
                : null;
        if (previousStart != null) {
          starts[rowIndex] = previousStart;
        } else {
          appendValue(value, size);
          size += value.length;
        }
      }
      slice.markConsumed();
    }
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  private void appendValue(byte[] value, int offset) {
    int requiredBytes = offset + value.length + ColumnValues.PADDING_BYTES;
    if (requiredBytes > data.length) {
      if (requiredBytes >= MAX_DATA_BYTES) {
        throw new IllegalArgumentException(
            "%d consecutive values exceed the limit of 1 GiB".formatted(rowCount));
      }
      data = Arrays.copyOf(data, requiredBytes + requiredBytes / 2);
    }
    System.arraycopy(value, 0, data, offset, value.length);
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    ColumnBinding binding = bindings.get(columnIndex);
    if (binding.constant() != null) {
      return binding.constant().formatValue();
    }
    ValueType type = Objects.requireNonNull(binding.converter()).getTarget();
    if (getColumn(columnIndex) instanceof ColumnValues.Longs) {
      return nulls[rowIndex] ? null : ValueFormatter.formatLong(type, longs[rowIndex]);
    }
    return lengths[rowIndex] < 0
        ? null
        : ValueFormatter.formatBytes(
            type, Arrays.copyOfRange(data, starts[rowIndex], starts[rowIndex] + lengths[rowIndex]));
  }
}
