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
    if (text.matches("\\\\x[0-7][0-9a-fA-F]")) {
      return parseDelimiter(String.valueOf((char) Integer.parseInt(text.substring(2), 16)));
    }
    char value = text.length() == 1 ? text.charAt(0) : '"';
    if (value > 0x7f || value == CsvBytes.QUOTE || CsvBytes.isLineBreak(value)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--delimiter must be 'tab' or one ASCII character, also written as \\xHH, other than a quote or a line break: '"
              + text
              + "'");
    }
    return (byte) value;
  }

  static String formatDelimiter(byte delimiter) {
    if (delimiter == '\t') {
      return "'tab'";
    }
    return delimiter < ' ' ? "'\\x%02x'".formatted(delimiter) : "'" + (char) delimiter + "'";
  }
}
