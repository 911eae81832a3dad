package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells whether the times in a column of declared text have the order of their bytes. */
final class TextTimes {
  private static final Pattern DATE_BEFORE_TIME =
      Pattern.compile("\\A(\\d{4}-\\d\\d-\\d\\d) (?=\\d)");
  private static final Pattern CODE = Pattern.compile("[A-Za-z0-9]++");

  /** The dates without separators that a random code is unlikely to equal. */
  private static final Pattern COMPACT_DATE =
      TextNotations.compilePattern(
          "\\d{0,2}" + TextNotations.MONTH + DateNotations.YEAR,
          "\\d\\d" + TextNotations.MONTH + "\\d\\d");

  /** An hour of one digit, or AM or PM. */
  private static final Pattern UNSORTABLE_HOUR =
      TextNotations.compilePattern("(?<![\\d:])\\d:\\d\\d", ":\\d[\\d.]*+" + TimeOfDay.MERIDIEM);

  /** A padded hour, or days before one. */
  private static final Pattern SORTABLE_CLOCK =
      Pattern.compile("\\d\\d:|(?<days>\\d++) days?(?:,? \\d\\d:|\\z)");

  private static final Pattern ZONE =
      Pattern.compile(":\\d[\\d.,]*+ ?(?<zone>[+-]\\d\\d(?::?\\d\\d)?|[A-Z]{2,3}T)\\z");

  private TextTimes() {}

  /** Returns text in UTC whose bytes have the order of {@code epochSeconds}. */
  static String formatSortable(BigDecimal epochSeconds) {
    long nanos = epochSeconds.remainder(BigDecimal.ONE).movePointRight(9).longValue();
    String text =
        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            Instant.ofEpochSecond(epochSeconds.longValue(), nanos).atOffset(ZoneOffset.UTC));
    // An offset can move the last day of 9999 to +10000, whose sign precedes every digit.
    return text.startsWith("+") ? "9999-12-32" + text : text;
  }

  /** Gives a timestamp that was not parsed the separator of {@link #formatSortable}. */
  static String replaceSeparator(String text) {
    return DATE_BEFORE_TIME.matcher(text).replaceFirst("$1T");
  }

  /** Returns whether {@code text} is a date, time or duration in a notation without byte order. */
  static boolean isUnsortable(String text) {
    String notation = DateNotations.findNotation(text, /* includesPadding= */ true);
    if (notation == null) {
      return isClock(text)
          && (!SORTABLE_CLOCK.matcher(text).lookingAt() || UNSORTABLE_HOUR.matcher(text).find());
    }
    if (CODE.matcher(text).matches()) {
      return COMPACT_DATE.matcher(text).matches();
    }
    return (!DateNotations.isByteOrdered(notation)
            || notation.contains("<n>")
            || UNSORTABLE_HOUR.matcher(text).find())
        && TextNotations.isTimeOrQuantity(text);
  }

  /**
   * Returns what all sortable times of a column must share: their zone, or the length of their
   * count of days. Returns null if {@code text} has byte order with any other text.
   */
  static @Nullable String findFormat(String text) {
    boolean isClock = isClock(text);
    Matcher zone = ZONE.matcher(text);
    if (zone.find()
        && (isClock || DateNotations.findNotation(text, /* includesPadding= */ true) != null)) {
      return zone.group("zone");
    }
    Matcher clock = SORTABLE_CLOCK.matcher(text);
    return isClock && clock.lookingAt()
        ? "day digits: " + (clock.end("days") - clock.start("days"))
        : null;
  }

  private static boolean isClock(String text) {
    TimeOfDay time = TimeOfDay.parseText(text);
    return time != null && time.suffix().isEmpty();
  }
}
