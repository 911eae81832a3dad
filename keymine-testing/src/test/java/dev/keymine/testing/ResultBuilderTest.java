package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.result.EnumerationOutput;
import dev.keymine.engine.result.ResultBuilder;
import dev.keymine.engine.result.ResultRequests;
import dev.keymine.engine.result.ResultRequests.EnumerateRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.enumeration.CandidateEnumerator;
import dev.keymine.report.model.EncodedItems;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ResultBuilderTest {
  private static final int POOL_BYTES = 8 << 20;
  private static final int REGION_ITEM_COUNT = 2000;
  private static final NegativeCover COVER = createCover(22);
  private static final ItemBlock EXPECTED = enumerateByMmcs();

  private FaultyCluster cluster;
  private Snapshot snapshot;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new FaultyCluster(
            directory, 5, new FaultyCluster.Resources(POOL_BYTES, Long.MAX_VALUE, POOL_BYTES));
    cluster.writeShards(RandomTable.create(new SplittableRandom(1), 6, 50), 1);
    snapshot = cluster.createSnapshot("table");
  }

  @AfterEach
  void stopCluster() {
    cluster.network.setInterceptor(cluster.network::deliverMessage);
    cluster.assertNothingLeaked(snapshot);
    cluster.close();
  }

  @Test
  void sharesRegionsAndSpillsBlocksToDisk() {
    Set<String> workerIds = ConcurrentHashMap.newKeySet();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof EnumerateRegion) {
        workerIds.add(message.targetId());
      }
      return cluster.network.deliverMessage(message);
    });

    EncodedItems items = buildItems(COVER, REGION_ITEM_COUNT);

    assertExpectedItems(items);
    assertThat(workerIds).hasSizeGreaterThan(1);
    items.releaseStorage();
    assertThatThrownBy(() -> List.copyOf(items)).hasMessageContaining("scratch file");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ResultRequests.LoadCover.class,
        ResultRequests.FetchSets.class,
        EnumerateRegion.class
      })
  void acceptsEachRegionOnceWhenRepliesAreLost(Class<?> requestType) {
    AtomicInteger requestCount = new AtomicInteger();
    cluster.network.setInterceptor(message -> {
      Object reply = cluster.network.deliverMessage(message);
      if (requestType.isInstance(message.request()) && requestCount.getAndIncrement() % 3 == 0) {
        throw FaultyNetwork.createFailure(message);
      }
      return reply;
    });

    assertExpectedItems(buildItems(COVER, REGION_ITEM_COUNT));
    assertThat(requestCount).hasPositiveValue();
  }

  @Test
  void finishesWhenAWorkerNeverAnswersARegion() {
    AtomicBoolean blocked = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof EnumerateRegion && !blocked.getAndSet(true)) {
        Futures.sleep(Duration.ofDays(1));
      }
      return cluster.network.deliverMessage(message);
    });

    assertExpectedItems(buildItems(COVER, REGION_ITEM_COUNT));
    assertThat(blocked).isTrue();
  }

  @Test
  void finishesWhenEveryWorkerLosesTheCover() {
    AtomicBoolean expired = new AtomicBoolean();
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof EnumerateRegion && !expired.getAndSet(true)) {
        for (int i = 0; i < 5; i++) {
          cluster.getContext(FaultyCluster.getWorkerId(i)).jobs().expireJobs(Duration.ZERO);
        }
      }
      return cluster.network.deliverMessage(message);
    });

    assertExpectedItems(buildItems(COVER, REGION_ITEM_COUNT));
    assertThat(expired).isTrue();
  }

  @Test
  void finishesAloneInAFullMemoryPool() {
    cluster.network.setInterceptor(message -> {
      if (message.isRemote()) {
        throw FaultyNetwork.createFailure(message);
      }
      return cluster.network.deliverMessage(message);
    });
    cluster.getContext(DRIVER_ID).memory().reserve(POOL_BYTES);

    assertExpectedItems(buildItems(COVER, Long.MAX_VALUE));
    cluster.getContext(DRIVER_ID).memory().release(POOL_BYTES);
  }

  @Test
  void stopsAnOversizedResultAtAnInterrupt() {
    NegativeCover cover = createCover(60);
    assertThat(Deadlines.runWithin(Duration.ofMillis(100), () -> buildItems(cover, Long.MAX_VALUE)))
        .isFalse();
  }

  @Test
  void refusesAResultWhoseIndexExceedsTheMemory() {
    assertThatThrownBy(() -> buildItems(createCover(60), 50))
        .isInstanceOfSatisfying(
            KeymineException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.MEMORY_EXHAUSTED));
  }

  private EncodedItems buildItems(NegativeCover cover, long regionItemCount) {
    return JobDriver.runJob(
        cluster.getContext(DRIVER_ID),
        new JobSpecification(
            FaultyCluster.createTag("job", 1), snapshot, JobOptions.DEFAULT, 0, POOL_BYTES),
        cluster.createListener(),
        SearchConfig.DEFAULT,
        new JobKind<EncodedItems>() {
          @Override
          public boolean waitsForShards() {
            return false;
          }

          @Override
          public EncodedItems computeResult(
              ClusterSession session, JobSpecification specification) {
            return ResultBuilder.buildItems(
                session,
                cover,
                createClasses(cover),
                new EnumerationOutput(session, Integer.MAX_VALUE),
                regionItemCount);
          }
        });
  }

  private static void assertExpectedItems(EncodedItems items) {
    ItemBlock actual = ItemBlock.concatenate(1, items);
    actual.sortItems(new SequentialCompute());
    assertThat(actual.lhs()).isDeepEqualTo(EXPECTED.lhs());
    assertThat(actual.rhs()).isDeepEqualTo(EXPECTED.rhs());
    assertThat(items.countItems())
        .isEqualTo(new ItemCounter(createClasses(COVER), false).countItems(EXPECTED));
  }

  private static NegativeCover createCover(int columnCount) {
    SplittableRandom random = new SplittableRandom(1);
    long columns = (2L << columnCount) - 2;
    long[] sets = random.longs(3000).map(set -> set & columns).toArray();
    NegativeCover cover = new NegativeCover(new ColumnSet(new long[] {columns | 1}));
    cover.addAll(new long[][] {sets}, new SequentialCompute());
    return cover;
  }

  private static List<int[]> createClasses(NegativeCover cover) {
    return IntStream.range(0, cover.getRhs().size())
        .mapToObj(bit -> bit == ItemBlock.KEY_BIT ? new int[0] : new int[] {bit - 1})
        .toList();
  }

  private static ItemBlock enumerateByMmcs() {
    ColumnSet columns = COVER.getRhs().without(ItemBlock.KEY_BIT);
    ItemBlock items =
        ItemBlock.concatenate(
            1,
            new Region(columns.retainBelow(0), columns, Integer.MAX_VALUE)
                .splitRegion().stream()
                    .skip(1)
                    .map(part ->
                        CandidateEnumerator.enumerateCandidates(
                                COVER, part, Long.MAX_VALUE, new SequentialCompute())
                            .items())
                    .toList());
    items.sortItems(new SequentialCompute());
    return items;
  }
}
