package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.result.Explanation;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.rule.driver.RuleJob;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyNetwork.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Injects one fault into the worker that has the only row that breaks some items. It creates a
 * snapshot, runs a job and explains a broken dependency, and checks all answers.
 */
final class FaultCase {
  enum Fault {
    LOST_REQUEST,
    LOST_REPLY,
    /** At a sender's points, this delivers its rows twice. */
    REPEATED_REQUEST,
    CONCURRENT_DUPLICATE,
    /** The caller sees a failure, and the request arrives during a later step. */
    LATE_REQUEST,
    PAUSE,
    ONE_WAY_CUT,
    RESTART_WITH_DISK,
    RESTART_WITH_EMPTY_CACHE,
    RESTART_WITH_CORRUPT_CACHE,
    /** The cache is lost too, and the shard has a replica. */
    RESTART_WITH_CHANGED_SOURCE,
    /** The shard has a replica, and the worker returns only if a snapshot needs its answer. */
    CRASH
  }

  private final Fault fault;
  private final FaultSite point;
  private final SplittableRandom random;
  private final int workerCount;
  private final int victimIndex;
  private final String victimId;
  private final long delayMillis;
  private final FaultyCluster cluster;
  private final CompletableFuture<Void> recovery = new CompletableFuture<>();
  private final AtomicInteger refusalCount = new AtomicInteger();
  private volatile boolean ended;

  FaultCase(Fault fault, FaultSite point, SplittableRandom random, Path directory)
      throws IOException {
    this.fault = fault;
    this.point = point;
    this.random = random;
    boolean hasGatherers = point instanceof FaultPoint named && named.countGatherers() > 1;
    // With three workers each peer of the driver gets its checkpoints; seven give the tree an
    // inner node, and the relay grid an incomplete row. Twelve are gathered on three.
    workerCount =
        point == FaultPoint.CHECKPOINT
            ? 3
            : point == FaultPoint.VALIDATION_TREE || point.getRouting() == Routing.TWO_HOP
                ? 7
                : hasGatherers ? 12 : random.nextInt(3, 5);
    victimIndex = hasGatherers ? drawGathererIndex(directory) : random.nextInt(1, workerCount);
    victimId = FaultyCluster.getWorkerId(victimIndex);
    delayMillis = random.nextInt(10, 60);
    cluster =
        new FaultyCluster(
            directory,
            workerCount,
            FaultyCluster.Resources.DEFAULT,
            point.getRouting(),
            Long.SIZE,
            point.getCopyDelay());
  }

  /** Returns whether the fault fired. */
  boolean runCase() throws IOException {
    try (cluster) {
      // Only ids that outgrow a shard's table of values are staged as templates.
      String idPrefix = "id-".repeat(point == FaultPoint.TEMPLATES ? 3000 : 1);
      RandomTable table =
          point.adaptTable(
              NearMissTable.create(
                  random,
                  victimIndex + workerCount * random.nextInt(Math.min(50, 400 / workerCount)),
                  idPrefix));
      cluster.writeShards(
          table, fault == Fault.CRASH || fault == Fault.RESTART_WITH_CHANGED_SOURCE ? 2 : 1);
      FaultTrigger trigger =
          FaultTrigger.installTrigger(
              cluster, point, victimId, point.drawSkipCount(random), this::injectFault);

      String snapshotId = "snapshot-" + random.nextInt(100);
      Snapshot snapshot = retryRefusals(_ -> cluster.createSnapshot(snapshotId));
      JobOutcome outcome = point.runJob(cluster, snapshot);
      Explanation explanation =
          retryRefusals(attempt ->
              RuleJob.explain(
                  cluster.getContext(DRIVER_ID),
                  FaultyCluster.createTag("explain-" + attempt, 1),
                  snapshot,
                  List.of("c1"),
                  "c2",
                  false,
                  cluster.createListener()));
      ended = true;

      boolean fired = trigger.disarmTrigger();
      if (fired) {
        recovery.join();
      }
      assertThat(snapshot.countRows()).isEqualTo(table.rows().size());
      assertThat(outcome.partialReason()).isNull();
      assertThat(EngineScenario.listItems(outcome.result()))
          .doesNotContainAnyElementsOf(NearMissTable.BROKEN_ITEMS)
          .isEqualTo(NearMissTable.listExpectedItems(table));
      assertExactDistinctCounts(outcome.result(), table);
      assertExactRules(outcome.result(), table);
      assertThat(explanation.violatingGroupCount()).isEqualTo(1);
      assertThat(explanation.removalRowCount()).isEqualTo(1);
      assertThat(explanation.witness())
          .hasSize(2)
          .anyMatch(row ->
              row.shard().equals(FaultyCluster.getShardId(victimIndex))
                  && "another city".equals(row.values().get("c2")));
      cluster.assertNothingLeaked(snapshot);
      return fired;
    }
  }

  /** Only gatherers send at such a point, so a job without a fault shows which workers they are. */
  private int drawGathererIndex(Path directory) throws IOException {
    Set<String> gathererIds = ConcurrentHashMap.newKeySet();
    try (FaultyCluster trial =
        new FaultyCluster(
            Files.createTempDirectory(directory, "trial"),
            workerCount,
            FaultyCluster.Resources.DEFAULT)) {
      trial.writeShards(NearMissTable.create(random, 0, "id-"), 1);
      trial.network.setInterceptor(message -> {
        if (message.request() instanceof GatherSplits) {
          gathererIds.add(message.targetId());
        }
        return trial.network.deliverMessage(message);
      });
      var _ = point.runJob(trial, trial.createSnapshot("trial"));
    }
    int[] indexes =
        IntStream.range(1, workerCount)
            .filter(index -> gathererIds.contains(FaultyCluster.getWorkerId(index)))
            .toArray();
    return indexes[random.nextInt(indexes.length)];
  }

  /** A wave that was counted twice would show here, although it cannot change an item. */
  private static void assertExactDistinctCounts(ProfileResult result, RandomTable table) {
    assertThat(result.lhsStatistics())
        .filteredOn(LhsStatistics::exact)
        .isNotEmpty()
        .allSatisfy(
            statistics -> EngineScenario.assertDistinctCount(statistics, result, table, ""));
  }

  /** The victim has the one row that breaks the postcode's city. */
  private static void assertExactRules(ProfileResult result, RandomTable table) {
    List<RealRule> rules = Objects.requireNonNull(result.rules()).rules();
    assertThat(rules)
        .filteredOn(rule -> Arrays.equals(rule.lhs(), new int[] {1}) && rule.rhs() == 2)
        .map(RealRule::violationCount)
        .containsExactly(1L);
    RuleAssertions.assertExactCounts(rules, table);
  }

  /** A snapshot and an explanation are refused instead of held, so their client retries. */
  private <T> T retryRefusals(IntFunction<T> operation) {
    for (int attempt = 0; ; attempt++) {
      try {
        return operation.apply(attempt);
      } catch (KeymineException e) {
        assertThat(e.getCode())
            .as("%s", e)
            .isIn(ErrorCode.UNAVAILABLE, ErrorCode.SHARD_UNAVAILABLE);
        assertThat(attempt).as("attempts that were refused: %s", e).isLessThan(3);
        refusalCount.incrementAndGet();
        recovery.join();
      }
    }
  }

  private Object injectFault(Message message) {
    FaultyNetwork network = cluster.network;
    switch (fault) {
      case LOST_REQUEST -> recovery.complete(null);
      case LOST_REPLY -> {
        recovery.complete(null);
        var _ = network.deliverMessage(message);
      }
      case REPEATED_REQUEST -> {
        recovery.complete(null);
        var _ = network.deliverMessage(message);
        return network.deliverMessage(message);
      }
      case CONCURRENT_DUPLICATE -> {
        recovery.complete(null);
        var _ = network.deliverAfter(message, () -> {});
        return network.deliverMessage(message);
      }
      case LATE_REQUEST -> {
        recovery.complete(null);
        var _ = network.deliverAfter(message, () -> Futures.sleep(Duration.ofMillis(delayMillis)));
      }
      case PAUSE -> {
        network.pauseNode(victimId);
        startRecovery(() -> {
          waitUntilBlocked();
          network.restoreLinks();
        });
        return network.deliverMessage(message);
      }
      case ONE_WAY_CUT -> {
        network.dropLink(message.sourceId(), message.targetId());
        startRecovery(() -> {
          FaultyCluster.waitUntil(
              "the cut has dropped several requests",
              () -> ended || refusalCount.get() > 0 || network.listDroppedMessages().size() > 3);
          network.restoreLinks();
        });
        return network.deliverMessage(message);
      }
      default -> {
        network.disconnect(victimId);
        startRecovery(this::restartVictim);
      }
    }
    throw FaultyNetwork.createFailure(message);
  }

  private void restartVictim() throws IOException {
    cluster.killWorker(victimId);
    if (fault == Fault.CRASH && point != FaultPoint.SCAN) {
      return;
    }
    for (Path file : cluster.listCacheFiles(victimId)) {
      if (fault == Fault.RESTART_WITH_CORRUPT_CACHE) {
        corruptFile(file);
      } else if (fault != Fault.RESTART_WITH_DISK) {
        Files.deleteIfExists(file);
      }
    }
    if (fault == Fault.RESTART_WITH_CHANGED_SOURCE && point != FaultPoint.SCAN) {
      // The size and the row count stay, so only the checksum tells.
      Path file = cluster.getShardFile(victimId, victimIndex);
      Files.writeString(file, Files.readString(file).replace("city", "town"));
    } else if (fault != Fault.CRASH && delayMillis % 2 == 0) {
      waitUntilBlocked();
    }
    cluster.startWorker(victimId);
  }

  /** Flips a bit in the codes, which a restart does not read. */
  private void corruptFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length > delayMillis) {
      bytes[(int) delayMillis] ^= 1;
      Files.write(file, bytes);
    }
  }

  private void waitUntilBlocked() {
    FaultyCluster.waitUntil(
        "the job is held for the victim's shard",
        () ->
            ended
                || refusalCount.get() > 0
                || cluster.getUnreachableShards().contains(FaultyCluster.getShardId(victimIndex)));
  }

  private void startRecovery(Step step) {
    Thread.startVirtualThread(() -> {
      try {
        step.run();
        recovery.complete(null);
      } catch (IOException | RuntimeException | AssertionError e) {
        recovery.completeExceptionally(e);
      }
    });
  }

  private interface Step {
    void run() throws IOException;
  }
}
