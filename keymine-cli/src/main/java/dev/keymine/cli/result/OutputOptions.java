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
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options that choose the format of a result, and the file that it is saved in. */
public final class OutputOptions extends OptionGroup {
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

  /** Returns the default table name for {@code path}, or refuses an export if it is ambiguous. */
  public String deriveTableName(String path) {
    TableFileName fileName = TableFileName.parse(path);
    if (tableName.find() == null && getFormat().hasTableName()) {
      fileName.checkUnambiguous("--table NAME");
    }
    return fileName.getFirstCandidate();
  }

  boolean hasFormat() {
    return format.find() != null;
  }

  /** Returns whether the only options are {@code --output}, or {@code --format csv} for CSV. */
  boolean appliesToListing() {
    Path outputFile = getOutputFile();
    boolean writesCsv =
        outputFile == null
            || !(ViolationOutput.isParquet(outputFile) || ViolationOutput.isSql(outputFile));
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
        tableName.getOrDefault(TableName.formatUnqualified(defaultTableName)),
        filter,
        getTop(),
        new Decomposition.Choices(
            ColumnLists.parseLists(keptColumns.getOrDefault(List.of())),
            extractedKeys.getOrDefault(List.of()).stream()
                .map(key -> ColumnLists.parseLists(List.of(key)))
                .toList()));
  }
}
