package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.chrono.IsoEra;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a declared date, time of day or timestamp to seconds.
 *
 * @param formatter null for ISO 8601
 * @param defaultZone the zone of a value that has none, or null
 */
record TimeNotation(
    ValueDomain domain, @Nullable DateTimeFormatter formatter, @Nullable ZoneId defaultZone) {
  /** As in POSIX, a year of two digits is from 1969 to 2068. */
  private static final int MIN_TWO_DIGIT_YEAR = 1969;

  /** A quoted text, a run of one pattern letter, or the start or end of an optional section. */
  private static final Pattern PATTERN_FIELD =
      Pattern.compile("'[^']*+'|(\\p{Alpha})\\1*+|[\\[\\]]");

  /** Each letter stands for one digit. */
  private static final Pattern DIGIT_FIELDS =
      Pattern.compile("(?:yy|uu|MM(?!M)|dd|DDD|HH|kk|mm|ss|S)++");

  private static final String COMMON_LETTERS =
      "y is the year, M the month, d the day, H the hour, m the minute and s the second";

  private static final ZonedDateTime SAMPLE =
      ZonedDateTime.of(2027, 1, 13, 14, 15, 16, 0, ZoneOffset.UTC);

  /** Throws {@link IllegalArgumentException} unless {@code pattern} determines a {@code kind}. */
  static TimeNotation create(String kind, @Nullable String pattern, @Nullable ZoneId defaultZone) {
    boolean hasDate = kind.equals("date") || kind.startsWith("timestamp");
    ValueDomain localDomain = hasDate ? ValueDomain.TIMESTAMP : ValueDomain.TIME;
    boolean hasZone = kind.endsWith("tz") || defaultZone != null;
    if (pattern == null) {
      return new TimeNotation(hasZone ? localDomain.addZone() : localDomain, null, defaultZone);
    }
    checkLetters(pattern, hasDate);
    DateTimeFormatter formatter = createFormatter(pattern);
    TemporalAccessor sample;
    try {
      sample = formatter.parse(formatter.format(SAMPLE));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("the pattern cannot parse what it formats", e);
    }
    hasZone |= sample.query(TemporalQueries.zone()) != null;
    TimeNotation notation =
        new TimeNotation(hasZone ? localDomain.addZone() : localDomain, formatter, defaultZone);
    if (notation.convertFields(sample) == null
        || (kind.equals("date") && (hasZone || hasTimeField(sample)))) {
      throw new IllegalArgumentException(
          "the pattern does not have the fields of a %s; the letters are those of java.time, as in dd.MM.yyyy HH:mm:ss XXX"
              .formatted(kind));
    }
    return notation;
  }

  /**
   * Returns the length to which zeros pad a number in {@code pattern}, or 0 if that has more than
   * digits. A leading year of four digits gets none, since 270201 is not in the year 27.
   */
  static int countDigits(String pattern) {
    return !DIGIT_FIELDS.matcher(pattern).matches()
        ? 0
        : pattern.startsWith("yyyy") || pattern.startsWith("uuuu") ? 1 : pattern.length();
  }

  /** Refuses letters that are ambiguous, or that mean another field in SQL, strftime or Excel. */
  private static void checkLetters(String pattern, boolean hasDate) {
    Set<String> letters = new HashSet<>();
    Set<String> requiredLetters = new HashSet<>();
    int optionalDepth = 0;
    for (Matcher field = PATTERN_FIELD.matcher(pattern); field.find(); ) {
      String letter = field.group(1);
      if (letter == null) {
        optionalDepth += field.group().equals("[") ? 1 : field.group().equals("]") ? -1 : 0;
        continue;
      }
      letters.add(letter);
      String problem = findProblem(letter, hasDate);
      if (requiredLetters.contains(letter) && !letter.equals("p")) {
        problem = "the letter %s is repeated; %s".formatted(letter, COMMON_LETTERS);
      } else if (letters.containsAll(List.of("D", "M"))) {
        problem = "D is the day of the year; " + COMMON_LETTERS;
      }
      if (problem != null) {
        throw new IllegalArgumentException(problem);
      }
      if (optionalDepth == 0) {
        requiredLetters.add(letter);
      }
    }
  }

  private static @Nullable String findProblem(String letter, boolean hasDate) {
    return switch (letter) {
      case "z", "v" ->
          "names of zones, such as CST, are ambiguous; quote the name in the pattern, and give the zone as in timestamptz(America/Chicago)";
      case "Y", "w", "W", "e", "c", "F" ->
          "%s depends on the numbering of weeks, which differs between countries; %s"
              .formatted(letter, COMMON_LETTERS);
      case "n" -> "n counts nanoseconds; a fraction of a second is S, SS and so on";
      case "G", "y", "u", "Q", "q", "M", "L", "D", "d", "E", "g" ->
          hasDate ? null : "%s is a field of a date; %s".formatted(letter, COMMON_LETTERS);
      default -> null;
    };
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    int start = 0;
    for (Matcher field = PATTERN_FIELD.matcher(pattern); field.find(); ) {
      if (field.group().matches("[yu]{1,2}")) {
        int maxWidth = field.group().length() == 1 ? 4 : 2;
        builder
            .appendPattern(pattern.substring(start, field.start()))
            .appendValueReduced(ChronoField.YEAR, 2, maxWidth, MIN_TWO_DIGIT_YEAR);
        start = field.end();
      }
    }
    return builder
        .appendPattern(pattern.substring(start))
        // Strict resolution needs an era for the letter y.
        .parseDefaulting(ChronoField.ERA, IsoEra.CE.getValue())
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns null if {@code text} is no value of this notation. */
  @Nullable BigDecimal parseValue(String text) {
    try {
      return formatter == null ? parseIso(text) : convertFields(formatter.parse(text));
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** As {@link #parseValue}, but returns null for a time of day other than midnight. */
  @Nullable BigDecimal parseDate(String text) {
    BigDecimal seconds = parseValue(text);
    boolean isMidnight =
        seconds != null
            && seconds.longValue() % TimeUnit.DAYS.toSeconds(1) == 0
            && seconds.compareTo(BigDecimal.valueOf(seconds.longValue())) == 0;
    return isMidnight ? seconds : null;
  }

  /** Returns null unless {@code text} is an ISO 8601 value of the domain. */
  @Nullable BigDecimal parseIso(String text) {
    PlainValue value = PlainValue.parseTime(text);
    if (value != null && value.domain() == ValueDomain.TIMESTAMP && defaultZone != null) {
      long seconds = value.number().setScale(0, RoundingMode.FLOOR).longValue();
      ZoneOffset offset =
          findOffset(LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC), defaultZone);
      return offset == null
          ? null
          : value.number().subtract(BigDecimal.valueOf(offset.getTotalSeconds()));
    }
    return value == null || value.domain() != domain ? null : value.number();
  }

  private @Nullable BigDecimal convertFields(TemporalAccessor fields) {
    boolean hasDate = domain.addZone() == ValueDomain.TIMESTAMP_UTC;
    LocalDate date = hasDate ? findDate(fields) : LocalDate.EPOCH;
    LocalTime time =
        hasDate && !hasTimeField(fields)
            ? LocalTime.MIDNIGHT
            : fields.query(TemporalQueries.localTime());
    if (date == null || time == null) {
      return null;
    }
    LocalDateTime local = date.atTime(time);
    ZoneOffset offset = domain.hasZone() ? fields.query(TemporalQueries.offset()) : ZoneOffset.UTC;
    if (offset == null) {
      ZoneId zone = fields.query(TemporalQueries.zone());
      offset = hasDate ? findOffset(local, zone != null ? zone : defaultZone) : null;
    }
    return offset == null
        ? null
        : ValueOrder.addNanos(local.toEpochSecond(offset), time.get(ChronoField.NANO_OF_SECOND));
  }

  /** A month without a day stands for its first day. */
  private static @Nullable LocalDate findDate(TemporalAccessor fields) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    return date == null
            && fields.isSupported(ChronoField.YEAR)
            && fields.isSupported(ChronoField.MONTH_OF_YEAR)
            && !fields.isSupported(ChronoField.DAY_OF_WEEK)
            && !hasTimeField(fields)
        ? YearMonth.from(fields).atDay(1)
        : date;
  }

  private static boolean hasTimeField(TemporalAccessor fields) {
    return Arrays.stream(ChronoField.values())
        .anyMatch(field -> field.isTimeBased() && fields.isSupported(field));
  }

  /** Returns null for a time that a change of the clocks skips or repeats. */
  private static @Nullable ZoneOffset findOffset(LocalDateTime time, @Nullable ZoneId zone) {
    List<ZoneOffset> offsets = zone == null ? List.of() : zone.getRules().getValidOffsets(time);
    return offsets.size() == 1 ? offsets.getFirst() : null;
  }
}
