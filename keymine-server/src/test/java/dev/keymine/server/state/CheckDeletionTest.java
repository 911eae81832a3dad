package dev.keymine.server.state;

import static dev.keymine.server.state.SeriesSimulator.OWNER;
import static dev.keymine.server.state.SeriesSimulator.READER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RuleVerdict.Status;
import dev.keymine.server.state.SeriesSimulator.Check;
import dev.keymine.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of checks, also of release 0.3.0, changes no later {@code row_count_change}. */
class CheckDeletionTest {
  private static final int VERSION_COUNT = 9;

  private final SeriesSimulator series = new SeriesSimulator();

  @Test
  void keepsEveryVerdictAndAccessAfterDeletionsInAnyOrder() {
    int firstSeed = Integer.getInteger("keymine.firstSeed", 0);
    List<Integer> failedSeeds =
        IntStream.range(firstSeed, firstSeed + Integer.getInteger("keymine.seedCount", 2_000))
            .filter(seed -> !runRandomSeries(seed, true).equals(runRandomSeries(seed, false)))
            .boxed()
            .toList();
    for (int seed : failedSeeds) {
      assertThat(runRandomSeries(seed, true))
          .as("seed=%d, failedSeedCount=%d", seed, failedSeeds.size())
          .containsExactlyElementsOf(runRandomSeries(seed, false));
    }
    assertThat(failedSeeds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesWithAnAcceptedFailureAfterAPassOfOtherLimits(boolean deletesChecks) {
    createSnapshots(1_000, 500, 300, 300);
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(Check.create(OWNER, 2, "10%").withPrevious(2, null));
    series.runOlderCheck(Check.create(OWNER, 3, "60%"));
    series.deleteOlderSnapshot(1);
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 4, "10%")))
        .startsWith("FAILED against orders-v2");
    assertThat(series.runCheck(Check.create(OWNER, 4, "5%")))
        .startsWith("PASSED against orders-v3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsALossThatOnlyOtherLimitsHavePassed(boolean deletesChecks) {
    createSnapshots(2_000, 1_000, 500, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "60%"));
    series.runOlderCheck(Check.create(OWNER, 3, "60%"));
    series.runOlderCheck(Check.create(OWNER, 3, "10%"));
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 4, "10%")))
        .startsWith("FAILED against orders-v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresATruncatedSnapshotThatAnOlderFailureComparedWith(boolean deletesChecks) {
    createSnapshots(1_000, 500, 200, 500);
    series.runOlderCheck(Check.create(OWNER, 3, "10%"));
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 4, "10%")))
        .startsWith("FAILED against orders-v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsADeletedBaselineToEachUserWhoseReportHadIt(boolean deletesChecks) {
    createSnapshots(1_000, 500, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(Check.create(READER, 2, "10%"));
    series.deleteOlderSnapshot(1);
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 3, "10%")))
        .isEqualTo("FAILED against orders-v1, rowCount=1000, readers=[owner, admin]");
    assertThat(series.runCheck(Check.create(READER, 3, "10%")))
        .isEqualTo("FAILED against orders-v1, rowCount=1000, readers=[owner, reader, admin]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesADeletedBaselineFromOtherUsers(boolean deletesChecks) {
    createSnapshots(1_000, 500, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.deleteOlderSnapshot(1);
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 3, "10%"))).endsWith("readers=[owner, admin]");
    assertThat(series.runCheck(Check.create(READER, 3, "10%"))).startsWith("PERMISSION_DENIED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLatestLossAfterARepeatedCheckOfAnEarlierVersion(boolean deletesChecks) {
    createSnapshots(500, 100, 500, 1_000, 500, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(Check.create(OWNER, 5, "10%"));
    series.advanceClock();
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.deleteOlderSnapshot(4);
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 6, "10%")))
        .startsWith("FAILED against orders-v4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLatestLossAfterGrowthThatOnlyOtherLimitsHavePassed(boolean deletesChecks) {
    createSnapshots(500, 500, 1_000, 1_000, 500, 500);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("50%"), 0);
    series.runOlderCheck(Check.create(OWNER, 2, "20%"));
    series.runOlderCheck(new Check(OWNER, 3, bounded, Status.FAILED));
    series.advanceClock();
    series.runOlderCheck(Check.create(OWNER, 3, "20%"));
    series.runOlderCheck(Check.create(OWNER, 4, "20%"));
    series.runOlderCheck(new Check(OWNER, 5, bounded, Status.FAILED));
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(new Check(OWNER, 6, bounded, Status.FAILED)))
        .startsWith("FAILED against orders-v4");
  }

  @Test
  void keepsTheBaselineAfterGrowthWhenTheLossIsRepaired() {
    createSnapshots(500, 500, 1_000, 1_000, 500, 1_000, 500);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("50%"), 0);
    runOlderChecks(2, "20%");
    series.runOlderCheck(new Check(OWNER, 3, bounded, Status.FAILED));
    runOlderChecks(3, "20%");
    runOlderChecks(4, "20%");
    series.runOlderCheck(new Check(OWNER, 5, bounded, Status.FAILED));

    assertThat(series.runCheck(new Check(OWNER, 6, bounded, Status.FAILED)))
        .startsWith("PASSED against orders-v4");
    assertThat(series.runCheck(new Check(OWNER, 7, bounded, Status.FAILED)))
        .startsWith("FAILED against orders-v6");
  }

  @ParameterizedTest
  @CsvSource({"false, 500", "true, 500", "false, 100", "true, 100"})
  void keepsALossThatFailedOtherLimitsBetweenTwoOlderFailures(
      boolean deletesChecks, long sixthRowCount) {
    createSnapshots(1_000, 1_000, 500, 500, 500, sixthRowCount, 500, 1_000);
    series.runOlderCheck(Check.create(OWNER, 2, "60%"));
    runOlderChecks(3, "60%", "10%");
    runOlderChecks(4, "60%", "20%");
    runOlderChecks(5, "60%", "10%");
    deleteChecksIf(deletesChecks);

    for (int version : List.of(6, 7)) {
      assertThat(series.runCheck(Check.create(OWNER, version, "10%")))
          .startsWith("FAILED against orders-v2");
    }
    assertThat(series.runCheck(Check.create(OWNER, 8, "10%"))).startsWith("PASSED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALossThatFailedOtherLimitsBeforeTheFirstOlderFailure(boolean deletesChecks) {
    createSnapshots(1_000, 1_000, 500, 500, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "60%"));
    runOlderChecks(3, "60%", "20%");
    runOlderChecks(4, "60%", "10%");
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 5, "10%")))
        .startsWith("FAILED against orders-v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheFirstLossAfterAnOlderFailureThatComparedWithIt(boolean deletesChecks) {
    createSnapshots(1_000, 1_000, 500, 500, 400, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "60%"));
    runOlderChecks(3, "60%", "10%");
    runOlderChecks(4, "60%");
    runOlderChecks(5, "60%", "10%");
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 6, "10%")))
        .startsWith("FAILED against orders-v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAnOversizedSnapshotThatAnOlderFailureComparedWith(boolean deletesChecks) {
    createSnapshots(1_000, 1_000, 2_000, 1_000, 1_000);
    series.runOlderCheck(Check.create(OWNER, 2, "60%"));
    series.runOlderCheck(Check.create(OWNER, 4, "10%"));
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 5, "10%")))
        .startsWith("PASSED against orders-v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALossAgainstASnapshotThatFailedAnotherRule(boolean deletesChecks) {
    createSnapshots(1_000, 500, 500, 500);
    series.runOlderCheck(
        new Check(OWNER, 1, SeriesSimulator.createContract("10%", 2_000), Status.FAILED));
    series.runOlderCheck(
        new Check(OWNER, 2, SeriesSimulator.createContract("10%", 0), Status.WARNED));
    deleteChecksIf(deletesChecks);

    for (int version : List.of(3, 4)) {
      assertThat(series.runCheck(Check.create(OWNER, version, "10%")))
          .startsWith("FAILED against orders-v1");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsALossWhoseRepairBrokeTheOlderRule(boolean deletesChecks, boolean deletesSnapshot) {
    createSnapshots(1_000, 250, 1_000, 250, 250);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("50%"), 0);
    series.runOlderCheck(new Check(OWNER, 2, bounded, Status.WARNED));
    series.deleteOlderSnapshot(1);
    series.runOlderCheck(new Check(OWNER, 3, bounded, Status.WARNED));
    if (deletesSnapshot) {
      series.deleteOlderSnapshot(2);
    }
    deleteChecksIf(deletesChecks);

    for (int version : List.of(4, 5)) {
      assertThat(series.runCheck(new Check(OWNER, version, bounded, Status.WARNED)))
          .containsPattern("^WARNED against .*rowCount=1000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesARepairedLoadThatAnOlderFailureComparedWithTheLoss(boolean deletesChecks) {
    createSnapshots(1_000, 500, 1_000, 1_000, 500, 2_000);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 0);
    for (int version : List.of(2, 3)) {
      series.runOlderCheck(new Check(OWNER, version, bounded, Status.FAILED));
      series.advanceClock();
      runOlderChecks(version, "60%");
    }
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(new Check(OWNER, 4, bounded, Status.FAILED)))
        .startsWith("PASSED against orders-v3");
    for (int version : List.of(5, 6)) {
      assertThat(series.runCheck(new Check(OWNER, version, bounded, Status.FAILED)))
          .startsWith("FAILED against orders-v4");
    }
  }

  /** The repair of a load that was too large has the form of a loss. */
  @Test
  @ExpectedFailure(bug = "W106", message = "FAILED against orders-v2")
  void passesARepairedLoadAfterAnOlderLoadThatWasTooLarge() {
    createSnapshots(1_000, 2_000, 1_000, 1_000);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 0);
    for (int version : List.of(2, 3)) {
      series.runOlderCheck(new Check(OWNER, version, bounded, Status.FAILED));
      series.advanceClock();
      runOlderChecks(version, "60%");
    }

    assertThat(series.runCheck(new Check(OWNER, 4, bounded, Status.FAILED))).startsWith("PASSED");
  }

  @Test
  void failsANewLossAfterTheRepairOfTwoOlderLosses() {
    createSnapshots(1_000, 700, 400, 1_000, 1_000, 400);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 0);
    for (int version : List.of(2, 3, 4)) {
      series.runOlderCheck(new Check(OWNER, version, bounded, Status.FAILED));
      series.advanceClock();
      runOlderChecks(version, "60%");
    }

    assertThat(series.runCheck(new Check(OWNER, 5, bounded, Status.FAILED))).startsWith("PASSED");
    assertThat(series.runCheck(new Check(OWNER, 6, bounded, Status.FAILED))).startsWith("FAILED");
  }

  @Test
  void keepsALossAfterTwoIncreasesThatBrokeTheOlderRule() {
    createSnapshots(250, 500, 1_000, 1_000, 250);
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 0);
    runOlderChecks(1, "60%");
    for (int version : List.of(2, 3)) {
      series.runOlderCheck(new Check(OWNER, version, bounded, Status.FAILED));
      series.advanceClock();
      runOlderChecks(version, "60%");
    }

    for (int version : List.of(4, 5)) {
      assertThat(series.runCheck(new Check(OWNER, version, bounded, Status.FAILED)))
          .startsWith("FAILED against orders-v2");
    }
  }

  @Test
  void keepsTheAlertAfterAPartialRepairOfAnOlderLoss() {
    createSnapshots(1_000, 250, 500, 500);
    runOlderChecks(1, "60%");
    Contract bounded = SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 0);
    series.runOlderCheck(
        new Check(
            OWNER,
            2,
            SeriesSimulator.createContract("10%", new ErrorLimit("20%"), 2_000),
            Status.WARNED));
    series.deleteOlderSnapshot(1);
    series.runOlderCheck(new Check(OWNER, 3, bounded, Status.WARNED));

    assertThat(series.runCheck(new Check(OWNER, 4, bounded, Status.WARNED))).startsWith("WARNED");
  }

  @Test
  @ExpectedFailure(bug = "W106", message = "PASSED against orders-v2")
  void keepsALossAfterAnOlderCheckThatSkippedTheRule() {
    createSnapshots(500, 250, 250);
    runOlderChecks(1, "10%");
    runOlderChecks(2, "60%", "20%");

    assertThat(series.runCheck(Check.create(OWNER, 3, "10%")))
        .startsWith("FAILED against orders-v1");
  }

  @Test
  void countsAPassOfOtherLimitsAfterTheFirstOlderFailure() {
    createSnapshots(500, 100, 2_000, 1_000, 500);
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(Check.create(OWNER, 4, "60%"));
    series.runOlderCheck(Check.create(OWNER, 4, "1%").withPrevious(null, 2_000L));
    series.deleteOlderSnapshot(3);

    assertThat(series.runCheck(Check.create(OWNER, 5, "10%")))
        .startsWith("FAILED against orders-v4");
  }

  @Test
  void ignoresALostReportOfOtherLimitsAfterALaterPass() {
    createSnapshots(1_000, 950, 990, 991);
    String jobId = series.runOlderCheck(Check.create(OWNER, 2, "1%"));
    assertThat(series.runCheck(Check.create(OWNER, 3, "10%"))).startsWith("PASSED");
    series.deleteReport(jobId);

    for (String limit : List.of("10%", "20%")) {
      assertThat(series.runCheck(Check.create(OWNER, 4, limit)))
          .startsWith("PASSED against orders-v3");
    }
  }

  @Test
  void namesTheJobOfALostReportThatMayHaveTheBaseline() {
    createSnapshots(1_000, 500, 500);
    String jobId = series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.deleteReport(jobId);
    Check check = Check.create(OWNER, 3, "10%");

    assertThat(series.runCheck(check)).startsWith("CONFLICT").endsWith("delete job " + jobId);
    series.deleteJob(jobId);
    assertThat(series.runCheck(check)).startsWith("FAILED against orders-v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePassOfACheckThatAnEqualJobCompleted(boolean deletesChecks) {
    createSnapshots(500, 500, 1_000, 500);
    assertThat(series.runCheck(Check.create(OWNER, 2, "10%"))).startsWith("PASSED");
    series.submitCheck(Check.create(OWNER, 3, "10%").withPrevious(null, 1_000L));
    assertThat(series.runCheck(Check.create(READER, 3, "10%").withPrevious(null, 1_000L)))
        .startsWith("PASSED");
    deleteChecksIf(deletesChecks);

    assertThat(series.runCheck(Check.create(OWNER, 4, "10%")))
        .startsWith("FAILED against orders-v3");
  }

  private void createSnapshots(long... rowCounts) {
    for (int i = 0; i < rowCounts.length; i++) {
      series.createSnapshot(i + 1, rowCounts[i]);
    }
  }

  private void runOlderChecks(int version, String... maxDecreases) {
    for (String maxDecrease : maxDecreases) {
      series.runOlderCheck(Check.create(OWNER, version, maxDecrease));
      series.advanceClock();
    }
  }

  /** Deletes the newest first, as {@code prune} does. */
  private void deleteChecksIf(boolean deletesChecks) {
    if (deletesChecks) {
      series.listJobIds().reversed().forEach(series::deleteJob);
    }
  }

  /** Returns the outcome of each check after the upgrade. */
  private static List<String> runRandomSeries(int seed, boolean deletesChecks) {
    Random random = new Random(seed);
    Random deletionRandom = new Random(random.nextLong());
    SeriesSimulator simulator = new SeriesSimulator();
    List<String> outcomes = new ArrayList<>();
    int olderVersionCount = random.nextInt(2, VERSION_COUNT - 1);
    for (int latest = 1; latest <= VERSION_COUNT; latest++) {
      boolean isUpgraded = latest > olderVersionCount;
      simulator.createSnapshot(latest, selectRowCount(random));
      for (int i = random.nextInt(5); i > 0; i--) {
        if (isUpgraded && deletesChecks) {
          deleteRandomChecks(simulator, deletionRandom);
        }
        Check check = createRandomCheck(simulator, random, latest);
        if (isUpgraded) {
          String outcome = simulator.runCheck(check);
          assertThat(outcome)
              .as("seed=%d", seed)
              .containsPattern("^PERMISSION_DENIED|readers=.*" + check.user().name());
          outcomes.add(outcome);
        } else {
          simulator.runOlderCheck(check);
        }
        if (random.nextInt(4) > 0) {
          simulator.advanceClock();
        }
      }
      if (random.nextInt(3) > 0) {
        int version = random.nextInt(Math.max(1, latest - 2), latest + 1);
        if (isUpgraded) {
          simulator.deleteSnapshot(version);
        } else {
          simulator.deleteOlderSnapshot(version);
        }
        if (random.nextInt(4) == 0) {
          simulator.createSnapshot(version, selectRowCount(random));
        }
      }
    }
    return outcomes;
  }

  private static void deleteRandomChecks(SeriesSimulator simulator, Random random) {
    List<String> jobIds = new ArrayList<>(simulator.listJobIds());
    Collections.shuffle(jobIds, random);
    jobIds.subList(0, random.nextInt(jobIds.size() + 1)).forEach(simulator::deleteJob);
    if (random.nextInt(4) == 0) {
      simulator.restartFromRaftSnapshot();
    }
  }

  private static Check createRandomCheck(SeriesSimulator simulator, Random random, int latest) {
    List<Integer> versions =
        IntStream.rangeClosed(1, latest).filter(simulator::hasSnapshot).boxed().toList();
    Check check =
        new Check(
            random.nextInt(3) == 0 ? OWNER : selectElement(random, SeriesSimulator.USERS),
            random.nextInt(4) > 0 ? latest : selectElement(random, versions),
            SeriesSimulator.createContract(
                selectElement(random, List.of("1%", "10%", "10%", "10%", "60%")),
                random.nextInt(5) == 0 ? 900 : 0),
            random.nextInt(5) == 0 ? Status.WARNED : Status.FAILED);
    return switch (random.nextInt(15)) {
      case 0 -> check.withPrevious(check.version(), null);
      case 1 -> check.withPrevious(selectElement(random, versions), null);
      case 2 -> check.withPrevious(null, selectRowCount(random));
      default -> check;
    };
  }

  private static long selectRowCount(Random random) {
    return selectElement(random, List.of(100L, 300L, 500L, 500L, 880L, 950L, 1_000L, 2_000L));
  }

  private static <T> T selectElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
