package dev.keymine.storage.csv;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses chunks into batches of field offsets. One thread uses an instance at a time. */
final class CsvParser implements RowBatch {
  /** A batch's offsets and text together fit in an L2 cache of 1 MiB. */
  private static final int BATCH_FIELD_COUNT = 16 << 10;

  private static final int MIN_BATCH_ROW_COUNT = 64;
  private static final int MAX_BATCH_ROW_COUNT = 4096;

  private static final int DECODED = Integer.MIN_VALUE;
  private static final byte BYTE_ORDER_MARK_FIRST_BYTE = (byte) 0xef;

  /** The entries of {@code offsets} that a row with too many fields may write past its end. */
  private static final int SPARE_OFFSET_COUNT = 2 * CsvBytes.BLOCK_BYTES;

  private final RowValidation validation;
  private final CsvSyntax syntax;
  private final boolean refusesNullMarker;
  private final boolean checksMultilineFields;
  private final boolean checksLayoutRows;
  private final byte @Nullable [] lastName;
  private final boolean hasTypeRow;
  private final int fieldCount;
  private final byte delimiter;
  private final byte[] nullToken;
  private final int[] fieldIndexes;
  private final int batchRowCount;
  private final SpecialByteIndex specialBytes;

  /**
   * By row index, then field index: where each field of the row starts, and where one more would.
   * The entry after a field that was decoded also has the bit {@link #DECODED}.
   */
  private final int[] offsets;

  /** By the index in {@code offsets}, for decoded fields. Those start one byte later. */
  private final int[] decodedLengths;

  // Of the column that was requested last.
  private final int[] starts;
  private final int[] lengths;

  /** By row index, the entries of {@code offsets} for {@code nextFieldIndex}, unless that is -1. */
  private final int[] nextOffsets;

  /** By row index, the value of {@code skippedRowCount} when the row was parsed. */
  private final int[] skippedRowCounts;

  private int skippedRowCount;
  private int nextFieldIndex = -1;
  private byte[] data = new byte[0];
  private int rowCount;

  /**
   * Column {@code i} of the schema is field {@code fieldIndexes[i]} of each record, or NULL if that
   * is negative.
   */
  CsvParser(RowValidation validation, int[] fieldIndexes) {
    CsvDialect dialect = validation.getDialect();
    this.validation = validation;
    this.fieldIndexes = fieldIndexes;
    syntax = CsvSyntax.of(dialect);
    delimiter = syntax.delimiter();
    nullToken = dialect.nullValue().getBytes(StandardCharsets.UTF_8);
    fieldCount = validation.getFieldCount();
    refusesNullMarker = dialect.refusesNullMarker();
    checksMultilineFields = dialect.quote() == CsvDialect.Quote.AUTO;
    checksLayoutRows = dialect.layoutRows() != CsvDialect.LayoutRows.KEEP;
    List<String> header = validation.getHeader();
    lastName = header.isEmpty() ? null : header.getLast().getBytes(StandardCharsets.UTF_8);
    hasTypeRow = !validation.getTypeRow().isEmpty();
    specialBytes = new SpecialByteIndex(delimiter);
    batchRowCount =
        Math.clamp(BATCH_FIELD_COUNT / fieldCount, MIN_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
    offsets = new int[(fieldCount + 1) * batchRowCount + SPARE_OFFSET_COUNT];
    decodedLengths = new int[offsets.length];
    starts = new int[batchRowCount];
    lengths = new int[batchRowCount];
    nextOffsets = new int[batchRowCount];
    skippedRowCounts = new int[batchRowCount];
  }

  void parse(CsvChunker.Chunk chunk, Consumer<RowBatch> consumer) {
    data = chunk.data();
    specialBytes.setText(data);
    skippedRowCount = 0;
    int offset = 0;
    while (offset < chunk.end()) {
      rowCount = 0;
      nextFieldIndex = -1;
      while (offset < chunk.end() && rowCount < batchRowCount) {
        offset = parseRecord(offset, chunk.end());
      }
      if (rowCount > 0) {
        consumer.accept(this);
      }
    }
  }

  /** Appends the record at {@code recordStart} to the batch, and returns the offset after it. */
  private int parseRecord(int recordStart, int end) {
    int firstIndex = rowCount * (fieldCount + 1);
    int lastIndex = firstIndex + fieldCount;
    int index = firstIndex;
    int excessCount = 0;
    offsets[index] = recordStart;
    int offset = recordStart;
    while (true) {
      int blockStart = offset & -CsvBytes.BLOCK_BYTES;
      int blockIndex = specialBytes.loadBlock(blockStart);
      long specials = specialBytes.getSpecialMask(blockIndex) & (-1L << offset);
      long delimiters =
          specialBytes.getDelimiterMask(blockIndex)
              & (-1L << offset)
              & ((specials - 1) & ~specials);
      if (delimiters != 0) {
        writeOffsets(delimiters, blockStart + 1, offsets, index + 1);
        index += Long.bitCount(delimiters);
      }
      if (index > lastIndex) {
        offsets[lastIndex] = offsets[index];
        excessCount += index - lastIndex;
        index = lastIndex;
      }
      if (specials == 0) {
        offset = blockStart + CsvBytes.BLOCK_BYTES;
        continue;
      }
      offset = blockStart + Long.numberOfTrailingZeros(specials);
      if (CsvBytes.isLineBreak(data[offset])) {
        offsets[++index] = offset + 1;
        break;
      }
      int fieldStart = offsets[index] & ~DECODED;
      if (syntax.needsDecoding(data, fieldStart, offset) && !isEscapedNullToken(fieldStart)) {
        long field = decodeField(fieldStart, end);
        offset = (int) field;
        decodedLengths[index] = (int) (field >>> 32);
        offsets[++index] = (offset + 1) | DECODED;
        if (data[offset] != delimiter) {
          break;
        }
      } else {
        checkNullMarker(fieldStart);
      }
      offset++;
    }
    finishRecord(recordStart, offset, index - firstIndex + excessCount);
    return CsvBytes.skipLineBreak(data, offset, end);
  }

  /**
   * Writes {@code base} plus the index of each bit of {@code mask}, and some undefined entries
   * after them. A fixed count for most masks avoids a mispredicted branch.
   */
  private static void writeOffsets(long mask, int base, int[] target, int index) {
    long rest = writeFourOffsets(mask, base, target, index);
    rest = writeFourOffsets(rest, base, target, index + 4);
    rest = writeFourOffsets(rest, base, target, index + 8);
    for (int i = index + 12; rest != 0; i += 4) {
      rest = writeFourOffsets(rest, base, target, i);
    }
  }

  private static long writeFourOffsets(long mask, int base, int[] target, int index) {
    long second = mask & (mask - 1);
    long third = second & (second - 1);
    long fourth = third & (third - 1);
    target[index] = base + Long.numberOfTrailingZeros(mask);
    target[index + 1] = base + Long.numberOfTrailingZeros(second);
    target[index + 2] = base + Long.numberOfTrailingZeros(third);
    target[index + 3] = base + Long.numberOfTrailingZeros(fourth);
    return fourth & (fourth - 1);
  }

  /** Decodes the field at {@code start}, with the result of {@link QuotedField#unquote}. */
  private long decodeField(int start, int end) {
    if (syntax.quoted()) {
      // The next special byte of most quoted fields is the closing quote.
      int next = specialBytes.findSpecial(start + 1);
      if (data[next] == CsvBytes.QUOTE && syntax.isFieldEnd(data[next + 1])) {
        return (long) (next - start - 1) << 32 | (next + 1);
      }
    }
    long field = syntax.decodeField(data, start, end);
    if (checksMultilineFields && CsvBytes.hasLineBreak(data, start, (int) field)) {
      validation.checkMultilineField(start);
    }
    return field;
  }

  /** As in PostgreSQL, a field is compared with the NULL token before its escapes are decoded. */
  private boolean isEscapedNullToken(int fieldStart) {
    int tokenEnd = fieldStart + nullToken.length;
    return !syntax.quoted()
        && tokenEnd < data.length
        && Arrays.equals(data, fieldStart, tokenEnd, nullToken, 0, nullToken.length)
        && syntax.isFieldEnd(data[tokenEnd]);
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
        skippedRowCounts[rowCount++] = skippedRowCount;
      } else {
        skippedRowCount++;
      }
    } else if (actualFieldCount > 1 || !CsvBytes.isBlank(data, start, end)) {
      throw createFieldCountError(start, end, actualFieldCount);
    }
  }

  /** Returns whether the record that was just parsed is omitted. */
  private boolean isLayoutRow(int start, int end) {
    if (end - start < fieldCount) {
      return validation.shouldSkipEmptyRows();
    }
    boolean isOmitted = isHeaderOrUnderline(start) || (hasTypeRow && matchesTypeRow(start));
    if (!isOmitted && data[start] == BYTE_ORDER_MARK_FIRST_BYTE) {
      validation.checkByteOrderMark(formatField(getOffsetIndex(rowCount, 0)), start);
    }
    return isOmitted;
  }

  /** The record's last field excludes most records. */
  private boolean isHeaderOrUnderline(int start) {
    if (lastName == null) {
      return false;
    }
    int index = getOffsetIndex(rowCount, fieldCount - 1);
    int length = getLength(index);
    int fieldEnd = getStart(index) + length;
    // The only field of a record may start with a byte order mark.
    int nameStart = fieldCount == 1 ? Math.max(start, fieldEnd - lastName.length) : getStart(index);
    boolean candidate =
        (length > 0 && data[fieldEnd - 1] == '-')
            || (fieldEnd - nameStart == lastName.length
                && Arrays.equals(data, nameStart, fieldEnd, lastName, 0, lastName.length));
    return candidate && matchesHeader(start);
  }

  private boolean matchesHeader(int recordStart) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < fieldCount; i++) {
      String value = formatField(getOffsetIndex(rowCount, i));
      // This keeps the check cheap if every row ends like the header, as with a trailing delimiter.
      if (!value.contains(validation.getHeader().get(i)) && !value.startsWith("-")) {
        return false;
      }
      values.add(value);
    }
    return validation.shouldSkipRow(values, recordStart);
  }

  private boolean matchesTypeRow(int recordStart) {
    List<String> types = validation.getTypeRow();
    for (int i = 0; i < fieldCount; i++) {
      if (i == types.size() || !formatField(getOffsetIndex(rowCount, i)).equals(types.get(i))) {
        return false;
      }
    }
    return validation.shouldSkipRow(types, recordStart);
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

  private int getOffsetIndex(int rowIndex, int fieldIndex) {
    return rowIndex * (fieldCount + 1) + fieldIndex;
  }

  private int getStart(int index) {
    return (offsets[index] & ~DECODED) + (offsets[index + 1] >>> 31);
  }

  private int getLength(int index) {
    int next = offsets[index + 1];
    return next < 0 ? decodedLengths[index] : next - 1 - (offsets[index] & ~DECODED);
  }

  /** Returns whether a field is the NULL token, which is empty by default, and was not decoded. */
  private boolean isNull(int index) {
    int start = getStart(index);
    return getLength(index) == nullToken.length
        && offsets[index + 1] >= 0
        && Arrays.equals(data, start, start + nullToken.length, nullToken, 0, nullToken.length);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  /** Returns the number of layout rows that were omitted from the last chunk. */
  int getSkippedRowCount() {
    return skippedRowCount;
  }

  @Override
  public int countSkippedRowsBefore(int rowIndex) {
    return skippedRowCounts[rowIndex];
  }

  @Override
  public ColumnValues getColumn(int columnIndex) {
    int fieldIndex = fieldIndexes[columnIndex];
    if (fieldIndex < 0) {
      Arrays.fill(starts, 0);
      Arrays.fill(lengths, -1);
    } else if (nullToken.length == 0) {
      loadFields(fieldIndex);
    } else {
      for (int i = 0; i < rowCount; i++) {
        int index = getOffsetIndex(i, fieldIndex);
        starts[i] = getStart(index);
        lengths[i] = isNull(index) ? -1 : getLength(index);
      }
    }
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  /** Fills {@code starts} and {@code lengths} if the empty field is NULL. */
  private void loadFields(int fieldIndex) {
    int stride = fieldCount + 1;
    if (fieldIndex == nextFieldIndex) {
      System.arraycopy(nextOffsets, 0, starts, 0, rowCount);
    } else {
      gatherOffsets(offsets, fieldIndex, stride, rowCount, starts);
    }
    nextFieldIndex = fieldIndex + 1;
    gatherOffsets(offsets, nextFieldIndex, stride, rowCount, nextOffsets);
    if (computeLengths(starts, nextOffsets, rowCount, lengths)) {
      for (int i = 0; i < rowCount; i++) {
        if (nextOffsets[i] < 0) {
          starts[i]++;
          lengths[i] = decodedLengths[getOffsetIndex(i, fieldIndex)];
        }
      }
    }
  }

  private static void gatherOffsets(int[] source, int first, int stride, int count, int[] target) {
    for (int i = 0, index = first; i < count; i++, index += stride) {
      target[i] = source[index];
    }
  }

  /** Also clears the flags of {@code starts}. Returns whether any of the fields was decoded. */
  private static boolean computeLengths(int[] starts, int[] nextOffsets, int count, int[] lengths) {
    int union = 0;
    for (int i = 0; i < count; i++) {
      int start = starts[i] & ~DECODED;
      int next = nextOffsets[i];
      int length = next - 1 - start;
      starts[i] = start;
      // An empty field becomes -1, which is NULL.
      lengths[i] = length | ((length - 1) >> 31);
      union |= next;
    }
    return union < 0;
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    int fieldIndex = fieldIndexes[columnIndex];
    int index = getOffsetIndex(rowIndex, fieldIndex);
    return fieldIndex < 0 || isNull(index) ? null : formatField(index);
  }

  private String formatField(int index) {
    return new String(data, getStart(index), getLength(index), StandardCharsets.UTF_8);
  }
}
