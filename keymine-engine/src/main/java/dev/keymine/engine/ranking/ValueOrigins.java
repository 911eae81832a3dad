package dev.keymine.engine.ranking;

import dev.keymine.lattice.ColumnShape.Origin;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides whether a clock or a counter has produced the values of a column. A time is a date or a
 * time of day whose fields are all in their ranges, with nothing beside it but its qualifiers.
 */
final class ValueOrigins {
  /** The distinct values that are matched against the patterns. */
  private static final int MATCHED_COUNT = 24;

  /** Concurrent writers and late rows leave at least this share of the steps ascending. */
  private static final double MIN_ASCENDING_SHARE = 0.9;

  /** Fewer values often ascend by chance. */
  private static final int MIN_COUNTER_VALUE_COUNT = 8;

  /** With the years of the usual sentinels, such as 9999-12-31. */
  private static final String YEAR = "(?:(?:1[6-9]|2\\d)\\d\\d|9999|000[01])";

  private static final String MONTH = "(?:1[0-2]|0?\\d)";
  private static final String DAY = "(?:3[01]|[0-2]?\\d)";
  private static final String MONTH_NAME =
      "(?i:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)";
  private static final String MINUTE = "(?:2[0-4]|[01]?\\d):[0-5]\\d";

  /** A date with a full year or a named month, or a time of day with seconds. */
  private static final Pattern FULL_TIME =
      compileAlternatives(
          joinFields(YEAR, "(?:" + MONTH + "|" + MONTH_NAME + ")", DAY),
          joinFields(MONTH, DAY, YEAR),
          joinFields(DAY, MONTH, YEAR),
          DAY + "[-/. ]" + MONTH_NAME + "[-/. ](?:" + YEAR + "|\\d\\d(?!:))",
          MONTH_NAME + " +" + DAY,
          MINUTE + ":[0-6]\\d(?:[.,]\\d+)?");

  /** Versions, bin locations and scores have these forms too. */
  private static final Pattern SHORT_TIME =
      compileAlternatives(
          joinFields("\\d\\d", MONTH, DAY),
          joinFields(MONTH, DAY, "\\d\\d"),
          joinFields(DAY, "(?:" + MONTH + "|\\p{L}{3})", "(?:" + YEAR + "|\\d\\d)"),
          "(?<![-+])" + MINUTE);

  /** Separators, an offset, a zone, a half of the day, a weekday, or a year after the time. */
  private static final Pattern QUALIFIERS =
      Pattern.compile(
          "(?:[-+]\\d\\d(?::?\\d\\d)?|\\p{Lu}\\w+/[\\w/]+|\\p{Lu}{0,4}T(?!\\p{L})|UTC|MSK|Z|(?i:[ap]m)"
              + "|(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)\\p{Ll}*|[\\h_,:()\\[\\]]|"
              + YEAR
              + ")*+");

  /** A date and time without separators, or the seconds since 1970 with a fraction. */
  private static final Pattern NUMERIC_TIME =
      Pattern.compile(
          "(?:19|20)\\d\\d(?:0[1-9]|1[0-2])(?:0[1-9]|[12]\\d|3[01])(?:[0-2]\\d(?:[0-5]\\d){1,2})?"
              + "|1\\d{9}(?:\\d{3})?\\.\\d+");

  /** The seconds to nanoseconds since 1970 from 2011 to 2033. Ids and accounts have these too. */
  private static final Pattern EPOCH_TIME = Pattern.compile("1[3-9]\\d{8}(?:\\d{3}){0,3}");

  /** The form in which a large floating-point number is formatted. */
  private static final Pattern EXPONENTIAL = Pattern.compile("\\d(?:\\.\\d+)?[eE]\\+?\\d\\d?");

  private ValueOrigins() {}

  /**
   * {@code values} are the first ones that are not NULL, in file order, without repeats in a row.
   */
  static Origin classifyValues(List<String> values) {
    // A value without a digit, such as NA, marks a missing one.
    List<String> texts =
        values.stream().filter(value -> value.chars().anyMatch(Character::isDigit)).toList();
    if (texts.isEmpty()) {
      return Origin.OTHER;
    }
    List<String> heads = texts.stream().distinct().limit(MATCHED_COUNT).toList();
    if (heads.stream().allMatch(ValueOrigins::isPossibleTime)) {
      if (heads.stream().anyMatch(FULL_TIME.asPredicate())) {
        return Origin.TIME;
      }
      // A short date is certain beside a time of day.
      return heads.stream().anyMatch(value -> SHORT_TIME.matcher(value).results().count() > 1)
          ? Origin.TIME
          : Origin.POSSIBLE_TIME;
    } else if (heads.stream()
        .map(ValueOrigins::formatPlainly)
        .allMatch(ValueOrigins::isNumericTime)) {
      return texts.stream()
              .map(ValueOrigins::formatPlainly)
              .anyMatch(NUMERIC_TIME.asMatchPredicate())
          ? Origin.TIME
          : Origin.POSSIBLE_TIME;
    }
    return texts.size() >= MIN_COUNTER_VALUE_COUNT
            && areAscending(texts)
            && heads.stream().map(value -> value.replaceAll("\\d", "")).distinct().count() == 1
        ? Origin.COUNTER
        : Origin.OTHER;
  }

  private static boolean isPossibleTime(String value) {
    String rest = SHORT_TIME.matcher(FULL_TIME.matcher(value).replaceAll(" ")).replaceAll(" ");
    return !rest.equals(value) && QUALIFIERS.matcher(rest).matches();
  }

  private static boolean isNumericTime(String number) {
    return NUMERIC_TIME.matcher(number).matches() || EPOCH_TIME.matcher(number).matches();
  }

  /** Removes the exponent and a fraction of zero from a number. */
  private static String formatPlainly(String value) {
    return (EXPONENTIAL.matcher(value).matches() ? new BigDecimal(value).toPlainString() : value)
        .replaceFirst("\\.0+$", "");
  }

  private static boolean areAscending(List<String> values) {
    Comparator<String> order =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return IntStream.range(1, values.size())
            .filter(i -> order.compare(values.get(i - 1), values.get(i)) <= 0)
            .count()
        >= MIN_ASCENDING_SHARE * (values.size() - 1);
  }

  private static String joinFields(String... fields) {
    return String.join("[-/.]", fields);
  }

  private static Pattern compileAlternatives(String... alternatives) {
    return Pattern.compile("(?<!\\d)(?:" + String.join("|", alternatives) + ")(?!\\d)");
  }
}
