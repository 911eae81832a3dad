package dev.keymine.testing.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/benchmark}: times {@code keymine profile} on a generated table. */
@Command(
    name = "benchmark",
    mixinStandardHelpOptions = true,
    description = "Profile a generated table, check the result, and print the cost of each phase.",
    footer = {
      "%nExamples:",
      "  bin/benchmark dense-100k --repeats 3",
      "  bin/benchmark planted-20m --workers 16 --generate=--heavy-share=0.9 -- --reducers 16"
    })
public final class BenchmarkCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofHours(12);

  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      description =
          "planted-ROWS, dense-ROWS, random-ROWS or lineitem-SCALE_FACTOR. ROWS may end in k or m.")
  String tableName = "";

  @Parameters(
      index = "1..*",
      paramLabel = "OPTION",
      description = "After --, options of keymine profile that leave the result the same.")
  List<String> profileOptions = new ArrayList<>();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Worker processes (default: one process).")
  int workerCount;

  @Option(names = "--shards", paramLabel = "S", description = "Default: one per worker.")
  int shardCount;

  @Option(names = "--format", paramLabel = "F", description = "csv (default) or parquet.")
  String format = "csv";

  @Option(
      names = "--generate",
      paramLabel = "OPTION",
      description = "An option of keymine generate; repeatable.")
  List<String> generateOptions = new ArrayList<>();

  @Option(names = "--repeats", paramLabel = "N", description = "Runs of each build (default: 1).")
  int repeatCount = 1;

  @Option(
      names = "--compare",
      paramLabel = "SCRIPT",
      description =
          "The bin/keymine of another build, to run alternately with this one; repeatable.")
  List<Path> otherScripts = new ArrayList<>();

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Caches the tables (default: build/benchmark).")
  Path dataDirectory;

  private final Path checkout;

  public BenchmarkCommand(Path checkout) {
    this.checkout = checkout;
    dataDirectory = checkout.resolve("build/benchmark");
  }

  public static void main(String[] arguments) {
    runAndExit(BenchmarkCommand::new, arguments);
  }

  /** Runs the command that {@code createCommand} returns for the checkout's directory. */
  static void runAndExit(Function<Path, Callable<Integer>> createCommand, String[] arguments) {
    Path checkout = Path.of(System.getProperty("keymine.root"));
    System.exit(
        new CommandLine(createCommand.apply(checkout))
            .setExecutionExceptionHandler((failure, command, _) -> {
              command.getErr().println("benchmark: " + failure.getMessage());
              return 1;
            })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Launcher> launchers =
        Stream.concat(Stream.of(checkout.resolve("bin/keymine")), otherScripts.stream())
            .map(script -> new Launcher(script, Map.of(), TIMEOUT))
            .toList();
    generateOptions.add("--shards=" + (shardCount > 0 ? shardCount : Math.max(1, workerCount)));
    BenchmarkTable table = BenchmarkTable.parse(tableName, generateOptions);
    Path tableDirectory =
        table.ensureGenerated(format, launchers.getFirst(), dataDirectory.toAbsolutePath());
    List<String> arguments = new ArrayList<>(profileOptions);
    if (workerCount > 0) {
      arguments.add("--workers=" + workerCount);
    }
    arguments.add(tableDirectory.toString());
    // Kept after a failure, with the result and the messages of the last run.
    Path runDirectory = Files.createTempDirectory(dataDirectory, "run");
    for (Launcher launcher : launchers) {
      // Builds on first use, outside the timed runs.
      launcher.runCommand(List.of("--version"), runDirectory.resolve("version"));
    }
    Map<Path, List<Double>> secondsByScript = new LinkedHashMap<>();
    for (int repeat = 1; repeat <= repeatCount; repeat++) {
      for (Launcher launcher : launchers) {
        ProfileRun run = launcher.runProfile(arguments, runDirectory);
        System.out.printf(
            "%n%s, run %d of %s%n%s", tableName, repeat, launcher.script(), run.formatReport());
        System.out.println(table.checkResult(run, tableDirectory, launchers.getFirst()));
        secondsByScript
            .computeIfAbsent(launcher.script(), _ -> new ArrayList<>())
            .add(run.wallTime().toMillis() / 1e3);
      }
    }
    System.out.println();
    secondsByScript.forEach(
        (script, seconds) -> System.out.println(script + ": whole-process seconds " + seconds));
    FileUtils.deleteDirectory(runDirectory.toFile());
    return 0;
  }
}
