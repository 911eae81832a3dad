package dev.keymine.storage.lake;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.Condition;
import dev.keymine.storage.expression.LiteralComparison;
import dev.keymine.storage.parquet.ColumnConstant;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableOptions;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects files by a {@link Condition} on partition columns. Not thread-safe. */
public final class PartitionFilter {
  /**
   * The value of a partition column in one file.
   *
   * @param type for a period, that of the column from which it is computed
   * @param text what {@link ColumnConstant#parseText} accepts; null for NULL
   */
  public record Value(Source source, DataType type, @Nullable String text) {
    public static Value ofColumn(DataType type, @Nullable String text) {
      return new Value(Source.COLUMN, type, text);
    }

    public static Value ofDirectory(@Nullable String text) {
      return new Value(Source.DIRECTORY, DataType.TEXT, text);
    }
  }

  /** Where a partition value comes from. */
  public enum Source {
    /** A typed column of a Delta or Iceberg table. */
    COLUMN,
    /** The name of a plain directory. */
    DIRECTORY,
    /** An Iceberg year, month, day or hour, written as in its directory name. */
    PERIOD
  }

  /** The partition values of one file. */
  public interface Partition {
    /** Returns null if the file is not partitioned by {@code columnName}. */
    @Nullable Value findValue(String columnName);
  }

  private record TypedTest(Condition.LiteralTest test, DataType type) {}

  private final @Nullable Condition where;
  private final Map<String, String> columnTypes;
  private final Map<TypedTest, Predicate<byte[]>> predicates = new HashMap<>();

  /** Throws {@code INVALID_ARGUMENT} for a malformed condition. Without one, every file passes. */
  public PartitionFilter(TableOptions options) {
    where = options.where() == null ? null : Condition.parseText("--where", options.where());
    columnTypes = options.columnTypes();
  }

  /** {@code path} names the file in errors. */
  public boolean acceptsFile(String path, Partition partition) {
    return where == null
        || testCondition(
            where,
            name -> {
              Value value = partition.findValue(name);
              if (value == null) {
                throw createError("'%s' is not a partition column of %s".formatted(name, path));
              }
              return value;
            });
  }

  private boolean testCondition(Condition condition, Function<String, Value> values) {
    return switch (condition) {
      case Condition.NullTest test ->
          (values.apply(test.columnName()).text() == null) == test.expectsNull();
      case Condition.LiteralTest test -> testValue(test, values.apply(test.columnName()));
      case Condition.Junction junction -> {
        // All operands are evaluated, so that a misspelled column is always reported.
        int matchCount = 0;
        for (Condition operand : junction.operands()) {
          matchCount += testCondition(operand, values) ? 1 : 0;
        }
        yield matchCount >= (junction.requiresAll() ? junction.operands().size() : 1);
      }
    };
  }

  private boolean testValue(Condition.LiteralTest test, Value value) {
    String text = value.text();
    if (text == null) {
      return false;
    }
    if (value.source() == Source.PERIOD) {
      return PartitionPeriod.testTransform(test, text, value.type());
    }
    if (value.source() == Source.DIRECTORY && !columnTypes.containsKey(test.columnName())) {
      return testDirectory(test, text);
    }
    byte[] raw =
        RawValues.copyValue(ColumnConstant.parseText(value.type(), text).repeatValue(1), 0);
    return getPredicate(test, value.type()).test(Objects.requireNonNull(raw));
  }

  /** Spark and DuckDB infer numbers and dates from directory names. */
  private boolean testDirectory(Condition.LiteralTest test, String text) {
    Boolean acceptsPeriod = PartitionPeriod.testDirectory(test, text);
    if (acceptsPeriod != null) {
      return acceptsPeriod;
    }
    byte[] raw = text.getBytes(StandardCharsets.UTF_8);
    LiteralComparison.checkSpelling(
        new ComparedColumn(test.columnName(), DataType.TEXT, null), test, raw);
    return getPredicate(test, DataType.TEXT).test(raw);
  }

  private Predicate<byte[]> getPredicate(Condition.LiteralTest test, DataType type) {
    return predicates.computeIfAbsent(
        new TypedTest(test, type),
        _ -> {
          String name = test.columnName();
          // The literal of a binary partition is hexadecimal, also without the prefix.
          boolean lacksPrefix =
              type.kind() == DataType.Kind.BINARY && test.literal().matches("(?:\\p{XDigit}{2})*+");
          return LiteralComparison.compileTest(
              new ComparedColumn(name, type, columnTypes.get(name)),
              lacksPrefix
                  ? new Condition.LiteralTest(
                      name, test.operator(), "0x" + test.literal(), test.form())
                  : test);
        });
  }

  static KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, "--where: " + cause);
  }
}
