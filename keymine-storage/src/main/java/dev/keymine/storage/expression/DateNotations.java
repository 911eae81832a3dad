package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects the comparisons of dates and times of day that give a wrong result on their text. */
public final class DateNotations {
  public static final String CONFLICT_MESSAGE =
      "dates are compared as text only in one notation, and ordered only if it is zero-padded year, month, day, with a four-digit year;"
          + " times of day need the same fields and zone on both sides, zero-padded and in 24-hour notation, and durations the same units";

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
          "[-T_ /.]?(\\d\\d?)(?:(?:[-:_.h]|(?=\\d\\d))(\\d\\d?))?(?:(?:[-:_.m]|(?=\\d\\d))(\\d\\d?)"
              + "(?:[.,](\\d+))?)?(?:\\h?([ap])m)?(?=(?:[hmsz]|utc)?(?![\\da-z]))",
          Pattern.CASE_INSENSITIVE);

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
    if (timeOfDay != null) {
      return value -> hasTimeOfDayConflict(value, timeOfDay, operator, isOrdering);
    }
    String literalNotation = findNotation(literal, isOrdering);
    if (literalNotation == null) {
      if (isOrdering && NUMBER_WITH_UNIT.matcher(literal).lookingAt()) {
        return value -> TimeOfDay.parseText(value) != null;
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

  private static boolean hasTimeOfDayConflict(
      String value, TimeOfDay bound, IntPredicate operator, boolean isOrdering) {
    if (bound.hasByteOrderWith(value)) {
      return false;
    }
    TimeOfDay time = TimeOfDay.parseText(value);
    if (time == null) {
      // 1015 and 9h30 may be times too, but the score 2:1 is not.
      return isOrdering
          && (value.contains(":")
              ? DATE.matcher(value).lookingAt() || PERIOD_COUNT.matcher(value).lookingAt()
              : isQuantity(value));
    }
    int sign = time.seconds().compareTo(bound.seconds());
    if (sign == 0 && (!isOrdering || !bound.suffix().isEmpty())) {
      sign = time.suffix().compareTo(bound.suffix());
    }
    return operator.test(sign) != operator.test(value.compareTo(bound.text()));
  }

  /** Tests for a time on the day of {@code literal} that compares differently as text. */
  private static Predicate<String> createTimeConflictTest(
      String literal, IntPredicate operator, boolean isOrdering) {
    Timestamp bound = parseTimestamp(literal);
    if (bound == null) {
      return _ -> false;
    }
    boolean hasSuffix = literal.length() > bound.date().length() + bound.time().length();
    return value -> {
      if (value.equals(bound.date())) {
        // A bare date is midnight, but precedes every time of its day as text.
        return isOrdering
            && bound.packedTime().signum() == 0
            && operator.test(0) != operator.test(-1);
      }
      Timestamp timestamp = value.startsWith(bound.date()) ? parseTimestamp(value) : null;
      if (timestamp == null || !timestamp.date().equals(bound.date())) {
        return false;
      }
      int sign = timestamp.packedTime().compareTo(bound.packedTime());
      if (sign == 0 && isOrdering && !hasSuffix) {
        return operator.test(0) != operator.test(value.compareTo(literal));
      }
      return sign == 0
          ? !timestamp.time().startsWith(bound.time()) && !bound.time().startsWith(timestamp.time())
          : isOrdering && sign != Integer.signum(value.compareTo(literal));
    };
  }

  /** {@code packedTime} has the decimal digits HHMMSS, and the fraction of the second. */
  private record Timestamp(String date, String time, BigDecimal packedTime) {}

  /** Returns null unless {@code text} starts with a date and a time of day. */
  private static @Nullable Timestamp parseTimestamp(String text) {
    Matcher date = DATE.matcher(text);
    Matcher time = TIME_OF_DAY.matcher(text);
    if (!date.lookingAt() || !time.region(date.end(), text.length()).lookingAt()) {
      return null;
    }
    int hour = parseField(time, 1);
    if (time.group(5) != null) {
      hour = hour % 12 + (time.group(5).equalsIgnoreCase("p") ? 12 : 0);
    }
    return new Timestamp(
        date.group(),
        time.group(),
        new BigDecimal(
            (hour * 10_000 + parseField(time, 2) * 100 + parseField(time, 3))
                + "."
                + Objects.requireNonNullElse(time.group(4), "0")));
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
  private static @Nullable String findNotation(String text, boolean includesPadding) {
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

  private static boolean isByteOrdered(String notation) {
    return notation.startsWith("<year>") && !notation.contains("<month>");
  }

  private static String removePadding(String text) {
    return LEADING_ZERO.matcher(text).replaceAll("");
  }
}
