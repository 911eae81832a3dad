package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a declared duration to seconds. A day has 24 hours, and a month has no length. */
final class DurationText {
  /** As pandas, Python and PostgreSQL write durations. The days and the time each have a sign. */
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?:(?<days>[+-]?\\d{1,9}) days?(?:,? (?=.)|\\z))?"
              + "(?:(?<sign>[+-]?)(?<hours>\\d{1,9}):(?<minutes>[0-5]?\\d):(?<seconds>[0-5]?\\d(?:\\.\\d{1,9})?))?");

  private static final Pattern TWO_FIELDS =
      Pattern.compile("(?<sign>[+-]?)(?<major>\\d{1,9}):(?<minor>[0-5]\\d(?:\\.\\d{1,9})?)");

  private DurationText() {}

  /**
   * Two fields need a {@code notation}, since they may be hours and minutes, or minutes and
   * seconds.
   */
  static DeclaredType.Parser createParser(@Nullable String notation) {
    return switch (notation) {
      case null -> DurationText::parseValue;
      case "H:mm", "HH:mm" -> text -> parseTwoFields(text, TimeUnit.MINUTES);
      case "m:ss", "mm:ss" -> text -> parseTwoFields(text, TimeUnit.SECONDS);
      default ->
          throw new IllegalArgumentException("expected duration, duration:H:mm or duration:m:ss");
    };
  }

  /** A literal may also be a number of seconds. */
  static @Nullable BigDecimal parseLiteral(String text) {
    BigDecimal seconds = PlainValue.parseNumber(text);
    return seconds != null ? seconds : parseValue(text);
  }

  private static @Nullable BigDecimal parseValue(String text) {
    Matcher fields = CLOCK.matcher(text);
    if (text.isEmpty() || !fields.matches()) {
      return parseIso(text);
    }
    BigDecimal days = convertField(fields.group("days"), TimeUnit.DAYS);
    BigDecimal time =
        convertField(fields.group("hours"), TimeUnit.HOURS)
            .add(convertField(fields.group("minutes"), TimeUnit.MINUTES))
            .add(convertField(fields.group("seconds"), TimeUnit.SECONDS));
    return "-".equals(fields.group("sign")) ? days.subtract(time) : days.add(time);
  }

  private static @Nullable BigDecimal parseIso(String text) {
    try {
      Duration duration = Duration.parse(text);
      return ValueOrder.addNanos(duration.getSeconds(), duration.getNano());
    } catch (DateTimeParseException e) {
      return null;
    }
  }

  private static @Nullable BigDecimal parseTwoFields(String text, TimeUnit minorUnit) {
    Matcher fields = TWO_FIELDS.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    TimeUnit majorUnit = minorUnit == TimeUnit.MINUTES ? TimeUnit.HOURS : TimeUnit.MINUTES;
    BigDecimal seconds =
        convertField(fields.group("major"), majorUnit)
            .add(convertField(fields.group("minor"), minorUnit));
    return fields.group("sign").equals("-") ? seconds.negate() : seconds;
  }

  private static BigDecimal convertField(@Nullable String field, TimeUnit unit) {
    return field == null
        ? BigDecimal.ZERO
        : new BigDecimal(field).multiply(BigDecimal.valueOf(unit.toSeconds(1)));
  }
}
