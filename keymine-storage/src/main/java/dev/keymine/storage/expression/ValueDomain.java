package dev.keymine.storage.expression;

import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A set of types whose values can be compared across tables. Within a domain, two values are equal
 * exactly if their canonical forms are. The canonical form of a number is its plain decimal text
 * without needless zeros, and that of a time is the number of its seconds.
 */
public enum ValueDomain {
  /** Text and binary, which are compared as bytes. */
  TEXT,
  NUMBER,
  BOOLEAN,
  /** A date is the timestamp of its midnight. */
  TIMESTAMP,
  TIME,
  UUID,
  DURATION,
  INTERVAL;

  private static final int MIN_DATE_LENGTH = "2027-1-8".length();
  private static final int UUID_LENGTH = 36;
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile("([01]\\d|2[0-3]):[0-5]\\d(:[0-5]\\d(\\.\\d{1,9})?)?Z?");

  public static ValueDomain ofType(DataType type) {
    return switch (type.kind()) {
      case NULL, TEXT, BINARY -> TEXT;
      case INT64, UINT64, DECIMAL, FLOAT, DOUBLE -> NUMBER;
      case BOOLEAN -> BOOLEAN;
      case DATE, TIMESTAMP, TIMESTAMP_UTC, WIDE_TIMESTAMP, WIDE_TIMESTAMP_UTC -> TIMESTAMP;
      case TIME, TIME_UTC -> TIME;
      case UUID -> UUID;
      case DURATION -> DURATION;
      case INTERVAL -> INTERVAL;
      case NESTED, MIXED ->
          throw new IllegalArgumentException("Values of type " + type + " are not read");
    };
  }

  /** Returns the domain in which two types are compared, or null if they are not comparable. */
  public static @Nullable ValueDomain findCommonDomain(DataType first, DataType second) {
    if (ofType(first) == ofType(second)) {
      boolean hasDate = first.kind() == DataType.Kind.DATE || second.kind() == DataType.Kind.DATE;
      return hasDate || isUtc(first) == isUtc(second) ? ofType(first) : null;
    }
    DataType text = ofType(first) == TEXT ? first : second;
    ValueDomain domain = ofType(ofType(first) == TEXT ? second : first);
    boolean parsesText = domain != DURATION && domain != INTERVAL;
    return text.kind() == DataType.Kind.NULL || (ofType(text) == TEXT && parsesText)
        ? domain
        : null;
  }

  private static boolean isUtc(DataType type) {
    return switch (type.kind()) {
      case TIME_UTC, TIMESTAMP_UTC, WIDE_TIMESTAMP_UTC -> true;
      default -> false;
    };
  }

  /**
   * Returns the canonical form of text in a domain other than {@link #TEXT}, or null if it has
   * none.
   */
  public @Nullable String convertText(byte[] data, int start, int length) {
    int first = start;
    int end = start + length;
    while (first < end && data[first] == ' ') {
      first++;
    }
    while (first < end && data[end - 1] == ' ') {
      end--;
    }
    if (first == end || !hasShape(data, first, end - first)) {
      return null;
    }
    String text = new String(data, first, end - first, StandardCharsets.ISO_8859_1);
    return switch (this) {
      case NUMBER -> convertNumber(text);
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> "1";
            case "false", "f", "0" -> "0";
            default -> null;
          };
      case TIMESTAMP -> {
        BigDecimal seconds = ValueOrder.parseEpochSeconds(text);
        yield seconds == null ? null : formatNumber(seconds);
      }
      case TIME ->
          TIME_OF_DAY.matcher(text).matches()
              ? formatNumber(
                  BigDecimal.valueOf(LocalTime.parse(text.replace("Z", "")).toNanoOfDay(), 9))
              : null;
      case UUID -> UUID_TEXT.matcher(text).matches() ? text.toLowerCase(Locale.ROOT) : null;
      case TEXT, DURATION, INTERVAL -> null;
    };
  }

  /** Rejects most other text without creating a string. */
  private boolean hasShape(byte[] data, int start, int length) {
    return switch (this) {
      case NUMBER ->
          data[start] <= '9' || (length <= "infinity".length() && "NnIi".indexOf(data[start]) >= 0);
      case BOOLEAN -> length <= "false".length();
      case TIMESTAMP -> length >= MIN_DATE_LENGTH && data[start + 4] == '-';
      case TIME -> length > 2 && data[start + 2] == ':';
      case UUID -> length == UUID_LENGTH && data[start + 8] == '-';
      case TEXT, DURATION, INTERVAL -> false;
    };
  }

  private static @Nullable String convertNumber(String text) {
    if (ValueOrder.isNumber(text)) {
      return formatNumber(new BigDecimal(text));
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> "NaN";
      case "inf", "infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      default -> null;
    };
  }

  /**
   * Returns the canonical form of a {@linkplain RawValues raw value} that is not text. Floating
   * point stands for its exact value if that is an integer below 2^64, and otherwise for the
   * shortest decimal that identifies it.
   */
  public static String convertRawValue(DataType type, byte[] value) {
    return switch (type.kind()) {
      case UUID, INTERVAL -> RawValues.formatValue(type, value);
      case FLOAT, DOUBLE -> {
        double number = ValueOrder.convertToDouble(type, value);
        if (number == Math.rint(number) && Math.abs(number) < 0x1p64) {
          yield formatNumber(new BigDecimal(number));
        }
        String text = RawValues.formatValue(type, value);
        yield Double.isFinite(number) ? formatNumber(new BigDecimal(text)) : text;
      }
      default -> formatNumber(ValueOrder.convertToNumber(type, value));
    };
  }

  /** Returns a canonical form as users read it. */
  public String formatValue(String canonical) {
    if (this == BOOLEAN) {
      return Boolean.toString(canonical.equals("1"));
    } else if (this != TIMESTAMP && this != TIME) {
      return this == DURATION ? canonical + " s" : canonical;
    }
    BigDecimal number = new BigDecimal(canonical);
    BigDecimal seconds = number.setScale(0, RoundingMode.FLOOR);
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(
            seconds.longValue(),
            number.subtract(seconds).movePointRight(9).intValue(),
            ZoneOffset.UTC);
    return this == TIME
        ? time.format(DateTimeFormatter.ISO_LOCAL_TIME)
        : time.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME).replaceFirst("T00:00:00$", "");
  }

  private static String formatNumber(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
