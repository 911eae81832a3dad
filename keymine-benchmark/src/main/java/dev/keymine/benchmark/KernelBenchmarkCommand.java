package dev.keymine.benchmark;

import com.google.errorprone.annotations.FormatMethod;
import dev.keymine.benchmark.KernelBenchmark.Kernel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.CommandLineOptionException;
import org.openjdk.jmh.runner.options.CommandLineOptions;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.TimeValue;
import org.openjdk.jmh.util.Statistics;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bin/kernel-benchmark}. */
@Command(
    name = "kernel-benchmark",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class KernelBenchmarkCommand {
  /** An iteration repeats the replay until it has taken this long. */
  private static final TimeValue MIN_ITERATION_TIME = TimeValue.seconds(1);

  @Spec @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new KernelBenchmarkCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Command(
      name = "record",
      description = "Profile a table, and write one recording for each pivot.")
  int recordPivots(
      @Parameters(
              paramLabel = "TABLE",
              arity = "1..*",
              description = "Files or patterns, as for keymine profile.")
          List<String> patterns,
      @Option(names = "--output-directory", required = true, paramLabel = "DIR")
          Path outputDirectory,
      @Option(names = "--pivot", paramLabel = "COLUMN", description = "Record only these pivots.")
          @Nullable List<String> pivotNames,
      @Option(
              names = "--fraction",
              defaultValue = "1",
              paramLabel = "F",
              description = "The share of each pivot's partitions to keep.")
          double fraction,
      @Option(
              names = "--workers",
              defaultValue = "2",
              paramLabel = "N",
              description = "The reducers, all in this process.")
          int workerCount,
      @Option(names = "--nulls-distinct") boolean nullsDistinct)
      throws IOException {
    PivotRecorder.Options options =
        new PivotRecorder.Options(
            patterns,
            pivotNames == null ? List.of() : pivotNames,
            fraction,
            workerCount,
            nullsDistinct);
    Path scratchDirectory =
        Files.createTempDirectory(Files.createDirectories(outputDirectory), "scratch");
    PivotRecorder.Result result;
    try {
      result = PivotRecorder.recordJob(options, scratchDirectory);
    } finally {
      PathUtils.deleteDirectory(scratchDirectory);
    }
    printLine("| Pivot | Rows | Operations a row | Recorded rows | File |%n|---|---|---|---|---|");
    int fileCount = 0;
    for (Recording recording : result.recordings()) {
      String fileName =
          "%02d-%s%s"
              .formatted(
                  fileCount, recording.pivot().replaceAll("\\W", "_"), Recording.FILE_SUFFIX);
      boolean hasRows = recording.countRows() > 0;
      if (hasRows) {
        recording.writeFile(outputDirectory.resolve(fileName));
        fileCount++;
      }
      printLine(
          "| %s | %,d | %.1f | %,d | %s |",
          recording.pivot(),
          recording.jobRowCount(),
          (double) recording.jobWorkCount() / Math.max(1, recording.jobRowCount()),
          recording.countRows(),
          hasRows ? fileName : "");
    }
    printLine("");
    result
        .outcome()
        .statistics()
        .phases()
        .forEach(
            phase -> printLine("Phase %s: %.1f CPU seconds", phase.name(), phase.cpuSeconds()));
    if (fileCount == 0) {
      printLine(
          "Nothing was recorded: the job shuffled no rows by the selected columns, or --fraction kept no partition.");
    }
    return fileCount == 0 ? 1 : 0;
  }

  @Command(
      name = "replay",
      description = "Time recordings under JMH, and verify the agree sets that are found.")
  void replayRecordings(
      @Parameters(
              paramLabel = "PATH",
              arity = "1..*",
              description = "A recording, or a directory whose recordings are timed together.")
          String[] paths,
      @Option(
              names = "--kernel",
              split = ",",
              paramLabel = "scalar|vector",
              description = "Default: all that this processor supports.")
          Kernel @Nullable [] kernels,
      @Option(names = "--threads", defaultValue = "1", paramLabel = "N") int threadCount,
      @Option(
              names = "--new-row-share",
              defaultValue = "0",
              paramLabel = "F",
              description = "Replay as a next night with this share of new rows.")
          double newRowShare,
      @Option(
              names = "--jmh",
              split = " ",
              defaultValue = "",
              paramLabel = "OPTIONS",
              description = "Options of JMH, such as '-f 3 -prof gc'. Default: '-f 1 -wi 3 -i 5'.")
          String[] jmhArguments)
      throws CommandLineOptionException, RunnerException {
    CommandLineOptions given =
        new CommandLineOptions(
            Arrays.stream(jmhArguments)
                .filter(argument -> !argument.isEmpty())
                .toArray(String[]::new));
    String[] kernelNames =
        Arrays.stream(kernels == null ? Kernel.values() : kernels)
            .filter(kernel -> kernels != null || kernel.createKernel().isSupported())
            .map(Kernel::name)
            .toArray(String[]::new);
    printResults(
        new Runner(
                new OptionsBuilder()
                    .parent(given)
                    .include(KernelBenchmark.class.getName())
                    .param("path", paths)
                    .param("kernel", kernelNames)
                    .param("threadCount", Integer.toString(threadCount))
                    .param("newRowShare", Double.toString(newRowShare))
                    .forks(given.getForkCount().orElse(1))
                    .warmupIterations(given.getWarmupIterations().orElse(3))
                    .measurementIterations(given.getMeasurementIterations().orElse(5))
                    .warmupTime(given.getWarmupTime().orElse(MIN_ITERATION_TIME))
                    .measurementTime(given.getMeasurementTime().orElse(MIN_ITERATION_TIME))
                    .shouldFailOnError(true)
                    .build())
            .run());
  }

  private void printResults(Collection<RunResult> results) {
    printLine(
        "%n| Recording | Kernel | ns a row, median (range) | Operations a row | ns an operation |%n|---|---|---|---|---|");
    for (RunResult result : results) {
      Statistics rowNanos = getStatistics(result, "rowCount");
      Statistics operationNanos = getStatistics(result, "workCount");
      printLine(
          "| %s | %s | %.0f (%.0f-%.0f) | %.1f | %.2f |",
          result.getParams().getParam("path"),
          result.getParams().getParam("kernel").toLowerCase(Locale.ROOT),
          rowNanos.getPercentile(50),
          rowNanos.getMin(),
          rowNanos.getMax(),
          rowNanos.getMean() / operationNanos.getMean(),
          operationNanos.getPercentile(50));
    }
  }

  private static Statistics getStatistics(RunResult result, String counterName) {
    return Objects.requireNonNull(result.getSecondaryResults().get(counterName)).getStatistics();
  }

  @FormatMethod
  private void printLine(String format, Object... values) {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.println(String.format(Locale.ROOT, format, values));
    output.flush();
  }
}
