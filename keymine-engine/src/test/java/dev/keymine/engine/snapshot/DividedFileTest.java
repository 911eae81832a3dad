package dev.keymine.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ranges of a large file of a local Delta table must all come from one version of the file. */
class DividedFileTest {
  private static final JobTag TAG = new JobTag("snapshot", 0, "user", JobOptions.Priority.NORMAL);
  private static final int ROW_COUNT = 180_000;
  private static final String DATA_PATH = "t/a.parquet";

  @TempDir static Path versionDirectory;
  private static Path original;

  /** Has the size, rows and modification time of {@link #original}, with two ids exchanged. */
  private static Path reordered;

  private final InMemoryTransport transport = new InMemoryTransport();
  private final ComputePool computePool = new ComputePool(2);

  @TempDir Path directory;

  @BeforeAll
  static void writeVersions() throws IOException, SQLException {
    original = writeVersion("original", "i");
    reordered =
        writeVersion("reordered", "CASE i WHEN 1 THEN 179000 WHEN 179000 THEN 1 ELSE i END");
    assertThat(Files.size(reordered)).isEqualTo(Files.size(original));
  }

  @AfterEach
  void closePool() {
    computePool.close();
  }

  @Test
  void acceptsEqualCopiesWithDifferentModificationTimes() throws IOException {
    addWorker("w0", original);
    Path copy = Files.copy(original, directory.resolve("copy"));
    addWorker("w1", copy);

    Snapshot snapshot = createSnapshot(transport, "w0", "w1");

    assertThat(snapshot.countRows()).isEqualTo(ROW_COUNT);
    assertThat(snapshot.shards())
        .extracting(shard -> shard.locations().getFirst().workerId())
        .containsExactlyInAnyOrder("w0", "w1");
  }

  @Test
  void refusesCopiesThatDifferAtEqualSize() throws IOException {
    addWorker("w0", original);
    addWorker("w1", reordered);

    assertRefused(transport, "w0", "w1");
  }

  /** The range with the later row is also the smaller one, so no later step reads it again. */
  @Test
  void refusesAFileThatIsReplacedBetweenTheScansOfItsRanges() throws IOException {
    addWorker("w0", original);
    CompletableFuture<Void> replacement = new CompletableFuture<>();
    Transport replacingTransport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            if (!(request instanceof ScanShard scan)) {
              return transport.send(nodeId, request);
            }
            if (scan.file().startOffset() == 0) {
              return replacement.thenCompose(_ -> transport.send(nodeId, request));
            }
            return transport
                .send(nodeId, request)
                .whenComplete((_, _) -> {
                  linkDataFile(nodeId, reordered);
                  replacement.complete(null);
                });
          }
        };

    assertRefused(replacingTransport, "w0");
  }

  private static void assertRefused(Transport transport, String... workerIds) {
    assertThatThrownBy(() -> createSnapshot(transport, workerIds))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContainingAll(DATA_PATH, "changed while it was read");
  }

  private static Snapshot createSnapshot(Transport transport, String... workerIds) {
    SnapshotDefinition definition =
        SnapshotDefinition.ofPatterns("a", List.of("t"), InputOptions.DEFAULT);
    return Objects.requireNonNull(SharedTable.findTable(transport, List.of(workerIds), definition))
        .createSnapshot(TAG);
  }

  private static Path writeVersion(String name, String idExpression)
      throws IOException, SQLException {
    Path file = versionDirectory.resolve(name);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 1");
      statement.execute(
          "COPY (SELECT %s id, repeat(md5(i::VARCHAR), 32) padding FROM range(%d) t(i)) TO '%s' (FORMAT parquet, COMPRESSION uncompressed, ROW_GROUP_SIZE 20480)"
              .formatted(idExpression, ROW_COUNT, file));
    }
    return Files.setLastModifiedTime(file, FileTime.fromMillis(0));
  }

  private void addWorker(String workerId, Path version) throws IOException {
    Path root = directory.resolve(workerId);
    Files.writeString(
        Files.createDirectories(root.resolve("t/_delta_log")).resolve("00000000000000000000.json"),
        """
        {'protocol':{'minReaderVersion':1,'minWriterVersion':2}}
        {'metaData':{'id':'t','format':{'provider':'parquet','options':{}},'schemaString':'{`type`:`struct`,`fields`:[{`name`:`id`,`type`:`long`,`nullable`:true,`metadata`:{}}]}','partitionColumns':[],'configuration':{}}}
        {'add':{'path':'a.parquet','partitionValues':{},'size':%d,'modificationTime':0,'dataChange':true}}
        """
            .formatted(Files.size(version))
            .replace('\'', '"')
            .replace("`", "\\\""));
    linkDataFile(workerId, version);
    transport.addNode(
        workerId,
        SnapshotWorker.createRouter(workerId, root, transport, computePool, new AtomicInteger()));
  }

  private void linkDataFile(String workerId, Path version) {
    Path file = directory.resolve(workerId).resolve(DATA_PATH);
    try {
      Files.deleteIfExists(file);
      Files.createLink(file, version);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
