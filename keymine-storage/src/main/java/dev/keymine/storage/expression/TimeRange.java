package dev.keymine.storage.expression;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The year, month, day, hour or instant that a partition value or a literal names. */
public record TimeRange(OffsetDateTime start, ChronoUnit unit) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?<year>\\d{4})(-(?<month>\\d\\d?)(-(?<day>\\d\\d?)([-T ](?<hour>\\d\\d?)"
              + "((?<minutes>:[\\d:.]+)(?<offset>Z|[+-][\\d:]+)?)?)?)?)?");

  /** The zone after a time of day, as BigQuery, Snowflake and SQL Server export it. */
  private static final Pattern SEPARATE_ZONE =
      Pattern.compile("(?<=:[\\d.]{2,12}) (?:UTC|GMT|Z|(?<offset>[+-][\\d:]++))\\z");

  /**
   * Parses a prefix of an ISO 8601 timestamp, or Iceberg's {@code 2026-03-01-05}. The default
   * offset is UTC. A space may precede the offset, or {@code UTC}. Returns null for any other
   * {@code text}.
   */
  public static @Nullable TimeRange parseText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()
        && !fields.reset(SEPARATE_ZONE.matcher(text).replaceFirst("${offset}")).matches()) {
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
      return new TimeRange(OffsetDateTime.of(date, time, offset), getUnit(fields));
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

  public boolean hasDay() {
    return unit.compareTo(ChronoUnit.DAYS) <= 0;
  }

  /**
   * Returns whether this and {@code other} are codes such as 4000 and 4000-01: they start with one
   * number that is no likely year, and at least one has no day. If {@code isOrdering}, two months
   * are no codes, since 2570-9 precedes 2570-10 in either reading.
   */
  public boolean isCodeBeside(TimeRange other, boolean isOrdering) {
    return start.getYear() == other.start.getYear()
        && !(isOrdering && unit == other.unit)
        && !(hasDay() && other.hasDay())
        && !Integer.toString(start.getYear()).matches(DateNotations.YEAR);
  }

  /**
   * Returns whether this and {@code other} may be either a year and a month or codes, such as 2000
   * and 2000-01 in a column whose {@code columnName} has no word for a date.
   */
  public boolean mayBeCodeBeside(TimeRange other, String columnName) {
    return !hasDay()
        && !other.hasDay()
        && unit != other.unit
        && !DateColumnNames.hasDateWord(columnName)
        && !DateColumnNames.hasYearWord(columnName);
  }

  public int compareStarts(TimeRange other) {
    return start.toInstant().compareTo(other.start.toInstant());
  }

  public boolean containsStartOf(TimeRange other) {
    Instant end = start.plus(1, unit).toInstant();
    return compareStarts(other) <= 0 && other.start.toInstant().isBefore(end);
  }
}
