package dev.keymine.storage.database;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spool.SpoolWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one shard: readers that share a snapshot. The order of calls is {@link
 * #openRanges}, then {@link #tryPrepareSnapshot}, {@link #tryBeginSnapshot} and {@link
 * #releaseLock} until the snapshot is kept, and then {@link #readRanges}. Only {@link #close} may
 * overlap with another call.
 */
public abstract class DatabaseShard implements AutoCloseable {
  /** The server ends a session that has held the table lock this long without a statement. */
  static final Duration LOCK_EXPIRY = Duration.ofSeconds(2);

  /** The server ends a reader's session that is idle, or accepts no data, for this long. */
  static final Duration IDLE_EXPIRY = Duration.ofSeconds(60);

  private static final Duration KEEPALIVE_INTERVAL = IDLE_EXPIRY.dividedBy(6);

  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(20);

  /** Counting the rows sends nothing until it ends. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(30);

  /** A smaller range does not repay its connection. */
  private static final long MIN_RANGE_BYTES = 8 << 20;

  final DatabaseUrl url;
  final Properties properties;
  final List<Connection> readers = new ArrayList<>();
  private final Queue<Connection> connections = new ConcurrentLinkedQueue<>();
  private @Nullable TableLayout layout;
  @Nullable String logPosition;
  boolean needsLock;
  private boolean hasLock;
  private boolean hasTransaction;

  /** Stores one range of the shard. */
  public interface SpoolTarget {
    /** Passes the file's stream to {@code writer}. */
    void storeRange(int rangeIndex, IOConsumer<OutputStream> writer) throws IOException;
  }

  /** The limiters that all shards of a worker share. */
  public record SpoolMemory(BufferLimiter writers, BufferLimiter largeRows) {}

  /** Reads one row of a result. */
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private interface Operation<T> {
    T run() throws SQLException, IOException;
  }

  DatabaseShard(DatabaseUrl url, Properties properties) {
    this.url = url;
    this.properties = properties;
  }

  /**
   * Opens the connections that a snapshot needs, and reads the table's definition. {@link
   * DatabaseFailures} has the codes of this and all later failures.
   *
   * @param needsLock whether the snapshot is taken under a table lock
   */
  public static DatabaseShard open(DatabaseUrl url, DatabaseAccess access, boolean needsLock) {
    Properties properties = access.loadProperties(url);
    DatabaseShard shard =
        switch (url.dialect()) {
          case POSTGRESQL -> new PostgresShard(url, properties);
          case MYSQL -> new MySqlShard(url, properties);
        };
    try {
      shard.layout = shard.runOperation(() -> shard.openTable(needsLock));
      return shard;
    } catch (RuntimeException e) {
      shard.close();
      throw e;
    }
  }

  private TableLayout openTable(boolean locksTable) throws SQLException {
    needsLock = locksTable;
    readers.add(openConnection());
    TableLayout described = describeTable(readers.getFirst());
    if (described.columns().isEmpty()) {
      throw createRefusal("the table has no columns");
    }
    InputErrors.checkColumnCount(url, described.columns().size());
    if (needsLock) {
      prepareLocking(readers.getFirst());
    }
    return described;
  }

  /** Adds readers for as long as the server accepts them, and returns the number of ranges. */
  public int openRanges(int maxRangeCount) {
    long rangeCount =
        Math.ceilDiv(
            runOperation(() -> measureDivisibleBytes(readers.getFirst())), MIN_RANGE_BYTES);
    Connection reader;
    while (readers.size() < Math.min(rangeCount, maxRangeCount)
        && (reader = findConnection()) != null) {
      readers.add(reader);
    }
    return readers.size();
  }

  public TableLayout getLayout() {
    return Objects.requireNonNull(layout);
  }

  /** Returns the position of the server's log at the snapshot, if the server shows it. */
  public @Nullable String findLogPosition() {
    return logPosition;
  }

  /**
   * Discards the snapshot of an earlier attempt, and does what stops no writer. Returns false if a
   * lock or a connection is not granted.
   *
   * @param excludesMaintenance whether to wait until the server has cancelled an autovacuum, and to
   *     keep another from starting until {@link #releaseLock}
   */
  public boolean tryPrepareSnapshot(boolean excludesMaintenance) {
    return runOperation(() -> {
      rollBackReaders();
      hasTransaction = true;
      return tryPrepareReaders(excludesMaintenance);
    });
  }

  /**
   * Locks the table against writers, if that is needed, and begins the snapshot. Returns false, and
   * stops no writer, if a lock is not granted within {@code lockTimeout}.
   */
  public boolean tryBeginSnapshot(Duration lockTimeout) {
    boolean isBegun = runOperation(() -> tryLockAndBegin(lockTimeout));
    hasLock = isBegun && needsLock;
    return isBegun;
  }

  /**
   * Releases the lock, and returns whether the snapshot is kept. It is void unless the server
   * confirms that it has held the lock until now.
   */
  public boolean releaseLock(boolean keepsSnapshot) {
    return runOperation(() -> {
      boolean isKept = (!hasLock || tryUnlockTable()) && keepsSnapshot;
      hasLock = false;
      if (isKept) {
        shareSnapshot();
      } else {
        rollBackReaders();
      }
      return isKept;
    });
  }

  /**
   * Returns whether another session maintains the table under a lock that blocks the table lock,
   * and no writer. Call it between attempts.
   */
  public boolean isUnderMaintenance() {
    return needsLock && runOperation(() -> hasMaintenanceLock(readers.getFirst()));
  }

  private void rollBackReaders() throws SQLException {
    if (hasTransaction) {
      for (Connection reader : readers) {
        execute(reader, "ROLLBACK");
      }
      hasTransaction = false;
    }
  }

  /**
   * Reads the ranges concurrently, as far as {@code memory} admits them, with the columns in the
   * order of {@code columnNames}.
   */
  public List<SpoolWriter.Summary> readRanges(
      List<String> columnNames, SpoolTarget target, SpoolMemory memory) {
    List<String> conditions =
        runOperation(() -> {
          if (!describeTable(readers.getFirst()).equals(layout)) {
            throw createRefusal(
                "the table's definition changed while the snapshot was taken; retry");
          }
          return divideTable(readers.getFirst(), readers.size());
        });
    AtomicLong expectedRowCount = new AtomicLong();
    List<SpoolWriter.Summary> summaries =
        Futures.mapConcurrently(
            IntStream.range(0, readers.size()).boxed().toList(),
            readers.size(),
            index ->
                runOperation(() -> {
                  Connection reader = readers.get(index);
                  reader.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
                  if (index == 0) {
                    expectedRowCount.set(countRows(reader));
                  }
                  try (var _ = awaitWriterMemory(reader, memory.writers())) {
                    return spoolRange(
                        index, columnNames, conditions.get(index), target, memory.largeRows());
                  }
                }));
    long rowCount = summaries.stream().mapToLong(SpoolWriter.Summary::rowCount).sum();
    if (rowCount != expectedRowCount.get()) {
      throw createRefusal(
          "%d rows were read, but the server counts %d; retry, since the table may have been replaced"
              .formatted(rowCount, expectedRowCount.get()));
    }
    return summaries;
  }

  /** A statement now and then keeps the server from ending the idle transaction. */
  private static BufferLimiter.Lease awaitWriterMemory(Connection reader, BufferLimiter writers)
      throws SQLException {
    BufferLimiter.Lease lease;
    while ((lease = writers.tryAcquireBytes(SpoolWriter.HEAP_BYTES, KEEPALIVE_INTERVAL)) == null) {
      execute(reader, "SELECT 1");
    }
    return lease;
  }

  private SpoolWriter.Summary spoolRange(
      int rangeIndex,
      List<String> columnNames,
      String condition,
      SpoolTarget target,
      BufferLimiter largeRows)
      throws IOException {
    List<DataType> types =
        columnNames.stream().map(name -> getLayout().getColumn(name).type()).toList();
    List<SpoolWriter.Summary> summary = new ArrayList<>();
    target.storeRange(
        rangeIndex,
        output -> {
          SpoolWriter writer = new SpoolWriter(output, types);
          try {
            readRows(readers.get(rangeIndex), columnNames, condition, writer, largeRows);
          } catch (SQLException e) {
            throw translateFailure(e);
          }
          closeConnection(readers.get(rangeIndex));
          summary.add(writer.finishSpool());
        });
    return summary.getFirst();
  }

  /** Closes the sockets, upon which the server ends the transactions and releases the locks. */
  @Override
  public void close() {
    connections.forEach(this::abortConnection);
  }

  abstract Connection connect() throws SQLException;

  /** Refuses a table of which the server has no snapshots. */
  abstract TableLayout describeTable(Connection connection) throws SQLException;

  /** Throws {@link #createLockRefusal} if the server will not grant the table lock. */
  abstract void prepareLocking(Connection connection) throws SQLException;

  /** Estimates the size of the table, or returns 0 if it must be read as one range. */
  abstract long measureDivisibleBytes(Connection connection) throws SQLException;

  /** See {@link #tryPrepareSnapshot}. It must not take the snapshot. */
  abstract boolean tryPrepareReaders(boolean excludesMaintenance) throws SQLException;

  /** See {@link #tryBeginSnapshot}. Sets {@link #logPosition}. */
  abstract boolean tryLockAndBegin(Duration timeout) throws SQLException;

  /** Returns false, and discards the connection, if the server does not confirm the release. */
  abstract boolean tryUnlockTable() throws SQLException;

  abstract boolean hasMaintenanceLock(Connection connection) throws SQLException;

  /** Gives the snapshot to each reader that lacks it. */
  abstract void shareSnapshot() throws SQLException;

  /** Returns {@code rangeCount} conditions, of which each row satisfies exactly one. */
  abstract List<String> divideTable(Connection connection, int rangeCount) throws SQLException;

  abstract long countRows(Connection connection) throws SQLException;

  abstract void readRows(
      Connection connection,
      List<String> columnNames,
      String condition,
      SpoolWriter writer,
      BufferLimiter largeRows)
      throws SQLException, IOException;

  /** Returns the conditions that divide {@code expression} at the ascending {@code bounds}. */
  static List<String> formatRanges(String expression, List<String> bounds) {
    return IntStream.rangeClosed(0, bounds.size())
        .mapToObj(i ->
            (i == 0 ? "TRUE" : expression + " >= " + bounds.get(i - 1))
                + (i == bounds.size() ? "" : " AND " + expression + " < " + bounds.get(i)))
        .toList();
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return mapRows(statement.executeQuery(), mapper);
    }
  }

  static <T> List<T> mapRows(ResultSet result, RowMapper<T> mapper) throws SQLException {
    List<T> rows = new ArrayList<>();
    try (result) {
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
    }
    return rows;
  }

  /** Returns the first column of the first row. */
  static String queryText(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return queryRows(connection, sql, row -> row.getString(1), parameters).getFirst();
  }

  KeymineException createRefusal(String cause) {
    return InputErrors.createInvalidInput(url, cause);
  }

  KeymineException createLockRefusal(String cause) {
    return createRefusal(
        cause
            + ", so the shards cannot be read at one point in time. --consistency per-shard accepts one snapshot for each shard, in which a row that moves between shards may be missing or repeated");
  }

  Connection openConnection() throws SQLException {
    Connection connection;
    try {
      connection = connect();
    } catch (SQLException e) {
      Futures.throwIfInterrupted();
      throw DatabaseFailures.translateLoginFailure(url, e);
    }
    connections.add(connection);
    connection.setNetworkTimeout(Runnable::run, (int) STATEMENT_TIMEOUT.toMillis());
    configureSession(connection);
    return connection;
  }

  /** Returns null if the server has no free connection for the user. */
  @Nullable Connection findConnection() {
    try {
      return runOperation(this::openConnection);
    } catch (KeymineException e) {
      if (DatabaseFailures.isConnectionLimit(e)) {
        return null;
      }
      throw e;
    }
  }

  abstract void configureSession(Connection connection) throws SQLException;

  /** Logs out, so that the server does not log a lost connection. */
  void closeConnection(Connection connection) {
    try {
      connection.close();
      connections.remove(connection);
    } catch (SQLException e) {
      abortConnection(connection);
    }
  }

  void abortConnection(Connection connection) {
    connections.remove(connection);
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      System.getLogger(DatabaseShard.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "Cannot close a connection to " + url + ": " + e.getMessage());
    }
  }

  private <T> T runOperation(Operation<T> operation) {
    try {
      return operation.run();
    } catch (SQLException e) {
      throw translateFailure(e);
    } catch (IOException e) {
      Futures.throwIfInterrupted();
      throw new KeymineException(
          ErrorCode.DISK_FULL, "Cannot spool " + url + ": " + KeymineException.describeCause(e), e);
    }
  }

  KeymineException translateFailure(SQLException failure) {
    Futures.throwIfInterrupted();
    return DatabaseFailures.translateFailure(url, failure);
  }
}
