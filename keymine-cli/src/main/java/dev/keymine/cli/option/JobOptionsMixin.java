package dev.keymine.cli.option;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleTask;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.NullSemantics;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.List;

/** The job options of {@code profile} and {@code job submit}. */
public final class JobOptionsMixin extends OptionGroup {
  private final OptionValue<Integer> maxLhs =
      declareOption(
          "--max-lhs",
          "K",
          Integer.class,
          "Find only keys and left-hand sides of at most K columns.");
  private final OptionValue<String> maxError =
      declareOption(
          "--max-error",
          "N|P%%",
          String.class,
          "Instead find what holds after removing at most that many rows, up to --max-lhs (default 3).");
  private final OptionValue<Duration> timeout =
      declareOption(
          "--timeout",
          "DURATION",
          Duration.class,
          new DurationConverter(),
          "End with a partial result after this long, such as 90s or 3h.");
  private final OptionValue<List<String>> columns =
      declareRepeatableOption(
          "--columns",
          "A,B",
          "Profile only these columns. Quote a name with a comma as in CSV: '\"a,b\",c'.");
  private final OptionValue<List<String>> excludedColumns =
      declareRepeatableOption("--exclude-columns", "A,B", "Omit these columns.");
  private final OptionValue<Boolean> keysOnly =
      declareFlag("--keys-only", /* negatable= */ false, "Find keys, and no dependencies.");
  private final OptionValue<NullSemantics> nulls =
      declareOption(
          "--nulls",
          "equal|distinct",
          NullSemantics.class,
          "Whether NULL equals NULL. Default: equal, as in GROUP BY.");
  private final OptionValue<JobOptions.Priority> priority =
      declareOption(
          "--priority",
          "low|normal|high",
          JobOptions.Priority.class,
          "The job's share of a busy cluster. High needs a permission. Default: normal.");
  private final OptionValue<Integer> reducerCount =
      declareOption(
          "--reducers",
          "N",
          Integer.class,
          "The number of workers that receive shuffles. Default: by data size.");

  public JobOptions toJobOptions() {
    List<String> selected = ColumnLists.parseLists(columns.getOrDefault(List.of()));
    if (columns.find() != null && selected.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "--columns names no column");
    }
    String maxErrorText = maxError.find();
    return new JobOptions(
            OptionChecks.getAtLeast("--max-lhs", maxLhs.find(), 0, -1),
            timeout.getOrDefault(Duration.ZERO).toMillis(),
            selected,
            ColumnLists.parseLists(excludedColumns.getOrDefault(List.of())),
            keysOnly.getOrDefault(false),
            nulls.find() == NullSemantics.DISTINCT,
            priority.getOrDefault(JobOptions.Priority.NORMAL),
            OptionChecks.getAtLeast("--reducers", reducerCount.find(), 1, 0))
        .withTask(maxErrorText == null ? null : RuleTask.ofMaxError(new ErrorLimit(maxErrorText)));
  }
}
