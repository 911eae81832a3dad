package dev.keymine.storage.database;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spool.SpoolWriter;
import java.io.IOException;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard in MySQL or MariaDB. Without autocommit, {@code LOCK TABLES} also takes InnoDB's shared
 * table lock, which waits for prepared transactions, even of a closed session. A snapshot cannot be
 * exported, so each reader begins its own under the lock. Ranges are those of an integer key.
 */
final class MySqlShard extends DatabaseShard {
  private static final int LOCK_WAIT_TIMEOUT = 1205;
  private static final int DEADLOCK = 1213;
  private static final int QUERY_INTERRUPTED = 1317;
  private static final int NO_SUCH_THREAD = 1094;
  private static final int PARSE_ERROR = 1064;
  private static final Set<Integer> ACCESS_DENIED = Set.of(1044, 1142, 1227);

  /** The errors of MariaDB and of MySQL. */
  private static final Set<Integer> STATEMENT_TIMEOUTS = Set.of(1969, 3024);

  /** The modes that affect the values of expressions, and not how a statement is parsed. */
  private static final Set<String> VALUE_MODES =
      Set.of(
          "ALLOW_INVALID_DATES",
          "NO_UNSIGNED_SUBTRACTION",
          "NO_ZERO_DATE",
          "NO_ZERO_IN_DATE",
          "TIME_ROUND_FRACTIONAL",
          "TIME_TRUNCATE_FRACTIONAL");

  /** A string or an identifier of SHOW CREATE TABLE. Group 1 precedes only a column's name. */
  private static final Pattern QUOTED_TOKEN =
      Pattern.compile("'(?:[^'\\\\]++|\\\\.)*+'|(\\n {2})?`[^`]*+`", Pattern.DOTALL);

  static {
    // The driver would log each expected timeout to standard error.
    System.setProperty("mariadb.logging.disable", "true");
  }

  /** Quoted, and with its database. */
  private final String tableName;

  private final List<String> names;
  private boolean isMariaDb;
  private @Nullable Connection lockConnection;
  private List<MySqlColumn> columns = List.of();

  /** The first column of the primary key, quoted, if it is an integer. */
  private @Nullable String rangeColumn;

  MySqlShard(DatabaseUrl url, Properties properties) {
    super(url, properties);
    List<String> given = url.parseTableName();
    names = given.size() == 2 ? given : List.of(url.database(), given.getFirst());
    tableName = quoteIdentifier(names.getFirst()) + "." + quoteIdentifier(names.getLast());
  }

  static String quoteIdentifier(String name) {
    return DatabaseUrl.Dialect.MYSQL.quoteIdentifier(name);
  }

  /** Without an {@code sslMode}, as on this host, prefers TLS, as the servers' own clients do. */
  @Override
  Connection connect() throws SQLException {
    properties.putIfAbsent("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
    properties.setProperty("useServerPrepStmts", "true");
    properties.setProperty("tinyInt1isBit", "false");
    // A server must not read the worker's files, or send it to an unlisted host.
    properties.setProperty("allowLocalInfile", "false");
    properties.setProperty("permitRedirect", "false");
    boolean prefersTls = properties.putIfAbsent("sslMode", "trust") == null;
    try {
      return Objects.requireNonNull(
          new org.mariadb.jdbc.Driver()
              .connect("jdbc:mariadb://" + url.getAddress() + "/", properties));
    } catch (SQLException e) {
      if (!prefersTls
          || !String.valueOf(e.getMessage()).contains("ssl not enabled in the server")) {
        throw e;
      }
      properties.setProperty("sslMode", "disable");
      return connect();
    }
  }

  /** The session keeps its time zone and {@link #VALUE_MODES}, which virtual columns depend on. */
  @Override
  void configureSession(Connection connection) throws SQLException {
    isMariaDb = queryText(connection, "SELECT VERSION()").contains("MariaDB");
    String sqlMode =
        Arrays.stream(queryText(connection, "SELECT @@sql_mode").split(",", -1))
            .filter(VALUE_MODES::contains)
            .collect(Collectors.joining(","));
    execute(connection, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    execute(
        connection,
        """
        SET SESSION sql_mode = '%4$s', sql_select_limit = 18446744073709551615,
          sql_big_selects = 1, completion_type = 0, innodb_table_locks = 1, lock_wait_timeout = %2$d,
          innodb_lock_wait_timeout = 1, wait_timeout = %1$d, net_write_timeout = %1$d,
          sql_quote_show_create = 1, %3$s
        """
            .formatted(
                IDLE_EXPIRY.toSeconds(),
                CONNECT_TIMEOUT.toSeconds(),
                isMariaDb
                    ? "max_statement_time = 0, idle_transaction_timeout = 0, idle_readonly_transaction_timeout = 0, query_cache_type = OFF"
                    : "max_execution_time = 0, information_schema_stats_expiry = 0",
                sqlMode));
  }

  @Override
  TableLayout describeTable(Connection connection) throws SQLException {
    // Fails with the server's message if the table is missing or denied.
    execute(connection, "SELECT 1 FROM " + tableName + " LIMIT 0");
    for (String engine : queryTable(connection, "COALESCE(engine, 'a view')")) {
      if (!engine.equals("InnoDB")) {
        throw createRefusal("the table is " + engine + ", and only InnoDB has snapshots");
      }
    }
    columns = MySqlColumn.readColumns(connection, tableName, isMariaDb);
    checkColumnsComplete(connection);
    List<TableLayout.Column> described = columns.stream().map(MySqlColumn::column).toList();
    // The hidden end of a system-versioned row is the same in all current rows.
    List<String> primaryKey =
        showRows(
                connection,
                "SHOW KEYS FROM " + tableName + " WHERE Key_name = 'PRIMARY'",
                row -> row.getString("Column_name"))
            .stream()
            .filter(name -> described.stream().anyMatch(column -> column.name().equals(name)))
            .toList();
    // The end of a UUID is constant within a server process, and differs between clones.
    String serverId =
        queryText(
            connection,
            "SELECT CONCAT_WS('/', @@hostname, @@port, @@datadir, SUBSTRING(CAST(UUID() AS CHAR), 25))");
    TableLayout layout =
        new TableLayout(
            tableName,
            null,
            described,
            primaryKey,
            queryTable(connection, "CONCAT(table_schema, '/', table_name)").stream()
                .map(name -> serverId + "/" + name)
                .collect(Collectors.toSet()));
    rangeColumn =
        !primaryKey.isEmpty()
                && layout
                    .getColumn(primaryKey.getFirst())
                    .sqlType()
                    .matches("(tiny|small|medium|big)?int\\b.*")
            ? quoteIdentifier(primaryKey.getFirst())
            : null;
    return layout;
  }

  /**
   * SHOW COLUMNS omits the columns without a privilege. SHOW CREATE TABLE has them all, and needs
   * any privilege on the whole table, which need not be SELECT.
   */
  private void checkColumnsComplete(Connection connection) throws SQLException {
    String advice = "; grant SELECT on the table, and not on its columns";
    String definition;
    try {
      definition =
          showRows(connection, "SHOW CREATE TABLE " + tableName, row -> row.getString(2))
              .getFirst();
    } catch (SQLException e) {
      if (ACCESS_DENIED.contains(e.getErrorCode())) {
        throw createRefusal(
            "user '%s' is denied the table's definition, and may not see all its columns%s"
                .formatted(url.user(), advice));
      }
      throw e;
    }
    long columnCount =
        QUOTED_TOKEN.matcher(definition).results().filter(token -> token.group(1) != null).count();
    if (columnCount != columns.size()) {
      throw createRefusal(
          "user '%s' sees %d of the table's %d columns, and is denied the others%s"
              .formatted(url.user(), columns.size(), columnCount, advice));
    }
  }

  private List<String> queryTable(Connection connection, String expression) throws SQLException {
    List<String> values =
        queryRows(
            connection,
            "SELECT "
                + expression
                + " FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
            row -> row.getString(1),
            names.toArray());
    if (values.isEmpty()) {
      throw createRefusal("information_schema.tables lacks the table");
    }
    return values;
  }

  /** A lock on a replica stops its replay at a point that its source has long passed. */
  @Override
  void prepareLocking(Connection connection) throws SQLException {
    List<String> settings =
        showRows(
            connection,
            """
            SHOW GLOBAL VARIABLES WHERE (Variable_name IN ('read_only', 'wsrep_on') AND Value <> 'OFF')
              OR (Variable_name = 'group_replication_single_primary_mode' AND Value = 'OFF')
            """,
            row -> row.getString(1) + "=" + row.getString(2));
    if (!settings.isEmpty()) {
      throw createLockRefusal(
          "the server has " + settings.getFirst() + ", as one on which no lock stops writes");
    }
    try {
      if (!showRows(
              connection, isMariaDb ? "SHOW ALL SLAVES STATUS" : "SHOW REPLICA STATUS", _ -> true)
          .isEmpty()) {
        throw createLockRefusal("the server is a replica, on which no lock stops writes");
      }
    } catch (SQLException e) {
      checkPrivilege(e, isMariaDb ? "SLAVE MONITOR" : "REPLICATION CLIENT");
      throw e;
    }
    lockConnection = openConnection();
  }

  private void checkPrivilege(SQLException failure, String privilege) {
    if (ACCESS_DENIED.contains(failure.getErrorCode())) {
      throw createLockRefusal("user '%s' lacks the privilege %s".formatted(url.user(), privilege));
    }
  }

  @Override
  long measureDivisibleBytes(Connection connection) throws SQLException {
    return needsLock && rangeColumn != null
        ? Long.parseLong(queryTable(connection, "COALESCE(data_length, 0)").getFirst())
        : 0;
  }

  /** The server may still count the session that an earlier attempt has discarded. */
  @Override
  boolean tryPrepareReaders(boolean excludesMaintenance) {
    if (needsLock && lockConnection == null) {
      lockConnection = findConnection();
    }
    return !needsLock || lockConnection != null;
  }

  @Override
  boolean hasMaintenanceLock(Connection connection) {
    return false;
  }

  @Override
  boolean tryLockAndBegin(Duration timeout) throws SQLException {
    if (!tryLockTable(needsLock ? Objects.requireNonNull(lockConnection) : null, timeout)) {
      return false;
    }
    logPosition = readLogPosition();
    return true;
  }

  /**
   * A table or a partition that replaces another is empty for an older snapshot, and {@code WITH
   * CONSISTENT SNAPSHOT} releases the metadata locks of its session. So another session holds one
   * from before the snapshot until each reader has its own.
   */
  private boolean tryLockTable(@Nullable Connection locker, Duration timeout) throws SQLException {
    if (locker == null) {
      Connection definitionLocker = findConnection();
      if (definitionLocker == null) {
        return tryBeginByReading(readers.getFirst(), timeout);
      }
      execute(definitionLocker, "START TRANSACTION READ ONLY");
      boolean isBegun = tryLockDefinition(definitionLocker, timeout) && tryBeginReaders(timeout);
      closeConnection(definitionLocker);
      return isBegun;
    }
    if (tryLockRows(locker, timeout) && tryBeginReaders(timeout)) {
      return true;
    }
    // A late KILL may hit the next statement, upon which the connection is replaced.
    var _ = tryUnlockTable();
    return false;
  }

  /** The first read takes the snapshot under the metadata lock. It may skip many dead rows. */
  private boolean tryBeginByReading(Connection reader, Duration timeout) throws SQLException {
    execute(reader, "START TRANSACTION READ ONLY");
    if (!tryLockDefinition(reader, timeout)) {
      return false;
    }
    execute(reader, "SELECT 1 FROM " + tableName + " LIMIT 1");
    return true;
  }

  /** Reads no row, since any number of dead ones may precede the first. */
  private boolean tryBeginReaders(Duration timeout) throws SQLException {
    for (Connection reader : readers) {
      execute(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
      if (!tryLockDefinition(reader, timeout)) {
        return false;
      }
    }
    return true;
  }

  /** The server's own timeouts are whole seconds, so a reader ends the wait earlier. */
  private boolean tryLockRows(Connection locker, Duration timeout) throws SQLException {
    String lockerId = queryText(locker, "SELECT CONNECTION_ID()");
    execute(
        locker,
        "SET SESSION autocommit = 0, lock_wait_timeout = 1, wait_timeout = "
            + LOCK_EXPIRY.toSeconds());
    CompletableFuture<Boolean> isLocked = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(() -> Futures.completeWith(isLocked, () -> requestLock(locker)));
    boolean isKilled = false;
    try {
      while (!thread.join(timeout)) {
        isKilled = true;
        cancelLockRequest(lockerId);
      }
    } catch (InterruptedException e) {
      thread.interrupt();
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
    return Futures.await(isLocked) && !isKilled;
  }

  /** The server has ended the lock's session if that was idle for {@link #LOCK_EXPIRY}. */
  private void cancelLockRequest(String lockerId) throws SQLException {
    try {
      execute(readers.getFirst(), "KILL QUERY " + lockerId);
    } catch (SQLException e) {
      if (e.getErrorCode() != NO_SUCH_THREAD) {
        throw e;
      }
    }
  }

  /** The request times out behind a replacement of the table that waits for an earlier lock. */
  private boolean tryLockDefinition(Connection connection, Duration timeout) throws SQLException {
    String query =
        isMariaDb
            ? "SET STATEMENT max_statement_time = %d / 1000 FOR SELECT 1 FROM %s LIMIT 0"
                .formatted(timeout.toMillis(), tableName)
            : "SELECT /*+ MAX_EXECUTION_TIME(%d) */ 1 FROM %s LIMIT 0"
                .formatted(timeout.toMillis(), tableName);
    try {
      execute(connection, query);
      return true;
    } catch (SQLException e) {
      if (!isLockTimeout(e)) {
        throw e;
      }
      return false;
    }
  }

  private static boolean isLockTimeout(SQLException failure) {
    return STATEMENT_TIMEOUTS.contains(failure.getErrorCode())
        || Set.of(LOCK_WAIT_TIMEOUT, DEADLOCK, QUERY_INTERRUPTED).contains(failure.getErrorCode());
  }

  /** A session that has expired before the request only voids the attempt. */
  private boolean requestLock(Connection locker) {
    try {
      execute(locker, "LOCK TABLES " + tableName + " READ");
      return true;
    } catch (SQLException e) {
      checkPrivilege(e, "LOCK TABLES");
      if (!isLockTimeout(e) && !DatabaseFailures.isTransient(e)) {
        throw translateFailure(e);
      }
      return false;
    }
  }

  private @Nullable String readLogPosition() throws SQLException {
    if (!isMariaDb) {
      return findBinaryLogPosition("SHOW BINARY LOG STATUS");
    }
    List<String> values =
        showRows(
            readers.getFirst(),
            "SHOW SESSION STATUS LIKE 'binlog_snapshot_%'",
            row -> row.getString(2));
    return values.isEmpty() || values.getFirst().isEmpty() ? null : String.join(":", values);
  }

  private @Nullable String findBinaryLogPosition(String statement) throws SQLException {
    try {
      return showRows(
              readers.getFirst(), statement, row -> row.getString(1) + ":" + row.getString(2))
          .stream()
          .findFirst()
          .orElse(null);
    } catch (SQLException e) {
      if (e.getErrorCode() == PARSE_ERROR && statement.contains("BINARY")) {
        // Its name before MySQL 8.2.
        return findBinaryLogPosition("SHOW MASTER STATUS");
      } else if (ACCESS_DENIED.contains(e.getErrorCode())) {
        return null;
      }
      throw e;
    }
  }

  /** The driver never reconnects, so a reply shows that the session has kept its lock. */
  @Override
  boolean tryUnlockTable() {
    Connection locker = Objects.requireNonNull(lockConnection);
    try {
      execute(locker, "ROLLBACK");
      execute(locker, "UNLOCK TABLES");
      execute(locker, "SET SESSION wait_timeout = " + IDLE_EXPIRY.toSeconds());
      return true;
    } catch (SQLException expired) {
      abortConnection(locker);
      lockConnection = null;
      return false;
    }
  }

  /** Each reader has its snapshot already, so only the lock's connection remains to be closed. */
  @Override
  void shareSnapshot() {
    if (lockConnection != null) {
      closeConnection(lockConnection);
      lockConnection = null;
    }
  }

  @Override
  List<String> divideTable(Connection connection, int rangeCount) throws SQLException {
    if (rangeCount == 1) {
      return List.of("TRUE");
    }
    String column = Objects.requireNonNull(rangeColumn);
    List<BigInteger> limits =
        queryRows(
                connection,
                "SELECT COALESCE(MIN(%1$s), 0), COALESCE(MAX(%1$s), 0) FROM %2$s"
                    .formatted(column, tableName),
                row ->
                    List.of(
                        row.getBigDecimal(1).toBigInteger(), row.getBigDecimal(2).toBigInteger()))
            .getFirst();
    BigInteger step =
        limits.getLast().subtract(limits.getFirst()).divide(BigInteger.valueOf(rangeCount));
    return formatRanges(
        column,
        IntStream.range(1, rangeCount)
            .mapToObj(i -> limits.getFirst().add(step.multiply(BigInteger.valueOf(i))).toString())
            .toList());
  }

  @Override
  long countRows(Connection connection) throws SQLException {
    return Long.parseLong(queryText(connection, "SELECT COUNT(*) FROM " + tableName));
  }

  /** The statement ends with its connection. Closing it after a failure would read all its rows. */
  @Override
  void readRows(
      Connection connection,
      List<String> columnNames,
      String condition,
      SpoolWriter writer,
      BufferLimiter largeRows)
      throws SQLException, IOException {
    List<String> tableNames = getLayout().listNames();
    MySqlColumn[] selected =
        columnNames.stream()
            .map(name -> columns.get(tableNames.indexOf(name)))
            .toArray(MySqlColumn[]::new);
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT %s FROM %s WHERE %s"
                .formatted(
                    Arrays.stream(selected)
                        .map(MySqlColumn::expressions)
                        .collect(Collectors.joining(", ")),
                    tableName,
                    condition));
    // The driver buffers this many rows, whatever their size.
    statement.setFetchSize(1);
    MySqlRow row = new MySqlRow(statement.executeQuery());
    while (row.readRow()) {
      try (var _ = SpoolWriter.admitRow(row.data.length, largeRows)) {
        for (int i = 0; i < selected.length; i++) {
          selected[i].copyValue(row, i, writer);
        }
        writer.finishRow();
      }
    }
  }

  /** Runs a statement that not every server can prepare. */
  static <T> List<T> showRows(Connection connection, String sql, RowMapper<T> mapper)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return mapRows(statement.executeQuery(sql), mapper);
    }
  }
}
