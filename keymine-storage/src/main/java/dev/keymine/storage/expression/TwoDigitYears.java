package dev.keymine.storage.expression;

import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects the comparisons of dates such as 31.12.26 that may give a wrong result on their text. */
final class TwoDigitYears {
  private static final Pattern DATE =
      Pattern.compile("(\\d\\d?)[-._](\\d\\d?)[-._](\\d\\d?)(?!\\d)");

  /** As in POSIX, 69 is 1969 and 68 is 2068. */
  private static final int PIVOT_YEAR = 69;

  private static final int MONTHS_PER_YEAR = 12;
  private static final int MAX_DAYS_PER_MONTH = 31;

  /** The groups of {@link #DATE} that hold each field. */
  private enum FieldOrder {
    YEAR_FIRST(1, 2, 3),
    DAY_FIRST(3, 2, 1),
    MONTH_FIRST(3, 1, 2);

    private final int yearGroup;
    private final int monthGroup;
    private final int dayGroup;

    FieldOrder(int yearGroup, int monthGroup, int dayGroup) {
      this.yearGroup = yearGroup;
      this.monthGroup = monthGroup;
      this.dayGroup = dayGroup;
    }

    /** Returns {@code date} minus {@code bound} in days of 31-day months, or null if invalid. */
    @Nullable Integer subtractDates(MatchResult date, MatchResult bound) {
      int dayIndex = findDayIndex(date);
      int boundDayIndex = findDayIndex(bound);
      return dayIndex < 0 || boundDayIndex < 0 ? null : dayIndex - boundDayIndex;
    }

    private int findDayIndex(MatchResult date) {
      String year = date.group(yearGroup);
      int month = Integer.parseInt(date.group(monthGroup));
      int day = Integer.parseInt(date.group(dayGroup));
      if (year.length() < 2
          || month < 1
          || month > MONTHS_PER_YEAR
          || day < 1
          || day > MAX_DAYS_PER_MONTH) {
        return -1;
      }
      int yearIndex = Math.floorMod(Integer.parseInt(year) - PIVOT_YEAR, 100);
      return (yearIndex * MONTHS_PER_YEAR + month) * MAX_DAYS_PER_MONTH + day;
    }
  }

  private TwoDigitYears() {}

  /**
   * Returns the test for a value on which {@code operator} has different results as text and as a
   * date, or null if {@code literal} is no such date. A field order is ignored if it puts the two
   * dates further apart than year, month, day does.
   *
   * @param otherNotationTest whether a value is a date in another notation
   */
  static @Nullable Predicate<String> createConflictTest(
      String literal, IntPredicate operator, Predicate<String> otherNotationTest) {
    Matcher literalMatcher = DATE.matcher(literal);
    if (!literalMatcher.lookingAt()) {
      return null;
    }
    MatchResult bound = literalMatcher.toMatchResult();
    return value -> {
      Matcher date = DATE.matcher(value);
      if (!date.lookingAt()) {
        return otherNotationTest.test(value);
      }
      if (date.group().equals(bound.group())) {
        return false;
      }
      boolean acceptsText = operator.test(value.compareTo(literal));
      Integer yearFirstDays = FieldOrder.YEAR_FIRST.subtractDates(date, bound);
      for (FieldOrder order : FieldOrder.values()) {
        Integer days = order.subtractDates(date, bound);
        if (days != null
            && (yearFirstDays == null || Math.abs(days) <= Math.abs(yearFirstDays))
            && operator.test(days) != acceptsText) {
          return true;
        }
      }
      return false;
    };
  }
}
