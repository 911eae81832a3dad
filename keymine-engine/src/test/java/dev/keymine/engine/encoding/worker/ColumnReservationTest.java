package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ActivateRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenedRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import dev.keymine.engine.encoding.staging.ColumnBudget;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs that each reserve the whole column limit of the workers that have their shards. */
class ColumnReservationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final TestTable ONE_SHARD =
      TestTable.generateTable(1, TestTable.MIXED_COLUMNS, 10);
  private static final TestTable TWO_SHARDS =
      TestTable.generateTable(2, TestTable.MIXED_COLUMNS, 10, 10);

  @Test
  void protectsReusedColumnsOnAllWorkersBeforeReserving(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, TestCluster.Settings.DEFAULT, ScalingTransport::new)) {
      assertThat(startRun(cluster, cluster.createSnapshot("s", TWO_SHARDS, 1)))
          .succeedsWithin(TIMEOUT);

      assertThat(cluster.countRequests(ReserveColumns.class)).isEqualTo(2);
      assertThat(
              cluster.takeMessages().stream()
                  .takeWhile(message -> !(message.request() instanceof ReserveColumns))
                  .filter(message -> message.request() instanceof ActivateRun)
                  .map(TestCluster.Message::targetId))
          .containsExactlyInAnyOrder("w0", "w1");
    }
  }

  @Test
  void completesARunThatFitsWhileAnotherWaits(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, TestCluster.Settings.DEFAULT, ScalingTransport::new)) {
      CompletableFuture<Boolean> paused = new CompletableFuture<>();
      CompletableFuture<Boolean> resumed = new CompletableFuture<>();
      cluster.setInterceptor((workerId, request) -> {
        if (workerId.equals("w1") && request instanceof PrepareShard) {
          paused.complete(true);
          resumed.join();
        }
      });
      var holdingRun = startRun(cluster, cluster.createSnapshot("holding", ONE_SHARD, 1, _ -> 1));
      assertThat(paused).succeedsWithin(TIMEOUT);
      var waitingRun = startRun(cluster, cluster.createSnapshot("waiting", TWO_SHARDS, 1));
      TestCluster.waitUntil(() -> cluster.countRequests(ReserveColumns.class) >= 3);

      try {
        assertThat(startRun(cluster, cluster.createSnapshot("fitting", ONE_SHARD, 1)))
            .succeedsWithin(TIMEOUT);
        assertThat(cluster.countRequests(PrepareShard.class)).isEqualTo(2);
      } finally {
        resumed.complete(true);
      }
      assertThat(holdingRun).succeedsWithin(TIMEOUT);
      assertThat(waitingRun).succeedsWithin(TIMEOUT);
      cluster.assertExact(waitingRun.join(), TWO_SHARDS);
    }
  }

  /** Each small run takes half of the limit, and ends when the next one has reserved its half. */
  @Test
  void completesALargeRunBesideOverlappingSmallOnes(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            1,
            TestCluster.Settings.DEFAULT,
            transport -> new ScalingTransport(transport, 2))) {
      BlockingQueue<CompletableFuture<Boolean>> pausedRuns = new LinkedBlockingQueue<>();
      cluster.setInterceptor((_, request) -> {
        if (request instanceof PrepareShard prepare && prepare.path().startsWith("small")) {
          CompletableFuture<Boolean> resumed = new CompletableFuture<>();
          pausedRuns.add(resumed);
          resumed.join();
        }
      });
      Snapshot large = cluster.createSnapshot("large", TWO_SHARDS, 1);
      var smallRun = startSmallRun(cluster, 0);
      CompletableFuture<Boolean> holder = pausedRuns.take();
      var largeRun = startRun(cluster, large);

      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      for (int i = 1; holder != null; i++) {
        assertThat(deadlineNanos - System.nanoTime())
            .as("nanoseconds until the large run counts as starved")
            .isPositive();
        Thread.sleep(500);
        smallRun = startSmallRun(cluster, i);
        CompletableFuture<Boolean> next = pausedRuns.poll(5, TimeUnit.SECONDS);
        holder.complete(true);
        holder = next;
      }

      pausedRuns.take().complete(true);
      assertThat(largeRun).succeedsWithin(TIMEOUT);
      assertThat(smallRun).succeedsWithin(TIMEOUT);
      cluster.assertExact(largeRun.join(), TWO_SHARDS);
    }
  }

  private static CompletableFuture<Encoding> startSmallRun(TestCluster cluster, int index)
      throws IOException {
    TestTable table = TestTable.generateTable(100 + index, TestTable.MIXED_COLUMNS, 10);
    return startRun(cluster, cluster.createSnapshot("small" + index, table, 1));
  }

  private static CompletableFuture<Encoding> startRun(TestCluster cluster, Snapshot snapshot) {
    return CompletableFuture.supplyAsync(
        () -> cluster.encode(snapshot), Thread::startVirtualThread);
  }

  /**
   * Makes the columns of {@code shardCount} shards count as a worker's whole limit, which depends
   * on the heap.
   */
  private record ScalingTransport(Transport delegate, int shardCount) implements Transport {
    ScalingTransport(Transport delegate) {
      this(delegate, 1);
    }

    @Override
    @SuppressWarnings(
        "unchecked") // Each replacement has the class of the message that it replaces.
    public <R> CompletableFuture<R> send(String workerId, Request<R> request) {
      if (request instanceof ReserveColumns(JobTag tag, int columnCount, long claimTimeMillis)
          && columnCount > 0) {
        int scaledCount =
            ColumnBudget.MAX_COLUMN_COUNT / shardCount * (columnCount / ONE_SHARD.columnCount());
        return delegate.send(
            workerId, (Request<R>) new ReserveColumns(tag, scaledCount, claimTimeMillis));
      }
      return delegate
          .send(workerId, request)
          .thenApply(reply ->
              reply instanceof OpenedRun run
                  ? (R)
                      new OpenedRun(
                          run.stateId(), run.dictionaries(), shardCount * ONE_SHARD.columnCount())
                  : reply);
    }
  }
}
