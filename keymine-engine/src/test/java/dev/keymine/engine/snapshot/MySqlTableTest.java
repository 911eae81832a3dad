package dev.keymine.engine.snapshot;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.Futures;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.DatabaseSource.Consistency;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MySqlTableTest extends DatabaseTableContract {
  @Override
  Product getProduct() {
    return Product.MYSQL;
  }

  @Override
  String formatReader(String user, String table) {
    return "CREATE USER %1$s@localhost; GRANT SELECT ON %2$s TO %1$s@localhost"
        .formatted(user, table);
  }

  @Override
  String formatLockGrant(String user, String table) {
    return "GRANT LOCK TABLES ON freight.* TO %1$s@localhost; GRANT %2$s ON *.* TO %1$s@localhost"
        .formatted(
            user, shards.product() == Product.MYSQL ? "REPLICATION CLIENT" : "SLAVE MONITOR");
  }

  @Override
  String formatConnectionLimit(String user, int connectionCount) {
    return "ALTER USER %s@localhost WITH MAX_USER_CONNECTIONS %d".formatted(user, connectionCount);
  }

  @Override
  void endSessions(DatabaseServer server) {
    server
        .queryRows("SELECT trx_mysql_thread_id FROM information_schema.innodb_trx")
        .forEach(id -> server.execute("KILL " + id));
  }

  @Test
  void readsAReplicaOnlyWithOneSnapshotForEachShard() {
    shards.createTable("replicated", 10, 3);
    DatabaseServer replica = shards.getServer(2);
    replica.execute(
        shards.product() == Product.MYSQL
            ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1'"
            : "CHANGE MASTER TO MASTER_HOST = '127.0.0.1'");
    try {
      assertThatThrownBy(() -> createSnapshot("replicated", null))
          .hasMessageContainingAll("replica", "--consistency per-shard");
      assertWhole(createSnapshot("replicated", Consistency.PER_SHARD), 40);
    } finally {
      replica.execute("RESET REPLICA ALL");
    }
  }

  @Test
  void refusesAnEngineWithoutSnapshots() {
    shards.execute("CREATE TABLE untransactional (id int) ENGINE = MyISAM");
    assertThatThrownBy(() -> createSnapshot("untransactional", null))
        .hasMessageContaining("MyISAM");
  }

  @Test
  void refusesAUserWhoSeesOnlySomeColumns() {
    shards.createTable("masked", 10, 3);
    shards.execute(
        "CREATE USER partial@localhost; GRANT SELECT (id) ON masked TO partial@localhost");
    assertThatThrownBy(
            () -> createSnapshot(List.of(shards.getServer(0).getUrl("partial")), "masked", null))
        .hasMessageContaining("denied");
  }

  @Test
  void refusesAUserWhoLacksOnlyAnInvisibleColumn() {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE revised (id int, revision int DEFAULT 0 INVISIBLE, PRIMARY KEY (id, revision));
        CREATE USER visible@localhost; GRANT SELECT (id) ON revised TO visible@localhost
        """);
    assertThatThrownBy(() -> createSnapshot(List.of(server.getUrl("visible")), "revised", null))
        .hasMessageContaining("denied");
  }

  @ParameterizedTest
  @CsvSource({
    "1, '', DELETE ON hidden1",
    "2, INVISIBLE, INDEX ON hidden2",
    "3, '', SHOW VIEW ON freight.*"
  })
  void refusesAUserWhoLacksAColumnDespiteATablePrivilege(
      int index, String visibility, String privilege) {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE hidden%1$d (id int PRIMARY KEY, iban int %2$s); CREATE USER analyst%1$d@localhost;
        GRANT SELECT (id) ON hidden%1$d TO analyst%1$d@localhost; GRANT %3$s TO analyst%1$d@localhost
        """
            .formatted(index, visibility, privilege));
    assertThatThrownBy(
            () -> createSnapshot(List.of(server.getUrl("analyst" + index)), "hidden" + index, null))
        .hasMessageContaining("sees 1 of the table's 2 columns");
  }

  @Test
  void countsTheColumnsOfADefinitionWithQuotes() {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE quoted (`a\n  ``b'` int COMMENT 'it''s `\n  `c` \\\\', `d\\` enum('`', '''') DEFAULT '`',
          e varchar(9) AS (concat(`a\n  ``b'`, '''`')), f int INVISIBLE, KEY `k'` (f)) COMMENT '\n  `g`';
        INSERT INTO quoted () VALUES ()
        """);
    assertThat(createSnapshot(List.of(server.getUrl()), "quoted", null).countRows()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          renamed   | RENAME TABLE %1$s TO %1$s_old, %1$s_new TO %1$s
          exchanged | ALTER TABLE %1$s EXCHANGE PARTITION p0 WITH TABLE %1$s_new
          """)
  void delaysAReplacementOfTheTableUntilItIsRead(String table, String replacement) {
    shards.createTable(table, 10, 3);
    DatabaseServer server = shards.getServer(0);
    String statement =
        String.format("INSERT INTO %1$s_new SELECT * FROM %1$s;" + replacement, table);
    server.execute(
        "CREATE TABLE %1$s_new LIKE %1$s; ALTER TABLE %1$s PARTITION BY HASH (id) PARTITIONS 1"
            .formatted(table));
    CompletableFuture<Boolean> replaced = new CompletableFuture<>();
    Transport transport =
        runBefore(
            DatabaseRequests.SpoolShard.class,
            () -> {
              Thread.startVirtualThread(() ->
                  Futures.completeWith(replaced, () -> server.queryRows(statement).isEmpty()));
              waitUntil(() ->
                  replaced.isDone()
                      || server.queryNumber(
                              "SELECT count(*) FROM information_schema.processlist WHERE state LIKE '%metadata lock'")
                          > 0);
            });
    assertThat(createSnapshot(table, transport, Conditions.TIMEOUT).countRows()).isEqualTo(40);
    assertThat(replaced.join()).isTrue();
  }
}
