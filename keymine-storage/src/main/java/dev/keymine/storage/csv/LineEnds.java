package dev.keymine.storage.csv;

import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;

/**
 * Decides what an unescaped carriage return is in the text format of PostgreSQL and MySQL. MySQL
 * writes it as text, and PostgreSQL on Windows in line ends. It is a line end only if every row of
 * a file ends with it, so such a file is read to its end; any other only to its first
 * counterexample.
 */
public final class LineEnds {
  private static final int BUFFER_BYTES = 16 << 10;

  /** How the rows of a file end. */
  private enum Style {
    /** The file has no line end below its header. */
    UNKNOWN,
    LINE_FEED,
    /** All in CRLF, or all in CR. */
    CARRIAGE_RETURN
  }

  private LineEnds() {}

  /** Returns {@link CsvDialect#carriageReturnIsText} for the first file of a table. */
  static boolean isCarriageReturnText(DataFile file, InputOptions options) {
    return isEscapedText(options) && findStyle(file, options) != Style.CARRIAGE_RETURN;
  }

  /** Refuses a further file of a table if its rows end otherwise than {@code dialect} says. */
  public static void checkAgreement(DataFile file, InputOptions options, CsvDialect dialect) {
    Style otherStyle = dialect.carriageReturnIsText() ? Style.CARRIAGE_RETURN : Style.LINE_FEED;
    if (isEscapedText(options) && findStyle(file, options) == otherStyle) {
      throw InputErrors.createInvalidInput(
          file,
          "every row of %s ends with a carriage return, but not every row of %s, so it may be a line end or text; convert the files to one line end, or concatenate them if it is text"
              .formatted(
                  dialect.carriageReturnIsText() ? "this file" : "the first file",
                  dialect.carriageReturnIsText() ? "the first file" : "this file"));
    }
  }

  private static boolean isEscapedText(InputOptions options) {
    return options.quote() == CsvDialect.Quote.NONE
        && options.escape() == CsvDialect.Escape.BACKSLASH;
  }

  private static Style findStyle(DataFile file, InputOptions options) {
    // Another tool may have added the title and the header, so they count only without any row.
    long titleLineCount =
        Math.max(0L, options.skipLineCount()) + (Boolean.FALSE.equals(options.header()) ? 0 : 1);
    long lineFeedCount = 0;
    long crlfCount = 0;
    long carriageReturnCount = 0;
    boolean titleEndsInCrlf = false;
    boolean escaped = false;
    boolean afterCarriageReturn = false;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (TextInput input =
        new TextInput(
            file,
            options.encoding(),
            /* carriageReturnIsText= */ false,
            options.skipFooterLineCount(),
            0)) {
      for (int end; (end = input.read(buffer, 0, buffer.length)) > 0; ) {
        for (int i = 0; i < end; i++) {
          if (buffer[i] == '\n' && !escaped) {
            if (++lineFeedCount <= titleLineCount) {
              titleEndsInCrlf = afterCarriageReturn;
              carriageReturnCount = 0;
            } else if (!afterCarriageReturn || ++crlfCount != carriageReturnCount) {
              return Style.LINE_FEED;
            }
          }
          afterCarriageReturn = buffer[i] == '\r' && !escaped;
          carriageReturnCount += afterCarriageReturn ? 1 : 0;
          escaped = !escaped && buffer[i] == CsvBytes.BACKSLASH;
        }
      }
    }
    return carriageReturnCount > 0 || titleEndsInCrlf ? Style.CARRIAGE_RETURN : Style.UNKNOWN;
  }
}
