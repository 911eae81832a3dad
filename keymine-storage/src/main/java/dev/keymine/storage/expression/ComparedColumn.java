package dev.keymine.storage.expression;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.Collation;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseType;
import dev.keymine.storage.spi.DatabaseType.Family;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A column with its stored and its declared type, which decide how conditions, orderings and joins
 * compare its {@linkplain RawValues raw values}. Thread-safe.
 */
public final class ComparedColumn {
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final float MIN_INEXACT_FLOAT = 0x1p24f;

  private final String name;
  private final DataType type;
  private final boolean hasUnknownOrder;
  private final @Nullable DeclaredType declaredType;
  private final @Nullable Collation collation;
  private final @Nullable DatabaseType source;

  /** The declared type, also if the values do not need it. */
  private final @Nullable DeclaredType literalType;

  /** A column whose {@code type} has the domain of {@code declaration} keeps that type. */
  public ComparedColumn(String name, DataType type, @Nullable String declaration) {
    this(name, type, declaration, null);
  }

  /** So does one that a database has spooled as the text of such a type. */
  private ComparedColumn(
      String name, DataType type, @Nullable String declaration, @Nullable DatabaseType source) {
    this.name = name;
    this.type = type;
    this.source = source;
    Collation declaredCollation = Collation.parseType(declaration);
    DeclaredType declared =
        declaration == null || declaredCollation != null
            ? null
            : ColumnTypes.parseType(name, declaration);
    hasUnknownOrder = declared != null && declared.text().equals(TableSchema.UNKNOWN_ENUM);
    collation = hasUnknownOrder && source != null ? source.collation() : declaredCollation;
    DeclaredType spooled =
        source == null || source.valueType() == null
            ? null
            : ColumnTypes.parseType(name, source.valueType());
    if (declared == null
        || declared.domain() == ValueDomain.TEXT
        || declared.domain() != (spooled != null ? spooled.domain() : ValueDomain.ofType(type))) {
      declaredType = hasUnknownOrder ? null : declared;
    } else if (declared.isDate() && type.kind() != DataType.Kind.DATE) {
      // A timestamp needs no notation, but may have a time of day.
      declaredType = DeclaredType.parseText(DeclaredType.DATE_KIND);
    } else {
      declaredType = spooled;
    }
    literalType = hasUnknownOrder ? null : declared;
  }

  public static ComparedColumn ofIndex(TableSchema schema, int columnIndex) {
    TableColumn column = schema.columns().get(columnIndex);
    DatabaseType source = schema.databaseTypes().get(column.name());
    if (source == null
        && schema.format() == TableSchema.Format.SPOOL
        && column.unsupportedReason() == null
        && ValueDomain.ofType(column.type()) == ValueDomain.TEXT) {
      source = DatabaseType.ofFamily(Family.UNKNOWN);
    }
    return new ComparedColumn(
        column.name(), column.type(), schema.columnTypes().get(column.name()), source);
  }

  /**
   * Like {@link #ofIndex}, but ignores an {@code enum}, whose order does not affect equality, and
   * {@code text} on typed values other than integers, whose spelling no file states.
   */
  public static ComparedColumn ofJoinColumn(TableSchema schema, int columnIndex) {
    ComparedColumn column = ofIndex(schema, columnIndex);
    boolean hasSpelling =
        switch (column.type.kind()) {
          case NULL, TEXT, BINARY, INT64, UINT64 -> true;
          case DECIMAL -> column.type.scale() == 0;
          default -> false;
        };
    Collation collation = schema.findCollation(column.name);
    return column.getDomain() == ValueDomain.TEXT && (column.hasParser() || !hasSpelling)
        ? new ComparedColumn(
            column.name,
            column.type,
            collation == null ? null : collation.formatType(),
            column.source)
        : column;
  }

  /** Returns the family of a database's column, unless a declared type decides how it is read. */
  @Nullable Family findFamily() {
    return source == null || isDeclared() ? null : source.family();
  }

  boolean isFromDatabase() {
    return source != null;
  }

  /** Returns whether this is an enum whose members are not known. */
  boolean hasUnknownOrder() {
    return hasUnknownOrder;
  }

  /** Returns whether trailing spaces are insignificant, which holds under any declared type. */
  boolean isPadded() {
    return source != null && source.family() == Family.PADDED;
  }

  /** A file's text does, since an export of a padded column has the padding. */
  private boolean adoptsPadding() {
    return source == null || isPadded() || source.family() == Family.VARYING;
  }

  private boolean hasSpellings() {
    Family family = findFamily();
    return family != null && family.hasSpellings();
  }

  /**
   * Returns whether conditions and joins compare the column's equality keys, and not its values.
   */
  public boolean isCollated() {
    return collation != null;
  }

  /**
   * Returns the equality key of the literal of {@code test}, or throws {@code INVALID_ARGUMENT}.
   */
  byte[] computeLiteralKey(Condition.LiteralTest test) {
    if (test.isOrdering() && hasUnknownOrder) {
      checkOrderKnown();
    }
    String key = Objects.requireNonNull(collation).findKey(test.literal());
    if (key == null || test.isOrdering() || test.form() != Condition.LiteralForm.QUOTED) {
      throw createCollationError(
          collation.hasFoldedKeys()
              ? "under which a condition can only test equality with quoted, printable ASCII"
              : "which conditions cannot apply");
    }
    return key.getBytes(StandardCharsets.US_ASCII);
  }

  private KeymineException createCollationError(String restriction) {
    return createError(
        "Column '%s' has the collation %s, %s; the type text compares its bytes. %s"
            .formatted(
                name,
                Objects.requireNonNull(collation).name(),
                restriction,
                formatDeclaration("text")));
  }

  private KeymineException createSpellingError() {
    return createError(
        "Column '%s' has a database type with several spellings of one value, and the other side of the join has another type; the type text compares the spelling that a listing shows. %s"
            .formatted(name, formatDeclaration("text")));
  }

  KeymineException createUnknownFamilyError() {
    return createError(
        "Column '%s' is in a database snapshot of release 0.5.0, which lacks the column's type, so the server may compare it differently; create the snapshot again. The type text compares its stored bytes. %s"
            .formatted(name, formatDeclaration("text")));
  }

  KeymineException createDatabaseLiteralError(String literal, String advice) {
    return createError(
        "Column '%s' cannot be compared with %s as its database would; %s"
            .formatted(name, quoteText(literal), advice));
  }

  public DataType getType() {
    return type;
  }

  public ValueDomain getDomain() {
    return declaredType != null ? declaredType.domain() : ValueDomain.ofType(type);
  }

  public boolean isDeclared() {
    return declaredType != null;
  }

  public boolean isStoredAsText() {
    return ValueDomain.ofType(type) == ValueDomain.TEXT;
  }

  /** Returns whether the declared type converts each value to a number. */
  public boolean hasParser() {
    return declaredType != null && declaredType.valueParser() != null;
  }

  /**
   * Returns the domain in which a join compares both columns, or null if there is none. Throws
   * {@code INVALID_ARGUMENT} if that depends on a family that is {@link Family#UNKNOWN}.
   */
  public @Nullable ValueDomain findCommonDomain(ComparedColumn other) {
    if (collation != null || other.collation != null) {
      return collation != null && collation.hasFoldedKeys() && collation.equals(other.collation)
          ? ValueDomain.TEXT
          : null;
    } else if (getDomain() == other.getDomain()
        && (findFamily() == Family.UNKNOWN || other.findFamily() == Family.UNKNOWN)) {
      throw (findFamily() == Family.UNKNOWN ? this : other).createUnknownFamilyError();
    } else if (hasSpellings() || other.hasSpellings()) {
      return findFamily() == other.findFamily() ? ValueDomain.TEXT : null;
    } else if (getDomain() == other.getDomain()) {
      boolean ignoresPadding =
          (isPadded() && other.adoptsPadding()) || (other.isPadded() && adoptsPadding());
      return getDomain() == ValueDomain.TEXT && ignoresPadding
          ? ValueDomain.PADDED_TEXT
          : getDomain();
    }
    ComparedColumn text = getDomain() == ValueDomain.TEXT ? this : other;
    ValueDomain domain = (text == this ? other : this).getDomain();
    if (text.getDomain() != ValueDomain.TEXT) {
      return null;
    } else if (!text.isStoredAsText()) {
      return ValueDomain.ofType(text.type) == domain ? domain : null;
    }
    boolean parsesText = domain != ValueDomain.DURATION && domain != ValueDomain.INTERVAL;
    return parsesText || text.type.kind() == DataType.Kind.NULL ? domain : null;
  }

  /** Like {@link #findCommonDomain}, but throws {@code INVALID_ARGUMENT} instead of null. */
  public ValueDomain getCommonDomain(ComparedColumn other, String otherTableName) {
    ValueDomain domain = findCommonDomain(other);
    if (domain != null) {
      return domain;
    } else if (collation != null || other.collation != null) {
      throw (collation != null ? this : other)
          .createCollationError(
              Objects.equals(collation, other.collation)
                  ? "which joins cannot apply"
                  : "and the other side of the join has not");
    } else if (hasSpellings() || other.hasSpellings()) {
      throw (hasSpellings() ? this : other).createSpellingError();
    }
    String problem =
        "Column '%s' (%s) cannot be compared with '%s' (%s) of %s"
            .formatted(name, describeType(), other.name, other.describeType(), otherTableName);
    if (getDomain().addZone() == other.getDomain().addZone()) {
      throw (getDomain().hasZone() ? other : this).createZoneError(problem, getDomain(), true);
    }
    ComparedColumn text = other.getDomain() == ValueDomain.TEXT ? other : this;
    throw text.createUndeclaredError(problem);
  }

  /** Returns the bytes of a value as text. */
  public byte[] convertToText(byte[] value) {
    return isStoredAsText()
        ? value
        : RawValues.formatValue(type, value).getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns whether the declared type is the one in which a database has spooled the column. A
   * value that it lacks is then a special one, such as {@code infinity}.
   */
  public boolean hasSpooledType() {
    return source != null && declaredType != null && declaredType.text().equals(source.valueType());
  }

  /** Returns a value in the declared type, or null if that lacks it. */
  public @Nullable BigDecimal findDeclaredValue(byte[] value) {
    DeclaredType declared = Objects.requireNonNull(declaredType);
    String text = new String(convertToText(value), StandardCharsets.UTF_8);
    // The members of an enum may differ in their spaces.
    return Objects.requireNonNull(declared.valueParser())
        .parseValue(
            declared.domain() == ValueDomain.TEXT ? text : restoreDigits(text.strip(), declared));
  }

  /** Returns a stored number as the digits of a time's notation, with its leading zeros. */
  private String restoreDigits(String text, DeclaredType declared) {
    boolean isNumber =
        ValueDomain.ofType(type) == ValueDomain.NUMBER
            || (source != null && "decimal".equals(source.valueType()));
    BigDecimal number = declared.digitCount() > 0 && isNumber ? PlainValue.parseNumber(text) : null;
    // A float has rounded a greater integer.
    if (number == null
        || (type.kind() == DataType.Kind.FLOAT && number.floatValue() >= MIN_INEXACT_FLOAT)) {
      return text;
    }
    String digits = ValueDomain.formatNumber(number);
    return "0".repeat(Math.max(0, declared.digitCount() - digits.length())) + digits;
  }

  /** Returns a value in the declared type, or throws {@code INVALID_ARGUMENT}. */
  public BigDecimal parseDeclaredValue(byte[] value) {
    DeclaredType declared = Objects.requireNonNull(declaredType);
    BigDecimal number = findDeclaredValue(value);
    if (number == null) {
      throw createError(
          "Column '%s' has the value %s, which does not have its declared type %s%s"
              .formatted(name, quoteValue(value), describeType(), describeZoneRule()));
    }
    if (source != null
        && source.family() == Family.UNKNOWN
        && declared.domain() != ValueDomain.TEXT) {
      // Release 0.5.0 also spooled some numbers and times as text, in the plain notation.
      BigDecimal plain =
          PlainValue.parseInDomain(declared.domain(), decodeText(convertToText(value)));
      if (plain != null && plain.compareTo(number) != 0) {
        throw createError(
            "Column '%s' is in a database snapshot of release 0.5.0, which lacks the column's type, so its value %s may not be in the declared notation %s; create the snapshot again"
                .formatted(name, quoteValue(value), describeType()));
      }
    }
    return number;
  }

  /** Returns null unless {@code test} has a literal of this column's type, which is not text. */
  @Nullable BigDecimal parseLiteral(Condition.LiteralTest test) {
    DeclaredType declared = literalType;
    if (declared == null) {
      return getDomain() == ValueDomain.DURATION
          ? DurationText.parseLiteral(test.literal())
          : PlainValue.parseInDomain(getDomain(), test.literal());
    }
    // An unquoted 1.234 is SQL, whatever the column's separators are.
    BigDecimal number =
        test.form() == Condition.LiteralForm.NUMBER && declared.domain() == ValueDomain.NUMBER
            ? null
            : Objects.requireNonNull(declared.valueParser()).parseValue(test.literal());
    return number != null ? number : declared.literalParser().parseValue(test.literal());
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if text, which is no plain value of {@code domain}, may be one
   * in another notation. Under the type {@code text}, only a difference in the zone is an error.
   */
  public void checkUnequal(byte[] value, ValueDomain domain) {
    String text = decodeText(value);
    PlainValue plain = PlainValue.parseText(text);
    if (isDeclared()
        ? plain != null && plain.domain().addZone() == domain.addZone()
        : plain != null || type.kind() == DataType.Kind.BINARY || PlainValue.hasDigit(text)) {
      throw createValueError(value, domain);
    }
  }

  /**
   * Throws {@code INVALID_ARGUMENT} for a collation, and categories whose order is not declared.
   */
  void checkOrderKnown() {
    if (hasUnknownOrder) {
      throw createError(
          "Column '%s' has ordered categories, and its files do not store their order. %s"
              .formatted(name, formatDeclaration("enum:FIRST,SECOND")));
    } else if (collation != null) {
      throw createCollationError("whose order only the server knows");
    } else if (hasSpellings()) {
      throw createUndeclaredError(
          "Column '%s' has a database type whose order only the server knows".formatted(name));
    }
  }

  /** Returns the error for undeclared text that is no plain value of {@code domain}. */
  KeymineException createValueError(byte[] value, ValueDomain domain) {
    PlainValue plain = PlainValue.parseText(decodeText(value));
    String problem =
        "Column '%s' has the value %s, which cannot be compared with %s"
            .formatted(name, quoteValue(value), domain.getDescription());
    return plain != null && plain.domain().addZone() == domain.addZone()
        ? createZoneError(problem, domain, domain.hasZone())
        : createUndeclaredError(problem);
  }

  KeymineException createLiteralError(String literal) {
    PlainValue plain = PlainValue.parseTime(literal);
    String problem =
        "Column '%s' (%s) cannot be compared with %s"
            .formatted(name, describeType(), quoteText(literal));
    return plain != null
            && plain.domain() != getDomain()
            && plain.domain().addZone() == getDomain().addZone()
        ? createZoneError(problem, getDomain(), !getDomain().hasZone())
        : createError(
            problem
                + ": the literal does not have this type"
                + (isDeclared() ? describeZoneRule() : ""));
  }

  /** {@code lacksZone} is whether this column is the side without a zone. */
  private KeymineException createZoneError(String problem, ValueDomain domain, boolean lacksZone) {
    String cause = problem + ": only one side has a time zone. ";
    if (domain.addZone() == ValueDomain.TIME_UTC) {
      return createError(cause + "Write both with an offset, or both without one");
    }
    return createError(
        cause
            + (lacksZone
                ? "ZONE, such as UTC or Europe/Berlin, is that of the values without one. "
                : "Write a literal with its offset, such as '2027-01-31T00:00Z', or give the ZONE of all times without one. ")
            + formatDeclaration("timestamptz(ZONE)"));
  }

  KeymineException createUndeclaredError(String problem) {
    return createError(
        problem
            + ". TYPE is a notation such as date:dd.MM.yyyy, decimal:1.234,5, duration or enum:low,high, or text for the order of bytes. "
            + formatDeclaration("TYPE"));
  }

  /** The Python client and the web page rewrite this last sentence of a message. */
  private String formatDeclaration(String typeText) {
    String argument = name + "=" + typeText;
    return "Declare the type with --column-type %s, or with \"column_types\": {\"%s\": \"%s\"}"
        .formatted(
            argument.matches("[\\w.,:=-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'",
            name.replace("\\", "\\\\").replace("\"", "\\\""),
            typeText);
  }

  private String describeType() {
    return declaredType != null ? abbreviateText(declaredType.text()) : type.toString();
  }

  private String describeZoneRule() {
    return getDomain() == ValueDomain.TIMESTAMP_UTC
        ? "; a time needs an offset if the type has no zone, or if a change of the clocks skips or repeats it"
        : "";
  }

  String getName() {
    return name;
  }

  String quoteValue(byte[] value) {
    return quoteText(RawValues.formatValue(type, value));
  }

  static String quoteText(String text) {
    return "'" + abbreviateText(text) + "'";
  }

  /** The result is one line, without terminal control sequences. */
  private static String abbreviateText(String text) {
    return text.codePoints()
            .limit(MAX_QUOTED_LENGTH)
            .mapToObj(point ->
                Character.isISOControl(point)
                    ? "\\x%02X".formatted(point)
                    : Character.toString(point))
            .collect(Collectors.joining())
        + (text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH ? "..." : "");
  }

  static String decodeText(byte[] value) {
    return new String(value, StandardCharsets.UTF_8).strip();
  }

  private static KeymineException createError(String message) {
    return new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
