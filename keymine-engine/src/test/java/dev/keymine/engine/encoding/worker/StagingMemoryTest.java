package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap of many small staged shards counts in the pool, which can reclaim it. */
class StagingMemoryTest {
  private static final int COLUMN_COUNT = 60;
  private static final Settings SETTINGS = new Settings(16 << 20, 1L << 30, true, 64);

  /** The objects of a staged column without values take about this much heap. */
  private static final int MIN_COLUMN_BYTES = 1000;

  private static final int MIN_ENCODED_COLUMN_BYTES = 200;
  private static final int INDEXED_SHARD_COUNT = 800;

  @TempDir Path directory;

  private static TestTable generateTable(int shardCount) {
    return TestTable.generateTable(
        1,
        Collections.nCopies(COLUMN_COUNT, (random, _) -> Integer.toString(random.nextInt(9))),
        IntStream.generate(() -> 1).limit(shardCount).toArray());
  }

  @Test
  void reservesTheColumnsOfStagedShardsAndReclaimsThem() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS)) {
      MemoryPool pool = cluster.getWorker("w0").context().memory();
      cluster.createSnapshot("small", generateTable(50), 1);
      assertThat(pool.getReservedBytes())
          .as("reserved bytes of staged shards")
          .isGreaterThan(50L * COLUMN_COUNT * MIN_COLUMN_BYTES);

      // Its staged shards take twice the pool.
      cluster.createSnapshot("large", generateTable(500), 1);
      TestTable table = generateTable(3);
      Snapshot snapshot = cluster.createSnapshot("other", table, 1);
      cluster.assertExact(cluster.encode(snapshot), table);

      pool.reserve(pool.getCapacityBytes());
      pool.release(pool.getCapacityBytes());
      assertThat(pool.getReservedBytes()).isZero();
    }
  }

  @Test
  void leavesRoomForTheIndexOfEncodedColumnsBesideBlocks() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS)) {
      var _ =
          cluster.encode(cluster.createSnapshot("indexed", generateTable(INDEXED_SHARD_COUNT), 1));
      TestTable text =
          TestTable.generateTable(
              1, List.of((random, _) -> Long.toString(random.nextLong(), 36).repeat(10)), 100_000);

      Snapshot snapshot = cluster.createSnapshot("text", text, 1);

      assertIndexFitsThePool(cluster.getWorker("w0").context().memory());
      cluster.assertExact(cluster.encode(snapshot), text);
    }
  }

  @Test
  void leavesRoomForTheIndexOfEncodedColumnsBesideReservations() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS)) {
      var _ =
          cluster.encode(cluster.createSnapshot("indexed", generateTable(INDEXED_SHARD_COUNT), 1));
      MemoryPool pool = cluster.getWorker("w0").context().memory();

      var _ = pool.tryReserve(pool.getCapacityBytes() - pool.getReservedBytes());

      assertIndexFitsThePool(pool);
    }
  }

  private static void assertIndexFitsThePool(MemoryPool pool) {
    long indexBytes = (long) INDEXED_SHARD_COUNT * COLUMN_COUNT * MIN_ENCODED_COLUMN_BYTES;
    assertThat(pool.getReservedBytes() + indexBytes)
        .as("reserved bytes and index")
        .isLessThanOrEqualTo(pool.getCapacityBytes());
  }

  /** Each shard is one batch, and the distinct values of all shards would exceed the pool. */
  @Test
  void boundsTheTablesOfSingleBatchShards() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS)) {
      TestTable table =
          TestTable.generateTable(
              1,
              Collections.nCopies(COLUMN_COUNT, (random, _) -> "w" + random.nextInt(1000)),
              IntStream.generate(() -> 200).limit(150).toArray());
      cluster.assertExact(cluster.encode(cluster.createSnapshot("table", table, 1)), table);
    }
  }
}
