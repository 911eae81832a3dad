package dev.keymine.storage.spi;

import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import org.jspecify.annotations.Nullable;

/**
 * The user's input options. A null or negative value is decided from the files.
 *
 * @param header whether the first row holds column names
 * @param encoding the name of a character set; null for UTF-8
 */
public record InputOptions(
    @Nullable String delimiter,
    @Nullable Boolean header,
    int skipLineCount,
    @Nullable String nullValue,
    Quote quote,
    Escape escape,
    int skipFooterLineCount,
    @Nullable String encoding,
    LayoutRows layoutRows,
    TableOptions table) {
  public static final InputOptions DEFAULT = new InputOptions(null, null, -1, null);

  /** Takes the defaults of the other options. */
  public InputOptions(
      @Nullable String delimiter,
      @Nullable Boolean header,
      int skipLineCount,
      @Nullable String nullValue) {
    this(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        Quote.AUTO,
        Escape.NONE,
        0,
        null,
        LayoutRows.AUTO,
        TableOptions.DEFAULT);
  }

  public InputOptions withTable(TableOptions options) {
    return new InputOptions(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        quote,
        escape,
        skipFooterLineCount,
        encoding,
        layoutRows,
        options);
  }

  /** Returns whether an option has a value that no Parquet file can satisfy. */
  public boolean hasCsvOptions() {
    return delimiter != null
        || Boolean.FALSE.equals(header)
        || skipLineCount > 0
        || nullValue != null
        || quote != Quote.AUTO
        || escape != Escape.NONE
        || skipFooterLineCount > 0
        || encoding != null
        || layoutRows == LayoutRows.SKIP;
  }
}
