package dev.keymine.cli.option;

import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.server.json.JsonObject;
import dev.keymine.storage.InputOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How CSV files are read. What is not given is decided from the files. */
public final class InputOptionsMixin {
  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "The CSV field separator; '\\t' or 'tab' for a tab. Default: detected.")
  private @Nullable String delimiter;

  @Option(
      names = "--header",
      negatable = true,
      description = "Whether the first CSV row holds column names. Default: detected.")
  private @Nullable Boolean header;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "The number of lines above the CSV header. Default: detected.")
  private @Nullable Integer skipLineCount;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description = "The unquoted CSV text that means NULL. Default: the empty field.")
  private @Nullable String nullValue;

  /** Tells the user of lines above the header that were skipped without {@code --skip-lines}. */
  public void reportSkippedLines(int skippedLineCount, JobReporter reporter) {
    if (skipLineCount == null && skippedLineCount > 0) {
      reporter.printMessage(
          "Skipped "
              + skippedLineCount
              + " line(s) above the header; --skip-lines N overrides this");
    }
  }

  public void reportSkippedLines(JsonObject snapshot, JobReporter reporter) {
    reportSkippedLines(snapshot.getObject("csv_dialect").getInt("skip_lines", 0, 0), reporter);
  }

  public InputOptions toInputOptions() {
    return new InputOptions(
        "\\t".equals(delimiter) || "tab".equals(delimiter) ? "\t" : delimiter,
        header,
        OptionChecks.getAtLeast("--skip-lines", skipLineCount, 0, -1),
        nullValue);
  }
}
