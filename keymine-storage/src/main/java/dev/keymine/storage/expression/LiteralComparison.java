package dev.keymine.storage.expression;

import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseType.Family;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares the {@linkplain RawValues raw values} of a column with a literal. Each value is decided
 * by itself, so the outcome does not depend on how the rows are divided among files.
 */
public final class LiteralComparison {
  private static final Pattern HEX_LITERAL = Pattern.compile("0x(?:\\p{XDigit}{2})*+");
  private static final Pattern HEX_TEXT = Pattern.compile("0x\\p{XDigit}++");
  private static final Pattern UUID_DIGITS = Pattern.compile("\\p{XDigit}{32}");
  private static final Pattern FULL_YEAR = Pattern.compile("[1-9]\\d{3}|0000");
  private static final Pattern NON_FINITE = Pattern.compile("NaN|[+-]?Infinity");
  private static final Pattern INSIGNIFICANT =
      Pattern.compile("\\A[^1-9]++|\\D|(?<=[1-9])[^1-9]++\\z");

  /** Every notation of a date has a day and a year, or a serial number of five digits. */
  private static final Pattern DATE_DIGITS =
      Pattern.compile("\\d\\D++\\d\\d|\\d\\d\\D++\\d|\\d{5}");

  /** The sign for two values that differ, and have no order. */
  private static final int UNEQUAL = 1;

  private final ComparedColumn column;
  private final Condition.LiteralTest test;
  private final String literal;

  private LiteralComparison(ComparedColumn column, Condition.LiteralTest test) {
    this.column = column;
    this.test = test;
    literal = test.literal();
  }

  /**
   * Throws {@code INVALID_ARGUMENT} for a literal that does not have the column's type. The
   * thread-safe predicate does so for a value that cannot be compared.
   */
  public static Predicate<byte[]> compileTest(ComparedColumn column, Condition.LiteralTest test) {
    if (test.isOrdering() && !DatabaseSpellings.hasOrder(column.findFamily())) {
      column.checkOrderKnown();
    }
    ToIntFunction<byte[]> comparator = new LiteralComparison(column, test).createComparator();
    return value -> test.operator().test(comparator.applyAsInt(value));
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if undeclared text equals a quoted literal as a number, and not
   * as text.
   */
  public static void checkSpelling(
      ComparedColumn column, Condition.LiteralTest test, byte[] value) {
    String text = ComparedColumn.decodeText(value);
    BigDecimal number = PlainValue.parseNumber(text);
    BigDecimal bound = PlainValue.parseNumber(test.literal());
    if (test.form() == Condition.LiteralForm.QUOTED
        && !test.isOrdering()
        && number != null
        && bound != null
        && number.compareTo(bound) == 0
        && !text.equals(test.literal())) {
      throw column.createUndeclaredError(
          "Column '%s' has the value %s, which equals '%s' as a number and not as text; remove the quotes for numbers"
              .formatted(column.getName(), column.quoteValue(value), test.literal()));
    }
  }

  /** Returns the function that gives the sign of a value minus the literal. */
  private ToIntFunction<byte[]> createComparator() {
    boolean isQuoted = test.form() == Condition.LiteralForm.QUOTED;
    if (column.hasParser()) {
      if (!isQuoted && column.isFromDatabase() && column.getDomain() == ValueDomain.TEXT) {
        // MySQL takes a number for the index of a member.
        throw column.createDatabaseLiteralError(literal, "write a member in single quotes");
      }
      BigDecimal bound = checkLiteral(column.parseLiteral(test));
      return value -> column.parseDeclaredValue(value).compareTo(bound);
    }
    DataType type = column.getType();
    if (type.kind() == DataType.Kind.BINARY && HEX_LITERAL.matcher(literal).matches()) {
      return createBinaryComparator();
    }
    if (column.isDeclared()) {
      byte[] bound = literal.getBytes(StandardCharsets.UTF_8);
      return value -> Arrays.compareUnsigned(column.convertToText(value), bound);
    }
    Family family = column.findFamily();
    if (family == Family.YEAR
        && !FULL_YEAR.matcher(literal).matches()
        && (isQuoted || !literal.equals("0"))) {
      throw column.createDatabaseLiteralError(literal, "write a year with four digits");
    } else if (family != null && column.isStoredAsText()) {
      if (!isQuoted || (test.isOrdering() && !DatabaseSpellings.hasOrder(family))) {
        throw column.createUndeclaredError(
            "Column '%s' is a database's text or bytes, which without a declared type needs a quoted literal, and has no order"
                .formatted(column.getName()));
      }
      return family == Family.UNKNOWN ? createUnknownEquality() : createDatabaseComparator(family);
    }
    return switch (type.kind()) {
      case NULL, TEXT, BINARY -> createUndeclaredComparator();
      case FLOAT, DOUBLE -> {
        Number number =
            NON_FINITE.matcher(literal).matches()
                ? Double.valueOf(literal)
                : checkLiteral(column.parseLiteral(test));
        double bound = roundLiteral(number, type);
        yield value -> Double.compare(ValueOrder.convertToDouble(type, value), bound + 0.0);
      }
      case UUID -> {
        String digits = literal.replace("-", "");
        byte[] bound =
            HexFormat.of()
                .parseHex(checkLiteral(UUID_DIGITS.matcher(digits).matches() ? digits : null));
        yield value -> Arrays.compareUnsigned(value, bound);
      }
      default -> {
        BigDecimal bound = checkLiteral(column.parseLiteral(test));
        yield value -> ValueOrder.convertToNumber(type, value).compareTo(bound);
      }
    };
  }

  private static double roundLiteral(Number number, DataType type) {
    if (type.isFloat16()) {
      return Float.float16ToFloat(Float.floatToFloat16(number.floatValue()));
    }
    return type.kind() == DataType.Kind.FLOAT ? number.floatValue() : number.doubleValue();
  }

  /** A database's text is text, even if it reads as a time. */
  private ToIntFunction<byte[]> createDatabaseComparator(Family family) {
    if (family == Family.BYTEA && literal.contains("\\")) {
      throw column.createDatabaseLiteralError(literal, "write bytes as '0x00ff'");
    } else if (!family.hasSpellings()) {
      byte[] bound = literal.getBytes(StandardCharsets.UTF_8);
      return value -> Arrays.compareUnsigned(value, bound);
    }
    String bound = DatabaseSpellings.findCanonicalText(family, literal);
    if (bound == null) {
      throw column.createDatabaseLiteralError(literal, "write it as a listing shows the values");
    }
    return value -> {
      String text = DatabaseSpellings.findCanonicalText(family, ComparedColumn.decodeText(value));
      return text == null ? UNEQUAL : text.compareTo(bound);
    };
  }

  /** Compares bytes, and refuses where padding, an escape, a collation or a spelling may apply. */
  private ToIntFunction<byte[]> createUnknownEquality() {
    boolean isBinary = column.getType().kind() == DataType.Kind.BINARY;
    if (isBinary ? literal.contains("\\") : literal.endsWith(" ") || column.hasUnknownOrder()) {
      throw column.createUnknownFamilyError();
    }
    byte[] bound = literal.getBytes(StandardCharsets.UTF_8);
    return value -> {
      if (Arrays.equals(value, bound)) {
        return 0;
      } else if (!isBinary
          && DatabaseSpellings.mayBeSpelledAs(ComparedColumn.decodeText(value), literal)) {
        throw column.createUnknownFamilyError();
      }
      return UNEQUAL;
    };
  }

  private <T> T checkLiteral(@Nullable T parsed) {
    if (parsed == null) {
      throw column.createLiteralError(literal);
    }
    return parsed;
  }

  private ToIntFunction<byte[]> createBinaryComparator() {
    byte[] bound = HexFormat.of().parseHex(literal, 2, literal.length());
    if (column.isFromDatabase()) {
      return value -> Arrays.compareUnsigned(value, bound);
    }
    byte[] text = literal.getBytes(StandardCharsets.UTF_8);
    // Older writers store text, which may be hexadecimal too, without a string annotation.
    return value ->
        (Arrays.equals(value, text) || HEX_TEXT.matcher(ComparedColumn.decodeText(value)).matches())
                && !Arrays.equals(value, bound)
            ? Arrays.compareUnsigned(value, text)
            : Arrays.compareUnsigned(value, bound);
  }

  /** The literal decides how undeclared text is read. Under equality, a quoted number is text. */
  private ToIntFunction<byte[]> createUndeclaredComparator() {
    PlainValue bound =
        switch (test.form()) {
          case BOOLEAN, NUMBER -> checkLiteral(PlainValue.parseText(literal));
          case QUOTED ->
              test.isOrdering() ? PlainValue.parseText(literal) : PlainValue.parseTime(literal);
        };
    if (bound == null) {
      return test.isOrdering() ? this::refuseOrdering : createTextEquality();
    }
    return value -> {
      BigDecimal number =
          PlainValue.parseInDomain(bound.domain(), ComparedColumn.decodeText(value));
      if (number != null) {
        return number.compareTo(bound.number());
      } else if (test.isOrdering()) {
        throw column.createValueError(value, bound.domain());
      } else if (test.form() != Condition.LiteralForm.QUOTED) {
        // Words such as t, no and false may mean 0 or 1.
        throw column.createUndeclaredError(
            "Column '%s' has the value %s, which cannot be compared with %s; write the literal as the column does, in single quotes"
                .formatted(
                    column.getName(), column.quoteValue(value), bound.domain().getDescription()));
      }
      column.checkUnequal(value, bound.domain());
      return UNEQUAL;
    };
  }

  private int refuseOrdering(byte[] value) {
    throw column.createUndeclaredError(
        "Column '%s' has the value %s, which cannot be ordered against %s: only plain numbers and ISO 8601 times have an order without a type"
            .formatted(
                column.getName(), column.quoteValue(value), ComparedColumn.quoteText(literal)));
  }

  /**
   * Compares bytes, and refuses a literal that may be a plain value of the column in another
   * notation: one with a digit beside a time of day, one with enough digits beside a date, or one
   * without letters beside a number of the same digits.
   */
  private ToIntFunction<byte[]> createTextEquality() {
    byte[] bound = literal.getBytes(StandardCharsets.UTF_8);
    if (!PlainValue.hasDigit(literal)) {
      return value -> Arrays.compareUnsigned(value, bound);
    }
    boolean mayBeNumber =
        PlainValue.parseNumber(literal) == null && literal.chars().noneMatch(Character::isLetter);
    boolean mayBeDate = DATE_DIGITS.matcher(literal).find();
    String digits = selectSignificantDigits(literal);
    return value -> {
      if (Arrays.equals(value, bound)) {
        return 0;
      }
      if (value.length == 0 || Character.isLetter(value[0])) {
        // Most codes and names end here, without a string.
        return UNEQUAL;
      }
      String text = ComparedColumn.decodeText(value);
      PlainValue time = PlainValue.parseTime(text);
      if ((time != null && (mayBeDate || time.domain().addZone() == ValueDomain.TIME_UTC))
          || (mayBeNumber
              && PlainValue.parseNumber(text) != null
              && selectSignificantDigits(text).equals(digits))) {
        throw column.createUndeclaredError(
            "Column '%s' has the value %s, and the literal %s has another notation; write it as the column does"
                .formatted(
                    column.getName(), column.quoteValue(value), ComparedColumn.quoteText(literal)));
      }
      return UNEQUAL;
    };
  }

  private static String selectSignificantDigits(String text) {
    return INSIGNIFICANT.matcher(text).replaceAll("");
  }
}
