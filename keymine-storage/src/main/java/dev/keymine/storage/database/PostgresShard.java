package dev.keymine.storage.database;

import dev.keymine.common.BufferLimiter;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spool.SpoolWriter;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * A shard in PostgreSQL. {@code SHARE} conflicts with the lock of every writer, which a prepared
 * transaction keeps. The first reader holds that lock in a subtransaction, and then exports its
 * snapshot. Ranges are runs of pages.
 */
final class PostgresShard extends DatabaseShard {
  /** The first release that scans a range of pages without the others. */
  private static final int MIN_MAJOR_VERSION = 14;

  /** It has {@code transaction_timeout}, the privilege MAINTAIN and infinite intervals. */
  static final int VERSION_17 = 17;

  /** No writer waits behind a request for {@code ACCESS SHARE}. */
  private static final Duration ACCESS_LOCK_TIMEOUT = Duration.ofSeconds(1);

  /** How long a cancelled autovacuum may take to release its lock. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(2);

  /** For a lock that stops no writer, on all partitions together. */
  private static final Duration PREPARATION_TIMEOUT = STATEMENT_TIMEOUT.minusSeconds(5);

  private static final String LOG_POSITION_QUERY =
      "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END";

  private static final String MAINTENANCE_QUERY =
      """
      SELECT 1 FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock' AND granted AND relation = ANY (?::oid[])
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String QUERY_CANCELED = "57014";
  private static final String DEADLOCK_DETECTED = "40P01";

  /** The signature, the flags and the length of the extension, which is 0. */
  private static final int COPY_HEADER_BYTES = 19;

  /**
   * Without row_security, a policy that would hide rows is an error. A reader's transaction repeats
   * these, since a pooler may run it in another session of the server.
   */
  private static final String RESULT_SETTINGS =
      """
      SET search_path = pg_catalog; SET row_security = off; SET TimeZone = 'UTC';
      SET extra_float_digits = 3; SET IntervalStyle = postgres; SET bytea_output = hex;
      """;

  private static final String RELATIONS_QUERY =
      """
      WITH RECURSIVE tree(oid) AS (
        SELECT ?::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid)
      SELECT oid, relkind, oid::regclass::text,
        concat_ws('/', (SELECT system_identifier FROM pg_control_system()),
          extract(epoch FROM pg_postmaster_start_time()), current_database(), oid)
      FROM tree JOIN pg_class USING (oid) ORDER BY 1
      """;

  private static final String PRIMARY_KEY_QUERY =
      """
      SELECT attname FROM pg_constraint, unnest(conkey) WITH ORDINALITY AS key(number, position), pg_attribute
      WHERE conrelid = ?::oid AND contype = 'p' AND attrelid = conrelid AND attnum = number
        -- The index of a partitioned table is invalid until each partition has one.
        AND (SELECT indisvalid FROM pg_index WHERE indexrelid = conindid)
        -- It does not hold across the children of a table that is not partitioned.
        AND NOT EXISTS (SELECT FROM pg_inherits JOIN pg_class ON pg_class.oid = inhparent
          WHERE inhparent = conrelid AND relkind = 'r')
      ORDER BY position
      """;

  /** A subscription to a partitioned table also writes to its partitions. */
  private static final String SUBSCRIPTIONS_QUERY =
      """
      SELECT subname FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
      WHERE srrelid = ANY (?::oid[]) OR srrelid IN (SELECT pg_partition_ancestors(?::oid))
      """;

  /** It would repeat a refused host name on standard error. The field keeps the level alive. */
  private static final Logger TLS_LOGGER = Logger.getLogger("org.postgresql.ssl");

  static {
    TLS_LOGGER.setLevel(Level.OFF);
  }

  private record Relation(long oid, String kind, String name, String storageId) {}

  /** Quoted, and with its schema. */
  private String tableName = "";

  private long tableOid;
  private List<Relation> relations = List.of();
  private List<PostgresColumn> columns = List.of();
  private long deadlockTimeoutMillis;

  /** The user's search path, and then the table's schema. */
  private String userSearchPath = "";

  PostgresShard(DatabaseUrl url, Properties properties) {
    super(url, properties);
  }

  static String quoteIdentifier(String name) {
    return DatabaseUrl.Dialect.POSTGRESQL.quoteIdentifier(name);
  }

  @Override
  Connection connect() throws SQLException {
    properties.putIfAbsent("ApplicationName", "keymine");
    properties.putIfAbsent("loginTimeout", Long.toString(CONNECT_TIMEOUT.toSeconds()));
    properties.putIfAbsent("tcpKeepAlive", "true");
    Connection connection =
        new org.postgresql.Driver()
            .connect(
                "jdbc:postgresql://%s/%s"
                    .formatted(
                        url.getAddress(),
                        URLEncoder.encode(url.database(), StandardCharsets.UTF_8)),
                properties);
    if (connection == null) {
      throw createRefusal("the driver refuses the address");
    }
    return connection;
  }

  @Override
  void configureSession(Connection connection) throws SQLException {
    int version = connection.getMetaData().getDatabaseMajorVersion();
    if (version < MIN_MAJOR_VERSION) {
      throw createRefusal(
          "the server is PostgreSQL %d, but %d or later is needed"
              .formatted(version, MIN_MAJOR_VERSION));
    }
    if (tableName.isEmpty()) {
      resolveTable(connection);
    }
    execute(connection, RESULT_SETTINGS);
    execute(
        connection,
        """
        SET statement_timeout = 0; SET lock_timeout = %2$d; SET synchronize_seqscans = off;
        SET idle_in_transaction_session_timeout = %1$d; SET idle_session_timeout = %1$d;
        SET tcp_user_timeout = %1$d
        """
            .formatted(IDLE_EXPIRY.toMillis(), CONNECT_TIMEOUT.toMillis()));
    if (version >= VERSION_17) {
      execute(connection, "SET transaction_timeout = 0");
    }
  }

  /** Uses the user's own search path, which no later query of the catalog does. */
  private void resolveTable(Connection connection) throws SQLException {
    List<List<String>> tables =
        queryRows(
            connection,
            """
            SELECT nspname, relname, pg_catalog.current_schemas(false) FROM pg_catalog.pg_class c
            JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) relnamespace
            WHERE c.oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(?)::pg_catalog.oid
            """,
            row -> {
              List<String> schemas =
                  new ArrayList<>(List.of((String[]) row.getArray(3).getArray()));
              schemas.add(row.getString(1));
              return List.of(
                  joinIdentifiers(List.of(row.getString(1), row.getString(2)), "."),
                  joinIdentifiers(schemas, ", "));
            },
            joinIdentifiers(url.parseTableName(), "."));
    if (tables.isEmpty()) {
      throw createRefusal("the table does not exist; its name is case-sensitive");
    }
    tableName = tables.getFirst().getFirst();
    userSearchPath = tables.getFirst().getLast();
  }

  private static String joinIdentifiers(List<String> names, String separator) {
    return names.stream()
        .map(PostgresShard::quoteIdentifier)
        .collect(Collectors.joining(separator));
  }

  /**
   * The planner parses the bodies of the SQL functions in the table's indexes, constraints and
   * statistics. The later statements must qualify each function, since a closer match in another
   * schema would replace it. Their types and collations, and their operators on {@code oid} and
   * {@code tid}, are exact matches in {@code pg_catalog}.
   */
  private void extendSearchPath(Connection reader) throws SQLException {
    execute(reader, "SET LOCAL search_path = pg_catalog, " + userSearchPath);
  }

  @Override
  TableLayout describeTable(Connection connection) throws SQLException {
    tableOid = Long.parseLong(queryText(connection, "SELECT ?::regclass::oid", tableName));
    relations =
        queryRows(
            connection,
            RELATIONS_QUERY,
            row ->
                new Relation(row.getLong(1), row.getString(2), row.getString(3), row.getString(4)),
            tableOid);
    for (Relation relation : relations) {
      if (!Set.of("r", "p").contains(relation.kind())) {
        throw createRefusal(
            relation.name() + " is a view or a foreign table; name the tables that store its rows");
      }
    }
    String encoding = queryText(connection, "SELECT current_setting('server_encoding')");
    columns = PostgresColumn.readColumns(connection, tableOid, encoding);
    return new TableLayout(
        tableName,
        encoding,
        columns.stream().map(PostgresColumn::column).toList(),
        queryRows(connection, PRIMARY_KEY_QUERY, row -> row.getString(1), tableOid),
        relations.stream().map(Relation::storageId).collect(Collectors.toSet()));
  }

  @Override
  void prepareLocking(Connection connection) throws SQLException {
    if (queryText(connection, "SELECT pg_is_in_recovery()::text").equals("true")) {
      throw createLockRefusal("the server is a standby, on which no lock stops writes");
    }
    List<String> subscriptions =
        queryRows(
            connection,
            SUBSCRIPTIONS_QUERY,
            row -> row.getString(1),
            "{" + formatOids() + "}",
            tableOid);
    if (!subscriptions.isEmpty()) {
      throw createLockRefusal(
          "the table is a copy that the subscription %s writes, and no lock stops writes to its source"
              .formatted(subscriptions.getFirst()));
    }
    String privileges =
        "UPDATE, DELETE, TRUNCATE"
            + (connection.getMetaData().getDatabaseMajorVersion() >= VERSION_17
                ? ", MAINTAIN"
                : "");
    if (queryText(connection, "SELECT has_table_privilege(?::oid, ?)::text", tableOid, privileges)
        .equals("false")) {
      throw createLockRefusal(
          "user '%s' cannot lock the table without one of the privileges %s"
              .formatted(url.user(), privileges));
    }
    deadlockTimeoutMillis =
        Long.parseLong(
            queryText(
                connection, "SELECT setting FROM pg_settings WHERE name = 'deadlock_timeout'"));
  }

  @Override
  long measureDivisibleBytes(Connection connection) throws SQLException {
    return Long.parseLong(
        queryText(
            connection,
            "SELECT coalesce(max(pg_relation_size(oid)), 0) FROM unnest(?::oid[]) AS oid",
            "{" + formatOids() + "}"));
  }

  /**
   * The readers lock first: TRUNCATE and a rewrite empty the table for older snapshots, and a later
   * request would queue behind them. The server cancels an autovacuum for a request that has waited
   * for {@code deadlock_timeout}, and no writer queues behind {@code SHARE UPDATE EXCLUSIVE}.
   */
  @Override
  boolean tryPrepareReaders(boolean excludesMaintenance) throws SQLException {
    try {
      for (Connection reader : readers) {
        execute(
            reader,
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
                + RESULT_SETTINGS.replace("SET ", "SET LOCAL ")
                + formatPreparingLock("ACCESS SHARE", ACCESS_LOCK_TIMEOUT));
      }
      if (needsLock) {
        execute(readers.getFirst(), "SAVEPOINT unlocked");
      }
      if (excludesMaintenance) {
        execute(
            readers.getFirst(),
            formatPreparingLock(
                "SHARE UPDATE EXCLUSIVE", CANCELLATION_TIMEOUT.plusMillis(deadlockTimeoutMillis)));
      }
      return true;
    } catch (SQLException e) {
      checkLockTimeout(e);
      return false;
    }
  }

  /**
   * The first query takes the snapshot. It is sent with the lock, which cannot expire before it.
   */
  @Override
  boolean tryLockAndBegin(Duration timeout) throws SQLException {
    String lock =
        "SET LOCAL idle_in_transaction_session_timeout = %d; %s"
            .formatted(LOCK_EXPIRY.toMillis(), formatLock("SHARE", timeout));
    try (Statement statement = readers.getFirst().createStatement()) {
      statement.setEscapeProcessing(false);
      boolean hasRows = statement.execute((needsLock ? lock : "") + LOG_POSITION_QUERY);
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      logPosition = mapRows(statement.getResultSet(), row -> row.getString(1)).getFirst();
      return true;
    } catch (SQLException e) {
      checkLockTimeout(e);
      return false;
    }
  }

  /**
   * For a {@code mode} that stops no writer, so that each partition may wait for {@code timeout}.
   */
  private String formatPreparingLock(String mode, Duration timeout) {
    return "SET LOCAL lock_timeout = %d; %s SET LOCAL lock_timeout = %d"
        .formatted(
            timeout.toMillis(), formatLock(mode, PREPARATION_TIMEOUT), CONNECT_TIMEOUT.toMillis());
  }

  /** {@code timeout} is for all partitions together. */
  private String formatLock(String mode, Duration timeout) {
    return "SET LOCAL statement_timeout = %d; LOCK TABLE %s IN %s MODE; SET LOCAL statement_timeout = 0; "
        .formatted(timeout.toMillis(), tableName, mode);
  }

  /** Throws {@code failure} unless it is a timeout, which releases the subtransaction's locks. */
  private static void checkLockTimeout(SQLException failure) throws SQLException {
    if (!Arrays.asList(LOCK_NOT_AVAILABLE, QUERY_CANCELED, DEADLOCK_DETECTED)
        .contains(failure.getSQLState())) {
      throw failure;
    }
  }

  /** The transaction keeps the snapshot that its subtransaction has taken. */
  @Override
  boolean tryUnlockTable() throws SQLException {
    try {
      execute(readers.getFirst(), "ROLLBACK TO SAVEPOINT unlocked; RELEASE SAVEPOINT unlocked");
      return true;
    } catch (SQLException expired) {
      abortConnection(readers.getFirst());
      readers.set(0, openConnection());
      return false;
    }
  }

  @Override
  boolean hasMaintenanceLock(Connection connection) throws SQLException {
    return !queryRows(connection, MAINTENANCE_QUERY, _ -> true, "{" + formatOids() + "}").isEmpty();
  }

  @Override
  void shareSnapshot() throws SQLException {
    String snapshotId = queryText(readers.getFirst(), "SELECT pg_export_snapshot()");
    for (Connection reader : readers.subList(1, readers.size())) {
      execute(reader, "SET TRANSACTION SNAPSHOT '" + snapshotId.replace("'", "''") + "'");
    }
  }

  /** A range has the same pages of every partition, so only the parent's privileges are needed. */
  @Override
  List<String> divideTable(Connection connection, int rangeCount) throws SQLException {
    long pageCount =
        measureDivisibleBytes(connection)
            / Long.parseLong(queryText(connection, "SELECT current_setting('block_size')"));
    return formatRanges(
        "ctid",
        IntStream.range(1, rangeCount)
            .mapToObj(i -> "'(" + pageCount * i / rangeCount + ",0)'::tid")
            .toList());
  }

  /**
   * No lock prevents the renaming of a schema, so the statement also returns the table that the
   * name now has. The count then shows whether {@link #readRows} has read the same one.
   */
  @Override
  long countRows(Connection connection) throws SQLException {
    extendSearchPath(connection);
    // Without tableoid, an index suffices.
    String source = relations.size() == 1 ? "FROM ONLY " + tableName : formatSource("TRUE");
    long[] values =
        queryRows(
                connection,
                "SELECT pg_catalog.count(*), ?::regclass::oid " + source,
                row -> new long[] {row.getLong(1), row.getLong(2)},
                tableName)
            .getFirst();
    if (values[1] != tableOid) {
      throw createRefusal("the table was replaced while it was read; retry");
    }
    return values[0];
  }

  /** Selects no row of a partition or a table that the name has gained since the snapshot. */
  private String formatSource(String condition) {
    return "FROM %s%s WHERE tableoid = ANY ('{%s}'::oid[]) AND %s"
        .formatted(relations.size() == 1 ? "ONLY " : "", tableName, formatOids(), condition);
  }

  private String formatOids() {
    return relations.stream()
        .map(relation -> Long.toString(relation.oid()))
        .collect(Collectors.joining(","));
  }

  /** The server sends one message for each row, and the header with the first. */
  @Override
  void readRows(
      Connection connection,
      List<String> columnNames,
      String condition,
      SpoolWriter writer,
      BufferLimiter largeRows)
      throws SQLException, IOException {
    List<String> tableNames = getLayout().listNames();
    PostgresColumn[] selected =
        columnNames.stream()
            .map(name -> columns.get(tableNames.indexOf(name)))
            .toArray(PostgresColumn[]::new);
    extendSearchPath(connection);
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT %s %s) TO STDOUT (FORMAT binary)"
                    .formatted(
                        Arrays.stream(selected)
                            .flatMap(column -> column.expressions().stream())
                            .collect(Collectors.joining(", ")),
                        formatSource(condition)));
    int offset = COPY_HEADER_BYTES;
    for (byte[] message; (message = copy.readFromCopy()) != null; offset = 0) {
      ByteBuffer row = ByteBuffer.wrap(message).position(offset);
      // The trailer has -1 fields.
      if (row.getShort() >= 0) {
        try (var _ = SpoolWriter.admitRow(message.length, largeRows)) {
          for (int i = 0; i < selected.length; i++) {
            selected[i].copyValue(row, i, writer);
          }
          writer.finishRow();
        }
      }
      if (row.hasRemaining()) {
        throw createRefusal("a COPY message has more than one row");
      }
    }
  }
}
