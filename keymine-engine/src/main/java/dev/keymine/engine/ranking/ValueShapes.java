package dev.keymine.engine.ranking;

import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnShape.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives a {@link ColumnShape} from formatted values, so that all file formats agree on it. */
public final class ValueShapes {
  /** The distinct values that decide the kind. */
  private static final int CLASSIFIED_COUNT = 24;

  /** With an optional currency or percent sign, digit groups, and a decimal point or comma. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "([-+]?)\\p{Sc}?(\\d+|\\d{1,3}(?:[,.' ]\\d{3})+?|(?=[.,]\\d))(?:[.,](\\d*))?([eE][-+]?\\d{1,2})? ?[\\p{Sc}%]?");

  /** A date, a time or both, and then a fraction of a second and a zone. */
  private static final Pattern TIME =
      Pattern.compile(
          "((?:\\d{1,4}[-/.](?:\\d\\d?|\\p{L}{3})[-/.]\\d{1,4}[ T]?)?(?:\\d\\d?:\\d\\d(?::\\d\\d)?)?)"
              + "(?<=\\d)(?:(?<=:\\d\\d)(\\.\\d+)? ?(?:Z|UTC|[AP]M|[-+][\\d:]+)?)?");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** The seconds from 2001 to 2033 since 1970, or their thousandths down to nanoseconds. */
  private static final Pattern EPOCH_TIME = Pattern.compile("1\\d{9}(\\d{3}){0,3}");

  /** Account and telephone numbers have at least this many digits. */
  private static final int MIN_CODE_LENGTH = 10;

  private static final int MIN_RANDOM_ID_LENGTH = 14;

  /** Closer numbers may be a shuffled sequence, which their spacing shows. */
  private static final double MIN_CODE_SPACING = 10_000;

  /** The gaps of fewer values often have a common divisor by chance. */
  public static final int MIN_SPACED_COUNT = 5;

  private static final int MAX_COUNTER_VALUE = 100;

  /** Any integer of this many digits fits a {@code long}. */
  private static final int MAX_LONG_LENGTH = 18;

  private ValueShapes() {}

  /** Describes a column by its first {@code values} that are not NULL, in file order. */
  static ColumnShape describeValues(List<String> values, List<String> fieldPath) {
    return measureValues(values, fieldPath).withOrigin(ValueOrigins.classifyValues(values));
  }

  /**
   * Returns {@code shape} with the spacing of {@code values}, which are of rows from all parts of
   * the table, or unchanged if they are too few or no integers.
   */
  public static ColumnShape addSpacing(ColumnShape shape, List<String> values) {
    ColumnShape measured = measureValues(values, shape.fieldPath());
    int valueCount = new HashSet<>(values).size();
    return measured.kind() == Kind.INTEGER && valueCount >= MIN_SPACED_COUNT
        ? new ColumnShape(
            Kind.INTEGER, measured.valueSpacing(), shape.fieldPath(), valueCount, shape.origin())
        : shape;
  }

  private static ColumnShape measureValues(List<String> values, List<String> fieldPath) {
    List<String> distinctValues = new ArrayList<>(new LinkedHashSet<>(values));
    Kind kind =
        classifyValues(
            distinctValues.subList(0, Math.min(distinctValues.size(), CLASSIFIED_COUNT)));
    List<BigDecimal> numbers = new ArrayList<>();
    if (kind != Kind.TOKEN && kind != Kind.TEXT) {
      for (String value : distinctValues) {
        BigDecimal number = kind == Kind.TEMPORAL ? parseTime(value) : parseNumber(value);
        if (number != null) {
          numbers.add(number);
        }
      }
    }
    if (numbers.size() < MIN_SPACED_COUNT) {
      return describeFewNumbers(kind, numbers, fieldPath);
    }
    float spacing = (float) Math.min(measureSpacing(numbers), Float.MAX_VALUE);
    if (kind != Kind.INTEGER || spacing == 0 || !isUnordered(numbers)) {
      return new ColumnShape(kind, spacing, fieldPath, 0);
    }
    return spacing >= MIN_CODE_SPACING && areCodes(numbers)
        ? new ColumnShape(Kind.TOKEN, 0, fieldPath, 0)
        : new ColumnShape(kind, spacing, fieldPath, numbers.size());
  }

  /** Describes the first values of a sorted column, which may be a counter. */
  private static ColumnShape describeFewNumbers(
      Kind kind, List<BigDecimal> numbers, List<String> fieldPath) {
    DoubleSummaryStatistics range =
        numbers.stream().mapToDouble(BigDecimal::doubleValue).summaryStatistics();
    if (numbers.size() > 1 && range.getMax() - range.getMin() < numbers.size()) {
      return new ColumnShape(kind, 1, fieldPath, 0);
    }
    // A small number fits a counter that starts at 0 or 1, if the column has that many values.
    return kind == Kind.INTEGER
            && numbers.size() == 1
            && range.getMin() >= 0
            && range.getMax() <= MAX_COUNTER_VALUE
        ? new ColumnShape(kind, (float) Math.max(1, range.getMax()), fieldPath, 1)
        : new ColumnShape(kind, 0, fieldPath, 0);
  }

  /** Quantities differ in length, and are shorter than random ids. */
  private static boolean areCodes(List<BigDecimal> numbers) {
    IntSummaryStatistics lengths =
        numbers.stream().mapToInt(BigDecimal::precision).summaryStatistics();
    return (lengths.getAverage() >= MIN_RANDOM_ID_LENGTH
            || (lengths.getMin() >= MIN_CODE_LENGTH && lengths.getMin() == lengths.getMax()))
        && !numbers.stream().allMatch(number -> EPOCH_TIME.matcher(number.toString()).matches());
  }

  /** A minority of other values, such as the marker {@code NA}, does not change the kind. */
  private static Kind classifyValues(List<String> values) {
    int timeCount = 0;
    int numberCount = 0;
    int spacedCount = 0;
    boolean hasFraction = false;
    for (String value : values) {
      BigDecimal number = parseNumber(value);
      if (number != null) {
        numberCount++;
        hasFraction |= number.stripTrailingZeros().scale() > 0;
      } else if (TIME.matcher(value).matches()) {
        timeCount++;
      } else if (value.contains(" ")) {
        spacedCount++;
      }
    }
    if (values.isEmpty()) {
      return Kind.UNKNOWN;
    } else if (2 * numberCount > values.size()) {
      return hasFraction ? Kind.FRACTIONAL : Kind.INTEGER;
    } else if (2 * timeCount > values.size()) {
      return Kind.TEMPORAL;
    }
    return 10 * spacedCount > values.size() ? Kind.TEXT : Kind.TOKEN;
  }

  /** Returns null also for digits with a leading zero, which are a code. */
  private static @Nullable BigDecimal parseNumber(String value) {
    if (isPlainInteger(value)) {
      return BigDecimal.valueOf(Long.parseLong(value));
    }
    Matcher number = NUMBER.matcher(value);
    if (!number.matches()) {
      return null;
    }
    String digits = number.group(2);
    if (digits.length() > 1 && digits.charAt(0) == '0') {
      return null;
    }
    StringBuilder text = new StringBuilder(number.group(1));
    digits.chars().filter(Character::isDigit).forEach(text::appendCodePoint);
    text.append(number.group(3) == null ? "" : "." + number.group(3));
    return new BigDecimal(text + (number.group(4) == null ? "" : number.group(4)));
  }

  /** These are most values, and {@link #NUMBER} takes 10 microseconds until it is compiled. */
  private static boolean isPlainInteger(String value) {
    boolean isPlain =
        !value.isEmpty() && value.length() <= MAX_LONG_LENGTH && value.charAt(0) != '0';
    for (int i = 0; i < value.length() && isPlain; i++) {
      isPlain = value.charAt(i) >= '0' && value.charAt(i) <= '9';
    }
    return isPlain;
  }

  /** Reads the fields of a time as digits in base 100, which preserves the gaps within a field. */
  private static @Nullable BigDecimal parseTime(String value) {
    Matcher time = TIME.matcher(value);
    if (!time.matches()) {
      return null;
    }
    StringBuilder text = new StringBuilder();
    for (Matcher field = DIGITS.matcher(time.group(1)); field.find(); ) {
      text.append(field.group().length() == 1 ? "0" : "").append(field.group());
    }
    return new BigDecimal(text + (time.group(2) == null ? "" : time.group(2)));
  }

  /**
   * Returns the median gap divided by the greatest common divisor of all gaps, or 0 without one.
   */
  private static double measureSpacing(List<BigDecimal> numbers) {
    List<BigDecimal> sorted = new ArrayList<>(new TreeSet<>(numbers));
    int scale = sorted.stream().mapToInt(BigDecimal::scale).max().orElse(0);
    List<BigInteger> gaps = new ArrayList<>();
    BigInteger resolution = BigInteger.ZERO;
    for (int i = 1; i < sorted.size(); i++) {
      gaps.add(sorted.get(i).subtract(sorted.get(i - 1)).movePointRight(scale).toBigInteger());
      resolution = resolution.gcd(gaps.getLast());
    }
    Collections.sort(gaps);
    return gaps.isEmpty() ? 0 : gaps.get(gaps.size() / 2).divide(resolution).doubleValue();
  }

  /** Returns whether the median of the later half lies between the quartiles of the earlier one. */
  private static boolean isUnordered(List<BigDecimal> numbers) {
    int halfCount = numbers.size() / 2;
    List<BigDecimal> earlier = numbers.stream().limit(halfCount).sorted().toList();
    BigDecimal median = numbers.stream().skip(halfCount).sorted().toList().get(halfCount / 2);
    return median.compareTo(earlier.get(halfCount / 4)) > 0
        && median.compareTo(earlier.get(halfCount * 3 / 4)) < 0;
  }
}
