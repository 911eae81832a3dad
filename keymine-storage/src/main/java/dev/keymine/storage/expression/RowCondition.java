package dev.keymine.storage.expression;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link Condition} on the rows of a table. Thread-safe. */
public final class RowCondition {
  private static final Pattern HEX_LITERAL = Pattern.compile("0x\\p{XDigit}+");

  private final TableSchema schema;
  private final SortedSet<Integer> columnIndexes = new TreeSet<>();
  private final Function<RowBatch, BitSet> selector;

  /**
   * Throws {@code INVALID_ARGUMENT} if {@code where} is malformed or does not fit {@code schema}.
   */
  public RowCondition(String where, TableSchema schema) {
    this.schema = schema;
    selector = compileCondition(Condition.parseText("where", where));
  }

  public SortedSet<Integer> getColumnIndexes() {
    return Collections.unmodifiableSortedSet(columnIndexes);
  }

  /**
   * Returns the indexes of the rows that satisfy the condition, or throws {@code INVALID_ARGUMENT}
   * for a value that cannot be compared.
   */
  public BitSet selectRows(RowBatch batch) {
    return selector.apply(batch);
  }

  private Function<RowBatch, BitSet> compileCondition(Condition condition) {
    return switch (condition) {
      case Condition.NullTest test ->
          createSelector(
              findColumn(test.columnName()), test.expectsNull(), _ -> !test.expectsNull());
      case Condition.LiteralTest test -> compileComparison(test);
      case Condition.Junction junction -> {
        List<Function<RowBatch, BitSet>> operands =
            junction.operands().stream().map(this::compileCondition).toList();
        BiConsumer<BitSet, BitSet> combine = junction.requiresAll() ? BitSet::and : BitSet::or;
        yield batch -> {
          BitSet rows = operands.getFirst().apply(batch);
          operands.stream().skip(1).forEach(operand -> combine.accept(rows, operand.apply(batch)));
          return rows;
        };
      }
    };
  }

  private Function<RowBatch, BitSet> compileComparison(Condition.LiteralTest test) {
    int columnIndex = findColumn(test.columnName());
    TableColumn column = schema.columns().get(columnIndex);
    ToIntFunction<byte[]> comparator;
    try {
      comparator = createComparator(column, test);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw createError(
          "cannot compare the %s column '%s' with '%s'"
              .formatted(column.type(), column.name(), test.literal()));
    }
    return createSelector(
        columnIndex,
        /* selectsNull= */ false,
        value -> {
          try {
            return test.operator().test(comparator.applyAsInt(value));
          } catch (IllegalArgumentException e) {
            // More users can read a job's message than its rows, so the message omits the value.
            throw createError(
                "cannot compare '%s' with '%s', because one of its values is not %s"
                    .formatted(
                        column.name(),
                        test.literal(),
                        switch (test.literalType()) {
                          case "int64" -> "a number";
                          case "boolean" -> "true or false";
                          default -> "an ISO 8601 date or time";
                        }));
          }
        });
  }

  /** Returns the function that gives the sign of a raw value minus the literal. */
  private ToIntFunction<byte[]> createComparator(TableColumn column, Condition.LiteralTest test) {
    DataType type = column.type();
    String literal = test.literal();
    return switch (type.kind()) {
      case NULL, TEXT -> createTextComparator(test, ValueOrder.isUntyped(schema, column));
      case BINARY -> {
        ToIntFunction<byte[]> textComparator =
            createTextComparator(test, ValueOrder.isUntyped(schema, column));
        if (!(literal.equals("0x") || HEX_LITERAL.matcher(literal).matches())
            || literal.length() % 2 != 0) {
          yield textComparator;
        }
        byte[] bound = HexFormat.of().parseHex(literal, 2, literal.length());
        // Older writers store text, which may be hexadecimal too, without a string annotation.
        yield value -> {
          String text = decodeText(value);
          boolean isHexText = text.equals(literal) || HEX_LITERAL.matcher(text).matches();
          return isHexText && !Arrays.equals(value, bound)
              ? textComparator.applyAsInt(value)
              : Arrays.compareUnsigned(value, bound);
        };
      }
      case FLOAT, DOUBLE -> {
        double bound =
            type.kind() == DataType.Kind.FLOAT
                ? Float.parseFloat(literal)
                : Double.parseDouble(literal);
        yield value -> Double.compare(ValueOrder.convertToDouble(type, value), bound + 0.0);
      }
      case UUID -> {
        byte[] bound = HexFormat.of().parseHex(literal.replace("-", ""));
        yield value -> Arrays.compareUnsigned(value, bound);
      }
      case INTERVAL -> throw new IllegalArgumentException("An interval has no literal");
      default -> {
        BigDecimal bound =
            switch (type.kind()) {
              case BOOLEAN -> BigDecimal.valueOf(parseBoolean(literal));
              case TIME, TIME_UTC -> BigDecimal.valueOf(LocalTime.parse(literal).toNanoOfDay(), 9);
              case INT64, UINT64, DECIMAL, DURATION -> new BigDecimal(literal);
              default -> parseTime(literal);
            };
        Predicate<String> conflictTest =
            switch (type.kind()) {
              case INT64, UINT64, DECIMAL -> createNumericConflictTest(test);
              default -> null;
            };
        yield value -> {
          BigDecimal number = ValueOrder.convertToNumber(type, value);
          checkNotation(test, number::toPlainString, conflictTest, NumericDates.CONFLICT_MESSAGE);
          return number.compareTo(bound);
        };
      }
    };
  }

  /**
   * The literal decides how text is read. Only untyped text is read as a time, or as a quoted
   * number.
   */
  private static ToIntFunction<byte[]> createTextComparator(
      Condition.LiteralTest test, boolean untyped) {
    String literal = test.literal();
    boolean isOrdering = test.operator().test(-1) != test.operator().test(1);
    boolean ordersUntypedText = untyped && isOrdering;
    if (test.literalType().equals("boolean")) {
      int bound = parseBoolean(literal);
      return value -> parseBoolean(decodeText(value)) - bound;
    }
    if (test.literalType().equals("int64") || (ordersUntypedText && ValueOrder.isNumber(literal))) {
      BigDecimal bound = new BigDecimal(literal);
      Predicate<String> conflictTest = createNumericConflictTest(test);
      return value -> {
        checkNotation(test, () -> decodeText(value), conflictTest, NumericDates.CONFLICT_MESSAGE);
        return new BigDecimal(decodeText(value)).compareTo(bound);
      };
    }
    byte[] text = literal.getBytes(StandardCharsets.UTF_8);
    BigDecimal time = untyped ? ValueOrder.parseEpochSeconds(literal) : null;
    if (time == null) {
      Predicate<String> conflictTest =
          untyped || isOrdering
              ? DateNotations.createConflictTest(
                  test.columnName(), literal, test.operator(), isOrdering)
              : null;
      TimeOfDay timeOfDay = untyped ? TimeOfDay.parseText(literal) : null;
      return value -> {
        Integer sign = timeOfDay == null ? null : timeOfDay.compareValue(decodeText(value));
        if (sign != null) {
          return sign;
        }
        checkNotation(test, () -> decodeText(value), conflictTest, DateNotations.CONFLICT_MESSAGE);
        return Arrays.compareUnsigned(value, text);
      };
    }
    return value -> parseTime(decodeText(value)).compareTo(time);
  }

  private static @Nullable Predicate<String> createNumericConflictTest(Condition.LiteralTest test) {
    return NumericDates.createConflictTest(
        test.columnName(), /* isPartition= */ false, test.literal(), test.operator());
  }

  private static void checkNotation(
      Condition.LiteralTest test,
      Supplier<String> valueText,
      @Nullable Predicate<String> conflictTest,
      String cause) {
    if (conflictTest != null && conflictTest.test(valueText.get())) {
      throw createError(
          "cannot compare a value of '%s' with '%s': %s"
              .formatted(test.columnName(), test.literal(), cause));
    }
  }

  private static Function<RowBatch, BitSet> createSelector(
      int columnIndex, boolean selectsNull, Predicate<byte[]> predicate) {
    return batch -> {
      ColumnValues column = batch.getColumn(columnIndex);
      BitSet rows = new BitSet(batch.getRowCount());
      for (int row = 0; row < batch.getRowCount(); row++) {
        byte[] value = RawValues.copyValue(column, row);
        if (value == null ? selectsNull : predicate.test(value)) {
          rows.set(row);
        }
      }
      return rows;
    };
  }

  private int findColumn(String name) {
    int columnIndex = schema.listNames().indexOf(name);
    if (columnIndex < 0) {
      throw createError(
          "unknown column '%s'; the columns are %s".formatted(name, schema.listNames()));
    }
    String reason = schema.columns().get(columnIndex).unsupportedReason();
    if (reason != null) {
      throw createError("cannot read column '%s': %s".formatted(name, reason));
    }
    columnIndexes.add(columnIndex);
    return columnIndex;
  }

  private static String decodeText(byte[] value) {
    return new String(value, StandardCharsets.UTF_8).strip();
  }

  private static int parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("Expected true or false");
    }
    return Boolean.parseBoolean(text) ? 1 : 0;
  }

  private static BigDecimal parseTime(String text) {
    BigDecimal seconds = ValueOrder.parseEpochSeconds(text);
    if (seconds == null) {
      throw new IllegalArgumentException("Expected an ISO 8601 date or time");
    }
    return seconds;
  }

  private static KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, "where: " + cause);
  }
}
