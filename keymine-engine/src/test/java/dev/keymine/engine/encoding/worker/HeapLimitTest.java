package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tables below the column limit of a heap of 64 MiB, whose objects approach its heap limit. */
@Timeout(360)
class HeapLimitTest {
  private static final long POOL_BYTES = 30 << 20;

  enum Scenario {
    STAGED_AND_ENCODED_FORMS_EXCEED_LIMIT,
    STAGED_FORM_EXCEEDS_LIMIT,
    RESERVATION_EXCEEDS_HEAP,
    LINKS_EXCEED_LIMIT,
    SCAN_BUFFERS_EXCEED_HEAP
  }

  @ParameterizedTest
  @EnumSource
  void staysWithinTheHeap(Scenario scenario, @TempDir Path directory) throws Exception {
    assertThat(
            SmallHeap.runMain(
                directory, "64m", ScenarioRunner.class, scenario.name(), directory.toString()))
        .endsWith("passed");
  }

  static final class ScenarioRunner {
    private ScenarioRunner() {}

    public static void main(String[] arguments) throws IOException {
      try (TestCluster cluster =
          new TestCluster(Path.of(arguments[1]), 1, new Settings(POOL_BYTES, 1L << 30, true, 64))) {
        // The recorded messages would fill the heap.
        cluster.setInterceptor((_, _) -> {
          var _ = cluster.takeMessages();
        });
        switch (Scenario.valueOf(arguments[0])) {
          case STAGED_AND_ENCODED_FORMS_EXCEED_LIMIT ->
              assertEncodes(cluster, "large", generateTable(4800, 5));
          case STAGED_FORM_EXCEEDS_LIMIT -> assertRefusesRun(cluster);
          case RESERVATION_EXCEEDS_HEAP -> assertRefusesReservation(cluster);
          case LINKS_EXCEED_LIMIT -> assertBoundsLinks(cluster);
          case SCAN_BUFFERS_EXCEED_HEAP -> assertBoundsScans(cluster);
        }
        TestTable table = generateTable(3, 5);
        Snapshot small = cluster.createSnapshot("small", table, 1);
        // A failed run is released in the background, so this retries as a driver does.
        TestCluster.waitUntil(() -> tryEncode(cluster, small));
        cluster.assertExact(cluster.encode(small), table);
      }
      System.out.println("passed");
    }
  }

  private static void assertRefusesRun(TestCluster cluster) throws IOException {
    Snapshot snapshot = cluster.createSnapshot("large", generateTable(5400, 400), 1);

    assertThatThrownBy(() -> cluster.encode(snapshot))
        .hasMessageContainingAll("heap bytes", "fewer and larger files")
        .isInstanceOfSatisfying(
            KeymineException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  private static void assertRefusesReservation(TestCluster cluster) throws IOException {
    TestTable table = generateTable(3000, 5);
    Encoding first = cluster.encode(cluster.createSnapshot("first", table, 1));
    assertEncodes(cluster, "second", generateTable(2500, 6));
    // The reads protect its files from eviction for another minute.
    cluster.assertExact(first, table);
    MemoryPool pool = cluster.getWorker("w0").context().memory();

    assertThatThrownBy(() -> pool.reserve(POOL_BYTES)).hasMessageContaining("withheld");

    pool.reserve(POOL_BYTES * 3 / 4);
    var _ = cluster.call("w0", new DropSnapshot("first"));
    pool.reserve(POOL_BYTES / 4);
    pool.release(POOL_BYTES);
  }

  private static void assertBoundsLinks(TestCluster cluster) throws IOException {
    Snapshot first = cluster.createSnapshot("first", generateTable(1000, 5), 1);
    var _ = cluster.encode(first);
    List<String> copyIds = IntStream.range(0, 55).mapToObj(i -> "copy" + i).toList();

    for (String id : copyIds) {
      ShardAdoption.adoptShards(
          cluster, List.of("w0"), new Snapshot(id, id, first.schema(), first.shards()));
    }

    assertThat(cluster.listCacheFiles("w0").size()).isLessThan(48_000);
    copyIds.forEach(id -> cluster.call("w0", new DropSnapshot(id)));
  }

  private static void assertBoundsScans(TestCluster cluster) throws IOException {
    Snapshot snapshot = cluster.createSnapshot("large", generateTable(32, 5), 1);
    cluster.restartWorker("w0");
    AtomicInteger scanCount = new AtomicInteger();
    AtomicInteger maxScanCount = new AtomicInteger();
    cluster.setReaderFactory((storage, file, schema, sizing) -> {
      maxScanCount.accumulateAndGet(scanCount.incrementAndGet(), Math::max);
      Futures.sleep(Duration.ofMillis(100));
      scanCount.decrementAndGet();
      return ShardReaders.openShard(storage, file, schema, sizing);
    });

    var _ = cluster.encode(snapshot);

    assertThat(maxScanCount.get()).isBetween(1, 4);
  }

  private static boolean tryEncode(TestCluster cluster, Snapshot snapshot) {
    try {
      var _ = cluster.encode(snapshot);
      return true;
    } catch (KeymineException e) {
      assertThat(e.getCode()).as("%s", e).isEqualTo(ErrorCode.MEMORY_EXHAUSTED);
      return false;
    }
  }

  private static void assertEncodes(TestCluster cluster, String snapshotId, TestTable table)
      throws IOException {
    cluster.assertExact(cluster.encode(cluster.createSnapshot(snapshotId, table, 1)), table);
  }

  private static TestTable generateTable(int shardCount, int prefixLength) {
    return TestTable.generateTable(
        shardCount,
        Collections.nCopies(
            3, (random, _) -> ("w".repeat(prefixLength) + random.nextInt(1000)).intern()),
        IntStream.generate(() -> 1).limit(shardCount).toArray());
  }
}
