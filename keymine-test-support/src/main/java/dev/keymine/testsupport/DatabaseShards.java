package dev.keymine.testsupport;

import dev.keymine.common.Futures;
import dev.keymine.testsupport.DatabaseServer.Product;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Several servers of one product, each with one shard of the tables that a test creates. */
public record DatabaseShards(Product product, List<DatabaseServer> servers)
    implements AutoCloseable {
  public static DatabaseShards start(Product product, int shardCount) {
    List<DatabaseServer> servers = new ArrayList<>(List.of(DatabaseServer.start(product)));
    servers.addAll(
        Futures.mapConcurrently(
            Collections.nCopies(shardCount - 1, product), shardCount, DatabaseServer::start));
    return new DatabaseShards(product, List.copyOf(servers));
  }

  public DatabaseServer getServer(int shardIndex) {
    return servers.get(shardIndex);
  }

  public List<String> listUrls() {
    return servers.stream().map(DatabaseServer::getUrl).toList();
  }

  /** Runs {@code sql} on every server. */
  public void execute(String sql) {
    Futures.runForEach(servers, servers.size(), server -> server.execute(sql));
  }

  /**
   * Creates {@code table} with the ids from 0, in equal runs for each shard, and a text of {@code
   * noteLength} for each.
   */
  public void createTable(String table, int rowCountPerShard, int noteLength) {
    String digits =
        "(SELECT 0 AS d"
            + IntStream.range(1, 10)
                .mapToObj(i -> " UNION ALL SELECT " + i)
                .collect(Collectors.joining())
            + ")";
    Futures.runForEach(
        servers,
        servers.size(),
        server ->
            server.execute(
                """
                CREATE TABLE %1$s (id bigint PRIMARY KEY, zone int, note text);
                INSERT INTO %1$s SELECT n + %3$d, n %% 7, repeat('x', %5$d) FROM (
                  SELECT a.d + 10 * b.d + 100 * c.d + 1000 * d.d + 10000 * e.d AS n
                  FROM %2$s a, %2$s b, %2$s c, %2$s d, %2$s e) numbers WHERE n < %4$d;
                ANALYZE %6$s %1$s
                """
                    .formatted(
                        table,
                        digits,
                        servers.indexOf(server) * rowCountPerShard,
                        rowCountPerShard,
                        noteLength,
                        product == Product.POSTGRESQL ? "" : "TABLE")));
  }

  /** Returns the statement that begins a branch of the distributed transaction {@code name}. */
  public String formatBegin(String name) {
    return product == Product.POSTGRESQL ? "BEGIN" : "XA START '" + name + "'";
  }

  public String formatPrepare(String name) {
    return String.format(
        product == Product.POSTGRESQL
            ? "PREPARE TRANSACTION '%1$s'"
            : "XA END '%1$s'; XA PREPARE '%1$s'",
        name);
  }

  public String formatCommit(String name) {
    return (product == Product.POSTGRESQL ? "COMMIT PREPARED '" : "XA COMMIT '") + name + "'";
  }

  /** Waits until no client is connected, so that none has a lock or a transaction. */
  public void waitUntilUnused() {
    for (DatabaseServer server : servers) {
      Conditions.waitUntil(
          server.getAddress() + " has no session", () -> server.listSessions().isEmpty());
    }
  }

  @Override
  public void close() {
    servers.forEach(DatabaseServer::close);
  }
}
