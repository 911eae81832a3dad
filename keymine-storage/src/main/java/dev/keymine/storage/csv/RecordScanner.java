package dev.keymine.storage.csv;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads records as strings, for headers and dialect inference. It modifies the buffer. */
final class RecordScanner {
  private final byte[] data;
  private final int end;
  private final byte delimiter;
  private int offset;

  /** The text in {@code data} ends with a line break at {@code end - 1}. */
  RecordScanner(byte[] data, int end, byte delimiter) {
    this.data = data;
    this.end = end;
    this.delimiter = delimiter;
  }

  int getOffset() {
    return offset;
  }

  boolean hasRecord() {
    return offset < end;
  }

  /** Returns the fields of the next record; a blank line has none. */
  List<String> readRecord() {
    List<String> fields = new ArrayList<>();
    int recordStart = offset;
    while (true) {
      int start = offset;
      int length;
      if (data[start] == CsvBytes.QUOTE) {
        long field = QuotedField.unquote(data, start++, end, delimiter);
        length = (int) (field >>> 32);
        offset = (int) field;
      } else {
        while (data[offset] != delimiter && !CsvBytes.isLineBreak(data[offset])) {
          offset++;
        }
        length = offset - start;
      }
      fields.add(new String(data, start, length, StandardCharsets.UTF_8));
      if (data[offset] != delimiter) {
        boolean blank = fields.size() == 1 && CsvBytes.isBlank(data, recordStart, offset);
        offset = CsvBytes.skipLineBreak(data, offset, end);
        return blank ? List.of() : fields;
      }
      offset++;
    }
  }
}
