package dev.keymine.cli.profile;

import dev.keymine.cli.cluster.ByteSizeConverter;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parameters and options that only {@code profile} has. */
final class ProfileOptions extends OptionGroup {
  private final OptionValue<List<String>> patterns =
      declareParameters(
          "PATH",
          "CSV, gzip CSV or Parquet files, directories or globs, or database URLs. Each file or URL is one shard of the table.");
  private final OptionValue<Path> statisticsFile =
      declareOption(
          "--stats", "FILE", Path.class, "Write the job's status and statistics as JSON.");
  private final OptionValue<Integer> workerCount =
      declareOption(
          "--workers",
          "N",
          Integer.class,
          "Assign the files to N temporary worker processes. Default: one process.");
  private final OptionValue<Long> workerHeapBytes =
      declareOption(
          "--worker-heap",
          "SIZE",
          Long.class,
          new ByteSizeConverter(),
          "With --workers, each worker's heap. Default: they share 80%% of the machine's memory.");

  List<String> getPatterns() {
    return patterns.getOrDefault(List.of());
  }

  @Nullable Path getStatisticsFile() {
    return statisticsFile.find();
  }

  /** Returns the number of worker processes, or 0 for a job in this process. */
  int getWorkerCount() {
    OptionChecks.require(
        workerHeapBytes.find() == null || workerCount.find() != null,
        "--worker-heap needs --workers; set -Xmx in KEYMINE_JAVA_OPTIONS for one process");
    return OptionChecks.getAtLeast("--workers", workerCount.find(), 1, 0);
  }

  /** Returns 0 for the default size. */
  long getWorkerHeapBytes() {
    return workerHeapBytes.getOrDefault(0L);
  }
}
