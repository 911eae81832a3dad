package dev.keymine.storage.csv;

/** Unquotes fields in place. */
final class QuotedField {
  private QuotedField() {}

  /**
   * Unquotes the field whose opening quote is at {@code start}; its value then starts at {@code
   * start + 1}. The text ends with a line break at {@code end - 1}.
   *
   * @return the value's length in the high half, and the offset of the following delimiter or line
   *     break in the low half
   */
  static long unquote(byte[] data, int start, int end, byte delimiter) {
    int quote = findQuote(data, start, start + 1, end);
    int valueEnd = quote;
    while (data[quote + 1] == CsvBytes.QUOTE) {
      int segmentStart = quote + 1;
      quote = findQuote(data, start, quote + 2, end);
      System.arraycopy(data, segmentStart, data, valueEnd, quote - segmentStart);
      valueEnd += quote - segmentStart;
    }
    byte next = data[quote + 1];
    if (next != delimiter && !CsvBytes.isLineBreak(next)) {
      throw createTrailingTextError(start);
    }
    return (long) (valueEnd - start - 1) << 32 | (quote + 1);
  }

  static MalformedRecordException createUnclosedError(int fieldStart) {
    return new MalformedRecordException(
        fieldStart, "a quoted field is unclosed; if quotes are ordinary text, pass --quote none");
  }

  static MalformedRecordException createTrailingTextError(int fieldStart) {
    return new MalformedRecordException(
        fieldStart,
        "a quoted field is unclosed, or has text after its closing quote; if quotes are ordinary text, pass --quote none, and if inner quotes are written \\\" instead of doubled, pass --escape backslash");
  }

  private static int findQuote(byte[] data, int fieldStart, int from, int end) {
    int quote = CsvBytes.findQuote(data, from, end);
    if (quote >= end) {
      throw createUnclosedError(fieldStart);
    }
    return quote;
  }
}
