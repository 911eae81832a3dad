package dev.keymine.storage.expression;

import java.util.regex.Pattern;

/** Tells names and identifiers, which are ordered as bytes, from times and quantities. */
final class TextNotations {
  static final String MONTH =
      "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";

  private static final String UUID = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";

  /** A date without separators, such as 30SEP2027T1000CEST or FY2027Q4. */
  private static final String COMPACT_DATE =
      "(?:[a-z]*\\d{0,4}(?:st|nd|rd|th)?"
          + MONTH
          + "(?:\\d++(?:st|nd|rd|th|at|[thms])?)*+(?:[a-z]{0,6}|(?:utc|[a-z]{1,3}t)\\d{1,4})"
          + "|FY\\d{2,4}[a-z]*+\\d{0,2})";

  /** Whole values whose byte order is right: padded times, UUIDs, hashes and email addresses. */
  private static final Pattern BYTE_ORDERED =
      compilePattern(
          "[0-9]{2}:[0-9]{2}(?::[0-9.]++)?",
          "[0-9]{4}-?(?:Q[1-4]|W[0-9]{2})",
          UUID,
          "(?![0-9]{1,4}(?:feb|dec)[0-9]++\\z)(?=[0-9a-f]*[a-f])[0-9][0-9a-f]{6,}+",
          "[a-z0-9+/]{22,}+={1,2}",
          "[\\w.+-]++@\\p{L}[\\w.-]*+");

  /** Each alternative is searched for in the value. */
  private static final Pattern QUANTITY =
      compilePattern(
          // Starts with a number, and is not a code of only ASCII letters and digits.
          "\\A(?![a-z0-9]++\\z)[\\p{Sc}+(.-]{0,2} ?\\d",
          // 3pm, 9h30, 4Q27, 30okt27
          "\\A(?:\\d{1,4}[a-z]{1,3}|\\d\\d?[a-z]{1,9}\\d{1,4})\\z",
          // A currency code before an amount, and an ISO 8601 duration.
          "\\A[a-z]{3} \\d++[.,]\\d",
          "\\AP(?:T?\\d[\\d.]*+[YMWDHS]){1,7}\\z");

  /**
   * A hash or a generated id within a value. Some of them contain a mark of {@link #TIME} by
   * chance, such as {@code 3dec4}. The group is the last character, which may start a time of day.
   */
  private static final Pattern CODE =
      compilePattern(
          UUID, "(?<![a-z0-9])(?!" + COMPACT_DATE + "(?![a-z0-9]))[a-z0-9]{11,}([a-z0-9])");

  /** Each alternative is searched for in the value without its codes. */
  private static final Pattern TIME =
      compilePattern(
          // A time of day, or a date that does not start with its year, after other text.
          "\\d:\\d\\d|(?<![\\w./-])\\d\\d?[./-]\\d\\d?[./-]\\d\\d",
          // The English name of a month, alone or beside a number.
          "\\A" + MONTH + "\\z",
          "(?<!\\p{L})" + MONTH + "[ .,/'-]{0,2}\\d",
          "\\A\\d\\d?" + MONTH,
          // A word in any language before a year.
          "\\A\\p{L}++\\.?(?:,? \\d\\d?\\p{L}{0,2}[.,]?)?[ ./](?:19|20)\\d\\d(?!\\w)",
          // Q4-2027, FY27 Q4, and the dates of ASP.NET.
          "\\A(?:[QH][1-4]|[CK]?W ?\\d\\d?)[ /'-](?:FY)?\\d\\d(?:\\d\\d)?\\z|\\AFY ?\\d",
          "\\A/Date\\(");

  private TextNotations() {}

  /**
   * Returns whether {@code text}, which is neither a plain number nor an ISO 8601 time, is a time
   * or a quantity whose byte order may differ from the order of its value.
   */
  static boolean isTimeOrQuantity(String text) {
    return !BYTE_ORDERED.matcher(text).matches()
        && (QUANTITY.matcher(text).find()
            || (TIME.matcher(text).find()
                && TIME.matcher(CODE.matcher(text).replaceAll("x$1")).find()));
  }

  static Pattern compilePattern(String... alternatives) {
    return Pattern.compile(
        String.join("|", alternatives), Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);
  }
}
