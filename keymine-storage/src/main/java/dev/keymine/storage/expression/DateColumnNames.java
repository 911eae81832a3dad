package dev.keymine.storage.expression;

import java.util.regex.Pattern;

/** Detects date columns by the words of their names, in snake case or camel case. */
final class DateColumnNames {
  private static final String WORD_START = "(?:(?<![A-Za-z])|(?<=[a-z])(?=[A-Z]))";
  private static final String WORD_END = "(?:(?![A-Za-z])|(?<=[a-z])(?=[A-Z]))";
  private static final String DATE = "d[st]|date(?:time|hour)?|yearmonth|y+m+d*h*";
  private static final String PERIOD = "month|day|period";

  private static final Pattern DATE_WORD = compileWords(DATE + "|" + PERIOD, WORD_END);
  private static final Pattern YEAR_WORD = compileWords("year|yr|y+", WORD_END);
  private static final Pattern TIME_WORD = compileWords("ts|time(?:stamp)?|hour|at$", WORD_END);
  private static final Pattern DATE_NAME =
      compileWords("(?:" + DATE + "|^(?:" + PERIOD + "))(?:[_ ]?(?:key|id))?", "$");
  private static final Pattern TIMESTAMP_NAME = compileWords("ts|timestamp|at", "$");

  private DateColumnNames() {}

  /** Also true for a measure such as {@code bytes_per_day}. */
  static boolean hasDateWord(String columnName) {
    return DATE_WORD.matcher(columnName).find();
  }

  static boolean hasYearWord(String columnName) {
    return YEAR_WORD.matcher(columnName).find();
  }

  /** Also true for a duration or a time of day. */
  static boolean hasTimeWord(String columnName) {
    return TIME_WORD.matcher(columnName).find();
  }

  static boolean isDateName(String columnName) {
    return DATE_NAME.matcher(columnName).find();
  }

  static boolean isTimestampName(String columnName) {
    return TIMESTAMP_NAME.matcher(columnName).find();
  }

  private static Pattern compileWords(String alternatives, String suffix) {
    return Pattern.compile(WORD_START + "(?i:" + alternatives + ")" + suffix);
  }
}
