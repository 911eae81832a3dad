package dev.keymine.storage.csv;

import dev.keymine.storage.ColumnValues;
import dev.keymine.storage.CsvDialect;
import dev.keymine.storage.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses chunks into batches of field offsets. One thread uses an instance at a time. */
final class CsvParser implements RowBatch {
  /** A batch's offsets and text together fit in an L2 cache of 1 MiB. */
  private static final int BATCH_FIELD_COUNT = 32 << 10;

  private static final int MIN_BATCH_ROW_COUNT = 64;
  private static final int MAX_BATCH_ROW_COUNT = 4096;

  private final byte delimiter;
  private final byte[] nullToken;
  private final int[] fieldIndexes;
  private final int batchRowCount;
  private final SpecialByteIndex specialBytes;

  /** By row index, then field index: a field's length in the high half, and its start. */
  private final long[] fields;

  // Of the column that was requested last.
  private final int[] starts;
  private final int[] lengths;

  private byte[] data = new byte[0];
  private int rowCount;

  /** Column {@code i} of the schema is field {@code fieldIndexes[i]} of each record. */
  CsvParser(CsvDialect dialect, int[] fieldIndexes) {
    this.delimiter = (byte) dialect.delimiter().charAt(0);
    this.nullToken = dialect.nullValue().getBytes(StandardCharsets.UTF_8);
    this.fieldIndexes = fieldIndexes;
    specialBytes = new SpecialByteIndex(delimiter);
    batchRowCount =
        Math.clamp(
            BATCH_FIELD_COUNT / fieldIndexes.length, MIN_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
    fields = new long[fieldIndexes.length * batchRowCount];
    starts = new int[batchRowCount];
    lengths = new int[batchRowCount];
  }

  void parse(CsvChunker.Chunk chunk, Consumer<RowBatch> consumer) {
    data = chunk.data();
    specialBytes.setText(data);
    int offset = 0;
    while (offset < chunk.end()) {
      rowCount = 0;
      while (offset < chunk.end() && rowCount < batchRowCount) {
        offset = parseRecord(offset, chunk.end());
      }
      if (nullToken.length > 0) {
        applyNullToken();
      }
      if (rowCount > 0) {
        consumer.accept(this);
      }
    }
  }

  /** Appends the record at {@code recordStart} to the batch, and returns the offset after it. */
  private int parseRecord(int recordStart, int end) {
    byte[] text = data;
    long[] output = fields;
    int firstIndex = rowCount * fieldIndexes.length;
    int index = firstIndex;
    int fieldStart = recordStart;
    int blockStart = recordStart & -CsvBytes.BLOCK_BYTES;
    long mask = specialBytes.getMask(blockStart) & (-1L << recordStart);
    while (true) {
      while (mask == 0) {
        blockStart += CsvBytes.BLOCK_BYTES;
        mask = specialBytes.getMask(blockStart);
      }
      int offset = blockStart + Long.numberOfTrailingZeros(mask);
      mask &= mask - 1;
      byte value = text[offset];
      int length = offset - fieldStart;
      // An empty field becomes -1, which is NULL.
      length |= (length - 1) >> 31;
      if (value != delimiter) {
        if (value == CsvBytes.QUOTE && offset == fieldStart) {
          long field = QuotedField.unquote(text, fieldStart++, end, delimiter);
          length = (int) (field >>> 32);
          offset = (int) field;
          value = text[offset];
          blockStart = offset & -CsvBytes.BLOCK_BYTES;
          mask = specialBytes.getMask(blockStart) & (-2L << offset);
        } else if (!CsvBytes.isLineBreak(value)) {
          continue;
        }
      }
      if (index < output.length) {
        output[index] = ((long) length << 32) | fieldStart;
      }
      index++;
      if (value != delimiter) {
        finishRecord(recordStart, offset, index - firstIndex);
        return CsvBytes.skipLineBreak(text, offset, end);
      }
      fieldStart = offset + 1;
    }
  }

  private void finishRecord(int start, int end, int fieldCount) {
    if (fieldCount == fieldIndexes.length) {
      rowCount++;
    } else if (fieldCount > 1 || !CsvBytes.isBlank(data, start, end)) {
      throw new MalformedRecordException(
          start,
          "the row has %d %s, expected %d; if the delimiter is not %s, pass --delimiter, and if the file starts with a title, pass --skip-lines"
              .formatted(
                  fieldCount,
                  fieldCount == 1 ? "field" : "fields",
                  fieldIndexes.length,
                  Delimiters.formatDelimiter(delimiter)));
    }
  }

  /** Makes the unquoted token NULL in place of the unquoted empty field. */
  private void applyNullToken() {
    for (int i = 0; i < rowCount * fieldIndexes.length; i++) {
      int start = (int) fields[i];
      int length = Math.max(0, (int) (fields[i] >> 32));
      boolean isNull =
          length == nullToken.length
              && Arrays.equals(data, start, start + length, nullToken, 0, length)
              && (start == 0 || data[start - 1] != CsvBytes.QUOTE);
      fields[i] = ((long) (isNull ? -1 : length) << 32) | start;
    }
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public ColumnValues getColumn(int columnIndex) {
    int index = fieldIndexes[columnIndex];
    for (int i = 0; i < rowCount; i++, index += fieldIndexes.length) {
      starts[i] = (int) fields[index];
      lengths[i] = (int) (fields[index] >> 32);
    }
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    long field = fields[rowIndex * fieldIndexes.length + fieldIndexes[columnIndex]];
    int length = (int) (field >> 32);
    return length < 0 ? null : new String(data, (int) field, length, StandardCharsets.UTF_8);
  }
}
