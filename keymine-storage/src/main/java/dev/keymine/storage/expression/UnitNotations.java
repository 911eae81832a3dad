package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses times that have units in place of colons, such as 2 hours, 1h30m, PT90M or 5 PM. Codes can
 * have the same form, so the result serves only to refuse a comparison.
 */
final class UnitNotations {
  private record Unit(String pattern, ChronoUnit length) {}

  /** A single uppercase letter is a unit only in ISO 8601, since 10D may be a seat. */
  private static final List<Unit> UNITS =
      List.of(
          new Unit("y|(?i:years?)", ChronoUnit.YEARS),
          new Unit("(?i:mon(?:th)?s?)", ChronoUnit.MONTHS),
          new Unit("w|(?i:weeks?)", ChronoUnit.WEEKS),
          new Unit("d|(?i:days?)", ChronoUnit.DAYS),
          new Unit("h|(?i:hours?|hrs?)", ChronoUnit.HOURS),
          new Unit("m|(?i:min(?:ute)?s?)", ChronoUnit.MINUTES),
          new Unit("s|(?i:sec(?:ond)?s?)", ChronoUnit.SECONDS),
          new Unit("ms|(?i:milliseconds?)", ChronoUnit.MILLIS));

  private static final String COUNT = "(\\d{1,5}+(?:\\.\\d{1,9}+)?)";

  /** Both patterns have one group for each of the {@link #UNITS}, or for a prefix of them. */
  private static final List<Pattern> DURATIONS =
      List.of(
          Pattern.compile(
              UNITS.stream()
                  .map(unit -> "(?:" + COUNT + " ?(?:" + unit.pattern + "),? ?)?")
                  .collect(Collectors.joining("", "(?=\\d)", ""))),
          Pattern.compile(
              "P(?=T?\\d)(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?"
                  .replace("#", COUNT)));

  private static final Pattern HOUR_OF_DAY =
      Pattern.compile("(0?[1-9]|1[0-2])" + TimeOfDay.MERIDIEM, Pattern.CASE_INSENSITIVE);

  private UnitNotations() {}

  /** Returns null for any other {@code text}. Months and years have their average length. */
  static @Nullable BigDecimal parseSeconds(String text) {
    Matcher hour = HOUR_OF_DAY.matcher(text);
    if (hour.matches()) {
      return BigDecimal.valueOf(
          3600L * TimeOfDay.convertHour(Integer.parseInt(hour.group(1)), hour.group("meridiem")));
    }
    for (Pattern pattern : DURATIONS) {
      Matcher counts = pattern.matcher(text);
      if (counts.matches()) {
        return sumSeconds(counts);
      }
    }
    return null;
  }

  private static BigDecimal sumSeconds(Matcher counts) {
    BigDecimal seconds = BigDecimal.ZERO;
    for (int index = 0; index < counts.groupCount(); index++) {
      String count = counts.group(index + 1);
      if (count != null) {
        long unitMillis = UNITS.get(index).length.getDuration().toMillis();
        seconds = seconds.add(new BigDecimal(count).multiply(BigDecimal.valueOf(unitMillis, 3)));
      }
    }
    return seconds;
  }
}
