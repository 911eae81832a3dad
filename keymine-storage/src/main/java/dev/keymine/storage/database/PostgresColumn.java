package dev.keymine.storage.database;

import dev.keymine.common.BigEndian;
import dev.keymine.storage.database.TableLayout.Column;
import dev.keymine.storage.spi.Collation;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DataType.Kind;
import dev.keymine.storage.spi.DatabaseType;
import dev.keymine.storage.spi.DatabaseType.Family;
import dev.keymine.storage.spool.SpoolWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a PostgreSQL column is selected, and converted from the binary form of COPY. Two values get
 * the same representation exactly if GROUP BY has them in one group.
 *
 * @param expressions of the select list; two for {@link Encoding#KEYED_TEXT}
 * @param charset null unless the worker converts the column's text
 * @param labelsByHash in UTF-8; empty except for {@link Encoding#ENUM_HASH}
 */
@SuppressWarnings("ByteBufferBackingArray") // Each row wraps a whole array.
record PostgresColumn(
    Column column,
    List<String> expressions,
    Encoding encoding,
    @Nullable PostgresCharset charset,
    Map<Long, byte[]> labelsByHash) {

  private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  /** PostgreSQL counts from 2000-01-01. */
  private static final long EPOCH_DAY = 10_957;

  private static final int DAYS_PER_MONTH = 30;
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_NAN = 0xC000;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  /** In other encodings, different characters have the same conversion to UTF-8. */
  private static final Pattern EXACT_ENCODINGS =
      Pattern.compile("UTF8|SQL_ASCII|(LATIN|WIN|ISO_8859_|KOI8).*");

  /** Resolves each domain to its base type. */
  private static final String COLUMNS_QUERY =
      """
      WITH RECURSIVE attribute(number, name, collation_oid, type_oid, modifier) AS (
        SELECT attnum, attname, attcollation, atttypid, atttypmod FROM pg_attribute
        WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT number, name, collation_oid, typbasetype, typtypmod FROM attribute
        JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
      SELECT name, format_type(type_oid, modifier) AS sql_type, modifier,
        CASE WHEN typtype = 'e' THEN 'enum'
          WHEN typnamespace = 'pg_catalog'::regnamespace THEN typname
          WHEN typname = 'citext' AND EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
            WHERE objid = type_oid AND deptype = 'e' AND extname = 'citext') THEN 'citext'
          ELSE '' END AS family,
        (SELECT collname FROM pg_collation WHERE oid = collation_oid AND NOT collisdeterministic) AS inexact_collation,
        ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = type_oid ORDER BY enumsortorder) AS members,
        ARRAY(SELECT hashoidextended(e.oid, 0) FROM pg_enum e WHERE enumtypid = type_oid ORDER BY enumsortorder) AS member_hashes,
        lower('ABCDEFGHIJKLMNOPQRSTUVWXYZ' COLLATE "default") = 'abcdefghijklmnopqrstuvwxyz' AS folds_ascii,
        (SELECT coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale', datctype::text)
          FROM pg_database d WHERE datname = current_database()) AS locale
      FROM attribute JOIN pg_type ON oid = type_oid WHERE typtype <> 'd' ORDER BY number
      """;

  enum Encoding {
    INTEGER,
    FLOAT,
    DOUBLE,
    NUMERIC,
    NUMERIC_TEXT,
    DATE,
    TIMESTAMP,
    INTERVAL,
    /** Its least and greatest fields stand for the infinities. */
    UNBOUNDED_INTERVAL,
    BYTES,
    /** The hash of the member's OID, which no cast returns. */
    ENUM_HASH,
    /** The text, and then its equality key. */
    KEYED_TEXT
  }

  static List<PostgresColumn> readColumns(
      Connection connection, long tableOid, String serverEncoding) throws SQLException {
    PostgresCharset charset = PostgresCharset.findCharset(serverEncoding);
    Encoding intervalEncoding =
        connection.getMetaData().getDatabaseMajorVersion() >= PostgresShard.VERSION_17
            ? Encoding.UNBOUNDED_INTERVAL
            : Encoding.INTERVAL;
    return DatabaseShard.queryRows(
        connection,
        COLUMNS_QUERY,
        row -> describeColumn(row, serverEncoding, intervalEncoding).withCharset(charset),
        tableOid);
  }

  /** A conversion to {@code SQL_ASCII} returns the stored bytes. */
  private PostgresColumn withCharset(@Nullable PostgresCharset newCharset) {
    return newCharset == null || !column.type().equals(DataType.TEXT)
        ? this
        : new PostgresColumn(
            column,
            encoding == Encoding.ENUM_HASH
                ? expressions
                : expressions.stream()
                    .map(text -> "pg_catalog.convert_to(" + text + ", 'SQL_ASCII')")
                    .toList(),
            encoding,
            newCharset,
            labelsByHash);
  }

  private static PostgresColumn describeColumn(
      ResultSet row, String serverEncoding, Encoding intervalEncoding) throws SQLException {
    String name = row.getString("name");
    String sqlType = row.getString("sql_type");
    Column text = Column.ofName(name, sqlType);
    String family = row.getString("family");
    if (row.getString("inexact_collation") != null) {
      return selectAsText(
          Column.ofUnsupported(
              name, sqlType, "nondeterministic collation " + row.getString("inexact_collation")));
    }
    if (Set.of("text", "varchar", "name", "bpchar", "citext", "enum").contains(family)
        && !EXACT_ENCODINGS.matcher(serverEncoding).matches()) {
      return selectAsText(Column.ofUnsupported(name, sqlType, "encoding " + serverEncoding));
    }
    return switch (family) {
      case "bool" -> select(text, DataType.of(Kind.BOOLEAN), "%s", Encoding.INTEGER);
      case "int2", "int4", "int8" -> select(text, DataType.INT64, "%s", Encoding.INTEGER);
      case "oid" -> select(text, DataType.INT64, "%s::int8", Encoding.INTEGER);
      case "float4" -> select(text, DataType.of(Kind.FLOAT), "%s", Encoding.FLOAT);
      case "float8" -> select(text, DataType.DOUBLE, "%s", Encoding.DOUBLE);
      case "numeric" -> selectNumeric(text, row.getInt("modifier"));
      case "money" -> selectNumeric(text, -1);
      case "date" -> select(text, DataType.of(Kind.DATE), "%s", Encoding.DATE);
      case "time" -> select(text, DataType.ofMicroseconds(Kind.TIME), "%s", Encoding.INTEGER);
      case "timestamp" ->
          select(text, DataType.ofMicroseconds(Kind.TIMESTAMP), "%s", Encoding.TIMESTAMP);
      case "timestamptz" ->
          select(text, DataType.ofMicroseconds(Kind.TIMESTAMP_UTC), "%s", Encoding.TIMESTAMP);
      case "interval" ->
          select(text, DataType.ofMicroseconds(Kind.DURATION), "%s", intervalEncoding);
      case "uuid" -> select(text, DataType.of(Kind.UUID), "%s", Encoding.BYTES);
      case "bytea" ->
          select(text.withFamily(Family.BYTEA), DataType.of(Kind.BINARY), "%s", Encoding.BYTES);
      // Each value has one text. The cast removes the padding of char(n), and keeps the zone of
      // timetz.
      case "text", "name", "char" -> selectAsText(text.withFamily(Family.TEXT));
      case "varchar" -> selectAsText(text.withFamily(Family.VARYING));
      case "bpchar" -> selectAsText(text.withFamily(Family.PADDED));
      case "timetz" -> selectAsText(text.withFamily(Family.TIMETZ));
      case "inet", "cidr" -> selectAsText(text.withFamily(Family.NETWORK));
      case "macaddr" -> selectAsText(text.withFamily(Family.MACADDR));
      case "macaddr8" -> selectAsText(text.withFamily(Family.MACADDR8));
      case "bit", "varbit" -> selectAsText(text.withFamily(Family.BITS));
      case "enum" ->
          selectEnum(
              text.withFamily(Family.TEXT),
              List.of((String[]) row.getArray("members").getArray()),
              List.of((Long[]) row.getArray("member_hashes").getArray()));
      case "citext" ->
          select(
              text.withDatabaseType(
                  DatabaseType.ofCollation(
                      new Collation(
                          "citext in " + row.getString("locale"),
                          row.getBoolean("folds_ascii"),
                          /* trimsKeys= */ false))),
              DataType.TEXT,
              "%s::text;pg_catalog.lower(%s::text COLLATE \"default\")",
              Encoding.KEYED_TEXT);
      default -> selectAsText(Column.ofUnsupported(name, sqlType, "type " + sqlType));
    };
  }

  /**
   * The server's text of an enum is its latest label, or the result of a user's cast, whereas
   * {@code labels} are those of the snapshot. CASE converts a domain to its base type.
   */
  private static PostgresColumn selectEnum(Column text, List<String> labels, List<Long> hashes) {
    Map<Long, byte[]> labelsByHash = new HashMap<>();
    for (int i = 0; i < labels.size(); i++) {
      labelsByHash.put(hashes.get(i), labels.get(i).getBytes(StandardCharsets.UTF_8));
    }
    if (labelsByHash.size() < labels.size()) {
      return selectAsText(
          Column.ofUnsupported(text.name(), text.sqlType(), "type " + text.sqlType()));
    }
    String expression =
        "pg_catalog.hashenumextended(CASE WHEN TRUE THEN %s END, 0)"
            .formatted(PostgresShard.quoteIdentifier(text.name()));
    return new PostgresColumn(
        text.withMembers(labels), List.of(expression), Encoding.ENUM_HASH, null, labelsByHash);
  }

  /** Without a fixed scale, a number is its text without trailing zeros. */
  private static PostgresColumn selectNumeric(Column text, int modifier) {
    int precision = (modifier - Integer.BYTES) >> 16;
    // A negative scale has a high bit, and so exceeds the precision.
    int scale = (modifier - Integer.BYTES) & 0xffff;
    if (modifier < 0 || scale > precision) {
      return select(
          text.withDatabaseType(DatabaseType.ofValues("decimal")),
          DataType.TEXT,
          "pg_catalog.trim_scale(%s::numeric)::text",
          Encoding.BYTES);
    }
    DataType type = new DataType(Kind.DECIMAL, precision, scale);
    return type.isFixedWidth()
        ? select(text, type, "%s", Encoding.NUMERIC)
        : select(text, type, "%s::text", Encoding.NUMERIC_TEXT);
  }

  private static PostgresColumn selectAsText(Column column) {
    return select(column, DataType.TEXT, "%s::text", Encoding.BYTES);
  }

  /** {@code templates} has a semicolon between two expressions. */
  private static PostgresColumn select(
      Column column, DataType type, String templates, Encoding encoding) {
    return new PostgresColumn(
        column.withType(type),
        Arrays.stream(templates.split(";", -1))
            .map(template -> String.format(template, PostgresShard.quoteIdentifier(column.name())))
            .toList(),
        encoding,
        null,
        Map.of());
  }

  /** Moves the next value of {@code row} to the column {@code index} of {@code writer}. */
  void copyValue(ByteBuffer row, int index, SpoolWriter writer) {
    int length = row.getInt();
    int start = row.position();
    if (length < 0) {
      writer.addNull(index);
    } else {
      row.position(start + length);
      convertValue(row, start, length, index, writer);
    }
    if (encoding == Encoding.KEYED_TEXT && (length = row.getInt()) >= 0) {
      ByteBuffer key = decodeBytes(row, row.position(), length);
      writer.addEqualityKey(index, key.array(), key.position(), key.remaining());
      row.position(row.position() + length);
    }
  }

  private void convertValue(ByteBuffer row, int start, int length, int index, SpoolWriter writer) {
    switch (encoding) {
      case INTEGER ->
          writer.addLong(
              index,
              switch (length) {
                case Long.BYTES -> BigEndian.getLong(row.array(), start);
                case Integer.BYTES -> BigEndian.getInt(row.array(), start);
                case Short.BYTES -> row.getShort(start);
                default -> row.get(start);
              });
      case FLOAT -> writer.addLong(index, SpoolWriter.convertFloat(row.getFloat(start)));
      case DOUBLE -> writer.addLong(index, SpoolWriter.convertDouble(row.getDouble(start)));
      case NUMERIC -> convertNumeric(row, start, index, writer);
      case NUMERIC_TEXT -> {
        String text = new String(row.array(), start, length, StandardCharsets.US_ASCII);
        if (text.equals("NaN")) {
          writer.addSpecialValue(index, text);
        } else {
          writer.addDecimal(index, new BigDecimal(text), column.type());
        }
      }
      case DATE -> {
        int days = BigEndian.getInt(row.array(), start);
        if (days == Integer.MAX_VALUE || days == Integer.MIN_VALUE) {
          writer.addSpecialValue(index, formatInfinity(days));
        } else {
          writer.addLong(index, days + EPOCH_DAY);
        }
      }
      case TIMESTAMP -> convertTimestamp(BigEndian.getLong(row.array(), start), index, writer);
      case INTERVAL, UNBOUNDED_INTERVAL -> convertInterval(row, start, index, writer);
      case BYTES, KEYED_TEXT -> {
        ByteBuffer value = decodeBytes(row, start, length);
        addBytes(value.array(), value.position(), value.remaining(), index, writer);
      }
      case ENUM_HASH -> {
        byte[] label =
            Objects.requireNonNull(labelsByHash.get(BigEndian.getLong(row.array(), start)));
        addBytes(label, 0, label.length, index, writer);
      }
    }
  }

  private void addBytes(byte[] source, int start, int length, int index, SpoolWriter writer) {
    writer.addBytes(index, source, start, length);
    if (charset != null && charset.isUndeclared()) {
      writer.markUndeclaredText(index, source, start, length);
    }
  }

  private ByteBuffer decodeBytes(ByteBuffer row, int start, int length) {
    return charset == null
        ? ByteBuffer.wrap(row.array(), start, length)
        : charset.convertText(row.array(), start, length);
  }

  /** The digits have the base 10,000, and the weight is the exponent of the first. */
  private void convertNumeric(ByteBuffer row, int start, int index, SpoolWriter writer) {
    int digitCount = row.getShort(start);
    int exponent = 4 * row.getShort(start + 2) + column.type().scale();
    int sign = Short.toUnsignedInt(row.getShort(start + 4));
    if (sign == NUMERIC_NAN) {
      writer.addSpecialValue(index, "NaN");
      return;
    }
    long unscaled = 0;
    for (int i = 0; i < digitCount; i++, exponent -= 4) {
      long digit = row.getShort(start + 8 + 2 * i);
      unscaled +=
          exponent >= 0 ? digit * POWERS_OF_TEN[exponent] : digit / POWERS_OF_TEN[-exponent];
    }
    writer.addLong(index, sign == NUMERIC_NEGATIVE ? -unscaled : unscaled);
  }

  private static void convertTimestamp(long microseconds, int index, SpoolWriter writer) {
    long epochMicroseconds = EPOCH_DAY * MICROSECONDS_PER_DAY;
    if (microseconds == Long.MAX_VALUE || microseconds == Long.MIN_VALUE) {
      writer.addSpecialValue(index, formatInfinity(microseconds));
    } else if (microseconds > Long.MAX_VALUE - epochMicroseconds) {
      writer.addSpecialValue(
          index,
          LocalDate.ofEpochDay(EPOCH_DAY)
              .atStartOfDay()
              .plus(microseconds, ChronoUnit.MICROS)
              .toString());
    } else {
      writer.addLong(index, microseconds + epochMicroseconds);
    }
  }

  /** Intervals are compared with months of 30 days, and days of 24 hours. */
  private void convertInterval(ByteBuffer row, int start, int index, SpoolWriter writer) {
    long time = BigEndian.getLong(row.array(), start);
    int days = row.getInt(start + Long.BYTES);
    int months = row.getInt(start + Long.BYTES + Integer.BYTES);
    if (encoding == Encoding.UNBOUNDED_INTERVAL
        && days == months
        && ((time == Long.MAX_VALUE && days == Integer.MAX_VALUE)
            || (time == Long.MIN_VALUE && days == Integer.MIN_VALUE))) {
      writer.addSpecialValue(index, formatInfinity(time));
      return;
    }
    BigInteger microseconds =
        BigInteger.valueOf((long) months * DAYS_PER_MONTH + days)
            .multiply(BigInteger.valueOf(MICROSECONDS_PER_DAY))
            .add(BigInteger.valueOf(time));
    if (microseconds.bitLength() < Long.SIZE) {
      writer.addLong(index, microseconds.longValue());
    } else {
      writer.addSpecialValue(
          index, new BigDecimal(microseconds, DataType.MICROSECOND_SCALE).toPlainString() + " s");
    }
  }

  private static String formatInfinity(long sign) {
    return sign > 0 ? "infinity" : "-infinity";
  }
}
