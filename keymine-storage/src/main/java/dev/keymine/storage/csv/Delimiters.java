package dev.keymine.storage.csv;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;

/** Converts delimiters from and to the text that users type. */
final class Delimiters {
  private Delimiters() {}

  static byte parseDelimiter(String text) {
    if (text.equals("\\t") || text.equals("tab")) {
      return '\t';
    }
    char value = text.length() == 1 ? text.charAt(0) : '"';
    if (value > 0x7f || value == CsvBytes.QUOTE || CsvBytes.isLineBreak(value)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--delimiter must be 'tab' or one ASCII character other than a quote or a line break: '"
              + text
              + "'");
    }
    return (byte) value;
  }

  static String formatDelimiter(byte delimiter) {
    return delimiter == '\t' ? "'tab'" : "'" + (char) delimiter + "'";
  }
}
