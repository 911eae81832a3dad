package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Text with the fields of a time or a duration, such as 1-02:00:00, -02:00 or 9:58.5+. Their units
 * are unknown, and identifiers can have the same form, so it serves only to refuse an ordering.
 *
 * @param hasDays whether a count precedes the fields with colons
 * @param fields that count, or zero, and then the fields with colons
 * @param integerPart the text before the fraction and the suffix
 */
record ClockFields(
    String text,
    boolean isNegative,
    boolean hasDays,
    List<BigDecimal> fields,
    String integerPart,
    boolean hasSuffix) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?<integerPart>[+-]?(?:(?<days>\\d{1,9}+)(?:[ .-]|(?: ?d|(?i: ?days?)),? ?))?"
              + "(?<clock>\\d{1,12}+(?::[0-5]\\d){1,3}+|(?<=(?i: days?))\\z))(?![\\d:])"
              + "(?:[.,](?<fraction>\\d{1,12}+))?(?<suffix>.*)");

  private static final int MAX_FIELD_COUNT = 5;
  private static final BigDecimal HOURS_PER_DAY = BigDecimal.valueOf(24);

  static @Nullable ClockFields parseText(String text) {
    Matcher groups = FORMAT.matcher(text);
    if (!groups.matches()) {
      return null;
    }
    String days = Objects.requireNonNullElse(groups.group("days"), "0");
    String fraction = Objects.requireNonNullElse(groups.group("fraction"), "0");
    List<BigDecimal> fields =
        Stream.concat(
                Arrays.stream((days + ":" + groups.group("clock") + "." + fraction).split(":")),
                Stream.generate(() -> "0"))
            .limit(MAX_FIELD_COUNT)
            .map(BigDecimal::new)
            .toList();
    return new ClockFields(
        text,
        text.startsWith("-") && fields.stream().anyMatch(field -> field.signum() != 0),
        groups.group("days") != null,
        fields,
        groups.group("integerPart"),
        !groups.group("suffix").isEmpty());
  }

  /** Returns whether ordering this value against {@code bound} as text may be wrong. */
  boolean hasOrderConflict(ClockFields bound, IntPredicate operator) {
    Integer sign = compareFields(bound);
    return sign == null || DateNotations.differsAsText(operator, sign, text, bound.text);
  }

  /** Returns the sign of this value minus {@code bound}, or null if it depends on their units. */
  private @Nullable Integer compareFields(ClockFields bound) {
    if (isNegative != bound.isNegative) {
      return isNegative ? -1 : 1;
    }
    if (hasDays != bound.hasDays
        && (hasDays ? bound : this).fields.get(1).compareTo(HOURS_PER_DAY) >= 0) {
      return null;
    }
    if ((hasSuffix || bound.hasSuffix) && integerPart.equals(bound.integerPart)) {
      // In package versions such as 1:10.1ubuntu1, the digits after the dot are no fraction.
      return text.compareTo(bound.text);
    }
    int sign =
        Arrays.compare(fields.toArray(BigDecimal[]::new), bound.fields.toArray(BigDecimal[]::new));
    return isNegative ? -sign : sign;
  }
}
