package dev.keymine.storage.expression;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The type that a user declares for a column: {@code KIND[(ZONE)][:NOTATION]}.
 *
 * @param valueParser reads the declared notation; null for {@code text}, and for an {@code enum}
 *     without members
 * @param literalParser reads a literal that is not in the declared notation
 * @param digitCount see {@link TimeNotation#countDigits}; 0 unless the type is a time
 */
record DeclaredType(
    String text,
    ValueDomain domain,
    @Nullable Parser valueParser,
    Parser literalParser,
    int digitCount) {
  static final String DATE_KIND = "date";

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?<kind>\\p{Alpha}+)(?:\\((?<zone>[^)]+)\\))?(?::(?<notation>.+))?", Pattern.DOTALL);

  private static final Pattern NUMBER_EXAMPLE =
      Pattern.compile(
          "(?<prefix>\\D*)1(?<group>\\D?)234(?:(?!\\k<group>5)(?<point>[.,])5)?(?<suffix>\\D*)");

  private static final Pattern MEMBER =
      Pattern.compile(
          "\\G(?:\"(?<quoted>(?:[^\"]++|\"\")*+)\"|(?<plain>[^\",]++))(?:,(?!\\z)|\\z)");

  /** Converts text to the number by which it is ordered. */
  interface Parser {
    /** Returns null if {@code text} is no value of the type. */
    @Nullable BigDecimal parseValue(String text);
  }

  private DeclaredType(
      String text, ValueDomain domain, @Nullable Parser valueParser, Parser literalParser) {
    this(text, domain, valueParser, literalParser, 0);
  }

  /** Throws {@link IllegalArgumentException}, with the cause, if {@code text} is malformed. */
  static DeclaredType parseText(String text) {
    Matcher parts = SYNTAX.matcher(text);
    String kind = parts.matches() ? parts.group("kind").toLowerCase(Locale.ROOT) : "";
    String notation = kind.isEmpty() ? null : parts.group("notation");
    ZoneId zone = kind.isEmpty() ? null : parseZone(kind, parts.group("zone"));
    return switch (kind) {
      case "text" -> {
        if (notation != null) {
          throw new IllegalArgumentException("text has no notation");
        }
        yield new DeclaredType(kind, ValueDomain.TEXT, null, _ -> null);
      }
      case "enum" ->
          new DeclaredType(
              notation == null ? kind : text,
              ValueDomain.TEXT,
              notation == null ? null : parseMembers(notation)::get,
              _ -> null);
      case "integer", "decimal" ->
          new DeclaredType(
              text,
              ValueDomain.NUMBER,
              createNumberParser(notation, kind.equals("integer")),
              PlainValue::parseNumber);
      case "duration" ->
          new DeclaredType(
              text,
              ValueDomain.DURATION,
              DurationText.createParser(notation),
              DurationText::parseLiteral);
      case "date", "time", "timetz", "timestamp", "timestamptz" -> {
        TimeNotation times = TimeNotation.create(kind, notation, zone);
        yield new DeclaredType(
            text,
            times.domain(),
            kind.equals(DATE_KIND) ? times::parseDate : times::parseValue,
            times::parseIso,
            notation == null ? 0 : TimeNotation.countDigits(notation));
      }
      default ->
          throw new IllegalArgumentException(
              "expected text, integer, decimal, date, time, timetz, timestamp, timestamptz, duration or enum, with an optional :NOTATION");
    };
  }

  boolean isDate() {
    return text.regionMatches(/* ignoreCase= */ true, 0, DATE_KIND, 0, DATE_KIND.length());
  }

  private static @Nullable ZoneId parseZone(String kind, @Nullable String name) {
    if (name != null && !kind.startsWith("timestamp")) {
      throw new IllegalArgumentException("only a timestamp takes a zone in parentheses");
    }
    try {
      return name == null ? null : ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("expected a zone such as UTC or Europe/Berlin", e);
    }
  }

  /** Returns the rank of each member. */
  private static Map<String, BigDecimal> parseMembers(String list) {
    Map<String, BigDecimal> ranks = new HashMap<>();
    int end = 0;
    for (Matcher matcher = MEMBER.matcher(list); matcher.find(); end = matcher.end()) {
      String member =
          matcher.group("plain") != null
              ? matcher.group("plain").strip()
              : matcher.group("quoted").replace("\"\"", "\"");
      if (ranks.put(member, BigDecimal.valueOf(ranks.size())) != null) {
        throw new IllegalArgumentException("the member '" + member + "' is repeated");
      }
    }
    if (end < list.length()) {
      throw new IllegalArgumentException(
          "expected members such as low,high; one with a comma or a quote takes double quotes");
    }
    return ranks;
  }

  /** {@code example} is how the column writes 1234.5, or 1234. */
  private static Parser createNumberParser(@Nullable String example, boolean isInteger) {
    Parser parser = example == null ? PlainValue::parseNumber : parseExample(example, isInteger);
    return text -> {
      BigDecimal number = parser.parseValue(text);
      return number != null && isInteger && number.stripTrailingZeros().scale() > 0 ? null : number;
    };
  }

  private static Parser parseExample(String example, boolean isInteger) {
    Matcher parts = NUMBER_EXAMPLE.matcher(example);
    if (!parts.matches() || (parts.group("point") == null) != isInteger) {
      throw new IllegalArgumentException(
          isInteger
              ? "expected 1234 as the column writes it, such as 1,234 or v1234"
              : "expected 1234.5 as the column writes it, such as 1.234,5 or $1,234.5");
    }
    String separator = parts.group("group");
    Pattern syntax =
        Pattern.compile(
            "(?:(?<before>[+-])%1$s|%1$s(?<after>[+-])?)(?<whole>\\d++|[1-9]\\d{0,2}(?:%2$s\\d{3})++)(?:%3$s(?<fraction>\\d++))?%4$s"
                .formatted(
                    Pattern.quote(parts.group("prefix")),
                    Pattern.quote(separator),
                    isInteger ? "(?!)" : Pattern.quote(parts.group("point")),
                    Pattern.quote(parts.group("suffix"))));
    return text -> {
      Matcher number = syntax.matcher(text);
      if (!number.matches()) {
        return null;
      }
      boolean isNegative = "-".equals(number.group("before")) || "-".equals(number.group("after"));
      return PlainValue.parseNumber(
          (isNegative ? "-" : "")
              + number.group("whole").replace(separator, "")
              + (number.group("fraction") == null ? "" : "." + number.group("fraction")));
    };
  }
}
