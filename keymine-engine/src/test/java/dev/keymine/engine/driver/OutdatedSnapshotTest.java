package dev.keymine.engine.driver;

import static org.assertj.core.api.Assertions.assertThat;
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
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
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

  @Test
  void failsOnWhatOnlyTheDeltaLogRecords() throws IOException {
    Path data =
        Files.copy(
            Path.of("../keymine-storage/src/test/resources/footers/no-statistics.parquet"),
            directory.resolve("a.parquet"));
    Path commit =
        Files.createDirectories(directory.resolve("_delta_log")).resolve("%020d.json".formatted(0));
    String log =
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":7,"writerFeatures":["collations"]}}
        {"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"schemaString":"{'type':'struct','fields':[{'name':'a','type':'string','nullable':true,'metadata':{'__COLLATIONS':{'a':'spark.UTF8_BINARY'}}}]}","partitionColumns":[],"configuration":{}}}
        {"add":{"path":"a.parquet","partitionValues":{},"size":%d,"modificationTime":1,"dataChange":true}}
        """
            .formatted(Files.size(data))
            .replace("'", "\\\"");
    Files.writeString(commit, log);
    Snapshot snapshot = createSnapshot(directory);
    TableColumn column = snapshot.schema().columns().getFirst();
    StoredField field = new StoredField(-1, column.field().paths(), null, false, 0, false);
    Snapshot stored =
        new Snapshot(
            snapshot.id(),
            snapshot.name(),
            TableSchema.ofFields(List.of(TableColumn.ofField("a", column.type(), field))),
            snapshot.shards(),
            snapshot.source(),
            snapshot.columnShapes());
    assertThat(runJob(stored)).isNotNull();
    Files.writeString(commit, log.replace("UTF8_BINARY", "UTF8_LCASE"));
    assertThatThrownBy(() -> runJob(stored))
        .hasMessageContainingAll("UTF8_LCASE", "create the snapshot again");
    Files.writeString(
        commit,
        log.replace(
                "\\\"__COLLATIONS",
                "\\\"delta.columnMapping.physicalName\\\":\\\"c1\\\",\\\"__COLLATIONS")
            .replace(
                "\"configuration\":{", "\"configuration\":{\"delta.columnMapping.mode\":\"name\""));
    assertThatThrownBy(() -> runJob(stored)).hasMessageContaining("column mapping");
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
