package dev.keymine.storage.expression;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one {@link Condition} by recursive descent. */
final class ConditionParser {
  private static final int MAX_LENGTH = 16_384;
  private static final int MAX_DEPTH = 32;
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G\\s*+('(?:[^']++|'')*+'|\"(?:[^\"]++|\"\")*+\"|[<>!]=|<>|[<>=(),]|[^\\s'\"<>=!(),]++)");

  private static final Pattern UNQUOTED_NUMBER =
      Pattern.compile("[+-]?(\\d+(\\.\\d+)?|\\.\\d+)([eE][+-]?\\d{1,3})?");
  private static final Pattern UNQUOTED_DATE =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d(T\\d\\d(:\\d\\d){1,2}Z?)?");

  private final Deque<String> tokens = new ArrayDeque<>();
  private final String optionName;

  ConditionParser(String optionName) {
    this.optionName = optionName;
  }

  Condition parseText(String where) {
    if (where.length() > MAX_LENGTH) {
      throw createError("the condition has more than " + MAX_LENGTH + " characters");
    }
    int end = 0;
    for (Matcher matcher = TOKEN.matcher(where); matcher.find(); end = matcher.end()) {
      tokens.add(matcher.group(1));
    }
    if (!where.substring(end).isBlank()) {
      throw createError("cannot read " + where.substring(end).strip());
    }
    Condition condition = parseAlternatives(0);
    if (!tokens.isEmpty()) {
      throw createSyntaxError("AND or OR");
    }
    return condition;
  }

  private Condition parseAlternatives(int depth) {
    return new Condition.Junction(
        parseOperands("OR", () -> parseConjunction(depth)), /* requiresAll= */ false);
  }

  private Condition parseConjunction(int depth) {
    return new Condition.Junction(
        parseOperands("AND", () -> parseTerm(depth)), /* requiresAll= */ true);
  }

  private List<Condition> parseOperands(String separator, Supplier<Condition> parser) {
    List<Condition> operands = new ArrayList<>();
    do {
      operands.add(parser.get());
    } while (skipToken(separator));
    return operands;
  }

  private Condition parseTerm(int depth) {
    if (skipToken("(")) {
      if (depth == MAX_DEPTH) {
        throw createError("parentheses are nested more than " + MAX_DEPTH + " deep");
      }
      Condition inner = parseAlternatives(depth + 1);
      expectToken(")");
      return inner;
    }
    String columnToken = takeOperand("a column");
    if (columnToken.startsWith("'")) {
      throw createError(
          "expected a column, found the string " + columnToken + "; columns take double quotes");
    }
    String name = unquoteToken(columnToken);
    if (skipToken("IS")) {
      boolean negated = skipToken("NOT");
      expectToken("NULL");
      return new Condition.NullTest(name, !negated);
    }
    if (skipToken("BETWEEN")) {
      Condition lower = parseComparison(name, order -> order >= 0);
      expectToken("AND");
      List<Condition> bounds = List.of(lower, parseComparison(name, order -> order <= 0));
      return new Condition.Junction(bounds, /* requiresAll= */ true);
    }
    boolean negated = skipToken("NOT");
    if (!skipToken("IN")) {
      if (negated) {
        throw createSyntaxError("IN");
      }
      return parseComparison(name, parseOperator());
    }
    expectToken("(");
    List<Condition> members =
        parseOperands(",", () -> parseComparison(name, order -> (order == 0) != negated));
    expectToken(")");
    return new Condition.Junction(members, /* requiresAll= */ negated);
  }

  private IntPredicate parseOperator() {
    IntPredicate operator =
        switch (Objects.requireNonNullElse(tokens.peek(), "")) {
          case "=" -> order -> order == 0;
          case "!=", "<>" -> order -> order != 0;
          case "<" -> order -> order < 0;
          case "<=" -> order -> order <= 0;
          case ">" -> order -> order > 0;
          case ">=" -> order -> order >= 0;
          default -> throw createSyntaxError("a comparison, IN, BETWEEN or IS");
        };
    tokens.remove();
    return operator;
  }

  private Condition parseComparison(String name, IntPredicate operator) {
    if ("NULL".equalsIgnoreCase(tokens.peek())) {
      throw createError("compare with NULL by IS NULL or IS NOT NULL");
    }
    String token = takeOperand("a value");
    return new Condition.LiteralTest(name, operator, unquoteToken(token), getLiteralForm(token));
  }

  private Condition.LiteralForm getLiteralForm(String token) {
    if (token.startsWith("'") || UNQUOTED_DATE.matcher(token).matches()) {
      return Condition.LiteralForm.QUOTED;
    }
    if (UNQUOTED_NUMBER.matcher(token).matches()) {
      return Condition.LiteralForm.NUMBER;
    }
    if (token.equalsIgnoreCase("true") || token.equalsIgnoreCase("false")) {
      return Condition.LiteralForm.BOOLEAN;
    }
    throw createError(
        token
            + " is not a literal; columns, functions and expressions are not supported as values,"
            + " and text takes single quotes");
  }

  private String takeOperand(String description) {
    String token = tokens.peek();
    if (token == null || "<>=!(),".indexOf(token.charAt(0)) >= 0) {
      throw createSyntaxError(description);
    }
    return tokens.remove();
  }

  private static String unquoteToken(String token) {
    String quote = token.substring(0, 1);
    return quote.equals("'") || quote.equals("\"")
        ? token.substring(1, token.length() - 1).replace(quote + quote, quote)
        : token;
  }

  private boolean skipToken(String expected) {
    return expected.equalsIgnoreCase(tokens.peek()) && tokens.poll() != null;
  }

  private void expectToken(String expected) {
    if (!skipToken(expected)) {
      throw createSyntaxError(expected);
    }
  }

  private KeymineException createSyntaxError(String expected) {
    return createError(
        "expected " + expected + ", found " + Objects.requireNonNullElse(tokens.peek(), "the end"));
  }

  private KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, optionName + ": " + cause);
  }
}
