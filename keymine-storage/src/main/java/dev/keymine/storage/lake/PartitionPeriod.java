package dev.keymine.storage.lake;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.Condition;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.spi.DataType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The year, month, day, hour or instant that a partition or a literal names. */
record PartitionPeriod(OffsetDateTime start, ChronoUnit unit, boolean hasZone) {
  /** A prefix of an ISO 8601 timestamp, or Iceberg's {@code 2026-03-01-05}. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?<year>\\d{4})(-(?<month>\\d\\d?)(-(?<day>\\d\\d?)([-T ](?<hour>\\d\\d?)"
              + "((?<minutes>:[\\d:.]+)( ?(?<zone>Z|UTC|GMT|(?<offset>[+-][\\d:]+)))?)?)?)?)?");

  /**
   * Tests the period {@code text} of an Iceberg column of {@code sourceType}. A literal without a
   * zone names a partition, as its directory does.
   */
  static boolean testTransform(Condition.LiteralTest test, String text, DataType sourceType) {
    PartitionPeriod partition = parseText(text);
    PartitionPeriod bound = parseText(test.literal());
    if (partition == null || bound == null) {
      throw createError(test, text, "expected a time such as '2026-03-01' or '2026-03-01 05:00'");
    }
    if (bound.hasZone && !ValueDomain.ofType(sourceType).hasZone()) {
      throw createError(test, text, "only the literal has a time zone");
    }
    return partition.testBound(test, text, bound);
  }

  /** Returns null unless both sides are periods without a zone, of which one has a day. */
  static @Nullable Boolean testDirectory(Condition.LiteralTest test, String text) {
    PartitionPeriod partition = parseText(text);
    PartitionPeriod bound = parseText(test.literal());
    if (partition == null || bound == null || partition.hasZone || bound.hasZone) {
      return null;
    }
    return (partition.hasDay() || bound.hasDay()) ? partition.testBound(test, text, bound) : null;
  }

  private boolean testBound(Condition.LiteralTest test, String text, PartitionPeriod bound) {
    boolean acceptsStart =
        test.operator().test(start.toInstant().compareTo(bound.start.toInstant()));
    // As in SQL, a date literal is its midnight. A year or a month has no such convention.
    boolean overlaps = containsStartOf(bound) || (!bound.hasDay() && bound.containsStartOf(this));
    if (overlaps && acceptsStart != test.operator().test(0)) {
      throw createError(
          test,
          text,
          "one lies within the other, and rows are never filtered; name a partition's start");
    }
    return acceptsStart;
  }

  private static @Nullable PartitionPeriod parseText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    try {
      LocalDate date =
          LocalDate.of(
              getField(fields, "year", 0),
              getField(fields, "month", 1),
              getField(fields, "day", 1));
      LocalTime time =
          LocalTime.parse("00" + Objects.requireNonNullElse(fields.group("minutes"), ":00"))
              .withHour(getField(fields, "hour", 0));
      ZoneOffset offset = ZoneOffset.of(Objects.requireNonNullElse(fields.group("offset"), "Z"));
      return new PartitionPeriod(
          OffsetDateTime.of(date, time, offset), getUnit(fields), fields.group("zone") != null);
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static int getField(Matcher fields, String name, int defaultValue) {
    String digits = fields.group(name);
    return digits == null ? defaultValue : Integer.parseInt(digits);
  }

  private static ChronoUnit getUnit(Matcher fields) {
    if (fields.group("hour") != null) {
      return fields.group("minutes") != null ? ChronoUnit.NANOS : ChronoUnit.HOURS;
    }
    if (fields.group("month") != null) {
      return fields.group("day") != null ? ChronoUnit.DAYS : ChronoUnit.MONTHS;
    }
    return ChronoUnit.YEARS;
  }

  private boolean hasDay() {
    return unit.compareTo(ChronoUnit.DAYS) <= 0;
  }

  private boolean containsStartOf(PartitionPeriod other) {
    return !start.isAfter(other.start) && other.start.isBefore(start.plus(1, unit));
  }

  private static KeymineException createError(
      Condition.LiteralTest test, String text, String cause) {
    return PartitionFilter.createError(
        "cannot compare '%s' with the value '%s' of '%s': %s"
            .formatted(test.literal(), text, test.columnName(), cause));
  }
}
