package dev.keymine.storage.spi;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the CSV shards of a snapshot are read. A stored dialect may lack the fields after {@code
 * nullValue}. Their defaults read every row as RFC 4180 data and check nothing, so that the
 * snapshot keeps the rows that its manifest counts.
 *
 * @param encoding the character set of files without a byte order mark; null to compare their bytes
 * @param refusesNullMarker whether an unquoted {@code \N} is an error, since no option says whether
 *     it is NULL
 * @param carriageReturnIsText whether only a line feed ends a row, as MySQL writes; only with
 *     {@code Quote.NONE} and an escape character
 * @param refusesAmbiguousRows whether final empty rows, a final row of totals, mixed character sets
 *     and a file that ends within its skipped lines are errors; false in the snapshots of release
 *     0.3.0
 */
public record CsvDialect(
    String delimiter,
    boolean header,
    int skipLineCount,
    String nullValue,
    Quote quote,
    Escape escape,
    int skipFooterLineCount,
    @Nullable String encoding,
    LayoutRows layoutRows,
    boolean refusesNullMarker,
    boolean carriageReturnIsText,
    boolean refusesAmbiguousRows) {
  /** The meaning of a double quote at the start of a field. */
  public enum Quote {
    /** As {@link #DOUBLE}, but a file that has more rows under {@link #NONE} is refused. */
    AUTO,
    DOUBLE,
    NONE
  }

  /** The escape character. A doubled quote in a quoted field is one quote with either. */
  public enum Escape {
    NONE,
    BACKSLASH,
    /** As {@link #BACKSLASH} with {@link Quote#NONE}, and every carriage return is text. */
    MYSQL
  }

  /**
   * The treatment of repeated headers, rows of dashes or type names, and rows of delimiters alone.
   */
  public enum LayoutRows {
    /** Refuses a file that has two readings. */
    AUTO,
    SKIP,
    KEEP
  }

  public CsvDialect {
    quote = Objects.requireNonNullElse(quote, Quote.DOUBLE);
    escape = Objects.requireNonNullElse(escape, Escape.NONE);
    layoutRows = Objects.requireNonNullElse(layoutRows, LayoutRows.KEEP);
  }

  /** Creates a dialect that reads every row as RFC 4180 data. */
  public CsvDialect(String delimiter, boolean header, int skipLineCount, String nullValue) {
    this(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        Quote.DOUBLE,
        Escape.NONE,
        0,
        null,
        LayoutRows.KEEP,
        /* refusesNullMarker= */ false,
        /* carriageReturnIsText= */ false,
        /* refusesAmbiguousRows= */ false);
  }

  public CsvDialect withCarriageReturnIsText(boolean isText) {
    return new CsvDialect(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        quote,
        escape,
        skipFooterLineCount,
        encoding,
        layoutRows,
        refusesNullMarker,
        isText,
        refusesAmbiguousRows);
  }

  public CsvDialect refuseAmbiguousRows() {
    return new CsvDialect(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        quote,
        escape,
        skipFooterLineCount,
        encoding,
        layoutRows,
        refusesNullMarker,
        carriageReturnIsText,
        /* refusesAmbiguousRows= */ true);
  }

  /** Returns this dialect with another syntax, empty fields as NULL, and no checks. */
  public CsvDialect createUnchecked(Quote newQuote, Escape newEscape) {
    return new CsvDialect(
        delimiter,
        header,
        skipLineCount,
        "",
        newQuote,
        newEscape,
        skipFooterLineCount,
        encoding,
        LayoutRows.KEEP,
        /* refusesNullMarker= */ false,
        carriageReturnIsText,
        /* refusesAmbiguousRows= */ false);
  }
}
