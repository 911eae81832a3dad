package dev.keymine.storage.csv;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses chunks into batches of field offsets. One thread uses an instance at a time. */
final class CsvParser implements RowBatch {
  /** A batch's offsets and text together fit in an L2 cache of 1 MiB. */
  private static final int BATCH_FIELD_COUNT = Integer.getInteger("batch", 16 << 10);

  private static final int MIN_BATCH_ROW_COUNT = 64;
  private static final int MAX_BATCH_ROW_COUNT = 4096;

  private final RowChecks checks;
  private final CsvSyntax syntax;
  private final boolean refusesNullMarker;
  private final boolean checksMultilineFields;
  private final boolean checksLayoutRows;
  private final byte @Nullable [] lastName;
  private final int fieldCount;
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

  /**
   * Column {@code i} of the schema is field {@code fieldIndexes[i]} of each record, or NULL if that
   * is negative.
   */
  CsvParser(RowChecks checks, int[] fieldIndexes) {
    CsvDialect dialect = checks.getDialect();
    this.checks = checks;
    this.fieldIndexes = fieldIndexes;
    syntax = CsvSyntax.of(dialect);
    delimiter = syntax.delimiter();
    nullToken = dialect.nullValue().getBytes(StandardCharsets.UTF_8);
    fieldCount = checks.getFieldCount();
    refusesNullMarker = dialect.refusesNullMarker();
    checksMultilineFields = dialect.quote() == CsvDialect.Quote.AUTO;
    checksLayoutRows = dialect.layoutRows() != CsvDialect.LayoutRows.KEEP;
    List<String> header = checks.getHeader();
    lastName = header.isEmpty() ? null : header.getLast().getBytes(StandardCharsets.UTF_8);
    specialBytes = new SpecialByteIndex(delimiter);
    batchRowCount =
        Math.clamp(BATCH_FIELD_COUNT / fieldCount, MIN_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
    fields = new long[fieldCount * batchRowCount];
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
    int firstIndex = rowCount * fieldCount;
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
        if (!CsvBytes.isLineBreak(value)) {
          if (!syntax.needsDecoding(text, fieldStart, offset)) {
            checkNullMarker(fieldStart);
            continue;
          }
          while (mask == 0) {
            blockStart += CsvBytes.BLOCK_BYTES;
            mask = specialBytes.getMask(blockStart);
          }
          // The next special byte of most quoted fields is the closing quote.
          int next = blockStart + Long.numberOfTrailingZeros(mask);
          if (value == CsvBytes.QUOTE
              && text[next] == CsvBytes.QUOTE
              && syntax.isFieldEnd(text[next + 1])) {
            length = next - ++fieldStart;
            offset = next + 1;
          } else {
            long field = decodeField(fieldStart++, end);
            length = (int) (field >>> 32);
            offset = (int) field;
          }
          value = text[offset];
          blockStart = offset & -CsvBytes.BLOCK_BYTES;
          mask = specialBytes.getMask(blockStart) & (-2L << offset);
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

  private long decodeField(int start, int end) {
    long field = syntax.decodeField(data, start, end);
    if (checksMultilineFields && CsvBytes.hasLineBreak(data, start, (int) field)) {
      checks.checkMultilineField(start);
    }
    return field;
  }

  private void checkNullMarker(int fieldStart) {
    if (refusesNullMarker && syntax.isNullMarker(data, fieldStart)) {
      throw new MalformedRecordException(
          fieldStart,
          "a field is \\N, the NULL of PostgreSQL, MySQL and Hive; pass --null-value '\\N' if it is NULL, or --null-value '' if it is text");
    }
  }

  private void finishRecord(int start, int end, int actualFieldCount) {
    if (actualFieldCount == fieldCount) {
      if (!checksLayoutRows || !isLayoutRow(start, end)) {
        rowCount++;
      }
    } else if (actualFieldCount > 1 || !CsvBytes.isBlank(data, start, end)) {
      throw createFieldCountError(start, end, actualFieldCount);
    }
  }

  /** Returns whether the record that was just parsed is omitted. Its last field excludes most. */
  private boolean isLayoutRow(int start, int end) {
    if (end - start < fieldCount) {
      return checks.shouldSkipEmptyRows();
    }
    if (lastName == null) {
      return false;
    }
    long field = fields[(rowCount + 1) * fieldCount - 1];
    int length = Math.max(0, (int) (field >> 32));
    int fieldEnd = (int) field + length;
    // The only field of a record may start with a byte order mark.
    int nameStart = fieldCount == 1 ? Math.max(start, fieldEnd - lastName.length) : (int) field;
    boolean candidate =
        (length > 0 && data[fieldEnd - 1] == '-')
            || (fieldEnd - nameStart == lastName.length
                && Arrays.equals(data, nameStart, fieldEnd, lastName, 0, lastName.length));
    return candidate && matchesHeader(start);
  }

  private boolean matchesHeader(int recordStart) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < fieldCount; i++) {
      String value = Objects.requireNonNullElse(formatField(rowCount, i), "");
      // This keeps the check cheap if every row ends like the header, as with a trailing delimiter.
      if (!value.contains(checks.getHeader().get(i)) && !value.startsWith("-")) {
        return false;
      }
      values.add(value);
    }
    return checks.shouldSkipRow(values, recordStart);
  }

  private MalformedRecordException createFieldCountError(int start, int end, int actualFieldCount) {
    return new MalformedRecordException(
        start,
        "the row has %d %s, expected %d%s; if the delimiter is not %s, pass --delimiter, if the file has a title or a footer, pass --skip-lines or --skip-footer, and for other quoting, pass --quote or --escape"
            .formatted(
                actualFieldCount,
                actualFieldCount == 1 ? "field" : "fields",
                fieldCount,
                actualFieldCount == fieldCount + 1 && data[end - 1] == delimiter
                    ? ", and ends with a delimiter that the first row lacks"
                    : "",
                Delimiters.formatDelimiter(delimiter)));
  }

  /** Makes the unquoted token NULL in place of the unquoted empty field. */
  private void applyNullToken() {
    for (int i = 0; i < rowCount * fieldCount; i++) {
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
    if (index < 0) {
      Arrays.fill(starts, 0);
      Arrays.fill(lengths, -1);
      return new ColumnValues.Bytes(data, starts, lengths);
    }
    for (int i = 0; i < rowCount; i++, index += fieldCount) {
      starts[i] = (int) fields[index];
      lengths[i] = (int) (fields[index] >> 32);
    }
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    return fieldIndexes[columnIndex] < 0 ? null : formatField(rowIndex, fieldIndexes[columnIndex]);
  }

  private @Nullable String formatField(int rowIndex, int fieldIndex) {
    long field = fields[rowIndex * fieldCount + fieldIndex];
    int length = (int) (field >> 32);
    return length < 0 ? null : new String(data, (int) field, length, StandardCharsets.UTF_8);
  }
}
