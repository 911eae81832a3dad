package dev.keymine.engine.snapshot;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.DatabaseOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.database.DatabaseAccess;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseSource.Consistency;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import dev.keymine.testsupport.DatabaseShards;
import dev.keymine.testsupport.Ports;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots of a table on four servers of one product, while other sessions use it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DatabaseTableContract {
  private static final int SHARD_COUNT = 4;
  private static final int WRITER_COUNT = 2;

  DatabaseShards shards;
  LocalEngine engine;
  private final Product product = getProduct();
  final InMemoryTransport network = new InMemoryTransport();
  private final ComputePool computePool = new ComputePool(2);
  private DatabaseOperators operators;

  abstract Product getProduct();

  /**
   * Returns the statements that create {@code user}, who may read {@code table} and not lock it.
   */
  abstract String formatReader(String user, String table);

  /** Returns the statements after which that user has the documented privileges. */
  abstract String formatLockGrant(String user, String table);

  /** Returns the statement that limits the connections of that user. */
  abstract String formatConnectionLimit(String user, int connectionCount);

  /** Ends the sessions that have a snapshot. */
  abstract void endSessions(DatabaseServer server);

  @BeforeAll
  void startServers(@TempDir Path directory) {
    shards = DatabaseShards.start(product, SHARD_COUNT);
    engine = SnapshotWorker.startEngine(directory, 2);
    RequestRouter router =
        SnapshotWorker.createRouter("w", directory, network, computePool, new AtomicInteger());
    operators =
        new DatabaseOperators(
            DatabaseAccess.ofLocalCommand(Map.of()),
            (spoolId, writer) -> {
              try (OutputStream output = Files.newOutputStream(directory.resolve(spoolId))) {
                writer.accept(output);
              }
              return spoolId;
            },
            SHARD_COUNT,
            new MemoryPool(1L << 30));
    operators.registerHandlers(router);
    network.addNode("w", router);
  }

  @AfterEach
  void checkNoSessionRemains() {
    shards.waitUntilUnused();
  }

  @AfterAll
  void stopServers() {
    computePool.close();
    if (shards != null) {
      operators.close();
      engine.close();
      shards.close();
    }
  }

  @Test
  void seesEachRowOnceWhileRowsMoveByTwoPhaseCommit() {
    shards.createTable("moving", 100, 3);
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicLong moveCount = new AtomicLong();
    List<Future<Long>> writers = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      try {
        IntStream.range(0, WRITER_COUNT)
            .forEach(id -> writers.add(executor.submit(() -> moveRow(id, isStopped, moveCount))));
        for (int i = 0; i < 100; i++) {
          long previousCount = moveCount.get();
          waitUntil(() -> moveCount.get() > previousCount);
          assertWhole(createSnapshot("moving", null), 400);
        }
      } finally {
        isStopped.set(true);
      }
    }
    long longestNanos = writers.stream().mapToLong(Futures::await).max().orElseThrow();
    System.out.printf(
        "%s: %d moves, the longest in %d ms%n", product, moveCount.get(), longestNanos / 1_000_000);
  }

  /**
   * Moves the row {@code id} from shard 0 between random shards, and returns the longest move's
   * nanoseconds.
   */
  private long moveRow(int id, AtomicBoolean isStopped, AtomicLong moveCount) throws SQLException {
    List<Statement> statements = new ArrayList<>();
    long longestNanos = 0;
    try {
      for (DatabaseServer server : shards.servers()) {
        statements.add(server.connect().createStatement());
      }
      Random random = new Random(id);
      String name = "move" + id;
      for (int source = 0; !isStopped.get(); moveCount.incrementAndGet()) {
        int target = (source + 1 + random.nextInt(SHARD_COUNT - 1)) % SHARD_COUNT;
        List<Statement> branches =
            new ArrayList<>(List.of(statements.get(source), statements.get(target)));
        long startNanos = System.nanoTime();
        branches
            .getFirst()
            .execute(shards.formatBegin(name) + "; DELETE FROM moving WHERE id = " + id);
        branches
            .getLast()
            .execute(shards.formatBegin(name) + "; INSERT INTO moving VALUES (" + id + ", 0, '')");
        Collections.shuffle(branches, random);
        for (String sql : List.of(shards.formatPrepare(name), shards.formatCommit(name))) {
          for (Statement branch : branches) {
            branch.execute(sql);
          }
        }
        longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
        source = target;
      }
    } finally {
      for (Statement statement : statements) {
        statement.getConnection().close();
      }
    }
    return longestNanos;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAHalfCommittedTransaction(boolean restartsServer) throws IOException {
    String table = "half_" + restartsServer;
    shards.createTable(table, 10, 3);
    shards
        .getServer(0)
        .execute(
            shards.formatBegin(table)
                + "; DELETE FROM "
                + table
                + " WHERE id = 0; "
                + shards.formatPrepare(table));
    shards.getServer(1).execute("INSERT INTO " + table + " VALUES (0, 0, '')");
    if (restartsServer) {
      shards.getServer(0).killProcess();
      shards.getServer(0).startProcess();
    }
    try {
      assertThatThrownBy(() -> createSnapshot(table, network, Duration.ofMillis(500)))
          .hasMessageContainingAll(
              shards.getServer(0).getAddress(), "prepared transaction", "--consistency per-shard");
      Snapshot torn = createSnapshot(table, Consistency.PER_SHARD);
      assertThat(torn.countRows()).isEqualTo(41);
      assertThat(torn.source().database().consistency()).isEqualTo(Consistency.PER_SHARD);
    } finally {
      shards.getServer(0).execute(shards.formatCommit(table));
    }
    assertWhole(createSnapshot(table, null), 40);
  }

  @Test
  void discardsTheSnapshotsOfAnExpiredLock() {
    shards.createTable("expiring", 10, 3);
    AtomicBoolean isDelayed = new AtomicBoolean();
    CompletableFuture<Boolean> firstLock = new CompletableFuture<>();
    // Shard 0 has its snapshot. Its lock expires, and a row moves to shard 1 before that has one.
    Transport transport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            if (request instanceof DatabaseRequests.BeginSnapshot begin
                && begin.attemptIndex() == 0) {
              if (begin.sessionId().endsWith("/0")) {
                R reply = network.call(nodeId, withLongTimeout(begin));
                firstLock.complete(true);
                return CompletableFuture.completedFuture(reply);
              }
              firstLock.join();
              moveOnce();
            }
            return network.send(nodeId, request);
          }

          private synchronized void moveOnce() {
            if (!isDelayed.getAndSet(true)) {
              shards.getServer(0).execute("DELETE FROM expiring WHERE id = 0");
              shards.getServer(1).execute("INSERT INTO expiring VALUES (0, 0, '')");
            }
          }
        };
    assertThat(createSnapshot("expiring", transport, Conditions.TIMEOUT).countRows()).isEqualTo(40);
    assertThat(isDelayed).isTrue();
  }

  @Test
  void discardsTheSnapshotsOfAllShardsIfOneLockHasExpired() {
    shards.createTable("retaken", 10, 3);
    AtomicBoolean isMoved = new AtomicBoolean();
    // The lock of shard 0 expires, and a row moves to shard 1, whose release is confirmed.
    Transport transport =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            if (request instanceof DatabaseRequests.ReleaseLock release
                && release.keepsSnapshot()
                && release.sessionId().endsWith("/0")
                && !isMoved.getAndSet(true)) {
              shards.getServer(0).execute("DELETE FROM retaken WHERE id = 0");
              shards.getServer(1).execute("INSERT INTO retaken VALUES (0, 0, '')");
            }
            return network.send(nodeId, request);
          }
        };
    assertThat(createSnapshot("retaken", transport, Conditions.TIMEOUT).countRows()).isEqualTo(40);
    assertThat(isMoved).isTrue();
  }

  @Test
  void takesNoSnapshotBeforeTheLock() {
    shards.createTable("late", 10, 3);
    Transport transport =
        runBefore(
            DatabaseRequests.BeginSnapshot.class,
            () -> shards.execute("INSERT INTO late VALUES (99, 0, '')"));
    assertThat(createSnapshot("late", transport, Conditions.TIMEOUT).countRows()).isEqualTo(44);
  }

  @Test
  void readsOneRangeIfTheUserHasNoFurtherConnection() {
    shards.createTable("limited", 12_000, 1_000);
    shards.execute(
        String.join(
            ";",
            formatReader("frugal", "limited"),
            formatLockGrant("frugal", "limited"),
            formatConnectionLimit("frugal", product == Product.POSTGRESQL ? 1 : 2)));
    List<String> urls = shards.servers().stream().map(server -> server.getUrl("frugal")).toList();
    assertThat(createSnapshot(urls.subList(0, 2), "limited", null).shards()).hasSize(2);
    assertThat(createSnapshot(shards.listUrls().subList(0, 2), "limited", null).shards())
        .hasSizeGreaterThan(2);
  }

  @Test
  void readsMoreShardsThanConnectionsOnlyWithOneSnapshotForEach() {
    DatabaseServer server = shards.getServer(0);
    List<String> urls = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      server.execute("CREATE TABLE part_%1$d AS SELECT %1$d AS id".formatted(i));
      urls.add(server.getUrl("batched") + "?table=part_" + i);
    }
    String tables = product == Product.POSTGRESQL ? "ALL TABLES IN SCHEMA public" : "freight.*";
    server.execute(formatReader("batched", tables) + ";" + formatLockGrant("batched", tables));
    server.execute(formatConnectionLimit("batched", 4));
    Snapshot snapshot = createSnapshot(urls, "part_0", Consistency.PER_SHARD);
    assertWhole(snapshot, 7);
    assertThat(snapshot.shards())
        .map(shard -> shard.id().replaceFirst(".*_", ""))
        .containsExactly("0", "1", "2", "3", "4", "5", "6");
    assertThatThrownBy(() -> createSnapshot(urls, "part_0", null))
        .hasMessageContainingAll("of its 7 shards", "--consistency per-shard");
  }

  @Test
  void reportsALostConnectionAsUnavailable() throws IOException {
    shards.createTable("dropped", 10, 3);
    DatabaseServer server = shards.getServer(1);
    Transport transport = runBefore(DatabaseRequests.SpoolShard.class, () -> endSessions(server));
    assertThatThrownBy(() -> createSnapshot("dropped", transport, Conditions.TIMEOUT))
        .hasMessageContaining(server.getAddress())
        .hasMessageNotContaining("Worker")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    String stopped = server.getUrl().replaceFirst(":\\d+", ":" + Ports.reservePort());
    assertThatThrownBy(() -> createSnapshot(List.of(stopped), "dropped", null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThatThrownBy(() -> createSnapshot(List.of(server.getUrl("absent")), "dropped", null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  @SuppressWarnings("unchecked") // The caller replaces a request of the same class.
  private static <R> Request<R> withLongTimeout(DatabaseRequests.BeginSnapshot begin) {
    return (Request<R>) new DatabaseRequests.BeginSnapshot(begin.sessionId(), 0, 10_000);
  }

  @Test
  void readsAllRangesOfAShardUnderOneSnapshot() {
    shards.createTable("wide", 20_000, 1_000);
    Transport transport =
        runBefore(
            DatabaseRequests.SpoolShard.class,
            () -> shards.execute("DELETE FROM wide WHERE zone = 3"));
    Snapshot snapshot = createSnapshot("wide", transport, Conditions.TIMEOUT);
    assertThat(snapshot.shards()).hasSize(2 * SHARD_COUNT).allMatch(shard -> shard.rowCount() > 0);
    assertThat(snapshot.countRows()).isEqualTo(80_000);
    assertWhole(createSnapshot("wide", null), 4 * 17_143);
  }

  @Test
  void recordsTheKeyAndEachLogPosition() {
    shards.createTable("logged", 10, 3);
    DatabaseSource before = createSnapshot("logged", null).source().database();
    shards.execute("UPDATE logged SET zone = 9");
    DatabaseSource after = createSnapshot("logged", null).source().database();
    assertThat(after.consistency()).isEqualTo(Consistency.GLOBAL);
    assertThat(after.primaryKey()).containsExactly("id");
    assertThat(after.positions())
        .hasSize(SHARD_COUNT)
        .allMatch(position -> position.logPosition() != null)
        .doesNotContainAnyElementsOf(before.positions());
  }

  @Test
  void needsThePrivilegeToLockOnlyForSeveralShardsAtOneTime() {
    shards.createTable("granted", 10, 3);
    shards.execute(formatReader("reader", "granted"));
    List<String> urls = shards.servers().stream().map(server -> server.getUrl("reader")).toList();
    assertThatThrownBy(() -> createSnapshot(urls, "granted", null))
        .hasMessageContainingAll("user 'reader'", "privilege", "--consistency per-shard");
    assertWhole(createSnapshot(urls, "granted", Consistency.PER_SHARD), 40);
    assertWhole(createSnapshot(urls.subList(0, 1), "granted", null), 10);
    shards.execute(formatLockGrant("reader", "granted"));
    assertWhole(createSnapshot(urls, "granted", null), 40);
  }

  @Test
  void refusesOneTableUnderTwoNames() {
    shards.createTable("aliased", 10, 3);
    String url = shards.listUrls().getFirst();
    assertThatThrownBy(() ->
            createSnapshot(List.of(url, url.replace("127.0.0.1", "localhost")), "aliased", null))
        .hasMessageContaining("its rows are also those of");
  }

  @Test
  void refusesShardsWithTheSameRows() {
    shards.execute("CREATE TABLE copied (id int); INSERT INTO copied VALUES (1)");
    assertThatThrownBy(() -> createSnapshot("copied", null))
        .hasMessageContainingAll("the same rows", "--equal-files distinct");
  }

  @Test
  void refusesACopyInAnotherRowOrder() {
    shards.execute("CREATE TABLE reordered (id int, note text)");
    shards.getServer(0).execute("INSERT INTO reordered VALUES (1, 'a'), (2, NULL), (3, '')");
    shards.getServer(2).execute("INSERT INTO reordered VALUES (3, ''), (1, 'a'), (2, NULL)");
    assertThatThrownBy(() -> createSnapshot("reordered", null))
        .hasMessageContainingAll("the same rows", "--equal-files distinct");
    // Each column keeps its values.
    shards.getServer(2).execute("UPDATE reordered SET id = 5 - id WHERE id > 1");
    assertThat(createSnapshot("reordered", null).countRows()).isEqualTo(6);
  }

  @Test
  void refusesALaggingCopyWithOneSnapshotForEachShard() {
    shards.createTable("lagging", 1_000, 3);
    shards.getServer(1).execute("UPDATE lagging SET id = id - 1000, zone = (id % 1000) % 7 % 6");
    assertThatThrownBy(() -> createSnapshot("lagging", Consistency.PER_SHARD))
        .hasMessageContainingAll("most of its rows", "--equal-files distinct");
    assertThat(createSnapshot("lagging", null).countRows()).isEqualTo(4_000);

    // Rows that repeat within a shard are no sign of a copy.
    shards.execute("ALTER TABLE lagging DROP COLUMN id");
    shards.getServer(2).execute("DELETE FROM lagging WHERE zone = 1");
    shards.getServer(3).execute("DELETE FROM lagging WHERE zone = 2");
    assertThat(createSnapshot("lagging", Consistency.PER_SHARD).countRows()).isEqualTo(3_714);

    // Nor is one common row, even if it is the only unique one.
    shards.execute("INSERT INTO lagging (zone, note) VALUES (99, 'common')");
    assertThat(createSnapshot("lagging", Consistency.PER_SHARD).countRows()).isEqualTo(3_718);
  }

  @Test
  void takesTheSnapshotOfAnEmptyShardUnderTheLock() {
    shards.createTable("filled", 10, 3);
    shards.getServer(0).execute("TRUNCATE TABLE filled");
    shards
        .getServer(1)
        .execute(
            product == Product.POSTGRESQL
                ? "TRUNCATE TABLE filled"
                : "TRUNCATE TABLE filled; ALTER TABLE filled PARTITION BY HASH (id) PARTITIONS 2");
    Transport transport =
        runBefore(
            DatabaseRequests.SpoolShard.class,
            () -> shards.execute("INSERT INTO filled VALUES (99, 0, '')"));
    assertThat(createSnapshot("filled", transport, Conditions.TIMEOUT).countRows()).isEqualTo(20);
  }

  /** Returns a transport that runs {@code action} once, before the first request of a type. */
  Transport runBefore(Class<?> requestType, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return new Transport() {
      @Override
      public synchronized <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
        if (requestType.isInstance(request) && !hasRun.getAndSet(true)) {
          action.run();
        }
        return network.send(nodeId, request);
      }
    };
  }

  @Test
  void matchesColumnsByNameAndRefusesADifference() {
    shards.createTable("altered", 10, 3);
    shards
        .getServer(2)
        .execute(
            "DROP TABLE altered; CREATE TABLE altered (note text, zone smallint, id int); INSERT INTO altered VALUES ('x', 1, 20)");
    assertWhole(createSnapshot("altered", null), 31);
    shards.getServer(2).execute("ALTER TABLE altered DROP COLUMN zone");
    assertThatThrownBy(() -> createSnapshot("altered", null))
        .hasMessageContaining("column 'zone' is missing");
    shards.getServer(2).execute("ALTER TABLE altered ADD COLUMN zone date");
    assertThatThrownBy(() -> createSnapshot("altered", null))
        .hasMessageContaining("column 'zone' is date");
  }

  @Test
  void readsLargeRowsOfAllShardsInASmallHeap(@TempDir Path directory) throws Exception {
    String definition =
        product == Product.POSTGRESQL
            ? "text GENERATED ALWAYS AS (repeat('x', 3000000 + id)) STORED"
            : "longblob AS (REPEAT('x', 3000000 + id)) VIRTUAL";
    shards.createTable("short_rows", 16, 3);
    shards.execute(
        "CREATE TABLE large_rows (id int PRIMARY KEY, content %s); INSERT INTO large_rows (id) SELECT id FROM short_rows"
            .formatted(definition));
    List<String> source = new ArrayList<>(shards.listUrls());
    source.addFirst("large_rows");

    assertThat(LargeRowTest.readInSmallHeap(directory, source)).endsWith("rows=64");
  }

  @Test
  void writesOnlyAsManySpoolsAtOnceAsThePoolHolds(@TempDir Path directory) {
    shards.createTable("queued", 100, 3);
    AtomicInteger writerCount = new AtomicInteger();
    AtomicInteger maxWriterCount = new AtomicInteger();
    RequestRouter router =
        SnapshotWorker.createRouter("w", directory, network, computePool, new AtomicInteger());
    InMemoryTransport transport = new InMemoryTransport();
    DatabaseOperators.SpoolStore store =
        (spoolId, writer) -> {
          maxWriterCount.accumulateAndGet(writerCount.incrementAndGet(), Math::max);
          try (OutputStream output = Files.newOutputStream(directory.resolve(spoolId))) {
            // Without a limit, the other shards start meanwhile.
            Futures.sleep(Duration.ofMillis(200));
            writer.accept(output);
          }
          writerCount.decrementAndGet();
          return spoolId;
        };
    try (DatabaseOperators limited =
        new DatabaseOperators(
            DatabaseAccess.ofLocalCommand(Map.of()),
            store,
            SHARD_COUNT,
            new MemoryPool(64 << 20))) {
      limited.registerHandlers(router);
      transport.addNode("w", router);

      assertThat(createSnapshot("queued", transport, Conditions.TIMEOUT).countRows())
          .isEqualTo(400);
    }
    assertThat(maxWriterCount).hasValue(1);
  }

  @Test
  void refusesAViewAndAMissingTable() {
    shards.createTable("viewed", 10, 3);
    shards.execute("CREATE VIEW a_view AS SELECT * FROM viewed");
    assertThatThrownBy(() -> createSnapshot("a_view", null)).hasMessageContaining(" is a view");
    shards.getServer(3).execute("DROP VIEW a_view; DROP TABLE viewed");
    assertThatThrownBy(() -> createSnapshot("viewed", null))
        .hasMessageContainingAll(shards.getServer(3).getAddress(), "exist");
  }

  void assertWhole(Snapshot snapshot, long expectedRowCount) {
    assertThat(snapshot.countRows()).isEqualTo(expectedRowCount);
    assertThat(engine.explain(snapshot, List.of("id"), null, false).holds()).isTrue();
  }

  Snapshot createSnapshot(String table, Consistency consistency) {
    return createSnapshot(shards.listUrls(), table, consistency);
  }

  Snapshot createSnapshot(List<String> urls, String table, Consistency consistency) {
    return engine.createSnapshot(
        defineSnapshot(urls, table, consistency), UnaryOperator.identity());
  }

  Snapshot createSnapshot(String table, Transport transport, Duration retryTimeout) {
    return new DatabaseTable(
            transport,
            List.of("w"),
            List.of("w"),
            defineSnapshot(shards.listUrls(), table, null),
            retryTimeout)
        .createSnapshot(new JobTag(table, 1, "user", JobOptions.Priority.NORMAL));
  }

  static SnapshotDefinition defineSnapshot(
      List<String> urls, String table, Consistency consistency) {
    return new SnapshotDefinition(
        "t",
        urls,
        List.of(),
        SnapshotDefinition.NO_SHARD_COUNT,
        SnapshotDefinition.EqualFiles.REFUSE,
        InputOptions.DEFAULT,
        new DatabaseOptions(table, consistency));
  }
}
