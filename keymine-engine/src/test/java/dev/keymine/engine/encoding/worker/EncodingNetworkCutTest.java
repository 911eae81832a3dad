package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lasting cuts between workers. The driver is on w0, and w1 controls the run. */
class EncodingNetworkCutTest {
  private static final TestTable TABLE =
      TestTable.generateTable(5, TestTable.MIXED_COLUMNS, 12_000, 1_000, 1_000);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"1>0", "1>2", "2>0", "2>1", "1>2 2>1", "1>0 2>1"})
  void relaysAroundCutLinksInOneRun(String links) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      cutLinks(cluster, links);

      cluster.assertExact(cluster.encode(snapshot), TABLE);

      assertThat(cluster.getDroppedRequestCount()).isPositive();
      assertThat(cluster.countRequests(RelayRequest.class)).isPositive();
      assertThat(cluster.countRequests(OpenRun.class)).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"2>0 2>1, w2", "1>0 1>2, w1"})
  void usesTheReplicaOfAHolderThatReachesNoWorker(String links, String isolatedId)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 2);
      cutLinks(cluster, links);

      Encoding encoding = cluster.encode(snapshot);

      cluster.assertExact(encoding, TABLE);
      assertThat(encoding.shardWorkerIds()).doesNotContain(isolatedId);
    }
  }

  @ParameterizedTest
  @CsvSource({"2>0 2>1, shard-2", "1>0 1>2, shard-1"})
  void namesTheShardOfAHolderThatReachesNoWorker(String links, String shardId) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, Settings.DEFAULT)) {
      Snapshot snapshot = cluster.createSnapshot("s", TABLE, 1);
      cutLinks(cluster, links);

      assertThatThrownBy(() -> cluster.encode(snapshot))
          .isInstanceOfSatisfying(
              ShardsUnreachableException.class,
              e -> assertThat(e.getShardIds()).containsExactly(shardId));

      cluster.restoreLinks();
      cluster.assertExact(cluster.encode(snapshot), TABLE);
    }
  }

  private static void cutLinks(TestCluster cluster, String links) {
    for (String link : links.split(" ", -1)) {
      cluster.cutLink("w" + link.charAt(0), "w" + link.charAt(2));
    }
  }
}
