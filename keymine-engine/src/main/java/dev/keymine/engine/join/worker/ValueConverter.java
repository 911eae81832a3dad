package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one column to the canonical form of a {@link ValueDomain}. Not
 * thread-safe.
 */
final class ValueConverter {
  /** A decimal of at most 15 digits is the shortest one that identifies its nearest double. */
  private static final double MAX_EXACT_UNSCALED = 1e15;

  private static final int DOUBLE_SCALE = 4;
  private static final double DOUBLE_FACTOR = 1e4;
  private static final long SECONDS_PER_DAY = 86_400;

  /** A sign, a point and 20 digits. */
  private static final int MAX_DECIMAL_LENGTH = 22;

  /**
   * The special values that no column of times stores as a number, unlike a year of five digits.
   * The dates are MySQL's invalid ones.
   */
  private static final Pattern NON_NUMERIC_VALUE =
      Pattern.compile("-?[Ii]nfinity|NaN|\\d{4}-\\d\\d-\\d\\d.*");

  private final ComparedColumn column;
  private final DataType type;
  private final ValueDomain domain;
  private final JoinKey.InvalidText invalidText;

  private final boolean hasSpooledType;

  private final byte[] digits = new byte[MAX_DECIMAL_LENGTH + Words.PADDING_BYTES];

  ValueConverter(ComparedColumn column, ValueDomain domain, JoinKey.InvalidText invalidText) {
    this.column = column;
    type = column.getType();
    this.domain = domain;
    this.invalidText = invalidText;
    hasSpooledType = column.hasSpooledType();
  }

  /** Returns the canonical values, which may be in {@code buffer}. */
  ColumnValues.Bytes convertValues(ColumnValues values, int count, ValueBuffer buffer) {
    buffer.clear();
    boolean isText = column.isStoredAsText();
    if (values instanceof ColumnValues.Bytes bytes && isText && domain == ValueDomain.TEXT) {
      return bytes;
    }
    if (values instanceof ColumnValues.Bytes bytes && isText && domain == ValueDomain.PADDED_TEXT) {
      for (int i = 0; i < count; i++) {
        int length = bytes.measureUnpadded(i);
        if (length < 0) {
          buffer.allocate(-1);
        } else {
          buffer.append(bytes.data(), bytes.starts()[i], length);
        }
      }
      return buffer.getValues();
    }
    if (column.hasParser() || domain.isText()) {
      for (int i = 0; i < count; i++) {
        appendDeclaredValue(RawValues.copyValue(values, i), buffer);
      }
      return buffer.getValues();
    }
    switch (values) {
      case ColumnValues.Bytes(byte[] data, int[] starts, int[] lengths) -> {
        for (int i = 0; i < count; i++) {
          if (lengths[i] < 0) {
            buffer.allocate(-1);
          } else if (isText) {
            appendText(data, starts[i], lengths[i], buffer);
          } else {
            appendRawValue(Arrays.copyOfRange(data, starts[i], starts[i] + lengths[i]), buffer);
          }
        }
      }
      case ColumnValues.Longs longs -> {
        boolean[] nulls = longs.nulls();
        for (int i = 0; i < count; i++) {
          if (nulls != null && nulls[i]) {
            buffer.allocate(-1);
          } else {
            appendLong(longs.values()[i], buffer);
          }
        }
      }
    }
    return buffer.getValues();
  }

  /** Appends a value of a join in which either side has a declared type. */
  private void appendDeclaredValue(byte @Nullable [] value, ValueBuffer buffer) {
    if (value == null) {
      buffer.allocate(-1);
    } else if (domain.isText()) {
      appendBytes(column.convertToText(value), buffer);
    } else {
      BigDecimal number =
          hasSpooledType ? parseSpooledValue(value) : column.parseDeclaredValue(value);
      appendString(
          number == null ? convertSpecialValue(value) : ValueDomain.formatNumber(number), buffer);
    }
  }

  /**
   * Returns null for a special value. A search accepts each one, since it compares every column.
   */
  private @Nullable BigDecimal parseSpooledValue(byte[] value) {
    BigDecimal number = column.findDeclaredValue(value);
    return number != null
            || invalidText != JoinKey.InvalidText.CHECK
            || NON_NUMERIC_VALUE.matcher(new String(value, StandardCharsets.ISO_8859_1)).matches()
        ? number
        : column.parseDeclaredValue(value);
  }

  /** NaN and the infinities equal those of floating point, and a date equals its midnight. */
  private String convertSpecialValue(byte[] value) {
    String number =
        domain == ValueDomain.NUMBER ? domain.convertText(value, 0, value.length) : null;
    return number != null
        ? number
        : (char) JoinKey.INVALID_PREFIX
            + new String(value, StandardCharsets.ISO_8859_1).replaceFirst(" 00:00:00$", "");
  }

  private void appendLong(long value, ValueBuffer buffer) {
    DataType.Kind kind = type.kind();
    if (kind == DataType.Kind.DOUBLE) {
      double number = Double.longBitsToDouble(value);
      double unscaled = Math.rint(number * DOUBLE_FACTOR);
      if (Math.abs(unscaled) < MAX_EXACT_UNSCALED && unscaled / DOUBLE_FACTOR == number) {
        appendDecimal((long) unscaled, DOUBLE_SCALE, buffer);
        return;
      }
    } else if (kind != DataType.Kind.FLOAT
        && value != Long.MIN_VALUE
        && (value >= 0 || kind != DataType.Kind.UINT64)) {
      appendDecimal(
          kind == DataType.Kind.DATE ? value * SECONDS_PER_DAY : value, type.scale(), buffer);
      return;
    }
    appendRawValue(ByteBuffer.allocate(Long.BYTES).putLong(value).array(), buffer);
  }

  private void appendDecimal(long unscaled, int scale, ValueBuffer buffer) {
    long remaining = Math.abs(unscaled);
    int start = MAX_DECIMAL_LENGTH;
    for (int i = 0; i < scale; i++, remaining /= 10) {
      if (start < MAX_DECIMAL_LENGTH || remaining % 10 != 0) {
        digits[--start] = (byte) ('0' + remaining % 10);
      }
    }
    if (start < MAX_DECIMAL_LENGTH) {
      digits[--start] = '.';
    }
    do {
      digits[--start] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    } while (remaining > 0);
    if (unscaled < 0) {
      digits[--start] = '-';
    }
    buffer.append(digits, start, MAX_DECIMAL_LENGTH - start);
  }

  private void appendText(byte[] data, int start, int length, ValueBuffer buffer) {
    int canonicalLength =
        domain == ValueDomain.NUMBER ? findCanonicalLength(data, start, length) : 0;
    if (canonicalLength > 0) {
      buffer.append(data, start, canonicalLength);
    } else if (domain == ValueDomain.UUID
        && type.kind() == DataType.Kind.BINARY
        && length == 2 * Long.BYTES) {
      byte[] value = Arrays.copyOfRange(data, start, start + length);
      appendString(ValueDomain.convertRawValue(DataType.of(DataType.Kind.UUID), value), buffer);
    } else {
      appendParsedText(data, start, length, buffer);
    }
  }

  private void appendParsedText(byte[] data, int start, int length, ValueBuffer buffer) {
    String canonical = domain.convertText(data, start, length);
    if (canonical != null) {
      appendString(canonical, buffer);
    } else if (invalidText != JoinKey.InvalidText.OMIT) {
      if (invalidText == JoinKey.InvalidText.CHECK && domain.hasNotations()) {
        column.checkUnequal(Arrays.copyOfRange(data, start, start + length), domain);
      }
      int position = buffer.allocate(1 + length);
      buffer.getData()[position] = JoinKey.INVALID_PREFIX;
      System.arraycopy(data, start, buffer.getData(), position + 1, length);
    } else {
      buffer.allocate(-1);
    }
  }

  /**
   * Returns the length of the prefix that is the canonical form of an unsigned plain decimal
   * without leading zeros, and 0 for any other text.
   */
  private static int findCanonicalLength(byte[] data, int start, int length) {
    int pointIndex = length;
    int significantLength = 0;
    for (int i = 0; i < length; i++) {
      byte next = data[start + i];
      if (next == '.' && pointIndex == length) {
        pointIndex = i;
      } else if (next < '0' || next > '9') {
        return 0;
      } else if (i < pointIndex || next != '0') {
        significantLength = i + 1;
      }
    }
    return pointIndex == 0 || (pointIndex > 1 && data[start] == '0') ? 0 : significantLength;
  }

  private void appendRawValue(byte[] value, ValueBuffer buffer) {
    appendString(ValueDomain.convertRawValue(type, value), buffer);
  }

  private static void appendString(String text, ValueBuffer buffer) {
    appendBytes(text.getBytes(StandardCharsets.ISO_8859_1), buffer);
  }

  private static void appendBytes(byte[] bytes, ValueBuffer buffer) {
    int position = buffer.allocate(bytes.length);
    System.arraycopy(bytes, 0, buffer.getData(), position, bytes.length);
  }
}
