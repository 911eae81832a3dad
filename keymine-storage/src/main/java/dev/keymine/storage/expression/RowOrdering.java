package dev.keymine.storage.expression;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An ordering of rows, in the syntax of {@code ORDER BY}: columns, each with an optional {@code
 * ASC} or {@code DESC} and {@code NULLS FIRST} or {@code NULLS LAST}. By default NULL is last.
 *
 * <p>Text without a declared type must be {@link PlainValue}s of one domain. Not thread-safe.
 */
public final class RowOrdering {
  private static final int MAX_LENGTH = 4096;
  private static final Pattern TERM =
      Pattern.compile(
          "\\G\\s*+(?:\"(?<quoted>(?:[^\"]++|\"\")*+)\"|(?<plain>[^\\s\",]++))(?:\\s++(?<direction>asc|desc))?(?:\\s++nulls\\s++(?<nulls>first|last))?\\s*+(?:,(?!\\z)|\\z)",
          Pattern.CASE_INSENSITIVE);

  private final TableSchema schema;
  private final List<Term> terms = new ArrayList<>();

  /** By column index, the domain of the first value of undeclared text. */
  private final Map<Integer, ValueDomain> plainDomains = new HashMap<>();

  private record Term(
      int columnIndex, ComparedColumn column, boolean descending, boolean nullsFirst) {}

  /**
   * Throws {@code INVALID_ARGUMENT} if {@code text} is malformed or does not fit {@code schema}.
   */
  public RowOrdering(String text, TableSchema schema) {
    this.schema = schema;
    if (text.length() > MAX_LENGTH) {
      throw createError("the ordering has more than " + MAX_LENGTH + " characters");
    }
    int end = 0;
    for (Matcher matcher = TERM.matcher(text); matcher.find(); end = matcher.end()) {
      terms.add(createTerm(matcher));
    }
    if (terms.isEmpty() || end < text.length()) {
      throw createError(
          "expected COLUMN [asc|desc] [nulls first|last], found '%s'; a name with spaces takes double quotes"
              .formatted(text.substring(end)));
    }
  }

  public int[] listColumnIndexes() {
    return terms.stream().mapToInt(Term::columnIndex).toArray();
  }

  /**
   * Returns bytes whose unsigned order is that of the rows. No key is a prefix of another.
   *
   * @param values the raw values of {@link #listColumnIndexes}
   */
  public byte[] createSortKey(List<byte @Nullable []> values) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    for (int i = 0; i < terms.size(); i++) {
      Term term = terms.get(i);
      byte[] value = values.get(i);
      key.write((value == null) == term.nullsFirst ? 0 : 1);
      if (value != null) {
        byte[] encoded = encodeValue(term, value);
        key.writeBytes(term.descending ? invertBytes(encoded) : encoded);
      }
    }
    return key.toByteArray();
  }

  private Term createTerm(Matcher matcher) {
    String name =
        matcher.group("plain") != null
            ? matcher.group("plain")
            : matcher.group("quoted").replace("\"\"", "\"");
    int columnIndex = schema.listNames().indexOf(name);
    if (columnIndex < 0) {
      throw createError(
          "unknown column '%s'; the columns are %s".formatted(name, schema.listNames()));
    }
    TableColumn column = schema.columns().get(columnIndex);
    String reason =
        column.type().kind() == DataType.Kind.INTERVAL
            ? "it is an interval"
            : column.unsupportedReason();
    if (reason != null) {
      throw createError("cannot order by '%s': %s".formatted(name, reason));
    }
    ComparedColumn compared = ComparedColumn.ofIndex(schema, columnIndex);
    compared.checkOrderKnown();
    return new Term(
        columnIndex,
        compared,
        "desc".equalsIgnoreCase(matcher.group("direction")),
        "first".equalsIgnoreCase(matcher.group("nulls")));
  }

  private byte[] encodeValue(Term term, byte[] value) {
    if (term.column.isDeclared()) {
      return term.column.hasParser()
          ? encodeNumber(term.column.parseDeclaredValue(value))
          : encodeBytes(term.column.convertToText(value));
    }
    DataType type = term.column.getType();
    return switch (type.kind()) {
      case TEXT, BINARY -> encodeNumber(parsePlainValue(term, value));
      case UUID -> encodeBytes(value);
      case FLOAT, DOUBLE -> {
        // The addition makes -0.0 equal to 0.0.
        long bits = Double.doubleToLongBits(ValueOrder.convertToDouble(type, value) + 0.0);
        yield ByteBuffer.allocate(Long.BYTES)
            .putLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE)
            .array();
      }
      default -> encodeNumber(ValueOrder.convertToNumber(type, value));
    };
  }

  private BigDecimal parsePlainValue(Term term, byte[] value) {
    PlainValue plain = PlainValue.parseText(ComparedColumn.decodeText(value));
    if (plain == null) {
      throw term.column.createUndeclaredError(
          "Column '%s' has the value %s, and only plain numbers and ISO 8601 times have an order without a type"
              .formatted(term.column.getName(), term.column.quoteValue(value)));
    }
    ValueDomain domain = plainDomains.computeIfAbsent(term.columnIndex, _ -> plain.domain());
    if (domain != plain.domain()) {
      throw term.column.createValueError(value, domain);
    }
    return plain.number();
  }

  /** The sign, the exponent and the digits. */
  private static byte[] encodeNumber(BigDecimal number) {
    if (number.signum() == 0) {
      return new byte[] {(byte) 0x80};
    }
    BigDecimal magnitude = number.abs().stripTrailingZeros();
    byte[] digits = magnitude.unscaledValue().toString().getBytes(StandardCharsets.US_ASCII);
    byte[] encoded =
        ByteBuffer.allocate(digits.length + Integer.BYTES + 2)
            .put((byte) 0xff)
            .putInt((magnitude.precision() - magnitude.scale()) ^ Integer.MIN_VALUE)
            .put(digits)
            .array();
    return number.signum() < 0 ? invertBytes(encoded) : encoded;
  }

  /** Escapes zero bytes, so that two of them can end the value. */
  private static byte[] encodeBytes(byte[] value) {
    ByteBuffer encoded = ByteBuffer.allocate(2 * value.length);
    for (byte unit : value) {
      encoded.put(unit);
      if (unit == 0) {
        encoded.put((byte) 1);
      }
    }
    return Arrays.copyOf(encoded.array(), encoded.position() + 2);
  }

  private static byte[] invertBytes(byte[] bytes) {
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
    return bytes;
  }

  private static KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, "keep_by: " + cause);
  }
}
