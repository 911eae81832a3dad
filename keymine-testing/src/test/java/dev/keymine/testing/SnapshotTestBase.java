package dev.keymine.testing;

import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three workers, and a snapshot of {@link #table}. */
abstract class SnapshotTestBase {
  final RandomTable table;
  @TempDir Path directory;
  FaultyCluster cluster;
  Snapshot snapshot;

  SnapshotTestBase(RandomTable table) {
    this.table = table;
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FaultyCluster(directory, 3, FaultyCluster.Resources.DEFAULT);
    cluster.writeShards(table, 1);
    snapshot = cluster.createSnapshot("snapshot");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }
}
