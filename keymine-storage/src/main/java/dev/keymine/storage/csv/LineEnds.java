package dev.keymine.storage.csv;

import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an unescaped carriage return is in the text format of PostgreSQL and MySQL. MySQL
 * writes it as text, and PostgreSQL on Windows in line ends. It is a line end only if every row of
 * a file ends with it, so such a file is read to its end; any other only to its first
 * counterexample. In any other file, {@code CarriageReturnEscaper} refuses one that could end a
 * row.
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

  /** A file whose rows have decided {@link CsvDialect#carriageReturnIsText} for its table. */
  public record Evidence(String path, boolean carriageReturnIsText) {}

  private LineEnds() {}

  /** Returns {@link CsvDialect#carriageReturnIsText} for a file alone. */
  static boolean isCarriageReturnText(DataFile file, InputOptions options) {
    return options.escape() == CsvDialect.Escape.MYSQL
        || (isEscapedText(options) && findStyle(file, options) != Style.CARRIAGE_RETURN);
  }

  /** Returns null if {@code file} has the same rows under both readings. */
  public static @Nullable Evidence findEvidence(DataFile file, String path, InputOptions options) {
    Style style = isEscapedText(options) ? findStyle(file, options) : Style.UNKNOWN;
    return style == Style.UNKNOWN ? null : new Evidence(path, style == Style.LINE_FEED);
  }

  /** Like the other overload, but reads no further if the file's own {@code dialect} decides. */
  public static @Nullable Evidence findEvidence(
      DataFile file, String path, InputOptions options, CsvDialect dialect) {
    return isEscapedText(options) && !dialect.carriageReturnIsText()
        ? new Evidence(path, /* carriageReturnIsText= */ false)
        : findEvidence(file, path, options);
  }

  /** Returns the evidence of a table with both files, and throws if their rows end differently. */
  public static @Nullable Evidence mergeEvidence(
      @Nullable Evidence first, @Nullable Evidence second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    if (first.carriageReturnIsText() != second.carriageReturnIsText()) {
      throw InputErrors.createInvalidInput(
          second.path(),
          "every row of %s ends with a carriage return, but not every row of %s, so it may be a line end or text; convert the files to one line end, or pass --escape mysql if it is text"
              .formatted(
                  first.carriageReturnIsText() ? "this file" : first.path(),
                  first.carriageReturnIsText() ? first.path() : "this file"));
    }
    return first;
  }

  /** Returns {@code schema} with the dialect that {@code evidence} shows. */
  public static TableSchema applyEvidence(TableSchema schema, @Nullable Evidence evidence) {
    CsvDialect dialect = schema.csvDialect();
    return evidence == null || dialect == null
        ? schema
        : new TableSchema(
            schema.columns(), dialect.withCarriageReturnIsText(evidence.carriageReturnIsText()));
  }

  /** Returns the {@code names} of a header without the carriage return of a CRLF line end. */
  static List<String> trimHeader(List<String> names, boolean carriageReturnIsText) {
    if (!carriageReturnIsText || names.isEmpty() || !names.getLast().endsWith("\r")) {
      return names;
    }
    List<String> trimmedNames = new ArrayList<>(names);
    String lastName = trimmedNames.removeLast();
    trimmedNames.add(lastName.substring(0, lastName.length() - 1));
    return trimmedNames;
  }

  private static boolean isEscapedText(InputOptions options) {
    return options.quote() == CsvDialect.Quote.NONE
        && options.escape() == CsvDialect.Escape.BACKSLASH;
  }

  private static Style findStyle(DataFile file, InputOptions options) {
    boolean hasHeader = !Boolean.FALSE.equals(options.header());
    // Another tool may have added the title and the header, so they count only without any row.
    long titleLineCount = Math.max(0L, options.skipLineCount()) + (hasHeader ? 1 : 0);
    int remainingSkipCount = options.skipLineCount();
    long lineFeedCount = 0;
    long crlfCount = 0;
    long carriageReturnCount = 0;
    boolean titleEndsInCrlf = false;
    boolean titleHasInnerCarriageReturn = false;
    boolean hasCounterexample = false;
    boolean escaped = false;
    boolean lineIsBlank = true;
    boolean spaceIsDelimiter = " ".equals(options.delimiter());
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
          boolean endsLine = buffer[i] == '\n' && !escaped;
          // A blank line is no row and no header, but --skip-lines counts it.
          if (endsLine && (!lineIsBlank || lineFeedCount < options.skipLineCount())) {
            if (++lineFeedCount <= titleLineCount) {
              titleEndsInCrlf = afterCarriageReturn;
              titleHasInnerCarriageReturn |= carriageReturnCount > (afterCarriageReturn ? 1 : 0);
              carriageReturnCount = 0;
            } else {
              hasCounterexample |= !afterCarriageReturn || ++crlfCount != carriageReturnCount;
              if (hasCounterexample && titleHasInnerCarriageReturn) {
                throw InputErrors.createInvalidInput(
                    file,
                    "the header or a line that --skip-lines omits ends in a single carriage return, but some rows end in a line feed; convert the file to one line end, or pass --no-header without --skip-lines if every line is a row");
              }
              if (hasCounterexample && !titleEndsInCrlf) {
                return Style.LINE_FEED;
              }
              if (hasCounterexample && crlfCount > 0) {
                throw InputErrors.createInvalidInput(
                    file,
                    "the header and some rows end in CRLF, but other rows have a single line feed or carriage return; convert the file to one line end, or pass --escape mysql if the carriage returns are text");
              }
            }
          }
          lineIsBlank = endsLine || (lineIsBlank && buffer[i] == ' ' && !spaceIsDelimiter);
          if (remainingSkipCount > 0 && (buffer[i] == '\r' || (endsLine && !afterCarriageReturn))) {
            remainingSkipCount--;
          }
          afterCarriageReturn = buffer[i] == '\r' && !escaped;
          carriageReturnCount += afterCarriageReturn ? 1 : 0;
          // --skip-lines counts physical lines, which have no escapes.
          escaped = remainingSkipCount <= 0 && !escaped && buffer[i] == CsvBytes.BACKSLASH;
        }
      }
    }
    if (hasCounterexample) {
      return Style.LINE_FEED;
    }
    return carriageReturnCount > 0 || titleEndsInCrlf || titleHasInnerCarriageReturn
        ? Style.CARRIAGE_RETURN
        : Style.UNKNOWN;
  }
}
