package dev.keymine.testing.analysts;

import dev.keymine.api.JobOptions;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.common.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "soak",
    description =
        "Print each node's resources before and after rounds of 2,000 jobs. Every tenth job is cancelled.")
final class SoakScenario extends ClusterScenario {
  private static final int USER_COUNT = 8;
  private static final int CANCELLATION_PERIOD = 10;
  private static final int MAX_CANCELLATION_DELAY_MILLIS = 300;

  /** Longer than the idle timeout of connections and of the coordinators' thread pools. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(75);

  /** How long a worker remembers the epoch of a finished job. */
  private static final Duration TOMBSTONE_TIME = Duration.ofMinutes(10);

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "As for keymine cluster start.")
  Path clusterDirectory = Path.of("");

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs in a round. Default: 2000.")
  int jobCount = 2_000;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Default: 2, since the first also fills lazy pools.")
  int roundCount = 2;

  @Override
  int getUserCount() {
    return USER_COUNT;
  }

  @Override
  void runScenario(UserSession admin, List<UserSession> users, ExpectedResults expected)
      throws IOException {
    List<AnalystTable> tables = workload.listMixedTables().reversed().subList(0, USER_COUNT);
    printUsage(0);
    for (int round = 1; round <= roundCount; round++) {
      Futures.mapConcurrently(
          IntStream.range(0, jobCount).boxed().toList(),
          USER_COUNT,
          index -> {
            UserSession user = users.get(index % USER_COUNT);
            AnalystTable table = tables.get(index % USER_COUNT);
            if (index % CANCELLATION_PERIOD == 0) {
              runCancelledJob(user, table, index);
            } else {
              runCheckedJob(user, table, "soak-" + index, expected);
            }
            return index;
          });
      Futures.sleep(SETTLING_TIME);
      printUsage(round * jobCount);
    }
    Futures.sleep(TOMBSTONE_TIME);
    System.out.println("after the workers have forgotten the finished jobs:");
    printUsage(roundCount * jobCount);
  }

  private void runCancelledJob(UserSession user, AnalystTable table, int index) {
    String snapshotName = createName("soak-" + index);
    user.createSnapshot(snapshotName, table.getPattern());
    String jobId = user.submitJob(snapshotName, JobOptions.DEFAULT);
    Futures.sleep(Duration.ofMillis(index % MAX_CANCELLATION_DELAY_MILLIS));
    user.deleteJobAndSnapshot(user.send("POST", "jobs", jobId, "cancel"));
  }

  private void printUsage(int finishedCount) throws IOException {
    for (LocalCluster.Node node : LocalCluster.open(clusterDirectory).listNodes()) {
      System.out.printf(
          "after %5d jobs %-14s %s%n",
          finishedCount, node.id(), NodeFootprint.measureUsage(node).formatColumns());
    }
  }
}
