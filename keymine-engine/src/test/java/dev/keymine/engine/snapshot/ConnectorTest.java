package dev.keymine.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.DatabaseSource.Consistency;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.testsupport.DatabaseServer.Product;
import dev.keymine.testsupport.DatabaseShards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What every {@link Connector} must do, on two workers. */
class ConnectorTest {
  private static final Path LAKE = Path.of("../keymine-storage/src/test/resources/lake");

  @Test
  void reportsTheWorkerOfADatabaseShardAsUnavailableOnlyIfItIsRegistered() {
    SnapshotDefinition definition =
        DatabaseTableContract.defineSnapshot(
            List.of("postgresql://user@127.0.0.1:1/shop?worker=b"), "orders", Consistency.GLOBAL);
    Transport transport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            throw new AssertionError("No request is expected: " + request);
          }
        };
    Map.of(List.of("a", "b"), ErrorCode.UNAVAILABLE, List.of("a"), ErrorCode.INVALID_INPUT)
        .forEach((workerIds, expectedCode) ->
            assertThatThrownBy(() ->
                    Connector.openOnCluster(transport, workerIds, List.of("a"), 0, definition)
                        .createSnapshot(new JobTag("t", 1, "user", JobOptions.Priority.NORMAL)))
                .hasFieldOrPropertyWithValue("code", expectedCode));
  }

  /** The tests of one table, whose column {@code id} is a key. */
  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  @TestMethodOrder(MethodOrderer.OrderAnnotation.class)
  abstract static class Contract {
    Path directory;
    private List<String> patterns;
    private LocalEngine engine;

    /** Returns the paths of the new table. */
    abstract List<String> createTable() throws IOException;

    abstract long getRowCount() throws IOException;

    /** Removes a part of the table, for good. */
    abstract void removeShard(Snapshot snapshot) throws IOException;

    @BeforeAll
    void startEngine(@TempDir Path temporaryDirectory) throws IOException {
      directory = temporaryDirectory;
      patterns = createTable();
      engine = SnapshotWorker.startEngine(directory, 2);
    }

    @AfterAll
    void stopEngine() {
      engine.close();
    }

    @Test
    void readsEveryRowOnce() throws IOException {
      Snapshot snapshot = createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of());
      assertThat(snapshot.countRows()).isEqualTo(getRowCount());
      assertThat(engine.explain(snapshot, List.of("id"), null, false).holds()).isTrue();
      assertThat(snapshot.shards()).extracting(Shard::id).doesNotHaveDuplicates();
      assertThat(snapshot.columnShapes()).hasSameSizeAs(snapshot.schema().columns());
    }

    @Test
    void givesAnUnchangedTableTheSameShardsAndANewId() {
      Snapshot first = createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of());
      Snapshot second = createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of());
      assertThat(second.id()).isNotEqualTo(first.id());
      assertThat(second.schema()).isEqualTo(first.schema());
      assertThat(second.shards())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("locations")
          .isEqualTo(first.shards());
    }

    @Test
    void recordsDeclaredTypes() {
      assertThat(
              createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of("id", "text"))
                  .schema()
                  .columnTypes())
          .containsEntry("id", "text");
      assertThatThrownBy(
              () -> createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of("absent", "text")))
          .hasMessageContaining("unknown column 'absent'");
    }

    @Test
    void refusesAnotherShardCount() {
      assertThatThrownBy(() -> createSnapshot(99, Map.of()))
          .hasMessageContaining("--expect-shards is 99");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void refusesATableThatLacksAShard() throws IOException {
      removeShard(createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of()));
      assertThatThrownBy(() -> createSnapshot(SnapshotDefinition.ANY_SHARD_COUNT, Map.of()))
          .isInstanceOf(KeymineException.class);
    }

    private Snapshot createSnapshot(int shardCount, Map<String, String> types) {
      InputOptions options =
          InputOptions.DEFAULT.withTable(TableOptions.DEFAULT.withColumnTypes(types));
      return engine.createSnapshot(
          new SnapshotDefinition(
              "t", patterns, List.of(), shardCount, SnapshotDefinition.EqualFiles.REFUSE, options),
          UnaryOperator.identity());
    }
  }

  abstract static class LakeContract extends Contract {
    private final String table;
    private final String path;
    private final String expectedFile;

    LakeContract(String table, String path, String version) {
      this.table = table;
      this.path = path;
      expectedFile = "expected/" + table + "." + version + ".csv";
    }

    @Override
    List<String> createTable() throws IOException {
      FileUtils.copyDirectory(LAKE.resolve(table).toFile(), directory.resolve(table).toFile());
      return List.of(directory.resolve(table).resolve(path).toString());
    }

    @Override
    long getRowCount() throws IOException {
      return Files.readAllLines(LAKE.resolve(expectedFile)).size() - 1;
    }

    @Override
    void removeShard(Snapshot snapshot) throws IOException {
      Files.delete(Path.of(snapshot.shards().getFirst().locations().getFirst().path()));
    }
  }

  abstract static class DatabaseContract extends Contract {
    private final Product product;
    private DatabaseShards shards;

    DatabaseContract(Product product) {
      this.product = product;
    }

    @Override
    List<String> createTable() {
      shards = DatabaseShards.start(product, 2);
      shards.createTable("t", 50, 3);
      return shards.listUrls().stream().map(url -> url + "?table=t").toList();
    }

    @Override
    long getRowCount() {
      return 100;
    }

    @Override
    void removeShard(Snapshot snapshot) {
      shards.getServer(1).killProcess();
    }

    @AfterAll
    void stopServers() {
      if (shards != null) {
        shards.close();
      }
    }
  }

  @Nested
  class PlainFiles extends Contract {
    @Override
    List<String> createTable() throws IOException {
      return List.of(
          Files.writeString(directory.resolve("a.csv"), "id,zone\n1,7\n2,7\n").toString(),
          Files.writeString(directory.resolve("b.csv"), "id,zone\n3,8\n").toString());
    }

    @Override
    long getRowCount() {
      return 3;
    }

    @Override
    void removeShard(Snapshot snapshot) throws IOException {
      Files.delete(directory.resolve("b.csv"));
    }
  }

  @Nested
  class Delta extends LakeContract {
    Delta() {
      super("delta_history", "", "14");
    }
  }

  @Nested
  class Iceberg extends LakeContract {
    Iceberg() {
      super("iceberg_vectors", "metadata/version-hint.text", "6833387355028002370");
    }
  }

  @Nested
  class Postgres extends DatabaseContract {
    Postgres() {
      super(Product.POSTGRESQL);
    }
  }

  @Nested
  class MySql extends DatabaseContract {
    MySql() {
      super(Product.MYSQL);
    }
  }

  @Nested
  class MariaDb extends DatabaseContract {
    MariaDb() {
      super(Product.MARIADB);
    }
  }
}
