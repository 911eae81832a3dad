package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text that starts like a time of day. It may also be a duration, whose two fields may be minutes
 * and seconds, or a duration with days or a minus sign.
 *
 * @param seconds since midnight in UTC, if the first field is the hour
 * @param hasOffset whether its zone differs from UTC
 * @param isStandard whether the notation is ISO 8601, or has AM or PM
 * @param isByteOrdered whether text of the same format has the order of its bytes
 * @param suffix the remaining text, such as the name of a zone or the end of a range
 */
record TimeOfDay(
    String text,
    BigDecimal seconds,
    boolean hasThreeFields,
    boolean hasZone,
    boolean hasOffset,
    boolean isStandard,
    boolean isByteOrdered,
    String suffix) {
  /** AM, pm, p.m. or p. m. */
  static final String MERIDIEM = "\\h?(?<meridiem>[ap])(?:\\.\\h?)?m(?![a-z\\d])\\.?";

  /** A negative offset requires seconds, because 10:00-11:00 is a range. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?<hour>\\d{1,4}):(?<minute>[0-5]\\d|\\d(?=:))(?::(?<second>[0-5]?\\d))?(?![\\d:])"
              + "(?:[.,](?<fraction>\\d{1,12}))?(?:"
              + MERIDIEM
              + ")?"
              + "(?: ?(?<zone>Z|UTC|GMT|(?<sign>\\+|(?<=:\\d\\d:[\\d. ]{2,16})-)"
              + "(?<offsetHour>[01]\\d)(?::?(?<offsetMinute>[0-5]\\d))?)\\z)?",
          Pattern.CASE_INSENSITIVE);

  /** The text after {@code 1:10.1} in a package version, such as {@code .2} or {@code ubuntu1}. */
  private static final Pattern VERSION_SUFFIX = Pattern.compile("[-+.~]|[a-z]+\\d");

  /**
   * As pandas, Python and PostgreSQL write it. The days and the time each have their own sign. Only
   * after days are two fields known to be hours and minutes.
   */
  private static final Pattern DURATION =
      Pattern.compile(
          "(?:(?<days>-?\\d{1,9}) days?(?:,? (?=.)|\\z)|(?=-\\d+:\\d+:))"
              + "(?:(?<sign>[+-])?(?<time>\\d{1,4}:[0-5]\\d(?::[0-5]\\d(?:\\.\\d{1,12})?)?))?",
          Pattern.CASE_INSENSITIVE);

  static @Nullable TimeOfDay parseText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.lookingAt()) {
      return parseDuration(text);
    }
    int hour = parseField(fields, "hour");
    String fraction = fields.group("fraction");
    String meridiem = fields.group("meridiem");
    String offsetSign = fields.group("sign");
    boolean hasThreeFields = fields.group("second") != null;
    boolean isPadded = !hasThreeFields || fields.end("second") - fields.start("minute") == 5;
    String suffix = text.substring(fields.end());
    // PCI addresses and package versions start like times, as in 0000:00:1f.2 and 1:14.3.1.
    if ((!isPadded && !suffix.isEmpty())
        || (!hasThreeFields && fraction != null && VERSION_SUFFIX.matcher(suffix).lookingAt())) {
      return null;
    }
    boolean isIso =
        isPadded && fields.end("hour") == 2 && hour <= 24 && (hasThreeFields || fraction == null);
    int offsetMinutes = parseField(fields, "offsetHour") * 60 + parseField(fields, "offsetMinute");
    int minutes =
        convertHour(hour, meridiem) * 60
            + parseField(fields, "minute")
            + ("-".equals(offsetSign) ? offsetMinutes : -offsetMinutes);
    return new TimeOfDay(
        text,
        new BigDecimal(
            (minutes * 60 + parseField(fields, "second"))
                + "."
                + Objects.requireNonNullElse(fraction, "0")),
        hasThreeFields,
        fields.group("zone") != null,
        offsetMinutes != 0,
        isIso || meridiem != null,
        meridiem == null && offsetSign == null,
        suffix);
  }

  /** Returns {@code hour} in 24-hour notation; {@code meridiem} is the letter A or P, or null. */
  static int convertHour(int hour, @Nullable String meridiem) {
    return meridiem == null || hour > 12
        ? hour
        : hour % 12 + (meridiem.equalsIgnoreCase("p") ? 12 : 0);
  }

  /** Returns the zone in which {@link #seconds} counts. */
  ZoneSuffix parseZone() {
    return hasZone
        ? ZoneSuffix.UTC
        : Objects.requireNonNullElse(
            ZoneSuffix.parseText(suffix, /* mayBeRange= */ true), ZoneSuffix.NONE);
  }

  private static @Nullable TimeOfDay parseDuration(String text) {
    Matcher fields = DURATION.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    String timeText = Objects.requireNonNullElse(fields.group("time"), "0:00:00");
    BigDecimal timeSeconds = Objects.requireNonNull(parseText(timeText)).seconds;
    return new TimeOfDay(
        text,
        BigDecimal.valueOf(TimeUnit.DAYS.toSeconds(parseField(fields, "days")))
            .add("-".equals(fields.group("sign")) ? timeSeconds.negate() : timeSeconds),
        /* hasThreeFields= */ true,
        /* hasZone= */ false,
        /* hasOffset= */ false,
        /* isStandard= */ false,
        /* isByteOrdered= */ false,
        /* suffix= */ "");
  }

  /**
   * Returns the sign of {@code value} minus this time, or null if it is no time or is ambiguous.
   */
  @Nullable Integer compareValue(String value) {
    if (hasByteOrderWith(value)) {
      return value.compareTo(text);
    }
    TimeOfDay time = parseText(value);
    return time != null
            && time.suffix.equals(suffix)
            && (time.hasZone == hasZone || !(time.hasOffset || hasOffset))
            && (time.hasThreeFields == hasThreeFields || (time.isStandard && isStandard))
        ? time.seconds.compareTo(seconds)
        : null;
  }

  /** Returns true if the format of {@code value} guarantees that a text comparison is correct. */
  boolean hasByteOrderWith(String value) {
    return isByteOrdered
        && value.length() == text.length()
        && DateNotations.startsWithFormatOf(value, text);
  }

  private static int parseField(Matcher fields, String groupName) {
    return Integer.parseInt(Objects.requireNonNullElse(fields.group(groupName), "0"));
  }
}
