package dev.keymine.storage.csv;

import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads the records of a chunk as strings, for headers and dialect inference. */
final class RecordScanner {
  private final byte[] data;
  private final int end;
  private final CsvSyntax syntax;
  private int offset;
  private int fieldCount;

  RecordScanner(Chunk chunk, CsvSyntax syntax) {
    this.data = chunk.data().clone();
    this.end = chunk.end();
    this.syntax = syntax;
  }

  int getOffset() {
    return offset;
  }

  boolean hasRecord() {
    return offset < end;
  }

  /** Returns the number of fields of the last record, including those that were not returned. */
  int getFieldCount() {
    return fieldCount;
  }

  /** Returns the fields of the next record, up to one above the limit; a blank line has none. */
  List<String> readRecord() {
    List<String> fields = new ArrayList<>();
    int recordStart = offset;
    for (fieldCount = 1; ; fieldCount++, offset++) {
      int start = offset;
      while (!syntax.isFieldEnd(data[offset]) && !syntax.needsDecoding(data, start, offset)) {
        offset++;
      }
      int length = offset - start;
      if (!syntax.isFieldEnd(data[offset])) {
        long field = syntax.decodeField(data, start++, end);
        length = (int) (field >>> 32);
        offset = (int) field;
      }
      if (fields.size() <= TableSchema.MAX_COLUMN_COUNT) {
        fields.add(new String(data, start, length, StandardCharsets.UTF_8));
      }
      if (data[offset] != syntax.delimiter()) {
        boolean blank = fields.size() == 1 && CsvBytes.isBlank(data, recordStart, offset);
        offset = CsvBytes.skipLineBreak(data, offset, end);
        return blank ? List.of() : fields;
      }
    }
  }
}
