package dev.keymine.cli.option;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobOptions;
import dev.keymine.server.json.NullSemantics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The job options of {@code profile} and {@code job submit}. */
public final class JobOptionsMixin {
  @Option(
      names = "--max-lhs",
      paramLabel = "K",
      description = "Find only keys and left-hand sides of at most K columns.")
  private @Nullable Integer maxLhs;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "End with a partial result after this long, such as 90s or 3h.")
  private @Nullable Duration timeout;

  @Option(
      names = "--columns",
      paramLabel = "A,B",
      description = "Profile only these columns. Quote a name with a comma as in CSV: '\"a,b\",c'.")
  private @Nullable List<String> columns;

  @Option(names = "--exclude-columns", paramLabel = "A,B", description = "Omit these columns.")
  private List<String> excludedColumns = new ArrayList<>();

  @Option(names = "--keys-only", description = "Find keys, and no dependencies.")
  private boolean keysOnly;

  @Option(
      names = "--nulls",
      paramLabel = "equal|distinct",
      description = "Whether NULL equals NULL. Default: equal, as in GROUP BY.")
  private NullSemantics nulls = NullSemantics.EQUAL;

  @Option(
      names = "--priority",
      paramLabel = "low|normal|high",
      description = "The job's share of a busy cluster. High needs a permission. Default: normal.")
  private JobOptions.Priority priority = JobOptions.Priority.NORMAL;

  @Option(
      names = "--reducers",
      paramLabel = "N",
      description = "The number of workers that receive shuffles. Default: by data size.")
  private @Nullable Integer reducerCount;

  public JobOptions toJobOptions() {
    List<String> selected = ColumnLists.parseLists(columns == null ? List.of() : columns);
    if (columns != null && selected.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "--columns names no column");
    }
    return new JobOptions(
        OptionChecks.getAtLeast("--max-lhs", maxLhs, 0, -1),
        timeout == null ? 0 : timeout.toMillis(),
        selected,
        ColumnLists.parseLists(excludedColumns),
        keysOnly,
        nulls == NullSemantics.DISTINCT,
        priority,
        OptionChecks.getAtLeast("--reducers", reducerCount, 1, 0));
  }
}
