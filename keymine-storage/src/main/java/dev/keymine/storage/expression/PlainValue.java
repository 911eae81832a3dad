package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text that has an order without a declared type: a plain number, a boolean, or a month, date or
 * time in the extended format of ISO 8601.
 *
 * @param number the number itself; for a time, its seconds, in UTC if it has a zone
 */
record PlainValue(ValueDomain domain, BigDecimal number) {
  private static final int MAX_NUMBER_LENGTH = 2000;
  private static final int MAX_EXPONENT_LENGTH = 3;

  /** A space may precede the zone, as BigQuery, Snowflake and SQL Server export it. */
  private static final String TIME =
      "(?<hour>\\d\\d?)(?::(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?)?"
          + "(?: ?(?<zone>Z|UTC|GMT|[+-]\\d\\d(?::?\\d\\d){0,2}))?";

  private static final Pattern TIMESTAMP =
      Pattern.compile("(\\d{4})-(\\d\\d?)-(\\d\\d?)(?:[T ](?!\\d\\d?-)" + TIME + ")?");

  /** Excludes {@code 09:00-10:00}, which is more often a range than a time with an offset. */
  private static final Pattern TIME_OF_DAY = Pattern.compile("(?=\\d\\d:\\d\\d(?! ?-))" + TIME);

  private static final Pattern MONTH = Pattern.compile("\\d{4}-(?:0[1-9]|1[0-2])");

  /** Returns null for any other {@code text}. */
  static @Nullable PlainValue parseText(String text) {
    BigDecimal number = parseNumber(text);
    if (number != null) {
      return new PlainValue(ValueDomain.NUMBER, number);
    }
    if (text.length() == "2027-01".length() && MONTH.matcher(text).matches()) {
      YearMonth month = YearMonth.parse(text);
      return new PlainValue(ValueDomain.MONTH, BigDecimal.valueOf(month.atDay(1).toEpochDay()));
    }
    number = parseBoolean(text);
    return number != null ? new PlainValue(ValueDomain.BOOLEAN, number) : parseTime(text);
  }

  private static @Nullable BigDecimal parseBoolean(String text) {
    if (text.equalsIgnoreCase("true")) {
      return BigDecimal.ONE;
    }
    return text.equalsIgnoreCase("false") ? BigDecimal.ZERO : null;
  }

  /** Returns the number of {@code text} if it is a value of {@code domain}, and otherwise null. */
  static @Nullable BigDecimal parseInDomain(ValueDomain domain, String text) {
    if (domain == ValueDomain.NUMBER) {
      return parseNumber(text);
    }
    PlainValue value = parseText(text);
    return value == null || value.domain != domain ? null : value.number;
  }

  /** Parses ASCII digits with an optional sign, point and exponent; returns null for other text. */
  static @Nullable BigDecimal parseNumber(String text) {
    int start = skipSign(text, 0);
    int end = skipDigits(text, start);
    int digitCount = end - start;
    if (text.startsWith(".", end)) {
      start = end + 1;
      end = skipDigits(text, start);
      digitCount += end - start;
    }
    if (text.startsWith("e", end) || text.startsWith("E", end)) {
      start = skipSign(text, end + 1);
      end = skipDigits(text, start);
      if (end == start || end - start > MAX_EXPONENT_LENGTH) {
        return null;
      }
    }
    return digitCount > 0 && end == text.length() && end <= MAX_NUMBER_LENGTH
        ? new BigDecimal(text)
        : null;
  }

  private static int skipSign(String text, int index) {
    return text.startsWith("-", index) || text.startsWith("+", index) ? index + 1 : index;
  }

  private static int skipDigits(String text, int start) {
    int end = start;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end;
  }

  /** Parses a date, a timestamp or a time of day; returns null for other text. */
  static @Nullable PlainValue parseTime(String text) {
    boolean hasDate = text.startsWith("-", "2027".length());
    if (!hasDate && !text.startsWith(":", 2)) {
      return null;
    }
    Matcher fields = (hasDate ? TIMESTAMP : TIME_OF_DAY).matcher(text);
    try {
      return fields.matches() ? convertFields(fields, hasDate) : null;
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static PlainValue convertFields(Matcher fields, boolean hasDate) {
    long epochDay =
        hasDate
            ? LocalDate.of(
                    parseField(fields.group(1)),
                    parseField(fields.group(2)),
                    parseField(fields.group(3)))
                .toEpochDay()
            : 0;
    int hour = parseField(fields.group("hour"));
    int minute = parseField(fields.group("minute"));
    int second = parseField(fields.group("second"));
    // DuckDB and PostgreSQL have the end of the day as a time of its own.
    long seconds =
        hour == 24 && minute == 0 && second == 0
            ? TimeUnit.DAYS.toSeconds(epochDay + 1)
            : TimeUnit.DAYS.toSeconds(epochDay)
                + LocalTime.of(hour, minute, second).toSecondOfDay();
    String zone = fields.group("zone");
    if (zone != null && !Character.isLetter(zone.charAt(0))) {
      seconds -= ZoneOffset.of(zone).getTotalSeconds();
    }
    String fraction = fields.group("fraction");
    BigDecimal number = BigDecimal.valueOf(seconds);
    ValueDomain domain = hasDate ? ValueDomain.TIMESTAMP : ValueDomain.TIME;
    return new PlainValue(
        zone == null ? domain : domain.addZone(),
        fraction == null
            ? number
            : number.add(BigDecimal.valueOf(parseField(fraction), fraction.length())));
  }

  private static int parseField(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  /** Text without a digit, such as {@code n/a}, equals no number or time in any notation. */
  static boolean hasDigit(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }
}
