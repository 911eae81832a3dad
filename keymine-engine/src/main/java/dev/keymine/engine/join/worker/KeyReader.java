package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the values of {@link JoinKey}s from batches of rows, into buffers that it reuses. */
final class KeyReader {
  /** The values of a block stay in the CPU cache. */
  static final int BLOCK_ROW_COUNT = 2048;

  /** A block of tuples ends with the row that reaches this size. */
  private static final int MAX_TUPLE_BLOCK_BYTES = 512 << 10;

  private final ValueBuffer converted = new ValueBuffer(BLOCK_ROW_COUNT, 0);
  private final ValueBuffer tuples = new ValueBuffer(BLOCK_ROW_COUNT, 0);
  private final int[] starts = new int[BLOCK_ROW_COUNT];
  private final int[] lengths = new int[BLOCK_ROW_COUNT];
  private final boolean[] nulls = new boolean[BLOCK_ROW_COUNT];

  /** The columns of a key before its last one. A batch decodes only one column at a time. */
  private final List<BufferedColumn> bufferedColumns = new ArrayList<>();

  /** Receives the blocks of a batch in order. Each is valid only during the call. */
  interface BlockConsumer {
    void acceptBlock(ColumnValues.Bytes values, int firstRowIndex, int rowCount);
  }

  /**
   * Passes on each row's value, or NULL if the row is not selected. Returns the number of selected
   * rows.
   */
  int readKey(
      RowBatch batch,
      List<ComparedColumn> columns,
      JoinKey key,
      @Nullable RowCondition condition,
      BlockConsumer consumer) {
    BitSet selected = condition == null ? null : condition.selectRows(batch);
    int lastIndex = key.columnIndexes().size() - 1;
    while (bufferedColumns.size() < lastIndex) {
      bufferedColumns.add(new BufferedColumn());
    }
    BufferedColumn[] prefixColumns =
        bufferedColumns.subList(0, lastIndex).toArray(BufferedColumn[]::new);
    for (int index = 0; index < lastIndex; index++) {
      prefixColumns[index].resetRows(batch.getRowCount());
      readColumn(batch, columns, key, index, selected, prefixColumns[index]::appendBlock);
    }
    readColumn(
        batch,
        columns,
        key,
        lastIndex,
        selected,
        (block, firstRowIndex, rowCount) -> {
          if (lastIndex == 0) {
            consumer.acceptBlock(block, firstRowIndex, rowCount);
            return;
          }
          for (int from = 0, to = 0; from < rowCount; from = to) {
            tuples.clear();
            for (; to < rowCount && tuples.getDataBytes() < MAX_TUPLE_BLOCK_BYTES; to++) {
              appendTuple(prefixColumns, firstRowIndex + to, block, to);
            }
            consumer.acceptBlock(tuples.getValues(), firstRowIndex + from, to - from);
          }
        });
    return selected == null ? batch.getRowCount() : selected.cardinality();
  }

  private void readColumn(
      RowBatch batch,
      List<ComparedColumn> columns,
      JoinKey key,
      int index,
      @Nullable BitSet selected,
      BlockConsumer consumer) {
    int columnIndex = key.columnIndexes().get(index);
    ValueConverter converter =
        new ValueConverter(columns.get(index), key.domains().get(index), key.invalidText());
    RowBatch.BlockConsumer blocks =
        new RowBatch.BlockConsumer() {
          private int rowIndex;

          @Override
          public void acceptValues(ColumnValues values, int rowCount) {
            ColumnValues block =
                selected == null ? values : selectValues(values, selected, rowIndex, rowCount);
            consumer.acceptBlock(
                converter.convertValues(block, rowCount, converted), rowIndex, rowCount);
            rowIndex += rowCount;
          }

          @Override
          public void acceptIndexed(RowBatch.IndexedValues values, int rowCount) {
            values.locateValues(starts, lengths, 0, rowCount);
            acceptValues(
                new ColumnValues.Bytes(values.entries().data(), starts, lengths), rowCount);
          }
        };
    if (columns.get(index).isCollated()) {
      batch.readEqualityBlocks(columnIndex, BLOCK_ROW_COUNT, blocks);
    } else {
      batch.readBlocks(columnIndex, BLOCK_ROW_COUNT, blocks);
    }
  }

  /** Makes the other rows NULL before the conversion, which may refuse their values. */
  private ColumnValues selectValues(
      ColumnValues values, BitSet selected, int firstRowIndex, int rowCount) {
    return switch (values) {
      case ColumnValues.Bytes bytes -> {
        for (int i = 0; i < rowCount; i++) {
          lengths[i] = selected.get(firstRowIndex + i) ? bytes.lengths()[i] : -1;
        }
        yield new ColumnValues.Bytes(bytes.data(), bytes.starts(), lengths);
      }
      case ColumnValues.Longs(long[] numbers, boolean[] storedNulls) -> {
        for (int i = 0; i < rowCount; i++) {
          nulls[i] = !selected.get(firstRowIndex + i) || (storedNulls != null && storedNulls[i]);
        }
        yield new ColumnValues.Longs(numbers, nulls);
      }
    };
  }

  private void appendTuple(
      BufferedColumn[] prefixColumns, int rowIndex, ColumnValues.Bytes lastValues, int valueIndex) {
    int lastLength = lastValues.lengths()[valueIndex];
    int tupleLength = lastLength;
    for (int i = 0; i < prefixColumns.length && tupleLength >= 0; i++) {
      int length = prefixColumns[i].getLength(rowIndex);
      tupleLength = length < 0 ? -1 : tupleLength + ByteCursor.countVarintBytes(length) + length;
    }
    int position = tuples.allocate(tupleLength);
    if (tupleLength >= 0) {
      ByteCursor cursor = new ByteCursor(tuples.getData(), position);
      for (BufferedColumn column : prefixColumns) {
        column.writeValue(rowIndex, cursor);
      }
      Words.copy(
          lastValues.data(),
          lastValues.starts()[valueIndex],
          cursor.data,
          cursor.position,
          lastLength);
    }
  }
}
