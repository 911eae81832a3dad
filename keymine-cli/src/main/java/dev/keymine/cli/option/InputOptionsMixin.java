package dev.keymine.cli.option;

import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.client.json.JsonObject;
import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableOptions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;

/** How files are read. What is not given is decided from the files. */
public class InputOptionsMixin extends OptionGroup {
  /** Unlike the other options, it also applies to a job on a snapshot. */
  public static final String COLUMN_TYPE_OPTION = "--column-type";

  private final OptionValue<String> delimiter =
      declareOption(
          "--delimiter",
          "CHARACTER",
          String.class,
          text -> text.equals("\\t") || text.equals("tab") ? "\t" : text,
          "The CSV field separator; '\\t' or 'tab' for a tab. Default: detected.");
  private final OptionValue<Boolean> header =
      declareFlag(
          "--header",
          /* negatable= */ true,
          "Whether the first CSV row holds column names. Default: detected.");
  private final OptionValue<Integer> skipLineCount =
      declareOption(
          "--skip-lines",
          "N",
          Integer.class,
          "The number of lines above the CSV header. Default: detected.");
  private final OptionValue<String> nullValue =
      declareOption(
          "--null-value",
          "TEXT",
          String.class,
          "The unquoted CSV text that means NULL. Default: the empty field.");
  private final OptionValue<Quote> quote =
      declareOption(
          "--quote",
          "auto|double|none",
          Quote.class,
          "Whether CSV fields may be in double quotes. Default: auto, which is double, but refuses a file that has more rows with none.");
  private final OptionValue<Escape> escape =
      declareOption(
          "--escape",
          "none|backslash|mysql",
          Escape.class,
          "The CSV escape character: backslash for Spark, and with --quote none for PostgreSQL's text format; mysql with --quote none for MySQL's, in which a carriage return is text. Default: none.");
  private final OptionValue<Integer> skipFooterLineCount =
      declareOption(
          "--skip-footer",
          "N",
          Integer.class,
          "The number of lines to omit at the end of each CSV file. Default: 0.");
  private final OptionValue<String> encoding =
      declareOption(
          "--encoding",
          "NAME",
          String.class,
          "The character set of CSV files, such as windows-1252. Default: UTF-8.");
  private final OptionValue<LayoutRows> layoutRows =
      declareOption(
          "--layout-rows",
          "auto|skip|keep",
          LayoutRows.class,
          "Whether repeated headers, rows of dashes and empty rows are omitted. Default: auto, which omits empty rows at the end and refuses ambiguous files.");

  private final OptionValue<String> partitionColumns =
      declareOption(
          "--partition-columns",
          "NAME,...",
          String.class,
          "The name=value directories that are columns, with values compared as text. Default: all, but two spellings of one value are refused.");
  private final OptionValue<Boolean> noPartitionColumns =
      declareFlag(
          "--no-partition-columns",
          /* negatable= */ false,
          "Do not make columns of name=value directories.");
  private final OptionValue<Boolean> unionByName =
      declareFlag(
          "--union-by-name",
          /* negatable= */ false,
          "Read a column as NULL in the files that lack it.");

  private final OptionValue<Long> tableVersion =
      declareOption(
          "--table-version",
          "V",
          Long.class,
          "The Delta version or Iceberg snapshot id to read. Default: the current one.");
  private final OptionValue<String> where =
      declareOption(
          "--where",
          "CONDITION",
          String.class,
          "Read only the partitions that satisfy a SQL condition, such as \"day >= '2026-03-01'\".");
  private final OptionValue<String> partitionTimeZone =
      declareOption(
          "--partition-time-zone",
          "ZONE",
          String.class,
          "The time zone of Delta timestamp partitions that record none. Default: they are local times.");
  private final OptionValue<List<String>> columnTypes =
      declareRepeatableOption(
          COLUMN_TYPE_OPTION,
          "COLUMN=TYPE",
          "How conditions, --keep-by and joins read a column, such as shipped=date:dd.MM.yy, or code=text for byte order. It can be repeated.");
  private final OptionValue<String> s3Endpoint =
      declareOption(
          "--s3-endpoint",
          "URL",
          String.class,
          "The server of s3:// paths. On a cluster, only for admins. Default: AWS_ENDPOINT_URL_S3, or AWS.");

  /** Tells the user of lines above the header that were skipped without {@code --skip-lines}. */
  public void reportSkippedLines(int skippedLineCount, JobReporter reporter) {
    if (skipLineCount.find() == null && skippedLineCount > 0) {
      reporter.printMessage(
          "Skipped "
              + skippedLineCount
              + " line(s) above the header; --skip-lines N overrides this");
    }
  }

  public void reportSkippedLines(JsonObject snapshot, JobReporter reporter) {
    reportSkippedLines(snapshot.getObject("csv_dialect").getInt("skip_lines", 0, 0), reporter);
  }

  /** Returns the options that apply only to CSV files. */
  public List<ArgSpec> listCsvOptions() {
    return Stream.of(
            delimiter,
            header,
            skipLineCount,
            nullValue,
            quote,
            escape,
            skipFooterLineCount,
            encoding,
            layoutRows)
        .map(OptionValue::specification)
        .toList();
  }

  private @Nullable List<String> findPartitionColumns() {
    String names = partitionColumns.find();
    if (noPartitionColumns.getOrDefault(false)) {
      OptionChecks.require(
          names == null, "Pass only one of --partition-columns and --no-partition-columns");
      return List.of();
    }
    return names == null ? null : List.of(names.split(",", -1));
  }

  public InputOptions toInputOptions() {
    return new InputOptions(
        delimiter.find(),
        header.find(),
        OptionChecks.getAtLeast("--skip-lines", skipLineCount.find(), 0, -1),
        nullValue.find(),
        quote.getOrDefault(Quote.AUTO),
        escape.getOrDefault(Escape.NONE),
        OptionChecks.getAtLeast("--skip-footer", skipFooterLineCount.find(), 0, 0),
        encoding.find(),
        layoutRows.getOrDefault(LayoutRows.AUTO),
        new TableOptions(
            findPartitionColumns(),
            unionByName.getOrDefault(false),
            tableVersion.find(),
            where.find(),
            s3Endpoint.find(),
            partitionTimeZone.find(),
            ColumnTypes.parseArguments(columnTypes.getOrDefault(List.of()))));
  }
}
