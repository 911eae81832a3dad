package dev.keymine.storage.database;

import dev.keymine.storage.spi.Collation;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The definition of one shard's table.
 *
 * @param tableName quoted, and with its schema
 * @param storageIds one for the table and each partition. Two shards with a common one share rows.
 */
public record TableLayout(
    String tableName, List<Column> columns, List<String> primaryKey, Set<String> storageIds) {
  /**
   * A column. One that is unsupported is spooled as text, for listings.
   *
   * @param sqlType as the server names it
   * @param declaredType see {@link TableSchema#columnTypes}
   */
  public record Column(
      String name,
      String sqlType,
      DataType type,
      @Nullable String declaredType,
      @Nullable String unsupportedReason,
      DatabaseSource.Match match) {

    Column withType(DataType newType) {
      return new Column(name, sqlType, newType, declaredType, unsupportedReason, match);
    }

    static Column ofText(String name, String sqlType, @Nullable String declaredType) {
      boolean isCollated = Collation.parseType(declaredType) != null;
      return new Column(
          name,
          sqlType,
          DataType.TEXT,
          declaredType,
          null,
          isCollated ? DatabaseSource.Match.VALUE_AND_TEXT : DatabaseSource.Match.VALUE);
    }

    Column withMatch(DatabaseSource.Match newMatch) {
      return new Column(name, sqlType, type, declaredType, unsupportedReason, newMatch);
    }

    static Column ofEnum(String name, String sqlType, List<String> members) {
      return ofText(
          name,
          sqlType,
          members.isEmpty()
              ? TableSchema.UNKNOWN_ENUM
              : members.stream()
                  .map(member -> '"' + member.replace("\"", "\"\"") + '"')
                  .collect(Collectors.joining(",", "enum:", "")));
    }

    /** {@code subject} is a type or a collation, with its name. */
    static Column ofUnsupported(String name, String sqlType, String subject) {
      return new Column(
          name,
          sqlType,
          DataType.TEXT,
          null,
          "the equality of its " + subject + " cannot be matched exactly",
          DatabaseSource.Match.TEXT);
    }

    /** Returns whether the spooled values of both columns compare as the database's do. */
    public boolean isComparableWith(Column other) {
      return type.equals(other.type)
          && match == other.match
          && (Objects.equals(declaredType, other.declaredType) || (isEnum() && other.isEnum()));
    }

    public String describeType() {
      return sqlType
          + (unsupportedReason != null
              ? " (" + unsupportedReason + ")"
              : match == DatabaseSource.Match.VALUE_AND_TEXT ? " (" + declaredType + ")" : "");
    }

    private boolean isEnum() {
      return declaredType != null && declaredType.startsWith(TableSchema.UNKNOWN_ENUM);
    }
  }

  public List<String> listNames() {
    return columns.stream().map(Column::name).toList();
  }

  public Column getColumn(String name) {
    return columns.stream().filter(column -> column.name.equals(name)).findAny().orElseThrow();
  }
}
