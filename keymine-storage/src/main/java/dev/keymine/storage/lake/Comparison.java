package dev.keymine.storage.lake;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.DateNotations;
import dev.keymine.storage.expression.NumericDates;
import dev.keymine.storage.expression.TimeRange;
import dev.keymine.storage.lake.PartitionFilter.Value;
import dev.keymine.storage.parquet.ColumnConstant;
import dev.keymine.storage.spi.DataType;
import java.time.DateTimeException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The comparison of a partition column with a literal. Where SQL engines or users would read it in
 * two ways that select different files, it is refused.
 *
 * @param operator tests the sign of the partition value minus the literal
 * @param literalType {@code text}, or {@code int64} or {@code boolean} for an unquoted literal
 */
record Comparison(String columnName, IntPredicate operator, String literal, String literalType) {
  static final Pattern NUMBER = Pattern.compile("[+-]?(\\d+(\\.\\d+)?|\\.\\d+)");

  boolean acceptsValue(Value value) {
    String text = value.text();
    if (text == null) {
      return false;
    }
    try {
      return switch (value.type()) {
        case Value.PERIOD -> acceptsPeriod(text);
        case Value.UNTYPED ->
            literalType.equals("text") ? acceptsUntyped(text) : acceptsTyped(literalType, text);
        case "text" ->
            literalType.equals("text") ? acceptsAsText(text) : acceptsTyped(literalType, text);
        default -> acceptsTyped(value.type(), text);
      };
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw createError(text, "their types differ");
    }
  }

  private boolean acceptsTyped(String type, String text) {
    Predicate<String> conflictTest =
        type.equals("int64")
            ? NumericDates.createConflictTest(
                columnName, /* isPartition= */ true, literal, operator)
            : null;
    if (conflictTest != null && conflictTest.test(text)) {
      throw createError(text, NumericDates.CONFLICT_MESSAGE);
    }
    return operator.test(ColumnConstant.compareTexts(DataType.parseName(type), text, literal));
  }

  /** Spark and DuckDB infer numbers and dates from directory names. */
  private boolean acceptsUntyped(String text) {
    if (NUMBER.matcher(text).matches() && NUMBER.matcher(literal).matches()) {
      boolean acceptsText = acceptsTyped("text", text);
      if (acceptsText != acceptsTyped("int64", text)) {
        throw createError(
            text, "they compare differently as text and as numbers; remove the quotes for numbers");
      }
      return acceptsText;
    }
    TimeRange range = TimeRange.parseText(text);
    TimeRange bound = TimeRange.parseText(literal);
    if (range == null || bound == null) {
      boolean ordersDate = range != null && isOrdering() && range.hasDay();
      return ordersDate ? acceptsPeriod(text) : acceptsAsText(text);
    }
    if (range.isCodeBeside(bound, isOrdering())) {
      return acceptsTyped("text", text);
    }
    boolean acceptsTime = acceptsPeriod(text);
    if (range.mayBeCodeBeside(bound, columnName) && acceptsTime != acceptsTyped("text", text)) {
      throw createError(
          text,
          "they compare differently as text and as times, and may be codes or a year and a month");
    }
    return acceptsTime;
  }

  private boolean acceptsAsText(String text) {
    Predicate<String> conflictTest =
        DateNotations.createConflictTest(columnName, literal, operator, isOrdering());
    if (conflictTest != null && conflictTest.test(text)) {
      throw createError(text, DateNotations.CONFLICT_MESSAGE);
    }
    return acceptsTyped("text", text);
  }

  private boolean isOrdering() {
    return operator.test(-1) != operator.test(1);
  }

  private boolean acceptsPeriod(String text) {
    TimeRange partition = TimeRange.parseText(text);
    TimeRange bound = TimeRange.parseText(literal);
    if (partition == null || bound == null) {
      throw createError(text, "expected a time such as '2026-03-01' or '2026-03-01 05:00'");
    }
    boolean acceptsStart = operator.test(partition.compareStarts(bound));
    // As in SQL, a date literal is its midnight. A year or a month has no such convention.
    boolean overlaps =
        partition.containsStartOf(bound) || (!bound.hasDay() && bound.containsStartOf(partition));
    if (overlaps && acceptsStart != operator.test(0)) {
      throw createError(
          text, "one lies within the other, and rows are never filtered; name a partition's start");
    }
    return acceptsStart;
  }

  private KeymineException createError(String text, String cause) {
    return PartitionFilter.createError(
        "cannot compare '%s' with the value '%s' of '%s': %s"
            .formatted(literal, text, columnName, cause));
  }
}
