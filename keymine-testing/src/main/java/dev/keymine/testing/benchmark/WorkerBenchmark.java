package dev.keymine.testing.benchmark;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.cli.generate.GenerateCommand;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/benchmark-workers}: the cost of a job on many small worker processes. */
@Command(
    name = "benchmark-workers",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Start a cluster, profile a planted table with one shard per worker, check the result,"
            + " print what the nodes used, and stop the cluster.",
    footer = {
      "%nExamples:",
      "  bin/benchmark-workers --workers 1000",
      "  bin/benchmark-workers --workers 100 -- --reducers 100"
    })
public final class WorkerBenchmark implements Callable<Integer> {
  private static final Duration COMMAND_TIMEOUT = Duration.ofHours(1);

  @Option(names = "--workers", required = true, paramLabel = "N", description = "At least 2.")
  int workerCount;

  @Option(names = "--rows-per-worker", paramLabel = "N", description = "The rows of each shard.")
  long shardRowCount = 10_000;

  @Option(names = "--worker-heap", paramLabel = "SIZE", description = "Each worker's heap.")
  String workerHeap = "36m";

  @Option(names = "--tls-on-loopback", description = "Use TLS, as between machines.")
  boolean tlsOnLoopback;

  @Option(names = "--keep", description = "Keep the logs after a success too.")
  boolean keepRunDirectory;

  @Option(names = "--data-directory", paramLabel = "DIR", description = "Caches the tables.")
  Path dataDirectory;

  @Parameters(paramLabel = "OPTION", description = "After --, options of keymine job submit.")
  List<String> jobOptions = new ArrayList<>();

  private final Path script;

  private final Path checkout;

  public WorkerBenchmark(Path checkout) {
    this.checkout = checkout;
    // The installed script, so that a thousand nodes do not each check the sources for changes.
    script = checkout.resolve("build/keymine/bin/keymine");
    dataDirectory = checkout.resolve("build/benchmark");
  }

  public static void main(String[] arguments) {
    BenchmarkCommand.runAndExit(WorkerBenchmark::new, arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    TableCache cache =
        new TableCache(
            Files.createDirectories(dataDirectory).toAbsolutePath(),
            checkout,
            new Launcher(script, Map.of(), COMMAND_TIMEOUT),
            "csv",
            List.of("--shards=" + workerCount));
    Path tableDirectory =
        new BuiltInTable("planted", String.valueOf(workerCount * shardRowCount))
            .ensureGenerated(cache);
    Run run = new Run(Files.createTempDirectory(dataDirectory.toAbsolutePath(), "run"));
    System.out.println("Logs: " + run.clusterDirectory.resolve("logs"));
    run.linkShards(tableDirectory);
    // Trains the startup caches on first use, outside the timed steps.
    run.runCommand("--version");
    Runtime.getRuntime().addShutdownHook(new Thread(run::stopCluster));
    try {
      run.measureJob(tableDirectory.resolve(GenerateCommand.EXPECTED_FILE_NAME));
    } finally {
      run.stopCluster();
    }
    if (!keepRunDirectory) {
      FileUtils.deleteDirectory(run.directory.toFile());
    }
    return 0;
  }

  /** One cluster and its files. */
  private final class Run {
    private final Path directory;
    private final Path dataRoot;
    private final Path clusterDirectory;
    private final Launcher launcher;

    @GuardedBy("this")
    private boolean stopped;

    Run(Path directory) {
      this.directory = directory;
      dataRoot = directory.resolve("data");
      clusterDirectory = directory.resolve("cluster");
      launcher =
          new Launcher(
              script,
              Map.of("KEYMINE_CONFIG", clusterDirectory.resolve("client.properties").toString()),
              COMMAND_TIMEOUT);
    }

    /** Uses hard links, because a worker follows no symbolic link out of its data root. */
    void linkShards(Path tableDirectory) throws IOException {
      for (int i = 0; i < workerCount; i++) {
        String name = "planted-%05d-of-%05d.csv".formatted(i, workerCount);
        Files.createLink(
            Files.createDirectories(dataRoot.resolve("worker-" + i)).resolve(name),
            tableDirectory.resolve(name));
      }
    }

    void measureJob(Path expectedFile) throws IOException, InterruptedException {
      List<String> start =
          new ArrayList<>(
              List.of(
                  "cluster",
                  "start",
                  "--directory=" + clusterDirectory,
                  "--data-root=" + dataRoot,
                  "--workers=" + workerCount,
                  "--worker-heap=" + workerHeap));
      if (tlsOnLoopback) {
        start.add("--tls-on-loopback");
      }
      timeCommand("ready", start);
      List<JsonObject> nodes =
          readJson("cluster", "status", "--json", "--directory=" + clusterDirectory)
              .getObjects("nodes");
      timeCommand(
          "snapshot",
          List.of("snapshot", "create", "planted", "--path=*.csv", "--expect-shards=any"));
      try {
        String jobId = runJob(nodes);
        printPhases(readJson("job", "status", jobId, "--json").getObject("stats"));
        Path resultFile = runCommand("job", "result", jobId, "--format=canonical");
        if (Files.mismatch(resultFile, expectedFile) != -1) {
          throw new IllegalStateException(resultFile + " differs from " + expectedFile);
        }
        System.out.println("The job is complete, and its result equals the expected one");
      } finally {
        printUsage(nodes);
      }
    }

    private String runJob(List<JsonObject> nodes) throws IOException, InterruptedException {
      List<Duration> cpuBefore = nodes.stream().map(WorkerBenchmark::readCpuTime).toList();
      double seconds =
          timeCommand(
              "job",
              Stream.concat(Stream.of("job", "submit", "planted", "--wait"), jobOptions.stream())
                  .toList());
      double workerSeconds = 0;
      for (int i = 0; i < nodes.size(); i++) {
        JsonObject node = nodes.get(i);
        double cpuSeconds = readCpuTime(node).minus(cpuBefore.get(i)).toMillis() / 1e3;
        if (node.getBoolean("leader")) {
          System.out.printf("leader CPU during the job: %.2f cores%n", cpuSeconds / seconds);
        }
        workerSeconds += isWorker(node) ? cpuSeconds : 0;
      }
      System.out.printf("workers' CPU during the job: %.0f s%n", workerSeconds);
      return Files.readAllLines(directory.resolve("job")).getFirst();
    }

    private double timeCommand(String name, List<String> arguments)
        throws IOException, InterruptedException {
      long startNanos = System.nanoTime();
      launcher.runCommand(arguments, directory.resolve(name));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      System.out.printf("%s: %.1f s%n", name, seconds);
      return seconds;
    }

    private JsonObject readJson(String... arguments) throws IOException, InterruptedException {
      return JsonObject.parse(Files.readAllBytes(runCommand(arguments)));
    }

    /** Returns the file that holds the command's standard output. */
    Path runCommand(String... arguments) throws IOException, InterruptedException {
      Path outputFile = Files.createTempFile(directory, "output", "");
      launcher.runCommand(List.of(arguments), outputFile);
      return outputFile;
    }

    synchronized void stopCluster() {
      if (stopped) {
        return;
      }
      stopped = true;
      try {
        // A "cluster start" that is still running would start nodes after the stop.
        for (ProcessHandle command : ProcessHandle.current().children().toList()) {
          command.destroy();
          command.onExit().join();
        }
        runCommand("cluster", "stop", "--directory=" + clusterDirectory);
      } catch (IOException | InterruptedException e) {
        System.err.println("Cannot stop the cluster in " + clusterDirectory + ": " + e);
      }
    }
  }

  private static void printPhases(JsonObject statistics) {
    for (JsonObject phase : statistics.getObjects("phases")) {
      System.out.printf("  %s: %s s%n", phase.get("name"), phase.get("elapsed_seconds"));
    }
    System.out.printf(
        "  %s shuffles, %s bytes, %s%n",
        statistics.get("shuffle_count"),
        statistics.get("shuffled_bytes"),
        statistics.get("counters"));
  }

  private static void printUsage(List<JsonObject> nodes) throws IOException {
    List<NodeUsage> workers = new ArrayList<>();
    for (JsonObject node : nodes) {
      if (ProcessHandle.of(getPid(node)).isEmpty()) {
        System.out.println(node.getString("id") + " has exited");
      } else if (isWorker(node)) {
        workers.add(NodeUsage.read(node.getString("id"), getPid(node)));
      }
    }
    printDistribution("peak RSS, MB", workers, worker -> worker.peakResidentBytes() / 1_000_000);
    printDistribution("threads after the job", workers, NodeUsage::threadCount);
    printDistribution("open sockets after the job", workers, NodeUsage::socketCount);
  }

  private static void printDistribution(
      String name, List<NodeUsage> workers, ToLongFunction<NodeUsage> metric) {
    List<NodeUsage> sorted = workers.stream().sorted(Comparator.comparingLong(metric)).toList();
    System.out.printf(
        "workers' %s: median %d, 99th percentile %d, worst %d (%s), total %d%n",
        name,
        metric.applyAsLong(sorted.get(sorted.size() / 2)),
        metric.applyAsLong(sorted.get((sorted.size() - 1) * 99 / 100)),
        metric.applyAsLong(sorted.getLast()),
        sorted.getLast().id(),
        sorted.stream().mapToLong(metric).sum());
  }

  private static boolean isWorker(JsonObject node) {
    return node.getString("role").equals("worker");
  }

  private static long getPid(JsonObject node) {
    return node.getLong("pid", 1, Long.MAX_VALUE, 0);
  }

  private static Duration readCpuTime(JsonObject node) {
    return NodeUsage.readCpuTime(getPid(node));
  }
}
