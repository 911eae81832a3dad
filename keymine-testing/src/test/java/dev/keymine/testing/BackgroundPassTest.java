package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.FindMinorityRows;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.ResultTooLargeException;
import dev.keymine.testing.FaultyNetwork.Message;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A bounded pass that cannot finish beside the pivots is repeated alone, and a new driver resumes
 * it. {@link FaultPropertyTest} has the passes under faults.
 */
@ChecksThreadLeaks
class BackgroundPassTest extends SnapshotTestBase {
  private static final int COLUMN_COUNT = 14;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** The counter {@code bands} while the first main pass and its background pass run. */
  private static final int OVERLAPPING_PASS_COUNT = 2;

  private final SearchConfig.Builder config =
      SearchConfig.builder()
          .setSampleRowCount(64)
          .setShortJobWorkPerThread(0)
          .setMaxWaveBytes(2048)
          .setShuffleMode(SearchConfig.ShuffleMode.WIDE);

  BackgroundPassTest() {
    super(createTable());
  }

  @Test
  void repeatsThePassAloneWhenATimeoutEndsThePivots() throws IOException {
    AtomicLong clockNanos = new AtomicLong();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof CheckCandidates) {
        clockNanos.set(TIMEOUT.toNanos() / 10 * 8);
      }
      if (message.request() instanceof CheckCandidates
          || message.request() instanceof ValidateRows) {
        FaultyCluster.waitUntil(
            "no passes overlap", () -> cluster.getCounter("bands") != OVERLAPPING_PASS_COUNT);
      }
      return cluster.network.deliverMessage(message);
    });

    checkJob(TIMEOUT, config.setNanoClock(clockNanos::get).build());
  }

  @Test
  void endsThePivotsEarlyWhenTheCandidatesOfThePassDoNotFit() throws IOException {
    cluster.network.setInterceptor(this::delayPivotsUntilFailure);

    checkJob(Duration.ZERO, config.setMaxBatchSize(4).build());
  }

  @Test
  void decidesTheNearRulesAloneWhenTheyExceedTheMemoryOfThePass() throws IOException {
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof FindMinorityRows && !hasFailed.getAndSet(true)) {
        throw new ResultTooLargeException();
      }
      return delayPivotsUntilFailure(message);
    });

    JobOutcome outcome = checkJob(Duration.ZERO, config.setMinNearRuleRowCount(0).build());

    assertThat(outcome.statistics().counters()).containsKey("near_rule_scans");
  }

  @Test
  void searchesInTheBackgroundAfterALevelThatAnEarlierDriverFinished() throws IOException {
    CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "first");
    // The first driver takes the table for a small one, and so inserts single levels.
    SearchConfig largeConfig = config.build();
    config.setShortJobWorkPerThread(45_000).setCheckpointInterval(Duration.ZERO);
    var _ = cluster.runJob(DRIVER_ID, createTag("first", 1), snapshot, 0, config.build());
    recorder.listCheckpoints().stream()
        .filter(checkpoint -> checkpoint.decodeCheckpoint().finished().level() == 2)
        .findFirst()
        .orElseThrow()
        .storeOnWorker(cluster, DRIVER_ID, createTag("job", 1));
    List<JobOutcome> interimOutcomes = new CopyOnWriteArrayList<>();
    cluster.network.setInterceptor(
        new PivotBlocker(
            cluster,
            () -> {
              interimOutcomes.addAll(cluster.takeInterimOutcomes());
              return interimOutcomes.stream()
                  .anyMatch(interim -> interim.result().checkedLevel() == 4);
            }));

    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, createTag("job", 2), snapshot, TIMEOUT.toMillis(), largeConfig);

    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(listExpectedItems(COLUMN_COUNT));
    assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
    assertThat(interimOutcomes)
        .filteredOn(interim -> interim.result().checkedLevel() == 4)
        .map(interim -> EngineScenario.listItems(interim.result()))
        .containsOnly(listExpectedItems(4));
  }

  private Object delayPivotsUntilFailure(Message message) {
    if (message.request() instanceof ValidateRows) {
      FaultyCluster.waitUntil(
          "the background pass has failed",
          () ->
              cluster.getCounter("bands") != OVERLAPPING_PASS_COUNT
                  || cluster.getCounter("unfinished_background_passes") > 0);
    }
    return cluster.network.deliverMessage(message);
  }

  private List<String> listExpectedItems(int level) throws IOException {
    return EngineScenario.listLevels(
        ReferenceProfiler.profileTable(table.rows(), table.listColumns(), false), level);
  }

  private JobOutcome checkJob(Duration timeout, SearchConfig searchConfig) throws IOException {
    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, timeout.toMillis(), searchConfig);

    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(listExpectedItems(COLUMN_COUNT));
    assertThat(outcome.statistics().counters())
        .containsEntry("bands", OVERLAPPING_PASS_COUNT + 2L)
        .containsEntry("unfinished_background_passes", 1L);
    JobOutcome interim =
        cluster.takeInterimOutcomes().stream()
            .filter(candidate -> candidate.result().checkedLevel() > 1)
            .findFirst()
            .orElseThrow();
    assertThat(interim.result().checkedLevel()).isEqualTo(4);
    assertThat(EngineScenario.listItems(interim.result())).isEqualTo(listExpectedItems(4));
    cluster.assertNothingLeaked(snapshot);
    return outcome;
  }

  /** The first column determines the second, except in row 0. */
  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    return new RandomTable(
        COLUMN_COUNT,
        IntStream.range(0, 300)
            .mapToObj(row -> {
              int[] values = random.ints(COLUMN_COUNT, 0, 16).toArray();
              values[1] = row == 0 ? -1 : values[0] % 4;
              return Arrays.stream(values).mapToObj(Integer::toString).toList();
            })
            .toList());
  }
}
