package dev.keymine.storage.csv;

/**
 * Decodes fields with backslash escapes in place. As with {@link QuotedField#unquote}, the value
 * then starts at {@code start + 1}, after a quote, and the result has its length in the high half
 * and the offset of the following delimiter or line break in the low half.
 */
final class EscapedText {
  private static final String CONTROL_NAMES = "bfnrtv0Z";
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013\0\032";

  private EscapedText() {}

  /** Decodes a quoted field. A backslash before an ordinary character is text, as in Spark. */
  static long decodeQuoted(byte[] data, int start, int end, CsvSyntax syntax) {
    int valueEnd = start + 1;
    for (int i = start + 1; i < end; i++) {
      if (data[i] == CsvBytes.BACKSLASH) {
        byte next = data[i + 1];
        if (next == CsvBytes.QUOTE || next == CsvBytes.BACKSLASH || CsvBytes.isLineBreak(next)) {
          i++;
        }
      } else if (data[i] == CsvBytes.QUOTE && data[++i] != CsvBytes.QUOTE) {
        if (!syntax.isFieldEnd(data[i])) {
          throw QuotedField.createTrailingTextError(start);
        }
        return (long) (valueEnd - start - 1) << 32 | i;
      }
      data[valueEnd++] = data[i];
    }
    throw QuotedField.createUnclosedError(start);
  }

  /** Decodes a field of PostgreSQL's or MySQL's text format that has a backslash. */
  static long decodeUnquoted(byte[] data, int start, int end, CsvSyntax syntax) {
    int valueEnd = start;
    int i = start;
    for (; !syntax.isFieldEnd(data[i]); i++) {
      byte value = data[i];
      if (value == CsvBytes.BACKSLASH) {
        if (++i == end - 1) {
          throw new MalformedRecordException(start, "the file ends with a backslash");
        }
        int controlIndex = data[i] == syntax.delimiter() ? -1 : CONTROL_NAMES.indexOf(data[i]);
        value = controlIndex < 0 ? data[i] : (byte) CONTROL_CHARACTERS.charAt(controlIndex);
      }
      data[valueEnd++] = value;
    }
    System.arraycopy(data, start, data, start + 1, valueEnd - start);
    data[start] = CsvBytes.QUOTE;
    return (long) (valueEnd - start) << 32 | i;
  }
}
