package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.csv.CsvChunker.OversizedRecordException;
import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first non-blank records of a file under one delimiter.
 *
 * @param error the syntax error that ended the sample, if any
 */
record CsvSample(byte delimiter, List<Row> rows, @Nullable KeymineException error) {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int MAX_ROW_COUNT = 64;
  private static final int MAX_BYTES = 1 << 20;

  /**
   * A record, with the number of physical lines above it.
   *
   * @param fieldCount exceeds the size of {@code fields} if it is above the limit on columns
   */
  record Row(List<String> fields, int fieldCount, int lineIndex, boolean afterBlankLine) {
    int countValues() {
      int count = 0;
      for (String field : fields) {
        count += field.isBlank() ? 0 : 1;
      }
      return count;
    }

    /** Returns the index of the first field that is not blank, or the number of fields. */
    int findFirstValue() {
      int index = 0;
      while (index < fields.size() && fields.get(index).isBlank()) {
        index++;
      }
      return index;
    }
  }

  static CsvSample readSample(
      DataFile file, byte delimiter, InputOptions options, boolean carriageReturnIsText) {
    int skipLineCount = Math.max(0, options.skipLineCount());
    CsvSyntax syntax = CsvSyntax.of(delimiter, options.quote(), options.escape());
    List<Row> rows = new ArrayList<>();
    int lineIndex = skipLineCount;
    try (CsvChunker chunker =
        new CsvChunker(
            new TextInput(
                file, options.encoding(), carriageReturnIsText, options.skipFooterLineCount(), 0),
            syntax)) {
      chunker.skipLines(skipLineCount);
      byte[] buffer = CsvChunker.allocateBuffer(BUFFER_BYTES);
      boolean afterBlankLine = false;
      int sampledBytes = 0;
      for (Chunk chunk; (chunk = chunker.readChunk(buffer)) != null; ) {
        RecordScanner scanner = new RecordScanner(chunk, syntax);
        int chunkLineIndex = lineIndex;
        while (scanner.hasRecord()) {
          int start = scanner.getOffset();
          List<String> fields;
          try {
            fields = scanner.readRecord();
          } catch (MalformedRecordException e) {
            return new CsvSample(
                delimiter, rows, e.createLocatedError(file, chunk.data(), chunkLineIndex));
          }
          if (!fields.isEmpty()) {
            rows.add(new Row(fields, scanner.getFieldCount(), lineIndex, afterBlankLine));
            sampledBytes += scanner.getOffset() - start;
          }
          if (rows.size() == MAX_ROW_COUNT || sampledBytes > MAX_BYTES) {
            return new CsvSample(delimiter, rows, null);
          }
          afterBlankLine = fields.isEmpty();
          lineIndex += CsvBytes.countLineBreaks(chunk.data(), start, scanner.getOffset());
        }
      }
      return new CsvSample(delimiter, rows, null);
    } catch (OversizedRecordException e) {
      return new CsvSample(delimiter, rows, e.createLocatedError(file, lineIndex));
    }
  }

  /** Returns the most frequent field count, the larger one in a tie, or 0 without rows. */
  int findUsualFieldCount() {
    int usualFieldCount = 0;
    int usualRowCount = 0;
    for (Row row : rows) {
      int fieldCount = row.fields().size();
      int rowCount = countRows(fieldCount);
      if (rowCount > usualRowCount || (rowCount == usualRowCount && fieldCount > usualFieldCount)) {
        usualFieldCount = fieldCount;
        usualRowCount = rowCount;
      }
    }
    return usualFieldCount;
  }

  int countRows(int fieldCount) {
    int count = 0;
    for (Row row : rows) {
      count += row.fields().size() == fieldCount ? 1 : 0;
    }
    return count;
  }

  /** Returns this sample without the {@link TypeRow} below the row at {@code headerIndex}. */
  CsvSample dropTypeRow(int headerIndex) {
    List<Row> body = rows.subList(headerIndex + 1, Math.min(rows.size(), headerIndex + 3));
    if (!TypeRow.isFirstOf(body.stream().map(Row::fields).toList())) {
      return this;
    }
    List<Row> remaining = new ArrayList<>(rows);
    remaining.remove(headerIndex + 1);
    return new CsvSample(delimiter, remaining, error);
  }

  CsvSample dropRows(int count) {
    return new CsvSample(delimiter, rows.subList(count, rows.size()), error);
  }
}
