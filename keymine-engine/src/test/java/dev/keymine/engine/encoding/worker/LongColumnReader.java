package dev.keymine.engine.encoding.worker;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import java.util.function.Consumer;

/** Reads a CSV file of integers as fixed-width columns, as the reader of a typed format does. */
record LongColumnReader(ShardReader text) implements ShardReader {
  @Override
  public Split readSplit() {
    Split split = text.readSplit();
    return split == null ? null : new LongSplit(split);
  }

  @Override
  public long getSizeBytes() {
    return text.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return text.getChecksum();
  }

  @Override
  public void close() {
    text.close();
  }

  private record LongSplit(Split text) implements Split {
    @Override
    public int getIndex() {
      return text.getIndex();
    }

    @Override
    public void parse(Consumer<RowBatch> consumer) {
      text.parse(batch -> consumer.accept(new LongBatch(batch)));
    }
  }

  private record LongBatch(RowBatch text) implements RowBatch {
    @Override
    public int getRowCount() {
      return text.getRowCount();
    }

    @Override
    public ColumnValues getColumn(int columnIndex) {
      long[] values = new long[getRowCount()];
      boolean[] nulls = new boolean[getRowCount()];
      for (int row = 0; row < values.length; row++) {
        String value = formatValue(columnIndex, row);
        nulls[row] = value == null;
        values[row] = value == null ? row : Long.parseLong(value);
      }
      return new ColumnValues.Longs(values, nulls);
    }

    @Override
    public String formatValue(int columnIndex, int rowIndex) {
      return text.formatValue(columnIndex, rowIndex);
    }
  }
}
