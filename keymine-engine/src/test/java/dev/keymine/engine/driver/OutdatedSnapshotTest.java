package dev.keymine.engine.driver;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.engine.LocalEngine;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.Storage;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs on snapshots whose files release 0.4.0 has misread. */
class OutdatedSnapshotTest {
  private static final JobOptions OPTIONS =
      new JobOptions(-1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, 0);

  @TempDir Path directory;

  @Test
  void failsOnAnUnchangedFileThatIsNowRefused() throws IOException {
    Path file = Files.writeString(directory.resolve("t.csv"), "a,b\nstrand,strong\nx,y\n");
    Snapshot snapshot = createSnapshot(file);
    Files.writeString(file, "a,b\nString,String\nx,y\n");
    Shard shard = snapshot.shards().getFirst();
    String checksum = ShardChecksums.computeFileChecksum(new LocalFile(file));
    Snapshot stored =
        snapshot.withShards(
            List.of(
                new Shard(
                    shard.id(), shard.locations(), shard.sizeBytes(), checksum, shard.rowCount())));
    assertThatThrownBy(() -> runJob(stored))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContainingAll("Create the snapshot again", "names of types");
    Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
    assertThatNoException()
        .as("a changed file may have an intact copy")
        .isThrownBy(() ->
            ShardChecksums.checkNotOutdated(
                storage, ShardFile.ofLocalPath("t.csv"), snapshot.schema(), shard.checksum()));
  }

  private Snapshot createSnapshot(Path path) throws IOException {
    try (LocalEngine engine = createEngine()) {
      return engine.createSnapshot("t", List.of(path.toString()), InputOptions.DEFAULT);
    }
  }

  /** Each job has a new engine, since an upgrade deletes the caches. */
  private Object runJob(Snapshot snapshot) throws IOException {
    try (LocalEngine engine = createEngine()) {
      return engine.runJob(snapshot, OPTIONS, _ -> {});
    }
  }

  private LocalEngine createEngine() throws IOException {
    return LocalEngine.create(Files.createTempDirectory(directory, "scratch"));
  }
}
