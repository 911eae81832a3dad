package dev.keymine.testing.analysts;

import dev.keymine.api.JobOptions;
import dev.keymine.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A measurement on a running cluster. After a failure, its users, snapshots and jobs remain. */
abstract class ClusterScenario implements Callable<Integer> {
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "An administrator's client.properties.")
  Path configFile = Path.of("");

  @Option(
      names = "--expected",
      required = true,
      paramLabel = "FILE",
      description = "The output of the reference command.")
  Path expectedFile = Path.of("");

  /** Makes the names of this run's users and snapshots unique. */
  private final String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);

  abstract int getUserCount();

  abstract void runScenario(UserSession admin, List<UserSession> users, ExpectedResults expected)
      throws IOException;

  @Override
  public Integer call() throws IOException {
    ExpectedResults expected = ExpectedResults.load(expectedFile);
    UserSession admin = new UserSession("admin", ClientConfig.load(configFile, null));
    List<UserSession> users =
        IntStream.range(0, getUserCount())
            .mapToObj(index -> admin.addUser(createName("analyst-" + index)))
            .toList();
    runScenario(admin, users, expected);
    users.forEach(user -> admin.send("DELETE", "users", user.name()));
    return 0;
  }

  String createName(String prefix) {
    return prefix + "." + runId;
  }

  /** Runs a job on a new snapshot of {@code table}, checks its result, and deletes both. */
  UserSession.TimedJob runCheckedJob(
      UserSession user, AnalystTable table, String namePrefix, ExpectedResults expected) {
    user.createSnapshot(createName(namePrefix), table.getPattern());
    UserSession.TimedJob job = user.runJob(createName(namePrefix), JobOptions.DEFAULT);
    user.checkResult(job.status(), expected.getDigest(table));
    user.deleteJobAndSnapshot(job.status());
    return job;
  }

  /** Formats the nearest-rank percentiles of the jobs' latencies. */
  static String formatLatencies(List<UserSession.TimedJob> jobs) {
    double[] seconds = jobs.stream().mapToDouble(UserSession.TimedJob::seconds).sorted().toArray();
    return "jobs=%d p50=%.2f s p95=%.2f s worst=%.2f s"
        .formatted(
            seconds.length,
            seconds[Math.ceilDiv(seconds.length, 2) - 1],
            seconds[Math.ceilDiv(seconds.length * 95, 100) - 1],
            seconds[seconds.length - 1]);
  }
}
