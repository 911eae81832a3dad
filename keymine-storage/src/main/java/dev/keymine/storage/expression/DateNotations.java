package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Detects the comparisons of dates and times of day that give a wrong result on their text. */
public final class DateNotations {
  public static final String CONFLICT_MESSAGE =
      "dates are compared as text only in one notation, and ordered only if it is zero-padded year, month, day, with a four-digit year;"
          + " times of day need the same fields and zone on both sides, zero-padded and in 24-hour notation, and durations the same units and digit counts";

  static final String YEAR = "(?:19|20)\\d\\d";
  private static final String MONTH_NUMBER = "(?:0?[1-9]|1[0-2])";
  private static final Pattern MONTH_NAME = TextNotations.compilePattern(TextNotations.MONTH);
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern LEADING_ZERO = Pattern.compile("(?<!\\d)0(?=\\d)");

  /** Each alternative matches a date at the start of a value, without its time of day. */
  private static final Pattern DATE =
      TextNotations.compilePattern(
          // 2027-01-07, 2027/1/7, 2027_01, 2027-W01
          "\\d{4}-\\d\\d-\\d\\d(?!\\d)",
          YEAR + "[-/._ 年]" + MONTH_NUMBER + "(?:[-/._ 月]\\d\\d?(?!\\d)|\\z)",
          YEAR + "-?(?:Q[1-4]|W\\d\\d)\\z",
          // 202701, 20270107, 2027010710, 20270107T1000
          YEAR + "(?:0[1-9]|1[0-2])(?:\\z|[0-3]\\d(?=(?:\\d\\d){0,3}\\z|[-T_ ]\\d))",
          // 07.01.2027, 01/2027, 1/7/27
          "\\d\\d?[-/._]\\d\\d?[-/._]" + YEAR + "(?!\\d)",
          MONTH_NUMBER + "[-/._]" + YEAR + "\\z",
          "(?!00)\\d\\d?/\\d\\d?/\\d\\d(?![\\d/])",
          // 7 Jan 2027, 07-JAN-27, Jan 7, 2027, 2027-Jan-07
          "\\d\\d?\\W{0,2}" + TextNotations.MONTH + "\\W{0,2}(?:" + YEAR + "|\\d\\d)(?![\\da-f])",
          TextNotations.MONTH + "\\W{0,2}(?:\\d\\d?\\W{1,2})?" + YEAR + "(?!\\d)",
          YEAR + "\\W?" + TextNotations.MONTH + "(?:\\W?\\d\\d?)?(?!\\w)");

  /** The time of day after a date: T10-00-00, _9, _0930 or 1:00 PM. */
  private static final Pattern TIME_OF_DAY =
      Pattern.compile(
          "(?:[-T_ /.]|, )?(\\d\\d?)(?:(?:[-:_.h]|(?=\\d\\d))(\\d\\d?))?"
              // In 08:00-05:00 and T0800-05, the hyphen starts an offset.
              + "(?:(?:[:_.m]|(?<!:\\d\\d|T\\d{4})-|(?=\\d\\d))(\\d\\d?)(?:[.,](\\d+))?)?"
              + "(?:"
              + TimeOfDay.MERIDIEM
              + ")?(?=(?:[hmsz]|utc|gmt)?(?![\\da-z]))",
          Pattern.CASE_INSENSITIVE);

  /** A time after which a hyphen starts an offset, and no range or sequence number. */
  private static final Pattern TIME_BEFORE_OFFSET =
      Pattern.compile("T\\d\\d:?\\d\\d[\\d:.,]*|.*:\\d\\d:.*");

  /** Offsets differ by at most 26 hours. */
  private static final int MAX_ZONE_DIFFERENCE_DAYS = 2;

  private static final Pattern YEAR_FIRST_DATE =
      Pattern.compile("(\\d{4})(\\D?)(\\d\\d)(\\D?)(\\d\\d)");

  /** Numbers that stand for a missing date, and sort before or after all dates as text too. */
  private static final Pattern SENTINEL = Pattern.compile("0+|-\\d{1,4}|9{4,}");

  /** Starts a duration in an unknown notation, such as 1 mon 03:00:00 or 10.01:00:00. */
  private static final Pattern PERIOD_COUNT = Pattern.compile("[+-]?\\d+[ .]");

  /** Starts a literal such as 2 hours, 1.5h or 9am. */
  private static final Pattern NUMBER_WITH_UNIT = Pattern.compile("-?\\d+(?:\\.\\d+)? ?[a-zA-Z]");

  private DateNotations() {}

  /**
   * Returns the test for a value that must not be compared with {@code literal} as text, or null if
   * {@code literal} cannot be a date, a time of day or a duration.
   *
   * @param isOrdering whether the operator is neither equality nor inequality
   */
  public static @Nullable Predicate<String> createConflictTest(
      String columnName, String literal, IntPredicate operator, boolean isOrdering) {
    TimeOfDay timeOfDay = TimeOfDay.parseText(literal);
    ClockFields boundFields = isOrdering ? ClockFields.parseText(literal) : null;
    if (timeOfDay != null) {
      return value -> hasTimeOfDayConflict(value, timeOfDay, boundFields, operator, isOrdering);
    }
    String literalNotation = findNotation(literal, isOrdering);
    if (literalNotation == null) {
      if (boundFields != null) {
        return value -> hasFieldConflict(value, boundFields, operator);
      }
      BigDecimal boundSeconds = UnitNotations.parseSeconds(literal);
      if (boundSeconds != null) {
        return value -> hasUnitConflict(value, literal, boundSeconds, operator, isOrdering);
      }
      if (isOrdering && NUMBER_WITH_UNIT.matcher(literal).lookingAt()) {
        return DateNotations::isClockTime;
      }
      return DateColumnNames.hasDateWord(columnName)
          ? TwoDigitYears.createConflictTest(
              literal, operator, value -> DATE.matcher(value).lookingAt())
          : null;
    }
    boolean isNumber = ValueOrder.isNumber(literal);
    boolean rejectsQuantities =
        !isNumber && (isOrdering || ValueOrder.parseEpochSeconds(literal) != null);
    String unpaddedLiteral = removePadding(literal);
    Predicate<String> timeConflictTest = createTimeConflictTest(literal, operator, isOrdering);
    return value -> {
      if (isNumber && ValueOrder.isNumber(value)) {
        return false;
      }
      String notation =
          startsWithFormatOf(value, literal) ? literalNotation : findNotation(value, isOrdering);
      if (notation == null) {
        // 270107 and 1799280000 may be dates too, but "unknown" is not.
        return rejectsQuantities && (isOrdering || value.length() >= 4) && isQuantity(value);
      }
      if (!notation.startsWith(literalNotation) && !literalNotation.startsWith(notation)) {
        // A quarter or a week equals no period of another length, in any notation.
        return isOrdering
            || getPeriodDesignator(notation).equalsIgnoreCase(getPeriodDesignator(literalNotation));
      }
      if (timeConflictTest.test(value)) {
        return true;
      }
      return isOrdering
          ? !isByteOrdered(notation)
          : !value.equals(literal) && removePadding(value).equalsIgnoreCase(unpaddedLiteral);
    };
  }

  private static boolean isQuantity(String value) {
    return !SENTINEL.matcher(value).matches()
        && (ValueOrder.isNumber(value) || TextNotations.isTimeOrQuantity(value));
  }

  private static boolean isClockTime(String value) {
    ClockFields fields = ClockFields.parseText(value);
    return (fields != null && !fields.hasSuffix()) || TimeOfDay.parseText(value) != null;
  }

  private static boolean hasFieldConflict(String value, ClockFields bound, IntPredicate operator) {
    if (value.length() == bound.text().length()
        && !value.startsWith("-")
        && startsWithFormatOf(value, bound.text())) {
      return false;
    }
    ClockFields fields = ClockFields.parseText(value);
    return fields != null
        ? fields.hasOrderConflict(bound, operator)
        : TimeOfDay.parseText(value) != null || UnitNotations.parseSeconds(value) != null;
  }

  /** Under equality, labels such as {@code 1 day} and {@code 24 hours} are different text. */
  private static boolean hasUnitConflict(
      String value,
      String literal,
      BigDecimal boundSeconds,
      IntPredicate operator,
      boolean isOrdering) {
    if (!isOrdering) {
      TimeOfDay time = value.contains(":") ? TimeOfDay.parseText(value) : null;
      return time != null && time.seconds().compareTo(boundSeconds) == 0;
    }
    BigDecimal seconds = UnitNotations.parseSeconds(value);
    return isClockTime(value)
        || (seconds != null
            && differsAsText(operator, seconds.compareTo(boundSeconds), value, literal));
  }

  /** {@code sign} is that of {@code value} minus {@code literal} as times. */
  static boolean differsAsText(IntPredicate operator, int sign, String value, String literal) {
    return operator.test(sign) != operator.test(value.compareTo(literal));
  }

  private static boolean hasTimeOfDayConflict(
      String value,
      TimeOfDay bound,
      @Nullable ClockFields boundFields,
      IntPredicate operator,
      boolean isOrdering) {
    if (bound.hasByteOrderWith(value)) {
      return false;
    }
    TimeOfDay time = TimeOfDay.parseText(value);
    if (time == null && !isOrdering) {
      BigDecimal seconds = bound.text().contains(":") ? UnitNotations.parseSeconds(value) : null;
      return seconds != null && seconds.compareTo(bound.seconds()) == 0;
    }
    if (time == null) {
      ClockFields fields = ClockFields.parseText(value);
      if (fields != null
          && (boundFields == null || fields.hasOrderConflict(boundFields, operator))) {
        return true;
      }
      // 1015 and 9h30 may be times too, but the score 2:1 is not.
      return value.contains(":")
          ? DATE.matcher(value).lookingAt() || PERIOD_COUNT.matcher(value).lookingAt()
          : isQuantity(value);
    }
    Integer offsetDifference = time.parseZone().subtractOffset(bound.parseZone());
    if (offsetDifference == null) {
      return isOrdering;
    }
    int sign =
        time.seconds().subtract(BigDecimal.valueOf(offsetDifference)).compareTo(bound.seconds());
    if (sign == 0 && offsetDifference == 0 && (!isOrdering || !bound.suffix().isEmpty())) {
      sign = time.suffix().compareTo(bound.suffix());
    }
    return differsAsText(operator, sign, value, bound.text());
  }

  /** Tests for a time near the day of {@code literal} that compares differently as text. */
  private static Predicate<String> createTimeConflictTest(
      String literal, IntPredicate operator, boolean isOrdering) {
    Timestamp bound = parseTimestamp(literal);
    if (bound == null) {
      return _ -> false;
    }
    boolean hasSuffix = literal.length() > bound.date().length() + bound.time().length();
    ZoneSuffix boundZone = bound.zone();
    Map<String, Integer> dayDifferences = listNearbyDates(bound.date());
    return value -> {
      if (value.equals(bound.date())) {
        // A bare date is midnight, but precedes every time of its day as text.
        return isOrdering
            && bound.packedTime().signum() == 0
            && operator.test(0) != operator.test(-1);
      }
      String date = value.substring(0, Math.min(value.length(), bound.date().length()));
      Integer dayDifference = dayDifferences.get(date);
      Timestamp timestamp = dayDifference == null ? null : parseTimestamp(value);
      if (dayDifference == null || timestamp == null || !timestamp.date().equals(date)) {
        return false;
      }
      ZoneSuffix zone = timestamp.zone();
      if (zone != null && boundZone != null && (zone.isCertain() || boundZone.isCertain())) {
        Integer offsetDifference = zone.subtractOffset(boundZone);
        if (offsetDifference == null) {
          return isOrdering;
        }
        long shiftSeconds = TimeUnit.DAYS.toSeconds(dayDifference) - offsetDifference;
        BigDecimal seconds = timestamp.seconds().add(BigDecimal.valueOf(shiftSeconds));
        return differsAsText(operator, seconds.compareTo(bound.seconds()), value, literal);
      }
      if (dayDifference != 0) {
        return false;
      }
      int sign = timestamp.packedTime().compareTo(bound.packedTime());
      if (sign == 0 && isOrdering && !hasSuffix) {
        return differsAsText(operator, 0, value, literal);
      }
      return sign == 0
          ? !timestamp.time().startsWith(bound.time()) && !bound.time().startsWith(timestamp.time())
          : isOrdering && sign != Integer.signum(value.compareTo(literal));
    };
  }

  /**
   * Maps the dates whose times can precede and follow those of {@code date}, in its notation, to
   * their difference from it in days.
   */
  private static Map<String, Integer> listNearbyDates(String date) {
    Matcher fields = YEAR_FIRST_DATE.matcher(date);
    TimeRange day = fields.matches() ? TimeRange.parseText(fields.replaceFirst("$1-$3-$5")) : null;
    if (day == null) {
      return Map.of(date, 0);
    }
    String template = fields.replaceFirst("\\$1$2\\$3$4\\$5");
    return IntStream.rangeClosed(-MAX_ZONE_DIFFERENCE_DAYS, MAX_ZONE_DIFFERENCE_DAYS)
        .boxed()
        .collect(
            Collectors.toMap(
                days ->
                    YEAR_FIRST_DATE
                        .matcher(day.start().toLocalDate().plusDays(days).toString())
                        .replaceFirst(template),
                days -> days));
  }

  /**
   * @param packedTime the decimal digits HHMMSS, and the fraction of the second
   * @param seconds since midnight in {@code zone}
   * @param zone null if other text follows the time
   */
  private record Timestamp(
      String date,
      String time,
      BigDecimal packedTime,
      BigDecimal seconds,
      @Nullable ZoneSuffix zone) {}

  /** Returns null unless {@code text} starts with a date and a time of day. */
  private static @Nullable Timestamp parseTimestamp(String text) {
    Matcher date = DATE.matcher(text);
    Matcher time = TIME_OF_DAY.matcher(text);
    if (!date.lookingAt() || !time.region(date.end(), text.length()).lookingAt()) {
      return null;
    }
    int hour = TimeOfDay.convertHour(parseField(time, 1), time.group("meridiem"));
    int minute = parseField(time, 2);
    BigDecimal second =
        new BigDecimal(parseField(time, 3) + "." + Objects.requireNonNullElse(time.group(4), "0"));
    return new Timestamp(
        date.group(),
        time.group(),
        second.add(BigDecimal.valueOf(hour * 10_000L + minute * 100L)),
        second.add(BigDecimal.valueOf(hour * 3600L + minute * 60L)),
        ZoneSuffix.parseText(
            text.substring(time.end()), !TIME_BEFORE_OFFSET.matcher(time.group()).matches()));
  }

  private static int parseField(Matcher time, int groupIndex) {
    String digits = time.group(groupIndex);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  /** Returns Q for the {@code notation} of a quarter, W for a week, and otherwise no character. */
  private static String getPeriodDesignator(String notation) {
    return notation.replaceAll("[^QqWw]", "");
  }

  /** Avoids the regular expressions if {@code value} has its digits where {@code literal} does. */
  static boolean startsWithFormatOf(String value, String literal) {
    int length = literal.length();
    if (value.length() < length
        || (value.length() > length && Character.isDigit(value.charAt(length)))) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      char actual = value.charAt(index);
      char expected = literal.charAt(index);
      if (actual != expected && !(Character.isDigit(actual) && Character.isDigit(expected))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the date that starts {@code text} with a placeholder for each field, or null. */
  static @Nullable String findNotation(String text, boolean includesPadding) {
    Matcher date = DATE.matcher(text);
    if (!date.lookingAt()) {
      return null;
    }
    return DIGITS
        .matcher(MONTH_NAME.matcher(date.group()).replaceAll("<month>"))
        .replaceAll(digits ->
            switch (digits.group().length()) {
              case 1 -> includesPadding ? "<n>" : "<nn>";
              case 2 -> "<nn>";
              case 4 -> "<year>";
              default -> "<year><nn>";
            });
  }

  static boolean isByteOrdered(String notation) {
    return notation.startsWith("<year>") && !notation.contains("<month>");
  }

  private static String removePadding(String text) {
    return LEADING_ZERO.matcher(text).replaceAll("");
  }
}
