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
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An ordering of rows, in the syntax of {@code ORDER BY}: columns, each with an optional {@code
 * ASC} or {@code DESC} and {@code NULLS FIRST} or {@code NULLS LAST}. By default NULL is last.
 *
 * <p>Untyped text is ordered as numbers or as ISO 8601 times if it has that form. A column that
 * mixes forms, or has another notation, is refused. Typed text is ordered as bytes, except for
 * times. Not thread-safe.
 */
public final class RowOrdering {
  private static final int MAX_LENGTH = 4096;
  private static final Pattern TERM =
      Pattern.compile(
          "\\G\\s*+(?:\"(?<quoted>(?:[^\"]++|\"\")*+)\"|(?<plain>[^\\s\",]++))(?:\\s++(?<direction>asc|desc))?(?:\\s++nulls\\s++(?<nulls>first|last))?\\s*+(?:,(?!\\z)|\\z)",
          Pattern.CASE_INSENSITIVE);

  /** A version with a label, such as {@code rev9a} or {@code v1.10-rc1}. */
  private static final Pattern VERSION =
      Pattern.compile(
          "(?<label>(?:v|ver|version|rev|revision|release|build)\\.?[ _-]?)(?<fields>\\d++(?:\\.\\d++){0,5}+)"
              + "(?:[a-z]|(?<=\\.\\d{1,9}).*+)?",
          Pattern.CASE_INSENSITIVE);

  private final TableSchema schema;
  private final List<Term> terms = new ArrayList<>();
  private final Map<String, String> formsByColumn = new HashMap<>();
  private final Map<VersionField, String> formatsByField = new HashMap<>();
  private final Map<String, ConflictTracker> versionConflictsByColumn = new HashMap<>();
  private final Map<String, TextTimes> timesByColumn = new HashMap<>();

  private record VersionField(String columnName, String label, int fieldIndex) {}

  private record Term(int columnIndex, DataType type, boolean descending, boolean nullsFirst) {}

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
    return new Term(
        columnIndex,
        column.type(),
        "desc".equalsIgnoreCase(matcher.group("direction")),
        "first".equalsIgnoreCase(matcher.group("nulls")));
  }

  private byte[] encodeValue(Term term, byte[] value) {
    TableColumn column = schema.columns().get(term.columnIndex);
    return switch (term.type.kind()) {
      case TEXT ->
          ValueOrder.isUntyped(schema, column)
              ? encodeUntypedText(column.name(), value)
              : encodeTypedText(column.name(), value);
      case BINARY, UUID -> encodeBytes(value);
      case FLOAT, DOUBLE -> {
        // The addition makes -0.0 equal to 0.0.
        long bits = Double.doubleToLongBits(ValueOrder.convertToDouble(term.type, value) + 0.0);
        yield ByteBuffer.allocate(Long.BYTES)
            .putLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE)
            .array();
      }
      default -> encodeNumber(ValueOrder.convertToNumber(term.type, value));
    };
  }

  private byte[] encodeUntypedText(String columnName, byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8).strip();
    boolean isNumber = ValueOrder.isNumber(text);
    BigDecimal number = isNumber ? new BigDecimal(text) : ValueOrder.parseEpochSeconds(text);
    if (number == null && TextNotations.isTimeOrQuantity(text)) {
      throw createNotationError(columnName);
    }
    String form = isNumber ? "numbers" : number != null ? "dates" : "other text";
    String previousForm = formsByColumn.put(columnName, form);
    if (previousForm != null && !previousForm.equals(form)) {
      throw createError(
          "'%s' has both %s and %s, which have no common order; --null-value declares text for a missing value"
              .formatted(columnName, previousForm, form));
    }
    if (number != null) {
      return encodeNumber(number);
    }
    checkVersionPadding(columnName, text);
    return encodeBytes(value);
  }

  private byte[] encodeTypedText(String columnName, byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8).strip();
    if (text.isEmpty()) {
      return encodeBytes(value);
    }
    String sortableText =
        timesByColumn.computeIfAbsent(columnName, _ -> new TextTimes()).convertText(text);
    if (sortableText == null) {
      throw createNotationError(columnName);
    }
    checkVersionPadding(columnName, text);
    return encodeBytes(
        sortableText.equals(text) ? value : sortableText.getBytes(StandardCharsets.UTF_8));
  }

  private static KeymineException createNotationError(String columnName) {
    return createError(
        "'%s' has numbers or dates whose notation does not tell their order; write them as 1234.5 or 2027-01-31 14:05"
            .formatted(columnName));
  }

  /** Versions have the order of their bytes if the label and each field's length are constant. */
  private void checkVersionPadding(String columnName, String text) {
    Matcher version = VERSION.matcher(text);
    boolean isVersion = version.matches();
    if (versionConflictsByColumn
        .computeIfAbsent(columnName, _ -> new ConflictTracker())
        .addValue(isVersion, isVersion && changesFormat(columnName, version))) {
      throw createError(
          "'%s' has version numbers of different lengths or letter cases, whose bytes do not tell their order; pad them with zeros, or write them as plain numbers"
              .formatted(columnName));
    }
  }

  private boolean changesFormat(String columnName, Matcher version) {
    String label = version.group("label");
    String[] fields = version.group("fields").split("\\.", -1);
    for (int i = 0; i < fields.length; i++) {
      String format = label + fields[i].length();
      VersionField field = new VersionField(columnName, label.toLowerCase(Locale.ROOT), i);
      if (!format.equals(formatsByField.computeIfAbsent(field, _ -> format))) {
        return true;
      }
    }
    return false;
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
