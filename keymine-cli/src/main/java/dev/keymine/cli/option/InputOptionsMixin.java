package dev.keymine.cli.option;

import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.server.json.JsonObject;
import dev.keymine.storage.InputOptions;

/** How CSV files are read. What is not given is decided from the files. */
public final class InputOptionsMixin extends OptionGroup {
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

  public InputOptions toInputOptions() {
    return new InputOptions(
        delimiter.find(),
        header.find(),
        OptionChecks.getAtLeast("--skip-lines", skipLineCount.find(), 0, -1),
        nullValue.find());
  }
}
