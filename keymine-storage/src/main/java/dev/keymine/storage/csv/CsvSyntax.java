package dev.keymine.storage.csv;

import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.Quote;

/**
 * The bytes that structure CSV text.
 *
 * @param quoted whether a quote at the start of a field opens a quoted field
 * @param escaped whether a backslash escapes the next byte: in quoted fields if {@code quoted}, as
 *     Spark writes, and otherwise in all fields, as PostgreSQL and MySQL write
 */
record CsvSyntax(byte delimiter, boolean quoted, boolean escaped) {
  static CsvSyntax of(byte delimiter, Quote quote, Escape escape) {
    return new CsvSyntax(delimiter, quote != Quote.NONE, escape != Escape.NONE);
  }

  static CsvSyntax of(CsvDialect dialect) {
    return of((byte) dialect.delimiter().charAt(0), dialect.quote(), dialect.escape());
  }

  boolean isFieldEnd(byte value) {
    return value == delimiter || CsvBytes.isLineBreak(value);
  }

  /** Returns whether the byte at {@code offset} makes the field at {@code start} need decoding. */
  boolean needsDecoding(byte[] data, int start, int offset) {
    return quoted
        ? data[offset] == CsvBytes.QUOTE && offset == start
        : escaped && data[offset] == CsvBytes.BACKSLASH && !isNullMarker(data, start);
  }

  /** Returns whether the field at {@code start} is {@code \N}. */
  boolean isNullMarker(byte[] data, int start) {
    return data[start] == CsvBytes.BACKSLASH
        && data[start + 1] == 'N'
        && isFieldEnd(data[start + 2]);
  }

  /**
   * Decodes the field at {@code start} in place, with the result of {@link QuotedField#unquote}.
   */
  long decodeField(byte[] data, int start, int end) {
    if (!escaped) {
      return QuotedField.unquote(data, start, end, delimiter);
    }
    return quoted
        ? EscapedText.decodeQuoted(data, start, end, this)
        : EscapedText.decodeUnquoted(data, start, end, this);
  }

  /** Returns the offset after the last complete record below {@code end}, or 0 if there is none. */
  int findLastBoundary(byte[] data, int end) {
    // A final CR may be the first half of CRLF.
    int limit = end > 0 && data[end - 1] == '\r' ? end - 1 : end;
    if (!quoted) {
      return RecordBoundary.findLastUnquoted(data, limit, escaped);
    }
    return escaped
        ? RecordBoundary.findLastEscaped(data, limit, this)
        : RecordBoundary.findLast(data, limit, delimiter);
  }
}
