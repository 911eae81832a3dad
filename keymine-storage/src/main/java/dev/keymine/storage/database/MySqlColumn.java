package dev.keymine.storage.database;

import dev.keymine.storage.database.TableLayout.Column;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spool.SpoolWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a column of MySQL or MariaDB is selected and converted. Two values get the same
 * representation exactly if the server takes them for equal.
 *
 * @param expressions of the select list; with a {@code collation}, the text and its weights
 */
record MySqlColumn(
    Column column, String expressions, Encoding encoding, @Nullable MySqlCollation collation) {
  private static final Pattern TYPE =
      Pattern.compile(
          "(?<family>\\w+)(?:\\((?<precision>\\d+)(?:,(?<scale>\\d+))?\\))?.*", Pattern.DOTALL);
  private static final Pattern ENUM_MEMBER = Pattern.compile("'((?:[^']|'')*+)'");
  private static final long MICROSECONDS_PER_SECOND = 1_000_000;

  /** Temporal values are read as text, since the driver would change a zero or an invalid date. */
  private static final String AS_TEXT = "CAST(%s AS CHAR)";

  enum Encoding {
    INTEGER,
    UNSIGNED_INTEGER,
    FLOAT,
    DOUBLE,
    DECIMAL,
    DATE,
    TIME,
    UUID,
    BYTES
  }

  static List<MySqlColumn> readColumns(Connection connection, String tableName, boolean isMariaDb)
      throws SQLException {
    Map<String, Optional<MySqlCollation>> collations = new HashMap<>();
    return MySqlShard.showRows(
        connection,
        "SHOW FULL COLUMNS FROM " + tableName,
        row -> {
          Column column = Column.ofText(row.getString("Field"), row.getString("Type"), null);
          String name = row.getString("Collation");
          if (name == null || name.equals("binary")) {
            return selectValue(column);
          }
          if (!collations.containsKey(name)) {
            collations.put(
                name,
                Optional.ofNullable(MySqlCollation.probeCollation(connection, name, isMariaDb)));
          }
          return collations
              .get(name)
              .map(collation -> selectText(column, collation, isMariaDb))
              .orElseGet(() -> selectUnsupported(column, "collation " + name));
        });
  }

  private static MySqlColumn selectValue(Column column) {
    Matcher type = TYPE.matcher(column.sqlType());
    return switch (type.matches() ? type.group("family") : "") {
      case "tinyint", "smallint", "mediumint", "int" ->
          select(column, DataType.INT64, "%s", Encoding.INTEGER);
      case "year" -> select(column, DataType.INT64, "CAST(%s AS SIGNED)", Encoding.INTEGER);
      case "bigint" ->
          column.sqlType().contains("unsigned")
              ? select(column, DataType.of(Kind.UINT64), "%s", Encoding.UNSIGNED_INTEGER)
              : select(column, DataType.INT64, "%s", Encoding.INTEGER);
      case "bit" ->
          select(
              column, DataType.of(Kind.UINT64), "CAST(%s AS UNSIGNED)", Encoding.UNSIGNED_INTEGER);
      case "float" -> select(column, DataType.of(Kind.FLOAT), "%s", Encoding.FLOAT);
      case "double" -> select(column, DataType.DOUBLE, "%s", Encoding.DOUBLE);
      case "decimal" ->
          select(
              column,
              new DataType(
                  Kind.DECIMAL,
                  Integer.parseInt(type.group("precision")),
                  Integer.parseInt(type.group("scale"))),
              "%s",
              Encoding.DECIMAL);
      case "date" -> select(column, DataType.of(Kind.DATE), AS_TEXT, Encoding.DATE);
      case "datetime" ->
          select(column, DataType.ofMicroseconds(Kind.TIMESTAMP), AS_TEXT, Encoding.DATE);
      case "timestamp" ->
          select(column, DataType.ofMicroseconds(Kind.TIMESTAMP_UTC), AS_TEXT, Encoding.DATE);
      case "time" -> select(column, DataType.ofMicroseconds(Kind.DURATION), AS_TEXT, Encoding.TIME);
      case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" ->
          select(column, DataType.of(Kind.BINARY), "%s", Encoding.BYTES);
      case "uuid" -> select(column, DataType.of(Kind.UUID), AS_TEXT, Encoding.UUID);
      case "inet4", "inet6" -> select(column, DataType.TEXT, AS_TEXT, Encoding.BYTES);
      case "json" -> selectUnsupported(column, "type json");
      default ->
          select(
              Column.ofUnsupported(column.name(), column.sqlType(), "type " + column.sqlType())
                  .withMatch(DatabaseSource.Match.HEX),
              DataType.TEXT,
              "HEX(%s)",
              Encoding.BYTES);
    };
  }

  private static MySqlColumn selectText(
      Column column, MySqlCollation collation, boolean isMariaDb) {
    if (column.sqlType().startsWith("enum(")) {
      return select(
          Column.ofEnum(column.name(), column.sqlType(), parseMembers(column.sqlType())),
          DataType.TEXT,
          "%s",
          Encoding.BYTES);
    } else if (!column.sqlType().matches("((var)?char|(tiny|medium|long)?text)\\b.*")) {
      return selectUnsupported(column, "type " + column.sqlType());
    } else if (collation.isBinary()) {
      String text = collation.ignoresTrailingSpaces() ? "RTRIM(%s)" : "%s";
      // Only latin1 needs a conversion to UTF-8, which would replace the invalid bytes of ascii.
      return select(
          column,
          DataType.TEXT,
          collation.name().startsWith("latin1") ? text : "CAST(" + text + " AS BINARY)",
          Encoding.BYTES);
    }
    // The two servers may give a collation of one name different weights.
    String declaredType =
        TableSchema.COLLATION_PREFIX + collation.name() + (isMariaDb ? " of MariaDB" : "");
    String name = MySqlShard.quoteIdentifier(column.name());
    return new MySqlColumn(
        Column.ofText(column.name(), column.sqlType(), declaredType),
        name + ", WEIGHT_STRING(" + name + ")",
        Encoding.BYTES,
        collation);
  }

  /** Returns none if the server may have escaped or replaced a character, or repeats a member. */
  private static List<String> parseMembers(String sqlType) {
    List<String> members =
        ENUM_MEMBER
            .matcher(sqlType)
            .results()
            .map(member -> member.group(1).replace("''", "'"))
            .toList();
    return sqlType.contains("\\")
            || sqlType.contains("?")
            || Set.copyOf(members).size() < members.size()
        ? List.of()
        : members;
  }

  private static MySqlColumn selectUnsupported(Column column, String subject) {
    return select(
        Column.ofUnsupported(column.name(), column.sqlType(), subject),
        DataType.TEXT,
        "CONVERT(%s USING utf8mb4)",
        Encoding.BYTES);
  }

  private static MySqlColumn select(
      Column column, DataType type, String template, Encoding encoding) {
    return new MySqlColumn(
        column.withType(type),
        String.format(template, MySqlShard.quoteIdentifier(column.name())),
        encoding,
        null);
  }

  /**
   * Adds the field {@code number} of {@code row} to the column {@code index}, and returns how many
   * fields it has used.
   */
  int copyValue(ResultSet row, int number, int index, SpoolWriter writer) throws SQLException {
    boolean hasValue =
        switch (encoding) {
          case INTEGER, FLOAT, DOUBLE -> copyPrimitive(row, number, index, writer);
          case UNSIGNED_INTEGER, DECIMAL -> copyDecimal(row.getBigDecimal(number), index, writer);
          case DATE, TIME, UUID, BYTES -> copyBytes(row.getBytes(number), index, writer);
        };
    if (!hasValue) {
      writer.addNull(index);
    } else if (collation != null) {
      byte[] weights = row.getBytes(number + 1);
      if (weights == null) {
        throw new SQLException(
            "column '"
                + column.name()
                + "' has a value whose collation weights exceed max_allowed_packet");
      }
      writer.addEqualityKey(index, weights, 0, collation.measureKey(weights));
    }
    return collation == null ? 1 : 2;
  }

  private boolean copyPrimitive(ResultSet row, int number, int index, SpoolWriter writer)
      throws SQLException {
    long bits =
        switch (encoding) {
          case FLOAT -> SpoolWriter.convertFloat(row.getFloat(number));
          case DOUBLE -> SpoolWriter.convertDouble(row.getDouble(number));
          default -> row.getLong(number);
        };
    if (row.wasNull()) {
      return false;
    }
    writer.addLong(index, bits);
    return true;
  }

  private boolean copyDecimal(@Nullable BigDecimal value, int index, SpoolWriter writer) {
    if (value != null && encoding == Encoding.DECIMAL) {
      writer.addDecimal(index, value, column.type());
    } else if (value != null) {
      writer.addLong(index, value.longValue());
    }
    return value != null;
  }

  private boolean copyBytes(byte @Nullable [] value, int index, SpoolWriter writer) {
    if (value == null) {
      return false;
    }
    switch (encoding) {
      case DATE -> convertDate(value, index, writer);
      case TIME -> {
        boolean isNegative = value[0] == '-';
        long microseconds = parseClock(value, isNegative ? 1 : 0);
        writer.addLong(index, isNegative ? -microseconds : microseconds);
      }
      case UUID -> {
        byte[] bytes =
            HexFormat.of().parseHex(new String(value, StandardCharsets.US_ASCII).replace("-", ""));
        writer.addBytes(index, bytes, 0, bytes.length);
      }
      default -> writer.addBytes(index, value, 0, value.length);
    }
    return true;
  }

  /** Reads {@code YYYY-MM-DD}, which a space and a time may follow. */
  private void convertDate(byte[] text, int index, SpoolWriter writer) {
    int year = parseDigits(text, 0, 4);
    int month = parseDigits(text, 5, 7);
    int day = parseDigits(text, 8, 10);
    if (month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year))) {
      // The shards may have different numbers of fractional digits.
      writer.addSpecialValue(
          index,
          new String(text, StandardCharsets.US_ASCII).replaceFirst("\\.0*$|(\\.\\d*?)0+$", "$1"));
      return;
    }
    long epochDay = LocalDate.of(year, month, day).toEpochDay();
    writer.addLong(
        index,
        column.type().kind() == Kind.DATE
            ? epochDay
            : TimeUnit.DAYS.toMicros(epochDay) + parseClock(text, 11));
  }

  /** Returns the microseconds of {@code H:MM:SS[.FFFFFF]}. */
  private static long parseClock(byte[] text, int start) {
    int colon = start;
    while (text[colon] != ':') {
      colon++;
    }
    long seconds =
        (parseDigits(text, start, colon) * 60L + parseDigits(text, colon + 1, colon + 3)) * 60
            + parseDigits(text, colon + 4, colon + 6);
    long microseconds = 0;
    for (int i = colon + 7; i < colon + 13; i++) {
      microseconds = 10 * microseconds + (i < text.length ? text[i] - '0' : 0);
    }
    return seconds * MICROSECONDS_PER_SECOND + microseconds;
  }

  private static int parseDigits(byte[] text, int start, int end) {
    int number = 0;
    for (int i = start; i < end; i++) {
      number = 10 * number + text[i] - '0';
    }
    return number;
  }
}
