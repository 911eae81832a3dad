package dev.keymine.client.format;

import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import dev.keymine.storage.spi.DatabaseSource.ColumnForm;
import dev.keymine.storage.spi.DatabaseSource.Match;
import dev.keymine.storage.spi.DatabaseSource.Position;
import dev.keymine.storage.spi.DatabaseUrl;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the condition that a database column still has a spooled value. Literals are ASCII.
 *
 * @param encoding see {@link Position#encoding}
 */
record SqlConditions(DatabaseUrl.Dialect dialect, @Nullable String encoding) {
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final BigDecimal SECONDS_PER_MONTH = BigDecimal.valueOf(30 * 86_400);
  private static final Pattern QUOTED_NAME = Pattern.compile("(?:\"[^\"]*+\")++");
  private static final Pattern YEAR = Pattern.compile("([+-]?\\d+)(-.*)");

  /**
   * Returns the operand of {@link #formatEquality} for a column of the table {@code alias}. No
   * operator of PostgreSQL accepts a domain over an enum, which is spooled as text. CASE converts
   * it to its base type, and the planner removes the CASE before it chooses an index.
   */
  String formatColumn(String alias, String name, ColumnForm form) {
    String column = alias + "." + escapeNames(dialect.quoteIdentifier(name));
    return dialect == DatabaseUrl.Dialect.POSTGRESQL
            && form.kind() == Kind.TEXT
            && form.match() == Match.VALUE
        ? "CASE WHEN TRUE THEN " + column + " END"
        : column;
  }

  /**
   * Writes the quoted names of {@code text} in ASCII, unless the database stores them in UTF-8. By
   * default, a client's statements are read in the database's encoding.
   */
  String escapeNames(String text) {
    return encoding == null
            || encoding.equals("UTF8")
            || encoding.equals(Position.UNDECLARED_ENCODING)
        ? text
        : QUOTED_NAME
            .matcher(text)
            .replaceAll(name -> Matcher.quoteReplacement(escapeName(name.group())));
  }

  private static String escapeName(String name) {
    return isPlain(name)
        ? name
        : name.codePoints()
            .mapToObj(Character::toString)
            .map(character ->
                isPlain(character) ? character : "\\+%06X".formatted(character.codePointAt(0)))
            .collect(Collectors.joining("", "U&", ""));
  }

  /**
   * Returns the condition for a raw {@code value} of {@code type}, which is text if the column has
   * special values.
   *
   * @param isKey whether an index of the column should be used
   */
  String formatEquality(
      String column, ColumnForm form, boolean isKey, DataType type, byte @Nullable [] value) {
    boolean isPostgres = dialect == DatabaseUrl.Dialect.POSTGRESQL;
    if (value == null) {
      // In PostgreSQL, a record of NULLs IS NULL too. In MySQL, so does a zero date.
      return isPostgres ? column + " IS NOT DISTINCT FROM NULL" : column + " <=> NULL";
    }
    List<String> conditions = new ArrayList<>();
    if (isKey || form.match() == Match.VALUE || form.match() == Match.VALUE_AND_TEXT) {
      conditions.add(
          isPostgres
              ? column + " = " + formatPostgresValue(form.kind(), type, value)
              : formatMySqlEquality(column, form.kind(), type, value));
    }
    if (form.match() != Match.VALUE) {
      conditions.add(
          isPostgres
              ? formatPostgresText(
                  column, form.match(), formatPostgresValue(Kind.TEXT, type, value))
              : String.format(
                  form.match() == Match.HEX
                      ? "CAST(HEX(%s) AS BINARY) = %s"
                      : "CAST(CONVERT(%s USING utf8mb4) AS BINARY) = %s",
                  column,
                  formatMySqlText(value)));
    }
    return String.join(" AND ", conditions);
  }

  /**
   * The text of an unsupported type may depend on the session, as on its time zone. CASE gives the
   * literal the column's type, so that the same session formats both.
   */
  private static String formatPostgresText(String column, Match match, String literal) {
    return column
        + "::text COLLATE \"C\" = "
        + (match == Match.TEXT
            ? "(CASE WHEN FALSE THEN %s ELSE %s END)::text".formatted(column, literal)
            : literal);
  }

  /** The literal has no type, so the server reads it as that of the column. */
  private String formatPostgresValue(Kind kind, DataType type, byte[] value) {
    String text =
        switch (kind) {
          case BINARY -> "\\x" + HexFormat.of().formatHex(value);
          case DATE, TIMESTAMP -> convertYear(RawValues.formatValue(type, value));
          // The text of an instant beyond the range of the spooled type has no zone.
          case TIMESTAMP_UTC ->
              convertYear(RawValues.formatValue(type, value).replaceFirst("(?<=\\d)$", "Z"));
          case DURATION -> convertInterval(RawValues.formatValue(type, value));
          default ->
              kind == Kind.TEXT && Position.UNDECLARED_ENCODING.equals(encoding)
                  ? new String(value, StandardCharsets.ISO_8859_1)
                  : RawValues.formatValue(type, value);
        };
    if (isPlain(text)) {
      return "'" + text.replace("'", "''") + "'";
    }
    return text.codePoints()
        .mapToObj(point ->
            point == '\'' || point == '\\'
                ? Character.toString(point).repeat(2)
                : point >= ' ' && point <= '~' ? Character.toString(point) : formatEscape(point))
        .collect(Collectors.joining("", "E'", "'"));
  }

  /** The server refuses the escape of a character that its encoding lacks. */
  private String formatEscape(int point) {
    int storedByte = point & 0xff;
    boolean isByte =
        Position.UNDECLARED_ENCODING.equals(encoding)
            || (encoding != null
                && !encoding.equals("UTF8")
                && point == Position.UNASSIGNED_BYTE_OFFSET + storedByte);
    return isByte ? "\\x%02X".formatted(storedByte) : "\\U%08X".formatted(point);
  }

  /** The months, the days and the seconds of an interval are limited, and 30 days equal a month. */
  private static String convertInterval(String text) {
    if (text.endsWith("infinity")) {
      return text;
    }
    BigDecimal seconds = new BigDecimal(text.replace(" s", ""));
    int months = countUnits(seconds, SECONDS_PER_MONTH);
    seconds = seconds.subtract(SECONDS_PER_MONTH.multiply(BigDecimal.valueOf(months)));
    int days = countUnits(seconds, SECONDS_PER_DAY);
    seconds = seconds.subtract(SECONDS_PER_DAY.multiply(BigDecimal.valueOf(days)));
    return months == 0
        ? text
        : String.format(Locale.ROOT, "%d months %+d days %+f s", months, days, seconds);
  }

  private static int countUnits(BigDecimal seconds, BigDecimal unitSeconds) {
    return Math.clamp(
        seconds.divideToIntegralValue(unitSeconds).longValue(),
        Integer.MIN_VALUE,
        Integer.MAX_VALUE);
  }

  /** The year 0 of ISO 8601 is 1 BC. */
  private static String convertYear(String text) {
    Matcher parts = YEAR.matcher(text);
    if (!parts.matches()) {
      return text;
    }
    int year = Integer.parseInt(parts.group(1));
    return String.format(
        Locale.ROOT, "%04d%s%s", year > 0 ? year : 1 - year, parts.group(2), year > 0 ? "" : " BC");
  }

  private static String formatMySqlEquality(String column, Kind kind, DataType type, byte[] value) {
    String text = RawValues.formatValue(type, value);
    // A strict mode refuses the literal of an invalid date, and not its digits.
    boolean hasInvalidDates = type.kind() != kind;
    if (kind == Kind.TIMESTAMP_UTC && text.endsWith("Z")) {
      Instant instant = Instant.parse(text);
      return String.format(
          Locale.ROOT,
          "UNIX_TIMESTAMP(%s) = %d.%06d",
          column,
          instant.getEpochSecond(),
          instant.getNano() / 1000);
    } else if (hasInvalidDates) {
      return column + " + 0 = " + text.replaceAll("[^\\d.]", "");
    }
    return column
        + " = "
        + switch (kind) {
          case INT64, UINT64, DECIMAL -> text;
          // The server widens a float to a double, and takes only a number with an exponent for
          // one.
          case FLOAT -> formatMySqlDouble(Float.parseFloat(text));
          case DOUBLE -> formatMySqlDouble(Double.parseDouble(text));
          case DURATION -> "SEC_TO_TIME(" + text.replace(" s", "") + ")";
          case BINARY -> "X'" + HexFormat.of().formatHex(value) + "'";
          case TEXT -> formatMySqlText(value);
          default -> "'" + text + "'";
        };
  }

  private static String formatMySqlDouble(double value) {
    String text = Double.toString(value);
    return text.contains("E") ? text : text + "E0";
  }

  private static String formatMySqlText(byte[] value) {
    String text = new String(value, StandardCharsets.ISO_8859_1);
    return isPlain(text)
        ? "'" + text.replace("'", "''") + "'"
        : "_utf8mb4 X'" + HexFormat.of().formatHex(value) + "'";
  }

  /** The meaning of a backslash depends on the session. */
  private static boolean isPlain(String text) {
    return text.chars().allMatch(unit -> unit >= ' ' && unit <= '~' && unit != '\\');
  }
}
