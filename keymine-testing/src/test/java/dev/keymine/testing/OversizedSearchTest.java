package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.result.ResultRequests;
import dev.keymine.engine.search.CheckpointEntry;
import dev.keymine.engine.search.FinishedSteps;
import dev.keymine.engine.search.SearchFacts;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyCluster.Resources;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.workload.Shape;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches whose agree sets exceed the driver's memory, or whose result exceeds any disk. */
@Timeout(300)
class OversizedSearchTest {
  /** The number of agree sets of one word that fit {@link #SMALL_DRIVER}. */
  private static final int MAX_SET_COUNT = 400;

  private static final Resources SMALL_DRIVER = new Resources(64 << 20, Long.MAX_VALUE, 16_000);
  private static final SearchConfig CONFIG =
      NearMissTable.createConfigBuilder(SearchConfig.ShuffleMode.CHEAPEST, 512).build();

  @TempDir Path directory;
  private FaultyCluster cluster;
  private Snapshot snapshot;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void endsWithTheLowLevelsIfNoDiskHoldsTheResult() throws IOException {
    startCluster(createTableOfTriples(30), Resources.DEFAULT);

    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, SearchConfig.DEFAULT);

    assertThat(outcome.formatPartialReason())
        .as("the reason for a result of 3^30 keys")
        .isEqualTo("result_too_large");
    assertThat(outcome.result().checkedLevel()).isEqualTo(6);
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(90);
  }

  @Test
  void endsWithoutATimeoutOnTheEventsShape() throws IOException {
    cluster = new FaultyCluster(directory, 1, new Resources(1 << 29, Long.MAX_VALUE, 1 << 28));
    Shape events =
        Shape.ALL.stream()
            .filter(shape -> shape.getName().equals("events"))
            .findFirst()
            .orElseThrow();
    events.writeCsv(cluster.getShardFile(DRIVER_ID, 0), events.getDefaultRowCount(), 1);
    snapshot = cluster.createSnapshot("snapshot");

    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, SearchConfig.DEFAULT);

    assertThat(outcome.formatPartialReason())
        .as("the reason for trillions of dependencies")
        .isEqualTo("result_too_large");
  }

  @Test
  void listsTheLowLevelsAfterTheListingOfAllLevelsHasFailed() throws IOException {
    startCluster(createTableOfTriples(30), Resources.DEFAULT);
    // This comes before the interim enumeration has started.
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ResultRequests.EnumerateRegion request
          && request.region().maxSize() > 6) {
        throw new KeymineException(ErrorCode.DISK_FULL, "Injected failure");
      }
      return cluster.network.deliverMessage(message);
    });
    SearchConfig config = SearchConfig.builder().setMaxRegionItemCount(1000).build();

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, config);

    assertThat(outcome.formatPartialReason()).isEqualTo("disk_full");
    assertThat(outcome.result().checkedLevel()).isEqualTo(6);
    // Any two columns of a triple determine the third.
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(90);
  }

  /** Within the delay of level 2, the forecast of the failed listing would find it too large. */
  @Test
  void listsTheLowLevelsWithoutTheForecastOfTheFailedListing() throws IOException {
    startCluster(createTableOfTriples(30), Resources.DEFAULT);
    AtomicBoolean hasFailed = new AtomicBoolean();
    AtomicBoolean hasDelayed = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ResultRequests.EnumerateRegion request) {
        if (request.region().maxSize() > 6) {
          hasFailed.set(true);
          throw new KeymineException(ErrorCode.DISK_FULL, "Injected failure");
        }
        if (hasFailed.get() && !hasDelayed.getAndSet(true)) {
          Futures.sleep(Duration.ofSeconds(8));
        }
      }
      return cluster.network.deliverMessage(message);
    });
    // The driver would list a larger region itself.
    SearchConfig config = SearchConfig.builder().setMaxRegionItemCount(16).build();

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, config);

    assertThat(hasDelayed).isTrue();
    assertThat(outcome.formatPartialReason()).isEqualTo("disk_full");
    assertThat(outcome.result().checkedLevel()).isEqualTo(6);
  }

  /**
   * The job resumes from a finished search. Its clock reaches half of the timeout in the listing of
   * all levels, and the timeout once level 7 is listed.
   */
  @ParameterizedTest
  @CsvSource({"18, timeout", "21, result_too_large"})
  void listsSingleLevelsOfAPackedCoverUntilItsTimeout(int tripleCount, String expectedReason)
      throws IOException {
    RandomTable table = createTableOfTriples(tripleCount);
    int setCount = 3 * tripleCount;
    // The driver can unpack all agree sets but three.
    startCluster(table, new Resources(8 << 20, Long.MAX_VALUE, 40L * (setCount - 3)));
    saveCheckpoint(table, createUnmergedSpace(table.columnCount()), setCount, PairRegion.UNLIMITED);
    AtomicLong clockMillis = new AtomicLong();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ResultRequests.EnumerateRegion request
          && request.region().maxSize() > 6
          && expectedReason.equals("timeout")) {
        clockMillis.compareAndSet(0, 500);
      }
      return cluster.network.deliverMessage(message);
    });
    SearchConfig config =
        SearchConfig.builder()
            .setMaxRegionItemCount(1000)
            .setMaxUnpackedSetCount(8)
            .setNanoClock(() ->
                Duration.ofMillis(cluster.getCheckedLevel() > 6 ? 1000 : clockMillis.get())
                    .toNanos())
            .build();

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("resumed", 2), snapshot, 1000, config);

    assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
    assertThat(outcome.formatPartialReason()).isEqualTo(expectedReason);
    assertThat(outcome.result().checkedLevel()).isGreaterThan(6);
    assertThat(EngineScenario.listItems(outcome.result())).hasSize(setCount);
  }

  /**
   * The job resumes from a finished search. Its clock starts with the listing, and reaches the
   * timeout before that has a forecast, which takes a second.
   */
  @Test
  @ExpectedFailure(bug = "H41", message = "the checked level at the timeout")
  void keepsTheLowLevelsAtATimeoutInTheListingOfAPackedCover() throws IOException {
    RandomTable table = createTableOfTriples(18);
    // The driver can unpack 51 of the 54 agree sets.
    startCluster(table, new Resources(64 << 20, Long.MAX_VALUE, 40 * 51));
    saveCheckpoint(table, createUnmergedSpace(table.columnCount()), 54, PairRegion.UNLIMITED);
    AtomicReference<Long> startNanos = new AtomicReference<>();
    SearchConfig config =
        SearchConfig.builder()
            .setMaxRegionItemCount(1000)
            .setMaxUnpackedSetCount(8)
            .setNanoClock(() -> {
              if (cluster.getCounter("kept_sets") == 0) {
                return 0;
              }
              startNanos.compareAndSet(null, System.nanoTime());
              return System.nanoTime() - startNanos.get();
            })
            .build();

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("resumed", 2), snapshot, 200, config);

    assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
    assertThat(outcome.formatPartialReason()).isEqualTo("timeout");
    assertThat(outcome.result().checkedLevel())
        .as("the checked level at the timeout")
        .isGreaterThan(1);
  }

  @Test
  void findsThreeKeysForEachTriple() throws IOException {
    startCluster(createTableOfTriples(5), Resources.DEFAULT);

    JobOutcome outcome =
        cluster.runJob(DRIVER_ID, createTag("job", 1), snapshot, 0, SearchConfig.DEFAULT);

    assertThat(EngineScenario.listItems(outcome.result()))
        .filteredOn(line -> Item.parse(line).isKey())
        .hasSize(Math.powExact(3, 5));
  }

  @Test
  void startsAgainIfTheCheckpointExceedsTheDriversMemory() throws IOException {
    assertResumedJobKeepsLevels(MAX_SET_COUNT + 20, /* maxLhs= */ -1);
  }

  @Test
  void reachesTheSameLevelFromACheckpointThatFillsTheDriversMemory() throws IOException {
    assertResumedJobKeepsLevels(MAX_SET_COUNT, /* maxLhs= */ -1);
  }

  @Test
  void dropsTheSetsOfTheCheckpointIfItsFirstPassIsASingleLevel() throws IOException {
    assertResumedJobKeepsLevels(MAX_SET_COUNT, /* maxLhs= */ 3);
  }

  /**
   * The checkpoint claims a level that single levels do not reach. The first pivots overflow the
   * memory while it is being listed.
   */
  @Test
  void keepsTheRestoredLevelIfThePivotsOverflowDuringItsListing() throws IOException {
    int restoredLevel = 5;
    RandomTable table = RandomTable.createUniform(new SplittableRandom(1), 21, 40, 3);
    startCluster(table, SMALL_DRIVER);
    saveCheckpoint(table, createUnmergedSpace(table.columnCount()), MAX_SET_COUNT, restoredLevel);
    AtomicBoolean hasDelayed = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof ResultRequests.EnumerateRegion
          && !hasDelayed.getAndSet(true)) {
        Futures.sleep(Duration.ofSeconds(3));
      }
      return cluster.network.deliverMessage(message);
    });
    SearchConfig config =
        SearchConfig.builder()
            .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
            .setMaxRegionItemCount(16)
            .setStragglerMargin(Duration.ofDays(1))
            .build();

    JobOutcome outcome = cluster.runJob(DRIVER_ID, createTag("resumed", 2), snapshot, 0, config);

    assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
    assertThat(outcome.formatPartialReason()).isEqualTo("result_too_large");
    assertThat(outcome.result().checkedLevel()).isEqualTo(restoredLevel);
  }

  /** Compares a job that resumes from {@code setCount} agree sets with one that has no fault. */
  private void assertResumedJobKeepsLevels(int setCount, int maxLhs) throws IOException {
    String expectedReason = maxLhs < 0 ? "result_too_large" : "max_lhs";
    SplittableRandom random = new SplittableRandom(1);
    RandomTable table = RandomTable.createUniform(random, 21, 40, 3);
    startCluster(table, SMALL_DRIVER);
    CheckpointRecorder recorder = CheckpointRecorder.startRecording(cluster, "first");
    JobOutcome expected =
        cluster.runJob(DRIVER_ID, createTag("first", 1), snapshot, 0, maxLhs, CONFIG);
    assertThat(expected.formatPartialReason()).isEqualTo(expectedReason);
    SearchFacts facts = recorder.listCheckpoints().getLast().decodeCheckpoint().facts();
    assertThat(facts.hasReducedColumns()).isTrue();
    saveCheckpoint(table, facts.space(), setCount, Math.max(1, maxLhs - 1));

    JobOutcome resumed =
        cluster.runJob(DRIVER_ID, createTag("resumed", 2), snapshot, 0, maxLhs, CONFIG);

    assertThat(resumed.formatPartialReason()).isEqualTo(expectedReason);
    int level = resumed.result().checkedLevel();
    assertThat(EngineScenario.listItems(resumed.result()))
        .isEqualTo(
            NearMissTable.listExpectedItems(table).stream()
                .filter(line -> Item.parse(line).lhs().size() <= level)
                .toList());
    assertThat(level)
        .as("the checked level of the resumed job")
        .isEqualTo(expected.result().checkedLevel());
  }

  /** Stores a checkpoint of the main pass with the {@code setCount} smallest maximal agree sets. */
  private void saveCheckpoint(RandomTable table, SearchSpace space, int setCount, int level) {
    Set<Long> agreeSets = new TreeSet<>();
    for (int i = 0; i < table.rows().size(); i++) {
      for (List<String> other : table.rows().subList(0, i)) {
        agreeSets.add(computeAgreeSet(space, table.rows().get(i), other));
      }
    }
    long[] maximalSets =
        agreeSets.stream()
            .filter(set -> isMaximalForSomeRhs(set, agreeSets))
            .sorted(Comparator.comparingInt(Long::bitCount))
            .limit(setCount)
            .mapToLong(Long::longValue)
            .toArray();
    assertThat(maximalSets).hasSize(setCount);
    PackedSets sets = PackedSets.packSets(new long[][] {maximalSets}, new SequentialCompute());
    SavedCheckpoint.ofEntries(
            new CheckpointEntry.Sets(sets, /* compacted= */ true),
            new CheckpointEntry.Facts(
                new SearchFacts(space, true, List.of(), List.of(), List.of()), FinishedSteps.NONE),
            new CheckpointEntry.Finished(
                FinishedRegions.LEVEL_ONE.addLevel(level), OpenPivots.NONE, OpenCandidates.NONE))
        .storeOnWorker(cluster, FaultyCluster.getWorkerId(1), createTag("resumed", 1));
  }

  private static SearchSpace createUnmergedSpace(int columnCount) {
    ColumnSet empty = ColumnSet.empty(columnCount + 1);
    List<int[]> classes = new ArrayList<>(List.of(new int[0]));
    List<ColumnSet> closures = new ArrayList<>(List.of(empty));
    for (int column = 0; column < columnCount; column++) {
      classes.add(new int[] {column});
      closures.add(empty.with(column + 1));
    }
    return new SearchSpace(classes, new double[columnCount + 1], closures, empty, new int[0]);
  }

  /** Returns whether all proper supersets of {@code set} share a bit that it lacks. */
  private static boolean isMaximalForSomeRhs(long set, Set<Long> agreeSets) {
    return set
        != agreeSets.stream()
            .filter(other -> other != set && (set & ~other) == 0)
            .reduce(-1L, (a, b) -> a & b);
  }

  private static long computeAgreeSet(SearchSpace space, List<String> row, List<String> other) {
    long set = 0;
    for (int bit = 1; bit < space.getBitCount(); bit++) {
      int column = space.classes().get(bit)[0];
      set |= row.get(column).equals(other.get(column)) ? 1L << bit : 0;
    }
    return set;
  }

  /** A minimal key has any two columns of each triple, so there are 3^{@code tripleCount}. */
  private static RandomTable createTableOfTriples(int tripleCount) {
    int columnCount = 3 * tripleCount;
    List<List<String>> rows = new ArrayList<>();
    rows.add(Collections.nCopies(columnCount, "0"));
    IntStream.range(0, columnCount)
        .filter(column -> column % 3 < 2)
        .forEach(column -> {
          List<String> row = new ArrayList<>(rows.getFirst());
          Collections.fill(row.subList(column, column + 2), "1");
          rows.add(row);
        });
    return new RandomTable(columnCount, rows);
  }

  private void startCluster(RandomTable table, Resources resources) throws IOException {
    cluster = new FaultyCluster(directory, 3, resources);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
  }
}
