package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.format.TableName;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.rank.Decomposition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options that choose the format of a result, and the file that it is saved in. */
public final class OutputOptions extends OptionGroup {
  private static final Pattern FILE_EXTENSION =
      Pattern.compile("(?i)\\.[^.]*(?:\\.(?:gz|gzip|zst|zstd|bz2|xz|lz4))?\\z");

  /** A part of a file name that states a format, codec, variant, date or shard number. */
  private static final String NAME_SUFFIX =
      "(?:csv|tsv|psv|txt|tbl|dat|parquet|parq|pq|delta|iceberg|kmr|result|profile"
          + "|gz|gzip|zst|zstd|snappy|lz4|lz4raw|lz4hadoop|brotli|br|lzo|uncompressed"
          + "|bak|backup|orig|old|new|copy|tmp|final|latest|current|full|raw|clean|sorted|sample"
          + "|data|dump|export|out|dev|test|prod|utf|latin)(?!_?\\p{L})"
          + "|(?:\\p{L}{1,2}|part|shard|chunk|batch|rev|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)"
          + "[-_]?[\\d*?\\[{]";

  private static final Pattern TABLE_NAME =
      Pattern.compile("(?i)[^.*?\\[{]+(?:\\.(?!" + NAME_SUFFIX + ")\\p{L}[^.*?\\[{]*)*");

  private final OptionValue<String> format =
      declareOption(
          "--format",
          "FORMAT",
          String.class,
          "summary (default), canonical, jsonl, csv, contract, sql, dbt, decomposition, columns, pg-statistics, snowflake or databricks.");
  private final OptionValue<Integer> top =
      declareOption(
          "--top",
          "N",
          Integer.class,
          "How many top-ranked items the summary and the exports use.");
  private final OptionValue<List<String>> extractedKeys =
      declareRepeatableOption(
          "--extract",
          "A,B",
          "In a decomposition, the key of a table to extract. Repeat it for each table.");
  private final OptionValue<List<String>> keptColumns =
      declareRepeatableOption(
          "--keep", "A,B", "In a decomposition, columns that stay in the main table.");
  private final OptionValue<String> tableName =
      declareOption(
          "--table",
          "NAME",
          String.class,
          "The table that the exports name, such as sales.orders. Default: the snapshot or the file.");
  private final OptionValue<Path> output =
      declareOption(
          "--output",
          "FILE",
          Path.class,
          "Also save the whole result in binary form, for 'keymine result'.");

  /** Refuses invalid values before the result is computed. */
  public void checkOptions() {
    ResultFormat _ = getFormat();
    checkOptionsExceptFormat();
  }

  /** The formats of a stored result depend on its kind. */
  void checkOptionsExceptFormat() {
    FormatOptions _ = toFormatOptions("table", ItemFilter.ALL);
    Path outputFile = getOutputFile();
    if (outputFile != null) {
      OutputFile.checkWritable("--output", outputFile);
    }
  }

  /** Saves the result if {@code --output} was given. */
  public void saveResult(ResultSource result) throws IOException {
    Path outputFile = getOutputFile();
    if (outputFile != null) {
      OutputFile.writeFile(outputFile, result::writeFile);
    }
  }

  /** {@code defaultTableName} is the text of a {@link TableName}. */
  public void printResult(
      ResultSource result,
      String defaultTableName,
      ItemFilter filter,
      ProcessEnvironment environment)
      throws IOException {
    result.writeNamedFormat(
        getFormatName(), toFormatOptions(defaultTableName, filter), environment.standardOutput());
  }

  /** Returns false if the result is only listed. A saved one may be summarized later. */
  public boolean needsRanking() {
    return getOutputFile() != null || !getFormat().listsItems();
  }

  public @Nullable Path getOutputFile() {
    return output.find();
  }

  /**
   * Returns the name of {@code path} up to its first wildcard, extension or {@link #NAME_SUFFIX},
   * as a default table name. Any remaining dot follows a catalog or schema.
   */
  public static String deriveTableName(String path) {
    Path fullPath = Path.of(path);
    for (Path part = fullPath; part != null; part = part.getParent()) {
      String name = Objects.toString(part.getFileName(), "");
      boolean isFile = part.equals(fullPath) && !Files.isDirectory(part);
      Matcher tableName =
          TABLE_NAME.matcher(isFile ? FILE_EXTENSION.matcher(name).replaceFirst("") : name);
      if (tableName.lookingAt()) {
        return tableName.group();
      }
    }
    return FormatOptions.DEFAULT.tableName();
  }

  /** Returns {@link #deriveTableName} as the text of a {@link TableName}, with each part quoted. */
  public static String deriveQuotedTableName(String path) {
    return Stream.of(deriveTableName(path).split("\\.", -1))
        .map(TableName::formatUnqualified)
        .collect(Collectors.joining("."));
  }

  boolean hasFormat() {
    return format.find() != null;
  }

  /** Returns whether the only options are {@code --output}, or {@code --format csv} for CSV. */
  boolean appliesToListing() {
    Path outputFile = getOutputFile();
    boolean writesCsv = outputFile == null || !ViolationOutput.isParquet(outputFile);
    return (!hasFormat() || (writesCsv && getFormatName().equals("csv")))
        && Stream.of(top, extractedKeys, keptColumns, tableName)
            .allMatch(option -> option.find() == null);
  }

  int getTop() {
    return top.getOrDefault(0);
  }

  public ResultFormat getFormat() {
    return ResultFormat.parse(getFormatName());
  }

  private String getFormatName() {
    return format.getOrDefault("summary").toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private FormatOptions toFormatOptions(String defaultTableName, ItemFilter filter) {
    return new FormatOptions(
        tableName.getOrDefault(defaultTableName),
        filter,
        getTop(),
        new Decomposition.Choices(
            ColumnLists.parseLists(keptColumns.getOrDefault(List.of())),
            extractedKeys.getOrDefault(List.of()).stream()
                .map(key -> ColumnLists.parseLists(List.of(key)))
                .toList()));
  }
}
