package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The shapes of the columns decide which items are real, so no fault may change them. */
@Timeout(300)
class ColumnShapeFaultTest {
  /** Of two shards, the first is the largest. */
  private static final RandomTable TABLE =
      new RandomTable(
          2, IntStream.range(0, 601).mapToObj(row -> List.of("" + row, "word-" + row)).toList());

  @TempDir Path root;
  private FaultyCluster cluster;
  private Path file;
  private int jobCount;

  enum Fault {
    DELETED,
    /** With the same size, and other values in the first rows. */
    OVERWRITTEN;

    void injectInto(Path path) {
      try {
        if (this == DELETED) {
          Files.delete(path);
        } else {
          Files.writeString(path, Files.readString(path).replace("word-", "word "));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @BeforeEach
  void startCluster() {
    cluster = new FaultyCluster(root, 2, FaultyCluster.Resources.DEFAULT);
    file = cluster.getShardFile(DRIVER_ID, 0);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void needsNoFileOfAnEncodedTable(Fault fault) throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = cluster.createSnapshot("snapshot");
    List<ColumnShape> expected = runJob(snapshot);
    assertThat(expected)
        .extracting(ColumnShape::kind)
        .containsExactly(ColumnShape.Kind.INTEGER, ColumnShape.Kind.TOKEN);

    fault.injectInto(file);

    assertThat(runJob(snapshot)).isEqualTo(expected);
  }

  @Test
  void refusesASnapshotWhoseFileChangesAfterItsScan() throws IOException {
    cluster.writeShards(TABLE, 1);
    cluster.network.setInterceptor(message -> {
      var reply = cluster.network.deliverMessage(message);
      if (message.request() instanceof ScanShard && message.targetId().equals(DRIVER_ID)) {
        Fault.OVERWRITTEN.injectInto(file);
      }
      return reply;
    });

    assertThatThrownBy(() -> cluster.createSnapshot("snapshot"))
        .hasMessageContaining(file.getFileName() + " has changed");
  }

  private List<ColumnShape> runJob(Snapshot snapshot) {
    JobOutcome outcome =
        cluster.runJob(
            DRIVER_ID, createTag("job-" + jobCount++, 1), snapshot, 0, SearchConfig.DEFAULT);
    assertThat(outcome.partialReason()).isNull();
    return outcome.result().columns().stream().map(ColumnStatistics::shape).toList();
  }
}
