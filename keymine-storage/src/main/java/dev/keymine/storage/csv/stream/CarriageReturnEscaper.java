package dev.keymine.storage.csv.stream;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites each carriage return of backslash-escaped text as {@code \r}, as PostgreSQL writes it.
 * MySQL leaves it unescaped, and everything that reads the text would take it for a line end.
 *
 * <p>Unless the user has declared it as text, a carriage return is refused where the text also has
 * valid rows with it as a line end: at either end of a line, in a line of one field, and if every
 * line has one and no header gives the field count.
 */
final class CarriageReturnEscaper extends InputStream {
  private final InputStream input;
  private final DataFile file;
  private final @Nullable CsvDialect checkedDialect;
  private final byte delimiter;
  private final byte[] buffer = new byte[16 << 10];
  private int position;
  private int end;

  /** Whether the last byte returned was a backslash that escapes the next one. */
  private boolean escaped;

  /** Whether the last two bytes returned were {@code \N}. */
  private boolean afterNull;

  private long lineCount;
  private boolean hasLineWithoutCarriageReturn;
  private boolean hasCarriageReturn;

  // Of the current line.
  private boolean lineIsEmpty = true;
  private boolean lineHasDelimiter;
  private boolean lineHasCarriageReturn;
  private boolean lineStartsWithCarriageReturn;
  private boolean afterCarriageReturn;

  /** {@code checkedDialect} is null if every carriage return is text. */
  CarriageReturnEscaper(InputStream input, DataFile file, @Nullable CsvDialect checkedDialect) {
    this.input = input;
    this.file = file;
    this.checkedDialect = checkedDialect;
    delimiter = checkedDialect == null ? 0 : (byte) checkedDialect.delimiter().charAt(0);
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (position == end && length > 0) {
      position = 0;
      end = input.readNBytes(buffer, 0, buffer.length);
      if (end == 0) {
        finishText();
        return -1;
      }
    }
    int count = 0;
    for (; count < length && position < end; count++) {
      byte value = buffer[position++];
      if (!escaped) {
        trackLine(value);
      }
      if (value == '\r') {
        if (afterNull) {
          throw InputErrors.createInvalidInput(
              file,
              "a carriage return follows \\N, so it is a line end, but other rows end differently; convert the file to one line end");
        }
        value = (byte) (escaped ? 'r' : '\\');
        position -= escaped ? 0 : 1;
      }
      afterNull = escaped && value == 'N';
      escaped = !escaped && value == '\\';
      target[offset + count] = value;
    }
    return count;
  }

  private void trackLine(byte value) {
    if (value == '\n') {
      finishLine();
      return;
    }
    afterCarriageReturn = value == '\r';
    lineStartsWithCarriageReturn |= lineIsEmpty && afterCarriageReturn;
    lineHasCarriageReturn |= afterCarriageReturn;
    lineHasDelimiter |= value == delimiter;
    lineIsEmpty = false;
  }

  private void finishLine() {
    // LineEnds has checked the lines above the rows. A blank line is no row and no header.
    if (checkedDialect != null
        && (!lineIsEmpty || lineCount < checkedDialect.skipLineCount())
        && ++lineCount > checkedDialect.skipLineCount() + (checkedDialect.header() ? 1L : 0L)) {
      if (lineHasCarriageReturn
          && (afterCarriageReturn || lineStartsWithCarriageReturn || !lineHasDelimiter)) {
        throw createAmbiguityError();
      }
      hasCarriageReturn |= lineHasCarriageReturn;
      hasLineWithoutCarriageReturn |= !lineHasCarriageReturn;
    }
    lineIsEmpty = true;
    lineHasDelimiter = false;
    lineHasCarriageReturn = false;
    lineStartsWithCarriageReturn = false;
    afterCarriageReturn = false;
  }

  private void finishText() {
    finishLine();
    if (checkedDialect != null
        && !checkedDialect.header()
        && hasCarriageReturn
        && !hasLineWithoutCarriageReturn) {
      throw createAmbiguityError();
    }
  }

  private KeymineException createAmbiguityError() {
    return InputErrors.createInvalidInput(
        file,
        "a carriage return may be a line end or text, since some rows end in a line feed alone; convert the file to one line end, or pass --escape mysql if carriage returns are text");
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
