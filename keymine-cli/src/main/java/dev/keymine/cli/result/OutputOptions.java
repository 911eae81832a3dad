package dev.keymine.cli.result;

import dev.keymine.cli.ProcessEnvironment;
import dev.keymine.report.FormatOptions;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ResultFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the format of a result, and the file that it is saved in. */
public final class OutputOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "summary (default), canonical, jsonl, csv, sql, dbt or decomposition.")
  private @Nullable ResultFormat format;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "How many top-ranked items summary, sql, dbt and decomposition use.")
  private int top;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "The table that the exports name. Default: the snapshot or the file.")
  private @Nullable String tableName;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also save the whole result in binary form, for 'keymine result'.")
  private @Nullable Path outputFile;

  /** Refuses invalid values before the result is computed. */
  public void checkOptions() {
    FormatOptions _ = toFormatOptions("table", ItemFilter.ALL);
    if (outputFile != null) {
      OutputFile.checkWritable("--output", outputFile);
    }
  }

  /** Saves the result if {@code --output} was given. */
  public void saveResult(ResultSource result) throws IOException {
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
    result.writeFormat(
        Objects.requireNonNullElse(format, ResultFormat.SUMMARY),
        toFormatOptions(defaultTableName, filter),
        environment.standardOutput());
  }

  public @Nullable Path getOutputFile() {
    return outputFile;
  }

  /** Returns the name of {@code path} up to its first dot or wildcard, as a default table name. */
  public static String deriveTableName(String path) {
    for (Path part = Path.of(path); part != null; part = part.getParent()) {
      String name = Objects.toString(part.getFileName(), "").split("[.*?\\[{]", 2)[0];
      if (!name.isEmpty()) {
        return name;
      }
    }
    return FormatOptions.DEFAULT.tableName();
  }

  boolean hasFormat() {
    return format != null;
  }

  int getTop() {
    return top;
  }

  private FormatOptions toFormatOptions(String defaultTableName, ItemFilter filter) {
    return new FormatOptions(Objects.requireNonNullElse(tableName, defaultTableName), filter, top);
  }
}
