package dev.keymine.storage.database;

import dev.keymine.storage.database.TableLayout.Column;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseType;
import dev.keymine.storage.spi.DatabaseType.Family;
import dev.keymine.storage.spool.SpoolWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.Year;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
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
  private static final long MICROSECONDS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  private static final String AS_TEXT = "CAST(%s AS CHAR)";

  /** In MariaDB, a cast to BINARY and HEX give NULL for a result above max_allowed_packet. */
  private static final String AS_BYTES = "CONVERT(%s USING binary)";

  /** Reads the stored instant, so that the session can keep the server's time zone. */
  private static final String AS_MICROSECONDS = "CAST(UNIX_TIMESTAMP(%s) * 1000000 AS SIGNED)";

  enum Encoding {
    INTEGER,
    FLOAT,
    DOUBLE,
    DECIMAL,
    DATE,
    TIMESTAMP,
    TIME,
    UUID,
    BYTES,
    PADDED_TEXT,
    HEX
  }

  static List<MySqlColumn> readColumns(Connection connection, String tableName, boolean isMariaDb)
      throws SQLException {
    Map<String, Optional<MySqlCollation>> collations = new HashMap<>();
    return MySqlShard.showRows(
        connection,
        "SHOW FULL COLUMNS FROM " + tableName,
        row -> {
          Column column = Column.ofName(row.getString("Field"), row.getString("Type"));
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
      case "year" ->
          select(
              column.withFamily(Family.YEAR),
              DataType.INT64,
              "CAST(%s AS SIGNED)",
              Encoding.INTEGER);
      case "bigint" ->
          column.sqlType().contains("unsigned")
              ? select(column, DataType.of(Kind.UINT64), "%s", Encoding.INTEGER)
              : select(column, DataType.INT64, "%s", Encoding.INTEGER);
      case "bit" ->
          select(column, DataType.of(Kind.UINT64), "CAST(%s AS UNSIGNED)", Encoding.INTEGER);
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
      case "date" -> select(column, DataType.of(Kind.DATE), "%s", Encoding.DATE);
      case "datetime" ->
          select(column, DataType.ofMicroseconds(Kind.TIMESTAMP), "%s", Encoding.DATE);
      case "timestamp" ->
          select(
              column,
              DataType.ofMicroseconds(Kind.TIMESTAMP_UTC),
              AS_MICROSECONDS,
              Encoding.TIMESTAMP);
      case "time" -> select(column, DataType.ofMicroseconds(Kind.DURATION), "%s", Encoding.TIME);
      case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" ->
          select(column.withFamily(Family.TEXT), DataType.of(Kind.BINARY), "%s", Encoding.BYTES);
      case "uuid" -> select(column, DataType.of(Kind.UUID), AS_TEXT, Encoding.UUID);
      case "inet4" ->
          select(column.withFamily(Family.INET4), DataType.TEXT, AS_TEXT, Encoding.BYTES);
      case "inet6" ->
          select(column.withFamily(Family.INET6), DataType.TEXT, AS_TEXT, Encoding.BYTES);
      case "json" -> selectUnsupported(column, "type json");
      default ->
          select(
              Column.ofUnsupported(column.name(), column.sqlType(), "type " + column.sqlType())
                  .withMatch(DatabaseSource.Match.HEX),
              DataType.TEXT,
              AS_BYTES,
              Encoding.HEX);
    };
  }

  private static MySqlColumn selectText(
      Column column, MySqlCollation collation, boolean isMariaDb) {
    boolean isEnum = column.sqlType().startsWith("enum(");
    if (!isEnum && !column.sqlType().matches("((var)?char|(tiny|medium|long)?text)\\b.*")) {
      return selectUnsupported(column, "type " + column.sqlType());
    }
    Column text =
        Column.ofName(
            column.name(),
            column.sqlType() + (collation.isBinary() ? " COLLATE " + collation.name() : ""));
    if (isEnum) {
      text = text.withMembers(parseMembers(column.sqlType()));
    }
    if (collation.isBinary()) {
      // Only latin1 needs a conversion to UTF-8, which would replace the invalid bytes of ascii.
      String template = collation.name().startsWith("latin1") ? "%s" : AS_BYTES;
      return collation.ignoresTrailingSpaces()
          ? select(
              text.withFamily(Family.PADDED).withMatch(DatabaseSource.Match.VALUE_AND_TEXT),
              DataType.TEXT,
              template,
              Encoding.PADDED_TEXT)
          : select(text.withFamily(Family.TEXT), DataType.TEXT, template, Encoding.BYTES);
    }
    String name = MySqlShard.quoteIdentifier(column.name());
    return new MySqlColumn(
        text.withDatabaseType(DatabaseType.ofCollation(collation.describeKeys(isMariaDb))),
        // MySQL takes the index of an enum's member for its weights.
        name + ", " + collation.formatWeights(isEnum ? "CONCAT(" + name + ")" : name),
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

  /** Moves the next value of {@code row} to the column {@code index} of {@code writer}. */
  void copyValue(MySqlRow row, int index, SpoolWriter writer) throws SQLException {
    if (!row.readField()) {
      writer.addNull(index);
      if (collation != null) {
        var _ = row.readField();
      }
      return;
    }
    switch (encoding) {
      case INTEGER -> writer.addLong(index, row.getInteger());
      case FLOAT, DOUBLE -> writer.addLong(index, convertFloatingPoint(row));
      case DECIMAL -> copyDecimal(row, index, writer);
      case DATE -> copyDate(row, index, writer);
      case TIMESTAMP -> {
        if (row.getInteger() == 0) {
          writer.addSpecialValue(index, "0000-00-00 00:00:00");
        } else {
          writer.addLong(index, row.getInteger());
        }
      }
      case TIME -> {
        // A sign, the days, and a time of day.
        long microseconds = TimeUnit.DAYS.toMicros(row.getUnsigned(1, 4)) + convertClock(row, 5);
        writer.addLong(index, row.getUnsigned(0, 1) == 0 ? microseconds : -microseconds);
      }
      case UUID -> {
        byte[] bytes = HexFormat.of().parseHex(decodeAscii(row).replace("-", ""));
        writer.addBytes(index, bytes, 0, bytes.length);
      }
      case BYTES -> writer.addBytes(index, row.data, row.start, row.length);
      case PADDED_TEXT -> writer.addPaddedText(index, row.data, row.start, row.length);
      case HEX -> {
        String digits =
            HexFormat.of().withUpperCase().formatHex(row.data, row.start, row.start + row.length);
        writer.addBytes(index, digits.getBytes(StandardCharsets.US_ASCII), 0, digits.length());
      }
    }
    if (row.length == 0 && column.members() != null) {
      // A mode that is not strict stores an invalid member as the empty text.
      writer.markSpecial(index);
    }
    if (collation != null && !collation.copyKey(row, index, writer)) {
      writer.omitEqualityKey(index);
    }
  }

  private long convertFloatingPoint(MySqlRow row) {
    long bits = row.getUnsigned(0, row.length);
    return encoding == Encoding.FLOAT
        ? SpoolWriter.convertFloat(Float.intBitsToFloat((int) bits))
        : SpoolWriter.convertDouble(Double.longBitsToDouble(bits));
  }

  private static String decodeAscii(MySqlRow row) {
    return new String(row.data, row.start, row.length, StandardCharsets.US_ASCII);
  }

  /** A decimal is text, usually with all digits of its scale. */
  private void copyDecimal(MySqlRow row, int index, SpoolWriter writer) {
    int end = row.start + row.length;
    int scale = 0;
    long unscaled = 0;
    for (int i = row.start; i < end; i++) {
      if (row.data[i] >= '0') {
        unscaled = 10 * unscaled + row.data[i] - '0';
      } else if (row.data[i] == '.') {
        scale = end - 1 - i;
      }
    }
    if (column.type().isFixedWidth() && scale == column.type().scale()) {
      writer.addLong(index, row.data[row.start] == '-' ? -unscaled : unscaled);
    } else {
      writer.addDecimal(index, new BigDecimal(decodeAscii(row)), column.type());
    }
  }

  /** The year, the month and the day precede a time of day. Trailing zeros are omitted. */
  private void copyDate(MySqlRow row, int index, SpoolWriter writer) {
    int year = (int) row.getUnsigned(0, 2);
    int month = (int) row.getUnsigned(2, 1);
    int day = (int) row.getUnsigned(3, 1);
    long microseconds = convertClock(row, 4);
    boolean hasTime = column.type().kind() != Kind.DATE;
    if (month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year))) {
      LocalTime time = LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(microseconds));
      writer.addSpecialValue(
          index,
          String.format(Locale.ROOT, "%04d-%02d-%02d", year, month, day)
              + (hasTime ? " " + time.format(DateTimeFormatter.ISO_LOCAL_TIME) : ""));
      return;
    }
    long epochDay = LocalDate.of(year, month, day).toEpochDay();
    writer.addLong(index, hasTime ? epochDay * MICROSECONDS_PER_DAY + microseconds : epochDay);
  }

  /** Returns the microseconds of the hour, minute, second and fraction at {@code offset}. */
  private static long convertClock(MySqlRow row, int offset) {
    long minutes = row.getUnsigned(offset, 1) * 60 + row.getUnsigned(offset + 1, 1);
    return (minutes * 60 + row.getUnsigned(offset + 2, 1)) * MICROSECONDS_PER_SECOND
        + row.getUnsigned(offset + 3, 4);
  }
}
