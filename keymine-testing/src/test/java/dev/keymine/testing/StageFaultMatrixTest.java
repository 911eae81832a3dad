package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Derives fault sites from the stages of jobs: it records the types of request that each {@link
 * Workload} sends, and injects faults at each. A new stage is thus covered, or fails a test.
 */
@ChecksThreadLeaks
class StageFaultMatrixTest {
  /** With four times the default seeds, every site gets every kind of fault. */
  private static final int FAULTS_PER_SITE = 3;

  /** Background requests depend on timing, so a job may end before it has reached its site. */
  private static final int MAX_JOB_COUNT = 12;

  /** About the requests of the search that one worker has during a background pass. */
  private static final int PASS_REQUEST_COUNT = 400;

  /** It spreads the tasks of the pivots over the steps of a background pass. */
  private static final Duration PIVOT_TASK_DELAY = Duration.ofMillis(50);

  /**
   * This pivot waits for the end of a background pass, while the earlier ones can finish. It stops
   * in its slow start, and so leaves the reducers' slots to the other stages.
   */
  private static final int BLOCKED_PIVOT_INDEX = 2;

  private static final Pattern SEARCH_REQUEST =
      Pattern.compile("engine\\.(cover|result|search|shuffle)\\.|SegmentProtocol");

  /**
   * Requests that these jobs never send to a peer before a fault: those of rule jobs, of wide
   * tables, of recovery, of rounds of half a second, and to the driver's own worker. {@link
   * StaleRoundTest} injects the faults of {@code SyncSets}.
   */
  private static final Pattern EXEMPT_REQUEST =
      Pattern.compile(
          "CountRemovals|FindGroupRows|FindWitnesses|ListCopiedEncodings"
              + "|PublishSets|SyncSets");

  private static final List<Site> SITES = new ArrayList<>();

  @TempDir static Path root;

  /** A path of the search, and the counters that show that a job has taken it. */
  private enum Workload {
    LARGE_TABLE(
        Map.of(
            "bands", 2L, "compacted_ranges", 1L, "result_regions", 2L, "divided_enumerations", 1L)),
    HEAVY_VALUES(Map.of("heavy_splits", 1L, "block_shuffles", 1L)),
    LONG_JOB(Map.of("copied_segments", 1L, "later_tasks", 1L)),
    NEAR_RULE(Map.of("deviant_rows", 1L, "projected_routes", 1L)),
    HEAVY_CONSTANTS(Map.of("constant_heavy_parts", 1L)),

    /** The table of {@link #NEAR_RULE}. Its sites are the requests during the background pass. */
    BACKGROUND_PASS(Map.of("background_passes", 1L, "deviant_rows", 1L));

    @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
    final Map<String, Long> minCounts;

    Workload(Map<String, Long> minCounts) {
      this.minCounts = minCounts;
    }

    /** Unless {@code hasBackgroundPass}, a bounded pass runs alone, as after a failed one. */
    SearchConfig createConfig(boolean hasBackgroundPass) {
      SearchConfig.Builder builder =
          NearMissTable.createConfigBuilder(
                  SearchConfig.ShuffleMode.WIDE, this == LARGE_TABLE ? 2048 : 512)
              .setOverlapsBoundedPass(hasBackgroundPass);
      if (hasBackgroundPass) {
        builder.setShortJobWorkPerThread(0);
      }
      return switch (this) {
        case LARGE_TABLE ->
            builder
                .setShortJobWorkPerThread(0)
                .setMaxUnpackedSetCount(8)
                .setMaxRegionItemCount(1)
                .build();
        case HEAVY_VALUES, HEAVY_CONSTANTS ->
            builder.setSampleRowCount(128).setMinHeavyRowCount(16).setMaxGroupRowCount(40).build();
        case NEAR_RULE, BACKGROUND_PASS ->
            builder.setShortJobWorkPerThread(0).setMinPilotBytes(1).build();
        case LONG_JOB -> builder.build();
      };
    }
  }

  /** The requests of a workload that {@code filter} accepts, of which a job sent {@code count}. */
  private record Site(
      Workload workload,
      boolean hasBackgroundPass,
      String name,
      Predicate<Request<?>> filter,
      int count)
      implements FaultSite {
    Site(Workload workload, String name, Predicate<Request<?>> filter, int count) {
      this(workload, workload == Workload.BACKGROUND_PASS, name, filter, count);
    }

    @Override
    public boolean matches(Request<?> request, String stage) {
      return filter.test(request);
    }

    /** The pivots of a small table would end before a background pass has sent its requests. */
    @Override
    public FaultyNetwork.Interceptor createDelivery(FaultyCluster cluster) {
      return hasBackgroundPass
          ? new PivotBlocker(
              cluster, () -> !cluster.runsBackgroundPass(), index -> index == BLOCKED_PIVOT_INDEX)
          : FaultSite.super.createDelivery(cluster);
    }

    @Override
    public boolean prepareMessage(FaultyCluster cluster, Request<?> request) {
      if (!hasBackgroundPass) {
        return true;
      }
      if (request instanceof ValidateRows) {
        var _ = Conditions.pollCondition(() -> !cluster.runsBackgroundPass(), PIVOT_TASK_DELAY);
      }
      return cluster.runsBackgroundPass();
    }

    @Override
    public int drawSkipCount(SplittableRandom random) {
      return random.nextInt(count / 2 + 1);
    }

    @Override
    public JobOutcome runJob(FaultyCluster cluster, Snapshot snapshot) {
      JobOutcome outcome =
          cluster.runJob(
              FaultyCluster.DRIVER_ID,
              FaultyCluster.createTag("job", 1),
              snapshot,
              0,
              workload.createConfig(hasBackgroundPass));
      if (name.isEmpty()) {
        workload.minCounts.forEach((counter, minCount) ->
            assertThat(outcome.statistics().counters().getOrDefault(counter, 0L))
                .as("%s of %s", counter, workload)
                .isGreaterThanOrEqualTo(minCount));
      }
      return outcome;
    }

    @Override
    public Duration getCopyDelay() {
      return workload == Workload.LONG_JOB ? Duration.ZERO : EngineConfig.DEFAULT_COPY_DELAY;
    }

    /** Adds columns, which give more items. For heavy values, a fifth of each column is zero. */
    @Override
    public RandomTable adaptTable(RandomTable table) {
      SplittableRandom random = new SplittableRandom(1);
      List<List<String>> rows = new ArrayList<>();
      for (List<String> row : table.rows()) {
        Stream<String> values =
            random
                .ints(2, workload == Workload.HEAVY_VALUES ? -10 : 0, 40)
                .mapToObj(value -> Integer.toString(Math.max(0, value)));
        if (workload == Workload.NEAR_RULE || workload == Workload.BACKGROUND_PASS) {
          values = Stream.concat(values, listNearRuleValues(rows.size(), random));
        }
        if (workload == Workload.HEAVY_CONSTANTS) {
          values = listHeavyConstantValues(rows.size(), random);
        }
        rows.add(Stream.concat(row.stream(), values).toList());
      }
      return new RandomTable(rows.getFirst().size(), rows);
    }
  }

  /**
   * Three values that are zero on the same half of the rows. Any two determine the third, so their
   * pivots have candidates that no sample refutes.
   */
  private static Stream<String> listHeavyConstantValues(int rowIndex, SplittableRandom random) {
    int first = random.nextInt(40);
    int second = random.nextInt(40);
    return IntStream.of(first, second, (first + second) % 40)
        .mapToObj(value -> Integer.toString(rowIndex % 2 * (value + 1)));
  }

  /** The first value determines the second, except in row 0, whose other values are its own. */
  private static Stream<String> listNearRuleValues(int rowIndex, SplittableRandom random) {
    IntStream others = IntStream.concat(IntStream.of(rowIndex % 2), random.ints(5, 0, 2));
    return Stream.concat(
        Stream.of("v" + rowIndex % 4),
        others.mapToObj(value -> rowIndex == 0 ? "deviant" : "v" + value));
  }

  @BeforeAll
  static void recordSites() throws IOException {
    for (Workload workload : Workload.values()) {
      Map<Class<?>, Integer> minCounts = new TreeMap<>(Comparator.comparing(Class::getName));
      for (int seed = 0; seed < 4; seed++) {
        Map<Class<?>, Integer> counts = new ConcurrentHashMap<>();
        Site recorder =
            new Site(workload, "", request -> recordRequest(workload, request, counts), 0);
        var _ = runCase(FaultCase.Fault.LOST_REQUEST, recorder, seed, root);
        counts.forEach((type, count) -> minCounts.merge(type, count, Math::min));
      }
      minCounts.keySet().removeIf(type -> !isSearchRequest(type));
      minCounts.forEach(
          (type, count) -> SITES.add(new Site(workload, type.getName(), type::isInstance, count)));
    }
  }

  /** Matches no request. A long job could otherwise end before its first background copy. */
  private static boolean recordRequest(
      Workload workload, Request<?> request, Map<Class<?>, Integer> counts) {
    counts.merge(request.getClass(), 1, Integer::sum);
    if (workload == Workload.LONG_JOB && request instanceof ValidateRows) {
      waitUntil(
          "a segment is read", () -> counts.containsKey(SegmentProtocol.ReadSegmentChunk.class));
    }
    return false;
  }

  @Test
  void hasASiteForEveryRequestOfTheSearch() {
    RequestRouter router = new RequestRouter();
    try (LocalEngine engine = LocalEngine.create(root.resolve("handlers"))) {
      engine.getWorkers().getFirst().registerHandlers(router);
    }
    Set<String> names = new HashSet<>();
    SITES.forEach(site -> names.add(site.name));
    Stream.of(FaultPoint.values()).forEach(point -> names.add(point.requestType.getName()));

    assertThat(router.getRequestTypes())
        .filteredOn(type -> isSearchRequest(type) && !names.contains(type.getName()))
        .as("the types of request that no workload sends")
        .isEmpty();
    assertThat(SITES)
        .filteredOn(site -> site.workload == Workload.BACKGROUND_PASS)
        .map(Site::name)
        .contains(CheckCandidates.class.getName(), ValidateRows.class.getName());
  }

  @Test
  void returnsTheReferenceResultAfterAFaultAtEverySite() {
    FaultCase.Fault[] faults = FaultCase.Fault.values();
    SeedRunner.checkIndexedSeeds(
        SITES.size() * FAULTS_PER_SITE,
        root,
        (seed, directory) -> {
          Site site = SITES.get(seed % SITES.size());
          FaultCase.Fault fault =
              faults[(seed % SITES.size() + 5 * (seed / SITES.size())) % faults.length];
          checkFault(fault, site, seed, directory);
        });
  }

  /** Each workload gets each kind of fault at a random request during the pass. */
  @Test
  void returnsTheReferenceResultAfterAFaultBesideTheBackgroundPass() {
    FaultCase.Fault[] faults = FaultCase.Fault.values();
    // BACKGROUND_PASS stands for NEAR_RULE, and has a site for each type of request.
    List<Workload> workloads =
        List.of(
            Workload.LARGE_TABLE,
            Workload.HEAVY_VALUES,
            Workload.LONG_JOB,
            Workload.HEAVY_CONSTANTS);
    SeedRunner.checkIndexedSeeds(
        workloads.size() * faults.length,
        root,
        (seed, directory) ->
            checkFault(
                faults[seed / workloads.size() % faults.length],
                new Site(
                    workloads.get(seed % workloads.size()),
                    /* hasBackgroundPass= */ true,
                    "any request beside the pass",
                    request -> isSearchRequest(request.getClass()),
                    PASS_REQUEST_COUNT),
                seed,
                directory));
  }

  private static void checkFault(FaultCase.Fault fault, Site site, int seed, Path directory)
      throws IOException {
    try {
      boolean fired = false;
      for (int job = 0; job < MAX_JOB_COUNT && !fired; job++) {
        Site earlier =
            new Site(
                site.workload,
                site.hasBackgroundPass,
                site.name,
                site.filter,
                site.count >> (2 * job));
        fired = runCase(fault, earlier, seed * 100L + job, directory);
      }
      assertThat(fired).as("the fault fired").isTrue();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "%s at %s of %s: %s".formatted(fault, site.name, site.workload, e), e);
    }
  }

  /** No stage may wait for another one while it has outputs. */
  @ParameterizedTest
  @EnumSource(Workload.class)
  void returnsTheReferenceResultOnADiskWithRoomForOneStage(
      Workload workload, @TempDir Path directory) throws IOException {
    Site site = new Site(workload, "one stage", _ -> false, 0);
    RandomTable table = site.adaptTable(NearMissTable.create(new SplittableRandom(1), 1, "id-"));
    Set<Long> stageIds = new HashSet<>();
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof PackRows pack
            && message.targetId().equals(FaultyCluster.getWorkerId(1))) {
          synchronized (stageIds) {
            if (Arrays.stream(pack.openIds())
                .anyMatch(id -> id != pack.stageId() && stageIds.contains(id))) {
              throw new KeymineException(ErrorCode.DISK_FULL, "Another stage has an output");
            }
            stageIds.add(pack.stageId());
          }
        }
        return cluster.network.deliverMessage(message);
      });

      JobOutcome outcome = site.runJob(cluster, snapshot);

      assertThat(outcome.partialReason()).isNull();
      assertThat(outcome.statistics().counters()).containsKey("full_disk_retries");
      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      cluster.assertNothingLeaked(snapshot);
    }
  }

  /** A holder refuses every output that is not limited to a wave. */
  @ParameterizedTest
  @EnumSource(Workload.class)
  void returnsTheReferenceResultOnADiskWithRoomForAPartOfAStage(
      Workload workload, @TempDir Path directory) throws IOException {
    Site site = new Site(workload, "part of a stage", _ -> false, 0);
    RandomTable table = site.adaptTable(NearMissTable.create(new SplittableRandom(1), 1, "id-"));
    try (FaultyCluster cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(table, 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof PackRows pack
            && message.targetId().equals(FaultyCluster.getWorkerId(1))
            && pack.scope().storedRanges() == null) {
          throw new KeymineException(ErrorCode.DISK_FULL, "The output has all ranges");
        }
        return cluster.network.deliverMessage(message);
      });

      JobOutcome outcome = site.runJob(cluster, snapshot);

      assertThat(outcome.partialReason()).isNull();
      assertThat(outcome.statistics().counters().get("disk_waves")).isPositive();
      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(NearMissTable.listExpectedItems(table));
      cluster.assertNothingLeaked(snapshot);
    }
  }

  private static boolean runCase(FaultCase.Fault fault, Site site, long seed, Path parent)
      throws IOException {
    return new FaultCase(
            fault, site, new SplittableRandom(seed), Files.createTempDirectory(parent, "case"))
        .runCase();
  }

  private static boolean isSearchRequest(Class<?> type) {
    return SEARCH_REQUEST.matcher(type.getName()).find()
        && !EXEMPT_REQUEST.matcher(type.getName()).find();
  }
}
