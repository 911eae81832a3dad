package dev.keymine.testing.analysts;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.testing.analysts.UserSession.TimedJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "mixed",
    description = "Submit 50 jobs from 20 users at once, during the nightly job.")
final class MixedScenario extends ClusterScenario {
  private static final int USER_COUNT = 20;
  private static final int SNAPSHOT_CONCURRENCY = 8;

  @ArgGroup(exclusive = false)
  @Nullable NightlyOptions nightly;

  static final class NightlyOptions {
    @Option(
        names = "--nightly",
        required = true,
        paramLabel = "GLOB",
        description = "The nightly table. Default: no nightly job.")
    String pattern = "";

    @Option(
        names = "--nightly-expected",
        required = true,
        paramLabel = "FILE",
        description = "Its result in canonical format.")
    Path expectedFile = Path.of("");

    @Option(names = "--nightly-only", description = "Run the nightly job alone.")
    boolean alone;

    @Option(
        names = "--delay",
        paramLabel = "SECONDS",
        description = "From the nightly job's start to the 50 submits. Default: 0.")
    double delaySeconds;
  }

  @Override
  int getUserCount() {
    return nightly != null && nightly.alone ? 0 : USER_COUNT;
  }

  @Override
  void runScenario(UserSession admin, List<UserSession> users, ExpectedResults expected)
      throws IOException {
    List<AnalystTable> tables = users.isEmpty() ? List.of() : workload.listMixedTables();
    List<String> digests = tables.stream().map(expected::getDigest).toList();
    String nightlyDigest =
        nightly == null
            ? ""
            : ExpectedResults.computeDigest(Files.readAllBytes(nightly.expectedFile));
    List<Integer> indexes = IntStream.range(0, tables.size()).boxed().toList();
    long setupNanos = System.nanoTime();
    List<String> snapshotNames =
        Futures.mapConcurrently(
            indexes,
            SNAPSHOT_CONCURRENCY,
            index -> {
              String snapshotName = createName(tables.get(index).name());
              users
                  .get(index % USER_COUNT)
                  .createSnapshot(snapshotName, tables.get(index).getPattern());
              return snapshotName;
            });
    System.out.printf(
        "created %d snapshots in %.1f s%n", tables.size(), UserSession.measureSeconds(setupNanos));

    List<TimedJob> jobs;
    TimedJob nightlyJob = null;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<TimedJob> nightlyRun = null;
      if (nightly != null) {
        String pattern = nightly.pattern;
        nightlyRun = executor.submit(() -> runNightlyJob(admin, pattern));
        Futures.sleep(Duration.ofMillis(Math.round(nightly.delaySeconds * 1000)));
      }
      System.out.printf("submitting %d jobs%n", tables.size());
      jobs =
          Futures.mapConcurrently(
              indexes,
              indexes.size(),
              index ->
                  users
                      .get(index % USER_COUNT)
                      .runJob(snapshotNames.get(index), JobOptions.DEFAULT));
      if (nightlyRun != null) {
        if (nightlyRun.isDone()) {
          System.out.println("the nightly job ended before the last analyst's job");
        }
        nightlyJob = Futures.await(nightlyRun);
      }
    }

    jobs.forEach(job -> System.out.println(job.formatSummary()));
    for (int index : indexes) {
      admin.checkResult(jobs.get(index).status(), digests.get(index));
      admin.deleteJobAndSnapshot(jobs.get(index).status());
    }
    if (nightlyJob != null) {
      System.out.println(nightlyJob.formatSummary());
      admin.checkResult(nightlyJob.status(), nightlyDigest);
      admin.deleteJobAndSnapshot(nightlyJob.status());
      System.out.printf(
          "nightly: %.2f s from snapshot create to complete, result correct%n",
          nightlyJob.seconds());
    }
    if (!jobs.isEmpty()) {
      System.out.println("analysts: " + formatLatencies(jobs) + ", all results correct");
    }
  }

  private TimedJob runNightlyJob(UserSession admin, String pattern) {
    String snapshotName = createName("nightly");
    long startNanos = System.nanoTime();
    admin.createSnapshot(snapshotName, pattern);
    System.out.printf("nightly snapshot: %.2f s%n", UserSession.measureSeconds(startNanos));
    TimedJob job = admin.runJob(snapshotName, UserSession.createOptions(JobOptions.Priority.HIGH));
    return new TimedJob(job.status(), UserSession.measureSeconds(startNanos));
  }
}
