package dev.keymine.storage.database;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The definition of one shard's table.
 *
 * @param tableName quoted, and with its schema
 * @param encoding see {@link DatabaseSource.Position#encoding}
 * @param storageIds one for the table and each partition. Two shards with a common one share rows.
 */
public record TableLayout(
    String tableName,
    @Nullable String encoding,
    List<Column> columns,
    List<String> primaryKey,
    Set<String> storageIds) {
  /**
   * A column. One that is unsupported is spooled as text, for listings.
   *
   * @param sqlType as the server names it
   * @param members null unless the column is an enum, and empty if their order is unknown
   */
  public record Column(
      String name,
      String sqlType,
      DataType type,
      @Nullable DatabaseType databaseType,
      @Nullable List<String> members,
      @Nullable String unsupportedReason,
      DatabaseSource.Match match) {

    static Column ofName(String name, String sqlType) {
      return new Column(name, sqlType, DataType.TEXT, null, null, null, DatabaseSource.Match.VALUE);
    }

    Column withType(DataType newType) {
      return new Column(name, sqlType, newType, databaseType, members, unsupportedReason, match);
    }

    Column withFamily(DatabaseType.Family family) {
      return withDatabaseType(DatabaseType.ofFamily(family));
    }

    Column withDatabaseType(DatabaseType newType) {
      return new Column(
          name,
          sqlType,
          type,
          newType,
          members,
          unsupportedReason,
          newType.collation() != null ? DatabaseSource.Match.VALUE_AND_TEXT : match);
    }

    Column withMatch(DatabaseSource.Match newMatch) {
      return new Column(name, sqlType, type, databaseType, members, unsupportedReason, newMatch);
    }

    Column withMembers(List<String> newMembers) {
      return new Column(name, sqlType, type, databaseType, newMembers, unsupportedReason, match);
    }

    /** {@code subject} is a type or a collation, with its name. */
    static Column ofUnsupported(String name, String sqlType, String subject) {
      return new Column(
          name,
          sqlType,
          DataType.TEXT,
          null,
          null,
          "the equality of its " + subject + " cannot be matched exactly",
          DatabaseSource.Match.TEXT);
    }

    /** Returns whether the spooled values of both columns compare as the database's do. */
    public boolean isComparableWith(Column other) {
      return (type.equals(other.type) || (isUnsignedInteger() && other.isUnsignedInteger()))
          && match == other.match
          && DatabaseType.haveSameEquality(databaseType, other.databaseType)
          && (members == null) == (other.members == null);
    }

    /**
     * Only {@code bigint unsigned} is {@code UINT64}; the values of the others are the same in it.
     */
    public boolean isUnsignedInteger() {
      return sqlType.matches("(tiny|small|medium|big)?int\\b.* unsigned.*");
    }

    public String describeType() {
      String detail =
          databaseType != null && databaseType.collation() != null
              ? databaseType.findDeclaration()
              : unsupportedReason;
      return detail == null ? sqlType : sqlType + " (" + detail + ")";
    }
  }

  public List<String> listNames() {
    return columns.stream().map(Column::name).toList();
  }

  public Column getColumn(String name) {
    return columns.stream().filter(column -> column.name.equals(name)).findAny().orElseThrow();
  }
}
