package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;

/** A syntax error at an offset of a buffer, whose line number is not yet known. */
final class MalformedRecordException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int offset;

  MalformedRecordException(int offset, String cause) {
    super(cause, null, false, false);
    this.offset = offset;
  }

  /** Returns the error for users, given the line breaks that precede {@code data} in the file. */
  KeymineException createLocatedError(DataFile file, byte[] data, long precedingLineCount) {
    long lineNumber = precedingLineCount + CsvBytes.countLineBreaks(data, 0, offset) + 1;
    return InputErrors.createInvalidInput(file, "line " + lineNumber + ": " + getMessage());
  }
}
