package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.storage.spi.ColumnValues;

/**
 * A copy of one column of a batch. Long values are deduplicated, because the size of a Parquet
 * batch counts a dictionary entry once, however many rows refer to it.
 */
final class BufferedColumn {
  /** A block whose mean value length is at most this is copied without hashing. */
  private static final long MAX_COPIED_BYTES_PER_ROW = 64;

  private static final ValueHasher HASHER = ValueHasher.withBits(Long.SIZE);

  private final ValueBuffer shortValues = new ValueBuffer(0, 0);
  private ValueTable longValues = createTable();

  /** By row: an index of {@link #shortValues}, or the complement of one of {@link #longValues}. */
  private int[] indexes = {};

  /** Discards all values, and ensures capacity for {@code rowCount} rows. */
  void resetRows(int rowCount) {
    shortValues.clear();
    longValues = createTable();
    if (indexes.length < rowCount) {
      indexes = new int[rowCount];
    }
  }

  void appendBlock(ColumnValues.Bytes values, int firstRowIndex, int rowCount) {
    long blockBytes = 0;
    for (int i = 0; i < rowCount; i++) {
      blockBytes += Math.max(0, values.lengths()[i]);
    }
    if (blockBytes > MAX_COPIED_BYTES_PER_ROW * rowCount) {
      int[] hashes = new int[rowCount];
      int[] entryIndexes = new int[rowCount];
      HASHER.hashAll(values, rowCount, hashes);
      if (!longValues.findAll(values, rowCount, hashes, entryIndexes)) {
        var _ = longValues.addAbsent(values, rowCount, hashes, entryIndexes);
      }
      for (int i = 0; i < rowCount; i++) {
        indexes[firstRowIndex + i] = ~entryIndexes[i];
      }
      return;
    }
    for (int i = 0; i < rowCount; i++) {
      indexes[firstRowIndex + i] = shortValues.getCount();
      if (values.lengths()[i] < 0) {
        shortValues.allocate(-1);
      } else {
        shortValues.append(values.data(), values.starts()[i], values.lengths()[i]);
      }
    }
  }

  /** Returns the length of a row's value, or -1 for NULL. */
  int getLength(int rowIndex) {
    int index = indexes[rowIndex];
    return getEntries(index).lengths()[Math.max(index, ~index)];
  }

  /** Writes the length as a varint and the bytes of a row's value, which must not be NULL. */
  void writeValue(int rowIndex, ByteCursor output) {
    int index = indexes[rowIndex];
    ColumnValues.Bytes entries = getEntries(index);
    int entryIndex = Math.max(index, ~index);
    int length = entries.lengths()[entryIndex];
    output.writeVarint(length);
    Words.copy(entries.data(), entries.starts()[entryIndex], output.data, output.position, length);
    output.position += length;
  }

  private ColumnValues.Bytes getEntries(int index) {
    return (index < 0 ? longValues.getEntries() : shortValues).getValues();
  }

  private static ValueTable createTable() {
    return new ValueTable(HASHER, Long.MAX_VALUE, _ -> {});
  }
}
