package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Orders the times in one column of declared text, or detects that their bytes have no order. */
final class TextTimes {
  /** The hyphen of 08:00-12:00 or 08:00:00-11:59:59 is in a range. -03:30:52 is an old offset. */
  private static final Pattern RANGE =
      Pattern.compile("\\S++ \\d\\d:\\d\\d ?-\\d\\d:\\d\\d|.*-\\d\\d:\\d\\d:(?:00|59)");

  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(?<date>\\d{4}-\\d\\d-\\d\\d)[T ]\\d\\d:\\d[\\d:.,]*+(?<suffix>.*+)", Pattern.DOTALL);

  /** An hour of one digit, or AM or PM. */
  private static final Pattern UNSORTABLE_HOUR =
      TextNotations.compilePattern(
          "\\A[^:]*?(?<!\\d)\\d:\\d\\d", "\\A[^:]*+:[\\d:.]++" + TimeOfDay.MERIDIEM);

  /** A padded hour, or days before one. */
  private static final Pattern SORTABLE_CLOCK =
      Pattern.compile("\\d\\d:|(?<days>\\d++) days?(?:,? \\d\\d:|\\z)");

  private static final Pattern ZONE =
      Pattern.compile(
          ":\\d[\\d.,]*+ ?(?<zone>[+-]\\d\\d(?::?\\d\\d)?|[A-Z]{2,3}T)(?: [A-Z]{3,5}|\\[[^]]++])?\\z");

  private static final Pattern UTC = Pattern.compile("(?: ?(?:Z|UTC|GMT|[+-][0:]++)){1,2}");

  /** What must be equal in all times that have it. */
  private enum Property {
    SEPARATOR,
    ZONE,
    DAY_DIGIT_COUNT
  }

  private final Map<Property, String> valuesByProperty = new EnumMap<>(Property.class);
  private final ConflictTracker conflicts = new ConflictTracker();

  /**
   * Returns the text by whose bytes {@code text} sorts, or null if the column must be refused. Only
   * an ISO 8601 timestamp changes: it gets the first one's separator, and is converted to UTC if it
   * has a zone.
   */
  @Nullable String convertText(String text) {
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (!timestamp.matches()) {
      return isRefusedWithOtherText(text) ? null : text;
    }
    boolean isRange = RANGE.matcher(text).matches();
    String suffix = timestamp.group("suffix");
    BigDecimal seconds = isRange ? null : ValueOrder.parseEpochSeconds(text);
    boolean isConflict = UNSORTABLE_HOUR.matcher(text).find();
    if (!suffix.isEmpty()) {
      // A time in UTC has no order with one that stays in its zone.
      boolean isUtc = seconds != null || UTC.matcher(suffix).matches();
      isConflict |= changesProperty(Property.ZONE, isUtc ? "UTC" : isRange ? "" : findZone(text));
    }
    if (conflicts.addValue(/* hasNotation= */ true, isConflict)) {
      return null;
    }
    int separatorIndex = timestamp.end("date");
    String separator =
        valuesByProperty.computeIfAbsent(
            Property.SEPARATOR, _ -> text.substring(separatorIndex, separatorIndex + 1));
    return seconds == null
        ? timestamp.group("date") + separator + text.substring(separatorIndex + 1)
        : formatUtc(seconds).replace("T", separator);
  }

  private boolean isRefusedWithOtherText(String text) {
    String notation = DateNotations.findNotation(text, /* includesPadding= */ true);
    TimeOfDay time = notation == null ? TimeOfDay.parseText(text) : null;
    if (notation == null && (time == null || !time.suffix().isEmpty())) {
      return conflicts.addValue(/* hasNotation= */ false, /* isConflict= */ false);
    }
    String zone = findZone(text);
    boolean isConflict =
        UNSORTABLE_HOUR.matcher(text).find()
            || (!zone.isEmpty() && changesProperty(Property.ZONE, zone));
    if (notation != null) {
      isConflict |= !DateNotations.isByteOrdered(notation) || notation.contains("<n>");
    } else {
      Matcher clock = SORTABLE_CLOCK.matcher(text);
      isConflict |=
          !clock.lookingAt()
              || changesProperty(
                  Property.DAY_DIGIT_COUNT,
                  String.valueOf(clock.end("days") - clock.start("days")));
    }
    return conflicts.addValue(/* hasNotation= */ true, isConflict);
  }

  private boolean changesProperty(Property property, String value) {
    return !value.equals(valuesByProperty.computeIfAbsent(property, _ -> value));
  }

  /** Returns the empty string if {@code text} does not end in a zone. */
  private static String findZone(String text) {
    Matcher zone = ZONE.matcher(text);
    return zone.find() ? zone.group("zone") : "";
  }

  private static String formatUtc(BigDecimal epochSeconds) {
    long nanos = epochSeconds.remainder(BigDecimal.ONE).movePointRight(9).longValue();
    String text =
        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            Instant.ofEpochSecond(epochSeconds.longValue(), nanos).atOffset(ZoneOffset.UTC));
    // Without its zero seconds, 10:00 still precedes other text that starts with it.
    text = text.endsWith(":00") ? text.substring(0, text.length() - 3) : text;
    // An offset can move the last day of 9999 to +10000, whose sign precedes every digit.
    return text.startsWith("+") ? "9999-12-32" + text : text;
  }
}
