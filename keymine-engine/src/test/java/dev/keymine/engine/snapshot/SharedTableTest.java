package dev.keymine.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table in a directory, of which each of two workers may have its own copy. */
class SharedTableTest {
  private static final String VERSION_HINT = "t/metadata/version-hint.text";
  private static final Path LAKE = Path.of("../keymine-storage/src/test/resources/lake");
  private static final JobTag TAG = new JobTag("snapshot", 0, "user", JobOptions.Priority.NORMAL);
  private static final List<String> WORKER_IDS = List.of("w0", "w1");

  private final InMemoryTransport transport = new InMemoryTransport();
  private final ComputePool computePool = new ComputePool(2);

  @TempDir Path directory;

  @BeforeEach
  void addWorkers() throws IOException {
    for (String workerId : WORKER_IDS) {
      transport.addNode(
          workerId,
          SnapshotWorker.createRouter(
              workerId,
              Files.createDirectory(directory.resolve(workerId)),
              transport,
              computePool,
              new AtomicInteger()));
    }
  }

  @AfterEach
  void closePool() {
    computePool.close();
  }

  /** The snapshot's name selects the worker that lists the files. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void refusesADeltaCopyWithoutTheLastCommit(String name) throws IOException {
    copyTable("delta_history", "w0", "w1");
    assertThat(createSnapshot(name, -1).countRows()).isEqualTo(37);
    Files.delete(directory.resolve("w1/t/_delta_log/00000000000000000014.json"));
    Files.delete(directory.resolve("w1/t/_delta_log/00000000000000000014.crc"));
    assertThatThrownBy(() -> createSnapshot(name, -1)).hasMessageContainingAll("w1", "14.json");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void refusesAnIcebergCopyWithoutTheLastCommit(String name) throws IOException {
    copyTable("iceberg_vectors", "w0", "w1");
    String shared = Objects.requireNonNull(createSnapshot(name, -1).source().metadataPath());
    String current =
        "t/metadata/v%d.metadata.json".formatted(Long.parseLong(shared.replaceAll("\\D", "")) + 1);
    Files.copy(directory.resolve("w0/" + shared), directory.resolve("w0/" + current));
    assertThatThrownBy(() -> createSnapshot(name, -1)).hasMessageContainingAll("w1", current);
  }

  @Test
  void refusesATableIfAnotherWorkerHasPlainFilesAtItsPath() throws IOException {
    copyTable("delta_history", "w0");
    Path plainDirectory = Files.createDirectory(directory.resolve("w1/t"));
    assertThat(createSnapshot("a", -1).countRows()).isPositive();
    Files.writeString(plainDirectory.resolve("a.csv"), "id\n1\n");
    assertThatThrownBy(() -> createSnapshot("a", -1)).hasMessageContainingAll("w1", "t/a.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta_history", "iceberg_vectors"})
  void needsEveryWorkerOrAShardCount(String table) throws IOException {
    copyTable(table, "w0", "w1");
    Snapshot expected = createSnapshot("a", -1);
    transport.removeNode("w1");
    assertThatThrownBy(() -> createSnapshot("a", -1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("w1 did not answer");
    assertThat(createSnapshot("a", expected.shards().size()).countRows())
        .isEqualTo(expected.countRows());
  }

  @ParameterizedTest
  @CsvSource({"delta_history,t", "iceberg_vectors," + VERSION_HINT})
  void needsTheDeclaredSizeToEqualTheWorkerCount(String table, String path) throws IOException {
    copyTable(table, "w0", "w1");
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("a", List.of(path), InputOptions.DEFAULT);
    for (int declaredCount : List.of(0, 1, 3)) {
      assertThatThrownBy(() ->
              SharedTable.findTable(transport, WORKER_IDS, WORKER_IDS, declaredCount, definition))
          .hasMessageContaining("cluster set-size");
    }
    assertThat(SharedTable.findTable(transport, WORKER_IDS, WORKER_IDS, 2, definition)).isNotNull();
  }

  @Test
  void refusesACopyWhoseDataFilesDifferOnAWorkerThatOnlyScans() throws IOException {
    copyTable("delta_history", "w0", "w1");
    for (Shard shard : createSnapshot("a", -1).shards()) {
      Files.copy(
          LAKE.resolve("delta_history/_delta_log/00000000000000000005.checkpoint.parquet"),
          directory.resolve("w1/" + shard.id()),
          StandardCopyOption.REPLACE_EXISTING);
    }
    assertThatThrownBy(() -> createSnapshot("b", -1)).hasMessageContainingAll("w1", "bytes");
  }

  @Test
  void refusesADataFileWithAnotherRowCountThanTheLogRecords() throws IOException {
    copyTable("delta_history", "w0");
    Path commit = directory.resolve("w0/t/_delta_log/00000000000000000014.json");
    Files.writeString(
        commit, Files.readString(commit).replace("numRecords\\\":1,", "numRecords\\\":2,"));
    assertThatThrownBy(() -> createSnapshot("a", -1))
        .hasMessageContaining("1 rows, but the table's metadata records 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta_history", "iceberg_history", "iceberg_vectors"})
  void readsADataFileAsAPlainFileOnlyIfItHasNoDeletedRows(String table) throws IOException {
    copyTable(table, "w0");
    List<String> intactPaths =
        createSnapshot("a", -1).shards().stream()
            .filter(shard -> shard.file().deletes().isEmpty())
            .map(Shard::id)
            .toList();
    int refusalCount = 0;
    for (File file :
        FileUtils.listFiles(directory.resolve("w0/t").toFile(), new String[] {"parquet"}, true)) {
      String path = directory.resolve("w0").relativize(file.toPath()).toString();
      for (SnapshotDefinition definition :
          List.of(
              SnapshotDefinition.ofPatterns("a", List.of(path), InputOptions.DEFAULT),
              SnapshotDefinition.ofManifest(
                  "a",
                  List.of(new ManifestShard("0", List.of(new ShardLocation("w0", path)))),
                  InputOptions.DEFAULT))) {
        // The directory of an Iceberg table does not show its current version.
        if (intactPaths.contains(path) && table.startsWith("delta")) {
          assertThat(SnapshotBuilder.build(transport, List.of("w0"), TAG, definition).countRows())
              .isPositive();
        } else {
          assertThatThrownBy(() -> SnapshotBuilder.build(transport, List.of("w0"), TAG, definition))
              .hasMessageContainingAll(file.getName(), "deleted rows");
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000000000000000015.checkpoint.parquet", "_last_checkpoint"})
  void refusesDeltaCopiesIfOneShowsALaterCheckpoint(String fileName) throws IOException {
    copyTable("delta_history", "w0", "w1");
    Files.writeString(
        directory.resolve("w1/t/_delta_log/" + fileName), "{\"version\":15,\"size\":4}");
    for (String name : List.of("a", "b")) {
      assertThatThrownBy(() -> createSnapshot(name, -1)).hasMessageContaining("15");
    }
  }

  @Test
  void readsAnIntactDataFileUnderADataRootThatIsALink() throws IOException {
    copyTable("delta_history", "w0");
    Files.createSymbolicLink(
        directory.resolve("w0"), Files.move(directory.resolve("w0"), directory.resolve("disk")));
    Shard shard =
        createSnapshot("a", -1).shards().stream()
            .filter(candidate -> candidate.file().deletes().isEmpty())
            .findFirst()
            .orElseThrow();
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("a", List.of(shard.id()), InputOptions.DEFAULT);
    assertThat(SnapshotBuilder.build(transport, List.of("w0"), TAG, definition).countRows())
        .isEqualTo(shard.rowCount());
  }

  /** Release 0.3.0 stored a CHAR column as it stores one without the metadata. */
  @Test
  void verifiesASnapshotThatWasStoredWithoutThePaddingOfItsColumns() throws IOException {
    Path commit =
        Files.createDirectories(directory.resolve("w0/t/_delta_log"))
            .resolve("00000000000000000000.json");
    String actions =
        "{'protocol':{'minReaderVersion':1,'minWriterVersion':2}}\n{'metaData':{'id':'t','format':{'provider':'parquet','options':{}},'schemaString':'{`type`:`struct`,`fields`:[{`name`:`v`,`type`:`string`,`nullable`:true,`metadata`:{}}]}','partitionColumns':[],'configuration':{}}}\n"
            .replace('\'', '"')
            .replace("`", "\\\"");
    Files.writeString(commit, actions);
    Snapshot stored = createSnapshot("a", -1);
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("a", List.of("t"), InputOptions.DEFAULT);
    Files.writeString(
        commit,
        actions.replace("{}}]}", "{\\\"__CHAR_VARCHAR_TYPE_STRING\\\":\\\"char(4)\\\"}}]}"));
    assertThat(createSnapshot("a", -1).schema()).isNotEqualTo(stored.schema());
    SharedTable.findTable(transport, WORKER_IDS, definition).verifySnapshot(stored);
    Files.writeString(commit, actions.replace("string", "long"));
    assertThatThrownBy(
            () -> SharedTable.findTable(transport, WORKER_IDS, definition).verifySnapshot(stored))
        .hasMessageContaining("has changed");
  }

  /** The router of {@code w1} stands in for a worker whose connections to S3 are reset. */
  @Test
  void readsASharedFileOnAnotherWorkerIfOneCannotReachItsStore() throws IOException {
    Files.writeString(directory.resolve("w0/0.csv"), "id\n1\n");
    RequestRouter router = new RequestRouter();
    router.register(
        ComputeChecksum.class,
        _ -> {
          throw new KeymineException(
              ErrorCode.SHARD_UNAVAILABLE, "Cannot read s3://lake/t/0.csv: Connection reset");
        });
    transport.removeNode("w1");
    transport.addNode("w1", router);
    WorkerCalls calls = WorkerCalls.ofObjectStore(transport, WORKER_IDS);
    ComputeChecksum request = new ComputeChecksum("0.csv");
    ComputeChecksum.Result expected = calls.callAny(0, request);

    assertThat(calls.callAny(1, request)).isEqualTo(expected);
    assertThatThrownBy(() -> calls.callAny(0, new ComputeChecksum("absent.csv")))
        .isInstanceOfSatisfying(
            KeymineException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  private void copyTable(String table, String... workerIds) throws IOException {
    for (String workerId : workerIds) {
      FileUtils.copyDirectory(
          LAKE.resolve(table).toFile(), directory.resolve(workerId + "/t").toFile());
    }
  }

  private Snapshot createSnapshot(String name, int expectedShardCount) {
    SnapshotDefinition definition =
        new SnapshotDefinition(
            name,
            List.of(Files.exists(directory.resolve("w0/" + VERSION_HINT)) ? VERSION_HINT : "t"),
            List.of(),
            expectedShardCount,
            EqualFiles.REFUSE,
            InputOptions.DEFAULT);
    return Objects.requireNonNull(SharedTable.findTable(transport, WORKER_IDS, definition))
        .createSnapshot(TAG);
  }
}
