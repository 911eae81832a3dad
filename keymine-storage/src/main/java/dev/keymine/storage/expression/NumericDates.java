package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects the comparisons of dates that give a wrong result on their numbers. */
public final class NumericDates {
  public static final String CONFLICT_MESSAGE =
      "dates are compared as numbers only in one notation; write the literal in that of the values, with as many digits, or append .0 to compare plain numbers";

  private static final int YEAR_DIGIT_COUNT = 4;
  private static final int MONTH_DIGIT_COUNT = 6;
  private static final int UNIX_SECONDS_DIGIT_COUNT = 10;
  private static final BigDecimal QUARTER_HOUR_SECONDS = BigDecimal.valueOf(900);

  /** 2027, 202701, 20270107, and up to the second. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile(DateNotations.YEAR + "(?:(?:0[1-9]|1[0-2])(?:[0-3]\\d(?:\\d\\d){0,3})?)?");

  /** From 2001 to 2033, in seconds, milliseconds, microseconds or nanoseconds. */
  private static final Pattern UNIX_TIME = Pattern.compile("1\\d{9}(?:\\d{3}){0,3}");

  /** The only compact date with as many digits as a Unix time, in any century. */
  private static final Pattern COMPACT_HOUR =
      Pattern.compile("\\d{4}(?:0[1-9]|1[0-2])[0-3]\\d[0-2]\\d");

  private static final DateTimeFormatter COMPACT_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);

  private NumericDates() {}

  /**
   * Returns the test for a value on which {@code operator} has different results as a number and as
   * a date, such as 20261231 with the {@code literal} 202701. Returns null unless {@code literal}
   * is a date and {@code columnName} names one, since ids and measures may have the same digits.
   *
   * @param isPartition whether the column is a partition column, and so no measure
   */
  public static @Nullable Predicate<String> createConflictTest(
      String columnName, boolean isPartition, String literal, IntPredicate operator) {
    String literalDate = convertToCompactDate(literal);
    if (literalDate == null) {
      return null;
    }
    boolean hasMonth = literalDate.equals(literal) && literal.length() >= MONTH_DIGIT_COUNT;
    Integer minDigitCount = findMinDigitCount(columnName, isPartition, hasMonth);
    if (minDigitCount == null) {
      return null;
    }
    boolean mayBeUnixTime = UNIX_TIME.matcher(literal).matches();
    BigDecimal bound = new BigDecimal(literal);
    return value -> {
      int pointIndex = value.indexOf('.');
      String digits =
          pointIndex >= UNIX_SECONDS_DIGIT_COUNT ? value.substring(0, pointIndex) : value;
      if (digits.length() < minDigitCount
          || (digits.length() == literal.length()
              && (mayBeUnixTime
                  || digits.length() != UNIX_SECONDS_DIGIT_COUNT
                  || COMPACT_HOUR.matcher(digits).matches()))) {
        return false;
      }
      String date = convertToCompactDate(digits);
      if (date == null) {
        return false;
      }
      boolean overlaps = date.startsWith(literalDate) || literalDate.startsWith(date);
      if (!overlaps && !literalDate.equals(literal) && isEarlyUnixDate(digits, literal)) {
        return false;
      }
      return operator.test(overlaps ? 0 : date.compareTo(literalDate))
          != operator.test(new BigDecimal(digits).compareTo(bound));
    };
  }

  /**
   * Returns whether {@code digits} is a midnight before 2001 in the unit of {@code unixLiteral}, in
   * any time zone. Some of 1970 and 1976 resemble a compact date or a time in a coarser unit.
   */
  private static boolean isEarlyUnixDate(String digits, String unixLiteral) {
    BigDecimal quarterHour =
        QUARTER_HOUR_SECONDS.movePointRight(unixLiteral.length() - UNIX_SECONDS_DIGIT_COUNT);
    return digits.length() < unixLiteral.length()
        && new BigDecimal(digits).remainder(quarterHour).signum() == 0;
  }

  /**
   * Returns the digits of the shortest value that counts as a date, or null if none does. A literal
   * without a month, such as 2000 or 1500000000, is also a common bound on a measure.
   */
  private static @Nullable Integer findMinDigitCount(
      String columnName, boolean isPartition, boolean literalHasMonth) {
    boolean hasDateWord = DateColumnNames.hasDateWord(columnName);
    if (isPartition ? hasDateWord : DateColumnNames.isDateName(columnName)) {
      return YEAR_DIGIT_COUNT;
    }
    if (literalHasMonth && (hasDateWord || DateColumnNames.hasTimeWord(columnName))) {
      return MONTH_DIGIT_COUNT;
    }
    // A shorter timestamp may count from the start of a recording.
    return DateColumnNames.isTimestampName(columnName) ? UNIX_SECONDS_DIGIT_COUNT : null;
  }

  private static @Nullable String convertToCompactDate(String digits) {
    if (COMPACT_DATE.matcher(digits).matches()) {
      return digits;
    }
    return UNIX_TIME.matcher(digits).matches()
        ? COMPACT_FORMAT.format(
            Instant.ofEpochSecond(Long.parseLong(digits.substring(0, UNIX_SECONDS_DIGIT_COUNT))))
        : null;
  }
}
