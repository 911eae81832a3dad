package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shard files that an encoding opens at once do not grow with the shards of a worker. */
class ShardDescriptorsTest {
  @Test
  void boundsTheConcurrentOpensAfterARestart(@TempDir Path directory) throws IOException {
    TestTable table =
        TestTable.generateTable(
            1,
            List.of((random, _) -> Integer.toString(random.nextInt(9))),
            IntStream.generate(() -> 1).limit(200).toArray());
    AtomicInteger openCount = new AtomicInteger();
    AtomicInteger maxOpenCount = new AtomicInteger();
    try (TestCluster cluster = new TestCluster(directory, 1, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("table", table, 1);
      cluster.restartWorker("w0");
      cluster.setReaderFactory((storage, file, schema, sizing) -> {
        maxOpenCount.accumulateAndGet(openCount.incrementAndGet(), Math::max);
        Futures.sleep(Duration.ofMillis(100));
        openCount.decrementAndGet();
        return ShardReaders.openShard(storage, file, schema, sizing);
      });

      cluster.assertExact(cluster.encode(snapshot), table);
    }
    assertThat(maxOpenCount).hasValueBetween(1, 16);
  }
}
