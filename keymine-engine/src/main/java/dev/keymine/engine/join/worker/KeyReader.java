package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.parquet.ValueType;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableSchema;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads the values of {@link JoinKey}s from batches of rows, into buffers that it reuses. */
final class KeyReader {
  /** The values of a block stay in the CPU cache. */
  static final int BLOCK_ROW_COUNT = 2048;

  private final ValueBuffer converted = new ValueBuffer(BLOCK_ROW_COUNT, 0);
  private final ValueBuffer tuples = new ValueBuffer(BLOCK_ROW_COUNT, 0);
  private final int[] starts = new int[BLOCK_ROW_COUNT];
  private final int[] lengths = new int[BLOCK_ROW_COUNT];

  /** For each row of the batch, the columns before the one that is being read. */
  private ValueBuffer prefixes = new ValueBuffer(0, 0);

  private ValueBuffer nextPrefixes = new ValueBuffer(0, 0);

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
      TableSchema schema,
      JoinKey key,
      @Nullable RowCondition condition,
      BlockConsumer consumer) {
    BitSet selected = condition == null ? null : condition.selectRows(batch);
    int lastIndex = key.columnIndexes().size() - 1;
    prefixes.clear();
    for (int index = 0; index < lastIndex; index++) {
      ValueBuffer target = nextPrefixes;
      target.clear();
      readColumn(
          batch,
          schema,
          key,
          index,
          (values, firstRowIndex, rowCount) ->
              appendTuples(values, firstRowIndex, rowCount, /* writesLength= */ true, target));
      nextPrefixes = prefixes;
      prefixes = target;
    }
    readColumn(
        batch,
        schema,
        key,
        lastIndex,
        (values, firstRowIndex, rowCount) -> {
          ColumnValues.Bytes block = values;
          if (lastIndex > 0) {
            tuples.clear();
            appendTuples(values, firstRowIndex, rowCount, /* writesLength= */ false, tuples);
            block = tuples.getValues();
          }
          if (selected != null) {
            for (int i = 0; i < rowCount; i++) {
              lengths[i] = selected.get(firstRowIndex + i) ? block.lengths()[i] : -1;
            }
            block = new ColumnValues.Bytes(block.data(), block.starts(), lengths);
          }
          consumer.acceptBlock(block, firstRowIndex, rowCount);
        });
    return selected == null ? batch.getRowCount() : selected.cardinality();
  }

  private void readColumn(
      RowBatch batch, TableSchema schema, JoinKey key, int index, BlockConsumer consumer) {
    int columnIndex = key.columnIndexes().get(index);
    ValueConverter converter =
        new ValueConverter(
            ValueType.parseName(schema.columns().get(columnIndex).type()),
            key.domains().get(index),
            key.keepsInvalidText());
    batch.readBlocks(
        columnIndex,
        BLOCK_ROW_COUNT,
        new RowBatch.BlockConsumer() {
          private int rowIndex;

          @Override
          public void acceptValues(ColumnValues values, int rowCount) {
            consumer.acceptBlock(
                converter.convertValues(values, rowCount, converted), rowIndex, rowCount);
            rowIndex += rowCount;
          }

          @Override
          public void acceptIndexed(RowBatch.IndexedValues values, int rowCount) {
            values.locateValues(starts, lengths, 0, rowCount);
            acceptValues(
                new ColumnValues.Bytes(values.entries().data(), starts, lengths), rowCount);
          }
        });
  }

  private void appendTuples(
      ColumnValues.Bytes values,
      int firstRowIndex,
      int rowCount,
      boolean writesLength,
      ValueBuffer target) {
    ColumnValues.Bytes earlier = prefixes.getValues();
    for (int i = 0; i < rowCount; i++) {
      int prefixLength = prefixes.getCount() == 0 ? 0 : earlier.lengths()[firstRowIndex + i];
      int length = values.lengths()[i];
      if (length < 0 || prefixLength < 0) {
        target.allocate(-1);
        continue;
      }
      int position =
          target.allocate(
              prefixLength + (writesLength ? ByteCursor.countVarintBytes(length) : 0) + length);
      ByteCursor cursor = new ByteCursor(target.getData(), position + prefixLength);
      if (prefixLength > 0) {
        Words.copy(
            earlier.data(),
            earlier.starts()[firstRowIndex + i],
            cursor.data,
            position,
            prefixLength);
      }
      if (writesLength) {
        cursor.writeVarint(length);
      }
      Words.copy(values.data(), values.starts()[i], cursor.data, cursor.position, length);
    }
  }
}
