package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.createTag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  @ParameterizedTest
  @EnumSource
  void readsAReplicaForASnapshotOfAnEarlierRelease(Fault fault) throws IOException {
    cluster.writeShards(TABLE, 2);
    Snapshot snapshot = cluster.createSnapshot("snapshot");
    List<ColumnShape> expected = runJob(snapshot);

    fault.injectInto(file);

    assertThat(runJob(removeShapes(snapshot))).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheFileOfASnapshotOfAnEarlierRelease(Fault fault) throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = cluster.createSnapshot("snapshot");
    List<ColumnShape> expected = runJob(snapshot);
    byte[] content = Files.readAllBytes(file);

    fault.injectInto(file);
    CompletableFuture<List<ColumnShape>> job = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> Futures.completeWith(job, () -> runJob(removeShapes(snapshot))));
    FaultyCluster.waitUntil(
        "the job is held",
        () ->
            job.isDone()
                || cluster.getUnreachableShards().equals(List.of(FaultyCluster.getShardId(0))));
    Files.write(file, content);

    assertThat(Futures.await(job)).isEqualTo(expected);
    assertThat(cluster.getUnreachableShards()).isEmpty();
  }

  @Test
  void needsNoFileOfAnEncodedSnapshotOfAnEarlierRelease() throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = removeShapes(cluster.createSnapshot("snapshot"));
    assertNeedsNoFile(snapshot, runJob(snapshot));
  }

  @Test
  void keepsTheShapesOfAnEarlierReleaseAcrossARestart() throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = removeShapes(cluster.createSnapshot("snapshot"));
    List<ColumnShape> expected = runJob(snapshot);
    cluster.killWorker(DRIVER_ID);
    cluster.startWorker(DRIVER_ID);
    assertNeedsNoFile(snapshot, expected);
  }

  @Test
  void keepsTheShapesOfAnEarlierReleaseAfterTheLossOfTheWorkerThatReadThem() throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = removeShapes(cluster.createSnapshot("snapshot"));
    List<ColumnShape> expected = runJob(snapshot);
    cluster.killWorker(DRIVER_ID);
    // The codes remain, as the copies of a long job would.
    for (Path cacheFile : cluster.listCacheFiles(DRIVER_ID)) {
      if (cacheFile.getParent().endsWith("baselines")) {
        Files.delete(cacheFile);
      }
    }
    cluster.startWorker(DRIVER_ID);
    assertNeedsNoFile(snapshot, expected);
  }

  /** The first job reads no shapes from the file, like a check. */
  @Test
  @ExpectedFailure(bug = "X33", message = "the job is held")
  void needsNoFileForTheFirstProfileOfAnEncodedSnapshotOfAnEarlierRelease() throws IOException {
    cluster.writeShards(TABLE, 1);
    Snapshot snapshot = cluster.createSnapshot("snapshot");
    assertNeedsNoFile(removeShapes(snapshot), runJob(snapshot));
  }

  private void assertNeedsNoFile(Snapshot snapshot, List<ColumnShape> expected) throws IOException {
    byte[] content = Files.readAllBytes(file);

    Files.delete(file);
    CompletableFuture<List<ColumnShape>> job = new CompletableFuture<>();
    Thread.startVirtualThread(() -> Futures.completeWith(job, () -> runJob(snapshot)));
    FaultyCluster.waitUntil(
        "the job ends or reports a shard",
        () -> job.isDone() || !cluster.getUnreachableShards().isEmpty());
    boolean wasHeld = !job.isDone();
    Files.write(file, content);

    assertThat(Futures.await(job)).isEqualTo(expected);
    assertThat(wasHeld).as("the job is held").isFalse();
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

  private static Snapshot removeShapes(Snapshot snapshot) {
    return new Snapshot(snapshot.id(), snapshot.name(), snapshot.schema(), snapshot.shards());
  }

  private List<ColumnShape> runJob(Snapshot snapshot) {
    JobOutcome outcome =
        cluster.runJob(
            DRIVER_ID, createTag("job-" + jobCount++, 1), snapshot, 0, SearchConfig.DEFAULT);
    assertThat(outcome.partialReason()).isNull();
    return outcome.result().columns().stream().map(ColumnStatistics::shape).toList();
  }
}
