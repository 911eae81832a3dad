package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.search.region.driver.RegionScheduler;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.region.protocol.SetReports;
import dev.keymine.engine.search.region.protocol.SyncSets;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.worker.LeaseKey;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The first pivot has a few pairs of rows that refute every candidate. The second pivot starts
 * without them, on random flags whose pairs have millions of maximal agree sets.
 */
@Execution(ExecutionMode.SAME_THREAD)
class StaleRoundTest {
  private static final int WORKER_COUNT = 2;
  private static final int MAX_LOST_REPLY_COUNT = 6;
  private static final int FLAG_COUNT = 100;
  private static final int COLUMN_COUNT = FLAG_COUNT + 2;
  private static final int ROW_COUNT = 30_000;

  /** Bit {@code i + 1} stands for column {@code i}. */
  private static final int FIRST_PIVOT = COLUMN_COUNT;

  /** It sets a witness budget that no round reaches within the timeout. */
  private static final long MEMORY_BYTES = 64L << 30;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(120)
  void endsARoundOnceOtherPivotsHaveRefutedItsCandidates(boolean losesFirstSync, @TempDir Path root)
      throws IOException {
    try (FaultyCluster cluster =
        new FaultyCluster(
            root,
            WORKER_COUNT,
            new FaultyCluster.Resources(MEMORY_BYTES, Long.MAX_VALUE, MEMORY_BYTES))) {
      cluster.writeShards(createTable(), 1);
      CompletableFuture<Boolean> secondPivotStarted = new CompletableFuture<>();
      RegionJob job = new RegionJob();
      Set<String> syncedIds = ConcurrentHashMap.newKeySet();
      // The second task is selected before the first pivot ends, and is searched after that.
      cluster.network.setInterceptor(message -> {
        if (message.request() instanceof ValidateRows request) {
          if (request.input().key().columnIndexes()[0] == FIRST_PIVOT - 1) {
            Futures.await(secondPivotStarted.copy());
          } else {
            secondPivotStarted.complete(true);
            Futures.await(job.firstPivotFinished.copy());
          }
        }
        if (message.request() instanceof SyncSets sync
            && sync.position().segmentCount() > 1
            && syncedIds.add(message.targetId())
            && losesFirstSync) {
          throw FaultyNetwork.createFailure(message);
        }
        return cluster.network.deliverMessage(message);
      });
      JobOptions options =
          new JobOptions(
              -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, WORKER_COUNT);

      SearchState state =
          JobDriver.runJob(
              cluster.getContext(DRIVER_ID),
              new JobSpecification(
                  FaultyCluster.createTag("job", 1),
                  cluster.createSnapshot("table"),
                  options,
                  0,
                  MEMORY_BYTES),
              cluster.createListener(),
              SearchConfig.DEFAULT,
              job);

      assertThat(syncedIds).as("the targets of SyncSets").isNotEmpty();
      ColumnSet columns = state.universe.without(0);
      for (int bit : columns.toArray()) {
        assertThat(state.cover.findUnrefuted(columns.without(bit)).toArray())
            .as("unrefuted without bit %d", bit)
            .isEqualTo(bit == FIRST_PIVOT ? new int[] {bit} : new int[0]);
      }
    }
  }

  /**
   * A round prunes by the sets of its reducer's earlier rounds. If only a lost reply had those, the
   * repeated task would not find them again.
   */
  @Test
  void matchesReferenceIfRepliesWithSetsAreLost(@TempDir Path root) {
    AtomicInteger lostCount = new AtomicInteger();
    SeedRunner.checkSeeds(
        60,
        root,
        (random, directory) -> {
          RandomTable table =
              RandomTable.create(random, random.nextInt(8, 14), random.nextInt(500, 1500));
          try (FaultyCluster cluster =
              new FaultyCluster(directory, WORKER_COUNT, FaultyCluster.Resources.DEFAULT)) {
            cluster.writeShards(table, 1);
            Random faultRandom = new Random(random.nextLong());
            AtomicInteger remainingCount = new AtomicInteger(MAX_LOST_REPLY_COUNT);
            cluster.network.setInterceptor(message -> {
              Object reply = cluster.network.deliverMessage(message);
              Object reports = reply instanceof ValidateRows.Reply round ? round.reports() : reply;
              if (reports instanceof SetReports sets
                  && !sets.reports().isEmpty()
                  && cluster.getPhase().equals("search")
                  && faultRandom.nextInt(3) == 0
                  && remainingCount.getAndDecrement() > 0) {
                lostCount.incrementAndGet();
                if (faultRandom.nextInt(4) == 0) {
                  // The only holder of these sets loses them, too.
                  cluster
                      .getContext(message.targetId())
                      .jobs()
                      .releaseIf(FaultyCluster.createTag("job", 1), LeaseKey.class::isInstance);
                }
                throw FaultyNetwork.createFailure(message).attributeToPeer(message.targetId());
              }
              return reply;
            });
            JobOutcome outcome =
                cluster.runJob(
                    DRIVER_ID,
                    FaultyCluster.createTag("job", 1),
                    cluster.createSnapshot("table"),
                    0,
                    SearchConfig.builder()
                        .setSampleRowCount(16)
                        .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
                        .setMaxWaveBytes(random.nextBoolean() ? 2048 : 1 << 20)
                        .setStragglerMargin(
                            random.nextBoolean() ? Duration.ZERO : Duration.ofDays(1))
                        .build());
            assertThat(outcome.partialReason()).isNull();
            assertThat(EngineScenario.listItems(outcome.result()))
                .isEqualTo(NearMissTable.listExpectedItems(table));
          }
        });
    assertThat(lostCount).hasValueGreaterThan(SeedRunner.usesDefaultSeeds() ? 60 : -1);
  }

  /** Searches the regions at once. A whole job would find the close pairs with its probes. */
  private static final class RegionJob implements JobKind<SearchState>, RegionScheduler.Listener {
    final CompletableFuture<Boolean> firstPivotFinished = new CompletableFuture<>();
    private int startedCount;

    @Override
    public SearchState computeResult(ClusterSession session, JobSpecification specification) {
      session.attempts.awaitSplits();
      ColumnSet empty = ColumnSet.empty(COLUMN_COUNT + 1);
      List<int[]> classes = new ArrayList<>(List.of(new int[0]));
      List<ColumnSet> closures = new ArrayList<>(List.of(empty));
      for (int column = 0; column < COLUMN_COUNT; column++) {
        classes.add(new int[] {column});
        closures.add(empty.with(column + 1));
      }
      double[] selectivityBits = IntStream.rangeClosed(0, COLUMN_COUNT).asDoubleStream().toArray();
      SearchState state =
          new SearchState(
              session,
              new SearchSpace(classes, selectivityBits, closures, empty, new int[0]),
              /* reduced= */ true,
              MEMORY_BYTES);
      int[] columnIndexes = IntStream.range(0, COLUMN_COUNT).toArray();
      RowSample sample = RowSample.collectSample(session, columnIndexes, MEMORY_BYTES);
      state.addAgreeSets(
          sample
              .compareRows(
                  columnIndexes,
                  columnIndexes,
                  IntStream.range(0, 100).toArray(),
                  IntStream.range(100, 200).toArray(),
                  100)
              .agreeSets());
      // No pair differs in the first pivot alone, so that right-hand side would stay open.
      PairRegion region =
          PairRegion.createRoot(
              state.universe.without(0), state.universe.without(FIRST_PIVOT), PairRegion.UNLIMITED);
      assertThat(
              new RegionSearch(session, state, sample, new Shuffler(session, () -> {}))
                  .searchPivots(() -> region, this))
          .isTrue();
      return state;
    }

    @Override
    public boolean waitsForShards() {
      return true;
    }

    @Override
    public boolean acceptsNewPivot() {
      return firstPivotFinished.isDone() || startedCount++ < 2;
    }

    @Override
    public void reportProgress(int unstartedCount) {}

    @Override
    public void reportPivot(ColumnSet pivot) {
      firstPivotFinished.complete(true);
    }
  }

  /** The last column repeats only in one pair for each other column, which differs in just that. */
  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      List<String> row = new ArrayList<>();
      random.ints(FLAG_COUNT, 0, 2).forEach(flag -> row.add(Integer.toString(flag)));
      row.add(Integer.toString(random.nextInt(8)));
      row.add(Integer.toString(id));
      rows.add(row);
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      List<String> copy = new ArrayList<>(rows.get(column));
      if (column < COLUMN_COUNT - 1) {
        copy.set(column, "9");
      }
      rows.add(copy);
    }
    return new RandomTable(COLUMN_COUNT, rows);
  }
}
