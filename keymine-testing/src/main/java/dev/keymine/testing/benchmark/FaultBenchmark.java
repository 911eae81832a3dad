package dev.keymine.testing.benchmark;

import dev.keymine.cli.cluster.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/benchmark-faults}: what lost, slow and replaced workers cost a long job. */
@Command(
    name = "benchmark-faults",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Profile a natural table on worker processes, first without faults and then in each"
            + " scenario, each time on a new cluster. Fail unless all checksums are equal.",
    footer = {
      "%nExample:",
      "  bin/benchmark-faults --workers 16 --rows 2000000 --scenarios LOST,NOTICE"
    })
public final class FaultBenchmark implements Callable<Integer> {
  @Option(names = "--workers", paramLabel = "N", description = "At least 3.")
  int workerCount = 16;

  @Option(names = "--rows", paramLabel = "N", description = "The rows of the table.")
  long rowCount = 2_000_000;

  @Option(names = "--schema-seed", paramLabel = "N", description = "Selects the table's schema.")
  long schemaSeed = 77;

  @Option(names = "--worker-heap-mib", paramLabel = "N", description = "Each worker's heap.")
  long workerHeapMib = 512;

  @Option(
      names = "--min-speed",
      paramLabel = "FRACTION",
      description = "The workers run for equally spaced fractions of the time, from this to 1.")
  double minSpeed = 1;

  @Option(
      names = "--first-core",
      paramLabel = "INDEX",
      description = "Pin each worker to one core, from this one on.")
  int firstCoreIndex = -1;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = "Of ${COMPLETION-CANDIDATES}.")
  List<FaultScenario> scenarios =
      List.of(FaultScenario.values()).subList(1, FaultScenario.values().length);

  @ArgGroup(exclusive = false)
  @Nullable Baseline baseline;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "The timeout of each job.")
  long timeoutSeconds = 3600;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The keymine script of the nodes.")
  Path script;

  @Option(names = "--worker-option", paramLabel = "OPTION", description = "Of keymine worker.")
  List<String> workerOptions = new ArrayList<>();

  @Option(names = "--keep", description = "Keep the logs after a success too.")
  boolean keepRunDirectory;

  @Option(names = "--data-directory", paramLabel = "DIR", description = "Caches the tables.")
  Path dataDirectory;

  @Parameters(paramLabel = "OPTION", description = "After --, options of keymine job submit.")
  List<String> jobOptions = new ArrayList<>();

  private final Path checkout;

  /** The job without faults. */
  static final class Baseline {
    @Option(
        names = "--baseline-seconds",
        required = true,
        paramLabel = "SECONDS",
        description = "Skip the job without faults, which took this long in an earlier call.")
    double seconds;

    @Option(
        names = "--baseline-checksum",
        required = true,
        paramLabel = "HEX",
        description = "Of that job.")
    @Nullable String checksum;
  }

  public FaultBenchmark(Path checkout) {
    this.checkout = checkout;
    script = checkout.resolve("build/keymine/bin/keymine");
    dataDirectory = checkout.resolve("build/benchmark");
  }

  public static void main(String[] arguments) {
    BenchmarkCommand.runAndExit(FaultBenchmark::new, arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workerCount < 3 || !(minSpeed > 0 && minSpeed <= 1)) {
      throw new IllegalArgumentException(
          "--workers=%d must be at least 3, and --min-speed=%s above 0 and at most 1"
              .formatted(workerCount, minSpeed));
    }
    System.setProperty("keymine.launcher", script.toAbsolutePath().toString());
    TableCache cache =
        new TableCache(
            Files.createDirectories(dataDirectory).toAbsolutePath(),
            checkout,
            new Launcher(script, Map.of(), Duration.ofSeconds(timeoutSeconds)),
            "parquet",
            List.of("--shards=" + workerCount));
    if (baseline == null) {
      runScenario(cache, FaultScenario.NONE);
    }
    for (FaultScenario scenario : scenarios) {
      runScenario(cache, scenario);
    }
    return 0;
  }

  /** The first job becomes the baseline, unless there is one. */
  private void runScenario(TableCache cache, FaultScenario scenario)
      throws IOException, InterruptedException {
    Path tableDirectory =
        new WarehouseTable("natural", rowCount, schemaSeed).ensureGenerated(cache);
    Path directory = Files.createTempDirectory(cache.directory(), "run");
    System.out.printf("%s, with logs in %s%n", scenario, directory.resolve("cluster/logs"));
    ClusterSettings settings =
        new ClusterSettings(
            workerCount,
            1,
            directory.resolve("data"),
            false,
            workerHeapMib << 20,
            0,
            firstCoreIndex < 0 ? 0 : 1,
            false);
    FaultRun.Outcome outcome;
    try (FaultRun run = new FaultRun(directory, settings, cache.launcher(), workerOptions)) {
      run.startCluster(tableDirectory, minSpeed, firstCoreIndex);
      scenario.prepareCluster(run);
      List<String> options = new ArrayList<>(jobOptions);
      options.add("--timeout=" + timeoutSeconds + "s");
      run.startJob(options);
      scenario.injectFaults(run, baseline == null ? 0 : baseline.seconds);
      outcome = run.finishJob();
    }
    if (baseline == null) {
      baseline = new Baseline();
      baseline.seconds = outcome.seconds();
      baseline.checksum = outcome.job().findString("result_checksum");
    }
    reportOutcome(outcome, baseline);
    if (!keepRunDirectory) {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  private static void reportOutcome(FaultRun.Outcome outcome, Baseline baseline) {
    String checksum = outcome.job().findString("result_checksum");
    System.out.printf(
        Locale.ROOT,
        "  %s in %.1f s (%.2fx), held for %.1f s; two copies at %.1f s, three at %.1f s; checksum %s%n",
        outcome.job().getString("state"),
        outcome.seconds(),
        outcome.seconds() / baseline.seconds,
        outcome.heldSeconds(),
        outcome.redundantSeconds(),
        outcome.doublyRedundantSeconds(),
        checksum);
    System.out.println("  " + outcome.estimates().describeErrors(outcome.seconds()));
    if (checksum == null
        || "timeout".equals(outcome.job().get("reason"))
        || !checksum.equals(baseline.checksum)) {
      throw new IllegalStateException(
          "The job is unfinished, or differs from the one without faults: "
              + outcome.job().format());
    }
  }
}
