package dev.keymine.testing.history;

import dev.keymine.cli.option.DurationConverter;
import dev.keymine.testing.history.check.HistoryChecker;
import dev.keymine.testing.history.check.Promise;
import dev.keymine.testing.history.check.Violation;
import dev.keymine.testing.history.client.ApiEndpoints;
import dev.keymine.testing.history.client.Workload;
import dev.keymine.testing.history.fault.FaultSchedule;
import dev.keymine.testing.history.fault.NamespaceCluster;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.table.TableCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/history-test}. See docs/history-test.md. */
@Command(
    name = "history-test",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    exitCodeOnExecutionException = CommandLine.ExitCode.USAGE,
    description =
        "Record what clients see while nodes fail, and check it. The exit status is 1 after a violation.")
public final class HistoryCommand {
  private static final int REPORTED_VIOLATIONS_PER_PROMISE = 5;
  private static final int WORKER_COUNT = 5;
  private static final Duration LOCAL_RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(100);

  /** The options from which every machine derives the tables. */
  static final class CatalogOptions {
    @Option(names = "--seed", defaultValue = "1")
    long seed;

    @Option(
        names = "--workers",
        required = true,
        split = ",",
        paramLabel = "ID",
        description = "All workers, in the same order in every command.")
    List<String> workerIds = new ArrayList<>();
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HistoryCommand())
            .registerConverter(Duration.class, new DurationConverter())
            .execute(arguments));
  }

  @Command(
      name = "run",
      description =
          "Start a cluster on this machine, inject faults under load, and check the history.")
  int runLocally(
      @Option(
              names = "--directory",
              required = true,
              description = "A new directory for the history, the logs and the nodes.")
          Path directory,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(
              names = "--coordinators",
              defaultValue = "5",
              description = "3 or 5; with --torn-writes also 1.")
          int coordinatorCount,
      @Option(names = "--min-jobs", defaultValue = "500") int minJobCount,
      @Option(names = "--min-faults", defaultValue = "200") int minFaultCount,
      @Option(
              names = "--small-thresholds",
              description = "Every other worker drives its jobs as if their tables were large.")
          boolean smallThresholds,
      @Option(
              names = "--torn-writes",
              description = "Every fault is a power loss of all nodes that tears their writes.")
          boolean tornWrites,
      @Option(
              names = "--launcher",
              defaultValue = "${sys:keymine.root}/build/keymine/bin/keymine",
              description = "The build to test.")
          Path launcher)
      throws Exception {
    if (coordinatorCount != 3 && coordinatorCount != 5 && !(tornWrites && coordinatorCount == 1)) {
      throw new IllegalArgumentException(
          "--coordinators must be 3 or 5, or 1 with --torn-writes: " + coordinatorCount);
    }
    Path historyFile = Files.createDirectories(directory).resolve("history.jsonl");
    TableCatalog catalog =
        new TableCatalog(
            seed, IntStream.range(0, WORKER_COUNT).mapToObj(index -> "worker-" + index).toList());
    try (HistoryFile history = new HistoryFile(historyFile);
        NamespaceCluster cluster =
            new NamespaceCluster(
                directory.toAbsolutePath(),
                launcher,
                coordinatorCount,
                smallThresholds,
                catalog,
                history);
        Workload workload =
            new Workload(cluster.getEndpoints(), catalog, history, LOCAL_RECOVERY_TIMEOUT)) {
      cluster.startNodes();
      boolean recovered = cluster.waitUntilRecovered(LOCAL_RECOVERY_TIMEOUT);
      if (!recovered) {
        throw new IllegalStateException(
            "The cluster did not start; see " + directory.resolve("logs"));
      }
      workload.startClients();
      FaultSchedule schedule = new FaultSchedule(cluster, history, workload, seed);
      while (recovered
          && (schedule.getFaultCount() < minFaultCount || workload.getJobCount() < minJobCount)) {
        if (tornWrites) {
          schedule.runTornWriteRound();
        } else {
          schedule.runRound();
        }
        recovered = cluster.waitUntilRecovered(LOCAL_RECOVERY_TIMEOUT);
        System.err.printf(
            "%s faults=%d jobs=%d%n",
            Instant.now(), schedule.getFaultCount(), workload.getJobCount());
      }
      if (!recovered || !workload.stopAndAudit()) {
        cluster.dumpThreads();
      }
    }
    int exitStatus = checkHistory(List.of(historyFile));
    if (exitStatus == 0) {
      FileUtils.deleteDirectory(directory.resolve("nodes").toFile());
    }
    return exitStatus;
  }

  @Command(
      name = "run-clients",
      description =
          "Run the clients against an existing cluster, whose faults you inject, and check the history.")
  int runClients(
      @CommandLine.Mixin CatalogOptions tables,
      @Option(names = "--config", required = true, description = "An admin's client.properties.")
          Path configFile,
      @Option(names = "--history", required = true, description = "The file to create.")
          Path historyFile,
      @Option(
              names = "--duration",
              defaultValue = "5m",
              description = "How long the clients start new requests.")
          Duration duration,
      @Option(
              names = "--stop-file",
              description = "Stop the clients before --duration, as soon as this file exists.")
          Optional<Path> stopFile,
      @Option(
              names = "--faults",
              description = "The record of your faults, which is read after the audit.")
          Optional<Path> faultsFile,
      @Option(
              names = "--recovery-timeout",
              defaultValue = "3m",
              description = "The limit for the last requests, and again for the audit.")
          Duration recoveryTimeout)
      throws Exception {
    if (stopFile.isPresent() && Files.exists(stopFile.get())) {
      throw new IllegalArgumentException("--stop-file already exists: " + stopFile.get());
    }
    try (HistoryFile history = new HistoryFile(historyFile);
        ApiEndpoints endpoints = new ApiEndpoints(configFile);
        Workload workload =
            new Workload(
                endpoints,
                new TableCatalog(tables.seed, tables.workerIds),
                history,
                recoveryTimeout)) {
      workload.startClients();
      Instant deadline = Instant.now().plus(duration);
      System.err.println("The clients are running; heal all faults by " + deadline);
      while (Instant.now().isBefore(deadline) && stopFile.filter(Files::exists).isEmpty()) {
        Thread.sleep(STOP_POLL_INTERVAL);
      }
      workload.stopAndAudit();
    }
    return checkHistory(Stream.concat(Stream.of(historyFile), faultsFile.stream()).toList());
  }

  @Command(name = "write-shards", description = "Write one worker's shards for run-clients.")
  void writeShards(
      @CommandLine.Mixin CatalogOptions tables,
      @Option(names = "--worker", required = true, paramLabel = "ID") String workerId,
      @Option(names = "--data-root", required = true) Path dataRoot)
      throws IOException {
    if (!tables.workerIds.contains(workerId)) {
      throw new IllegalArgumentException(
          "--worker " + workerId + " is not in --workers " + tables.workerIds);
    }
    new TableCatalog(tables.seed, tables.workerIds).writeShards(workerId, dataRoot);
  }

  @Command(name = "check", description = "Check a recorded history.")
  int checkHistory(
      @Parameters(
              paramLabel = "FILE",
              arity = "1..*",
              description = "The history, and any files with the faults that you injected.")
          List<Path> files)
      throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path file : files) {
      events.addAll(HistoryFile.readEvents(file));
    }
    HistoryChecker checker = new HistoryChecker(events);
    checker.countCoverage().forEach((name, count) -> System.out.printf("%7d %s%n", count, name));
    List<Violation> violations = checker.findViolations();
    for (Promise promise : Promise.values()) {
      List<Violation> ofPromise =
          violations.stream().filter(violation -> violation.promise() == promise).toList();
      System.out.printf("%7d violations of %s%n", ofPromise.size(), promise);
      ofPromise.stream().limit(REPORTED_VIOLATIONS_PER_PROMISE).forEach(System.out::println);
    }
    return violations.isEmpty() ? 0 : 1;
  }
}
