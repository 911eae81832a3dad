package dev.keymine.engine.snapshot;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.DatabaseSource.Consistency;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresTableTest extends DatabaseTableContract {
  @Override
  DatabaseServer.Product getProduct() {
    return DatabaseServer.Product.POSTGRESQL;
  }

  @Override
  String formatReader(String user, String table) {
    return "CREATE USER %1$s; GRANT SELECT ON %2$s TO %1$s".formatted(user, table);
  }

  @Override
  String formatLockGrant(String user, String table) {
    return "GRANT UPDATE ON %2$s TO %1$s".formatted(user, table);
  }

  @Override
  String formatConnectionLimit(String user, int connectionCount) {
    return "ALTER USER %s CONNECTION LIMIT %d".formatted(user, connectionCount);
  }

  @Override
  void endSessions(DatabaseServer server) {
    server.execute(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'keymine'");
  }

  /** The cost settings make the vacuum last for many minutes. */
  @Test
  void locksATableDuringALongAutovacuum() {
    shards.createTable("vacuumed", 1, 3);
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        ALTER TABLE vacuumed SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO vacuumed SELECT n, 0, repeat('x', 1000) FROM generate_series(10, 20009) n
        """);
    server.execute("ALTER SYSTEM SET autovacuum_naptime = 1");
    server.execute("SELECT pg_reload_conf()");
    try {
      waitUntil(() -> countMaintenanceLocks(server, "vacuumed", "granted") > 0);
      assertWhole(createSnapshot("vacuumed", null), 20_004);
    } finally {
      server.execute("ALTER SYSTEM RESET autovacuum_naptime");
      server.execute("SELECT pg_reload_conf(); DROP TABLE vacuumed");
    }
  }

  @Test
  void stopsNoWriterWhileItWaitsForMaintenance() throws SQLException {
    shards.createTable("maintained", 10, 3);
    DatabaseServer server = shards.getServer(0);
    // The request then waits for its longest time.
    server.execute("ALTER USER postgres SET deadlock_timeout = '1min'");
    try (Connection connection = server.connect();
        Statement maintenance = connection.createStatement()) {
      maintenance.execute("BEGIN; LOCK TABLE maintained IN SHARE UPDATE EXCLUSIVE MODE");
      assertThatThrownBy(() -> createSnapshot("maintained", network, Duration.ZERO))
          .hasMessageContainingAll(server.getAddress(), "VACUUM", "--consistency per-shard");

      CompletableFuture<Snapshot> snapshot =
          CompletableFuture.supplyAsync(
              () -> createSnapshot("maintained", null), Thread::startVirtualThread);
      waitUntil(() -> countMaintenanceLocks(server, "maintained", "NOT granted") > 0);
      shards.execute("BEGIN; LOCK TABLE maintained IN ROW EXCLUSIVE MODE NOWAIT; COMMIT");
      maintenance.execute("COMMIT");
      assertWhole(snapshot.join(), 40);
    } finally {
      server.execute("ALTER USER postgres RESET deadlock_timeout");
    }
  }

  /** In each attempt, a move has written to shard 0, and reaches shard 1 only after the lock. */
  @Test
  @ExpectedFailure(bug = "R36", message = "constant writes across shards")
  void takesASnapshotWhileATransactionAcrossShardsIsAlwaysInProgress() throws SQLException {
    shards.createTable("busy", 10, 3);
    try (Connection connection = shards.getServer(0).connect();
        Statement writer = connection.createStatement()) {
      Transport transport =
          new Transport() {
            @Override
            public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
              if (request instanceof DatabaseRequests.PrepareSnapshot prepare
                  && prepare.sessionId().endsWith("/0")) {
                assertThatNoException()
                    .isThrownBy(() -> writer.execute("COMMIT; BEGIN; UPDATE busy SET zone = 1"));
              }
              return network.send(nodeId, request);
            }
          };
      assertThat(createSnapshot("busy", transport, Duration.ofMillis(500)).countRows())
          .isEqualTo(40);
    }
  }

  private static long countMaintenanceLocks(DatabaseServer server, String table, String condition) {
    return server.queryNumber(
        "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND mode = 'ShareUpdateExclusiveLock' AND %s"
            .formatted(table, condition));
  }

  /** The proxy lets an older server stand for version 17, whose infinity has these fields. */
  @Test
  void disablesTheTransactionTimeoutAndReadsAnInfiniteIntervalFromVersion17() throws IOException {
    DatabaseServer server = shards.getServer(0);
    String infinity =
        server.queryNumber("SHOW server_version_num") >= 170_000
            ? "'infinity'"
            : "'2147483647 months 2147483647 days 9223372036854775807 us'";
    server.execute(
        "CREATE TABLE policies AS SELECT interval %s AS retention FROM generate_series(1, 2)"
            .formatted(infinity));
    AtomicBoolean isDisabled = new AtomicBoolean();
    UnaryOperator<String> filter =
        text -> {
          isDisabled.compareAndSet(false, text.contains("SET transaction_timeout = 0"));
          return text.replaceFirst("server_version\0\\d\\d", "server_version\0" + "17")
              .replace("SET transaction_timeout", "SET keymine.txn_timeout");
        };
    try (StatementProxy proxy = new StatementProxy(server.getUrl(), filter)) {
      Snapshot snapshot = createSnapshot(List.of(proxy.getUrl()), "policies", null);
      assertThat(engine.explain(snapshot, List.of("retention"), null, false).witness())
          .map(row -> row.values().get("retention"))
          .containsExactly("infinity", "infinity");
    }
    assertThat(isDisabled).isTrue();
  }

  @Test
  void readsAStandbyOnlyWithOneSnapshotForEachShard() throws IOException {
    shards.createTable("replicated", 10, 3);
    try (DatabaseServer standby = shards.getServer(0).startStandby()) {
      List<String> urls = List.of(standby.getUrl(), shards.getServer(1).getUrl());
      assertThatThrownBy(() -> createSnapshot(urls, "replicated", null))
          .hasMessageContainingAll("standby", "--consistency per-shard");
      assertWhole(createSnapshot(urls, "replicated", Consistency.PER_SHARD), 20);
    }
  }

  @Test
  void readsEveryPartitionWithTheParentsPrivileges() {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE parted (id int, note text) PARTITION BY RANGE (id);
        CREATE TABLE parted_low PARTITION OF parted FOR VALUES FROM (0) TO (5000);
        CREATE TABLE parted_high PARTITION OF parted DEFAULT;
        INSERT INTO parted SELECT n, repeat('x', 1000) FROM generate_series(1, 30000) n;
        """
            + formatReader("parent_reader", "parted"));
    Snapshot snapshot = createSnapshot(List.of(server.getUrl("parent_reader")), "parted", null);
    assertThat(snapshot.shards()).hasSizeGreaterThan(1);
    assertWhole(snapshot, 30_000);
    assertThatThrownBy(() ->
            createSnapshot(
                List.of(server.getUrl(), server.getUrl() + "?table=parted_low"), "parted", null))
        .hasMessageContaining("its rows are also those of");
  }

  @Test
  void refusesATableWhosePolicyHidesRows() {
    shards.createTable("secured", 10, 3);
    shards.execute(
        formatReader("tenant", "secured")
            + "; ALTER TABLE secured ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON secured USING (zone = 1)");
    assertThatThrownBy(
            () -> createSnapshot(List.of(shards.getServer(0).getUrl("tenant")), "secured", null))
        .hasMessageContaining("row-level security");
  }

  @Test
  void readsALogicalSubscriberOnlyWithOneSnapshotForEachShard() {
    shards.createTable("subscribed", 10, 3);
    DatabaseServer publisher = shards.getServer(0);
    DatabaseServer subscriber = shards.getServer(1);
    publisher.execute("CREATE PUBLICATION feed FOR TABLE subscribed");
    subscriber.execute(
        "CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false, enabled = false, slot_name = NONE)"
            .formatted(publisher.getUrl()));
    subscriber.execute(
        formatReader("follower", "subscribed") + ";" + formatLockGrant("follower", "subscribed"));
    List<String> urls = List.of(subscriber.getUrl("follower"), shards.getServer(2).getUrl());
    assertThatThrownBy(() -> createSnapshot(urls, "subscribed", null))
        .hasMessageContainingAll("subscription feed", "--consistency per-shard");
    assertWhole(createSnapshot(urls, "subscribed", Consistency.PER_SHARD), 20);
    subscriber.execute("DROP SUBSCRIPTION feed");
    assertWhole(createSnapshot(urls, "subscribed", null), 20);
  }

  /** The replacement has as many rows, which the snapshot sees. */
  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "COPY ("})
  void readsNoTableThatReplacesTheLockedOne(String statementMarker) throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        DROP SCHEMA IF EXISTS live, retired CASCADE; CREATE SCHEMA live; CREATE SCHEMA staging;
        CREATE TABLE live.parcels AS SELECT 7 AS code FROM generate_series(1, 2);
        CREATE TABLE staging.parcels AS SELECT generate_series(1, 2) AS code
        """);
    String swap = "ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staging RENAME TO live";
    AtomicBoolean isSwapped = new AtomicBoolean();
    UnaryOperator<String> filter =
        text -> {
          if (text.contains(statementMarker) && !isSwapped.getAndSet(true)) {
            server.execute(swap);
          }
          return text;
        };
    try (StatementProxy proxy = new StatementProxy(server.getUrl(), filter)) {
      assertThatThrownBy(() -> createSnapshot(List.of(proxy.getUrl()), "live.parcels", null))
          .hasMessageContaining("replaced");
    }
  }

  /** A pooler in transaction mode sends a session's settings to any one of its connections. */
  @Test
  void refusesAPolicyEvenIfTheSettingsOfTheSessionAreLost() throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "CREATE TABLE pooled AS SELECT 1 AS id; ALTER TABLE pooled ENABLE ROW LEVEL SECURITY;"
            + formatReader("pooled_reader", "pooled"));
    try (StatementProxy proxy =
        new StatementProxy(
            server.getUrl("pooled_reader"),
            text -> text.replaceAll("(?<!LOCAL) row_security = off", " row_security = on "))) {
      assertThatThrownBy(() -> createSnapshot(List.of(proxy.getUrl()), "pooled", null))
          .hasMessageContaining("row-level security");
    }
  }

  @Test
  void readsTheEnumLabelsOfTheSnapshot() throws IOException {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TYPE status AS ENUM ('new', 'sent'); CREATE DOMAIN known_status AS status;
        CREATE TABLE events (status known_status); INSERT INTO events VALUES ('sent'), ('sent')
        """);
    AtomicBoolean isRenamed = new AtomicBoolean();
    UnaryOperator<String> filter =
        text -> {
          if (text.contains("COPY (") && !isRenamed.getAndSet(true)) {
            server.execute("ALTER TYPE status RENAME VALUE 'sent' TO 'shipped'");
          }
          return text;
        };
    try (StatementProxy proxy = new StatementProxy(server.getUrl(), filter)) {
      Snapshot snapshot = createSnapshot(List.of(proxy.getUrl()), "events", null);
      assertThat(engine.explain(snapshot, List.of("status"), null, false).witness())
          .map(row -> row.values().get("status"))
          .containsExactly("sent", "sent");
    }
    assertThat(isRenamed).isTrue();
  }
}
