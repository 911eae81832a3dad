package dev.keymine.storage.database;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseUrl;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Translates the failures of both drivers. One that a retry may correct is {@code
 * SHARD_UNAVAILABLE}, and any other {@code INVALID_INPUT}.
 */
public final class DatabaseFailures {
  /** The drivers have no error code for a missing or unverified TLS. */
  private static final Pattern TLS_FAILURE =
      Pattern.compile("(?i)\\bssl\\b(?! (encryption|on|off))|certificat|hostnameverifier");

  /**
   * A lost connection, but not a rejected login (08004). Then PostgreSQL's cancellation, shutdown
   * and start, idle timeout and conflict with recovery, and MySQL's KILL.
   */
  private static final Pattern TRANSIENT_STATE =
      Pattern.compile("08(?!004)...|57014|57P0[1235]|25P03|40001|70100");

  private static final int MYSQL_IDLE_TIMEOUT = 4031;
  private static final String POSTGRES_CONNECTION_LIMIT = "53300";

  /** The limit of the server, and the two of a user. */
  private static final Set<Integer> MYSQL_CONNECTION_LIMITS = Set.of(1040, 1203, 1226);

  private DatabaseFailures() {}

  /** Returns whether the server, the database or the user has no free connection. */
  public static boolean isConnectionLimit(KeymineException failure) {
    return failure.getCause() instanceof SQLException cause && isConnectionLimit(cause);
  }

  private static boolean isConnectionLimit(SQLException failure) {
    return POSTGRES_CONNECTION_LIMIT.equals(failure.getSQLState())
        || MYSQL_CONNECTION_LIMITS.contains(failure.getErrorCode());
  }

  static boolean isTransient(SQLException failure) {
    return isConnectionLimit(failure)
        || failure.getErrorCode() == MYSQL_IDLE_TIMEOUT
        || (TRANSIENT_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
            && !(failure.getCause() instanceof UnknownHostException));
  }

  static KeymineException translateFailure(DatabaseUrl url, SQLException failure) {
    return new KeymineException(
        isTransient(failure) ? ErrorCode.SHARD_UNAVAILABLE : ErrorCode.INVALID_INPUT,
        formatMessage(url, failure),
        failure);
  }

  /** As {@link #translateFailure}, with advice for a failure of TLS. */
  static KeymineException translateLoginFailure(DatabaseUrl url, SQLException failure) {
    return TLS_FAILURE.matcher(String.valueOf(failure.getMessage())).find()
        ? new KeymineException(
            ErrorCode.INVALID_INPUT,
            formatMessage(url, failure).replaceFirst("\\.?$", ". ")
                + DatabaseAccess.formatTlsAdvice(url),
            failure)
        : translateFailure(url, failure);
  }

  private static String formatMessage(DatabaseUrl url, SQLException failure) {
    return url + ": " + String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }
}
