package dev.keymine.testing.benchmark;

import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One job on a new cluster whose workers a {@link FaultScenario} stops and starts. */
final class FaultRun implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The time for which a client retries, as while the coordinator restarts. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final Set<String> ACTIVE_STATES = Set.of("queued", "running", "held");

  /**
   * What a job's status showed.
   *
   * @param redundantSeconds when all rows first had two copies, or NaN
   * @param doublyRedundantSeconds the same for three
   */
  record Outcome(
      JsonObject job,
      double seconds,
      double heldSeconds,
      double redundantSeconds,
      double doublyRedundantSeconds,
      EstimateHistory estimates) {}

  private final Path directory;
  private final Launcher launcher;
  private final List<String> workerOptions;
  private final RemoteJobs jobs;

  /** The running workers, oldest first, with the fraction of the time for which each runs. */
  private final Map<String, Double> speedsByWorker = new LinkedHashMap<>();

  /** Empty unless the workers are pinned. A replacement takes its predecessor's core. */
  private final Map<String, Integer> coreIndexesByWorker = new HashMap<>();

  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private LocalCluster cluster;
  private @Nullable LinkThrottle linkThrottle;
  private String jobId = "";
  private long startNanos;

  FaultRun(
      Path directory, ClusterSettings settings, Launcher baseLauncher, List<String> workerOptions)
      throws IOException {
    this.directory = directory;
    this.workerOptions = workerOptions;
    cluster =
        configureNodes(LocalCluster.create(directory.resolve("cluster"), settings), workerOptions);
    Path configFile = cluster.getClientConfigFile();
    launcher =
        new Launcher(
            baseLauncher.script(),
            Map.of("KEYMINE_CONFIG", configFile.toString()),
            baseLauncher.timeout());
    jobs =
        new RemoteJobs(new ApiClient(ClientConfig.load(configFile, null), RETRY_TIMEOUT, _ -> {}));
  }

  /**
   * Gives the workers the shards in turn, speeds from 1 down to {@code minSpeed} and, unless {@code
   * firstCoreIndex} is negative, one core each.
   */
  void startCluster(Path tableDirectory, double minSpeed, int firstCoreIndex)
      throws IOException, InterruptedException {
    List<String> workerIds = cluster.getWorkerIds();
    ClusterSettings settings = cluster.getSettings();
    List<Path> shardFiles;
    try (Stream<Path> files = Files.list(tableDirectory)) {
      shardFiles = files.filter(file -> file.toString().endsWith(".parquet")).sorted().toList();
    }
    for (int i = 0; i < shardFiles.size(); i++) {
      Path dataRoot = settings.dataRoot().resolve(workerIds.get(i % workerIds.size()));
      Files.createLink(dataRoot.resolve(shardFiles.get(i).getFileName()), shardFiles.get(i));
    }
    cluster.startNodes();
    launcher.runCommand(
        List.of(
            "snapshot",
            "create",
            "table",
            "--path=*.parquet",
            "--expect-shards=" + shardFiles.size()),
        directory.resolve("snapshot"));
    for (int i = 0; i < workerIds.size(); i++) {
      speedsByWorker.put(workerIds.get(i), 1 - (1 - minSpeed) * i / (workerIds.size() - 1));
      if (firstCoreIndex >= 0) {
        coreIndexesByWorker.put(workerIds.get(i), firstCoreIndex + i);
      }
    }
  }

  /** Makes a worker run for only {@code speed} of the time. Call it before {@link #startJob}. */
  void setSpeed(String workerId, double speed) {
    speedsByWorker.put(workerId, speed);
  }

  /** Limits what a worker sends, and what it receives, for as long as its process runs. */
  void limitLink(String workerId, long bytesPerSecond) throws IOException, InterruptedException {
    linkThrottle = new LinkThrottle(cluster.findProcess(workerId).orElseThrow(), bytesPerSecond);
  }

  void startJob(List<String> options) throws IOException, InterruptedException {
    startWorkers();
    Path outputFile = directory.resolve("job");
    launcher.runCommand(
        Stream.concat(Stream.of("job", "submit", "table"), options.stream()).toList(), outputFile);
    startNanos = System.nanoTime();
    jobId = Files.readAllLines(outputFile).getFirst();
    Thread.startVirtualThread(() -> Futures.completeWith(outcome, this::pollJob));
  }

  /** Waits for the end of the job, and then removes the limit of a link. */
  Outcome finishJob() throws IOException, InterruptedException {
    Outcome finished = Futures.await(outcome);
    if (linkThrottle != null) {
      linkThrottle.removeLimit();
    }
    return finished;
  }

  /** Returns at {@code seconds} after the submission, or throws if the job has ended by then. */
  void awaitTime(double seconds) {
    while (getElapsedSeconds() < seconds && !outcome.isDone()) {
      Futures.sleep(POLL_INTERVAL);
    }
    if (outcome.isDone()) {
      throw new IllegalStateException(
          "The job ended after %.1f s, before its faults did; raise --rows"
              .formatted(Futures.await(outcome).seconds()));
    }
  }

  List<String> listWorkerIds() {
    return new ArrayList<>(speedsByWorker.keySet());
  }

  /** Waits until the job has a driver, and returns its worker. */
  String awaitDriverId() {
    while (true) {
      String workerId = jobs.getJob(jobId).findString("driver_worker");
      if (workerId != null && speedsByWorker.containsKey(workerId)) {
        return workerId;
      }
      awaitTime(getElapsedSeconds() + POLL_INTERVAL.toMillis() / 1e3);
    }
  }

  /** Sends SIGTERM or SIGKILL, waits for the exit, and returns the worker's speed. */
  double removeWorker(String workerId, boolean withNotice) {
    double signalSeconds = getElapsedSeconds();
    stopNode(workerId, withNotice);
    System.out.printf(
        "  %.1f s: %s to %s, which exited in %.1f s%n",
        signalSeconds,
        withNotice ? "SIGTERM" : "SIGKILL",
        workerId,
        getElapsedSeconds() - signalSeconds);
    return Objects.requireNonNull(speedsByWorker.remove(workerId));
  }

  /** Removes a worker, and starts an empty one under a new id. */
  void replaceWorker(String workerId, boolean withNotice) throws IOException, InterruptedException {
    double speed = removeWorker(workerId, withNotice);
    ClusterSettings old = cluster.getSettings();
    cluster =
        configureNodes(
            cluster.updateSettings(
                new ClusterSettings(
                    old.workerCount() + 1,
                    old.coordinatorCount(),
                    old.dataRoot(),
                    old.dataRootShared(),
                    old.workerHeapBytes(),
                    old.workerMemoryBytes(),
                    old.workerThreadCount(),
                    old.tlsOnLoopback())),
            workerOptions);
    speedsByWorker.put(cluster.getWorkerIds().getLast(), speed);
    coreIndexesByWorker.compute(
        cluster.getWorkerIds().getLast(), (_, _) -> coreIndexesByWorker.get(workerId));
    startWorker(cluster.getWorkerIds().getLast());
  }

  /** Kills every process, and starts it again on its disk. */
  void restartNodes() throws IOException, InterruptedException {
    System.out.printf("  %.1f s: SIGKILL to every process%n", getElapsedSeconds());
    Futures.runForEach(
        cluster.listNodes(), speedsByWorker.size() + 1, node -> stopNode(node.id(), false));
    cluster.startNodes();
    startWorkers();
    System.out.printf("  %.1f s: every process is ready%n", getElapsedSeconds());
  }

  @Override
  public void close() {
    cluster.stopNodes();
  }

  private static LocalCluster configureNodes(LocalCluster cluster, List<String> workerOptions) {
    cluster.bindToCurrentProcess();
    cluster.addWorkerArguments(workerOptions.toArray(String[]::new));
    return cluster;
  }

  private void startWorkers() throws IOException, InterruptedException {
    for (String workerId : listWorkerIds()) {
      startWorker(workerId);
    }
  }

  private void startWorker(String workerId) throws IOException, InterruptedException {
    ProcessHandle process = cluster.startNode(workerId);
    Integer coreIndex = coreIndexesByWorker.get(workerId);
    if (coreIndex != null) {
      ProcessThrottle.pinProcess(process, coreIndex);
    }
    ProcessThrottle.throttleProcess(process, Objects.requireNonNull(speedsByWorker.get(workerId)));
  }

  private void stopNode(String nodeId, boolean withNotice) {
    ProcessHandle process = cluster.findProcess(nodeId).orElseThrow();
    var _ = withNotice ? process.destroy() : process.destroyForcibly();
    while (cluster.findProcess(nodeId).isPresent()) {
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private Outcome pollJob() {
    EstimateHistory estimates = new EstimateHistory();
    double heldSeconds = 0;
    double redundantSeconds = Double.NaN;
    double doublyRedundantSeconds = Double.NaN;
    for (double previousSeconds = 0; ; Futures.sleep(POLL_INTERVAL)) {
      JsonObject job = jobs.getJob(jobId);
      double seconds = getElapsedSeconds();
      if (!ACTIVE_STATES.contains(job.getString("state"))) {
        return new Outcome(
            job, seconds, heldSeconds, redundantSeconds, doublyRedundantSeconds, estimates);
      }
      heldSeconds += job.getString("state").equals("held") ? seconds - previousSeconds : 0;
      if (Double.isNaN(redundantSeconds) && countsAllRows(job, "redundant_rows")) {
        redundantSeconds = seconds;
      }
      if (Double.isNaN(doublyRedundantSeconds) && countsAllRows(job, "doubly_redundant_rows")) {
        doublyRedundantSeconds = seconds;
      }
      estimates.addStatus(seconds, job);
      previousSeconds = seconds;
    }
  }

  private static boolean countsAllRows(JsonObject job, String counterName) {
    if (!job.hasValue("stats")) {
      return false;
    }
    JsonObject statistics = job.getObject("stats");
    JsonObject counters = statistics.getObject("counters");
    return counters.hasValue(counterName)
        && counters.getLong(counterName) == statistics.getLong("row_count");
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
