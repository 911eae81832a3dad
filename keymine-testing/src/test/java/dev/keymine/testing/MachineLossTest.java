package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ResourceAccessMode.READ;
import static org.junit.jupiter.api.parallel.ResourceLockTarget.CHILDREN;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.RuleTask;
import dev.keymine.api.result.RuleReport;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.encoding.store.StoredSegment;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose workers are lost for good, after their segments were copied. */
@ChecksThreadLeaks
@Timeout(120)
@ResourceLock(value = MachineLossTest.CORES, mode = READ, target = CHILDREN)
class MachineLossTest {
  static final String CORES = "cores";

  private static final int VICTIM_INDEX = 2;
  private static final String VICTIM_ID = getWorkerId(VICTIM_INDEX);
  private static final Duration HEALTHY_CALL_TIME = Duration.ofMillis(5);
  private static final SearchConfig CONFIG =
      NearMissTable.createSearchConfig(SearchConfig.ShuffleMode.WIDE);

  @TempDir Path root;
  private final RandomTable table =
      NearMissTable.create(new SplittableRandom(1), VICTIM_INDEX, "id-");

  /** The clock is constant, so that no delayed worker is measured as slow and loses rows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @ResourceLock(CORES)
  void spreadsTheRowsOfOneOfThirtyTwoWorkersUnderTheSameEncoding(int fileCopyCount)
      throws IOException {
    RandomTable large = RandomTable.create(new SplittableRandom(2), 7, 32 * 64);
    try (LongJobScenario scenario = new LongJobScenario(root, 32)) {
      Snapshot snapshot = scenario.createSnapshot(large, fileCopyCount);
      CompletableFuture<JobOutcome> job =
          scenario.startJob(DRIVER_ID, 1, snapshot, createConfig(() -> 0));
      scenario.waitUntilRedundant(snapshot, snapshot.countRows(), 2);

      scenario.destroyWorker(VICTIM_ID);
      scenario.resumeSearch();

      assertThat(assertExact(job, large)).doesNotContainKey("encodings_replaced");
      SegmentLayout layout = new SegmentLayout(snapshot.shards());
      assertThat(
              scenario.sendMessages.stream()
                  .mapToLong(message ->
                      Arrays.stream(((PackRows) message.request()).shardIndexes())
                          .mapToLong(layout::countRows)
                          .sum())
                  .max())
          .hasValue(64 + 64 / 16);
      scenario.cluster.assertNothingLeaked(snapshot);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void completesAfterTwoLossesAtOnce(int otherVictimIndex) throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 5)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows(), 2);
      scenario.destroyWorker(VICTIM_ID);
      scenario.destroyWorker(getWorkerId(otherVictimIndex));
      scenario.resumeSearch();
      assertThat(assertExact(job, table)).doesNotContainKey("encodings_replaced");
    }
  }

  /** The lost shard is the largest, and has other values. Each id has two adjacent rows. */
  @Test
  void keepsTheInputsOfTheRankingOnSegments() throws IOException {
    RandomTable mixed =
        new RandomTable(
            3,
            IntStream.range(0, 90_001)
                .mapToObj(row ->
                    List.of(
                        row % 3 + "-" + row / 6,
                        "" + row % 7,
                        (row % 3 == 0 ? "word " : "word-") + row))
                .toList());
    try (LongJobScenario scenario = new LongJobScenario(root, 3)) {
      Snapshot snapshot = scenario.createSnapshot(mixed, 1);
      CompletableFuture<JobOutcome> job =
          scenario.startJob(DRIVER_ID, 1, snapshot, SearchConfig.DEFAULT);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows());
      scenario.resumeSearch();
      ProfileResult expected = Futures.await(job).result();

      scenario.destroyWorker(DRIVER_ID);
      ProfileResult actual =
          Futures.await(scenario.startJob(VICTIM_ID, 2, snapshot, SearchConfig.DEFAULT)).result();

      assertThat(actual.columns()).isEqualTo(expected.columns());
      assertThat(actual.columns().getLast().shape().kind()).isEqualTo(ColumnShape.Kind.TEXT);
      assertThat(actual.rules()).isNotNull().usingRecursiveComparison().isEqualTo(expected.rules());
    }
  }

  @Test
  void matchesReferenceAfterSuccessiveLossesOfWorkersAndDrivers() {
    AtomicInteger replacedDriverCount = new AtomicInteger();
    SeedRunner.checkSeeds(
        24,
        root,
        (random, directory) -> {
          int workerCount = random.nextInt(3, 7);
          RandomTable source = NearMissTable.create(random, random.nextInt(400), "id-");
          SearchConfig config =
              NearMissTable.createSearchConfig(
                  EngineScenario.chooseElement(random, SearchConfig.ShuffleMode.values()), 4096);
          try (LongJobScenario scenario = new LongJobScenario(directory, workerCount)) {
            Snapshot snapshot = scenario.createSnapshot(source, 1);
            scenario.passCount.set(random.nextInt(8 * workerCount));
            List<String> victimIds = new ArrayList<>(new TreeSet<>(scenario.liveIds));
            Collections.shuffle(victimIds, random);
            String driverId = DRIVER_ID;
            CompletableFuture<JobOutcome> job = scenario.startJob(driverId, 1, snapshot, config);
            for (int i = 0, lossCount = random.nextInt(1, workerCount); i < lossCount; i++) {
              scenario.waitUntilRedundant(snapshot, snapshot.countRows());
              scenario.destroyWorker(victimIds.get(i));
              if (victimIds.get(i).equals(driverId)) {
                job.cancel(true);
                driverId = victimIds.get(i + 1);
                job = scenario.startJob(driverId, i + 2, snapshot, config);
                replacedDriverCount.incrementAndGet();
              }
            }
            scenario.resumeSearch();
            assertThat(assertExact(job, source)).doesNotContainKey("encodings_replaced");
          }
        });
    assertThat(!SeedRunner.usesDefaultSeeds() || replacedDriverCount.get() >= 5).isTrue();
  }

  @Test
  void matchesReferenceOnTheNextNightAfterALoss() {
    Set<String> counterNames = ConcurrentHashMap.newKeySet();
    SeedRunner.checkSeeds(
        40,
        root,
        (random, directory) -> {
          ChangingTable changing =
              new ChangingTable(random, directory, 3, NearMissTable.create(random, 0, "id-"));
          SearchConfig config =
              EngineScenario.drawScenario(
                      random,
                      EngineScenario.chooseElement(random, SearchConfig.ShuffleMode.values()),
                      64)
                  .search();
          try (LongJobScenario scenario = new LongJobScenario(directory, 4)) {
            scenario.passCount.set(Integer.MAX_VALUE);
            assertExact(
                scenario.startJob(
                    DRIVER_ID,
                    1,
                    scenario.cluster.createSnapshot("first", changing.listShards()),
                    SearchConfig.DEFAULT),
                changing.getTable());
            changing.applyChange(ChangingTable.Change.APPEND_FILE);
            changing.applyChange(ChangingTable.Change.APPEND_NEAR_DUPLICATE);
            Snapshot snapshot = scenario.cluster.createSnapshot("second", changing.listShards());
            scenario.passCount.set(0);
            CompletableFuture<JobOutcome> job =
                scenario.startJob(getWorkerId(3), 1, snapshot, config, "first");
            scenario.waitUntilRedundant(snapshot, snapshot.countRows());

            scenario.destroyWorker(getWorkerId(random.nextInt(3)));
            scenario.resumeSearch();

            counterNames.addAll(assertExact(job, changing.getTable()).keySet());
          }
        });
    if (SeedRunner.usesDefaultSeeds()) {
      assertThat(counterNames).contains("new_row_filters", "new_pair_shuffles");
    }
  }

  /** With unequal shards, a new driver assigns segments to other senders even without a loss. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void matchesRowsOfAddedAndRemovedFilesOnSegments(boolean losesWorker) {
    AtomicInteger matchedOnSegmentsCount = new AtomicInteger();
    SeedRunner.checkSeeds(
        24,
        root,
        (random, directory) -> {
          ChangingTable changing =
              new ChangingTable(random, directory, 3, NearMissTable.create(random, 0, "id-"));
          changing.applyChange(ChangingTable.Change.APPEND_NEAR_DUPLICATE);
          try (LongJobScenario scenario = new LongJobScenario(directory, 4)) {
            String driverId = getWorkerId(3);
            AtomicInteger segmentCount = countChangedSegments(scenario);
            scenario.passCount.set(Integer.MAX_VALUE);
            Snapshot first = scenario.cluster.createSnapshot("first", changing.listShards());
            assertExact(scenario.startJob(driverId, 1, first, CONFIG), changing.getTable());
            List<List<String>> deletedRows = new ArrayList<>(changing.getTable().rows());
            changing.compactFiles();
            List<List<String>> newRows = new ArrayList<>(changing.getTable().rows());
            newRows.removeIf(deletedRows::remove);
            Snapshot second = scenario.cluster.createSnapshot("second", changing.listShards());
            scenario.passCount.set(0);
            CompletableFuture<JobOutcome> job =
                scenario.startJob(driverId, 1, second, CONFIG, "first");
            scenario.waitUntilRedundant(second, second.countRows());
            String victimId = getWorkerId(random.nextInt(3));
            if (losesWorker) {
              scenario.destroyWorker(victimId);
            } else {
              job.cancel(true);
              job = scenario.startJob(driverId, 2, second, CONFIG, "first");
            }
            scenario.resumeSearch();
            assertExact(job, changing.getTable());
            JobStatistics statistics = Futures.await(job).statistics();
            if (statistics.reuse() instanceof JobStatistics.Reuse reuse) {
              assertThat(reuse.newRowCount()).isEqualTo(newRows.size());
              assertThat(reuse.deletedRowCount()).isEqualTo(deletedRows.size());
              matchedOnSegmentsCount.addAndGet(Integer.signum(segmentCount.get()));
            } else {
              assertThat(losesWorker).as(statistics.noReuseReason()).isTrue();
              assertThat(statistics.noReuseReason()).startsWith("no reachable worker has");
            }

            // This night inherits the baseline of the night with the fault.
            if (losesWorker) {
              scenario.cluster.startWorker(victimId);
              scenario.liveIds.add(victimId);
            }
            changing.applyChange(ChangingTable.Change.APPEND_FILE);
            Snapshot third = scenario.cluster.createSnapshot("third", changing.listShards());
            assertExact(
                scenario.startJob(driverId, 1, third, CONFIG, "second"), changing.getTable());
          }
        });
    if (SeedRunner.usesDefaultSeeds()) {
      assertThat(matchedOnSegmentsCount).hasValueGreaterThan(0);
    }
  }

  /** Returns a counter of the segments of added files that are sent to be matched. */
  private static AtomicInteger countChangedSegments(LongJobScenario scenario) {
    AtomicInteger segmentCount = new AtomicInteger();
    scenario.delivery =
        message -> {
          if (message.request() instanceof RowRequests.PackChangedShards changed) {
            Arrays.stream(changed.request().shardIndexes())
                .filter(SplitIds::isSegment)
                .forEach(_ -> segmentCount.incrementAndGet());
          }
          return scenario.cluster.network.deliverMessage(message);
        };
    return segmentCount;
  }

  @Test
  void rejectsCopiesThatArriveDamagedAndHoldsTheJobForTheirShard() throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 4)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      scenario.delivery =
          message -> {
            Object reply = scenario.cluster.network.deliverMessage(message);
            if (reply instanceof SegmentProtocol.SegmentChunk chunk
                && message.targetId().equals(VICTIM_ID)) {
              chunk.blocks().getLast()[0] ^= 1;
            }
            return reply;
          };
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      waitUntil(
          "each target has rejected a copy",
          () -> scenario.cluster.getCounter("failed_segment_copies") >= 6);
      scenario.waitUntilRedundant(
          snapshot, snapshot.countRows() - snapshot.shards().get(VICTIM_INDEX).rowCount());

      scenario.destroyWorker(VICTIM_ID);
      assertHeldUntilVictimReturns(scenario, job);
    }
  }

  /** The search waits meanwhile, so only a round of the copier gets the malformed reply. */
  @Test
  void makesTheCopiesAfterARoundHasThrown() throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 4)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      AtomicInteger replyCount = new AtomicInteger();
      scenario.delivery =
          message -> {
            Object reply = scenario.cluster.network.deliverMessage(message);
            return reply instanceof SegmentProtocol.StoredSplits splits
                    && message.sourceId().equals(DRIVER_ID)
                    && message.targetId().equals(VICTIM_ID)
                    && replyCount.getAndIncrement() == 0
                ? new SegmentProtocol.StoredSplits(splits.encodingId(), List.of(Integer.MAX_VALUE))
                : reply;
          };
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows(), 2);

      scenario.destroyWorker(VICTIM_ID);
      scenario.resumeSearch();

      assertThat(assertExact(job, table)).doesNotContainKey("encodings_replaced");
    }
  }

  @Test
  void holdsTheJobIfAllCopiesAreDamagedOnDisk() throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 4)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      // Otherwise an intact third copy may follow.
      scenario.waitUntilRedundant(snapshot, snapshot.countRows(), 2);
      for (String workerId : scenario.liveIds) {
        for (Path file : scenario.cluster.listCacheFiles(workerId)) {
          if (file.toString().endsWith(StoredSegment.SUFFIX)) {
            byte[] content = Files.readAllBytes(file);
            content[0] ^= 1;
            Files.write(file, content);
          }
        }
      }

      scenario.destroyWorker(VICTIM_ID);
      assertHeldUntilVictimReturns(scenario, job);
    }
  }

  @Test
  void findsTheCopiesAfterARestartOfAllSurvivors() throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 4)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      CompletableFuture<JobOutcome> job = scenario.startJob(VICTIM_ID, 1, snapshot, CONFIG);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows());
      scenario.destroyWorker(VICTIM_ID);
      job.cancel(true);
      scenario.liveIds.forEach(scenario.cluster::killWorker);
      scenario.liveIds.forEach(scenario.cluster::startWorker);
      scenario.resumeSearch();

      assertExact(scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG), table);
    }
  }

  @Test
  void givesTheSameApproximateItemsOnTheCopies() throws IOException {
    try (LongJobScenario scenario = new LongJobScenario(root, 4)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows());
      scenario.resumeSearch();
      assertExact(job, table);
      JobOptions options = JobOptions.DEFAULT.withTask(RuleTask.ofMaxError(new ErrorLimit("1")));
      Function<String, RuleReport> search =
          jobId ->
              RuleJob.runJob(
                      scenario.cluster.getContext(DRIVER_ID),
                      new JobSpecification(createTag(jobId, 1), snapshot, options, 0, 64 << 20),
                      scenario.cluster.createListener(),
                      SearchConfig.DEFAULT,
                      RuleJob.RowOutput.NONE,
                      /* waitsForShards= */ false)
                  .report();
      RuleReport expected = search.apply("before");

      scenario.destroyWorker(VICTIM_ID);

      assertThat(((RuleReport.Approximate) expected).items())
          .anyMatch(item -> item.violationCount() == 1);
      assertThat(search.apply("after")).usingRecursiveComparison().isEqualTo(expected);
    }
  }

  @Test
  void movesTheRowsOfASlowSender() throws IOException {
    CallerClock clock = new CallerClock();
    try (LongJobScenario scenario = new LongJobScenario(root, 8)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      AtomicInteger slowSendCount = new AtomicInteger();
      scenario.delivery =
          message -> {
            if (message.request() instanceof PackRows send
                && send.shardIndexes()[0] == VICTIM_INDEX) {
              slowSendCount.incrementAndGet();
              delayCall(clock, Duration.ofMillis(600));
            }
            clock.advanceCaller(HEALTHY_CALL_TIME);
            return scenario.cluster.network.deliverMessage(message);
          };
      CompletableFuture<JobOutcome> job =
          scenario.startJob(DRIVER_ID, 1, snapshot, createConfig(clock));
      scenario.waitUntilRedundant(snapshot, snapshot.countRows());
      scenario.resumeSearch();

      assertThat(assertExact(job, table)).doesNotContainKey("retries");
      assertThat(slowSendCount.longValue()).isBetween(1L, scenario.countStages(DRIVER_ID) / 3);
    }
  }

  /** The search waits meanwhile, so only the copies show that the worker is slow. */
  @Test
  void takesTheThirdCopiesOfASlowWorkerFromItsSecondOnes() throws IOException {
    CallerClock clock = new CallerClock();
    try (LongJobScenario scenario = new LongJobScenario(root, 8)) {
      Snapshot snapshot = scenario.createSnapshot(table, 1);
      AtomicInteger thirdCopyCount = new AtomicInteger();
      scenario.delivery =
          message -> {
            if (message.request() instanceof SegmentProtocol.CopySegment copy
                && copy.sourceWorkerId().equals(VICTIM_ID)) {
              thirdCopyCount.addAndGet(copy.urgent() ? 0 : 1);
              delayCall(clock, Duration.ofSeconds(1));
            }
            clock.advanceCaller(HEALTHY_CALL_TIME);
            return scenario.cluster.network.deliverMessage(message);
          };
      CompletableFuture<JobOutcome> job =
          scenario.startJob(DRIVER_ID, 1, snapshot, createConfig(clock));
      scenario.waitUntilRedundant(snapshot, snapshot.countRows(), 2);
      scenario.resumeSearch();

      assertExact(job, table);
      // The first four of its 16 segments may be planned while their times are being recorded.
      assertThat(thirdCopyCount).hasValueLessThanOrEqualTo(4);
    }
  }

  /**
   * A stall of the machine would make every pull slow, so the driver is told a fixed time for the
   * healthy holders. What the reducers have measured for those is checked apart.
   */
  @Test
  void movesTheRowsOfAHolderWithASlowLink() throws IOException {
    Duration pullDelay = Duration.ofSeconds(1);
    RandomTable large = RandomTable.create(new SplittableRandom(2), 7, 32 * 64);
    Map<String, Long> minPullNanosByHolder = new ConcurrentHashMap<>();
    try (LongJobScenario scenario = new LongJobScenario(root, 8)) {
      Snapshot snapshot = scenario.createSnapshot(large, 1);
      scenario.delivery =
          message -> {
            if (message.request() instanceof PullSlice && message.targetId().equals(VICTIM_ID)) {
              Futures.sleep(pullDelay);
            }
            Object reply = scenario.cluster.network.deliverMessage(message);
            if (message.request() instanceof LoadTask load) {
              replaceHealthyPullTimes(
                  load, ((LoadTask.Reply) reply).pullNanos(), pullDelay, minPullNanosByHolder);
            }
            return reply;
          };
      CompletableFuture<JobOutcome> job = scenario.startJob(DRIVER_ID, 1, snapshot, CONFIG);
      scenario.waitUntilRedundant(snapshot, snapshot.countRows());
      scenario.resumeSearch();

      assertThat(assertExact(job, large)).doesNotContainKey("retries");
      assertThat(scenario.countStages(VICTIM_ID))
          .isBetween(1L, scenario.countStages(DRIVER_ID) * 2 / 3);
      assertThat(minPullNanosByHolder)
          .as("the fastest pull from each healthy holder beside a slow one")
          .hasSize(7)
          .allSatisfy((_, nanos) -> assertThat(nanos).isLessThan(pullDelay.toNanos() * 3 / 10));
    }
  }

  private static void replaceHealthyPullTimes(
      LoadTask load, long[] pullNanos, Duration pullDelay, Map<String, Long> minNanosByHolder) {
    boolean hasSlowPull = Arrays.stream(pullNanos).anyMatch(nanos -> nanos >= pullDelay.toNanos());
    for (int i = 0; i < pullNanos.length; i++) {
      String holderId = load.outputs().get(i).holderId();
      if (!holderId.equals(VICTIM_ID)) {
        if (hasSlowPull) {
          minNanosByHolder.merge(holderId, pullNanos[i], Math::min);
        }
        pullNanos[i] = HEALTHY_CALL_TIME.toNanos();
      }
    }
  }

  /** The real time lets the driver's background threads react between the calls. */
  private static void delayCall(CallerClock clock, Duration delay) {
    Futures.sleep(delay);
    clock.advanceCaller(delay);
  }

  private static SearchConfig createConfig(LongSupplier nanoClock) {
    return NearMissTable.createLimitedConfigBuilder(
            SearchConfig.ShuffleMode.WIDE, CONFIG.maxWaveBytes())
        .setNanoClock(nanoClock)
        .build();
  }

  private void assertHeldUntilVictimReturns(
      LongJobScenario scenario, CompletableFuture<JobOutcome> job) throws IOException {
    scenario.resumeSearch();
    waitUntil(
        "the job is held",
        () ->
            scenario
                .cluster
                .getUnreachableShards()
                .equals(List.of(FaultyCluster.getShardId(VICTIM_INDEX))));
    assertThat(job).isNotDone();
    scenario.cluster.startWorker(VICTIM_ID);
    assertExact(job, table);
  }

  /** Returns the job's counters. */
  private static Map<String, Long> assertExact(
      CompletableFuture<JobOutcome> job, RandomTable source) throws IOException {
    JobOutcome outcome = Futures.await(job);
    assertThat(outcome.partialReason()).isNull();
    assertThat(EngineScenario.listItems(outcome.result()))
        .isEqualTo(NearMissTable.listExpectedItems(source));
    return outcome.statistics().counters();
  }
}
