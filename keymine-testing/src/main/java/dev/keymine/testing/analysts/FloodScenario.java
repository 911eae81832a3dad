package dev.keymine.testing.analysts;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.testing.analysts.UserSession.TimedJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
    name = "flood",
    description =
        "Time one user's small jobs beside another's 500 jobs, and beside a 200-column search.")
final class FloodScenario extends ClusterScenario {
  private static final int BACKLOG_JOB_COUNT = 500;
  private static final int PROBE_COUNT = 5;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  @Override
  int getUserCount() {
    return 2;
  }

  @Override
  void runScenario(UserSession admin, List<UserSession> users, ExpectedResults expected) {
    UserSession analyst = users.getFirst();
    measureLatency("alone", analyst, expected);
    measureBesideJobs(analyst, users.getLast(), workload.createWideTable(), 1, expected);
    measureBesideJobs(
        analyst, users.getLast(), workload.createWideTable(), BACKLOG_JOB_COUNT, expected);
  }

  private void measureBesideJobs(
      UserSession analyst,
      UserSession other,
      AnalystTable table,
      int jobCount,
      ExpectedResults expected) {
    String snapshotName = createName("load");
    other.createSnapshot(snapshotName, table.getPattern());
    List<String> jobIds =
        Stream.generate(() -> other.submitJob(snapshotName, JobOptions.DEFAULT))
            .limit(jobCount)
            .toList();
    measureLatency("beside %d jobs on %s".formatted(jobCount, table.name()), analyst, expected);
    // In reverse order, so that no queued job starts in the slot of a cancelled one.
    long cancelledCount =
        jobIds.reversed().stream()
            .filter(jobId ->
                other.send("POST", "jobs", jobId, "cancel").getString("state").equals("cancelled"))
            .count();
    System.out.printf("  %d of those jobs were still unfinished%n", cancelledCount);
    jobIds.forEach(jobId -> other.send("DELETE", "jobs", jobId));
    other.send("DELETE", "snapshots", snapshotName);
  }

  private void measureLatency(String label, UserSession analyst, ExpectedResults expected) {
    List<TimedJob> jobs = new ArrayList<>();
    for (int i = 0; i < PROBE_COUNT; i++) {
      Futures.sleep(PROBE_INTERVAL);
      jobs.add(runCheckedJob(analyst, workload.createSmallTable(), "probe", expected));
    }
    System.out.println(label + ": " + formatLatencies(jobs) + ", all results correct");
  }
}
