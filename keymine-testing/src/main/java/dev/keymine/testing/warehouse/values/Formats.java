package dev.keymine.testing.warehouse.values;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.jspecify.annotations.Nullable;

/**
 * Text formats. Each is injective and non-empty, so two fields are equal exactly if their values
 * are.
 */
public final class Formats {
  public static final int MAX_FIELD_BYTES = 512;
  public static final int SECONDS_PER_DAY = 86_400;
  private static final LogicalTypeAnnotation TIMESTAMP =
      LogicalTypeAnnotation.timestampType(
          /* isAdjustedToUTC= */ false, LogicalTypeAnnotation.TimeUnit.MILLIS);
  private static final int WORD_BIT_COUNT = 12;
  private static final int WORD_COUNT = 1 << WORD_BIT_COUNT;
  private static final String[] WORDS = createWords();
  private static final long[] PACKED_WORDS =
      Arrays.stream(WORDS)
          .mapToLong(word -> new BigInteger(encodeText(word)).longValueExact())
          .toArray();

  public interface Format {
    void appendValue(CsvBuffer buffer, long value);
  }

  /**
   * A format whose values Parquet stores as {@code offset + factor * value}. All others are
   * strings.
   *
   * @param annotation the logical type, or null for a plain integer
   */
  public record NumericFormat(
      @Nullable LogicalTypeAnnotation annotation, long offset, long factor, Format text)
      implements Format {
    @Override
    public void appendValue(CsvBuffer buffer, long value) {
      text.appendValue(buffer, value);
    }

    public boolean isDate() {
      return annotation instanceof LogicalTypeAnnotation.DateLogicalTypeAnnotation;
    }
  }

  private Formats() {}

  public static Format createInteger(long offset) {
    return new NumericFormat(
        null, offset, 1, (buffer, value) -> buffer.appendDecimal(offset + value, 1));
  }

  public static Format createPrefixed(String prefix, int digitCount) {
    byte[] encodedPrefix = encodeText(prefix);
    return (buffer, value) -> {
      buffer.appendBytes(encodedPrefix);
      buffer.appendDecimal(value + 1, digitCount);
    };
  }

  public static Format createFixedPoint(int scale) {
    long divisor = Math.round(StrictMath.pow(10, scale));
    Format text =
        (buffer, value) -> {
          if (value < 0) {
            buffer.appendCharacter('-');
          }
          buffer.appendDecimal(Math.abs(value) / divisor, 1);
          buffer.appendCharacter('.');
          buffer.appendDecimal(Math.abs(value) % divisor, scale);
        };
    return new NumericFormat(LogicalTypeAnnotation.decimalType(scale, 18), 0, 1, text);
  }

  /**
   * Writes 16 digits that encode the value, then {@code extraDigitCount} (at most 16) hashed
   * digits.
   */
  public static Format createHex(long salt, int extraDigitCount) {
    return (buffer, value) -> {
      long hash = Hashing.hashValue(salt, value);
      buffer.appendHex(hash, 16);
      buffer.appendHex(Hashing.mixBits(hash), extraDigitCount);
    };
  }

  /** Writes a version 4 UUID. The first 12 and the last 4 digits encode the value. */
  public static Format createUuid(long salt) {
    return (buffer, value) -> {
      long hash = Hashing.hashValue(salt, value);
      long filler = Hashing.mixBits(hash);
      buffer.appendHex(hash >>> 32, 8);
      buffer.appendCharacter('-');
      buffer.appendHex(hash >>> 16, 4);
      buffer.appendCharacter('-');
      buffer.appendHex(0x4000 | filler >>> 52, 4);
      buffer.appendCharacter('-');
      buffer.appendHex(0x8000 | (filler >>> 32 & 0x3FFF), 4);
      buffer.appendCharacter('-');
      buffer.appendHex(filler, 8);
      buffer.appendHex(hash, 4);
    };
  }

  public static Format createLabels(String... labels) {
    byte[][] encodedLabels = Arrays.stream(labels).map(Formats::encodeText).toArray(byte[][]::new);
    return (buffer, value) -> buffer.appendBytes(encodedLabels[(int) value]);
  }

  /** Returns {@code labelCount} distinct upper-case labels. */
  public static Format createRandomLabels(long salt, int labelCount) {
    String[] labels = new String[labelCount];
    Arrays.setAll(
        labels,
        index ->
            WORDS[(int) Hashing.permuteIndex(salt, index, WORD_COUNT)].toUpperCase(Locale.ROOT));
    return createLabels(labels);
  }

  /**
   * Writes {@code wordCount} words that encode the low bits of the value, up to {@code
   * maxExtraWordCount} hashed words, and the remaining bits, if any, as a number. Some fields with
   * extra words contain a comma or a quotation mark, and are quoted.
   */
  public static Format createText(long salt, int wordCount, int maxExtraWordCount) {
    int bitCount = WORD_BIT_COUNT * wordCount;
    long mask = (1L << bitCount) - 1;
    return (buffer, value) -> {
      long hash = Hashing.hashValue(salt, value);
      long extraWordCount = Hashing.toRange(hash, maxExtraWordCount + 1);
      boolean quoted = extraWordCount > 0 && (hash & 7) == 0;
      if (quoted) {
        buffer.appendCharacter('"');
      }
      long digits = Hashing.permuteIndex(salt, value & mask, mask + 1);
      for (int index = 0; index < wordCount; index++, digits >>>= WORD_BIT_COUNT) {
        if (index > 0) {
          buffer.appendCharacter(' ');
        }
        buffer.appendPackedWord(PACKED_WORDS[(int) digits & WORD_COUNT - 1]);
      }
      if (quoted && (hash & 0x78) == 0) {
        buffer.appendCharacter('"');
        buffer.appendCharacter('"');
      } else if (quoted) {
        buffer.appendCharacter(',');
      }
      for (int index = 0; index < extraWordCount; index++) {
        hash = Hashing.mixBits(hash + 1);
        buffer.appendCharacter(' ');
        buffer.appendPackedWord(PACKED_WORDS[(int) (hash >>> (64 - WORD_BIT_COUNT)) >> (hash & 7)]);
      }
      if (value > mask) {
        buffer.appendCharacter(' ');
        buffer.appendDecimal(value >>> bitCount, 1);
      }
      if (quoted) {
        buffer.appendCharacter('"');
      }
    };
  }

  /** Formats days since 1970-01-01. */
  public static Format createDate() {
    return new NumericFormat(LogicalTypeAnnotation.dateType(), 0, 1, Formats::appendDate);
  }

  /** Formats seconds since 1970-01-01. */
  public static Format createTimestamp(char separator) {
    Format text =
        (buffer, value) -> {
          appendDate(buffer, value / SECONDS_PER_DAY);
          buffer.appendCharacter(separator);
          buffer.appendDecimal(value / 3600 % 24, 2);
          buffer.appendCharacter(':');
          buffer.appendDecimal(value / 60 % 60, 2);
          buffer.appendCharacter(':');
          buffer.appendDecimal(value % 60, 2);
        };
    return new NumericFormat(TIMESTAMP, 0, 1000, text);
  }

  /** Formats milliseconds since 1970-01-01. */
  public static Format createMillisecondTimestamp(char separator) {
    Format secondsFormat = createTimestamp(separator);
    Format text =
        (buffer, value) -> {
          secondsFormat.appendValue(buffer, value / 1000);
          buffer.appendCharacter('.');
          buffer.appendDecimal(value % 1000, 3);
        };
    return new NumericFormat(TIMESTAMP, 0, 1, text);
  }

  /** Formats {@code year * periodsPerYear + period}, such as 2024-Q1 or 2024-03. */
  public static Format createPeriod(int periodsPerYear, String separator, int digitCount) {
    Format periodFormat = createPrefixed(separator, digitCount);
    return (buffer, value) -> {
      buffer.appendDecimal(value / periodsPerYear, 4);
      periodFormat.appendValue(buffer, value % periodsPerYear);
    };
  }

  public static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static void appendDate(CsvBuffer buffer, long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    buffer.appendDecimal(date.getYear(), 4);
    buffer.appendCharacter('-');
    buffer.appendDecimal(date.getMonthValue(), 2);
    buffer.appendCharacter('-');
    buffer.appendDecimal(date.getDayOfMonth(), 2);
  }

  private static String[] createWords() {
    SplittableRandom random = new SplittableRandom(1);
    String[] alphabets = {"bcdfghjklmnprstvwz", "aeiou"};
    Set<String> words = new LinkedHashSet<>();
    while (words.size() < WORD_COUNT) {
      StringBuilder word = new StringBuilder();
      int alphabetIndex = random.nextInt(2);
      for (int remaining = random.nextInt(3, 9); remaining > 0; remaining--, alphabetIndex ^= 1) {
        String alphabet = alphabets[alphabetIndex];
        word.append(alphabet.charAt(random.nextInt(alphabet.length())));
      }
      words.add(word.toString());
    }
    return words.toArray(String[]::new);
  }
}
