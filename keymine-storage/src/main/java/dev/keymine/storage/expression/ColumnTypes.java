package dev.keymine.storage.expression;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks the declarations of {@link TableSchema#columnTypes}. */
public final class ColumnTypes {
  private static final int MAX_TOTAL_LENGTH = 100_000;

  /** A name may contain an equals sign, and so may a notation. */
  private static final Pattern ARGUMENT =
      Pattern.compile("(.+?)=(\\p{Alpha}+(?:[(:].*)?)", Pattern.DOTALL);

  private ColumnTypes() {}

  /** Parses arguments of the form {@code COLUMN=TYPE}, or throws {@code INVALID_ARGUMENT}. */
  public static Map<String, String> parseArguments(List<String> arguments) {
    Map<String, String> types = new TreeMap<>();
    for (String argument : arguments) {
      Matcher parts = ARGUMENT.matcher(argument);
      if (!parts.matches()) {
        throw createError(
            "--column-type must be COLUMN=TYPE, such as shipped=date:dd.MM.yy: " + argument);
      }
      String previous = types.put(parts.group(1), parts.group(2));
      if (previous != null && !previous.equals(parts.group(2))) {
        throw createError("--column-type declares two types for '" + parts.group(1) + "'");
      }
    }
    return checkTypes(types);
  }

  /** Returns {@code types}, or throws if one is malformed or they are too long together. */
  public static Map<String, String> checkTypes(Map<String, String> types) {
    if (types.entrySet().stream()
            .mapToLong(entry -> entry.getKey().length() + entry.getValue().length())
            .sum()
        > MAX_TOTAL_LENGTH) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The column types have at most %d characters together".formatted(MAX_TOTAL_LENGTH));
    }
    types.forEach((name, type) -> {
      var _ = parseType(name, type);
    });
    return types;
  }

  /** Returns {@code schema} with {@code types}, each of which must name one of its columns. */
  public static TableSchema declareTypes(TableSchema schema, Map<String, String> types) {
    checkNames(types.keySet(), schema.listNames());
    return schema.addColumnTypes(checkTypes(types));
  }

  /** Refuses a misspelled name, which would leave its column undeclared. */
  public static void checkNames(Collection<String> declaredNames, Collection<String> columnNames) {
    for (String name : declaredNames) {
      if (!columnNames.contains(name)) {
        throw createError(
            "A type is declared for the unknown column '%s'; the columns are %s"
                .formatted(name, columnNames));
      }
    }
  }

  static DeclaredType parseType(String columnName, String text) {
    try {
      return DeclaredType.parseText(text);
    } catch (IllegalArgumentException e) {
      throw createError(
          "The type '%s' of column '%s' is invalid: %s"
              .formatted(text, columnName, e.getMessage()));
    }
  }

  private static KeymineException createError(String message) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
