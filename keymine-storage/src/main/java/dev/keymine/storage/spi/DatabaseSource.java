package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a snapshot was read from a database.
 *
 * @param spoolId with a dot and the index of a snapshot's shard, the id of that shard's spool
 * @param primaryKey the columns of the primary key, or none unless all shards have the same
 * @param columns by schema index
 */
public record DatabaseSource(
    String spoolId,
    Consistency consistency,
    List<Position> positions,
    List<String> primaryKey,
    List<ColumnForm> columns) {

  /** What the rows of different shards have in common. */
  public enum Consistency {
    /** They are of one point in time. */
    GLOBAL,
    /** Each shard has its own point in time. */
    PER_SHARD
  }

  /**
   * The state of one database shard that was read.
   *
   * @param shard a {@link DatabaseUrl} without the user
   * @param tableName quoted, and with its schema
   * @param logPosition null if the server has no log, or does not show it to the user
   * @param encoding that of a PostgreSQL database; null for MySQL, and in a snapshot of 0.5.0
   */
  public record Position(
      String shard, String tableName, @Nullable String logPosition, @Nullable String encoding) {
    /** The encoding whose text is spooled in its stored bytes, which need not be UTF-8. */
    public static final String UNDECLARED_ENCODING = "SQL_ASCII";

    /** A byte without a character in its encoding is spooled as this code point plus its value. */
    public static final int UNASSIGNED_BYTE_OFFSET = 0xf700;
  }

  /**
   * How a spooled value is compared with the one in the database.
   *
   * @param kind of the values other than special ones
   */
  public record ColumnForm(DataType.Kind kind, Match match) {}

  /** What shows that a value is unchanged. */
  public enum Match {
    /** The type's equality. */
    VALUE,
    /** That and the text, since the collation ignores some differences. */
    VALUE_AND_TEXT,
    /** The text, since the type may have no equality. */
    TEXT,
    /** The hexadecimal digits of the bytes. */
    HEX
  }

  /** Returns the id of the spool of the snapshot's shard with {@code shardIndex}. */
  public static String formatSpoolId(String spoolId, int shardIndex) {
    return spoolId + "." + shardIndex;
  }
}
