package dev.keymine.engine.snapshot;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.rpc.Transport;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.DatabaseServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class MariaDbTableTest extends MySqlTableTest {
  @Override
  DatabaseServer.Product getProduct() {
    return DatabaseServer.Product.MARIADB;
  }

  /** Dead rows of a plain table cost the same, but the server may purge them at any time. */
  @Test
  void readsNoHistoryRowBeforeTheLockIsReleased() {
    int historyRowCount = 20_000;
    String table = "versioned";
    shards.createTable(table, 10, 3);
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        ALTER TABLE %1$s ADD SYSTEM VERSIONING;
        INSERT INTO %1$s (id, zone, note) SELECT -CAST(seq AS SIGNED), 0, '' FROM seq_1_to_%2$d;
        DELETE FROM %1$s WHERE id < 0
        """
            .formatted(table, historyRowCount));
    long initialReadCount = countRowReads(server);
    AtomicLong readCount = new AtomicLong(Long.MAX_VALUE);
    Transport transport =
        runBefore(
            DatabaseRequests.SpoolShard.class,
            () -> readCount.set(countRowReads(server) - initialReadCount));
    assertThat(createSnapshot(table, transport, Conditions.TIMEOUT).countRows()).isEqualTo(40);
    assertThat(readCount).hasValueLessThan(historyRowCount);
  }

  /** The lock request and its cancellation are delayed until the lock's session has expired. */
  @Test
  void repeatsAnAttemptWhoseSessionExpiresDuringTheLockRequest() throws IOException {
    shards.createTable("stalled", 10, 3);
    DatabaseServer server = shards.getServer(0);
    AtomicBoolean hasExpired = new AtomicBoolean();
    UnaryOperator<String> filter =
        text -> {
          if (text.contains("KILL QUERY ") && !hasExpired.get()) {
            String query =
                "SELECT count(*) FROM information_schema.processlist WHERE id = "
                    + text.substring(text.lastIndexOf(' '));
            waitUntil(() -> server.queryNumber(query) == 0);
            hasExpired.set(true);
          } else if (text.contains("LOCK TABLES `")) {
            waitUntil(hasExpired::get);
          }
          return text;
        };
    try (StatementProxy proxy = new StatementProxy(server.getUrl(), filter)) {
      assertWhole(
          createSnapshot(List.of(proxy.getUrl(), shards.getServer(1).getUrl()), "stalled", null),
          20);
    }
    assertThat(hasExpired).isTrue();
  }

  private static long countRowReads(DatabaseServer server) {
    return server.queryNumber(
        "SELECT sum(CAST(variable_value AS SIGNED)) FROM information_schema.global_status WHERE variable_name LIKE 'Handler_read%'");
  }
}
