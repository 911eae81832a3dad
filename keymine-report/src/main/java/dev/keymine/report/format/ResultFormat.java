package dev.keymine.report.format;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.report.model.ResultReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.BiFunction;

/** The output formats of a result. All are UTF-8 and streamed. */
public enum ResultFormat {
  SUMMARY("text/plain"),
  CANONICAL("text/plain"),
  JSONL("application/x-ndjson"),
  CSV("text/csv"),
  SQL("application/sql"),
  DBT("application/yaml"),
  DECOMPOSITION("application/sql"),
  CONTRACT("application/yaml"),
  COLUMNS("text/csv"),
  PG_STATISTICS("application/sql"),
  SNOWFLAKE("application/sql"),
  DATABRICKS("application/sql");

  /** The heap that a listing of all items may use. */
  public static final long DEFAULT_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final String mediaType;

  ResultFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** Returns the format called {@code name}, or throws {@code INVALID_ARGUMENT}. */
  public static ResultFormat parse(String name) {
    for (ResultFormat format : values()) {
      if (format.toString().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "Unknown format '" + name + "'; the formats are " + Arrays.toString(values()));
  }

  /** Returns the value of a {@code Content-Type} header. */
  public String getMediaType() {
    return mediaType + "; charset=utf-8";
  }

  /** Returns whether the format lists every item, and not only the top-ranked ones. */
  public boolean listsItems() {
    return this == CANONICAL || this == JSONL || this == CSV;
  }

  /** Returns whether the output names the table. */
  public boolean hasTableName() {
    return switch (this) {
      case SQL, DBT, DECOMPOSITION, PG_STATISTICS, SNOWFLAKE, DATABRICKS -> true;
      case SUMMARY, CANONICAL, JSONL, CSV, CONTRACT, COLUMNS -> false;
    };
  }

  /**
   * Writes the result and flushes {@code output} without closing it. Invalid options are refused
   * before the first byte is written.
   */
  public void write(ResultReader reader, FormatOptions options, OutputStream output)
      throws IOException {
    write(reader, options, DEFAULT_BUDGET_BYTES, output);
  }

  /** As the other overload. A listing that exceeds {@code budgetBytes} takes several passes. */
  public void write(
      ResultReader reader, FormatOptions options, long budgetBytes, OutputStream output)
      throws IOException {
    if (this != DECOMPOSITION && !options.choices().isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'extract' and 'keep' apply only to the format decomposition");
    }
    switch (this) {
      case CANONICAL ->
          writeLines(reader, options, new LineSyntax.Canonical(), budgetBytes, output);
      case JSONL ->
          writeLines(
              reader,
              options,
              new LineSyntax.JsonLines(reader.getColumnNames()),
              budgetBytes,
              output);
      case CSV ->
          writeLines(
              reader, options, new LineSyntax.Csv(reader.getColumnNames()), budgetBytes, output);
      case SUMMARY -> writeRanked(reader, options, SummaryText::format, output);
      case SQL -> writeRanked(reader, options, SqlExport::format, output);
      case DBT -> writeRanked(reader, options, DbtExport::format, output);
      case DECOMPOSITION -> writeRanked(reader, options, DecompositionExport::format, output);
      case CONTRACT -> writeRanked(reader, options, ContractExport::format, output);
      case COLUMNS ->
          writeRanked(reader, options, (result, _) -> ColumnsExport.format(result), output);
      case PG_STATISTICS -> writeRanked(reader, options, StatisticsExport::format, output);
      case SNOWFLAKE -> writeRanked(reader, options, RelyExport.SNOWFLAKE::format, output);
      case DATABRICKS -> writeRanked(reader, options, RelyExport.DATABRICKS::format, output);
    }
    output.flush();
  }

  private static void writeLines(
      ResultReader reader,
      FormatOptions options,
      LineSyntax syntax,
      long budgetBytes,
      OutputStream output)
      throws IOException {
    ItemLister.writeItems(reader, options.filter(), syntax, budgetBytes, output);
  }

  private void writeRanked(
      ResultReader reader,
      FormatOptions options,
      BiFunction<ResultReader, FormatOptions, String> formatter,
      OutputStream output)
      throws IOException {
    if (!options.filter().acceptsAll()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Format "
              + this
              + " takes no filter by column, level or kind; use csv, jsonl or canonical");
    }
    output.write(formatter.apply(reader, options).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
