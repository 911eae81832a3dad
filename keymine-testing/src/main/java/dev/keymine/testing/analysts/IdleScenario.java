package dev.keymine.testing.analysts;

import dev.keymine.testing.analysts.UserSession.TimedJob;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "idle",
    description = "Time jobs on 100,000 rows of 20 columns, each on a new snapshot.")
final class IdleScenario extends ClusterScenario {
  @Option(names = "--repeats", paramLabel = "N", description = "Default: 10.")
  int repeatCount = 10;

  @Override
  int getUserCount() {
    return 1;
  }

  @Override
  void runScenario(UserSession admin, List<UserSession> users, ExpectedResults expected) {
    AnalystTable table = workload.createSmallTable();
    List<TimedJob> jobs = new ArrayList<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      jobs.add(runCheckedJob(users.getFirst(), table, "small-" + repeat, expected));
      System.out.println(jobs.getLast().formatSummary());
    }
    System.out.println("idle: " + formatLatencies(jobs) + ", all results correct");
  }
}
